# What the fixes of 0.4 cost

`ebe86946`, which is release 0.3, and `84593a89` ran alternately, three times each, on one machine of 32 cores. Both were release builds.
The command was `tessel bench dispatch --nodes 8 --workers 2400 --unrelated --seconds 15`, with `--bins 30000000`, and then with
`--bins 3000000 --real`. Every check passed in every run. The runs are listed in their order.

| | 0.3 | with the fixes |
| --- | --- | --- |
| `dispatch`, commits a second | 120,568; 136,916; 141,260 | 130,701; 148,438; 126,424 |
| p99 of the worst kind of call, ms | 33.5; 28.8; 26.9 | 30.0; 24.8; 32.3 |
| µs of a node's CPU for a commit | 73; 70; 67 | 71; 64; 73 |
| µs of a worker's | 105; 99; 99 | 106; 100; 110 |
| `--real`, commits a second | 64,405; 79,020; 69,198 | 68,962; 76,925; 68,789 |
| p99 of the worst kind of call, ms | 272; 181; 152 | 159; 184; 239 |
| µs of a node's CPU for a commit | 141; 114; 130 | 131; 118; 131 |
| µs of a worker's | 166; 151; 162 | 170; 163; 172 |

The rates differ by less than the noise, which came from other work on the machine's host. Workers used more CPU in all six pairs, by 1 to 12%.
The cause was not traced. Reading each write back is one candidate. [The rule of admission](admission.md) says what recovery costs in availability.
