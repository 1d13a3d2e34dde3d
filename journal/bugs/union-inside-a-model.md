# A union in a pydantic model gave another member

**How it showed.** A model with a field `Ship | Cancel` was put with a `Cancel(7)`, and taken with a
`Ship(7)`. A dataclass with that field was rightly refused.

**The cause.** The search for unions did not look inside models, so the write was not checked. The
read did notice that the value fitted both, but it passed every error on to pydantic, which takes
the first member that fits.

**The fix.** The search looks inside models, and an ambiguous value is an error there too. The same
harm needed no union: a `Cancel` that was written through a handle of `Ship` came back as a `Ship`.
So a write now checks that each record and enum in it has the class that the handle would read.

**The cost.** A write through a handle whose type has a record or an enum encodes the value twice,
and walks it once more. An instance of a subclass is refused where its base class is named.

**The test.** `test_a_union_inside_a_model_gives_back_its_member_or_is_refused` and
`test_what_would_be_read_as_another_class_is_not_written`, in `python/tests`.
