# Python's feed gave a typed map's keys in their stored form

**Found by** an outside test of the feed.

**How it showed.** A mirror that a snapshot had filled got a second entry for each UUID, date or decimal.

**The cause.** The feed did not keep the types of the handles that it was given.

**The fix.** It keeps each map's key type, and `Change.key_as` takes any other.

**The test.** `test_a_typed_maps_keys_are_those_of_a_snapshot`.
