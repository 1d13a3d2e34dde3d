# Finding what a read has lost

## The problem

An older program reads a record that a newer one has stored, and its type lacks a field. [The first
fix](bugs/unknown-fields-dropped.md) refused a write of that record in the same attempt. Small programs showed what was left.

- Rust, Go and Java dropped the field if a later transaction wrote the record back.
- Rust dropped it even within one attempt, from a type that is decoded by hand, or a flattened one that moved.
- Rust [rounded 2⁵³ + 1](bugs/integer-rounded-to-a-float.md) in an enum or a flattened struct.
- Rust refused two writes that lost nothing, since it knew a record by its fields' names and not by its type.

No host, and nothing below the C ABI, can find the loss, since those cannot tell a dropped field from a key that was deleted.
Only the read can. Other libraries that were tried or read do no better. Temporal's converters drop such fields and round that
integer. protobuf and SQLAlchemy keep the fields, since they own the record's class. Go's `database/sql` refuses extra columns.

## What to refuse

This was the design of release 0.4. [A plainer rule](lossy-types.md) has replaced it.

| option | result |
| --- | --- |
| Refuse the read, unless the body has opted in | A prototype ended every case, and remembered nothing. But an older program could no longer even look at a newer record, so each rolling deploy would fail. |
| Refuse the type for the rest of the process | An older producer that has once looked at a newer job could make none of its own. |
| Read before every write of a record | Writes that never conflicted would, in programs that have no unknown fields. |
| **Let the read succeed, and remember it** | Chosen. A program pays only once it has lost a field. |

The process remembers the type, and a digest of the record. A later write of that type reads its target, and is refused if that has
unknown fields. A write of an equal record is refused anywhere. The memory and the refusals are written once, in
`unknown/memory.rs`. Go and Java only report their records, since only they know a type's fields.

Rust's `write` cannot wait, and the first fix took that to mean that it could not read. But the read can come after the body has
returned, with one round for all such writes. A write that an abandoned branch has undone is left out.

**The price.** The records of Rust and Go are plain values, so a new one that happens to equal a remembered one is refused too, as is a
`modify` that arrives at it. That is likely for a record with few possible values, such as a lone count. The error says so, and
`drop_unknown_fields` allows the write. At first even a record that had just been read whole could not be written back, if an equal one had ever lost
a field. So a whole read now clears the digest. To exempt each write whose target the attempt has read was rejected, since it would
let a remembered record be pushed onto a list. Java first went by equality too, and two of its own tests were refused. Its digest now
includes the object's identity, so it has none of these false refusals.

**What no design can refuse.** A later transaction may change the record and store it in a new place. The library is then given the same
calls, with the same values, as by a program that looks at a newer record and later makes one of its own. The second must work. The
original keeps its fields, unless the program has taken or removed it.

## How Rust finds the loss

`serde` decodes a tagged enum or a flattened struct from a buffer of its own, where no deserializer can look. So the decoded value is
encoded again, and compared with the stored one. That needs `Serialize` on each type that is read, which breaks programs. It broke one
of this project's own examples, and two generic helpers in its tests. These were the ways to avoid the bound.

| option | why not |
| --- | --- |
| Decode altered copies, and count the errors, as the first fix did | It cannot see a decoder that is written by hand. Its form for rounding [was built, and failed](bugs/integer-rounded-to-a-float.md). |
| Compare at the write, which has `Serialize` | The read would still give a rounded number. It needs unsafe code to pass a value between the two, and must keep all that was read until a write comes. |
| A second `read` for types without `Serialize`, which method lookup falls back on | Old programs would compile. But a generic helper would silently get the unchecked one, for every type. |

None of those was built again. The compiler finds each place that needs the bound, and the remedy is one word. A wrong number is found by no one.

A plain comparison, as in the prototype, refuses correct programs: a field under an alias, a default that is left out, a decoder
that renames. So a field that is not written again counts as lost only if the type notices neither a repeat of it nor its absence. A decoder
that panics at the absence has noticed. The serializer gives each map the name of the Rust type that wrote it, and of its variant. An
untagged enum, or a flattened one with no tag, does not name its variants, so they count as one type.

The plan was to delete `exact.rs`, which checks floats as they are decoded. It stays for two reasons. A comparison cannot see
a float that a type reads and never writes. And that wrapper sees whether a type has skipped or buffered anything, so an ordinary
struct needs no comparison at all. The Rust code has grown from 705 lines to 844, with the memory that Go and Java now share. I had expected it to shrink.

## Wrappers

To know a record by the name of its Rust type had faults of its own, which other programs then showed.

- `serde` passes through a transparent type, and through a variant that holds one struct, so the record got the wrapper's name. A
  `Pick` that was taken out of `Job::Open(Pick)` and queued elsewhere lost its field. The name that `serde` gives the struct does pass
  through. So a record of that name is refused too, if either is wrapped, and equal records are known by that name.
- Any bare `str` was taken for a tag, but an encoder that is written by hand may give one for any text. To change the text then hid
  the loss, and a list of 1,000 such records was decoded 2,001 times. A type that is decoded as a struct now has no tag, and one
  read asks about at most 64 kinds apart.
- Only a handle's own type was checked, or cleared a digest. So an `Order` could not be written back once any equal part had lost a
  field elsewhere. Now each read in a process that has met a loss lists its records' types, at the cost of one more encoding.

[A later fix](bugs/unknown-fields-after-a-move.md) refuses the following moves too. A flattened struct gives its fields to the outer map with no name. To store it elsewhere makes the same calls as to store
another type with some of those fields, which must work. So that is not refused. Go can see an embedded struct, but many types may
embed one, and to refuse them all would stop a program that reads a newer order and makes an invoice.

## What it costs

These are nanoseconds for one operation on a value that the attempt has already fetched, in a release build. Each is the median of
101 runs, alternating with `0be3218e` in one process, on a busy machine. The record has five fields.

| value | read, before | now | write, before | now | `modify`, before | now |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| a record | 449 | 467 | 1,126 | 469 | 2,485 | 1,331 |
| a list of 1,000 | 248,000 | 246,000 | 446,000 | 156,000 | 939,000 | 415,000 |
| a tagged enum | 561 | 793 | 1,387 | 510 | 3,258 | 1,563 |
| a record with a `HashMap` of eight | 927 | 1,350 | 1,674 | 631 | 3,979 | 2,156 |
| a record that loses a field | 479 | 6,989 | | | | |
| a whole record of that type, afterwards | 470 | 1,995 | 1,129 | 1,763 | 2,194 | 3,875 |

A write is cheaper because the first fix decoded again all that the attempt had read. A read of a type that needs the comparison is
dearer by one encoding. The last rows are paid only by a process that has met a newer record.

A `modify` of that record in Go took 6.1, 6.2 and 8.4 µs before, and 6.1, 8.3 and 6.1 µs now. In Java it took 5.8, 5.6 and 8.0 µs
before, and 5.7, 5.7 and 5.6 µs now. Those are the best batches of three alternating runs, with the tests' build of the native library.

## Tests

`tests/losses` in the library's tests, and `cases/records.yaml` and `test_generated.py` in `clients/conformance`.
