# How the simulator judges a run

**The problem.** A run has a few hundred calls on variables, counters, bags and queues, and must be
judged in milliseconds. A search with no hints is too slow for that. Replaying in the order of the
commit stamps is quick, but proves only serializability: stamps may run against real time between
transactions that commute.

**What we do.** Stamps fix the order of transactions that conflict. A search places the rest within real
time, and replays the result on the model. A history passes only by that replay, so a bad hint can
raise a false alarm but cannot hide a fault.

**Wrong guesses.**

- Conflicts were first taken from the operations that a body ran. A write of the same bytes, or one in
  an abandoned branch, then tied down transactions that commute, and about a third of 300 seeds failed.
  They are now taken from what the transaction changed.
- An attempt may see a commit that its leader then drops. Looking at each node after each poll missed
  those applied, read and dropped within one (2 of 10,000 seeds), so the overlay now keeps a note for tests.
- Random faults were expected to expose every rule. With 1,500 seeds each, five of the reading and
  committing rules went unnoticed. Two are hidden because every request carries a clock, which does
  their work by accident; the others need a leader that is deposed and does not know it, or a message
  that is seconds late. Faults were added for these, and each rare rule has a story instead of a seed.
- Seeds cannot show starvation, since their load ends. A story with steady load found it at once: a
  worker whose clock was ahead drew tickets that every later one was older than.
- Stories about starvation first ran on links that reorder. An abort that overtakes its prepare leaves a
  mark for the 200 ms until recovery, which outlasted their load. A healthy TCP link cannot do that, so
  stories use links that keep order. Six seeds in ten still reorder.

**What it found in the core.** That starvation; watches left at a host for ever after a gateway restarted
(about 1 seed in 70); calls failing as unreachable during the election after a long outage (2 in 100,000);
and marks kept for as long as a home was silent, because each abort was sent to it and not to its stand-in (1 in 100,000).

## A scheduler that misbehaves

**The problem.** The hosts' scheduler was said to affect only speed, and nothing tested that. Its `acquire`
also waits for intents, so it could be doing some of the kernel's work unnoticed.

**The options.** A second, wholly random scheduler would need its own queues and timers, and would never reach
states that need working locks, such as batches. We wrap the real scheduler's policies instead, and override
some answers. Each seed draws a rate for each kind of misbehaviour, zero included. The cost is four hooks behind the
`sabotage` feature: reads, commits, votes, and the choice between waiting and refusing.

**What it found.** In its first 1,000 seeds, three bodies saw an inconsistent state. The kernel gave out an item that
a transaction which had voted was taking, with a validity interval that reached past that commit. The real scheduler
never chooses such an item, so no shipped run was wrong: 1,000 ordinary seeds have the same histories with the fix and without it.
With the fix, 100,000 seeds of the mode pass.

**It can fail.** Each of these was put into the kernel, and taken out again.

| the bug | ordinary seeds that fail | with `--random-scheduler` |
| --- | --- | --- |
| An item is shown despite an undecided take (the bug above) | 0 of 1,000 | 15 of 1,000 |
| An exact read that asked for a lock does not wait for intents | 0 of 1,000 | 29 of 1,000 |
| A take is not validated, since its item was reserved | 12 of 600 | 116 of 600 |

**Wrong guesses.**

- We expected only a random scheduler to expose an unvalidated take. Ordinary seeds do too, ten times less often.
  Removing the check that a taken item exists failed none of 500 seeds of either kind, until the check of its version was removed as well.
- Each random wait first booked its own timer. A timer retries all of a key's waiters, and each booked more, so some
  seeds ran for minutes. A key now has one timer at a time, and the misbehaviour stops after 100 attempts at one instant.
- With ordinary workloads the mode chose a random item only three times a seed, and found the bug in 3 seeds of 1,000.
  Half of its seeds now use mostly bags and queues.
