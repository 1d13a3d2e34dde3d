# Go refused a change that wrote a variable which another goroutine was modifying

**How it showed.** Twenty goroutines of one body each modified a variable of their own, and each change
also modified a shared total. The call failed with `ErrMisuse`, though no goroutine was stuck.

**Cause.** The [fix for concurrent calls of `Modify`](concurrent-modify.md) let no change wait,
since it could not tell whether the `Modify` in its way was its own.

**Fix.** A change waits like any other writer. The attempt counts the running calls of `Modify`, and
those whose changes are waiting. It is refused only when all are waiting, which is a deadlock: a change
has written its own variable, or two have written each other's.

**Cost.** None remains, since each variable [has a line of its own](go-writers-wake-each-other.md) again.

**Tests.** `TestAChangeMayWriteAVariableThatAnotherGoroutineIsModifying` and the four after it, in
`clients/go/tessel_test.go`.
