# Requests to resolve at unknown hosts kept a gateway busy

**How it showed.** In a test of the gateway alone, one connection sent 7,000 requests to resolve made-up commits. Each
named 75 hosts that did not exist. From five seconds later, the gateway spent 86 to 100% of each second in its timers,
for as long as the worker stayed connected. The worker had to send nothing more.

**The cause.** Such a request [opens a round at once](bug-backlog-gets-past-admission.md), with a status query for each
host, and it never fails. So 525,000 queries stayed in the transport, which looks at all of them in every sweep while a
host is unreachable. Their memory was within the connection's limits. It was not enough to make the requests wait for
admission, where they still took 15% of the gateway's time.

**The fix.** A request that never fails must not wait for any number of hosts that may never exist. If the map lacks more
than four of its hosts, the gateway now answers `Again` and asks for a newer map, as it does for a park. The same flood
then leaves nothing behind. With four hosts in each request it takes 2 to 4% of the gateway's time, and so many
connections that each do that can still slow a node. That is **open**, and no fix for it has been tried.

**What it costs.** At a node that has not yet heard of five of a commit's hosts, the worker repeats its request until the
node has a newer map. No format changed.

**The tests.** `a_request_to_resolve_at_many_unknown_hosts_is_put_off_until_the_map_has_them`. After it,
`known_issue_many_connections_keep_no_more_rounds_at_unknown_hosts_than_one` is expected to fail.
