# On starved cores, large commits crawl through shared memory

**How it shows.** `tessel torture` fails P6 when its cores are shared with many busy loops, with seeds 1714031309,
829534432 and 192283011. Its fault of large commits took 56 to 63 s, and 17 to 28 s when the workers used the socket.

**The cause.** A ring holds 32 KiB (`tessel-shm/src/ring.rs`), and a node reads 32 KiB from a worker at a time
(`tessel-node/src/network/workers.rs`). So a commit of 8 MB needs the worker and the node each to get a core 256 times.
A worker that hung up meanwhile also sent it again. [That is fixed](bug-large-call-on-a-slow-link.md) for as long as
the node keeps reading, but those torture runs have not been repeated since.

**What a fix needs.** A larger ring, or a way round it for large requests. The ring's size is part of the layout that
workers and nodes share, and each local worker has two. No fix was tried.

**The test.** `known_issue_the_largest_transaction_crosses_in_as_few_turns_as_on_a_socket`, in
`tessel-shm/src/tests.rs`, is expected to fail. It counts the turns, and so shows the cause and not the late calls.
