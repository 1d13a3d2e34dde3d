# A counter field outgrew its type

**Who found it.** An outside test of the core.

**How it showed.** `add` took a `u8` field past 255, and its record was then `WrongType`.

**The cause.** Hosts count in 64 bits, and `add` did not look at the record's type.

**The fix.** Rust, Go and Java give the type's limit. The commit has the host check that the count is low enough, by escrow, as
for a bounded bag.

**What it cost.** A commit that adds to a narrow field has an upper bound in its condition.

**The tests.** `a_counter_field_stays_within_its_type`, and its namesakes in Go and Java.
