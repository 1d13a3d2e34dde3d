# Python ignored some types

**How it showed.** With `of=Tagged[Decimal]` or a `TypedDict`, a price came back as text, and twice
it was `"19.9019.90"`. A `Counter[Colour]` came back with text keys, so one increment stored a key
twice.

**The cause.** Reading returned the stored form for any type that it did not know, and never
replaced a type variable.

**The fix.** Type variables are replaced, also through base classes and aliases. `TypedDict`,
`Literal`, `Final`, `bytearray` and subclasses of the plain types are honoured. The default is
reversed: a class that cannot be made, or a type that is only a name in quotes, is `WrongType`. A
type that has no hash, such as `Annotated[X, []]`, raised `TypeError` in a cache, and now skips it.

**The cost.** Programs that named such a class and relied on getting the stored form now get an
error. A `defaultdict` comes back with no factory, since none is stored.

**The test.** `test_a_value_is_read_as_the_type_that_is_named` and
`test_a_type_that_cannot_be_made_is_refused`, in `python/tests/test_values.py`.
