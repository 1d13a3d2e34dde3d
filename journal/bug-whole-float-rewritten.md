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
written by a later transaction become integers.

| way | why not |
| --- | --- |
| Read 2.0 as a boxed number | `price === 2` would be false. |
| Put the notes under a symbol that a spread copies | `deepStrictEqual` and `console.log` would show it. |
| Write every 2 as a float once the attempt has read a 2.0 | An unrelated integer would become a float, which Rust and Go refuse to read as one. |

**The tests.** `clients/conformance/test_floats.py`, in all five languages. Its expected failure shows what remains.
