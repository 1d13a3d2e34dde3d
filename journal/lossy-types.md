# Refusing every write of a type that has met a loss

[Release 0.6](one-comparison.md) keeps this rule, and finds the losses in another way.

## The problem

[Release 0.4](unknown-fields.md) remembered each *record* that a process had read without a field. That left three bugs.

- A Go program popped a job, added one to its count, and pushed it in a later transaction. The job lost a newer program's field, since a
  changed record had another digest and its new place had nothing to compare with. Rust, Java and pydantic models did the same.
- A 32-bit field turned a stored 0.1 into 0.10000000149011612 in any rewrite. That was not counted as a loss at all.
- A new record that happened to equal a remembered one was refused.

No memory of records can mend the first. A changed copy and a new record give the library the same calls and the same values.

## The options

| option | result |
| --- | --- |
| Keep the digests, and add cases | Each earlier case had bred another, and this one has no signal to go by. |
| Refuse the read | It remembers nothing. But a deferred take would remove each newer item and then fail, and an older program could not even look. |
| Go by a record's identity, where the language has one | Java did that. Its records are immutable, so every change makes a new object. |
| **Refuse the type for the rest of the process** | Chosen. We had rejected it for 0.4, because an older worker that has met a newer job can then make none of its own. |

We had weighed that price wrongly. The refusal is loud, names its remedy, and never comes to a type with a place for unknown fields. The loss was silent.
So the READMEs and the examples now give every record that place. The programs that only measure speed do not, so that their numbers stay comparable.

The change deleted the digests, a Bloom filter of 32 MiB, the reads before writes, the memory of each attempt, and Rust's second decoding to learn which types are structs.
`3eb9b55d` last had them. An insert or a load still reads the record that it replaces, since it fetches that anyway.

## What counts as one type

- **Rounding** marks the innermost record. To mark the 32-bit float itself would be simpler, but one rounded weight would then stop every other type that has
  such a float. The floats that are in no record do share one mark, since a list of them has no type that survives a copy.
- **A Rust enum** is one type. Release 0.4 let another variant be written elsewhere, but `Open { count }` becomes `Shipped { count }` in just the kind of
  later transaction that this rule is for.
- **A flattened Rust struct** has no name, and is known by its fields. Once that guess lasted for the whole process, it would also have refused the repaired type,
  which has the same fields and a flattened map. An empty map leaves no trace in an encoding. So before such a refusal the value is decoded with one more field, and is
  accepted if that field comes back. A lossy struct that is flattened into a type with such a place therefore counts as converted, and is not refused.
- **A Python dataclass** keeps its unknown fields, so the rule never meets it. It keeps its read before a write, because `Stock(count=old.count + 1)` is common
  in Python, and that read refuses it in place.
- **TypeScript** reads every field, and has only floats of 64 bits. It needed no change.

## Where the comparison lives

We wanted one comparison below the C ABI. It would need the client to encode each value that it has read, and to send that down. A `Modify` in Go is one
decoding, one encoding and two crossings, so a read would cost about as much as a whole `Modify` does. Go and Java find a loss for nothing as they decode, at the
branch that skips a field or narrows a float. So each keeps a mark on its own description of the type, and only the refusal and `drop_unknown_fields` are below the ABI.
The compared encodings stay in Rust, where `serde` hides its buffers.

## What it costs

These are microseconds of CPU for one `Modify` in Go, in five alternating runs on a very busy machine. Both sides used the same native library, from the tests' build.

| value | 0.4 | now | allocations, 0.4 | now |
| --- | --- | --- | ---: | ---: |
| a record of five fields | 9.7, 12.9, 13.2, 13.0, 13.4 | 11.6, 12.0, 10.1, 13.2, 11.3 | 18 | 14 |
| a list of 100 of them | 510, 548, 481, 573, 521 | 411, 452, 464, 494, 451 | 1,012 | 1,008 |

The gain comes with [the deletion of Go's remembered forms](bugs/go-rewrites-nil.md), and the two were not timed apart. Rust, Java and Python were not timed.
Rust's ordinary read gained one comparison for each float, and its insert makes two fewer allocations.

## Tests

`crates/tessel/tests/losses`, `unknown_test.go`, `ValuesTest.java`, `test_codecs.py`, and in `clients/conformance`, `cases/records.yaml` and `test_generated.py`.
A loss lasts for its process, so each of these needs a type or a process of its own. Otherwise an earlier test's loss would make it pass.
