# Plain variables on many machines

## The problem

On 80 machines the closed loop of `dispatch --plain` began at 34,000 commits a second and sank to 4,000. The guess was that
few of a node's reruns share a key, so that convoys did nothing. They did harm.

**Every figure here is simulated**, unless it says otherwise. A throwaway copy of the simulator ran the shipped nodes and workers with
`dispatch`'s mix, 300 workers and 375,000 bins a node. Round trips took 1.5 ms with a long tail, flushes 0.5 ms, and one machine in twenty was three times
slower. A machine had three cores for its workers' wakes (120 µs) and its packets (70 µs at each end). Each figure is one run, of 6 to 14 s.

## The ceiling

A busy host's busiest bin is written by one commit in 400. Half of those are transfers, which keep it for about 10 ms while they read
their other hosts and 10 more while they are voted on. So one call at a time gives it 100 to 115 writes a second, and the cluster **40,000 to 47,000**.
Only convoys can pass that, and among 80 nodes they are large only when thousands of calls wait. So above it, more is bought with seconds of delay.

## What kept it from that

1. **Convoys stood in each other's lines.** One that set out for a warm bin took along calls that also wanted the hottest. It then waited
   50 ms there, with a young ticket and the turns on all its other keys, and gave up. One that got through spanned every host and took
   their busiest bins from everyone. On 20 nodes, no convoys at all were faster: 15,000 against 11,000.
2. **Waiting cost more than working.** With a call in some line at every host, a node renewed 80 leases 50 times a second, and
   probed three copies whenever a host had said nothing for 50 ms. That was 27 messages a commit, and their replies. With two cores for
   packets and workers, the busiest bins fell to 13 writes a second, which makes about 5,000 commits: near what the machines did.
3. A call kept its turn on one bin while it stood in line for another of the same host. Mending that alone changed nothing, but a convoy
   could not have that bin.

## What was tried

Commits a second, in closed loops, with packets free. Runs of one design differ by about 8%.

| a convoy | `dispatch --plain`, 20 nodes | `transfer`, 8 nodes |
| --- | ---: | ---: |
| takes all who are linked to it, and waits for every key (as it was) | 10,000 | 5,800 |
| takes only those who share its leader's keys | 9,100 | 3,800 |
| takes all, and does without keys that have a line | 11,300 | 5,300 |
| takes all, and does without keys that an older call wants | 13,400 | 5,600 |
| takes all, and does without keys that are in use | 15,600 | 4,200 |
| takes only those who share, and does without keys that are in use | 18,500 | 4,000 |
| the same, and no one can take its turns | 18,300 | 4,200 |
| **the first while a quarter of a node's waiting calls want one key, or else the sixth** (kept) | 17,500 | 5,800 |

No one design suits both. Where one key holds everything back, its convoy should carry all that it can. Where many are as busy, each
needs its own. Calls on one host are left out of the quarter: a busy node's own picks made its bin look like the only one, and the
rate fell to 12,000. Deciding by the leader's keys alone (a54e845) cost `transfer` 8 to 13%.

A place in line now lasts for over a second, and the query's own repeats renew it. If a call lets its turn lapse when it comes, the host drops
the other places of that node, so a dead one still holds a line up only once.

| 80 nodes | before | after |
| --- | --- | --- |
| closed loop | 54,000, falling to 18,000 | 61,000 to 73,000, and 66,000 at the end |
| its packets a commit | 56 | 14 |
| offered 30,000 | kept up; worst p99 79 ms | 77 ms † |
| offered 45,000 | kept up; 343 ms | 268 ms |
| offered 60,000 | 59,100; 1.7 s | 59,700; 1.5 s † |
| offered 90,000 | 77,000, falling to 27,000 | 80,000, falling to 67,000 |

† Before the last change to how a convoy chooses. So the collapse is gone, but the rate that can be had with a short tail is what it was.

On 8 nodes, `hot --kind var` (5,000 a second), `dispatch --plain` with 256 workers (26,000 to 28,000) and `long` did not change, and `transfer` with short links
went from 14,500 to 14,100. Real processes on a machine with a load average of 100 could not tell the two apart, except that `long`
failed a check in two runs of three with the change, and in none without. Its rate is half of a top rate that swung threefold, and was higher in those two.
At one fixed rate both failed twice, with 3 attempts and 3.6 to 3.8 s before, and 4 or 5 and 4.4 to 5.1 s after. Simulated with round trips of 1.5 ms, where
500 chained reads outlast a call's first second with turns, both take up to 5 s: 4 or 5 attempts at worst before, and 3 to 6 after.

Not built: reading a transfer's other bins while the one before it is voted on. It might save a third of each turn, but those answers would
end before the hot bin's begins, and extending them is the round that was to be saved.
