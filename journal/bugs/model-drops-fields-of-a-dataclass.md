# A pydantic model dropped the unknown fields of a dataclass

**How it showed.** A model's field held a dataclass, to which a newer program had added a field. An older program read the
model and wrote it back. The added field was gone, and there was no error.

**Cause.** A dataclass keeps its unknown fields in a subclass, which Python stores with them. But a model is stored by
pydantic's `model_dump`, which writes only the declared fields of a dataclass.

**Fix.** To write a model that holds such a dataclass is a `Misuse`, as it is for a nested model that lacks stored fields.
If the program's own serializer stores the dataclass, it may have added those fields itself. Then the model is marked when
it is read, and only if it would lose one.

**Cost.** An older program cannot change such a value. A nested model with `extra="allow"` has no such limit.

**Test.** `test_a_model_cannot_drop_the_unknown_fields_of_a_dataclass` in `python/tests/test_pydantic_serializers.py`.
