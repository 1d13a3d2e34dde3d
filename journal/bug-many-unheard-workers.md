# Very many unheard workers stall a node in each collection

**How it showed.** A worker enrolled 130,000 sessions, each on a connection and a made-up machine of
its own. Once [the status was bounded](bug-status-too-large.md), the node still stood still for up
to 0.7 s of CPU in each collection period. On a machine at load 100 that took up to 1.7 s, and
`/health` often timed out.

**The cause.** Nothing limits how many sessions are enrolled at a host, and an unheard one stays
until it is proven gone. In each period the collector lists them all, asks their gateway about them
in one request, and groups them by machine, all in one turn of the event loop.

**The fix.** One request now asks about at most 4,096 sessions, and a node answers about that many
in a turn. The longest stall fell from 0.63 s of CPU to 0.2 s. A limit on enrolments was rejected: a
connection can already enrol only one session, and with a limit for each host one worker could keep
all new workers out.

**What is still open.** Taking the list from the host's state, and noting the answers, are still
single passes over all the sessions. So enough sessions stall a node for as long as before.

**What it cost.** A gateway with more than 4,096 workers gets several requests in each collection.

**The tests.** `a_collection_asks_about_only_so_many_workers_at_once` and
`known_issue_a_collection_lists_only_so_many_workers_in_one_turn`.
