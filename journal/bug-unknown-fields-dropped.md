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

**What it cost.** An older program can no longer change a newer record, or write another of its type in the same
attempt, until its type has a place for unknown fields. In Rust, on a busy machine, a cached read of a record of five
fields went from about 0.5 to 0.6 µs, and its `modify` from 1.4 to 2.5 µs. For a list of 1,000, `modify` went from 0.45 to 0.9 ms.

**What remains.** A write by a transaction that has not read the record replaces it whole, even if an earlier one read it.
Refusing that would need every write to read first, and so to conflict. Rust also misses a record of over 1,024 fields,
one none of whose stored fields it knows, one whose hand-written `Deserialize` takes a field twice, one that moves to
another variable and also gains or loses an optional field, and one beside a newer type's record with the same fields.

**The tests.** `clients/conformance/cases/records.yaml`; `unknown_fields.rs` in the library's tests, which has the
expected failure; and `test_a_pydantic_model_cannot_drop_the_fields_that_it_lacks`.
