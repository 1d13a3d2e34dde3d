# TypeScript rewrote 2.0 as 2

**How it showed.** Python stored `{"count": 1, "price": 2.0}`, and TypeScript raised the count. The price
was then the integer 2. A reader that gives no type saw another type, and a write that changed nothing
changed the bytes, and woke others.

**The cause.** JavaScript has one type of number, and the writer stored every whole one as an integer.

**The fix.** The reader notes where a value had whole floats, and the writer stores the same number in
the same place as a float. The notes of an array or object are in a `WeakMap`, so they follow it to any
variable or transaction. `{ ...old, count }` makes a new object, so the attempt also keeps the notes of
each variable and entry that it has read, and applies them to what it writes there.

**What it cost.** A value with no whole float costs one lookup for each array or object that is written.

**What remains.** A bare number, or a copied object's own numbers, that go to another variable or are
written by a later transaction become integers. No fix can be exact. A number has no identity in
JavaScript, so once a body has read a 2.0, to write that number and to write the integer 2 are the same
call. A reader that wants a float accepts the integer, but Rust and Go refuse a float where they want an
integer, so a wrong guess is worse than none. The last three of these ways were built and run.

| way | what it kept | why it failed |
| --- | --- | --- |
| Read 2.0 as a boxed number | | `price === 2` would be false. |
| Put the notes under a symbol that a spread copies | a spread copy | What was read was no longer `deepStrictEqual` to what was stored. |
| Give the notes to any object with the same keys | any copy of an object | After `{unit: "kg", amount: 2.0}` was read, `{unit: "boxes", amount: 2}` got a float. |
| Write every 2 as a float once a 2.0 has been read | every copy | An unrelated `{tries: 2}` got a float. |

**The tests.** `clients/conformance/test_floats.py`, in all five languages. Its expected failure shows what remains.
