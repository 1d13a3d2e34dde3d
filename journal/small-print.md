# The small print

In several places the documents promise less than a reader of the six promises might expect. This entry sorts those
that have no bug's file of their own. Each has been corrected, or is a known issue, or cannot be removed.
[The last section](#where-each-caveat-is-settled) accounts for all of them, with or without such a file.

## Corrected

- **Closing a client gives `InDoubt`** in Go, Java and TypeScript. That is the caller's own cancellation, and the outcome
  really is unknown. P3 used to name only a deadline, and now names every way in which a caller can stop waiting.
- **Torture excused a worker whose node was paused or cut off**, and put late wakeups down to the machine. It
  [no longer does](bugs/torture-excused-too-much.md). It still lists a slow call or eviction as `starved` if the machine
  stalled, but those limits are its own, and far shorter than any promise's.

## Known issues

Each has a line in [the README](../docs/known-issues.md). No fix was tried for any of them.

| what | why | the expected failure |
| --- | --- | --- |
| Calls wait behind megabytes of short values on a slow link. | A host has one log, and only long values are [preloaded](preloading.md). A wakeup [goes ahead](bugs/wakeups-behind-a-large-entry.md), except after a failover, but a commit cannot. The wait is 1.3 s at 50 Mbit/s and 6.7 s at 10. Commits that store references are not paced, so several can be ahead. | `known_issue_nor_does_it_wait_for_megabytes_of_short_values` |
| A large commit never crosses a link that keeps breaking. | A transfer starts again from its first piece. | `known_issue_a_large_commit_crosses_a_link_that_keeps_breaking`, and `known_issue_the_oldest_call_commits_though_its_link_keeps_standing_still` |
| A cluster of 1,000 nodes has been checked only [on one machine, at a low rate](bugs/repeats-congest-a-restart.md). | More needs hundreds of machines. | none |
| Torture starts its limits afresh after lost messages or a fault of several nodes. | It does not work out which hosts kept a majority. | none, since the gap is in a check |
| The test suite asserts no time limit of torture, or of the other checks from outside. | It may share two cores with other tests, so such a verdict would be unsteady. | none, likewise |

## What no fix can remove

**A program that is itself the node cannot move.** If it has no link left, it is a worker that is cut off, and nothing can
reach it. If it has some, [it goes round the broken ones](bugs/parked-behind-a-broken-link.md). The README has what is
still slow about that in a large cluster.

**A killed worker's variables stay on disk until a node on its machine sees that it is dead.** From any other machine,
or from outside a container that shares nothing, a dead process looks just like a paused one. P5 says that a paused one
keeps its variables for ever, so any timeout would break it. They do leave memory in time. A program that exits cleanly
could say so, and the README lists the cases in which it does not.

**P4's second does not run while a host cannot serve, though it has a majority.** The promise once excused only a host with no majority. Two more
states have since been added in which a majority runs and serves no one: its members are all on one of the host's two machines, or they cannot prove
that they have every confirmed commit. In both, those members cannot tell their own history from one that has since been replaced elsewhere.
[They may therefore confirm no read](bugs/one-machine-confirms-a-read.md). A rerun that they started could see a state that the cluster has left behind, or be
woken by a commit that a recovery drops. So the second could be kept there only by breaking P2, or the other half of P4. For the same reason a call may end with
`Unreachable` while one of two machines is down: [to go on would put a commit on one machine alone](two-machines.md#the-options).

**A first attempt may see an earlier value of a copied variable.** A worker cannot know that its cached value is old without asking a host, and a copied variable exists
to save that question. The same goes for `check_field`. The attempt is checked before anything of it [reaches the caller](bugs/assumption-reaches-the-caller.md). A `TVar` has no such caveat.

**A consumer is lost by a restore, or by a second opening.** A restored cluster does not have the changes between its backup and the consumer's position. Two readers that
shared one saved position would each skip what the other had saved. In both cases the only other course is to skip changes in silence. A spread [no longer loses one](bugs/spread-lost-consumers.md).

**`resolve` forgets.** A worker may hand out the id of a doubt and die, without telling the cluster. The id is only bytes,
so no one can know that it will never be asked about. To answer for ever, the hosts would need at least a bit for each
such commit of every process that ever died, and their disks would grow without bound though the data did not. So
[the operator chooses the time](reclaiming.md#a-killed-workers-last-outcomes), and `--keep-outcomes` may be years. The
answer is then "forgotten", and never a wrong one.

**`deduct` tells a first attempt nothing.** It returns no value, so a body sees no state by it, and whatever the body then
reads of that counter is checked against it. To promise that there was enough would take the round trip that `deduct`
exists to save. That operation is `take`. As for a write of the same batch, P2 lets a discarded attempt see a whole commit
that is then refused.

**After two replicas are lost, a transaction may be partly applied.** The two lost disks may have been the only ones with
one host's part, so it cannot be redone. The other hosts' parts have been read and built on, so to undo them would lose
more commits, on hosts that lost nothing. The record of who refers to a variable can be such a part. Only more copies
would help, and they would move the same limit to three disks. The promises allow for one lost disk, so the host stops
instead, until an operator passes `--accept-data-loss`.

**A restarted replica waits for all the others, and only one disk at a time may be lost.** Suppose that node A has
restarted, B is running and C is silent. Either A's disk is intact, or it is an old one, and A and C confirmed a commit that
B missed. A and B look the same in both cases, so they cannot serve in the first without losing that commit in the second.
[A clean stop changes nothing](bugs/spent-stop-note.md). Likewise a commit may be on just two disks, so it cannot survive
the loss of both. To wait for the third would stop the host whenever any one node was down.

**A node that was once alone must keep its `--peers`.** Its folder from that time is the same as that of a cluster which
never grew, and which must serve. So [only something outside the folder](membership.md#whom-an-old-disk-asks) can show
that it is old.

**Under overload, light callers can wait.** P6 says that overload makes callers wait, and sets no time for that. Twice a
light caller was passed over, [behind a flood](bugs/light-worker-behind-a-flood.md) and
[in the budget's queue](bugs/light-worker-behind-the-budgets-queue.md), and both are fixed. What remains is
[a missed target](figures-of-0.2.md#targets-that-were-missed), and [a known issue](bugs/standstills-on-starved-cores.md)
on starved cores.

**What a diverged replica served may have been wrong.** That takes a bug or faulty hardware, and none of the faults in
the promises. [Comparing digests](divergence.md) finds it afterwards. To prevent it, a second replica would have to work
out every answer before it was sent, and even that would miss a bug that both had.

**A slow machine's workers stay slow, and a worker can slow others.** A worker's bodies run on its own machine, so Tessel
cannot speed them up. One that only connects through a slow node is slowed too, which breaks no promise unless a wakeup
is late, and [that is a known issue](bugs/late-wakes-under-overload.md). A worker that hogs a variable [cannot be told
from a slow body](security.md#not-solved), which P6 says must get its turn. A local program that tampers with the shared
page could as well take its neighbours' cores, which only the operating system can prevent.

**A silent node's replicas are rebuilt up to 33 s later in a large cluster.** No promise sets that time. Its hosts are
served meanwhile by their other two replicas.

**A variable lives on a host, and not in the process that made it.** P1 says that it survives that process, on two of
three disks.

## Where each caveat is settled

The numbers are those of the second table in [the list of promises](../lab/checkers/promises/PROMISES-LIST.md).

| # | caveat | how it stands |
| --- | --- | --- |
| 1 | late wakeups under overload | [A known issue](bugs/late-wakes-under-overload.md). |
| 2 | late reclaiming under overload | [No promise was broken](bugs/late-eviction-under-overload.md). |
| 3 | light callers, and a hot queue | See above. The queue [is slow, and starves no one](bugs/starved-on-a-hot-queue.md). |
| 4 | 1,000 nodes | A known issue, with no test. |
| 5 | a node that is cut off | Fixed, for [one link](bugs/parked-behind-a-broken-link.md) and for [all](bugs/parked-on-a-node-that-is-cut-off.md). |
| 6 | what the checks excuse | [Corrected](bugs/torture-excused-too-much.md) in part. The rest is a known issue, with no test. |
| 7 | a program that is a node | It cannot be removed, and [a slow search](bugs/distant-relay-is-not-found.md) is a known issue. |
| 8 | needless reruns | Fixed in part. [A late pin](bugs/late-pin-reruns-a-call.md) and [a failover](bugs/rerun-after-a-failover.md) are known issues. |
| 9 | verdicts on time | Corrected for wakeups. That the test suite asserts none is a known issue, with no test. |
| 10 | batches | [A known issue](bugs/batch-waits-for-another-host.md). |
| 11 | others' garbage | Fixed in part. [A crash](bugs/paused-worker-keeps-others-garbage.md), [an absent host](bugs/absent-host-keeps-garbage.md) and [absent sponsors](bugs/absent-sponsors-keep-garbage.md) are known issues. |
| 12 | a dead worker's variables | It cannot be removed for a killed worker. [Go's exit](bugs/exit-without-goodbye.md) is a known issue. |
| 13 | pickles and ids | [Fixed](bugs/unpickled-handle-keeps-nothing.md). |
| 14 | `resolve` forgets | It cannot be removed. |
| 15 | a second run after `tessel gone` | [Fixed](bugs/call-applied-twice-after-gone.md). |
| 16 | `InDoubt` on closing | Corrected. |
| 17 | `deduct`, and a batch's writes | It cannot be removed without removing `deduct`. |
| 18 | a restart beside a dead node | It cannot be removed until [the dead node has been logged out](dead-nodes.md). |
| 19 | one lost disk at a time, and `--peers` | It cannot be removed. |
| 20 | two lost replicas | It cannot be removed. |
| 21 | the original of a copied folder | [Fixed](bugs/copy-of-an-only-replica.md), except for the copies that no check can tell from the original. |
| 22 | a diverged replica | It cannot be removed. |
| 23 | early timers | [Fixed for small steps](bugs/timers-a-little-early.md). The rest is a known issue. |
| 24 | waiting behind a large commit | A known issue, for calls and for [wakeups after a failover](bugs/wakeups-behind-a-large-entry.md). |
| 25 | slow machines and slow workers | It cannot be removed. [Many connections](bugs/many-calls-hold-one-lock.md) are a known issue. |
| 26 | links in a large cluster | [Fixed in part](bugs/slow-redial-in-a-large-cluster.md), and the rest is a known issue. No promise sets the time for a rebuild. |
| 27 | unknown fields, and 2.0 | Fixed, except where no design can tell two programs apart: see [the first](lossy-types.md) and [the second](bugs/whole-float-rewritten.md). |
| 28 | where a variable lives | It cannot be removed. |
| 29 | two clean stops | A known issue, and [the alternative is worse](admission.md#two-clean-stops). |
| 30 | two machines | It cannot be removed, and nor can P4's excuse for a host that cannot serve. |
| 31, 48 | clusters of 0.2 | This release does not run in one. |
| 32 | a clone of a stopped node | [It cannot be removed](admission.md#what-is-left), and is a known issue for a pair. |
| 33 | two replicas on one machine | [A known issue](bugs/host-on-two-of-three-machines.md). |
| 34 | work that a body did not wait for | [A limit that no design can remove](bugs/late-thread.md), which the promises now state. |
| 35 | a doubt's results | [Fixed](bugs/results-in-two-places.md): any process can ask. |
| 36, 40, 46 | what a discarded attempt sees | It cannot be removed without removing copied variables, `deduct` and `check_field`. |
| 37 | a result on another short host | [A known issue](bugs/result-on-another-short-host.md). |
| 38 | a doubt keeps its results | It cannot be removed, since the results may be asked for again. |
| 39 | a claim passes over a job in use | To wait for that job would let one paused worker stop a queue, against P6. A call that parks [is rerun once the job is free](bugs/parked-past-a-reserved-job.md). |
| 41 | `tessel spread` | [Consumers](bugs/spread-lost-consumers.md) and [handles](bugs/spread-broke-element-handles.md) are fixed. The rerun is a known issue. |
| 42 | the feed pauses for any host | A known issue. |
| 43 | a rebuild only starts in 10 s | It cannot be removed, since a rebuild takes as long as its data needs to cross the link. |
| 44 | snapshots on starved nodes | A known issue. |
| 45 | a replacement in a pair | [It cannot be removed](admission.md#a-replacement-in-a-pair). |
| 47 | a take that stands | The sentence has left the promises, and [the simulator times such takes](bugs/deferred-takes-wake-late.md). |
