# Builds that are guided by a profile

**The problem.** A commit runs a little of very many functions, and a worker that has just been woken finds none of them in its caches. A prototype of
release 0.4 with profile-guided optimisation (PGO) took 34 to 60% off a worker's CPU, and 15 to 53% off a node's. It had been trained on the very scenario that it was timed on.

## What was chosen

`scripts/pgo` builds instrumented programs, runs short benchmarks, and builds again. `scripts/release` uses it. The README's commands do not.

- **The training is a mix:** `dispatch` with processes, with tasks, and at a low rate through a failover; `--real`; `jobs`; and `hot` on a value and a queue. Code that the training never
  runs is compiled for size, which is why it has a failover. `transfer` and `orders` are left out, to judge by.
- **The counts go to mapped files,** since the benchmarks kill their processes. Such files cannot hold profiles of values, so both builds switch those off.
  The prototype had patched the files instead.
- **The profile is `release`.** In the prototype, fat LTO added nothing clear to PGO, and its instrumented build took 24 minutes against 5.
- **The node is still position-independent,** so it keeps its address randomisation.
- **The clients' library is trained through Go.** The Rust workers never enter the C ABI, so their profile alone would mark all of it as cold.
- **The Python package has no PGO yet.** It is a build of its own, optimised for size and with fat LTO. Its instrumented link had not ended after 23 minutes on a busy machine.
- **No profile is committed.** It is 56 MB, and any change to a function makes its part useless.
- `llvm-profdata` must be of the compiler's LLVM. It comes from rustup, or else from conda-forge.

## What it gains

These are three alternating rounds of `transfer --skew none`, which the training leaves out. Each ran for 3 s on 8 cores of a busy machine, with 3 nodes and their folders in memory.
The plain build is a few commits older. The machine's host took up to 2% of the CPU, and every check passed.

| 600 unrelated processes | thousands a second | node µs | worker µs |
| --- | --- | --- | --- |
| `--release` | 18.7, 18.2, 19.0 | 114, 117, 111 | 257, 259, 251 |
| PGO in the nodes | 22.1, 24.0, 20.9 | 84, 75, 89 | 235, 227, 242 |
| PGO in the workers too | 22.9, 29.7, 26.2 | 93, 70, 80 | 200, 170, 180 |

| 900 tasks, 100 to a process | thousands a second | node µs | worker µs |
| --- | --- | --- | --- |
| `--release` | 32.6, 41.2, 47.2 | 88, 67, 58 | 66, 53, 48 |
| PGO in the nodes | 41.1, 57.0, 57.9 | 66, 47, 47 | 59, 44, 44 |
| PGO in the workers too | 41.7, 57.0, 60.7 | 67, 47, 45 | 54, 40, 39 |

A first series, with 300 forked workers and the folders on a disk that compilers were using, showed no gain from PGO in the nodes: 32.5, 37.6 and 36.9 thousand against 33.2, 33.8 and 44.3.
The disk was probably its limit. The gain of the clients' library has not been measured. The two builds and the training took 4,500 s of CPU.

## The main job on 32 cores

`scripts/pgo` built `57783598`, nodes and workers alike. `dispatch` is in the training, which flatters it. It ran three times for 5 s, with 8 nodes, 3 million bins and 2,400 unrelated workers.
The CPUs waited 0.6, 0.8 and 11.6 s for the machine's host, of 515 s used. No plain build took turns with it: those made 109 to 140 thousand flat out on other machines that day.

| | thousands a second | worst p99, ms | node µs | worker µs |
| --- | --- | --- | --- | --- |
| processes, flat out | 183, 187, 183 | 25, 36, 22 | 53, 50, 51 | 65, 63, 64 |
| processes, offered 130,000 | 130 | 13, 13, 25 | 62, 64, 66 | 96, 97, 100 |
| 100 tasks to a process, flat out | 194, 191, 177 | 20, 21, 25 | 43, 43, 47 | 33, 33, 36 |
