# Keys behind an interface were refused

**Who found it.** An outside test of the clients, in Go and Java.

**How it showed.** A map of release 0.5 whose keys are a sealed interface could not be updated. The advised record of optional fields is another key, and found nothing.

**The cause.** [The check of writes](write-behind-an-interface-lost-its-class.md) treated a key as a value. But a key finds its entry without ever being read back.

**The fix.** Keys are not checked for that. Data is lost only if two types are stored alike, so Java refuses the cases of a sealed interface that are.
Nothing lists the types of an open interface, so that stays [a known issue](../../docs/known-issues.md#values-in-go-java-and-typescript).

**What it cost.** Java works out each interface's cases once. A program with two such cases must rename a component, or use keys of `Object`.

**The tests.** `keysMayBeBehindAnInterfaceUnlessItsCasesAreStoredAlike` in Java's `TypesTest`, and Go's `TestKeysMayBeBehindAnInterface`.
