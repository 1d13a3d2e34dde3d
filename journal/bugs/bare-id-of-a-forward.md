# The bare id of an array's first part led nowhere after a spread

**Found by** an outside test of the operator's tools.

**How it showed.** `tessel get` said that there was no such variable.

**The cause.** The part had become a forward, whose host answers that its elements are missing.

**The fix.** The command reads the forward, and works out the part's kind and length from the array.

**The tests.** `the_bare_id_of_an_arrays_first_part_outlasts_a_spread`.
