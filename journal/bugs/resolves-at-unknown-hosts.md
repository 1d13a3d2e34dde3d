# Requests to resolve at unknown hosts kept a gateway busy

**How it showed.** In a test of the gateway alone, one connection sent 7,000 requests to resolve made-up commits. Each
named 75 hosts that did not exist. From five seconds later, the gateway spent 86 to 100% of each second in its timers,
for as long as the worker stayed connected. The worker had to send nothing more.

**The cause.** Such a request [opens a round at once](backlog-gets-past-admission.md), with a status query for each
host, and it never fails. So 525,000 queries stayed in the transport, which looks at all of them in every sweep while a
host is unreachable. Their memory was within the connection's limits. It was not enough to make the requests wait for
admission, where they still took 15% of the gateway's time.

**The fix.** A request that never fails must not wait for any number of hosts that may never exist. If the map lacks more
than four of its hosts, the gateway now answers `Again` and asks for a newer map, as it does for a park. The same flood
then leaves nothing behind.

With four hosts in each request, the flood still took 2 to 4% of the gateway's time, and each further connection added as much. So a
gateway also answers `Again` to such a request if its other connections have 64 open. Any number of connections can then keep only 63 more
than one can. A request whose hosts are all in the map is never counted or put off, so a flood cannot keep it out.

Two plain bounds for the whole gateway were tried first. One of 64 failed `each_limit_is_named_when_it_is_met`, which fills a connection with
such requests. One of 8,192 would let four connections each keep the 2,048 that are not handed back.

**What it costs.** At a node that has not yet heard of five of a commit's hosts, the worker [repeats its request](put-off-resolve-spins.md)
until the node has a newer map. While other connections have 64 such requests open, one unknown host is enough for that. No format changed.

**The tests.** `a_request_to_resolve_at_many_unknown_hosts_is_put_off_until_the_map_has_them`,
`many_connections_keep_no_more_rounds_at_unknown_hosts_than_one`, which was the expected failure and is otherwise unchanged, and
`a_flood_at_unknown_hosts_delays_another_worker_only_until_the_map_has_its_hosts`.
