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
come back, admission lets it through [fairly](bug-light-worker-behind-a-flood.md). But it has two ways past admission.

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

**Open.** Three changes were tried in the simulator, with 4,000 calls and an outage of 3 s. The table has a light worker's
slowest call in the first 8 s. Without a reconnection, it was 0.2 s.

| change | the flood reconnects | its node restarts |
| --- | ---: | ---: |
| none | 3.8 s | 7.6 s |
| reruns take no locks, and so wait for admission | 1.1 s | 4.9 s |
| after a reconnection, each `Resolve` waits for a credit | 4.5 s | 7.6 s |
| both, and a gateway keeps only 64 stuck requests for a connection, commits included | 0.9 s | 2.5 s |

None was kept, since none was enough, and each gives up something. A call whose reruns take no locks can starve. Calls beyond
the limit on stuck requests lose an attempt, or [fail sooner](bug-blocked-calls-stop-their-process.md). That limit alone did close
the second way: after an outage of 8 s, the slowest call fell from 3.2 s to 0.5 s.

**What a fix needs.** The missing rule is that whatever has waited for an outage must pass admission when it ends. That
covers unsent commits, requests to resolve, and reruns that follow no real conflict. A `Resolve` cannot simply
wait until all its hosts are back, since one host's answer can be enough to settle it.

**A fix that was taken back.** The commits from `1f2f143` to `9890393`, as merged in `2257f3b`, make requests to resolve and unsent
commits wait for admission. With them both expected failures pass, so do 100,100 seeds, and seeds 5119 and 5127 held with
wakeups of 0.12 s. But `hosts_that_do_not_exist_leave_nothing_behind` fails, since it expects a `Resolve` for hosts with no
leader to open a round, and that request now waits in a queue. That test needs a replacement that is as strict, and the clients'
tests have not been run with the fix. Queries that take an item, or follow an earlier read, still got past admission.

**The tests.** In `lab/sim/tests/overload.rs`, `known_issue_a_floods_backlog_delays_no_one_after_it_reconnects` and
`known_issue_a_floods_backlog_delays_no_one_after_a_long_outage` are expected to fail, with wakeups of 1.7 s and 4.6 s.
`a_floods_backlog_delays_no_one_after_a_short_outage` has the same load without either way past admission, and passes.
