# A Rust struct with a place for unknown fields accepted a misspelt index

**Who found it.** An outside test of the known issues.

**How it showed.** An index on `expirse` was accepted and found nothing, though a plain struct refuses it.

**The cause.** `serde` lists a struct's fields only if none is flattened.

**The fix.** The library [makes a sample](../required-fields.md#what-a-rust-type-shows) of the struct, with and without the field. If the entry only ends in a flattened map, or nowhere, the declaration is refused.

**What it cost.** An index on an entry of a flattened map must be declared through an untyped handle. A struct of which no sample can be made is not checked.

**The tests** are `a_struct_with_a_place_for_unknown_fields_refuses_a_misspelt_one`, and those in `typed_fields.rs`.
