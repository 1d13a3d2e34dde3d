# A `remove` that failed took effect during an alteration

**Who found it.** An outside test of the clients.

**How it showed.** In the second pass of an alteration that copies, a `remove` or `insert` failed with `WrongType` in Go or Python. The body caught that and committed, and 100 records of 100 had changed.

**The cause.** A binding decodes a result after the operation, and then gives it back. Only the writes of the operation's last poll were noted. An ordered map writes the record, waits for its twin,
and writes that, so only the twin was restored.

**The fix.** The writes of every poll are noted (`worker/src/undo.rs`). If another operation has written or seen them in between, they cannot be undone, and the attempt fails with `Misuse`.

**What it cost.** Each poll of such an operation makes one more comparison.

**The tests** are `an_operation_that_fails_changes_nothing_in_any_phase_of_an_alteration` and `an_operation_that_another_has_seen_between_its_writes_fails_its_attempt`.
They use the functions that every binding does, since a conformance case cannot hold an alteration in one phase.
