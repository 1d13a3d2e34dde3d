# A request to resolve that was put off spun, and kept its worker at a node that was cut off

**How it showed.** A node whose map lacked five of a commit's hosts answered each request to resolve it with `Again`, and the worker
repeated the request at once. Both were kept busy until the node had a newer map. A node that is cut off gets none, and it never told
the worker to look for another node, as it does when a request stays open. So the call lasted as long as the partition.
With real processes, `tessel resolve` at such a node ran out of its 20 s. With the fix it is answered in 2.8 s.
A [park](put-off-park-spins.md) spun in the same way.

**The cause.** The [limit on unknown hosts](resolves-at-unknown-hosts.md) used `Again`, which had no pause. And a gateway gave its
hints only to the connections that had a request open.

**The fix.** A worker waits 50 ms before it repeats such a request. A gateway counts a connection as waiting for 200 ms after it has put
off one of its requests, which may also be a park. If the host is still not found after 2.5 s, the worker is told to look elsewhere.

The first form of the fix had two faults of its own:

- The request was set aside like a stuck query, and so needed a credit after its pause. Two calls that waited for a lock could hold it up
  for as long as they waited. It now waits only for its pause.
- The connection counted as waiting for the whole 200 ms, even once the request had been taken in, or if it was a release, for which no
  call waits. So a worker that was being served could be told to leave because of a host that it did not use. Neither counts now.

**The cost.** A request to resolve that is put off is answered up to 50 ms later. No format changed.

**The tests.** `a_request_to_resolve_that_is_put_off_is_repeated_after_a_pause` and
`a_worker_that_is_put_off_for_long_is_told_to_look_for_another_node`. The two later faults are shown by
`a_request_to_resolve_that_is_put_off_does_not_wait_for_a_credit` and
`a_worker_that_was_put_off_and_has_since_been_served_is_not_told_to_look_for_another_node`.
