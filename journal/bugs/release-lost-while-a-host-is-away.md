# A release is lost if its host is away and its node dies

**How it showed.** A worker committed on a host that then went down. The worker went on using other hosts for over three
seconds, and then its node died. Once both were back, the host kept that commit's record for as long as the worker ran.
That costs only memory, and no answer is wrong.

**The cause.** Releases are not acknowledged. A worker stopped repeating one once its node had delivered any host's answer
three seconds later (`Releases::note_service`). By then only that node's memory had the release.

**The fix.** The worker also waits until each of the commit's own hosts has answered it, at least two seconds after the commit.

**What it cost.** A worker keeps the last two seconds' releases for a host that it never uses again, and repeats them at every
reconnection, as an idle worker always did. It notes the time of each host's answer. No message changed.

**In a flood.** A worker keeps at most 65,536 releases, so a flood on other hosts could push one out. A release is now set aside instead, if one
of its hosts has not answered during the latest half of those. A worker keeps up to 65,536 of these too, which can double that memory.

**The tests.** `a_release_outlasts_its_node_while_its_host_is_away` in `lab/sim/tests/forgetting.rs`, and those in
`worker/session/releases.rs`.
