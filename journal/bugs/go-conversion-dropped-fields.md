# A Go struct dropped newer fields when it was converted or taken out of another

**Who found it.** An outside test of the Go client.

**How it showed.** `Done(job)` was stored without the fields that `Job` had not read. A struct that was embedded beside a place for unknown fields was stored alone, without them.

**The causes.** A loss barred only the named type. And a field that a place had kept was no loss for any type.

**The fix.** Structs that can be converted to each other share one bar. Once a place has held a field, each struct that is embedded beside it is barred in records that have no place.
Records that have one go on working, so [a move into one of those](../what-the-guard-cannot-see.md) is still not seen.
At first the shared bar held inside them too, and the conformance suite showed a record with a place that was refused for an unrelated loss.

**What it cost.** A loss now bars unrelated structs that have the same names and types of fields. Go's own tests met that, and now forget their losses as they end.
A type is compared with the others once, when it is first used. A write has three more atomic loads for each type of struct in it. To encode and check a record that embeds another took 395 ns and now 470, and to read one with an unknown field took 2.8 µs and now 3.1.
Each is the least of nine rounds on a busy machine, where rounds differed by more than that.

**The tests.** `TestAConversionKeepsUnknownFields` and `TestAStructThatLeavesItsOuterPlaceKeepsUnknownFields`.
