# A handle that is sent to another process before its variable is committed may not keep it

**How it showed.** By reading, and then in the simulator. A body sends a handle on a variable that
it has just made, and commits later. The receiver never uses the handle, and its node goes silent.
Once the sender has dropped its own handle, the variable is deleted.

**Cause.** The receiver tells the host of its hold before the variable exists, so its horizon there
is earlier than the variable's birth. [A second connection in one
process](bug-second-connection-horizon.md) had the same fault.

**Fix.** None yet. The host could leave an adoption of a variable that it does not have
unacknowledged, so that the worker repeats it. That needs a new answer in the protocol, and a limit
for variables that never come to exist. To raise the horizon in the leader's memory would not
survive a failover.

**Until then.** A program must send handles after the commit, or have the receiver use them in a
call.

**Tests.** The story `known_issue_a_handle_that_is_sent_before_its_variable_is_committed_keeps_it`
is expected to fail.
