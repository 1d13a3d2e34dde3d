# A serializer made a value another member of its union

**How it showed.** Random pydantic models were written and read. Some unions came back as another member, with no error.

- In `Hex | Decimal`, where `Hex` is `bytes` stored in hex, `b"a"` was read as `Decimal("61")`.
- In a union of a `TypedDict` and `JsonValue`, a serializer stored an enum of the `TypedDict` in lower case. It was read as plain JSON.
- In a union of a `date` and a type with a `PlainSerializer` and a `PlainValidator`, pydantic used that serializer for the date too.
  The validator then returned the stored text, which nothing checked.

Pydantic alone gives each of these back from `model_dump`. The last two can also go wrong in its own JSON.

**Cause.** A reading is tested by storing it again, and each of these wrong readings is stored just as the true value was. So only
the writer can tell. A typed write did not read the first model back. It read back the others, but compared only their stored forms.

**Fix.** A typed write reads a model back if a field with a serializer has a union. It then compares the two values, and is refused
if a part has become another member of its union or has lost its declared type (`_is_retyped`). As before, it is refused only if pydantic
alone gives the field back. A part of the type `Any` may still come back in its stored form.

A model inside one that has `revalidate_instances="always"` is no longer read back alone as well, since it may be read in another form there.

That comparison at first refused two kinds of correct write that held a NaN, and so were not equal to what was read. It took any value
for a `Literal` in its union, and it paired the items of sets by their order. `test_nan_beside_the_value_of_an_enum_is_not_taken_for_a_literal`
and the test after it show them.

**Cost.** To check the write of 200 small models that each have such a union takes 56 ms and not 21, and runs their validators more often.
A NaN makes each model around it be compared part by part, so a chain of 40 with a NaN in each takes 110 ms to write and not 8.
Of 42,000 other random values and 47,000 random models, none that was read rightly is now refused or misread.

**What is open.** Such a value is still misread if it was written with no type, or by another program. The stored bytes are those of a
valid value of the other member, so no reader can tell, and a writer with no type does not know what the reader will ask for.
A value is not refused if it comes back as an equal one of another member, as 16 may come back as `Decimal(16)`.

**Tests.** `test_a_value_that_a_serializer_makes_another_member_of_its_union_is_refused` and the two after it, in
`python/tests/test_pydantic_serializers.py`. `test_known_issue_what_a_typed_write_refuses_is_not_misread_after_an_untyped_one` shows what is open.

**Since then,** [one rule](../python-values.md) has ended the cases that this entry calls open.
