# A counter field outgrew its type

**Who found it.** An outside test of the core.

**How it showed.** `add` took a `u8` field past 255, and its record was then `WrongType`.

**The cause.** Hosts count in 64 bits, and `add` did not look at the record's type.

**The fix.** Rust, Go and Java give the type's limit. The commit has the host check that the count is low enough, by escrow, as
for a bounded bag.

Rust at first missed a field in an enum or a flattened struct, which `serde` decodes from a buffer. Its type may also differ between
variants. So `add` now reads such a record, and tries to decode it with the count at the end of each type of integer.

An outside test found that Java missed a generic field, and the `Optional` of an `addLater`. One function now gives both limits.

A program with a wider type can still store a count that a narrower one cannot read. So it can by any write of any field. Nothing stored names
a type, and the narrower program gets `WrongType` and no wrong number, so that is not counted as a bug.

**What it cost.** A commit that adds to a narrow field has an upper bound in its condition. For an enum or a flattened struct, `add` takes one
more round trip, whatever the field's width.

**The tests.** `a_counter_field_stays_within_its_type`, and its namesakes in Go and Java. `so_does_one_in_an_enum_or_a_flattened_struct` follows it.
