# A connection's count of parks fell below zero

`no_nonsense_stops_a_node` stopped a node once, with seed 7922311550321022090, in a build with overflow checks. That test sends random requests, and reuses their ids.

The gateway counted a request as it parked, and took it off as it closed either parked or waking. So the count could fall below zero only if a request was marked as waking when it was not parked.
The count now follows each change of the table. How that request came to be woken was not traced, and the failure was not reproduced with real nodes.
