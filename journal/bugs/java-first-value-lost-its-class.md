# A Java variable's first value lost its class, and a set its order

**Who found it.** An outside test of the clients.

**How it showed.** `tx.var(new Out(3)).as(new TypeOf<TVar<Move>>() {})` committed a value that its handle could not read. A field that is a `LinkedHashSet` came back sorted.

**The cause.** `var` does not know the type, and `as` did not know the value. The encoder sorted every set.

**The fix.** The new handle keeps its first value until the attempt ends, and `as` checks that against the type. It refuses only a supertype that cannot be read, since a program may read a value as an unrelated type.
A type that is given later is still [not checked](../../docs/known-issues.md#values-in-go-java-and-typescript). A set keeps its order if its declared type has one.

**What it cost.** Such a first value is encoded twice.

**The tests.** `aFirstValueIsNotPutBehindAnInterface` and `aSetThatIsDeclaredWithAnOrderKeepsIt` in Java's `TypesTest`.
