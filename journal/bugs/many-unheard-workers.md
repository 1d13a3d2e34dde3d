# Very many unheard workers stall a node in each collection

**How it showed.** A worker enrolled 130,000 sessions, each on a connection and a made-up machine of
its own. Once [the status was bounded](status-too-large.md), the node still stood still for up
to 0.7 s of CPU in each collection period. On a busy machine `/health` often timed out.

**The cause.** Nothing limits how many sessions are enrolled at a host, and an unheard one stays
until it is proven gone. In each period the collector listed them all, asked about them and noted the
answers, each in one turn of the event loop. The host then sent them all to each collection in one reply.

**The fix.** Every one of those passes now takes a page of 4,096 sessions, and a turn takes about one
page. A collection reads all of a host's pages before it asks any gateway (`EveryEnrolmentIsRead`).
Sponsors answer in pages too, and count as absent unless they give the last. A
limit on enrolments was rejected, since one worker could then keep all new workers out.

A validation still named all the silent sessions in one message, and the host went through all its enrolments in that
turn. Now a collection sends all but the last page of them in `Report`s, after its last `Roots` reply and before it
validates (`EverySilentWorkerIsReported`). The host revokes just those that are named, and finds the late enrolments by
an index. The horizons of silent sponsored sessions are read, added and dropped by pages too.

**Why that is safe.** A revocation had to come after every gateway had answered, and before the validation was answered.
It still does. A collection that loses a report gives the host up, and keeps all that the host may refer to.
A report must also reach the leader that validates. A request that is repeated at another replica can leave a deposed leader with a
snapshot for the same collection, and at first that leader could acknowledge a report. The true leader then revoked nothing, and
accepted a slow commit with a reference to a deleted variable. Now each report writes to the log (`ReportsProveLead`).

**What it cost.** A collection takes two more round trips and a flush for each further page. The collectors' messages
changed format. A new leader still builds its index of the enrolments in one turn, as it does its other indexes.
With 500,000 unheard workers, the longest step of a simulated collection took about 70 ms of CPU on a busy machine.

**The tests.** `a_collection_lists_only_so_many_workers_in_one_turn`, its like for a sponsor,
`every_enrolment_is_read`, `every_page_of_a_sponsor_is_read`, `a_validation_names_only_so_many_workers`,
`no_message_of_a_collection_names_every_silent_worker` and `every_silent_worker_is_reported`, in
`lab/sim/tests/reclaiming/turns.rs`. So is `reports_prove_lead`.
