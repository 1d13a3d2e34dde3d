# A worker with parks on both sides of a split starved its own calls

**Who found it.** An outside test of wakeups in splits.

**How it showed.** The worker connected 29 times a second, and a contended call made 34 to 64 attempts.

**The cause.** Each new node said at once that it could not reach the other side, and the worker moved again as soon as it had checked that. A move ends a rerun's locks.

**The fix.** After such a move, a worker begins no search for 400 ms. With the grace that it gives its own node, it then stays for half a second. An assertion in `base/src/timing.rs` checks that a wakeup on the side that it has just left still fits in its second.

**What it cost.** That wakeup, and any call for that side, comes up to 400 ms later. A contended call whose body takes longer than a stay still starves. To mend that, a worker would need a connection to each side.

**The tests** are `a_worker_that_has_just_moved_dials_no_node_during_its_least_stay`, and `that_worker_stays_on_each_side_for_long_enough_to_work` for the simulator's copy of that search.
