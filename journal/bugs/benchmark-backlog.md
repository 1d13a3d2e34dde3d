# An overloaded benchmark measured its own backlog

**How it showed.** `dispatch --nodes 8 --workers 2400 --rate 520000 --seconds 30`, with a kill, fell to nearly nothing in
three runs of three. In one profile 81% of the machine's time went on the kernel's clearing of fresh pages for the load
generator.

**The cause.** Open calls could take a quarter of the machine's memory, which is 32 GiB on a large one. So the backlog
grew throughout the run. Each worker could also keep 64 calls open, whatever `--backlog-memory` said.

**The fix.** The backlog may take 1 GiB unless `--backlog-memory` says otherwise, and a worker's least share is one call.
Later calls are held back, and take no memory until they are made. None is left out: each is timed from when it was due,
and one that is never made counts as a call that never ended. `calls_held_back` counts them, and the new
`held_back_max_ms` gives the longest hold, which no figure showed before.

With 200,000 calls a second offered to three nodes on six cores for 12 s, the benchmark's processes peaked at 565 MiB,
against 1,569 MiB before. The first run was not repeated, since it needs a whole large machine.

**The cost.** Tessel sees at most about 200,000 open calls from each machine, unless the flag is raised.

**The tests.** `the_backlog_does_not_grow_with_the_machine`, and
`every_call_that_is_due_is_made_and_any_that_is_held_back_is_counted`.
