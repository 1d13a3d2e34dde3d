# A part of a pydantic model skips the validator that undoes its serializer

**How it showed.** A model's field held a dataclass. Its serializer stored `{"size": 400}` for a size of 4, and its
validator divided by 100 when it was given a dict. The model was read with a size of 400, and no error. If the serializer
renames a field that has a default, the default was read. A `Decimal` that was stored in cents was read as 100 times as much.

**Cause.** Python makes a model's parts first, since pydantic knows neither codecs, handles nor how enums are stored. It
passes on the stored form only if that fails. Here it succeeds, so the validator gets an instance and leaves it alone.

**Fix.** `_serializers.py` lists the fields that the program's own serializers store. Such a field is read as before and
then stored again. If that differs from what is stored, pydantic is given the stored form instead, and the closer reading
is kept. A gained field, the order of a set and the rounding of a float do not count against a reading. If the stored form
comes closer but still does not fit, reading fails with `WrongType`. It also fails if a validator has put a stored form,
such as an enum's name, into a dataclass, which checks nothing.

To pass on the stored form for every such field would have lost the enums, handles and unions in it.

**Cost.** Reading runs the serializers. A recursive model with both a `model_serializer` and a `model_validator` is stored
again at every level: a tree of six levels took 200 ms to read and not 85, and a chain of 100 took 1.9 s and not 0.12.
Models without serializers do none of this. A value that was stored before its field had a serializer and a validator may
be refused, or be read as that validator converts it.

**What the first fix broke.** It refused any field with a validator that was not stored the same again, unless both
readings agreed. Pydantic cannot read an enum's name, so for a part with an enum there was only one reading. Such a part was
refused if its serializer added a nonce or the time, if another program had written `Z` for `+00:00`, or if it was older than
its serializer. That refusal is gone. The fix also left a field with `SkipValidation` as a dict, and used up an `Iterable`.

**What is open.** Both of these were so before the fix.

- If pydantic cannot take a field's stored form, the first reading stands even if it is wrong. So a dataclass with a price in
  cents and an enum is still read with 100 times the price. Nothing tells it from the harmless cases above.
- If the first reading is invalid, as 150 is for a price of at most 100, the value is refused and the stored form is not tried.

A `model_serializer` is tested only for fields that have a validator or hold a dataclass. That is harmless, since nothing
would convert the stored form of any other field.

**Tests.** `python/tests/test_pydantic_serializers.py`. Those for what is open are expected to fail.
