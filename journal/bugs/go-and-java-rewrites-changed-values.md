# Rewrites in Go and Java changed what the program had not touched

**Who found it.** Outside tests of the clients found three cases in Go. The shared table of stored values, and reading the decoders, found the others.

**How it showed.** In Go, a struct with `MarshalText` read a record and wrote text in its place. A field whose name was bytes or nil was renamed. A struct that was read inside one struct lost its newer fields inside another.
An `UnmarshalText` could change a value, and an `Entry` read a list and wrote a map. In Java, an `Instant` dropped a time's offset, and a constructor could change a field.

**The cause.** Each decoder knew two kinds of loss, a skipped field and a rounded float, and let all others through. Go allowed the move between embeddings [on purpose](unknown-fields-after-a-move.md).

**The fix.** Each client encodes again what it has decoded, and [the native library compares the two](../comparing-in-go-and-java.md). The detectors are gone. A loss in a Go struct also marks each struct that it embeds.
Go reads a struct only from a map whose keys are text.

**What it cost.** That page has the times. Go's types that embed one base are all refused once one of them has a loss. A Java record with an `Instant` is refused once it has read an offset.

**The tests.** Go's `stored_values_test.go` and Java's `StoredValuesTest`.
