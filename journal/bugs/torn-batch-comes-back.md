# A torn batch came back after a second power cut

**How it showed.** `a_power_cut_at_any_flush_loses_nothing_that_was_reported` failed in about one run of 300, always in its
seed 3. The store's threads decide where the cuts fall, so runs differ. A replica came back with entries that an earlier
recovery had found to be lost.

**The cause.** The folders of one failure showed it. The first cut tore batch 19, which was the first of a new segment. Its header
landed, and some of its body did not. Recovery rightly ended the log at batch 18. The next write went to the same place, and held
the same bytes where the torn batch lacked them, as is likely when a leader sends the same entries again. The second cut
kept those sectors and lost the new header. So the old batch was whole.

Recovery already overwrote a torn batch's header for this reason, but only at the end of the last segment in use. The rule is that
what one recovery has found to be absent stays absent, wherever it was.

Nothing that had been reported as flushed was lost, and the batch that came back was one that the replica had asked for.
But the replica had by then acted on a log without it.

**The fix.** Recovery also seals the start of each segment that has no batch yet (`Appender::resume`).

**The cost.** A start takes one more flush if such a segment is ready. The format is the same.

**The test.** `a_torn_batch_at_the_start_of_a_segment_never_comes_back` in `crates/tessel-store/src/log/tests.rs`. The test that
found it is unchanged.

`what_a_recovery_finds_present_or_absent_stays_so` in `crates/tessel-store/src/tests/restarts.rs` looks for the whole class, with no
threads. It fails without this fix, without either seal's flush, and without the rewriting of an unsealed batch or its flush.
