# After an outage, a light worker waited behind a flood

**How it showed.** Flooding clients overloaded five nodes, and two nodes paused for 3 s. Once they were back, a program
that made ten calls a second waited 3 to 12 s for one, though every host was served. `tessel torture --overload
--seconds 120` failed so in five runs of six on 4 cores, with seeds 1 and 2 among them.

**The causes.** Admission has a queue for the budget and one for each node, and served the request with the earliest tag
in any of them. The floods' requests that piled up at slow nodes kept old tags, while the light session's tags had moved
on. So the whole backlog went first. Virtual time stood still meanwhile, so the light session also lost its saved turns,
and the credits that go with them. And a flood's request that moved from one node's queue to another's took its old tag
along, and so went ahead of everything there.

**The fix.** Tags are no longer compared between queues (`gateway/scheduler/admission/`). The next request comes from the
queue whose first session has lately been served least, and equal queues take turns. Every admission advances virtual
time. A node's queue serves its sessions strictly in rotation.

Merely serving the queues in rotation had been tried before. One round in twenty then took 21 s.

**The cost.** A flood's own backlog no longer drains oldest first.

**What has not been shown.** It was rerun only on cores that were shared with compilers, at a load of over 100. There the
light program's longest wait was 0.4 to 1.5 s in seven rounds, and 2.4 s in the eighth. Of nine torture runs with seeds 1
to 3, two passed. The others had standstills of 2.4 to 3.9 s, and two also lost over half their rate as the machine's load
rose to 190. One standstill followed a pause of two nodes. Later, at a load of about 60 on 26 cores, seeds 1 and 2
both passed with `--seconds 60`. On 4 cores, seed 1
then showed [a second cause](light-worker-behind-the-budgets-queue.md).

**The test.** `a_light_session_does_not_wait_for_the_backlogs_of_other_nodes`, in
`gateway/scheduler/admission/tests.rs`.
