# Very many unheard workers stall a node in each collection

**How it showed.** A worker enrolled 130,000 sessions, each on a connection and a made-up machine of
its own. Once [the status was bounded](bug-status-too-large.md), the node still stood still for up
to 0.7 s of CPU in each collection period. On a machine at load 100 that took up to 1.7 s, and
`/health` often timed out.

**The cause.** Nothing limits how many sessions are enrolled at a host, and an unheard one stays
until it is proven gone. In each period the collector lists them all, asks their gateway about them
in one request, and groups them by machine, all in one turn of the event loop.

**The fix.** There is none yet, and none was tried. A limit on enrolments would let one worker keep
all new workers out. The collector has to ask about a few thousand sessions at a time, and yield in
between.

**What it cost.** Nothing so far.

**The test.** `known_issue_a_collection_asks_about_only_so_many_workers_at_once`.
