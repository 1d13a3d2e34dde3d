# An index missed the records that were read with a default

**Who found it.** An outside test that changed a record's type as a user would.

**How it showed.** A release added `region: str = "eu"`, and indexed it. One transaction read 100 records in "eu", and the index found none of them.

**The cause.** An index sorts what is stored, and took the missing field for nil. Only the program's type knew the default. Rust's defaults had the same effect.
So had a Go slice, since a missing one is read as a nil slice, which as a bound is an empty one. Java and TypeScript read a missing field only as absent.

**The fix.** A typed declaration makes such a field [required](../required-fields.md). Both passes of an alteration, and every later write, refuse a record that lacks it.

A tester then found that an alteration which replaced a field's only index ended the requirement, since it counted only the indexes that stayed. It now counts the added ones too,
as `a_field_stays_required_as_its_only_index_is_replaced` shows.

A Rust enum showed no default at first. One whose tag is among its fields now does, as `an_enum_shows_the_defaults_of_the_fields_that_all_its_variants_have` shows.

**What it cost.** An older release of a program, which does not know the field, can no longer write to the map once the index is there. See the design for the times.

**What is left.** An index that was declared with no type, or with a mixed union or enum, [knows no default](../what-the-guard-cannot-see.md#defaults-that-no-declaration-shows). Workers of 0.5 do not refuse a record.

**The tests** are `tests/library/indexes.rs`, `test_indexes.py`, `indexes_test.go` and `IndexesTest.java`. Each compares indexes with the sorted records.
