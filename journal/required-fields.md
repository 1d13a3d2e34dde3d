# Required fields

## The problem

An index sorts what is stored, but a program sees what its type reads. The two differ where a record lacks a field that has a default
([the bug](bugs/index-missed-defaulted-records.md)). The rule is now that an index answers as a filter of the typed records would, or else the record is refused.

## The options

Only the last was built, so the others have no numbers.

| option | why, or why not |
| --- | --- |
| Store the default, and index a missing field as that | It refuses nothing. But a worker of 0.5 would derive other entries and spoil the trees, and a default may come from a factory. |
| Have each typed range look for records that lack the field | It would cover untyped declarations too. But each range would conflict with writes under nil, and a field that is not the index's first needs a whole scan. |
| Check only as the index is built | The program's older release goes on storing records without the field. |
| Require every field that is not optional | It is the simplest rule, but it rebuilds nearly every typed index once. A record that lacks a field with no default is already an error when it is read. |
| **Require a field whose default is not nil** | It refuses only the records that would give a wrong answer. |

## Where it is stored

A client of 0.5 refuses a layout that has one more item, and must keep working through an upgrade. It does pass over a number field that no index has.
So a required field was first in that list, behind a prefix. But [0.5's `alter` prunes the list](bugs/old-alter-erased-required-fields.md).
Required fields are now in the stored name of the keys' order, which 0.5 copies and never looks up. Dumps and backups carry it with no change.

A worker of 0.5 was run against such a map. It read and wrote it, and stored a record without the field. So the check is only on new records and in an alteration's two passes,
and a record that slipped in can still be replaced, removed or restored. `--rebuild-index` names it.

## What a Rust type shows

`serde` tells neither defaults nor the fields of a flattened struct. An earlier attempt gave the struct a map of one field, and concluded that an unknown field cannot be told from an inner struct's.
That holds for one read. `value/sample.rs` reads until it has a value: it adds each field that is reported missing, and tries likely values for each.

- A field that was never reported missing, and is not nil in the sample, has a default.
- A field that, once given, is only in a flattened map or nowhere, is not the struct's.
- A flattened enum or `Option` has values with other fields. It shows by an unknown variant, or by an error that the type ignores, and the sample then proves nothing.
- An enum whose tag is among its fields is sampled once for each variant. As in a Python union, a field is required only if every variant has it.
- With no sample, the struct's own field counts as defaulted if it rejects nil. That may require a field without need, but only of records that the type could not read.

## What it costs

These are CPU times of a development build on a busy machine.

| | no required field | one |
| --- | --- | --- |
| Python's `load` of 20,000 records, for each record, in four alternate runs | 35 to 40 µs | 34 to 36 µs |

The check of a write is in the library that all clients share. Sampling a Rust struct of 13 fields takes at most 0.3 ms for each declared field, as a map is made or altered.
It runs the type's own `Deserialize` on made-up values, and catches a panic.
