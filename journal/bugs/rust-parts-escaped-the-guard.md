# A Rust newtype or flattened struct escaped the guard

**Who found it.** An outside test of [the comparison](gaps-in-the-comparison.md).

**How it showed.** `Tags(BTreeSet<String>)` merged a repeat inside an `Order`, and was then stored inside a `Done`. A struct that had lost a field was stored in a flattened field,
while it skipped an empty `String`. A new test showed the reverse too: the struct skipped a field as it was read there, and had it when it was written alone.

**The causes.** A loss barred only the record around it, and any enum or text in its place. And a flattened struct is known only by its fields, of which `serde` does not report the skipped ones.

**The fix.** The encoder notes the program's own types in each field, and a loss bars those of its field. Where a struct with a flattened field lacks some fields of a barred one, or the reverse,
it is read once more with those fields added. If it then flattens them all, the two count as one struct. A decoder is still never given a record with a field missing.

**What it cost.** A read or write does no more until the process has met a loss. From then on it keeps one value for each barred type, and decodes once more for each pair of forms.
A newtype is barred even if it only shares a field with the loss, as the items of a set do.

These are milliseconds of the calling thread's CPU time, for 100 reads or writes of 1,000 records of five fields. Each is the least of five runs on a busy machine, with the library in the tests' profile.

| | before | now |
| --- | --- | --- |
| reads | 38 | 36 |
| writes | 62 | 64 |
| writes, with a place for unknown fields | 455 | 487 |
| writes, once another type is barred | 202 | 212 |
| the same, with a place | 971 | 1,076 |

Runs of one side differed by up to two thirds, so only the last row shows a difference.

**The tests.** `a_changed_part_that_is_no_record_does_not_leave_its_struct`, `a_part_that_has_lost_nothing_may_leave_its_struct` and `a_struct_that_skips_a_field_only_while_it_is_flattened_stays_barred`.
