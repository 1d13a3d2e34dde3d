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

**The test.** `known_issue_an_absent_host_keeps_nothing_that_it_stopped_referring_to` in
`lab/sim/tests/reclaiming/leaks.rs`.
