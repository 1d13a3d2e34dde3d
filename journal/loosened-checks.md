# A second reading of the checks that 0.3 loosened

Seven changes let a check accept more than it had. Someone who wrote none of them read each one beside the promises and today's code.
The question was whether the check now accepts only what a user was told to expect. These verdicts come from reading, not from runs.

| change | what the check now accepts | verdict |
| --- | --- | --- |
| `0e4a04a5` | A lease may be late until there has been no fault for its whole length. A delay may be early once two nodes have restarted with their clocks set forward. | **Right in kind, but too wide.** A lease does stand still in an outage, and before this change no time was checked at all under a wrong clock. But the check lets a lease start over after any trouble, where the promise is that it goes on. It should add up the calm periods. The two nodes need not be a majority of the timer's host, and their excuse never ends. |
| `23545de7` | Time limits stop while a host's working replicas are all on one machine. Digests that only a destroyed machine computed are forgotten. | **Sound.** Such a host must not acknowledge a commit, or P1 would fail with that machine. The condition is exactly that one, and cannot arise where each node has its own machine. The promise itself is weaker than "a majority", as row 30 of [the list](../lab/checkers/promises/PROMISES-LIST.md) says. A digest that any survivor computed is still compared. |
| `5336c169` | A commit that takes an item and puts it back need not wake anyone. In a bag of unequal items it may. | **Sound.** Such a commit changes nothing that a program may rely on, so P4 asks for no wakeup. A queue that is rotated must still wake. For a single item the check became stricter, since a wakeup is now a failure. |
| `40072b13` | With `--hand-backs`, a standing claim's wakeup was not timed. | **Wrong, and since undone.** It hid real delays of a second, which [were then fixed](bugs/fresh-seeds.md). Every mode is timed again. |
| `40072b13` | A first attempt that has only been told of room in a bounded queue is not compared with any state. | **Narrow, but not promised.** Any second finding ends the excuse, the commit is still replayed, and seeds fail without `PresumedRoomIsChecked`. Yet a body does run past a push onto a full queue, and P2's small print does not list that case. |
| `0ba91f1f` | In runs with snapshots, the time for reclaiming starts when the last stall ends. | **Sound.** The simulator scales five minutes down to 3 s, but does not scale stalls, so the old limit was not the promised one. Runs without snapshots became stricter. This check cannot show that a real node drops a stalled connection. |
| `79d67e2e` | The model no longer searches a stored take under both a failover and a move. | **A gap, but no excuse.** The search never finished, so it had proved nothing and had found nothing. That pair of faults is left to the simulator's `--deferred --grow` and `--deferred --reshape`, which only sample it. |
| [run 5117](promises-of-0.3.md) | When `status` says that a pair waits, `twin_keeps_note` kills the original and gives `override --stopped`. | **Not as strict.** Waiting is the safe thing for the cluster to do. But the fault takes the cluster's word that it must wait, so a needless wait would pass too. It then skips its second half, in which the original meets an emptied peer, and that half was its purpose. No report says that it was skipped. |

Room [is no longer presumed](bugs/presumed-room.md). So two things are left to do: narrow the check of timers, and have `twin_keeps_note` reach its
second half or report that it did not.
