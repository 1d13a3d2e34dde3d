# Builds that are guided by a profile

**The problem.** A commit runs a little of very many functions, and a worker that has just been woken finds none of them in its caches. A prototype of
release 0.4 with profile-guided optimisation (PGO) took 34 to 60% off a worker's CPU, and 15 to 53% off a node's. It had been trained on the very scenario that it was timed on.

## What was chosen

`scripts/pgo` builds instrumented programs, runs short benchmarks, and builds again. The README's commands do not.

- **The training is a mix:** `dispatch` with processes, with tasks, and at a low rate through a failover; `--real`; `jobs`; and `hot` on a value and a queue. Code that the training never
  runs is compiled for size, which is why it has a failover. `transfer` and `orders` are left out, to judge by.
- **The counts go to mapped files,** since the benchmarks kill their processes. Such files cannot hold profiles of values, so both builds switch those off.
  The prototype had patched the files instead.
- **The profile is `release`.** In the prototype, fat LTO added nothing clear to PGO, and its instrumented build took 24 minutes against 5.
- **The node is still position-independent,** so it keeps its address randomisation.
- **No profile is committed.** It is 56 MB, and any change to a function makes its part useless.
- `llvm-profdata` must be of the compiler's LLVM. It comes from rustup, or else from conda-forge.
