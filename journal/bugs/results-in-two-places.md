# `resolve_with_results` left out a taken item

**Found by** an outside test of calls' outcomes.

**How it showed.** A body read a queue's length, and then made deferred takes from that queue and another. It ended in
doubt, and was applied. Its connection was given only the second item, in the place of the first.

**Cause.** The first take ran in the worker, and the second at a host. Nothing merged the two lists.

**Fix.** A commit's operations all run in one place. Once one has run in the worker, so do the rest. To merge the lists was
rejected, since any other connection would still have got the host's results in the wrong positions.

**Cost.** Such a body runs at the speed of plain reads and writes. Its doubt [carries its results](close-loses-a-deferred-item.md).

**Test.** `a_doubt_gives_every_result_in_order_whichever_variables_the_body_had_read`.
