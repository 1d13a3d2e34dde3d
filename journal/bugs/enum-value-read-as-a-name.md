# Pydantic's `use_enum_values` stored an enum as the name of another member

**How it showed.** A model with `use_enum_values=True` had a plain enum with `LEFT = "RIGHT"` and `RIGHT = "LEFT"`. It was written with
one member and read with the other, with no error. Pydantic alone gives it back.

**Cause.** Such a model holds the member's value, and so stores that. A plain enum is otherwise stored by its name, so reading tries
the name first, and passes the value on to pydantic only if no member has that name.

**Fix.** A typed write reads a model back if it has that setting and such an enum (`_crossed_members`), and is refused if it would be
misread. The error says to derive the enum from `str`, which is stored and read by its value. Other models pay nothing.

To read by value first would not be right either. Pydantic does not replace a default, an assigned member, or one in a dataclass that
it is given. Those are stored by name, and so the same text stands for either member. That would misread values that are read rightly now.

**What is open.** The value is still misread if it was written with no type, or by another program. A typed write is not refused
if the field is a `Literal` of both members, since pydantic alone cannot validate that value again and so cannot confirm it. Nor is that of a
pydantic dataclass with the setting, since only models are read back.

**Tests.** `test_an_enum_whose_value_would_be_read_as_the_name_of_another_member_is_refused` and the two after it, in
`python/tests/test_pydantic_serializers.py`. `test_known_issue_what_a_typed_write_refuses_is_not_misread_after_an_untyped_one` and the
test after it show what is open.

**Since then,** [one rule](../python-values.md) has ended the cases that this entry calls open.
