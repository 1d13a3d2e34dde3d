# `tessel set` turned a time to live into a date

**Who found it.** An outside test of the operator's tools.

**How it showed.** After `set` on an entry with 15 s to live, a restore dropped that entry at once. Its untouched neighbour kept its time.

**The cause.** The command read `expires`, which is an estimate by the wall clock, and set that as a date.

**The fix.** It writes the stored schedule back. That alone was not enough, since a host takes any running delay in a write for one of another host's clock, and makes it a date.
A host now leaves a delay alone if the cell has that very schedule already. Only the leader decides that, and it logs the result, so no format changes. A leader of 0.5 still makes a date.
To write the time that is left as a new delay would have made it depend on the command's clock.

**The cost.** None on the path of an ordinary write.

**The test** is `a_delay_stays_a_delay_and_goes_on_running`.
