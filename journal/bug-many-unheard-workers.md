# Very many unheard workers stall a node in each collection

**How it showed.** A worker enrolled 130,000 sessions, each on a connection and a made-up machine of
its own. Once [the status was bounded](bug-status-too-large.md), the node still stood still for up
to 0.7 s of CPU in each collection period. On a busy machine `/health` often timed out.

**The cause.** Nothing limits how many sessions are enrolled at a host, and an unheard one stays
until it is proven gone. In each period the collector listed them all, asked about them and noted the
answers, each in one turn of the event loop. The host then sent them all to each collection in one reply.

**The fix.** Every one of those passes now takes a page of 4,096 sessions, and a turn takes about one
page. A collection reads all of a host's pages before it asks any gateway (`EveryEnrolmentIsRead`).
Sponsors answer in pages too, and count as absent unless they give the last. A
limit on enrolments was rejected, since one worker could then keep all new workers out.

**What is still open.** A validation names all the silent and ended sessions in one message, and the host
goes through its enrolments in that turn. A new leader also goes through them once. Neither copies a
session's record, so they are much cheaper than the passes that were sliced, but nothing bounds them.

**What it cost.** A collection takes one more round trip for each further page. The collectors' messages
changed format.

**The tests.** `a_collection_lists_only_so_many_workers_in_one_turn`, its like for a sponsor,
`every_enrolment_is_read`, `every_page_of_a_sponsor_is_read` and
`known_issue_a_validation_names_only_so_many_workers`, in `lab/sim/tests/reclaiming/turns.rs`.
