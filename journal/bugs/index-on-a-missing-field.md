# An index on a field that its type lacks found nothing

**Who found it.** An outside test, which misspelt a field and also named a nested one.

**The cause.** An index takes a missing field for nil, so every record was indexed under nil. The map's type was never consulted.

**The fix.** A client that knows the record's type sends its stored names with the request that makes the map, and the library compares them with the indexes, counters and numbers.
A place for unknown fields does not count as a field. Rust learns the names from the call of `deserialize_struct`.

**What is left.** `serde` gives no names for an enum, or for a struct with a flattened field, which was [mended later](flattened-struct-hid-a-misspelt-index.md).
To refuse an insert that lacks the field was rejected, since `skip_serializing_if` does that by right. An alias counts as a name.

**The tests.** `an_index_or_a_counter_on_a_field_that_the_type_lacks_is_refused`, and its like in Python, Go and Java.
