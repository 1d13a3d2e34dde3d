# A handle that escaped from a body lost its variable

**Found by** an outside test of the clients, with no fault. 0.5 has it too.

**How it showed.** A body read a handle, stored it outside itself, and retried. The call timed out or was cancelled. The variable then lost its last name, and the handle gave `NotFound`.
A story showed the same for a call that succeeds, if the handle came from an earlier attempt.

**The cause.** Hosts hear of an attempt's holds only through its commit or confirmation. Any other hold waited for the second heartbeat, which by default is 10 to 20 s away, and a collection could come first.

**The fix.** A call lists the variables that its attempts have held. However it ends, it adopts those that a handle still shares and that nothing has confirmed (`EscapedHandlesAreAdopted`, in `worker/src/call/escaped.rs`).
All five clients share that code.

| other way | why not |
| --- | --- |
| Adopt as each attempt ends. | A call waits for the adoptions at a host that it uses. Go, Java and TypeScript keep a handle until it is collected, so each rerun or wakeup with a new handle would take one more round. |
| Wait for the host before the call returns. | That host may be why the call has timed out, and a future that is dropped cannot wait. |
| Adopt every unconfirmed hold of the session. | The end of each call would look at the holds of all parked calls. |

**What it cost.** A call that was rerun or gave up may send an enrolment that a heartbeat would have sent later, and the next call at that host may wait one round for it. Go, Java and TypeScript will do that
more often than Rust and Python, which was not measured. Callgrind counted these thousands of instructions for one call from Python, at optimisation level 1, in one run each. The changes go both ways, and are about 1% at most.

| call | before | after |
| --- | --- | --- |
| read a number | 118.6 | 119.1 |
| read a handle | 149.6 | 148.2 |
| write a handle | 136.1 | 135.0 |

**What is left.** The variable can be reclaimed [before the host hears](../losses-without-a-fix.md#a-handle-that-escapes-from-a-body).
As with the heartbeat's rule, this one is off whenever another is, since it hid the absence of others in five stories.

**The tests** are in `lab/sim/tests/reclaiming/escapes.rs`, and `clients/conformance/test_escapes.py` has a timeout and a cancellation in each language.
