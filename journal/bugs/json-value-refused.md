# A dataclass with pydantic's `JsonValue` was refused

**How it showed.** To write or read a dataclass whose `JsonValue` field held a list or a dict failed, with "the type 'JsonValue' is only
a name". It had worked before [type aliases were followed](python-ignores-a-type.md).

**Cause.** That alias names itself in quotes, and a type that is only a name is refused.

**Fix.** The names in an alias are looked up in its module, as those in a class's annotations are. That also serves a
program's own alias that names itself in quotes.

Python 3.10 does not look up a name in `list["Tree"]`, so there such an alias is still refused, and `JsonValue` is always read as
a union that is spelt out in the code. That includes its lists' and dicts' contents (`test_the_parts_of_a_json_value_are_checked_too`).
The first version of the lookup forgot Python 3.10. It also searched for ever through an alias such as
`Nest[T] = tuple[T, "Nest[list[T]]"] | None`, and raised `AttributeError` for a missing name with a dot, even if no value needed it.
An alias that stands only for itself describes no value, and is refused as `WrongType`. One that comes back to itself through
another alias or a union, with no collection or record between, still raises `RecursionError`.

**What the fix broke.** Each part of a union was checked again at every level above it. A model with 2,000 rows of JSON took 5.5 s of
CPU to write and 2.7 s to read, and not 0.08 and 0.06. Now a union of plain types is checked once and then only copied (`_is_plain`),
and a write does not look for changed classes in a value that has none. That model takes 0.34 s to write and 0.23 s to read.
A field of the type `Any` is not checked, and so is faster still.

That shortcut at first returned the stored value itself. So a list in a dict's key stayed a tuple, and a codec that edits its input
was given what it had already edited while a union's members were tried. Both were misread, with no error. The two tests with
`union_of_plain_types` in their names show them. It also looked up aliases that the value did not need, and failed if one named a
class that is imported only for type checkers (`test_nor_is_an_alias_that_cannot_be_looked_up_in_a_member_of_a_union`).

**What it refuses now.** Since its parts are checked, a `JsonValue` follows the rule for every union. So `tuple[int, int] | JsonValue`
is refused for a pair, which fits both members, as `tuple[int, int] | list[int]` is. A plain pair there used to be read as a list. With a
serializer and a validator on the tuple it could come back rightly, and is now refused too. An ambiguous union that follows a
`JsonValue` in a dataclass, such as one of an `IntEnum` and `int`, used to be overlooked and is refused as well.

**Tests.** `test_a_dataclass_may_hold_a_json_value` and `test_a_type_alias_may_name_itself_in_quotes` and the three after it, in
`python/tests/test_pydantic_serializers.py`. `test_the_work_on_a_json_value_grows_only_as_its_size_does` is there too.
