# On starved cores, large commits crawled through shared memory

**How it showed.** `tessel torture` failed P6 when its cores were shared with many busy loops, with seeds 1714031309,
829534432 and 192283011. Its fault of large commits took 56 to 63 s, and 17 to 28 s when the workers used the socket.

**The cause.** A ring held 32 KiB (`tessel-shm/src/ring.rs`). So a commit of 8 MB needed the worker and the node each to
get a core 256 times. A worker that hung up meanwhile also sent it again, which
[was fixed separately](large-call-on-a-slow-link.md).

**The fix.** A ring holds 256 KiB, a little more than a Unix socket's buffer, so that commit needs 32 turns. The node still
reads 32 KiB from each worker in rotation, as it does from a socket, but need not give up its core in between.

**The cost.** A local worker that has sent and received large messages uses up to 512 KiB of shared memory, and not 64.
One that keeps up still uses a single page. The layout has changed, so a worker from an earlier build of 0.2 cannot
map it.

**What has not been shown.** The three seeds were repeated only on a machine at a load of nearly 200 on 26 cores, which
is far more starved than before. All three failed there, with standstills of 16 to 28 s, and in one a commit of the
largest size did not end. Later runs [still failed](standstills-on-starved-cores.md), with shorter standstills.

**The test.** `the_largest_transaction_crosses_in_as_few_turns_as_on_a_socket`, in `tessel-shm/src/tests.rs`. It counts
the turns, and so shows the cause and not the late calls.
