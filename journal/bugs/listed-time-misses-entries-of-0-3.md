# A listed time missed the entries that 0.3 had stored under it

**Who found it.** An outside test of the clients. The fix for [keys with nanoseconds](python-bound-misses-its-field.md) had caused it.

**How it showed.** A Python program marked events as done in a second map, under the keys that it listed. After its upgrade it handled them all again.

**The cause.** Release 0.3 dropped a time's nanoseconds from any key. A listed time now kept them in every spelling, for any map.

**The fix.** Such a key is also looked for at its whole microsecond, as a time from a value is. A new entry gets that spelling until the upgrade is finalised.
The time's note names the map that listed it, and there it has no such fallback. The other clients have never rounded a key.

**What it cost.** Such a key reads a second cell. If a map lacks it, and has a neighbour at exactly that microsecond, it finds the neighbour, as it did in 0.3.
Nothing tells the two cases apart.

**Since release 0.5** such a lookup fails, and a note no longer names a map ([why](../listed-keys.md#times-with-nanoseconds)).

**The test.** `test_a_lookup_that_only_the_whole_microsecond_would_answer_fails`.
