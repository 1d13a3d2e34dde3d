# A call that passed over a reserved job stayed parked

**Found by.** an outside test of the clients

**How it showed.** Two workers ran `claim`, and then took the job's stock. The first reserved the front job, and timed out or
died. The second got the next job, which had no stock, and parked for good. A bag did the same.

**Cause.** A host gives out the first item that is free. So the retry rested on a reservation, and the end of a reservation changes no version.

**Fix.** A call stays parked only on the items that it would have got alone. Beside its park it asks the host which those are, with the new
question `About::First`. If they differ, it waits to reserve them, and reruns with them.

**Cost.** A park that follows a take or a claim makes one confirmed read more. A body can be rerun though nothing has been committed.
The question is of format 0.4, so the fix waits for finalising, and a client of 0.3 keeps the bug. Only the first 1,024 items of a take are compared.

**Tests.** `a_parked_consumer_gets_the_item_that_it_passed_over` fails without `ParksPassOverNothing`.
`consumers_that_pass_over_each_others_items_come_to_rest` shows that the reruns end.
Calls that one take wakes together pass over each other's items too, and one of eight has rerun three times. Only the first of those reruns is a wakeup, and a lone
call has no other (`a_take_wakes_each_parked_consumer_once_and_reruns_a_lone_one_no_more`).

**A later find.** The fix missed bounded bags. Their host answered `About::First` with `WrongKind`, since only a plain bag can be a work queue's,
and the worker took that for "nothing was passed over". The tests had tried two kinds of three. They now run on every kind that reserves items.

**Rejected.** Waking the bag's parks whenever a reservation ends. Two calls that both retry would wake each other for ever.

**Not changed.** An `or_else` whose first branch retries with the next job still takes its second branch. The guide lets a claim pass over a job in use,
and the call might as well have committed with that job. To wait there would make a call that must not block wait for a slow worker.

**What is left.** The question needs format 0.4. Since 0.5 every cluster has that, and commit 3eb9b55d last had the test of one without it.
