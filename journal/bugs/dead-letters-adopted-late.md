# Dead letters were deleted if their host heard of the handle on them too late

**How it showed.** By reading, and then in the simulator. A worker read a reference to a work queue
from another host, took the queue's dead letters, and dropped the queue. Its gateway's word of the
new handle was held up, and meanwhile the queue and the dead letters were deleted.

**Cause.** The handle on dead letters is computed from the queue's id, so it is an adoption. Whoever
passes a reference on must keep their own until the adoption has been accepted. Here that is the
session itself, and it did not. Rust was safe, because its handle shares the queue's hold.

**Fix.** A session does not drop its hold on a work queue while its adoption of the dead letters is
unacknowledged. This is the rule `QueueWaitsForDeadLetters`. A closed connection that holds the
queue takes the hold on the dead letters too, since it may be the only one that is sure of the queue.

At first this missed dead letters that an attempt held already, as a claim of a job's last try does.
The handle on them was then no adoption, and if that attempt was never confirmed they were deleted.
So the session now adopts such a hold before it drops the queue.

It also missed a session that forked and then ended. That kept only what the child had inherited, so
the queue went, and the dead letters were deleted under the child's handle. Now it keeps the queue too,
if the host may not have heard of the dead letters.

**Cost.** A session does not know a variable's kind, so it treats any variable as such a queue. A drop
can therefore wait for an unrelated adoption at the same host, usually until the next heartbeat, or
cause one. It never waits for a hold that is unused, or a run of those would go two to a heartbeat.

**Tests.** The stories `a_work_queue_is_held_until_its_host_has_heard_of_its_dead_letters`,
`a_work_queue_is_held_for_dead_letters_that_a_parked_call_held_first` and
`a_work_queue_is_held_for_dead_letters_that_a_child_inherits`, and
`unused_adoptions_do_not_wait_for_each_other`.
