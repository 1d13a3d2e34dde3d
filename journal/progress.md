# Progress, and speed on hot data

## The problem

A key that everyone reads and writes moves from one transaction to the next in series, so its rate is one
over the time of a handover. CPU hardly matters; each hop that wakes an idle process does. On the 32-core
virtual machine used here a hop costs about 100 µs, and one transfer with no rival at all takes 1.4 ms.

Three ways to hand over were built, each in place of or on top of the last. Figures are runs of 3 to 6 s on that
machine, with 8 nodes and a process for each worker. [Performance](../docs/performance.md) has the current ones.

## Turns served by the host

Alone up to 6aadcc2, and still what every transaction falls back on. A handover is four hops: host, gateway,
worker, gateway, host. If the transaction spans hosts, the key also waits for a flush, a vote and a decision.

## Chains: a turn lent to a node

From a494af6 and 8b9446d; **003e116 is the last commit that has them** (`gateway/chains.rs`). The oldest call on a node stood in
line for all of them. For 10 ms the gateway then showed each call what the last one wrote, as that commit left. A handover was two
hops on one machine. Each commit named the one before it, and the host checked that, so a lost loan cost only reruns.

| commits a second, on an idle machine | host alone | with chains |
| --- | --- | --- |
| `hot --kind var`, 5,000 workers | 1,901 and 2,083 | 3,269 and 3,523 |
| `dispatch --plain`, 1,024 workers | 12,761 and 12,693 | 11,094 and 15,392 |

On real machines a chain pays a round trip only once a loan. On 6 of 4 cores, with a round trip of 1.3 ms, `hot --kind var`
with 2,000 workers gave **668, 784 and 839** commits a second by the host alone, and **2,680, 3,391 and 3,468** with chains, in
alternate runs of 6 s at `9a3132d`. The p99 was 2.6 to 3.2 s against 0.7 to 0.9. No one starved, or took over two attempts.
On 70 machines, 5,000 workers gave 2,054 a second with chains. Each pair of columns came from one binary, with a switch.

A chain took only transactions that read one key and wrote it back. With a second key in the picture, a body
could have seen half of a commit that was later refused. So chains did nothing for `transfer` or `dispatch --plain`.

## Several keys, without convoys

In `transfer` 15% of transactions touch the busiest bin, and most span hosts. So 9,000 a second needs a handover
in 740 µs: half of what one uncontended transfer takes here. No tuning came near that.

| `transfer --workers 1024` | commits/s | p50 ms | p99 ms | attempts | `dispatch --plain` |
| --- | --- | --- | --- | --- | --- |
| turns held while waiting for other hosts | 2,898 | 455 | 739 | 1.73 | 9,791 |
| the gateway reads stale answers afresh | 3,147 | 444 | 635 | 1.67 | 10,678 |
| and gives back quiet keys while it waits | 3,046 | 2.3 | 2,083 | 1.30 | 12,693 and 15,392 |
| the same, without a hint to the next in line (kept) | 2,961 | 2.3 | 2,002 | 1.29 | |
| with the hint, and nodes that poll for 1 ms before sleeping | 4,201 | 1.9 | 1,482 | 1.27 | |

Giving keys back (`gateway/reads/straddle.rs`) leaves the rate alone, but only the calls that want the busiest bins now
wait. Polling was not kept: it burns a core for each node, and still falls far short. Stacking prepares on a key, each
conditional on the last, was not built: it changes what a logged yes means.

## Convoys, which were kept

Since 5d3101b, in place of chains. A gateway reads [one snapshot](../docs/architecture.md#batches) of all the keys that its
waiting reruns want, runs them against it, and commits them as one ordinary transaction. A body sees a real state plus
whole commits, on any number of keys and hosts. A busy key waits for a flush and a vote once a convoy, and a yes means what it did.

**Other work shared the machine** in this comparison, so only the large ratios mean much. It was at least half idle
as each of these began, except for the first two rows with chains and `dispatch --plain`.

| run | target | chains (003e116) | convoys (49e935f) |
| --- | --- | --- | --- |
| `transfer --workers 1024` | 9,000 | 2,224 and 3,649; p99 1.9 to 2.6 s | 9,996, 11,002 and 14,931; p99 0.23 to 0.44 s |
| the same, with other numbers of workers | 1,024 keep 80% | 16: 3,342; 256: 2,562 | 512: 11,256; 2,048: 9,722; 4,096: 6,982 |
| `dispatch --plain`, 256 workers | | 10,998 to 21,400; p99 180 to 411 ms | 29,903 to 34,774; p99 42 to 63 ms |
| `hot --kind var`, 5,000 workers | 3,000 | 3,527 and 4,510 | 3,800 and 3,807; 2.0 attempts |
| `hot --kind queue` | 3,000 | | 5,174, **of which only 2,106 are takes** |
| `hot --kind bag`, and `counter` | 50,000 and 100,000 | | 69,923 and 110,637 |
| `long`, 1,024 workers | 5 attempts, 2 s, 80% | | 2 attempts, 333 ms, 99% |
| `dispatch`, 256 workers | no slower | 65,470 and 72,887 | 65,755 and 89,126 |

So on one variable a convoy is no faster than a chain: both wait for each worker to wake in turn. With the machine busier,
`hot --kind var` gave 626 to 6,716 with convoys and 1,152 to 4,393 with chains, and in the four runs under 1,250 some workers had no
turn in the 4 s. `transfer --workers 1024` then gave 11,002 to 19,349, and once **540**, at a load average of 128. With 16, 64 and 256
workers it gave 4,358, 5,276 and 7,814.

On real machines, `hot --kind var` with convoys gave **3,018** a second on 8 with 2,400 workers (2.0 attempts, no one starved), which is
within the range of chains on 6. On 80, with 24,000 workers, it gave 1,595, and a call waited 14 s. `transfer --workers 1024` gave 4,816 on 8.

In one traced run of `transfer`, 1,066 convoys committed 49,168 riders, and 201 with 1,663 riders were refused. Another 972
gave up before they had a snapshot. A full one ran 126 bodies in 11 ms, and committed them in 1.3. So what is left is the handover
between a gateway and its workers. More workers make fuller convoys, so the rate now rises up to about 1,000 of them.

What they cost:

- A call needs more attempts (1.65 against 1.25 in `transfer`), and the median call waits longer: 23 to 39 ms, not 2 to 4.
- Riders share their hosts' fate. If one host loses its majority in mid-commit, they all wait.
- Three more rules for recovery, which [the model](model-check.md) checks, and three for what a body is shown.
- A body that takes over 15 ms may miss its convoy, and so an attempt.

## A queue's takers

Takes go one at a time, and pushes do not wait for each other. 2,500 pushers saturated the nodes: 113,574
commits a second, of which 101 were takes, and 2,095 takers starved. Now a push is put off by 100 µs for each
taker in line beyond 32, up to 150 ms. Lending successive items to takers at once would be far faster, but would
show a body an item that may never be at the front. Takers do not ride in convoys.

## Leases that grow

A turn was lost after 65 ms of a worker's silence, or 90 ms of a gateway's, on every attempt. Anyone slower than that
starved for as long as a quicker rival kept writing. Both now double, but only after an attempt that *outlasted* them and
failed. Doubling with every attempt was the obvious way, but most reruns are caused by older rivals and are quick. A
worker paused on its tenth such attempt would have held everyone up for 16 s. And the count of attempts is the worker's word.

Growing the leases was not enough for a commit on two hosts. The one that heard first sought recovery after 200 ms, which
fenced out the prepare that was still on its way to the other, every time. It now waits for twice the lease.
That alone made wakes late when the gateway died, so meanwhile it *glances*: it finishes a commit that every host has.

## Long lines

`tessel torture --workers 40`, four times its usual load, made lines of several seconds on a busy machine, and failed P6 in two ways.
Both were there with chains.

**A call went to the back whenever its worker moved**, since the new gateway [did not believe](security.md#forged-tickets) its
ticket. Calls stood still for up to 7 s. A gateway now believes any ticket for 10 s after it restarts or sees a leader change.
Believing only 30 s of age made things worse, at 21 s: clocks leap, and a call that seemed older than that fell behind all the rest.
A worker that moves for a fault of its own, while the nodes are calm, still loses its place.

**A call lost 22 attempts**, to older ones that had given its keys back while they waited for a third. From its eighth, a call's
reruns are now put off by 8 ms, doubling to 512 (`gateway/scheduler/respite.rs`). Nothing else waits on a backoff, and it keeps its rank.

That seed then passed once, on a quieter machine. Held to four busy cores, where a commit took 30 to 60 ms, the fix for moves alone
**still failed**: takers waited over 2 s for a queue. Their line was moving, but the check makes no allowance for that one.
[It fails still](bugs/README.md#a-fault-test-that-still-fails).

## What failed, and wrong guesses

- The first chain gained nothing (1,708 against 1,662). The next measurement, after waiting workers had stopped
  pinging ten times a second and with a longer warm-up, showed the gain above.
- Calls that queued behind others' idle turns looked like the limit on `transfer`. Giving those back changed its latencies and not its rate.
- A hint from the host (c43dcc2, removed in e29227d), so that the next call's reads overlap the last one's commit, gained nothing measurable. Nor
  did waking the next worker early (3,957 against 4,027 on `var`), or polling in the log's thread (4,086 against 4,288).
- A call once waited in a chain behind a younger one, while keeping a turn from its first attempt that the younger
  needed. The simulator found the deadlock in a seed with no faults.
- Gaps, made for reading busy counters, had a reader of a plain variable hold the very vote that it waited for.
  `transfer` fell to 940 a second, and no test noticed.
- Once leases could grow, each long one was renewed by a message of its own, every 20 ms, which made a storm (44ef58a).
- A slow body at first joined one convoy after another, and lost five attempts. Now it tries one.
