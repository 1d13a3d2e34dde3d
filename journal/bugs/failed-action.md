# An after-commit action's failure looked like a failed body

**How it showed.** An action threw an `Error` in Java, or panicked in Go or Rust. That left
`atomically` just as a failure of the body does, so a caller would pay again.

**Cause.** Java caught only `RuntimeException`, and Go and Rust caught nothing. TypeScript could
fail while it formatted the error, and the call then never ended.

**Fix.** Every client logs whatever an action raises, runs the other actions, and returns the
result. That holds even if the error throws when it is printed.

**Cost.** A panic in an action no longer stops the program, so an assertion there does not fail a
test.

**Test.** "an action that fails after the commit fails neither the call nor the next action" in
`clients/conformance/cases/attempts.yaml`.
