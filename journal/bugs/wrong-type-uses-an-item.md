# Catching `WrongType` used up an item

**Who found it.** It was a known issue.

**How it showed.** A body caught the error of a `pop`, and committed. The item was gone.

**The cause.** The item was taken first, and decoded afterwards.

**The fix.** The library notes the writes of each operation that returns what it removes, and undoes them if the client cannot
decode the value. If another operation has written since, the attempt fails instead.

**What is left.** A deferred take is decoded after its commit. Its host does not know the type, and a check in the worker would
make every typed take a plain, conflicting one. The `Later` still has the item.

**What it cost.** A queue with a bad item stays blocked until a handle with no type takes it.

**The tests.** `values.rs`, `test_declared_types.py` and `cases/records.yaml`.
