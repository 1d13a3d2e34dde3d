# What the fixes of 0.4 cost

`ebe86946`, which is release 0.3, and `4f3c6d0a` ran alternately on one machine of 32 cores. Both were release builds.
The command was `tessel bench dispatch --nodes 8 --workers 2400 --unrelated --seconds 15`, with `--bins 30000000`, and then with
`--bins 3000000 --real`. Last came `tessel bench jobs --nodes 8 --workers 5000 --unrelated --seconds 5`.

Three rounds were planned, but the time allowed ran out in the third. Only 0.3's `dispatch` finished in it, and its `--real` was stopped
while it read the bins back. Every check passed in every run that finished. The runs are listed in their order.

| | 0.3 | with the fixes |
| --- | --- | --- |
| `dispatch`, commits a second | 141,264; 132,211; 133,784 | 130,277; 139,429 |
| p99 of the worst kind of call but claims, ms | 26.5; 29.4; 28.8 | 30.0; 27.7 |
| p99 of claims, ms | 19.5; 21.8; 21.5 | 22.8; 20.9 |
| µs of a node's CPU for a commit | 68; 71; 71 | 72; 69 |
| µs of a worker's | 100; 104; 104 | 106; 104 |
| `--real`, commits a second | 75,964; 71,899 | 71,007; 70,230 |
| p99 of the worst kind of call but claims, ms | 217; 198 | 174; 164 |
| p99 of claims, ms | 860; 674 | 1,115; 1,064 |
| µs of a node's CPU for a commit | 126; 126 | 128; 126 |
| µs of a worker's | 157; 160 | 168; 171 |
| `jobs`, jobs a second, of two commits each | 31,945; 32,439 | 26,008; 26,508 |
| p99 of all calls, ms | 112; 110 | 126; 162 |
| µs of a node's CPU for a commit | 57; 57 | 65; 68 |
| µs of a worker's | 105; 104 | 117; 116 |

The rates of `dispatch` differ by less than the noise. With `--real`, the rate was 2 to 7% lower, workers used 7% more CPU, and claims had a longer tail.
**`jobs` was 18 to 19% slower in both pairs**, and a commit cost the nodes 15 to 18% more CPU and the workers 11 to 12% more.
Two pairs are few, the machine's host had other work, and a flush took 0.14 ms in the slower runs of `jobs`, against 0.10 ms in the others.
The cause was not traced. Reading each write back is one candidate. [The rule of admission](admission.md) says what recovery costs in availability.
