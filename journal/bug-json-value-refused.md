# A dataclass with pydantic's `JsonValue` was refused

**How it showed.** To write or read a dataclass whose `JsonValue` field held a list or a dict failed, with "the type 'JsonValue' is only
a name". It had worked before [type aliases were followed](bug-python-ignores-a-type.md).

**Cause.** That alias names itself in quotes, and a type that is only a name is refused.

**Fix.** It is read as a union of JSON's plain types. A program's own alias that names itself in quotes is still refused.

**Test.** `test_a_dataclass_may_hold_a_json_value` in `python/tests/test_pydantic_serializers.py`.
