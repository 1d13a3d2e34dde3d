# An older program dropped a record's newer fields

**How it showed.** A newer program stored `{count, parts, note}`. An older one in Rust, Go or Java, or with a
pydantic model, raised the count. It got no error, and `note` was gone. So it went with a job that was moved between bags.

**The cause.** Their decoders skip a field that the type lacks, and nothing remembered that at the write.

**The fix.** The attempt remembers it. Reading still works, as an upgrade needs, but writing that record anywhere
is `Misuse` unless the body has called `drop_unknown_fields`. Keeping the fields would be kinder, but a struct has
no place for them, and to merge them into the next write would give them to an unrelated record. Only a decoder
knows a type's fields, so this cannot be below the ABI. Go, Java and Python note the type. `serde` hides what it
skips in a tagged enum or a flattened struct, but refuses a known field that comes twice. So Rust keeps each value
that it has decoded, and at a write that lacks some of its keys, decodes copies with entries repeated (`unknown.rs`).
A plain struct can be seen to skip a field, so Rust also notes its name, and refuses it wherever it is written. A pydantic
model carries a mark that its copies inherit, so it is refused in later transactions too.

**What the fix first broke.** It refused correct programs. In Rust, an untagged enum or a flattened enum or `Option` overlooks a
repeated field that it knows, so the copies are now decoded by a wrapper that counts even the errors that a type recovers from
(`watching.rs`). Go, Java and Python noted a type that did not fit, and Python each member of a union that it tried, and computed
fields. Rust also took 16 s to drop 5,000 records that each had other keys, so a write now examines a bounded number.

**What it cost.** An older program can no longer change a newer record, or write another of its type in the same
attempt, until its type has a place for unknown fields. In Rust, on a busy machine, a cached read of a record of five
fields went from about 0.5 to 0.6 µs, and its `modify` from 1.4 to 2.5 µs. For a list of 1,000, `modify` went from 0.45 to 0.9 ms.
That was before an attempt that writes a record came to decode once more each value that it has read. With that, the two
writes of a transfer between records of five fields take 4 to 6 µs, or 1.4 to 2.2 µs if `drop_unknown_fields` turns the check off.
That is 3 to 5% of the whole transaction, on an embedded node whose folder is in memory.

Rust also refuses a few writes that would lose nothing, and `drop_unknown_fields` allows them. One is a record of any type that has
just the fields which the attempt has read out of a larger record. That cannot be told from a type that is read through another, as with
`#[serde(try_from)]`. The other is of a type that writes a field which it never reads, if the new value leaves that field out.

**What remains.** In Rust, Go and Java, a write by a transaction that has not read the record replaces it whole, even if an
earlier one read it. Their records are plain values with no room for a mark, and a changed one is a new one. So a program
that writes back what it read makes exactly the same calls as one that resets the variable on purpose, and no library can
refuse only the first. These are the ways to refuse both:

| way | why not |
| --- | --- |
| Read before every write of a record | Writes that never conflicted would, and a write could no longer replace a value of another type. A job that moves to a bag has nothing to read. |
| Remember the type for as long as the connection lasts | One look at a newer job would stop an older producer from ever making one of its own. |
| Remember the variable and the type | That grows with all that was ever read, goes stale, and misses a record that moves. |
| Refuse the read | Older programs could not read during an upgrade, which they are promised. `deny_unknown_fields` does this for those who want it. |

Within a transaction, Rust misses a type whose hand-written `Deserialize` takes in the whole map and then discards some of it,
since that looks like any reader of a map. An enum or a struct with flattened parts is known only by its stored fields. So it
is missed if it has over 1,024, if it knows none of them, if it moves to another variable and also gains or loses an optional
field, or if it is beside a newer type's record with the same fields. In a large value it may be missed if the write also
removes records of over 32 other sets of fields.

**The tests.** `clients/conformance/cases/records.yaml`; `unknown_fields.rs` in the library's tests, which has Rust's
expected failures; `clients/conformance/test_records.py`, which has that of Go and Java; and
`test_a_pydantic_model_cannot_drop_the_fields_that_it_lacks`.
