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

**A deferred take** is decoded after its commit, and only the `Later` then has the item. Its host cannot check the type,
since a decoder is any code of the program's. Two remedies were tried as Python prototypes, and neither was kept.

- The worker decoded the item before taking it. That left the bad item in its queue. But 16 takers needed 1.1 to 1.3 s for 800 items
  in place of 0.7 s, on one node of a busy machine. It is a plain `pop`, which programs can have already.
- The client put the item back after the commit. It then came behind the later items, and existed twice if the body had stored
  the result.

Each also breaks a program that follows the guide of 0.3, which says that the call commits and that the `Later` gives the item untyped.
Under the first, such a program's queue is blocked. Under the second, it handles the item again and again.

No third design exists. The decoder runs in the worker, either before the commit or after it, and those are the two remedies. Any design that leaves the
item in its queue also contradicts that guide, and so breaks that program.

Release 0.4 kept the error `WrongType`, and added the item to it as `result` (`3eb9b55d` has that). That was the wrong half to mend. Every other error means that nothing was applied,
and a loop that trusted this threw away 100 items of 100.

**The rule now** is that nothing after a commit fails with a Tessel error. A search of the five clients found these other places.

| place | now |
| --- | --- |
| `Later.get`, and the results of a resolved doubt | `Undecodable`, which has the item. Rust has `NoValue`, and Go's error wraps nothing, so that `errors.Is` cannot match it. |
| a claim's `job` | `Undecodable` with no item, since the job is still in its queue. Rust had that already. |
| `load` | `PartlyLoaded`, for every error. A client cannot tell whether a chunk that failed has stored anything, since one chunk may be several transactions. |
| `drop_feed`, closed while it tells the hosts | It succeeds, since the consumer is gone. The hosts keep its changes until it is dropped again, or up to its limit. |
| `export`, and opening a feed | Unchanged. An export's first commit makes only a variable that no one can reach, and a feed's last step is its commit. |

The conformance suite now reads a case's variables before and after each step that fails with an error. It does not do so for a call that runs beside other steps, or while the nodes are paused.

**What it cost.** A queue with a bad item stays blocked until a handle with no type takes it.

**The tests.** `values.rs`, `test_declared_types.py` and `cases/records.yaml`.
