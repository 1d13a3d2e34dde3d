# An invalid pydantic dataclass raised pydantic's error

**How it showed.** A stored `{"balance": -1}` was read as a pydantic dataclass that wants a balance of at least 0. That
raised pydantic's `ValidationError`, where a model raises `WrongType`.

**Cause.** Python caught only `TypeError` when it made a dataclass, and only `ValueError` when it made a model.

**Fix.** Both kinds of pydantic record are made in one function, which turns either error into `WrongType`.

**Test.** `test_an_invalid_pydantic_dataclass_is_a_wrong_type` in `python/tests/test_codecs.py`.
