# A commit stored a reference to a variable that had been reclaimed

**How it showed.** A Rust body stored a handle from another of the process's connections, dropped it, and committed some collections later. The commit succeeded, and the stored handle
led to `Missing`. [The first fix](idle-connections-held-every-handle.md) covered only handles that the body's own task encoded. Tests then showed the loss for a task that the body had spawned, and for a handle in a `Dynamic`.

**Cause.** A write takes a hold, but the variable's host hears of it only at the commit. The commit adopted the variable, and took the host's acknowledgement for proof that it was kept.
A host also acknowledges the adoption of a variable that it does not have, since that [may be yet to come](handle-sent-before-its-commit.md).

**The rule.** A hold that a call adopts is *unproven*. A commit that stores such a reference, and has not read it, first asks the host whether the variable is there. It fails with `Missing` if not, and applies nothing.
The host has accepted the hold by then, and answers for a doomed variable only once its fate is settled, so a variable that is there stays. The mark is the session's, so a second or concurrent commit asks too.
The rule is in the worker's core, for every client, and needs no new message. It costs one round, the first time that a session stores such a reference.

So that a real handle never meets that refusal, an attempt keeps the handles in the values and keys that it encodes, on whichever task.

| other option | why not |
| --- | --- |
| The host refuses any new reference to a missing variable | It cannot tell a reference that is only moved. One dead handle, as after an override, would block a queue's consumers or a spread. |
| Every adoption is unproven | A consumer of the feed could no longer record the handle of a variable that has since gone. |
| The attempt borrows other sessions' holds, by variable | A work queue's dead letters and a spread array's elements are kept by a hold on another variable. Each write would also visit every connection. |

**What stays.** A handle that is made from the id of a variable that has already gone can still be stored. It led nowhere before the commit too.

**Tests.** The last four in `crates/tessel/tests/library/deserializing.rs`. Three of them failed before this fix.
The story `timers_need_targets` named a missing queue without a handle on it, so this rule hid the host's. It now has the handle.
