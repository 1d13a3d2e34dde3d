# A handle that was sent to another process before its variable was committed did not keep it

**How it showed.** By reading, and then in the simulator. A body sent a handle on a variable that it
had just made, and committed later. The receiver never used the handle, and its node went silent.
Once the sender had dropped its own handle, the variable was deleted.

**Cause.** The receiver told the host of its hold before the variable existed, so its horizon there
was earlier than the variable's birth. [A second connection in one
process](bug-second-connection-horizon.md) had the same fault.

**Fix.** A host logs the adoption of a variable that it does not have (`Mutation::Unborn`), and the
variable then counts as born at that adoption. This is the rule `EarlyAdoptionsDateBirths`. To have
the worker repeat its adoption was rejected, since a paused worker repeats nothing. A record in the
leader's memory would not survive a failover.

**Cost.** The log has a new kind of record. A host cannot tell a variable that is yet to be committed
from one that never will be, so it keeps the latest 262,144 such records, and the oldest make way.
That is as many keys as one transaction can have. A record is therefore lost only if that many other
handles on missing variables of the same host are adopted while the one body is still running.

**Tests.** The story `a_handle_that_is_sent_before_its_variable_is_committed_keeps_it`, with and
without a failover. It also checks that the silent worker keeps no later garbage.
