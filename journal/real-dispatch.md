# The tail of real dispatch

## The problem

On 32 cores and offered 80,000 a second, `dispatch --setting copied` had a p99 of 53 ms, against about 15 with no setting.
A scratch build logged every call, and grouped the calls by their time from the nearest write of the setting.

Every figure here is from one run, with 3 nodes, 600 worker processes and 300,000 bins on eight cores of a machine
whose load was over 80. Like runs differed twofold, so only large factors mean anything.

## A change of a setting

| cause | rule |
| --- | --- |
| A commit with the old stamp waited 100 ms to be refused. Escrow called any misfit unsure if the count had intents, and a stamp always has other readers' intents. | A commit waits only if some outcome of the intents would let it fit. |
| While the writer waited for those intents, every reader waited behind it or was refused. Some went on to take locks, and the writer then needed three attempts. | A part that commits in one step leaves no intent, so it passes the locks on keys that it only reads. Such readers stall only from the writer's prepare until its decision. |
| Every standing claim reran at once, and calls with work to do waited behind them. | Sixteen are woken at once, and the others within 250 ms. One is woken early for each item that no fresh claim takes. |

These runs were offered 12,000 a second. The last column is the p99 of the calls that were due within 100 ms of a write, for each of five writes.

| rules | p99, ms | near each write |
| --- | ---: | --- |
| none | 43 | 112, 126, 96, 156, 118 |
| the first | 56 | 58, 127, 114, 56, 99 |
| the first and second | 28 | 61, 62, 82, 60, 55 |
| the first and third | 19 | 45, 12, 25, 26, 24 |
| the second and third | 26 | 108, 116, 137, 116, 115 |
| all three, twice | 19 and 23 | 110, 58, 19, 23, 34 and 32, 32, 18, 47, 60 |

The last two rows also let a woken call leave its stamp to the commit, which saves it a read. That was not timed alone.
Offered 18,000, the slowest write took 173 ms with no rule, and 32 ms with the second and third.

Two guesses were wrong. The 100 ms were first blamed on admission, until a quiet run showed that only one-host commits had
them. And fetching the new value by a plain read, with no confirmation, gained nothing (22 ms against 19), so it was not kept.

Each process still pays a refusal and a fetch after a change. A refusal that carried the new value would save the
fetch, but hosts know nothing of copied variables. That was not built.

A seed found an older bug. A lost write of a variable with one copy had the same stamp as the write that replaced it, and a
discarded attempt saw parts of both. A stamp that is not yet durable must now have the cached version too.

## Leases

`--real --leases` had a claims' p99 of 2.9 s, close to a lease's 3 s. That was chance: only a job's first claim is timed, and
8 nodes with 1,200 workers gave 4.1 s here, with a maximum of 6.1. Work queues had no bound, so a closed loop's backlog probably
gathered in an overflow queue, which workers try last. `--real` now bounds each with a counter, and that run gives 0.6 s.
The open loop that had failed its checks had a drain limit no longer than a lease. It passes with a limit of 8 s.

Finishing a job took three round trips: the lease, the order and the commit. A presumed lease is now checked in the round of the next
read, and may be presumed beside the cached setting under which it was granted. That gave 12,500 a second against 12,100, and 4% less
CPU, which is within the noise. The counters cost more than that: the workers' µs for a commit went from 175 and 185 to 196 and 197.
A profile was flat. No function of Tessel's had over 1.1% of it.

## Items that refer to a third host

A commit's participants are chosen before its item is. So the host of a variable in that item cannot list the host that stores it.

| option | verdict |
| --- | --- |
| Refuse with the item's references, and send the commit again with their hosts. | On a busy queue the second commit gets another item. |
| The queue's host lists the hosts to which it has ever passed anything. | With one rush queue, most collections would ask every host. |
| The queue's host keeps a list for each such variable, and reports it with its counts. | Chosen. It needs no new message or log record. |

`--real --no-leases` did 19,400 and 19,000 a second with all of this entry's changes, against 18,600 and 17,300 before. A story shows that
`PassedOnIsFollowed` is needed, but 300 random seeds did not. A collection tells the host to drop such a list after the sweep, so one that is interrupted leaves it behind.
