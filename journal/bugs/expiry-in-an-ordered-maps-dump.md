# An expiry in a dump spoilt an ordered map

**Found by** an outside test of upgrades and restores.

**How it showed.** `delay_us` was accepted on an entry's line. The entry then expired, and stayed in the indexes.

**The cause.** The line was read as that of any record map.

**The fix.** It is refused by its number.

**The tests.** `an_ordered_maps_entry_cannot_be_given_an_expiry`.
