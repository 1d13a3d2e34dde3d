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
could not be read as a dict's key, and that a NaN key was taken for a lost field.

## Unknown fields

The loss is certain only at the read. To refuse the read would fail every rolling deploy, so the read
succeeds, and the class is remembered (`unknown.py`). A later write of that class first reads its target
(`overwriting.py`). An asyncio write cannot be awaited. To block the loop for the read could wait on a
lock that another of its tasks holds, so the write is put off until the attempt next waits (`_deferred.py`).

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

A 32-bit float is still stored again with 64 bits, and the same value. A time that is both copied deeply
and written to another variable loses its nanoseconds, since it is then a new Python value.
