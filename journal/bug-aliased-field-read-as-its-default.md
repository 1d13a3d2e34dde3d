# A pydantic dataclass read a field with an alias as its default

**How it showed.** A pydantic dataclass had `balance: int = Field(default=0, alias="Balance")`. An instance
was written with a balance of 5, and was read back with 0 and no error. With no default, it could not be
read at all.

**Cause.** A record is stored by its fields' names, and Python passed those to the class's `__init__`.
Pydantic's `__init__` takes a field by its alias, and ignores an argument that it does not know.

**Fix.** Python calls the class's validator as that `__init__` does, but tells it to go by names, as it
already did for a model. A subclass with an `__init__` of its own is still made by that.

**Test.** `test_a_pydantic_dataclass_is_read_by_its_names_and_not_its_aliases`, in
`python/tests/test_codecs.py`.
