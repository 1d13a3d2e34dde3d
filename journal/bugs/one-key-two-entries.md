# One key made two entries

**Who found it.** Outside tests of the clients.

**How it showed.** A Python map of UUIDs took a UUID's text, listed a `UUID`, and could not find it. So it went with a wrapped
decimal in Rust, and with `toISOString()` at a whole second.

**The cause.** Keys were checked against their types, but not converted. A transparent wrapper hides a type's name.

**The fix.** A key may have several spellings. A new entry gets the converted one, and the others find what is stored already.
Rust knows `rust_decimal` by the file that calls `serialize_str`. Nothing shows whether a program's own serializer gives a
decimal, so [the manual](../../docs/values.md#keys) states that limit: keys are equal if their stored forms are.
Refusing its new keys with trailing zeros was tried, and withdrawn, since it also refused a version such as `1.10`.
A trial also looked for the type's name in a backtrace. It found `Decimal` in a debug build, and not in an optimised or a stripped one,
so two builds of one program would have used different keys. Nothing else differs between `Price(Decimal)` and `Price(Version)`: each gives the
serializer the outer type's name and one call of `serialize_str`.

That was later checked. One program printed such a key's encoding, type name and `TypeId`, and was built twice, optimised and stripped, with its inner type named
`Decimal` and then `Version`. The two executables were the same, byte for byte. So no library can merge the first one's keys and keep the second one's apart.
The key's own `PartialEq` could tell, but a key need not have one.

A last trial asked the key's `Deserialize`, with a deserializer that reports the type which its visitor makes. That named a wrapped `Decimal` that has a visitor of its own.
It gave `String` for one that parses a string, by hand or through `#[serde(from)]`. The key that showed the bug has no `Deserialize` at all, and a map's operations do not ask for
one, so to require it would break programs and still not mend that one.

One `insertMany` of a time both with and without `.000` also made two entries, since each key looked only at what was stored before
the batch. Each now finds the keys before it, and TypeScript looks for both spellings whichever it is given. Through the C ABI, a
list of just one spelling was hashed with its mark (`a_key_with_one_spelling_is_that_spelling`).

**What it cost.** A key with a second spelling reads a second cell, perhaps on another host. In an ordered map that goes for every
instant at a whole second.

**The tests.** `keys.rs`, `test_declared_types.py` and `cases/ordered.yaml`.
