# Java read a value as another type

**How it showed.** A `TVar<Order>` that began as an `Open` read a `Shipped` as an `Open`. A
`TVar<Set<Integer>>` read its items as `Long`, so one seat was booked twice.

**The cause.** Java erases `T`, so `tx.var` took the class of the first value for the type, and
`Object` for whatever that class did not show.

**The fix.** A type is inferred only if the class can be the whole of it. Otherwise it is unknown,
and a read is a `MISUSE` that says to use `as`. So is a read as an unresolved type variable. A write
of another class than the handle reads is `BAD_VALUE`, which covers a `TVar<Object>` or
`TVar<Number>`. So is a write of a handle whose own values would be read as another class. A
wildcard is read as its bound, and a number that overflows a `Float` is `WRONG_TYPE`.

**The cost.** Programs that read a collection, an `Optional` or a generic record without giving its
type must now give it, even a `List<String>`. The refusal comes at the read, because
`tx.var(value).as(type)` must still work.

**The test.** `aTypeThatTheFirstValueDoesNotShowMustBeGiven` and the tests after it, in Java's
`TesselTest`.
