# Guessing a body's first reads

## The problem

A worker process spends most of its CPU on being woken, so the cost of a call follows its round trips. A pick in `dispatch` read the job in its own hand, which the
same worker's claim had written a moment before. With `--setting var`, every call began by fetching a value that changes every two seconds. Each of those reads was
a round trip whose answer the session already had.

## The options

| option | why not |
| --- | --- |
| Hosts invalidate what sessions cache. | A write would wait for every reader's machine, or a cached read would need checking anyway. |
| Programs use a copied variable. | They can, and it is quicker still, since the setting's host takes no part. But it does not help a worker's own variables, or programs that exist. |
| **Show the body the last value, and let the commit check it** (kept). | |

The commit already has a condition for each read, so a right guess costs hosts nothing new, and no format changes. `worker/src/guess.rs` has the invariants.

## What a wrong guess may not do

A discarded attempt could always be out of date, but only after a fault or a race. Now it can be up to a second out of date on a healthy cluster. Four things followed.

- **A panic** at such a value would have reached the caller, as from `hand.read(tx).await?.unwrap()`. Rust and Go now check the reads of a body that panics, and rerun it if they were wrong. Rust still prints
  the panic. A program that is built with `panic = "abort"` never guesses.
- **A setting that steers calls away from a dead host** would have sent one more call there, to fail with `Unreachable`. So any error of an attempt with an unchecked guess leads to a rerun.
- **A busy variable** must not be guessed, since each wrong guess is an attempt. The first design scored each read. Sixty-four calls that read one version together would then have earned it 64 points, and
  all but one would have lost. So only a call that commits is scored, and one that met a conflict counts as a miss.
- **Two guesses** must be one state. A commit shows that all it read and wrote was true at its timestamp, so a setting and a hand that one claim used can both be guessed by the pick.

Elements of arrays and maps are not guessed. A host changes an expiring entry as it stores it, and scattered keys would fill each session's table for nothing.

`tessel-sim --guesses` has workers guess however often they are wrong. Without any one of the three rules, a seed among the first 14 fails.

## What it gains alone

[The first figures](last-figures-of-0.3.md#guesses-by-themselves) timed guesses together with a change to the allocator, and their one clean round showed no gain. So the
rule was to time them alone, and to delete them if they gained under a tenth.

One release build of `0baedef0` was patched so that an environment variable skips both `State::guess` and `Worker::remember`. It ran `dispatch` flat out with guesses and without,
in turn, on 8 cores of a busy machine: 3 nodes, 256 workers, 300,000 bins, 4 s. Every check passed, and up to 3% of the CPU was stolen.

| run | with guesses | without | gain in each pair |
| --- | --- | --- | --- |
| commits a second | 65,104; 70,084; 56,133 | 54,842; 66,371; 48,236 | 19%, 6%, 16% |
| a worker's µs a commit | 46, 40, 48 | 53, 47, 61 | 14%, 14%, 21% |
| `--setting var`, commits a second | 35,479; 48,169; 42,261 | 36,868; 31,724; 38,828 | -4%, 52%, 9% |
| `--setting var`, a worker's µs a commit | 75, 56, 62 | 78, 94, 78 | 4%, 40%, 20% |

The runs are noisy, but the workers' CPU fell in all six pairs, and that is what limits the main job. Wrong guesses added at most 0.2% of attempts. **So guesses stay.**
They were not timed alone on 32 cores.
