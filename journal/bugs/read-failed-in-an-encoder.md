# A read failed because its value could not be encoded

**Who found it.** An outside test of the clients, in Java. Its fixer found the same in Go.

**How it showed.** `get` and `pop` failed with `BAD_VALUE` for a record whose accessor throws, as `label.clone()` does for nil. In Go a `MarshalText` that panics gave `ErrWrongType`.

**The cause.** A read encodes its value again to find losses, and let the encoder's failure out.

**The fix.** Such a failure is a loss. Java bars each class of record that it decoded in the value, since the encoder has not seen those after the failure.

**What it cost.** The decoder lists those classes. Release 0.5 could write a new record of such a class, which now needs `dropUnknownFields`.

**The tests.** `anAccessorThatThrowsFailsNoReadButBarsItsRecords` in Java's `TypesTest`, and Go's `TestAMarshalerThatPanicsFailsNoReadButIsBarred`.
