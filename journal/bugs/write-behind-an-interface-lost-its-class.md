# A write behind an interface lost its class

**Who found it.** An outside test of the clients, in Java. Its fixer found the same in Go.

**How it showed.** A `TVar<Event>` of a sealed interface stored `Refunded(5)` just as it stored `Paid(5)`, and could read neither.

**The cause.** `Handle.fits` accepted any supertype and looked only at the outermost value. Queues, bags and maps did not call it. Go turned each value into an `any` before it encoded it, and so never saw its declared type.

**The fix.** Every write hands its encoder the type that the handle reads, and the encoder refuses, at any depth, what the decoder could not make. That covers a Java collection that is declared
as a `TreeSet`, and a Go `TextMarshaler` with no `UnmarshalText`. Java now reads `ArrayList` and `HashSet` instead of refusing to write them. To decode every write, as Rust and Python do, would also have made a hold
for each handle and run each constructor again, and a walk beside the type gives the same answer for free.

Java's `tx.var(value)` cannot see its type, so [`as` checks the first value](java-first-value-lost-its-class.md). [A map's keys](keys-behind-an-interface-were-refused.md) have a rule of their own.

**What it cost.** A program that only wrote such values must use a handle of `Object` or `any`. [The times](../comparing-in-go-and-java.md) include the check.

**The tests.** `aWriteThatItsHandleCouldNotReadBackIsRefused` in Java's `TypesTest`, and the test of that name in Go's `decode_test.go`.
