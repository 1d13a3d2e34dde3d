# Go could not read a taken item with no type

**Who found it.** An outside test of the clients.

**How it showed.** An item had a map with struct keys, which Go itself had written. Its `UndecodableError` could not give it, and a `Queue[any]` could not pop it.

**The cause.** With no type, such a key was decoded as a map, which Go cannot hash.

**The fix.** It is decoded as an array of `KeyEntry`, which keeps the stored order, and is written as a map again. Some values still have no untyped form, such as an unknown extension.
For those, the results of Go and Java give their bytes, as TypeScript's did.

**What it cost.** One exported type in Go, and one method in each of the two.

**The tests.** `TestATakenItemIsNeverOutOfReach` and `TestEveryValueIsKeptWithNoTypeAndInAPlaceForUnknownFields` in Go, and `aTakenItemThatJavaCannotHoldHasItsBytes`.
