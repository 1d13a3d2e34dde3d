# An old timestamp hid a durable change from a new watch

**How it showed.** In two runs of `tessel torture --seed 4552`, a consumer of a queue woke 1.8 s after a push, just as a
commit of 8 MiB finished crossing slow links (P4). The first guess was that the news had waited behind that commit on
the link. That was wrong, since small messages pass between a large one's pieces.

**The trace.** In the failed run's journals, the consumer parked 66 ms before the push, and another node got the item. The
host's log stood still from about 80 ms after the push until 1,719 ms. A consumer's watch is set 250 ms after it parks, so
this one arrived when the push was durable and the log was blocked. The host should have told it that version at once.

**The cause.** A leader took a version to be durable only if it was below every timestamp that was not. But a commit across
hosts is logged when it is decided, under the timestamp of its votes. One such decision behind the large entry made every
later version seem undurable, on every key. The journals do not show decisions, so this step was confirmed in the
simulator, where the wake took 1.34 s. Release 0.2 has the same test of durability, so its one passing run proves little.

The same test hid a second case. A decision was not foretold if its counter or bag had another change that was not durable.

**The fix.** While the log is slow, the leader goes by each key's own positions in the log (`host/src/watch/recent.rs`).
That replaces a scan of all undurable mutations for each watched key, which was quadratic for wide transactions. The index
is built only when a timestamp leaves doubt while a large entry is in the log, so other commits pay nothing.

**The tests.** Both stories in `lab/sim/tests/stories/late_decisions.rs`.
