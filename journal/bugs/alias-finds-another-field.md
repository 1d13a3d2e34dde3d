# Pydantic read one field's value as another's

**How it showed.** A part of a pydantic record had the fields `left` and `right`, each with the other's name as its
alias, and `revalidate_instances="always"`. It was read with its values swapped, and no error.

A test of many generated shapes then found more. A `TypedDict` with such aliases was swapped too. A model with an
`__init__` of its own read any field with an alias as its default. Under pydantic 2.11 and 2.12, so did a record with a
wrap validator. So did a model whose serializer stored it by its aliases.

**Cause.** A record is stored by its fields' names. Pydantic has one setting for aliases, which holds for a record and all
the parts that it validates with it, but Python chose it from the record's own fields. And a class's own `__init__`, or an
older pydantic's wrap validator, starts a new validation that has forgotten the setting. The missing rule was to check
the result wherever the setting cannot be relied on.

**Fix.** `_aliases.py` lists the aliases of a class and of its parts, from pydantic's core schema. Aliases are turned off
if one of them would find a value that is not its field's. If they are off, or such an alias is in a part that pydantic
usually leaves alone, or a field would not be found by its name, the fields concerned are checked. Each must hold what it
was given, or be stored the same again. Otherwise reading fails with `WrongType`, which says what to change. Models and
dataclasses share that code (`_validated`). An ordinary class with aliases is not checked, so its validators may still
change what they read.

**Cost.** In a field that is checked, a correct conversion cannot be told from a lost value. So `"5"` is refused for an
`int` there, and so is a validator that changes its own output. A nested pydantic dataclass with clashing aliases and a
serializer is refused too. Python walks the value of a class with aliases once more. On a busy machine, to make a model of
four fields took 43 µs at best and not 37, and one that holds 100 of them 5.2 ms and not 3.8. Other classes are as fast as they were.

**What the first fix broke.** It searched every alias of every part for each record that it read. With 150 classes that
refer to each other, a read took 3 s and not 33 ms, and the first took 17 s. It also refused a model with its own
`__init__` whose validator sorted a list of parts with aliases. Now the aliases of a part count only if pydantic will
validate that part, and that read takes 25 ms.

**Tests.** `test_an_alias_does_not_find_another_field_of_a_part` and the five tests that follow it in
`python/tests/test_codecs.py`, the last four in that file, and `python/tests/test_pydantic_shapes.py`, which samples the shapes. Of all 34,290, 7,744
were read wrongly before, and none is now. The fix refuses 754 that were read rightly, all with clashing aliases or with
an `__init__` of their own.
