# Rust read values as others

**Who found it.** An outside test of the Rust client.

**How it showed.** Python's `IntEnum` 1 was read as the second variant, and -5 as a huge `u128`. An `i128` field rewrote an
integer as bytes. An address in a tagged enum could not be read back.

**The cause.** `serde` takes a number for a variant's position, and `rmp_serde` casts. `serde`'s buffers ask for the text of an
address.

**The fix.** A variant or field is read only from its name, and a wide integer is checked. Every write is decoded again. If that
fails, it is tried with its addresses as text, and otherwise refused.

**What it cost.** A write is also decoded and encoded once more; that was not timed. A written type needs `Deserialize`, so
`tx.var(&value)` no longer compiles.

**The tests.** `values.rs` and `orders.rs`.
