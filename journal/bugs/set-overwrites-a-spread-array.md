# `tessel set` overwrote a spread array

**Found by.** An outside test of the fixes to commands.

**How it showed.** `tessel set var:ID 3`, with the id that the feed prints for a spread array, succeeded and left the
array unreadable.

**Cause.** The check of the kind let any array through, since an element has its array's id. But a spread array's own
variable lists its parts.

**Fix.** Only plain arrays pass.

**Cost.** None.

**Test.** `an_array_is_spread_anew_though_a_handle_on_an_element_is_stored` in the process tests.
