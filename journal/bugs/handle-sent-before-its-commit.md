# A handle that was sent to another process before its variable was committed did not keep it

**How it showed.** By reading, and then in the simulator. A body sent a handle on a variable that it
had just made, and committed later. The receiver never used the handle, and its node went silent.
Once the sender had dropped its own handle, the variable was deleted.

**Cause.** The receiver told the host of its hold before the variable existed, so its horizon there
was earlier than the variable's birth. [A second connection in one
process](second-connection-horizon.md) had the same fault.

**Fix.** A host logs the adoption of a variable that it does not have (`Mutation::Unborn`), and the
variable then counts as born at that adoption. This is the rule `EarlyAdoptionsDateBirths`. To have
the worker repeat its adoption was rejected, since a paused worker repeats nothing. A record in the
leader's memory would not survive a failover.

A host cannot tell a variable that is yet to be committed from one that never will be. The first fix
kept the latest 262,144 records, so a flood of handles on missing variables brought the bug back. Now
no record is dropped. Each covers a range of ids, and beyond that number the two closest ranges are
joined under the earlier time (`state/unborn.rs`). To refuse the commit instead would need a proof
that its ids are younger than the dropped record, and a steady flood could then starve it.

**Cost.** The log has a new kind of record. A joined range can make a variable look older than it is,
so that a silent worker keeps it on disk. Ranges of different workers are joined only once about
262,144 workers have each left such a record at one host.

**Tests.** The story `a_handle_that_is_sent_before_its_variable_is_committed_keeps_it`, with and
without a failover, and `an_early_handle_keeps_its_variable_behind_a_flood_of_missing_ones`. Both also
check that the silent worker keeps no later garbage.
