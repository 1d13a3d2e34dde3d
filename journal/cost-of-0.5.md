# What the fixes of 0.5 cost

`3eb9b55d`, which is release 0.4, and `23d4e69a` ran alternately, three times each, on one machine of 32 cores, in release builds. The command was
`tessel bench dispatch --nodes 8 --workers 2400 --bins 3000000 --unrelated --seconds 8`, then the same with `--real`, and then
`tessel bench jobs --nodes 8 --workers 5000 --unrelated --seconds 5`. All ran flat out, and every check passed. The runs are in their order.

| | 0.4 | with the fixes |
| --- | --- | --- |
| `dispatch`, thousands a second | 109, 112, 122 | 142, 132, 132 |
| p99 of the worst kind but claims, ms | 127, 123, 116 | 27, 32, 31 |
| p99 of claims, ms | 23, 21, 17 | 20, 24, 22 |
| µs of a node's CPU for a commit | 87, 82, 77 | 67, 70, 72 |
| `--real`, thousands a second | 61, 61, 63 | 70, 69, 58 |
| p99 of the worst kind but claims, ms | 319, 229, 291 | 280, 200, 281 |
| p99 of claims, ms | 460, 965, 586 | 959, 819, 883 |
| `jobs`, thousands of commits a second | 58, 52, 50 | 49, 58, 55 |
| p99 of all calls, ms | 125, 144, 132 | 144, 131, 141 |
| seconds for which the CPUs waited for the machine's host, of about 1,000 used | 1, 14, 2 | 1, 12, 3 |

The gain in `dispatch` is that of [late votes](order-of-jobs.md#what-it-gained). The rates of `--real` and `jobs` differ by less than the noise. The median p99 of claims in `--real`
rose by half, within 0.4's range, and was not traced.

## Large values, and ordinary programs

Release 0.4 with the new benchmarks added (`c9da8c1e` and `75d693be`) and `04403637` ran in the same way. The CPUs waited under 0.2 s in each round, and every check passed.
The commands were `tessel bench values --bytes N --content text --seconds 2`, `joined --nodes 8 --workers 16 --seconds 3` and `orders --nodes 8 --seconds 3`, in Rust.

| | 0.4 | with the fixes |
| --- | --- | --- |
| texts of 1 KB, calls a second | 8,989; 7,621; 6,746 | 8,439; 8,165; 8,884 |
| of 300 KB | 577; 564; 568 | 985; 955; 1,103 |
| of 1 MB | 267; 310; 329 | 323; 376; 387 |
| `joined`, thousands a second | 41; 37; 38 | 37; 40; 44 |
| its p99, ms | 197; 236; 213 | 222; 204; 189 |
| `orders`, orders a second | 395; 357; 418 | 365; 413; 342 |
| its p99, ms | 936; 1,020; 964 | 1,166; 899; 1,159 |

`orders` shows the cliff that it was written to show. The runs with random bytes failed on a mistake in their command line, so those have been timed only [on a busy machine](preloading.md).
