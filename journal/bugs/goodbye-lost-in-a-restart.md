# A goodbye was lost when its node restarted

**How it showed.** A worker on a machine with no node exited cleanly, and its node was restarted soon
afterwards. All older garbage on the hosts that it had used then stayed on disk for good (P5). So it did when
a program that is its own node closed, and was started again under a new host name.

**The cause.** A gateway kept a goodbye only in memory (`Holds::end`), until each host next asked about that
session, which may be a period later. After a restart the session was merely unknown. Only a node on the
worker's machine can prove that it has gone, and until then it keeps all that it might have held.

**The fix.** A gateway notes where each connection enrols, and passes its goodbye on to those hosts at once
(`reclaim/goodbyes.rs`). It tries again until they have logged it. A node that stops on SIGTERM, or because its program
closes, waits up to a second for that. Any goodbyes that are left go in its [deposit](paused-worker-keeps-others-garbage.md).

That wait first came after the gateway had stopped taking commits. If a host was away, every other worker of the node then waited
a second too, which broke P4. So the node now waits while it still serves (`a_node_that_waits_for_a_goodbye_to_be_logged_goes_on_serving`).

**Why that is safe.** A host does just what it did on hearing `Status::Ended` from the same gateway, which could already
happen at any moment after the goodbye. A session never speaks again after its goodbye.

**What it cost.** Each worker's exit is a message and a log record at each host where it enrolled directly. Nodes have a
new request. A node can take a second longer to stop. In a program that is a node, `close` can take 1.5 seconds if
other nodes are down.

**A crash while a host is away.** A goodbye that a host refuses, or has not taken in 250 ms, is also logged by the hosts that have
replicas on the gateway's node (`Mutation::Goodbye`). After a crash the node finds it there when it is asked about that session.
A goodbye never becomes false, so the record needs no upkeep. Each host keeps up to 65,536, and then replaces them at random.
A node has one such request outstanding for each host, apart from its other requests. At first they queued without limit behind a
host that was silent, and held up the goodbyes for every other host.

**Still open.** A goodbye is still lost if its node crashes before any host has logged it. To end that, every exit would have to
wait for a host. A program that is its
own node also sends none if it closes while it has handles, or drops its connection without `close`.

**The tests.** `a_goodbye_outlasts_a_restart_of_its_node` and the eight after it, in `lab/sim/tests/reclaiming/leaks.rs`. The last
of those is `known_issue_a_goodbye_outlasts_a_crash_that_follows_it_at_once`.
