# Equal keys missed each other

**How it showed.** TypeScript missed the key 0 with -0. Java missed Python's sets and instants. The
same held for 2.0 and 2, for floats of 32 bits, for decimals with trailing zeros, and for a Rust
`HashSet`.

**The cause.** Each client chose the order of its sets and the spelling of its times. The shared
library could not, since it saw only arrays and text.

**The fix.** A client marks the sets, times and decimals in a key, and the library alone decides
[their form](../../docs/values.md#keys). Rust's own keys are marked by a serializer that looks at the
names of their types. Without its marks a key is exactly what the client sent before, so the library
also looks where earlier versions put it, in a spread map too. We did not respell all text that
looks like a time, since that would merge distinct strings. For the same reason only a type's whole
name counts, so the text of a `DeweyDecimal` is left alone.

**The cost.** Every key is converted three times, and one whose forms differ reads up to three
cells, and perhaps a second part of a spread map. This was not measured. An instant or decimal is
listed in its canonical form. Older clients do not find the new entries of such keys.

**The test.** The four cases on "one key" in `clients/conformance/cases/values.yaml`, and
`crates/tessel/tests/library/keys.rs`.
