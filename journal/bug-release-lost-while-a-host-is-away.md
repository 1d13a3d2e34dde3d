# A release is lost if its host is away and its node dies

**How it showed.** A worker committed on a host that then went down. The worker went on using other hosts for over three
seconds, and then its node died. Once both were back, the host kept that commit's record for as long as the worker ran.
That costs only memory, and no answer is wrong.

**The cause.** Releases are not acknowledged. A worker stops repeating one once its node has delivered any host's answer
three seconds later (`Releases::note_service`). By then only that node's memory has the release.

**Open.** No fix was built. Waiting for an answer from the commit's own hosts would need no new message. But a worker that
never uses such a host again would then keep 65,536 releases, and repeat them at every reconnection. The gateway should
instead tell each worker up to when its releases have been logged, which changes the workers' protocol.

**The test.** `known_issue_a_release_outlasts_its_node_while_its_host_is_away` in `lab/sim/tests/forgetting.rs`.
