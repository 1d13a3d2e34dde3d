# Waking many, on time and without a herd

P4 says that *every* parked call reruns within a second of a change, even if the change suits one of 20,000. So the
reruns cannot be avoided, only made cheap. Figures are from `tessel bench storm --nodes 80 --workers 20000`, three
runs with `--seconds 4` on a quiet 32-core machine, unless they say otherwise.

## Sharing reads

| how the woken share a fetch | host messages for one write |
| --- | ---: |
| wait 2 ms for company, while a 30 ms timer says that the caller is in a crowd (one run, busy machine) | 70,546 |
| share any fetch that left after one's wave was woken, even if it is already answered | 1,126 to 1,134 |
| the same at a load average of 120 (one run) | 1,126 |

The wrong guess was that a fetch can be shared only until it is sent. That holds for a new call, but a woken call
began long ago, and any answer fetched since its wake is one that it could have got itself. So no one waits and no
timer is involved. The confirmation that ends a read-only rerun is shared in the same way. Holding queries back while
one is in flight was considered and not built: its count of fetches still depends on how the workers are scheduled.

This needs wakes to come in a few whole waves (1, 16, 256) rather than a trickle. With them, all 20,000 had rerun 215
to 247 ms after a write that suits all, and the last rerun of any phase, across a kill too, came at 723 to 757 ms.
The last wave was moved from 750 to 690 ms, because at 750 it missed the second on an overloaded machine. It still can:
at a load average near 100, one run with `--seconds 3` ended at 879 ms, and four of 10 s at 1,056 to 1,345 ms.
It is now 590 ms. Two runs of `dispatch --plain` in a closed loop on 80 machines had six wakes of 1,007 to 1,070 ms between them, each time on one machine.
That leaves more slack, for 6% more attempts a claim, but it was a wrong guess at [their cause](bugs/README.md#not-explained): two more runs had nine.

## Bystanders

With `--seconds 4`, other transactions' p99 on that host goes from 1.6 ms to 7.2 to 9.2 ms, a ratio of 4.6 to 5.8 where
the goal is 2. The guess was the burst of news, watches and reads that 80 nodes make at each change. Telling the nodes
one after another (0.25 ms apart, and 2.5 ms if the key keeps changing) gave 3.4, 5.0 and 7.5, so it was taken out.
In one traced run, half of the calls slower than 3 ms fell in the 400 ms after the write that lets all go on, when
80 nodes and all their workers want the one machine's cores. With the default of 10 s, and news paced as it now is,
the ratio was 1.96 in one run, and 1.39 to 1.60 in three with the `production` profile. Runs of 4 s were not repeated.

## A claim

A parked claim of `or_else(take own, take overflow)` took five round trips to its node: two empty answers, the park,
the take and the commit. It now takes three. The session remembers that the second bag followed the first and asks of
both at once, and the wake carries the lent item. A rerun that finds nothing costs one, where it cost three.

This did not show in closed-loop `dispatch --nodes 8 --workers 2400`: 50,000 to 56,100 commits a second, against
42,300 to 60,500 before. Its claims were then seconds behind their jobs, so it says little about parking. At
`--rate 27000`, `claim_p99_ms` was 185 to 293 against a goal of 20, and the worst other kind's p99 was 118 to 276 ms.

A bag's changes used to fire every node's watch, and each node watched again. Now an item is offered to one node that
stands by, and takers who are already due need no news. In the simulator, 100 jobs for takers on 12 nodes cost fewer
than 200 watches and news in all.

## Woken, or a conflict

A leader shows edits before they are durable, and its successor may apply the same commit under another version. So a
new version in a new term is not proof of a new commit. The gateway used to assume the worst of any park that it had
not itself seen confirmed, which was every park that had moved from a dead node. Each answer now says whether its
version is durable. Only a read made within a flush of a commit, under a leader that then falls, is still in doubt.

## Silence

A worker parked through a remote node pings after 300 ms, once for its connection and not for each park. A park that is
sent again says so, and is not paced if a change turns out to have been made. Through a local node there is no ping: that
node's death closes the socket, and its pause sets off a [watchdog](lanes.md#the-watchdog).

A reader that does not acknowledge its news is sent only the oldest, every 400 ms. Any slower, and a healed partition
would miss its second. Three nodes that held 1,001 parks used 30 ms of CPU between them in 3 s.
