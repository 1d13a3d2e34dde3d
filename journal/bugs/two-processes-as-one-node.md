# Two processes counted as one node

**How it showed.** A paused node was replaced under the same address, on an empty folder or a copy, and then woke. One peer
restarted and linked to the original, while the other kept to the replacement. Each pair was a majority, so reads were stale and
confirmed writes were lost. `tessel status` listed no problem.

**The cause.** Only addresses told two processes apart. A replica's incarnations had no order, so a peer took whichever one had
answered it last for the current one.

**The fix.** Each start of a node is a *run*, and runs are ordered. A peer saves the greatest run before it answers, and refuses every earlier
one. A process that hears of a later run of its node exits, says why, and marks its folder, so that a supervisor does not undo the
replacement. `node/fencing.rs` has the argument, which rests on neither addresses nor clocks.

| option | why not |
| --- | --- |
| a new address claim at every start | Every restart would send the whole map to every node, and no link could be made while a map's save was slow. |
| an order for each host's incarnations | Two processes could each win some of the hosts, and a node with no replica would never be told. |
| a counter on the disk alone | An old disk would often start below a dead run that few peers had heard of, and exit for nothing. The wall clock makes that rare, and decides nothing else. |

**The cost.** A restarted replica joins one or two saves of a small file later, and a peer whose disk is stuck cannot answer it. That
save holds up the peer's log for two flushes. Questions and answers have a new field, and a folder has two more files.
It also brought [a bug of its own](superseded-by-a-dead-run.md).

**The tests.** `an_original_that_wakes_makes_no_majority` and `peers_that_restart_still_refuse_the_original` in
`lab/sim/tests/twins.rs`, and `tessel-cli/tests/processes/twins.rs`. Of 400 seeds with `--twins`, 26 failed without `RunsAreSavedFirst`.
