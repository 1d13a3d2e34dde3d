# A full host refused removals from an ordered map

**Found by** an outside test of limits. With long keys that several threads had inserted in order, up to half of the removals failed as `Full`.

**Cause.** A removal drains the inbox that has its entry, and the leaf then splits. Each cut stores a key three more times, which outweighed what was freed.

**Fix.** A call that has removed an entry and is refused as `Full` reruns once, and leaves pages of up to 512 KiB unsplit. The next edit with room splits
them. Never splitting for a removal was rejected, since merges would then build huge leaves on hosts that have room.

**Cost.** One more attempt for such a call.

**Test.** `test_a_full_host_removes_every_key_of_an_ordered_map` in `python/tests/test_room.py`.
