# What the fixes of 0.4 cost

`ebe86946`, which is release 0.3, and `f73241a7` ran alternately, three times each, on one machine of 32 cores. Both were release builds.
The command was `tessel bench dispatch --nodes 8 --workers 2400 --unrelated --seconds 15`, with `--bins 30000000`, and then with
`--bins 3000000 --real`. Last came `tessel bench jobs --nodes 8 --workers 5000 --unrelated --seconds 5`.
Every check passed in every run. The runs are listed in their order.

| | 0.3 | with the fixes |
| --- | --- | --- |
| `dispatch`, commits a second | 116,464; 113,489; 118,313 | 87,063; 123,076; 114,822 |
| p99 of the worst kind of call but claims, ms | 36; 40; 39 | 140; 107; 108 |
| p99 of claims, ms | 28.8; 35.2; 28.3 | 45.2; 20.0; 21.9 |
| µs of a node's CPU for a commit | 76; 77; 80 | 89; 76; 82 |
| µs of a worker's | 110; 110; 117 | 124; 108; 116 |
| `--real`, commits a second | 68,180; 69,231; 58,895 | 63,348; 61,972; 53,351 |
| p99 of the worst kind of call but claims, ms | 179; 230; 218 | 235; 258; 335 |
| p99 of claims, ms | 1,082; 803; 644 | 613; 634; 643 |
| µs of a node's CPU for a commit | 133; 130; 154 | 141; 142; 166 |
| µs of a worker's | 164; 164; 184 | 178; 182; 203 |
| `jobs`, jobs a second, of two commits each | 29,123; 31,208; 28,337 | 27,958; 28,062; 25,469 |
| p99 of all calls, ms | 115; 109; 121 | 127; 129; 136 |
| µs of a node's CPU for a commit | 61; 57; 67 | 67; 65; 74 |
| µs of a worker's | 113; 106; 118 | 119; 117; 125 |

**Pair by pair, `dispatch` was 25% slower, 8% faster and 3% slower, with about three times the p99 for its worst kind of call.
With `--real`, it was 7 to 10% slower, and `jobs` was 4 to 10% slower.**
The median rates of `dispatch` differ by less than the noise, and the ranges of `--real` overlap. A flush took 0.10 to 0.18 ms throughout.
The machine's CPUs waited for their host for 134, 17 and 17 s in the rounds with the fixes, against 71, 59 and 12 s in those of 0.3.
So the first pair may overstate the loss, and the second may understate it. Each commit ran its own version of the benchmark,
and the later `dispatch` makes more checks. The cause of the longer p99 was not traced.

Three earlier pairs, with shorter waits for the host, compared 0.3 with `dd5f3a09`: `dispatch` was 14 to 23% slower with about four times
that p99, `--real` was 21 to 25% slower, and `jobs` differed by less than the noise.
**The smaller gap does not show that any speed was won back.** The median rate of `dispatch` with the fixes was 114,493 then and is 114,822 now,
while that of the unchanged 0.3 fell from 143,366 to 116,464.

Before those, two pairs compared 0.3 with `4f3c6d0a`, which had only the first fixes. There, `dispatch` differed by less than the noise,
`--real` was 2 to 7% slower, and `jobs` was 18 to 19% slower.

[The rule of admission](admission.md) says what recovery costs in availability.
