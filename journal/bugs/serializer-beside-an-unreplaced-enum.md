# With `use_enum_values`, a dataclass's serializer is not undone beside an enum

**How it showed.** A model with `use_enum_values=True` was given a dataclass with a plain enum and a `Decimal` that is stored in cents.
A typed write of a price of 1 was accepted, and the price was read as 100. Without that setting it is read rightly.

**Cause.** Pydantic does not replace the member in a dataclass that it is given, so the member is stored by its name. The price is undone
only if pydantic makes the dataclass from a dict, but then it replaces the member with its value. That reading would not be stored the same
again, so the first reading stands. The write was not refused, since for the same reason pydantic alone does not give the field back.

**Fix.** Such a typed write is now refused with `BadValue`. The write reads the model back, stores it again and counts the changes in each
field. It allows one change for each member that was replaced by its value. It refuses if the reading has more changes than that, and what
pydantic alone gives back does not. Reading itself is unchanged.

Another fix compared the values themselves, with each member replaced by its value. It refused correct writes, since a part of the type `Any`
comes back in its stored form. To allow for that took 40 lines, so it was dropped, though it also refused an `int` that is read as text.

**Cost.** A field that would not be stored the same again is stored up to twice more. Of 40,000 random models, 357 that were misread are now
refused, and none that was read rightly is.

**What the fix broke.** An object that a field holds twice has its members counted once, and its changes twice. So a correct write can now be
refused, if a dataclass holds the same model twice and that model's plain enum was left at its default. It also takes an `int` or `str` enum in
the dataclass, whose replacement makes up the count for pydantic alone, and a field that has the outer model read back. That is **open**, and
`test_known_issue_a_model_that_a_dataclass_holds_twice_is_not_refused` shows it.

**What is open.** The value is still misread if it was written with no type, or by another program. A typed write is still accepted if the
wrong reading would be stored the same again, or only in another order. So an `int` of 16 that is stored as text is read as `"16"`. Some other
random models, with unions or with serializers on their enums, are also still accepted and misread. Make the dataclass a model.

**Tests.** `test_a_serializer_that_is_not_undone_beside_an_unreplaced_enum_is_refused` and the test after it, in
`python/tests/test_pydantic_serializers.py`. There, `test_known_issue_what_a_typed_write_refuses_is_not_misread_after_an_untyped_one` and
`test_known_issue_a_number_that_is_stored_as_text_is_undone_beside_an_unreplaced_enum` show what is open.

**Since then,** [one rule](../python-values.md) has ended the cases that this entry calls open.
