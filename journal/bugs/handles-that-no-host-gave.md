# A handle that no host had given kept nothing

**Who found it.** Outside tests of the clients and of the core, with no fault.

**How it showed.** A variable was reclaimed under a live handle, which then gave `NotFound`.

1. A body got an element of a spread array, parked once, and returned the element. The array was then dropped. This is in 0.5, in every client of the C ABI.
2. The same, with no rerun, while a call of another connection was parked on the array.
3. A body pushed another connection's handle and took it back with `take_later`. That other connection was then closed.
   Rust needed no close, and a plain pop or a read of an overwritten write would do: it lost the variable once the first handle was dropped.

The last two came to the C ABI with [the change that spared idle connections](idle-connections-held-every-handle.md). Before that every connection adopted every handle, which hid them.

**Cause.** A session took a new handle on a variable that some attempt held to have come from that attempt, and so told no host. That is wrong if the attempt is
never confirmed, or holds the variable only because it has written the reference. The delivery of a result also confirmed its holds, even if no host had given it.

**Fix.** A hold is confirmed only by a commit or a confirmation that relied on a host's word for the reference. Every other hold that a handle shares is adopted.

- A call adopts the references that it has written but not read, and waits for their hosts, even if its commit does not store them.
- A result that the worker has worked out itself confirms nothing.
- In the C ABI an element's hold keeps its array's, as a Rust handle always has. Adopting the part would not be enough, since the array may be dropped before the part's host has heard.
- The second heartbeat adopts whatever is left, such as a handle that a client makes from bytes while a parked call holds the variable (`OverdueHoldsAreAdopted`).

**Options that were not taken.** To give every connection every hold again would have left the first case and all of Rust's. To adopt each handle as it is decoded would add a round to
every call that reads a handle and uses it.

**Cost.** An element's handle keeps the array's other parts too. A call that writes a handle which its session is not sure of, and then takes it back, waits for one round to the variable's host.
A call that is parked for two heartbeats, having made handles, enrols its connection at their hosts.
Callgrind counted these thousands of instructions for one call from Python, at optimisation level 1. The other clients share the code, and were not measured.

| call | before | after |
| --- | --- | --- |
| read a number | 119.6 | 119.6 |
| read a handle | 148.3 | 148.9 |
| write a handle | 131.6 | 132.4 |
| get an element and read it | 150.3 | 151.5 |
| take a handle by `take_later` | 152.5 | 153.7 |

A handle that a body stores outside itself had only that heartbeat, [until calls adopted it too](escaped-handle-lost-its-variable.md).

That heartbeat's rule is off whenever any other rule is, lest it hide that one's absence. So each story that switches off a rule of holds switches off two. It should be switched off story by story.

**Tests.** `python/tests/test_handle_sources.py` gets a handle in each of 14 ways, under five arrangements of connections and closes. `crates/tessel/tests/library/handles.rs` has Rust's cases,
and `lab/sim/tests/reclaiming/adoptions.rs` has the heartbeat's.
