# Tasks and joined futures in a Rust body lost writes, or kept undone ones

**How it showed.** Tasks on several threads lost a `modify`, and counted one key twice in a map's
length. A read that was joined with an `or_else` returned the first branch's write, and committed it
after the branch was undone. A task's write outlived the abandoned branch that had started it.

**Cause.** An operation reads and writes within one poll, which is atomic only on one thread. A
branch noticed others' writes while it waited, but not their reads, its own tasks, other threads, or
a second retry.

**Fix.** Each poll of an operation holds the attempt's reentrant lock. A branch does not hold it,
since it may wait for other threads. A branch is instead *tangled* by any of those four things, and
to abandon it fails the attempt (`worker/branch.rs`). A joined read of what the branch has not
written still works.

A map's listing takes several rounds, so in any language it could miss an entry that a joined future
renamed meanwhile. It now reads again if the attempt has written since it began. Two joined
calls of `register` could both find a name free, so the second now fails the attempt.

**Cost.** Each use of an attempt takes one more uncontended lock, and notes which of its own changes
it looked at. This was not measured. Tasks that each abandon branches on different threads may be
refused, and the refusal of a tangled branch is now `Misuse`, not `Invalid`.

**Test.** `crates/tessel/tests/library/tasks.rs`.
