# A pydantic model with a link to its parent could not be written

**How it showed.** A tree's nodes had a `parent` field with `exclude=True`. Pydantic stores such a tree without the links, but
to write it raised `RecursionError`.

**Cause.** Two checks before a write followed every field, stored or not. One looks for a record of the wrong class, and the
other for unknown fields that would be dropped.

**Fix.** The first passes over the fields that a model excludes. The second visits each model once.

**Test.** `test_an_excluded_field_may_lead_back_to_a_parent` in `python/tests/test_pydantic_serializers.py`.
