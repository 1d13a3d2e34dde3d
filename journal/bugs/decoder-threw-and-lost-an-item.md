# A type's own code lost a taken item, in Go and Java

**Who found it.** An outside test of the clients.

**How it showed.** A Java record's `hashCode` threw as a set was decoded, or a Go `UnmarshalText` panicked. A deferred take then gave the bare failure, after its commit.
A pop whose failure was caught removed its item. Every claim of such a job was undone, so the job blocked its queue.

**The cause.** The code that undoes a take, or keeps its item, ran only for the client's own errors.

**The fix.** The one function through which every reply is decoded turns any failure into `WrongType`: `Decoder.whole` in Java, `exchange.read` in Go, and `readReply` in TypeScript.
TypeScript runs no code of the program's there, but had the same gap for a failure of its own.

**What it cost.** Go's error has the panic's value, but not its stack.

**The tests.** `whateverADecoderThrowsLosesNoItem` in Java, `TestAPanicInADecoderLosesNoItem` in Go, and the last test of TypeScript's `stored-values.test.ts`.
