# After an outage, a light worker waits behind a flood

**How it shows.** Flooding clients overload five nodes, and two nodes pause for 3 s. Once they are back, a program that
makes ten calls a second waits 3 to 12 s for one, though every host is served. `tessel torture --overload --seconds 120`
failed so in five runs of six on 4 cores, with seeds 1 and 2 among them.

**The cause.** Admission has a queue for the budget and one for each node, and serves the request with the earliest tag
in any of them (`next_open_gate`, in `gateway/scheduler/admission/mod.rs`). The floods' requests that piled up at slow
nodes keep old tags, while the light session's tags have moved on. So the whole backlog goes first, for as long as it
can fill the budget. The light session also has few credits meanwhile (`admission/credits.rs`).

**What was tried.** Serving the queues in rotation removed most of the long waits. But one round in twenty then took
21 s, and seed 1 failed torture's check of the rate, so there is a second cause. That change was not kept.

**The test.** `known_issue_a_light_session_does_not_wait_for_the_backlogs_of_other_nodes`, in
`gateway/scheduler/admission/tests.rs`, is expected to fail.
