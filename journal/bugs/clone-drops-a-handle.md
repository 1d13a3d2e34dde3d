# Cloning a value turned its handles into plain data

**How it showed.** A TypeScript body copied a record with `structuredClone`, changed a field and
wrote it back. The record's counter had become `{kind: "counter"}`, so the commit overwrote the only
reference. A copy through JSON did the same, in Go too.

**Cause.** A handle's reference is in private fields, which those copies skip without an error.

**Fix.** They are refused. A TypeScript handle has a function among its own properties, which
`structuredClone` throws on, and which cannot be stored if the handle is spread. `toJSON` throws,
and Go's `MarshalJSON` fails.

**Cost.** A program that logs a value with handles as JSON now gets an error, and must log their
ids.

**Tests.** "a copy that would lose a handle's reference is refused" in `client.test.ts`, and
`clients/go/handle_test.go`.
