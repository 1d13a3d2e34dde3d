# A large call on a slow link never ended

**How it showed.** A worker behind a healthy link of 50 Mbit/s had one call parked, and made another that wrote or read
7 MB. That call never ended. With nothing parked, it did.

**The cause.** The worker's ping, or its answer, waited behind those bytes. After 500 ms the worker took its node for
stalled, hung up, and began the same transfer on the next connection. That limit doubles with each hang-up, but not
while a call is parked, since its wakeup could not afford it.

**The fix.** Bytes that are moving are progress. In the worker, any further part of a response counts as word from the
node (`tessel/src/link/task.rs`). In the node, a request that is still arriving counts as a ping every 100 ms, and is
answered as one (`tessel-node/src/network/workers.rs`). A node that has stalled does neither, so it is left as soon as
before. All five languages share this code.

**The cost.** A client may be sent a `Pong` with no id that it did not ask for. The library already ignored those. A wakeup still [waits behind a large response](wakeup-behind-a-large-answer.md) on the same connection.

**The test.** `a_large_value_crosses_a_slow_link_each_way_while_another_call_is_parked`, in
`crates/tessel/tests/library/faults.rs`.
