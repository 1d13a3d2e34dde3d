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

**Later fixes.** These were known issues.

- Other bounds missed UUIDs that were stored as text, or let them all in. Now any part of a bound may have spellings, and each entry is compared
  with the spelling that it has (`ordered_map/spans.rs`). That replaces the special case for `equal`.
- Listed keys lost their nanoseconds in a dataclass, a set or a pickle. The rule was written for tuples, and is now in the encoder of times.
- A bound on a union of pydantic models ignored their serializers.
- Reading that code showed one more. Before finalising, a time from a value made a key with nanoseconds, which 0.3 could not find.
- An outside test found that an index on a field of `Decimal | float` sorted as text.

**What it cost.** A typed bound reads two spans of the tree for each UUID in it, and at most 64. Once a process has read a time with
nanoseconds, it looks through each key that it lists or converts.

**What was left.** Text sorts before bytes in the stored trees, which all five languages share, and which do not know that a field is a UUID. To sort
such text as bytes would reorder the text keys of programs that never meant them as UUIDs. So [the reader now sorts it](../old-orders.md#what-only-the-reader-knows).

The fallback to a microsecond cannot be made right, so [since release 0.5 it is a refusal](../listed-keys.md#times-with-nanoseconds). The manual of 0.3 says that a time loses its nanoseconds in a key. So one program has stored an event under
its time, and must find it there, while another has stored a neighbour at the whole microsecond, and should not. Both maps have the same bytes, and both
programs make the same call. The two times are also equal in Python. That was later run. The client of 0.3 filled both maps, and each had the key `2031-05-01T10:00:00Z`. With the fallback
removed, the second program got its right answer, and the first no longer found the event that it had stored.

**The tests.** `test_declared_types.py`, where random bounds on mixed UUIDs are compared with a sorted list.

A UUID bound at first stood for its text even among keys of `UUID | str`, where an outside test saw it pass over plain texts. A union now gets no such spelling
(`test_a_uuid_bound_is_not_compared_with_keys_that_are_texts_by_right`).
