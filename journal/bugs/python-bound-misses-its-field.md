# Python's keys and bounds missed what was stored

**Who found it.** Outside tests of the clients.

**How it showed.** A bound missed a UUID that 0.3 had stored as text, a time that was given with a space, and a `Decimal` that a
serializer stores in cents. Keys that differed in nanoseconds overwrote or removed each other.

**The cause.** A bound was not converted as its field was, and a key was converted even if that lost digits.

**The fix.** A bound goes through the field's type and serializer, and `equal` on an index also finds the unconverted form. A key
that was listed, or given as text, keeps its nanoseconds. A time that was read from a value still falls back to its microsecond.
Python has always stored such a key there, and nothing tells that entry from a neighbour's.

**What failed.** At first `equal` also looked for a serialized bound unconverted, and so took five cents for five. A serializer that
rounds also moved the bound. Another outside test found both.

**What it cost.** `equal` on a UUID reads two spans of the index. Other bounds on UUIDs still miss those that are stored as text.

**The tests.** `test_declared_types.py`.
