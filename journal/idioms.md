# Looking for slow idioms

## The problem

A program that used maps with text keys, new variables, handles, timers and leases had stopped at 27,000 commits a second with cores idle, and seemed to meet a ceiling for each
process. `dispatch` would not show such a ceiling. So `crates/tessel/examples/idioms.rs` times sixteen idioms, one at a time.

## The figures

Each is one run of a second: three nodes with their data in memory, and one process with 6 connections of 50 tasks, all on 8 cores of a busy machine. The build was
optimised without LTO, and [guessed](guesses.md) only a body's very first read. Most bodies also count themselves in a variable on their own host.

| idiom | calls a second | attempts for each |
| --- | ---: | ---: |
| change one's own variable | 187,000 | 1.00 |
| arm a timer, and then cancel it | 106,000 | 1.00 |
| change a map's entry, with even keys | 102,000 | 1.00 |
| push onto one shared queue | 98,000 | 1.00 |
| read one shared setting | 84,000 | 1.00 |
| look a name up | 80,000 | 1.00 |
| put, claim and finish a job that holds a handle | 52,000 | 1.00 |
| wait on a semaphore of 20, and signal it | 51,000 | 1.54 |
| change a map's entry, with skewed keys | 47,000 | 1.22 |
| create a variable, file it in a map, and remove it | 45,000 | 1.00 |
| pass items through two queues on two hosts | 37,000 | 1.02 |
| add to a counter, which one call in twenty reads exactly | 14,000 | 1.68 |
| check a queue's length before each push | 4,800 | 1.50 |
| use one `TMVar` as a lock | 2,400 | 5.57 |
| write to one channel | 1,500 | 2.00 |
| draw the next number from a `TVar`, and file a record under it | 1,200 | 3.00 |

## What they show

**There is no ceiling for a process.** The five slow idioms all read a busy value exactly, and the guide names each as a conflict.

The last two are the slowest because the body reads on after the busy variable, and then commits on two hosts. No batch can take such a body, so the variable stays locked for two round trips and a vote.
One task alone made 1,800 to 1,900 calls a second, and 300 made 900 to 1,500. So they do not collapse, but they gain nothing from more workers.

Nothing was changed for them. The cure is to let a commit depend on an undecided one, which [was weighed before](deferred-operations.md), and is also what `dispatch --plain` needs.
