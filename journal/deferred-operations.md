# Operations that the host runs at the commit

**The problem.** A pop, or a read and then a write, holds its key from the host's answer until the
worker's commit. Under load that is a millisecond or more, however short the body is. In traces of 0.2,
the busiest ordered queue gave about 430 pops a second, and `--ordered --rush` kept 2 to 8% of plain
`dispatch`. [The figures](hot-data.md) are kept with those of the other variants.

## The options

A study compared these before any was built for good. Its figures are from a prototype on eight cores.

| option | verdict |
| --- | --- |
| The host runs a few fixed operations, and the body cannot look at their results. | Chosen. One number went from 8,000 to 160,000 a second, and one queue from 4,000 to 25,000 takes. Programs change a line or two. |
| Ship bodies to the host, as WebAssembly. | It needs an interpreter in every node for Python, and still needs a decider across hosts. |
| Deterministic epochs. | One host's failover would stall every epoch. |
| Release locks early, and let commits depend on each other. | Only it helps unchanged `--plain`, by 2.8 times in a model. Recovery, backups and `resolve` would all have to follow chains. |
| Hand out a queue's next items before the front is taken. | A body could be shown an item that never was at the front, which P2 forbids. |
| Read leases on the rush queue. | At 200 rush jobs a second a lease would never be in force. |

## The rule that keeps it small

**A deferred operation means exactly what reading and then writing would.** The worker can always do that
instead, so every hard case has one answer: run it in place. That covers a cluster that is still on format
0.2, a host that is down, a large item, a body that reads after the operation, and a call that keeps losing.

The study had claims stand at the host for as long as they liked, with a new rule for wakeups. Here a claim
stands for half a second at most, and then parks as any call does. An idle worker therefore costs what it
did, and P4 and failovers needed almost nothing new. The first job after a quiet spell pays for one wakeup.

## The rush queue

Preparing "the rush queue is empty" logs every claim at one host, and keeps that host's puts waiting. So the
claim's own host has it confirmed empty, once for all the claims that it is about to serve. Those claims
take effect as of that look, if nothing since has used their keys.

- The first version gave such a claim a timestamp above the look's. The simulator soon found a reader that
  saw a rush job with a lower timestamp beside a routine job that was still queued. Now the rush queue's host
  reserves a span of timestamps at which it was empty, and the claims take those.
- Reliance on a bounded queue having room first counted as a read of it. Every submit then spoiled the next
  look, all claims fell back on preparing, and the run collapsed.
- The same happened for a moment at each change of a copied setting, whose writer's lock spoiled three looks
  in a row. In one run of `--real` the claims' p99 was 2.9 s. Such a wait now counts separately, and the
  claims that fell back in a run went from about 340 to 6.

## What the simulator found

- Adding 3 and then taking 3 in one commit raised the key's version, and woke its watchers for nothing.
- A claim that fell back on preparing its guard dropped that condition when it also read at the guard's host.
- A link that broke on one side only lost the claims that stood for that gateway.
- A claim that was handed on after a change of leader got its whole patience again.

## Unchanged programs with a rush queue

They still hold a queue's front while they think, but they no longer collapse. There were four causes. The
figures are single runs of `--classic` with 3 nodes and 600 workers, on eight cores of a busy machine, where
plain `dispatch` varied from 9,000 to 34,000. So only large factors mean anything.

| change | `--rush` | `--ordered --rush` |
| --- | --- | --- |
| none | 4,700 | 1,500, and it did not drain |
| Ask each host for all of its queues at once, and not only the first host. | 6,100 | 5,600 |
| Wait for an older put rather than see "empty", and lose twice before taking locks. | 18,900 | 4,700 of 8,000 offered, and it did not drain |
| Drop an earlier attempt's lock on "empty", and extend "empty" past items that came and went. | | 10,100; it keeps up with 8,000 |

The third row's stall was a cycle that only a timeout of 90 ms broke. A consumer waited for the overflow
queue with its last attempt's lock on the empty rush queue. A put waited for that lock, and the overflow
queue's holder had to give way to the put. Each host then made ten claims a second.

The first cure dropped the call's locks at every attempt of its query. A query that took a lock on the same key
then woke itself for ever, and hung the leader. Seed 2887 found that. The lock is now dropped once, as the query arrives.

## The figures on 32 cores

These are release builds with 8 nodes, 2,400 unrelated worker processes (5,000 for `hot`), 3 million bins and 4 s
a run. They are of `c771e0c4`, or of `79d67e2e` where marked §, so they include the shorter paths in the
[node](short-path-in-the-node.md) and the [worker](short-path-in-the-worker.md). During the third pass of `c771e0c4` the
virtual cores waited 116 s for real ones, against 11 and 18 s. [The figures of 0.2](hot-data.md) are from another such machine.

| run | each run | target | |
| --- | --- | --- | --- |
| `dispatch` | 140,965; 135,991; 121,628 (0.2, alternating: 138,369; 127,164; 85,246) | | |
| `--ordered --rush` | 140,668; 139,802; 122,075 | 85% of `dispatch` | met |
| `--rush --rate 100000`, claims' p99 in ms | 29; 26; 71 (other kinds: 17; 15; 126) | 20 | missed |
| `--setting var` | 34,504; 35,370; 29,874 | 50,000 | missed |
| `--setting copied` | 124,832; 132,678; 112,127 | 80% of `dispatch` | met |
| `--plain` | 19,851; 17,048; 17,080 | 45,000 | missed; nothing was tried |
| `--records` § | 46,724; 42,666; 42,028 | | |
| `--real`, flat out | 41,261; 36,143; 35,446, with p99s of 0.6 to 2.3 s | 80,000 within 20 ms | missed |
| `--real --rate 60000` | 28,207; 23,753; 22,716 | | |
| `--ordered --rush --classic` § | 29,640; 32,354; 29,498 | no slower than 0.2 | met |
| `hot --kind var` | 167,752; 175,550; 162,830, with none starved | 200,000 | missed |
| `hot --kind queue`, takes | 80,252; 66,584; 65,998 | 100,000 | missed |
| with `--remote-hand` § | 48,434; 49,974; 52,674 | 50,000 | about met |

The third run of `--real` failed its check of wakeups, with one late. All three at 60,000 a second still had calls open 4 s
after the load, and were given up. They then failed most checks, including those of the bins, the jobs and in some runs
their order. Unreported calls explain that: a run on eight busy cores, at four times its capacity, was left to drain for 25 s.
It passed every check but that of wakeups, of which 1,112 were late, by up to 6 s. Every other run passed every check.

`--records` alone loses nearly as much as `--real` does, so the records are the first thing to trace. A change of the
setting took up to 1.2 s there, against 0.15 s without them.

With 30 million bins and 8 s a run, `79d67e2e` alternated with 0.2:

| `dispatch` | 0.2 | `79d67e2e` |
| --- | --- | --- |
| flat out | 113,397; 112,998; 107,192 | 126,943; 136,441; 125,744 |
| its other kinds' p99, ms | 87; 100; 75 | 39; 29; 38 |
| its claims' p99 | 541; 929; 1,412 | 25; 21; 29 |
| `--rate 100000`, the worst p99 | not run | 15.6; 22.8; 21.6 |

The claims in those runs of `79d67e2e` are deferred takes, which 0.2 lacks. `--classic` was not run at this size, so the
gain is not divided between the new bodies and the shorter paths.

## What was not built

A setting in a plain variable still logs a prepare at its host for each commit. One prepared read could
cover all of a host's commits for a few milliseconds. But each body would still read the setting from
its host, which a copied variable avoids as well.
