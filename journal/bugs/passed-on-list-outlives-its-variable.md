# A host kept its list for a deleted variable

**Found by** reading the code. A host lists the hosts to which a deferred take has passed on a handle. After a failover during a collection, it could keep that list for good.

**The cause.** The collection told it to drop the list last of all, and not at all if it had been interrupted.

**The fix.** The list is doomed with its variable, so [the sentence](revived-garbage-was-deleted.md) deletes both whatever fails.

**The cost.** Each host of such a variable takes part in its deletion. The fix needs format 0.4.

**The test** is `a_passed_on_list_goes_with_its_variable_through_a_failover` in `lab/sim/tests/deferred.rs`.
