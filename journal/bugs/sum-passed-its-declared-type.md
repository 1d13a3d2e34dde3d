# A sum passed the range of its declared type

**Who found it.** An outside test of the clients saw it in Java. Its fixer found the other cases.

**How it showed.** `add` on a `TRecordMap<K, HashMap<String, Integer>>` passed `Integer.MAX_VALUE` with no `Overflow`, and the record was then `WrongType`. So did a record in an `Optional`.
In Go and Java, so did a deferred addition to a field, if it was given a wider type than the record declares.

**The cause.** The limit came from a record or exactly a `Map`, and for a deferred addition only from the type of its result.

**The fix.** One function in each client follows the field's path through the handle's type. A deferred addition takes the narrower of the two ranges.

**What it cost.** Nothing that can be measured.

**The tests.** `aSumMustFitTheTypeThatItsHandleDeclares` in Java, and `TestASumMustFitTheFieldThatItsRecordDeclares` in Go.
