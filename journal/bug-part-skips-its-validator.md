# A part of a pydantic model skips the validator that undoes its serializer

**How it showed.** A model's field held a dataclass. Its serializer stored `{"size": 400}` for a size of 4, and its
validator divided by 100 when it was given a dict. The model was read with a size of 400, and no error. If the serializer
renames a field that has a default, the default is read.

**Cause.** Python makes a model's parts first, since pydantic knows neither codecs, handles nor how enums are stored. It
passes on the stored form only if that fails. Here it succeeds, so the validator gets an instance and leaves it alone.

**What is open.** No fix has been tried yet. To pass on the stored form for every field with a serializer would lose the
enums, handles, unions and unknown fields in those that are read rightly today. To require that such a field is stored
the same again would refuse this model, but also one whose part has gained a field.

**Test.** `test_known_issue_a_part_with_a_serializer_reaches_its_validator_as_it_is_stored` in
`python/tests/test_codecs.py` is expected to fail.
