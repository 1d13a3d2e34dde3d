# An integer was rounded when it was read as a float

**How it showed.** A variable held 9007199254740993, which is 2⁵³ + 1. Rust, Go and Java read it as a
float with no error, and got 9007199254740992. So did a pydantic model and a subclass of `float` in
Python. A 32-bit float did the same above 2²⁴, and Rust read 1e300 as an infinite `f32`. To write the
record back then changed the number. TypeScript reads a `bigint`, and Python's plain `float` leaves an
integer as it is.

**Cause.** Each reader took any integer in place of a float, since TypeScript writes 2.0 as 2.

**Fix.** An integer is read as a float only if that is exact, and is otherwise `WrongType`. Rust wraps
its deserializer to check that (`exact.rs`). Python compares what a class has made with what was stored.

**Cost.** A program that relied on the rounding must read an integer. Python walks each pydantic model
that it has read. The time was not measured.

**What the fix first missed.** Python did not look at a model's `complex` fields, its typed extra
fields, or a dataclass that pydantic had made inside it. It now compares those too, and stops at a record that refers to itself.

**What the fix first broke.** Pydantic does not validate a default, so a model or pydantic dataclass with
`limit: float = sys.maxsize` stores an integer, which it then refused to read. Now such a field gets the
integer back, if that is just its `default` and the other numbers and strings are as they were stored.
A first repair made the record a second time without the field, which
applied its validators twice (`test_a_validator_is_not_applied_twice_for_the_sake_of_a_default`).
It then still refused an integer from a `default_factory`, in a `RootModel`, in a list or dict that is a default, or in a
part that pydantic validates again. All those are now read. A factory such as `time.time_ns` cannot be asked what it gave,
so a field with a factory gets any integer back. Any other such integer is refused when it is read, even if the program
assigned it to the field itself, and so is one in a record that pydantic makes anew for a set. The error says to use
`int` or `int | float`.

The comparison had also skipped the records in a set, where an integer was still rounded. It now counts the integers in a
set before and after.

**What stayed open longest.** For a tagged or untagged enum, or a flattened struct, `serde` first copies the value
into a buffer of its own, and makes the float from that. No deserializer of ours sees which type was
wanted. To refuse every large integer there would refuse correct `u64` fields. So would decoding again with a float in
the integer's place, for an untagged enum of an integer and a float. A type that is only read cannot be encoded again to compare.

**A fix for that was built, and failed.** It decoded the value again for each integer that a 32-bit float cannot hold, with text
in the integer's place, and read from `serde`'s complaint which type had been wanted. That refused the rounding in a tagged enum,
and let a `u64` through. It was not kept, for three reasons.

- A correct type that is made `from` a map of `Dynamic`, and unwraps an integer, panicked on the text. So a plain read of a
  valid value panicked. No other stand-in would do, since an integer draws no complaint from a float.
- A decoding stops at its first complaint, so each integer needs one of its own. A list of 1,000 tagged events, each with a time
  in seconds, took 1.1 s to read and not 3 ms, in a build without optimisation. A limit on the decodings would miss the rest.
- It still rounded in an untagged enum that tries a float before an integer, since both complain.

**The fix for those types.** Rust's reads now need `Serialize`, so such a value is
[encoded again and compared](../unknown-fields.md).

**Tests.** "An integer is read as a float only if that is exact", under that name in each of the four
languages. Rust also has `a_number_is_not_rounded_in_an_enum_or_a_flattened_struct`.
In `python/tests/test_codecs.py`, `test_nor_is_one_rounded_in_a_rarer_place` shows what
was missed, and `test_a_default_that_no_float_can_hold_is_read_as_it_was_written` what was broken.
The later repairs have `test_a_large_default_from_a_factory_or_a_root_model_is_read` and
`test_an_integer_is_not_rounded_in_a_set_of_records`.
