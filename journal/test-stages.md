# The tests, side by side and on the shipped configuration

**The problem.** `scripts/test` ran everything in turn, and took 22 minutes on 32 cores, most of
which were idle. Cargo runs test programs one after another, and the tests of real processes mostly
wait. There was nothing quicker to run before a commit. Also, Cargo gives every package of one build
the same features. So `cargo test --workspace` put the simulator's `sabotage` into the `tessel` that
every process test, client test and trial wheel used.

## What was chosen

- **Two builds.** The packages whose manifests mention `sabotage` are built in `target/sabotage`, and
  all the others in `target/debug`. A stage fails if the feature reaches the second set. The cost is
  that the protocols and their dependencies are compiled twice.
- **Every test program is a stage,** found in Cargo's JSON. That made it needless to merge the
  simulator's 17 programs, and each has its own time and log.
- **Priorities.** Real processes run at the usual priority, one stage for each six cores. Builds
  that they wait for run at `nice 15`. Seeds and lints run as `SCHED_IDLE`, which any waking process
  preempts. Both kinds also have the idle class of I/O.
- **Real processes keep debug assertions,** since those are checks too. The README's optimised build,
  which used to run only `demo --help`, now also runs the tests of `tessel torture`.
- **The upgrade from the last release** builds that commit unoptimised, from Git. It is left out
  below 8 cores, where the whole run already takes over an hour.

## What was not chosen

- **nextest** would also run programs side by side, but knows nothing of the Python, client and
  packaging stages, so a second scheduler would be needed. Without conda it must be compiled, too.
- **Shell jobs** ignore SIGINT, and pass that on to tests that send it. **Make** cannot easily add
  stages that are known only after a build.
- **One target folder for all builds** would share some dependencies. But Cargo locks the folder, so the
  builds would run in turn, and one could replace a program that a test was running.

## What failed

The first version ran the process tests, the benchmarks' tests and the store's tests at once, and
lowered only the priority of CPU. On a machine that other work had loaded to about 190, three tests that
require `dispatch` to keep up failed by their backlog. One of them measured a flush at 122 ms. That run
does not show how much the other stages contributed. The three programs that fill the machine by
themselves now run with no other real processes beside them, as they used to.

## What it takes

These are from one machine of 32 cores whose load from other work was 100 to 200, so the seconds of
CPU are inflated, and the elapsed times say little. No run on an idle machine, or on two cores, has
been timed yet.

| work | seconds of CPU |
| --- | ---: |
| the 50,000 seeds | 4,400 |
| building what ships, with its tests | 2,000 |
| the other tests of the protocols, and the model check | 1,200 |
| all stages of real processes | 1,000 |
| building the protocols and the simulator with `sabotage` | 840 |
| the README's optimised build | 800 |
| building the Python package, and clippy | 570 |

With the two unoptimised builds for upgrades, that is about 11,500 s: six minutes of 32 cores, and
over an hour and a half of two. The seeds are the largest part. Once everything is built,
`scripts/check` takes about 1,500 s of CPU, and its longest stage took 179 s under that load.

## On an idle machine

On 32 cores with nothing else running, `scripts/test` took 491 s from a new clone at `ca9fb082`, and 255 minutes of CPU. So on
two cores it would take about two hours. That was not run. `scripts/check` took 228 s after a change to the host's crate,
which had it build nearly everything again.

## From twenty minutes towards twelve

By release 0.4 the command took 20 minutes on 32 idle cores, and no run's table had been kept. Each is now in
`target/stage-times`. The machine's load was 100 to 250 while the following was done, so the evidence is CPU time,
which that load inflates. **No whole run of either script has been timed since.**

**One test program held up every real process.** The optimiser took over 1,100 s of CPU on `crates/tessel/tests/library`, whose
tests are large `async` functions, and 12 minutes passed meanwhile. No stage with real processes starts before that build ends.
Unoptimised, it compiled in 136 s under twice the load, and its tests took 64 s of CPU in place of 52. Cargo sets a level only for a whole package, so
`scripts/lib/rustc` sets it for each program in a `tests/` folder. To move those tests to packages of their own would do the same
without a wrapper, but `cargo test -p tessel` would then miss them.

**The seeds.** Their profile is flat. No function has over 4%, and the checkers have 1%. These are seconds of CPU for the first 200 seeds, as
the range of two or three runs. The builds of one column ran at the same time.

| the simulator's build | first | second | third | kept |
| --- | --- | --- | --- | --- |
| the tests' profile, incremental, some commits earlier | 19.9 to 21.4 | | | no |
| the tests' profile | | 18.5 to 19.0 | 19.4 to 19.7 | for the short tests |
| that with mimalloc | 18.8 to 19.9 | 19.3 to 20.1 | | no |
| thin LTO | | | 18.5 to 19.1 | no |
| fat LTO and one unit of code, with mimalloc | 14.6 to 14.9 | | 15.3 to 15.5 | without mimalloc, as the profile `seeds` |

- Fat LTO saves about a quarter, or some 2,700 s of a run, for a build of 750 s. The end of that build uses one core for minutes, so it starts first.
  Only `lab/sim/tests/seeds.rs` is built so, since each program pays for its own link. Assertions and overflow checks stay on.
- The allocator was the wrong guess. glibc's takes about 6% of a seed, and mimalloc took 10%.
- An incremental build does not inline even the smallest functions across crates, and its files took 11 GB. CI had it off already, and now the scripts do.

**The order.** The four stages that run alone used to queue behind the longest of the others, with the other slots idle until that
ended. They now go first, once the builds that they could suffer from have ended, and the longest of the rest follow. As many run at once as before.

**`scripts/check`** gains from the same compiling. It also leaves the 1,000 seeds of `lab/sim/tests/timers.rs`, about 700 s of CPU, to `scripts/test`,
since it runs 200 of that mode anyway.

## The seeds, sooner and with a profile

A whole run then took 1,255 s on 32 cores. The seeds took 18,400 s of CPU, and began only after 618 s, when their build's long link had ended.

**The simulator has little of its own to save.** In the six modes that were profiled, `Node::poll` and `Node::handle` took 50 to 66%, and the workers 6 to 22%.
The event queue took 2 to 3%, and so did the check for residue. Only the feed's check of each worker's order stood out, at up to 7% of its modes, because it looked up every commit again for
each other one. That is fixed. To idle less, or to poll nodes less often, would have changed what the seeds check.

**So the seeds are built with [PGO](pgo.md),** from eight seeds of each mode. These are seconds of CPU for 344 other seeds, in the test's mix of modes, alternately on 8 cores:

| the simulator's build | runs | to build, in seconds of CPU |
| --- | --- | --- |
| the tests' profile, incremental | 43.9, 38.9, 42.9 | |
| PGO and thin LTO | 22.1, 20.4, 20.7 | 680 instrumented, 50 of training, and 770 |

Fat LTO was not timed again. By the table above it would take about 30 s, so PGO should save about 5,500 s of a run, for some 1,000 s more of compiling.
Its links also use every core. Without `llvm-profdata` the seeds fall back on fat LTO.

**The seeds no longer wait for that build.** Each of their tests is a stage, and three run at a time. Until the quick build is ready, they use the one that the stories use,
on cores that the compilers leave idle. That is sound because [a seed runs alike in every build](bugs/seeds-differ-between-builds.md). None starts while a stage runs alone, and
those stages now wait for the seeds' build too.

**The target of twelve minutes is missed.** A whole run from a new clone has since taken 1,252 s on 32 cores. Its work, over 25,000 s of CPU, would take 13 minutes even with none idle, so only dropping checks
could meet the target. With everything built, the simulator's tests of overload alone take 12 minutes, most of it on one core. `scripts/check` has not been timed on an idle machine since the 228 s above.
