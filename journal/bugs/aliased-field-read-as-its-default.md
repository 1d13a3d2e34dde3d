# A pydantic dataclass read a field with an alias as its default

**How it showed.** A pydantic dataclass had `balance: int = Field(default=0, alias="Balance")`. An instance
was written with a balance of 5, and was read back with 0 and no error. With no default, it could not be
read at all.

**Cause.** A record is stored by its fields' names, and Python passed those to the class's `__init__`.
Pydantic's `__init__` takes a field by its alias, and ignores an argument that it does not know.

**Fix.** Python calls the class's validator as that `__init__` does, but tells it to take names too, as it
already did for a model. A class with an `__init__`, a `__new__` or a metaclass's `__call__` of its own is
still called, and so is any under a pydantic older than 2.11. If that leaves a field with an alias at its
default, reading fails, and the error says to use `populate_by_name`.

**What the fix first broke.** It skipped such a class's own code, and failed for every pydantic dataclass
before 2.11. It also ignored the aliases that a validator or a validated default used. Now aliases are
ignored only if one of them might find a stored field.

Under pydantic 2.11, a field with `Field(init=False)` was read as its default too. It is now set afterwards.

A model read such a field as its default if a validator of its own renamed the field to its alias. A first repair refused
such a model, and with it some correct ones. Models now follow the same rule for aliases as dataclasses.

That rule looked only at the record's own fields, and so [let the aliases of a part swap its values](alias-finds-another-field.md).
The fix for that also replaced the check of a class with code of its own.

**Tests.** `test_a_pydantic_dataclass_is_read_by_its_names_and_not_its_aliases`, and the seven tests that
follow it in `python/tests/test_codecs.py`.
