# A consumer went on from a lost history

**Found by** an outside test of the feed.

**How it showed.** After an override, or after a folder was put back, a continuous backup resumed in silence. Its restore lacked a
confirmed commit.

**The cause.** A position names no history, and hosts raised their clocks to whatever they were asked.

**The fix.** A host logs how far each consumer has read, and each snapshot whose position is asked for. It refuses any other
position (`host/src/feed/given.rs`). That costs one small log entry for each poll, and needs format 0.4. Until finalising, only
positions in the future are refused.

**Rejected.** Refusing future positions is not enough, since the clock soon passes them. A mark in the consumer's own variable
misses the loss of any other host.

**The tests.** `no_consumer_goes_on_from_a_history_that_was_lost`, and
`other_variables_and_a_position_that_was_never_given_are_refused_and_lose_nothing`.

**What is left.** Before finalising, a continuous backup still goes on from a lost history. An expected failure in `python/tests/mixed_releases.py` shows that.

**Since 0.5** no node or client runs in format 0.3, so the cases that needed it are gone. Commit 3eb9b55d last had their tests.
