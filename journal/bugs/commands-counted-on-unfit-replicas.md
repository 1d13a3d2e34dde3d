# The commands counted on replicas that could not acknowledge

**Found by** an outside test of the operator's tools. `tessel upgrade wait` passed beside a full disk, and `tessel status` said healthy, with no risk, beside a broken link. The next stop of a node then stopped the cluster.

**The cause.** Those two, the risks and `/ready` each had their own test of a replica. Only that of `/ready` asked whether the replica knew a leader, had stalled and was lagging. The others went mostly by its role, which a follower keeps through such faults.

**The fix.** `tessel-launch/src/fitness.rs` has the one test. It uses only what nodes of 0.5 report. Which node *leads* a host is still judged by terms and roles, so that a follower's lapse does not make a host seem unserved.

On a starved machine a follower may miss its leader for a moment. If that is the only problem, `tessel status` looks up to three more times, 200 ms apart. The other choice was to report a follower only after 2 s with no leader.
That would have been a second test, and blind for those seconds. `upgrade wait` already looks until it passes.

**What is left.** No message goes between two followers, so nothing shows that their link is broken unless one of them leads a host that the other follows. `known_issue_a_broken_link_between_two_followers_is_noticed` shows it.
A fix needs followers to probe each other, and a new report.

**What it cost.** `status` takes up to 0.6 s longer beside such a follower. `upgrade wait` no longer passes while a follower stays over 2 s behind.
Under `tessel bench dispatch`, at a load average of over 200, each of 134 runs of `status` said healthy and each `upgrade wait` passed, as before. Of those, 76 were on nodes of 0.5.

**The tests** are `tessel-cli/tests/processes/broken_links.rs` and `python/tests/test_readiness.py`. The second really stops each node that the commands say can be spared.
