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
