# A dataclass with pydantic's `JsonValue` was refused

**How it showed.** To write or read a dataclass whose `JsonValue` field held a list or a dict failed, with "the type 'JsonValue' is only
a name". It had worked before [type aliases were followed](bug-python-ignores-a-type.md).

**Cause.** That alias names itself in quotes, and a type that is only a name is refused.

**Fix.** The names in an alias are looked up in its module, as those in a class's annotations are. That also serves a
program's own alias that names itself in quotes.

**Tests.** `test_a_dataclass_may_hold_a_json_value` and `test_a_type_alias_may_name_itself_in_quotes`, in
`python/tests/test_pydantic_serializers.py`.
