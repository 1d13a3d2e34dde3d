# What the fixes of 0.4 cost

`ebe86946`, which is release 0.3, and `dd5f3a09` ran alternately, three times each, on one machine of 32 cores. Both were release builds.
The command was `tessel bench dispatch --nodes 8 --workers 2400 --unrelated --seconds 15`, with `--bins 30000000`, and then with
`--bins 3000000 --real`. Last came `tessel bench jobs --nodes 8 --workers 5000 --unrelated --seconds 5`.
Every check passed in every run. The runs are listed in their order.

| | 0.3 | with the fixes |
| --- | --- | --- |
| `dispatch`, commits a second | 145,967; 143,366; 141,758 | 112,524; 114,493; 122,177 |
| p99 of the worst kind of call but claims, ms | 26; 26; 27 | 115; 112; 104 |
| p99 of claims, ms | 18.3; 19.2; 20.1 | 21.5; 21.2; 19.6 |
| µs of a node's CPU for a commit | 66; 67; 67 | 82; 81; 77 |
| µs of a worker's | 97; 97; 98 | 111; 112; 108 |
| `--real`, commits a second | 80,792; 77,231; 77,419 | 61,230; 57,891; 61,494 |
| p99 of the worst kind of call but claims, ms | 168; 236; 157 | 279; 314; 334 |
| p99 of claims, ms | 529; 932; 835 | 522; 495; 459 |
| µs of a node's CPU for a commit | 115; 116; 116 | 147; 152; 144 |
| µs of a worker's | 149; 152; 151 | 180; 188; 180 |
| `jobs`, jobs a second, of two commits each | 32,558; 34,179; 27,339 | 33,322; 32,455; 28,755 |
| p99 of all calls, ms | 127; 103; 134 | 116; 107; 120 |
| µs of a node's CPU for a commit | 58; 59; 64 | 67; 62; 68 |
| µs of a worker's | 104; 104; 111 | 114; 111; 118 |

**`dispatch` was 14 to 23% slower, with about four times the p99 for its worst kind of call. With `--real`, it was 21 to 25% slower.**
The rates of `jobs` differ by less than the noise. A flush took 0.10 to 0.17 ms throughout.
The machine's CPUs waited for their host for 23, 24 and 2 s in the rounds with the fixes, against 1, 1 and 8 s in those of 0.3.
So the first two pairs may overstate the loss, but the third shows it too. Each commit ran its own version of the benchmark,
and the later `dispatch` makes more checks. The cause was not traced.

Two earlier pairs compared 0.3 with `4f3c6d0a`, which had only the earlier fixes. There, `dispatch` differed by less than the noise,
`--real` was 2 to 7% slower, and `jobs` was 18 to 19% slower.

[The rule of admission](admission.md) says what recovery costs in availability.
