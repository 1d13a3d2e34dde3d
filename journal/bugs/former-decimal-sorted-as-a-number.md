# A new index sorted a text field as a number

**Who found it.** An outside test of the fix for [dropped declarations](number-declaration-was-dropped.md). Release 0.5 did not have it.

**How it showed.** A map was made with a type whose `price` was a decimal. A later type made that text, and indexed it. The index took "1.10" for "1.1", and refused "1.2.3".

**The cause.** Python, Go and Java sent a type's decimals in one list with the declared numbers, and a layout now kept that list for ever. Rust did the same once a decimal's index had been dropped.

**The fix.** The clients send the two apart, and a layout notes which numbers only a type has shown. Such a number yields to the type that gives the field its first index, if that type has the field and it is no decimal.
An alteration with no type still sorts the field by value. An existing index never changes, since another program may rightly read decimals as text.

We weighed forgetting every decimal that has no index, which is simpler. An untyped `alter` would then sort a typed map's prices as text, in silence.

**What it cost.** A layout has a few more bytes, and no read or write does more.

The first form noted the declared numbers instead. Another outside test showed that it took 0.5's declarations for inferences, so a number of 0.5's now stays one.
That test also found what is **open**: a later type whose field is `Any`, a float or a union makes text of a decimal, as in 0.5. It has an expected failure in `python/tests/test_indexes.py`.

**The tests.** `a_former_decimal_is_indexed_as_text_unless_it_was_declared_a_number`, in Rust, Python, Go and Java, and `a_number_that_the_last_release_has_declared_outlives_its_index`.
