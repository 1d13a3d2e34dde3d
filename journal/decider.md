# A queue's host decides last

**The problem.** Pushes onto one queue went one at a time if their transactions also wrote on another
host: 279 a second from 64 callers, against 4,400 puts into a bag. A queue is in the order of its
commits, and an undecided push has no place in that order yet. So a push left an intent that kept out
every other, for a whole round of votes.

## The options

| option | verdict |
| --- | --- |
| Let the intents coexist, and order items by commit timestamp. | Rejected on paper. After a failover, hosts may apply one commit at different timestamps, so a queue's order could contradict the order at another host. |
| Batch the pushes in the gateway. | Rejected. Batches shrink as gateways multiply, and refuse values that hold handles. |
| The other hosts prepare first, and the queue's host then commits in one step. | Chosen. It is Chiller's inner region (Zamanian et al., 2020), and operations that a host runs will need it too. |

Recovery needed no change. The decider's record counts as its vote, and its fence as a no.

## The hole that was found on paper

A leader shows a one-host commit to readers before it is durable. That is safe, since a failover takes
back the whole commit. A decider's part is only half of one. A body could read it, and later read the
other participant after that had aborted. So an answer that became true at or after a decision which is
not yet durable waits for the disk. The model shows the fault without `DecidersShowOnlyDurable`, and so
does a story.

That story passed twice with the rule off before it was right. The first time, the pusher ran again and
committed, which made the reader rerun. The second time, the host had been idle, and its answer waited
for a new timestamp bound anyway.

The rule goes by timestamps, so it also delays answers about other keys that changed in the last flush. In
particular, an attempt's first pop waits for a flush while pushes stream in from other hosts. Exempting a
queue's front was considered and dropped: a pop that follows a presumed deduction could reveal the part.

At first every later pop waited too, and so did every extension of an interval. Torture's readers, which pop
32 items, then waited for seconds on a busy machine, and this was a likely cause. Neither wait is needed. The next
item tells only of its own put, and a version that is still current is so with or without the part.

## Who chooses the decider

A write does not say whether its target is a bag or a queue, so the gateway cannot tell from a commit.

- **The worker could say,** in a new kind of request. Every push across hosts would then take two flushes,
  even with no contention, and clients of 0.2 would gain nothing.
- **The gateway learns it,** which was chosen. A rerun's request for a lock names the access. So the first
  conflict on a queue costs one rerun at each gateway, and later pushes have a decider.

The rerun's lock had to weaken too. With the old one, a single rerun would have refused every younger
push, and their reruns all later ones. `Access::APPEND` conflicts with an undecided push and not with itself.

## What it costs

- The commit keeps its other keys for two flushes in turn. A gateway learns from any rerun that pushes,
  whatever it lost to. So a consumer that pops on one host and pushes on another, and that cannot join a
  batch, holds its queue's front for longer than before. That was not measured.
- Beside pushes onto two hosts' queues, which still leave intents, a push with a decider took up to seven
  attempts in the simulator, and those others three. Its longer commit gives older calls longer to wound it.

## What it gained

Sixty-four asyncio callers in one Python process each added to a counter on one host, and pushed onto a queue on
another, on three nodes. These are three alternating runs of 3 s on an idle machine of 32 cores.

| a second | 0.2 | `8089e81f` |
| --- | --- | --- |
| pushes | 629; 698; 707 | 17,241; 18,660; 17,717 |
| puts into a bag instead | 15,587; 21,048; 19,130 | 18,826; 20,489; 18,423 |

On a disk that seventeen other clusters were using, the two flushes showed: 6,356 pushes against 14,804 puts.
Nothing else that changed between those commits touches pushes. The one Python process is probably now the limit.
