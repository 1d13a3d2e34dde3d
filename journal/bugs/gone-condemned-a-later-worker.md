# A finished `tessel gone` ended a worker that started later

**Found by** an outside test of small installations. The command ended, a new worker started on that machine and was paused, and its node restarted. A variable that it held was deleted.

**The cause.** The order named only a machine. The command repeats it, so it was left waiting at the hosts that had collected already.

**The first fix.** The command named the sessions that were unheard when it began. It still used the order for a whole machine where a node's list of 4,096 had no room,
and a host applied that only to the sessions that it had enrolled by then. A repeat of the order still ended a worker that had started meanwhile. Commit 3eb9b55d has that code.

**The fix.** The command lists all the unheard workers before its first order, a page at a time (`Request::Unheard`), and names each. Nodes refuse the order for a machine.
A node of 0.4 gives only the first page, so before finalising the command refuses if that page is full.

**Rejected.** Ending one page's workers to bring the next to light needs no new request. But a later page could have a later worker, and the workers of other machines could fill the first for ever.

A real node with 4,300 dead workers of one machine and 40 of another gave up each machine's, and only those.

**The cost.** A worker that died too recently to be listed needs the command again.

**The tests** are `an_order_for_a_whole_machine_is_refused_and_spares_later_sessions`, `a_node_lists_every_unheard_worker_a_page_at_a_time` and `every_page_of_workers_is_listed_or_none_is`.
