# The jobs of one commit lost their order

**Found by** an outside test of work queues.

**How it showed.** `put_off` went ahead of a job that was just submitted. A batch died, or came back, in the order of its
ids' hashes.

**The cause.** A worker sent its writes in the order of their keys, and a job that was put off always had the number zero.

**The fix.** The worker notes the moment of each step that places or may kill a job, and sends the writes in that order. The
leader numbers put-off jobs as it applies them. No format changes.

**What it cost.** A `put` in a body that also fails or puts off a job may be stored as a record. A client of 0.3 still sends
its writes by key, so the jobs that it puts off go behind all that it submits in that commit.

**The tests.** `jobs_are_put_off_in_the_order_of_the_body`, `a_work_queue_behaves_like_a_list_of_jobs`.
