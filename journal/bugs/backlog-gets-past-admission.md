# After an outage, a flood's backlog gets past admission

**How it showed.** The promise check broke W1 with `power chaos --flood --nodes 3 --seed 5119`: two of 1,340 wakeups took
1.46 s and 2.19 s. Both came within 11 s of an outage in which every node had been restarted, while three programs kept
4,000 wide commits open each. The late waiters shared no connection or variable with that flood. They did share its
leader, since one node led every host.

The flood stood still too. For 7 s after the outage it committed under 900 calls, and then 10,800 in 3 s, which is
nearly its whole backlog. The other workers ended 4 calls a second meanwhile, against about 250 before and soon after.
A hypervisor was taking a third of the cores, but that only made it longer. With `soup --flood --nodes 3 --seconds 60
--seed 5127` and nothing taken, the others ended a tenth of their usual calls for 2 to 4 s after each outage, and a wakeup
took 0.84 s.

**The cause.** A request that waits for a lost host uses no credit, so that its worker's other calls can go on. During an
outage a flood's whole backlog therefore leaves its worker, and waits at the gateway. If it is still there when the hosts
come back, admission lets it through [fairly](light-worker-behind-a-flood.md). But it had two ways past admission.

- **The worker reconnects.** It cannot know that its commits were never started, so it asks to resolve them all. A
  `Resolve` never waits for admission, and has every participant log a fence. Each answer then looks like a conflict, so
  every call reruns with locks. A request for locks never waits for admission either, and nor does the commit that follows.
- **The outage lasts over `UNREACHABLE_AFTER`.** Admission then lets the commits through so that they can fail, and each waits
  in the coordinator for its `LAST_CHANCE`. If the hosts come back meanwhile, all of those are prepared at once.

Either way, thousands of requests are in the hosts' inputs and logs, which are first in, first out, and a wakeup waits
behind them. A node can be so busy that its workers leave it, and they then resolve their backlog again at the next node.
On slow simulated cores that went on for over 10 s, and calls failed with `Unreachable` though every node was running.

The check does not record a flood's attempts, so this was traced in other runs. Three real nodes on eight quiet cores had
the same flood, an outage of 3 s, and a restart of the last node. Each flooding program reran 4,000 to 4,150 calls, and a
light program had calls of 1.4 s and 0.9 s. With 100 calls open in each, its slowest was the first, at 0.4 s. Seed 5119 fits
the first way, because its restarts broke the flood's connections.

**What was not enough.** Three changes were first tried in the simulator, with 4,000 calls and an outage of 3 s. The table has a light worker's
slowest call in the first 8 s. Without a reconnection, it was 0.2 s.

| change | the flood reconnects | its node restarts |
| --- | ---: | ---: |
| none | 3.8 s | 7.6 s |
| reruns take no locks, and so wait for admission | 1.1 s | 4.9 s |
| after a reconnection, each `Resolve` waits for a credit | 4.5 s | 7.6 s |
| both, and a gateway keeps only 64 stuck requests for a connection, commits included | 0.9 s | 2.5 s |

None was kept, since none was enough, and each gives up something. A call whose reruns take no locks can starve. Calls beyond
the limit on stuck requests lose an attempt, or [fail sooner](blocked-calls-stop-their-process.md). That limit alone did close
the second way: after an outage of 8 s, the slowest call fell from 3.2 s to 0.5 s.

**The fix.** The missing rule was that whatever has waited for an outage must pass admission when it ends
(`gateway/scheduler/admission/`). Nothing has changed in what a commit, a fence or a `Resolve` decides.

- A request for an unreachable host has its last chance in admission's own queue, and fails from there.
- A `Resolve` waits for the budget, in its session's turn. It needs a leader for only one of its hosts, since one
  answer can settle it, and it never fails. No other call depends on it, because a host asks for the recovery of an
  undecided commit by itself. It does not wait if the gateway already has a round for that commit, or if the
  gateway's map has none of its hosts. The queues are bounded by each connection's limit on open requests.
- A first attempt whose connection ended under its commit reruns as a first attempt, without locks (`worker/locks.rs`).
  A call does so only twice, so neither a real conflict nor a connection that keeps breaking can keep it from its locks.
- There was a third way. A commit that stores references or relies on reads starts at once, and waited for the outage in the
  coordinator. Once a host has had no leader for a second, such a commit gives up its call's locks, and waits for admission
  again. Its round stays in the coordinator, which still protects its references, and no longer has a last chance of its own.
- A rerun's large commit gives up its call's locks before it waits for a lost host. The first change would otherwise have had it
  keep them through its last chance.

| the flood of 4,000 calls, in the simulator | slowest wakeup before | now | slowest light call now |
| --- | ---: | ---: | ---: |
| it reconnects | 1.7 s | 0.10 s | 0.61 s |
| its node restarts | not measured | 0.06 s | 1.5 s |
| the outage lasts 8 s | 4.6 s | 0.13 s | 0.16 s |
| its commits store references | 1.9 s | 0.06 s | 0.21 s |

The last row's "before" has the other three changes, and a light call then took over 12 s.
On real nodes, seeds 5119 and 5127 then held, each with a slowest wakeup of 0.12 s.

**The cost.** A worker with a backlog learns the outcomes of its commits in turn, and so later. A `Resolve` may also start a
heartbeat late, if its first host is not the first to come back. A call may lose two more attempts before it takes locks. A commit
that has waited for a lost host waits behind its session's backlog without locks, and so is more likely to conflict. If the
host stays away, that commit fails about 6 s into the outage and not 5 s, since its last chance begins only once the host is unreachable.

**Hosts that the map lacks.** At first a `Resolve` for such hosts waited in a queue too. That leaked nothing, but it failed
`hosts_that_do_not_exist_leave_nothing_behind`, which expects the request to open a round. Such a request now does so, as it did
before the fix. So one worker's backlog of them still gets past admission at a node that has not yet heard of any of their hosts.
Those of other workers, and any request for more than four such hosts, are [put off](resolves-at-unknown-hosts.md).

**Requests for items.** A query that was not a call's first plain read never waited for admission, and nor does the commit that
follows it. A gateway kept 2,048 such queries for a connection, and sent them all when their host was back. With a flood that looks
in a bag first, a light call took 2.6 s, against 0.07 s with no outage. Such a query now waits in admission if its host is down,
its call has no locks, and it is a first attempt. That alone made things worse, at 4.5 s: a local host answers within the turn, so
the budget was free again before any commit had come. So the query's share stays taken until its connection's next request that
cannot wait, or for 50 ms.

**Reruns and calls that hold locks** stayed open for long.

An expected failure for the reruns was deleted in `e5e1819b`, because its light calls stayed within their 2 s. We guessed that its 600 variables were too few, since it had taken
2,048 holders of locks to delay a call by 2.6 s. That was wrong. It passed with 60 and with 1,998 variables too, and with two variables for each task among 1,998 or 4,000.
It is back as a plain test, `a_backlog_of_reruns_delays_no_one`. Reruns still passed admission.
`a_backlog_of_slow_reruns_that_look_for_items_delays_no_one` showed it with bodies that read, pause for half a second and look in a bag.
A light call then takes 2.5 s after an outage of 3 s, and 0.8 s if the nodes come back at once. Slow bodies that look for no item delayed it by 0.7 s at most.
Later changes brought the two figures to 1.9 s and 0.6 s, which is just within the limit of 2 s. So the test now also fails if the backlog doubles the wait.

The missing rule was that being under way is no excuse for a session that has far more requests out than its credits explain (`FloodsGoInTurn`). A running body uses no credit, so slow bodies
can bring any number to their commits at once.

| a light worker's slowest call | after an outage of 3 s | if the nodes come back at once |
| --- | ---: | ---: |
| before | 1.9 s | 0.6 s |
| such a session's commits wait for the budget, and for nothing else | 0.70 s | 0.34 s |
| and its reads at a host that is down wait too, without their locks | 0.45 s | 0.34 s |

Neither rule applies until a session has 128 requests beyond its share. A commit that stores references still cannot wait, and nor does the query with which a call waits after its commit was handed back.

**The tests.** In `lab/sim/tests/overload.rs`: the four whose names begin with `a_floods_backlog_delays_no_one`, and
`a_backlog_of_commits_that_store_references_delays_no_one`. `a_backlog_of_calls_that_are_under_way_delays_no_one` has
requests for items. The unit tests are `requests_to_resolve_outlast_an_outage_and_then_take_turns_as_soon_as_any_host_is_back`,
`queued_requests_to_resolve_are_bounded_and_leave_with_their_worker` and
`a_commit_that_was_lost_with_its_connection_reruns_without_locks_but_only_twice`, with the two whose names begin with `a_held_commit`, and
`a_large_commit_gives_up_its_locks_before_it_waits_for_a_lost_host`. The rules are `ResolvesAwaitAdmission` and `HeldCommitsAwaitAdmission`.
