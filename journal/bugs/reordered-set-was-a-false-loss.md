# A set of records in another order was a false loss

**Who found it.** An outside test of the clients, in Java. The comparison is that of every language.

**How it showed.** An exact rewrite of a `Set` of records barred their class, if an optional field was absent in some of them and told the others apart, or if each had a set of numbers under 256.

**The cause.** Items are paired by a digest, and those that are left over by their positions. The digest left out a key everywhere once any item had gained it, so the items looked alike.
It also took a list of small numbers for bytes, whose order counted.

**The fix.** The digest counts each value together with the keys that lead to it, and leaves out only those that the two sides do not have equally often. Bytes have the digest of the list of their numbers, which ignores order.
To try every pair would be exact, but takes quadratic time in a large set that has a real loss.

**What it cost.** Only a value whose items have moved or changed needs digests. Those now take each value's digest twice. To compare 1,000 records of five fields, reversed and with a field added,
took 10.8 ms and now takes 15.9 ms. That is the least of 60 rounds of the comparison alone, optimised, on a busy machine.

**The tests.** `a_set_is_paired_off_whatever_tells_its_records_apart` in `value/comparison.rs`, and `aSetOfRecordsInAnotherOrderIsNoLoss` in Java's `TypesTest`.
