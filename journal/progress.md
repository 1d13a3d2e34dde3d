# Progress, and speed on hot data

## The problem

A key that everyone reads and writes moves from one transaction to the next in series, so its rate is one
over the time of a handover. CPU hardly matters; each hop that wakes an idle process does. On the 32-core
virtual machine used here a hop costs about 100 µs, and one transfer with no rival at all takes 1.4 ms.

Figures are single runs of 3 or 4 s on that machine, otherwise idle, with 8 nodes and a process for each
worker. Repeats of one setting differed by about 10%, and by 40% on `dispatch --plain`.

| run | target | measured |
| --- | --- | --- |
| `hot --kind var`, 5,000 workers | 3,000 | 3,269 and 3,523; 2.0 attempts, no one starved |
| `hot --kind queue` | 3,000 | 18,231 and 18,755, **of which only 1,726 and 2,223 are takes**; no one starved |
| `hot --kind bag` | 50,000 | 84,596, of which 33,372 are takes; no one starved |
| `hot --kind counter` | 100,000 | 142,182, of which 53,276 are takes |
| `long`, 1,024 workers | 5 attempts, 2 s, 80% | 2 attempts, 310 ms, 99% |
| `transfer --workers 1024` | 9,000 | **missed: about 3,000**; 16 workers give 3,714, so it keeps about 80% |

## One variable: turns served by the host, or lent to a node

**Served by the host** (alone up to 6aadcc2). A handover is four hops: host, gateway, worker, gateway, host.

**Lent to a node** (a494af6 and 8b9446d, `gateway/chains.rs`). The oldest call on a node stands in line for all of them. For
10 ms the gateway then shows each call what the last one wrote, as that commit leaves. A handover is two hops
on a Unix socket. Each commit names the one before it, and the host checks that, so a loan that is lost or
taken away costs only reruns.

| commits a second | host alone | with chains |
| --- | --- | --- |
| `hot --kind var`, 5,000 workers, one machine | 1,901 and 2,083 | 3,269 and 3,523 |
| `dispatch --plain`, 1,024 workers, one machine | 12,761 and 12,693 | 11,094 and 15,392 |

On real machines a chain pays a round trip only once a loan. On 6 of 4 cores, with a round trip of 1.3 ms, `hot --kind var`
with 2,000 workers gave **668, 784 and 839** commits a second by the host alone, and **2,680, 3,391 and 3,468** with chains, in
alternate runs of 6 s at `9a3132d`. The p99 was 2.6 to 3.2 s against 0.7 to 0.9. No one starved, or took over two attempts.
On 70 machines, 5,000 workers gave 2,054 a second with chains.

Both stay, as layers: a chain's first call needs the host's turn, and so does every transaction with two keys.
`transfer` never chains, and no cost to `dispatch` shows above the noise. Each column was measured in one binary, with a
switch that stopped workers from offering to chain.

A chain takes only transactions that read one key and write it back. Then what a body is shown is the whole
effect of a real transaction on a real state, even if that transaction is later refused. With a second key
in the picture, a body could see half of one.

## A queue's takers

Takes go one at a time, and pushes do not wait for each other. 2,500 pushers saturated the nodes: 113,574
commits a second, of which 101 were takes, and 2,095 takers starved. Now a push is put off by 100 µs for each
taker in line beyond 32, up to 150 ms. Lending successive items to takers at once would be far faster, but would
show a body an item that may never be at the front. Chaining takers was not built.

## Several keys

In `transfer` 15% of transactions touch the busiest bin, and most span hosts. Each holds that bin through a
replicated flush, a vote and a decision, so 9,000 a second needs a handover in 740 µs: half of what one
uncontended transfer takes here.

| `transfer --workers 1024` | commits/s | p50 ms | p99 ms | attempts | `dispatch --plain` |
| --- | --- | --- | --- | --- | --- |
| turns held while waiting for other hosts | 2,898 | 455 | 739 | 1.73 | 9,791 |
| the gateway reads stale answers afresh | 3,147 | 444 | 635 | 1.67 | 10,678 |
| and gives back quiet keys while it waits | 3,046 | 2.3 | 2,083 | 1.30 | 12,693 and 15,392 |
| the same, without a hint to the next in line (kept) | 2,961 | 2.3 | 2,002 | 1.29 | |
| with the hint, and nodes that poll for 1 ms before sleeping | 4,201 | 1.9 | 1,482 | 1.27 | |

Giving keys back (`gateway/straddle.rs`) leaves the rate alone, but only the calls that want the busiest bins now
wait. Polling was not kept: it burns a core for each node, and still falls far short. What might reach the target is
stacking prepares on a key, each conditional on the last. That changes what a logged yes means, and was not built.

## Leases that grow

A turn was lost after 65 ms of a worker's silence, or 90 ms of a gateway's, on every attempt. Anyone slower than that
starved for as long as a quicker rival kept writing. Both now double, but only after an attempt that *outlasted* them and
failed. Doubling with every attempt was the obvious way, but most reruns are caused by older rivals and are quick. A
worker paused on its tenth such attempt would have held everyone up for 16 s. And the count of attempts is the worker's word.

Growing the leases was not enough for a commit on two hosts. The one that heard first sought recovery after 200 ms, which
fenced out the prepare that was still on its way to the other, every time. It now waits for twice the lease.
That alone made wakes late when the gateway died, so meanwhile it *glances*: it finishes a commit that every host has.

## What failed, and wrong guesses

- The first chain gained nothing (1,708 against 1,662). The next measurement, after waiting workers had stopped
  pinging ten times a second and with a longer warm-up, showed the gain above.
- Convoys looked like the limit on `transfer`. Removing them changed its latencies and not its rate.
- A hint from the host (c43dcc2, removed in e29227d), so that the next call's reads overlap the last one's commit, gained nothing measurable. Nor
  did waking the next worker early (3,957 against 4,027 on `var`), or polling in the log's thread (4,086 against 4,288).
- A call once waited in a chain behind a younger one, while keeping a turn from its first attempt that the younger
  needed. The simulator found the deadlock in a seed with no faults.
- Gaps, made for reading busy counters, had a reader of a plain variable hold the very vote that it waited for.
  `transfer` fell to 940 a second, and no test noticed.
