# A spread parted records from their counts

**Found by** two outside tests, of reclaiming and of limits. Records whose expiry was renewed during `tessel spread` lost their counts for good. Keys that expired
meanwhile could not be inserted again. `tessel dump` failed during a spread, and so did a spread of 257 counter fields.

**The cause.** The copier listed a page's counts after all its records, but grouped each record with the counts that followed it. A new host removes a copy that
expires, with its counts, and the next pass then wrote only the half that had changed. The simulator never ran a spread, since the mover was in the library.

**The fix.** A record, its counts and its expiry are one value in the copier, so no order can part them. The mover is now in `worker/src/respread`, and the simulator runs it (`--spreads`).

**Records that are spoilt already.** A lost count cannot be recovered, and to show it as zero would invent data. So `get` of such a record still fails, and says to replace or remove it. Both now work, and
return no old record. Scans and pages leave it out, though `len` counts it. A dump leaves it out, and prints its other fields.

Counts that have no record look just like the counts of another key with the same hash. So `insert` searches that part for their record before it drops them, which takes one pass over the part for
each such key. Another spread drops them all at once.

**The cost.** When one count of a record changes between passes, the whole record is written again.

**The tests.** `seeds_need_the_rules_of_spreading` in `lab/sim/tests/stories/spreading.rs` fails without `CopiesAwaitTheSwitch`, since
[no copy now expires early](copy-expired-before-the-switch.md). The spoilt records are in
`spoilt_records_stop_no_scan_and_can_be_replaced_or_removed` and `a_record_that_has_lost_its_count_is_left_out`.
