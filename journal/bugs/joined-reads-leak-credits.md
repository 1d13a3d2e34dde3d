# Joined reads leaked credits

**How it showed.** `tessel bench joined`, whose bodies read eight variables at once, made about 3,200 calls a second
on each connection, with a p99 of 280 ms and idle cores.

**Cause.** While any call waits for a credit, an answered read reserves one for its call's next request. Reservations
had no owner, and any request ended the latest. Eight answers thus made eight reservations, the commit ended one, and
seven lasted for their whole 20 ms. That made more calls wait, so the state kept itself up. A call that ended with no
further request left its reservation behind too.

**Fix.** A reservation belongs to a call, which has at most one. It ends with that call's next request, or with the call.
Only the answers to a body's reads and a refused commit reserve anything, since other queries may belong to no call.

**Tests.** `a_call_whose_joined_reads_are_answered_apart_leaves_no_reservation_behind` and
`a_call_that_ends_without_another_request_gives_its_credit_to_the_next`, in the worker's `tests/credits.rs`.
