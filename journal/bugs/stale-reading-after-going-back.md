# After going back to 0.3, a restore ended delays early

**Found by** an outside test of the operator's tools.

**How it showed.** A cluster ran 0.4, idled for 30 seconds and went back to 0.3. An entry with 25 seconds to live was then gone at
once in a restore of the continuous backup.

**The cause.** A leader goes on from the last logged reading of its clocks, so an idle host's clocks fall behind at a failover. A
leader of 0.3 does not tell the feed. The restore went on from the last reading that 0.4 had recorded.

**The fix.** A running span has its end by both clocks, and so is a reading itself. If it is later than the recorded reading, and
shows the clock to be behind that, the restore treats it as in a folder with no readings.

**What is left.** A lease that began under a leader of 0.4 is still charged for an outage that a leader of 0.3 ends.
An expected failure in `python/tests/mixed_releases.py` loses all 10 s of such an outage. It passes if 0.4 ends the outage.

**The tests.** `a_reading_does_not_count_for_a_later_span_that_belies_it`.

**Since 0.5** no node or client runs in format 0.3, so the cases that needed it are gone. Commit 3eb9b55d last had their tests.
