# Torture timed eviction only once the faults were over

**How it showed.** `slowest_eviction_ms` was 0 in 8 of 9 overloaded runs, so their passes said nothing of P5.

**The cause.** The run began to ask about garbage after the last fault and a backup. By then nearly all of it was gone.

**The fix.** A thread follows the workers' journals from the first second (`lab/torture/src/evictions.rs`). A link is owed
from when its chain was dropped, or its owner was killed or paused for good. The thread asks the hosts about the owed
links ten times a second, and notes when each was last seen in memory. A run now times some thousands of links. The
wait after the faults is kept as it was.

**One excuse remains.** The time during a node's fault is not counted, though the settled time around it is added up.
Torture's limit is P5's five minutes scaled to a period of 250 ms, and a collector's timeouts do not scale with it. They
are 1.5 to 3 periods there, and a tenth to four tenths of the default period. Counted whole, the limit failed by up to
3.1 s around faults, [where the promise itself holds](late-eviction-under-overload.md). `longest_stay_ms` reports
the whole time.

**The cost.** The run makes a few more connections to each node every second.

**The tests.** `garbage_is_timed_while_the_faults_go_on` plants late links. The tests in `evictions.rs` show when a link
is owed. `an_overloaded_run_under_faults_gives_no_wrong_answer` fails if its run timed no link.
