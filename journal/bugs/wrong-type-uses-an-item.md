# Catching `WrongType` used up an item

**Who found it.** It was a known issue.

**How it showed.** A body caught the error of a `pop`, and committed. The item was gone.

**The cause.** The item was taken first, and decoded afterwards.

**The fix.** The library notes the writes of each operation that returns what it removes, and undoes them if the client cannot
decode the value. If another operation has written since, the attempt fails instead.

It also fails if another operation has seen the removal. A check of the rule that operations side by side fit a serial order found that gap: in Go, a `Len` beside such
a `Pop` gave 0 in 2 commits of 500, though the item stayed (`an_item_is_not_given_back_once_another_operation_has_seen_it_gone`).

Untyped Python and TypeScript at first missed a value that they cannot decode at all, such as one with the keys 1 and 1.0.
They now undo that take too (`test_a_take_is_undone_if_the_language_cannot_hold_its_value`).

**What is left.** A deferred take is decoded after its commit, and only the `Later` then has the item. Its host cannot check the type,
since a decoder is any code of the program's. Two remedies were tried as Python prototypes, and neither was kept.

- The worker decoded the item before taking it. That left the bad item in its queue. But 16 takers needed 1.1 to 1.3 s for 800 items
  in place of 0.7 s, on one node of a busy machine. It is a plain `pop`, which programs can have already.
- The client put the item back after the commit. It then came behind the later items, and existed twice if the body had stored
  the result.

Each also breaks a program that follows the guide of 0.3, which says that the call commits and that the `Later` gives the item untyped.
Under the first, such a program's queue is blocked. Under the second, it handles the item again and again.

No third design exists. The decoder runs in the worker, either before the commit or after it, and those are the two remedies. Any design that leaves the
item in its queue also contradicts that guide, and so breaks that program.

**The error now carries the item,** in all five clients. A program that wrote `atomically(take).get()` kept no `Later`, and so had lost the item for good, with an error of a kind that
elsewhere means that nothing was applied. The message now says that the transaction has committed. In Rust, `Error::WrongType` has one more field for it. Each client's own tests have
one that is named "the error for an item...".

**What it cost.** A queue with a bad item stays blocked until a handle with no type takes it.

**The tests.** `values.rs`, `test_declared_types.py` and `cases/records.yaml`.
