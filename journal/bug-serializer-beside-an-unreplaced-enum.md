# With `use_enum_values`, a dataclass's serializer is not undone beside an enum

**How it showed.** A model with `use_enum_values=True` was given a dataclass with a plain enum and a `Decimal` that is stored in cents.
A typed write of a price of 1 was accepted, and the price was read as 100. Without that setting it is read rightly.

**Cause.** Pydantic does not replace the member in a dataclass that it is given, so the member is stored by its name. The price is undone
only if pydantic makes the dataclass from a dict, but then it replaces the member with its value. That reading would not be stored the same
again, so the first reading stands. The write is not refused, since for the same reason pydantic alone does not give the field back.

**What is open.** No fix has been tried. Make the dataclass a model.

**Test.** `test_known_issue_a_serializer_is_undone_beside_an_enum_that_was_not_replaced_by_its_value`, in
`python/tests/test_pydantic_serializers.py`.
