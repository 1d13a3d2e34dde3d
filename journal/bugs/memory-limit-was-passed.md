# Nodes used three times their memory limit

**Found by** an outside test of limits. Twenty open snapshots of 40 MB of rewritten data took a node to 934 MiB, with a limit of 300.
A follower that caught up after a pause took nodes to 708 MiB, with a limit of 400.

**Cause.** A shortage only refused growth. Snapshots ended at a fixed 1 GiB. A leader kept twice its state's size of log for a follower,
and trimmed the rest only four times a second. The follower built its leader's state beside its own.

**Fix.** A node whose own work has taken half of its reserve is *strained*. That goes by the process's real size, so it counts everything.
The node then ends snapshots and slows its hosts' writers (`participant/throttle.rs`). It restarts a transfer whose log still grows too much
(`replica/src/room.rs`). As a follower it saves its own state and drops that from memory (`replica/src/shelving.rs`). Sharing equal values between
the two states was rejected, since that saves nothing for tiny values, or for a queue whose items are all new.

At first writers were slowed only under strain. They used up the room before a transfer was under way, so it repeated for as long as the load
lasted. Dropping a follower's entries early had the same effect, since any hiccup then cost a transfer. A short leader now keeps them, and slows
its writers while they exceed 16 MiB.

**Cost.** Such a leader takes 1 to 2 MB of writes a second. A follower that loses its leader for 5 s in the middle of a transfer loads
its own state again, in case it must lead, and the transfer starts over.

**Tests.** `test_snapshots_end_before_they_take_a_node_past_its_memory_limit` and `test_a_follower_catches_up_within_its_memory_limit` in
`python/tests/test_room.py`, and `replica/src/tests/strained.rs`.
