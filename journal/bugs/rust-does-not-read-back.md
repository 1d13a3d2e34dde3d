# Rust read values as others

**Who found it.** An outside test of the Rust client.

**How it showed.** Python's `IntEnum` 1 was read as the second variant, and -5 as a huge `u128`. An `i128` field rewrote an
integer as bytes. An address in a tagged enum could not be read back.

**The cause.** `serde` takes a number for a variant's position, and `rmp_serde` casts. `serde`'s buffers ask for the text of an
address.

**The fix.** A variant or field is read only from its name, and a wide integer is checked. Every write is decoded again. If that
fails, it is tried with its addresses as text, and otherwise refused.

**Keys.** A later outside test stored such an address in a map's key, and every typed listing of that map then failed. A key cannot be read back, since it needs no `Deserialize`, and to
store it as text would hide the entries that exist. So the reader gives way: if it fails for an address, it tries again with as few addresses as text as will do (`value/addresses.rs`).
That also reads such values of release 0.3. It may miss a value with over eight addresses, of which only some are in such an enum.
The test is `a_key_with_an_address_in_a_tagged_enum_is_listed_and_finds_its_entry`.

**What it cost.** A write is also decoded and encoded once more; that was not timed. A written type needs `Deserialize`, so
`tx.var(&value)` no longer compiles.

**The tests.** `values.rs` and `orders.rs`.
