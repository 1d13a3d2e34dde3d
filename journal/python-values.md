# Python's writes are read back

**The problem.** The library guessed, shape by shape, which pydantic models and dataclasses it might
misread. Of 9,485 generated shapes, it silently misread 582 after a typed write and 677 after an
untyped one, and stored 185 that it could not read. Some were ordinary: a `__post_init__` that adds tax
ran again at each read, so 120 became 144. A model with a before validator dropped unknown fields,
and any rewrite cut another language's nanoseconds.

## A write must read back equal

| option | silently misread | other effects |
| --- | ---: | --- |
| go on guessing | 582 | |
| store pydantic's own JSON | 848 | changes the stored format |
| one pydantic reading of today's format, and read back | 0 | 21 stored shapes are no longer read rightly |
| today's reading, and read back (**chosen**) | 0 | refuses 1,206 shapes and not 453 |

435 of the refused shapes would survive pydantic's own JSON, so a better reader could accept
them. With no type, a record that its own class cannot read at all is still stored, since its reader
gets an error and another type may do.

To read everything back made an untyped model's write 6.5 times as slow, and a `list[int]`'s 6 times.
So `simple.py` makes a test for each type that runs none of the program's code, and a value that passes
is not read back. It goes by a list of what pydantic's schema may contain, so that an unknown feature only
costs time. Each type's class and arguments are also worked out once, and not at each use.

These are CPU microseconds from `python/benchmarks/values.py`, on a machine with five busy processes
for each core. Each is the better of two alternating runs, and the worse was up to 1.8 times that.

| value | write, before | after | `modify`, before | after |
| --- | ---: | ---: | ---: | ---: |
| a dict of five, with no type | 2.4 | 2.7 | 5.4 | 5.2 |
| 1,000 integers, with no type | 62 | 65 | 97 | 101 |
| the same as `list[int]` | 61 | 73 | 2,272 | 174 |
| a dataclass of five | 61 | 7.8 | 94 | 19 |
| the same with a `__post_init__`, which is read back | 61 | 34 | 94 | 78 |
| a model of five, with a constraint | 107 | 11 | 180 | 69 |
| the same, with no type | 22 | 10 | 6.1 | 6.0 |
| a model with a serializer, which is read back | 128 | 177 | 303 | 498 |
| 100 models | 7,427 | 752 | 15,486 | 5,459 |

The row with `__post_init__` shows what caching gains by itself, and the row above it what skipping adds.

**Wrong guesses.** I let a union's value become whichever member equals it, and the generator found an
integer that came back as a float. I also had a strict model that could not be read try again without
strictness. Eight stored shapes that had been errors were then misread, so only a strict part is tried in that way.
The project's own generated tests then found that a `timedelta`
could not be read as a dict's key, and that a NaN key was taken for a lost field. Every enum was
taken to be simple, but a mixed-in `float` or `tuple`, or a `str` that is not the member's value, decides how
one is stored. The comparison also refused NumPy's floats in a union or as NaN, which had always read back.

## Unknown fields

The loss is certain only at the read. To refuse the read would fail every rolling deploy, so the read
succeeds, and the class is remembered (`unknown.py`). A later write of that class first reads its target
(`overwriting.py`). An asyncio write cannot be awaited. To block the loop for the read could wait on a
lock that another of its tasks holds, so the write is put off until the attempt next waits (`_deferred.py`).

That read first covered only a whole value, so a fresh `Address` inside an `Order` still dropped fields. Old and
new records are now paired by their places. To refuse any list that has lost a newer item and gained a fresh
one would refuse a plain log of recent events. Pairing alone refused a sort, and a removal from a list of
older and newer items. So a record counts as replaced only if it is gone from the value, a new one has
its place, and the value has fewer of its unknown fields than before.

A model has lost a key if it would be stored without it. That alone refused models whose validator
renames a key. So a key is lost only if the model is the same when it is read without it (`losses.py`).

## Unchanged fields

| option | why not, or what for |
| --- | --- |
| read such a time as a subclass of `datetime` that has its text | Nearly every time from Go would be one, and some serializers refuse subclasses. |
| note each object's stored form by its identity | A UUID's text would follow it into a Rust program's record, or into a key. A deep copy loses the note. Used only for nanoseconds. |
| merge the old value, its reading and the new value | **Chosen**, for a variable or entry that the attempt has read. |

A merge can be wrong by itself: an old `version` beside a new `amount` may change the amount's unit.
So the merged value is used only if it reads as the new one does. Only a reading that ran a validator,
made a set or met another spelling is merged, so a plain dataclass pays nothing.

The first merge missed several ordinary cases. An enum whose `_missing_` reads a newer member as "unknown"
stored that in its place, since the reading did not count as inexact. A map's `items` and an mvar's `take` and
`put` were not merged at all. Keys in another spelling and items that had moved in a list were not paired. And
a changed set was paired by position, which made the whole merge wrong, so every other field lost its form.

A 32-bit float is still stored again with 64 bits. That is exact, so no reader gets another number.

`deepcopy` makes a new time, which had no note. So once a time with nanoseconds has been read, `deepcopy` is told
to return times as they are, as it does numbers. `multiprocessing` is told to send the note along, since its receiver has this package too.
Any other unpickled time is a new value, which cannot be told from one
that the program made. Only a pickle that named this package could carry the note, and a receiver without the
package could then not load an ordinary `datetime`.
