# `tessel set` destroyed a copied variable

**Found by** an outside test of small installations.

**How it showed.** With an id as dumps print it, `set` overwrote the list of copies. In an outage it made a new name instead.

**The cause.** A host takes any root for a plain variable, and a failed lookup was ignored.

**The fix.** `identify.rs` tells the kind from the content and from the names that lead there, and a failed lookup is an error. A
single copy is refused only if a search from the names finds it.

**The tests.** `set_never_takes_another_kind_for_a_variable_or_an_id_for_a_new_name`.
