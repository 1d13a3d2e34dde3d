# TypeScript rewrote 2.0 as 2

**How it showed.** Python stored `{"count": 1, "price": 2.0}`, and TypeScript raised the count. The price
was then the integer 2. A reader that gives no type saw another type, and a write that changed nothing
changed the bytes, and woke others.

**The cause.** JavaScript has one type of number, and the writer stored every whole one as an integer.

**The fix.** The reader notes where a value had whole floats, and the writer stores the same number in
the same place as a float. The notes of an array or object are in a `WeakMap`, so they follow it to any
variable or transaction. `{ ...old, count }` makes a new object, so the attempt also keeps the notes of
each variable and entry that it has read, and applies them to what it writes there.

The process also keeps the notes of the last 100,000 to 200,000 variables and entries whose arrays or objects had such
floats, so a copy that a later transaction writes back keeps them too. It does not keep that of a bare number. A
field that was a float is good evidence of a record's type, but a variable that once held 2.0 may rightly be set to 2.

**What it cost.** A value with no whole float costs one lookup for each array or object that is written. Once a process has
notes, each array or object that it reads or writes also costs the encoding of its variable's name. That was not timed.

**What no design can fix.** A bare number, or a copied object's own numbers, that go to another place become integers.
Take two bodies that each read 2.0 from `a` as `x`. One then calls `b.write(tx, x)`, and the other `b.write(tx, 2)`.
A number has no identity in JavaScript, so the library is given the same calls with the same arguments, and must
store the same bytes. The first wants a float and the second an integer. Only a reader that returns something other than a
number could tell them apart. The number itself never changes, and every typed reader takes it as the same float.
A reader that wants a float accepts the integer, but Rust and Go refuse a float where they want an
integer, so a wrong guess is worse than none. The last three of these ways were built and run.

| way | what it kept | why it failed |
| --- | --- | --- |
| Read 2.0 as a boxed number | | `price === 2` would be false. |
| Put the notes under a symbol that a spread copies | a spread copy | What was read was no longer `deepStrictEqual` to what was stored. |
| Give the notes to any object with the same keys | any copy of an object | After `{unit: "kg", amount: 2.0}` was read, `{unit: "boxes", amount: 2}` got a float. |
| Write every 2 as a float once a 2.0 has been read | every copy | An unrelated `{tries: 2}` got a float. |

Another way is to declare 2.0 and 2 one value, as the keys of maps do, and delete the notes. That only renames the fault. Python
would still see an `int` where it stored a `float`, in many more programs than now, and a write that changed nothing would
again wake others. It was not built.

**The tests.** `test_floats.py` and `test_generated.py` in `clients/conformance`, in all five languages.
