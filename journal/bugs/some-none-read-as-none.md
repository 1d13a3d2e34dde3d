# `Some(None)` was read back as `None`

**How it showed.** A Rust program wrote `Some(None)` to a `TVar<Option<Option<u8>>>`, and read
`None`. So did `Some(())`. As keys of a map, the two were one. Java did the same with
`Optional.of(Optional.empty())`, and Go with a pointer to a nil pointer.

**The cause.** MessagePack has no form for "present". A `Some` is stored as what it holds, and `None`
as nil, so a `Some` that holds a nil is stored as `None` is.

**The fix.** Such a value is refused when it is written. In Rust, every value now passes through the
serializer that marks keys, which knows when a nil is all that a `Some` holds, even through newtypes.
Giving it a form of its own would have made a value that the other languages could not read.

**The cost.** A program that stored such a value gets an error, and needs an enum of its own. That
includes one that told the two apart by leaving out the field for `None`. The serializer's cost for
other values was not measured.

**The test.** `a_some_that_would_be_read_as_none_is_refused_in_a_value_and_in_a_key`, in
`crates/tessel/tests/library/keys.rs`, and a test in each of the Go and Java clients.
