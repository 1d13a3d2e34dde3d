# Replacing every machine stranded the workers

**Found by** an outside test of the user's tools. Three machines were replaced one at a time, the worker's own last. The cluster was healthy, but the worker's calls failed with `Unreachable` for good, and a parked one got no error.

**The cause.** A gateway sent new fallbacks only when a member had changed its address, and not when one joined or left.

**The fix.** It sends them whenever they differ between the old map and the new. Consumers and continuous backups have the same kind of connection. Clients of 0.5 already understand the message.
The proxies of `tessel torture` now rewrite it as they do a welcome, so that a worker cannot go round a cut.

**What it cost.** One small message to each worker of the few nodes that are next to the change.

**The tests** are `workers_hear_of_each_change_to_their_fallbacks_and_of_no_other`, in `gateway/src/sessions/endings.rs`, and
`workers_and_a_continuous_backup_outlast_every_node_that_they_began_with`, in `tessel-cli/tests/processes/membership.rs`.
