# An older program dropped a record's newer fields

This is the first fix. [A later rule](../unknown-fields.md) has replaced its Rust code, and closed what it left.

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

A way to allow each was built and run. Each let its write through, and also one that loses a stored field, so neither was kept.

| way | the write that then lost a field |
| --- | --- |
| If a plain struct skipped the field, refuse only a struct of that name in another variable | A move of a type with `#[serde(from)]`, which is read under one name and written under another. |
| Count a field as known if the struct tells the serializer that it has left it out | A record that is read by one struct, and written by another of the same name that has the field. Also a flattened record beside such a struct, if both were stored with the same fields. |

The second could be made safe by knowing each struct's Rust type, and which stored entry it had skipped. That needs both the decoder and the
serializer to track more, and it has not been tried. The three writes in the table are now tests in `losses/fields.rs`.

**What remains.** In Rust, Go and Java, a write by a transaction that has not read the record replaces it whole, even if an
earlier one read it. Their records are plain values with no room for a mark, and a changed one is a new one. So a program
that writes back what it read makes exactly the same calls as one that resets the variable on purpose, and no library can
refuse only the first. Four ways to refuse both were built in the Go client, and run against a node. Each refused a write back
to the same variable. Each also refused a correct program, and only one noticed a record that was put elsewhere.

| way | a record that moves | the correct program that it refused |
| --- | --- | --- |
| Read before every write of a record | is missed | One that resets a variable which it has never read. Writes that never conflicted would, too. |
| Remember the type for as long as the connection lasts | is refused | An older producer that has once looked at a newer job, and then makes one of its own. |
| Remember the variable and the type | is missed | One that writes the variable after the unknown field has been removed from it. |
| Remember the variable, and read it again before a write | is missed | One that looks at a variable, and later resets it on purpose. |

The last two also grow with all that was ever read. Rust's `write` does not wait, so it could not read. To refuse the read
would stop older programs during an upgrade, when they are promised that they can read. `deny_unknown_fields` does that for those who want it.

Within a transaction, Rust misses a type whose hand-written `Deserialize` takes in the whole map and then discards some of it,
since that looks like any reader of a map. An enum or a struct with flattened parts is known only by its stored fields. So it
is missed if it has over 1,024, if it knows none of them, if it moves to another variable and also gains or loses an optional
field, or if it is beside a newer type's record with the same fields. In a large value it may be missed if the write also
removes records of over 32 other sets of fields.

Three ways to close those gaps were built and run. Each refused the write that it was meant to, and broke a correct program.

| way | why it failed |
| --- | --- |
| In `modify`, encode what was read, and refuse if a stored key is missing | It refused a decoder that renames an old field, and a plain struct that leaves out an `Option` which was stored as nil. |
| The same, but only if decoding without that key gives the same encoding | It still refused the nil. The decoder that renames panicked, since it was given a map that no one had stored. |
| Know a flattened record in any variable by the name of its Rust type | One type has many shapes if it flattens an enum. A body that read a newer `Placed` message could not make a `Shipped` one. |

The first two could only ever cover `modify`, since `read` does not require `Serialize`, and `write` does not require `Deserialize`.

**The tests.** `clients/conformance/cases/records.yaml`, `losses/fields.rs` in the library's tests, and
`test_a_pydantic_model_cannot_drop_the_fields_that_it_lacks`.
