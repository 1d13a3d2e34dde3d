# The check of the promises blocked its own Rust worker

**How it showed.** At `e1c91cd3`, the [second check](../one-outside-check.md) saw one wake take 1.44 s (P4), with `chaos resets dead_connections
--seconds 120 --nodes 3 --think 0.001 --languages all --reclaim-every 0.25 --seed 5412`. A node's open connections had been silenced. A Rust
worker left that node in time and worked for 150 ms. Then one of its tasks created a variable, and all its calls stood still for 1.8 s.

**The cause.** The worker is the conformance suite's driver, which runs every call on one thread. It turned a new variable's handle into a
`Dynamic`, dropped the handle, and made it again with `AnyHandle::from_dynamic` after the commit. As its documentation says, that
[blocks until the variable's host has heard of the handle](unpickled-handle-keeps-nothing.md). It waits through the escort, a second
session with a connection of its own, which had been silenced too. The escort has no parked call, so its patience doubles with each
hang-up. Meanwhile the thread could not run the woken call.

That record does not show the escort. So ten Rust workers that logged every message went through 21 power losses, each followed by
silenced connections. One wake took 1.78 s. Its worker had just committed a new variable, and did nothing until its escort hung up 1.86 s
later. When a proxy silenced only the escort's connection, three times in a row, the wakes took 0.49, 0.96 and 1.93 s.

**The fix.** The driver keeps the handles that a command creates until the command ends, as an ordinary program does. The session is
then sure of them, and nothing waits: behind the proxy, each wake took 1 ms.
The check's limits and calls are unchanged, and so is the library. A program that makes a handle from
outside a transaction still blocks that thread, and with it any parked call that only that thread can run.

**The cost.** The check no longer uses the escort under faults, as it did by accident. With holds that are lost or leaked on purpose, the
conformance suite fails the same cases as before.

**The test.** `test_keeping_a_new_variable_does_not_block_the_driver`, in `clients/conformance/test_rust_driver.py`.
