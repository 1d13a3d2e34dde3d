# A pydantic `Iterable` is stored as empty

**How it showed.** A model had a field of the type `Iterable[int]`, with a serializer that made a list of it. The model was
written with `[1, 2]` through a handle of its type. The variable then held `[]`, and there was no error.

**Cause.** Pydantic keeps such a field as an iterator that can be used once. `check_unions` serializes the model to test that
it can be read back, and the write then serializes it again.

**What is open.** No fix has been tried. A transaction that runs again would find the iterator used up too, so the likely fix
is to refuse the type. Reading does not use the iterator up, unless the model is part of another whose own serializer stores it.

**Test.** `test_known_issue_writing_does_not_use_up_an_iterable` in `python/tests/test_pydantic_serializers.py` is expected to fail.
