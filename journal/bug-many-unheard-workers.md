# Very many unheard workers stall a node in each collection

**How it showed.** A worker enrolled 130,000 sessions, each on a connection and a made-up machine of
its own. Once [the status was bounded](bug-status-too-large.md), the node still stood still for up
to 0.7 s of CPU in each collection period. On a busy machine `/health` often timed out.

**The cause.** Nothing limits how many sessions are enrolled at a host, and an unheard one stays
until it is proven gone. In each period the collector listed them all, asked about them and noted the
answers, each in one turn of the event loop. The host then sent them all to each collection in one reply.

**The fix.** Every one of those passes now takes a page of 4,096 sessions, and a turn takes about one
page. A collection reads all of a host's pages before it asks any gateway (`EveryEnrolmentIsRead`). A
limit on enrolments was rejected, since one worker could then keep all new workers out.

**What is still open.** A sponsor still accounts for all the sessions that it sponsors in one reply, and
the silent ones among them are handled in one turn. A validation also goes once through the host's
enrolments, as does a new leader, though neither copies them.

**What it cost.** A collection takes one more round trip for each further page. The collectors' messages
changed format.

**The tests.** `a_collection_lists_only_so_many_workers_in_one_turn`, `every_enrolment_is_read` and
`known_issue_a_sponsor_lists_only_so_many_workers_in_one_turn`, in `lab/sim/tests/reclaiming/turns.rs`.
