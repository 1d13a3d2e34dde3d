# A pydantic `Iterable` was stored as empty

**How it showed.** A model had a field of the type `Iterable[int]`, with a serializer that made a list of it. The model was
written with `[1, 2]` through a handle of its type. The variable then held `[]`, and there was no error.

**Cause.** Pydantic keeps such a field as an iterator that can be used once. The check of a write serializes the model to test that
it can be read back, and the write then serializes it again.

**Fix.** A transaction that runs again would find the iterator used up too. So to write a model that holds one fails with
`BadValue`, which says to declare a `list`. The first fix looked only in models whose schema has an `Iterable`, and so missed one
in a field of the type `Any`, in an extra field, or behind a plain validator. Now every model's stored fields are searched.
At first that also refused an iterator in a cached property, or in a field that a pydantic dataclass excludes. Neither is stored.

**Cost.** Such a model could be written once through a handle with no type, and no longer can. An open file is an iterator
too, so its field must be excluded, and the model must have no `model_serializer`, which could store it.
The search does not enter a class of the program's own, so a serializer must not use up an iterator in one.
The search is in Python, and takes about 10 µs for a small model, and 0.1 µs more for each number in it.

**Tests.** `test_an_iterable_is_refused_and_not_stored_as_empty` and
`test_an_iterator_is_refused_whatever_its_field_is_declared_as` in `python/tests/test_pydantic_serializers.py`.
