# An absent host keeps garbage that it no longer refers to

**How it showed.** A variable on host 4 referred to one on host 1, and was overwritten. Long afterwards host 4
lost its majority, and the last handle was dropped. The variable on host 1 left memory, but stayed on disk for
as long as host 4 was away (P5).

**The cause.** Each variable lists the hosts that have ever stored a reference to it, and lists only grow. A
collection that cannot ask a listed host must keep the variable.

**Open.** No fix was tried. Unlisting a host whose count is zero is not enough, because the list also says
where to look for the workers that read the reference there and still hold it. Those would first have to enrol
at the variable's own host. Unlisting must also be ordered with the commits that store the reference again.

A design was sketched, and not built, since a mistake in it would delete a variable that is in use. A collection would
have to examine even the suspects that workers hold, and learn which connection holds each, where gateways now report only a
union. It would validate the listed host first, and then unlist it at the variable's own host, if that host's barrier is still
open and has not recorded the variable.

A second design keeps the deletion's own path as it is. The listed host takes a snapshot at both hosts, asks only about the
connections that are not enrolled at the variable's own host with a late enough horizon, validates itself, and then unlists. It
was not built either, for a reason that every way of unlisting shares. A host that has lost its majority may be forced back from
older disks, which have the reference again. Today its variable is then still there, if anything held it until the host went away.
Unlisting would delete it, and so trade garbage that waits for the host against a variable that is in use. Nor can it be complete,
since the other hosts cannot learn of a reference that was removed just before the host went away.

Only that last point shows that no fix is possible, and only for a reference that has just been removed. The point about old disks is a trade, since
those also bring back references to variables that were deleted before the outage.

**The tests.** `known_issue_an_absent_host_keeps_nothing_that_it_stopped_referring_to` in
`lab/sim/tests/reclaiming/leaks.rs`, and after it `an_absent_host_that_is_forced_back_finds_what_it_once_referred_to`.
