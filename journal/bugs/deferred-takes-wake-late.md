# Deferred takes woke up to 4 s late

**Found by** `tessel torture --nodes 3`, with seeds 95102, 5151 and 5152.

**How it showed.** A take neither ended nor reran for seconds after one of its sources had changed (P4). In three
new runs of those seeds, all 28 late wakeups that were printed fell within the fault of slow links.

| cause | fix | rule |
| --- | --- | --- |
| The take was not asleep. Its commit waited behind a large entry, at any of its hosts. | Large values are [preloaded](../preloading.md). | `LargeValuesArePreloaded` |
| After losing its item, one attempt could send seven more commits, and then wait for locks in place. It could also park, and so sleep through the change. | Such an attempt sends nothing new after 250 ms, and the body reruns before the take runs in place. | `LosersRerun` |
| A take over two hosts did not notice an item that came and went at the first. | Its host asks for the guard's version after each arrival and each change. | `GuardsWake` |

The simulator had excused the last two. It stopped its clock when a worker took the operations over, and
it counted parking as waking. It now does neither.

**Cost.** Contended takes rerun their bodies more often. A host sends each guard up to one more look in a millisecond.
Neither was measured. The first and last fixes wait for the upgrade to be finalised.

**What is left.** A take over two hosts that stores its result on a third needs about ten messages in a row. On a full link each
waits up to 50 ms, so starved cores can still take it past the second. No host looks at a source while a take is on its
way there, or its refusal on the way back. An item that comes and goes in just that time wakes nothing.

**Tests.** `lab/sim/tests/stories/preloading.rs`, and the three stories of the last two rules in `lab/sim/tests/deferred.rs`.

## Every run

The first row is a release build, and the others are debug builds. The load average on 32 cores was between 20 and 140.

| code | seed, and its slowest wakeup in ms |
| --- | --- |
| before | 95102: 1,941, **failed**. 5151: 3,888, **failed**. 5152: 3,797, **failed** |
| preloading | 5151: 848. 95102: 1,185, **failed** |
| and the first forms of the other two | 95102: 1,277, **failed**. 5152: 689. 73101: 1,586, **failed**, once for [a stalled node](late-wakes-under-overload.md) |
| all, and the fix for that | 95102: 664. 5151: 1,011, of which the worker lacked a core for some. 5152: 921. 73102: 892. 73101: 668, 73103: 1,294 (likewise) and 73105: 673 **failed P6**. 73104: 1,380, **failed P4** once on slow links, and P6 |

Every miss of P6 in the last row was at the dock. Three were traced. One line moved slowly beside large commits. In the other two, a body had worked with its locks for about a second,
and younger calls then passed it. That fits [the hold limit](../checking-deferred-operations.md#what-they-found).

These are runs of a release build of `d8c6c786`. The load average on 32 cores was between 28 and 119, and 68 or more at the end of each.

| seed | slowest wakeup in ms | missed |
| --- | --- | --- |
| 95102 | 1,152 | P4 twice, on slow links |
| 5151 | 846 | P6 once |
| 5152 | 644 | P6 once |
| 73101 | 767 | P6 three times |
| 73102 | 2,211 | P4 twice on slow links, and P6 nine times |
| 73103 | 1,171 | P6, 17 times |
| 73104 | 695 | nothing |
| 73105 | 1,153 | P6 twice |

All but two of the printed misses of P6 were at the dock, and led to [a fix](slow-answers-cost-a-call-its-place.md). Each late wakeup was a take over two hosts. In 95102 those were
under 1.2 s. In 73102 no put at their first host returned for two seconds, and the logs do not say why.

A debug build with that fix ran three seeds, with a load average between 128 and 230. All **failed** P6, and 73101 also P5, while the machine stalled for seconds. Their
slowest wakeups were 751 ms (5151), 856 ms (5152) and 769 ms (73101). These runs cannot show whether the fix helps.

A release build of `ca2a2441` then ran each seed once, four at a time, on a machine that did little else. No run missed P6.

| seed | 95102 | 5151 | 5152 | 73101 | 73102 | 73103 | 73104 | 73105 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| slowest wakeup in ms | 612 | 963 | 682 | 804 | 1,957, **failed** | 799 | 936 | 798 |

In 73102, four deferred takes over several queues stayed parked for 1.5 to 2 s, all within the same few seconds, and the machine did not stall. That seed also failed P4 above,
so load is not the cause.

## The trace of seed 73102

A scratch build logged each request, wait and reply at every gateway and host. Five runs of the unchanged code, on a machine with a load average of 50 to 110, had slowest
wakeups of 1,259, 2,242, 1,226, 1,202 and 853 ms. The last three were traced. Seven takes that went over 950 ms without a rerun were followed, all amid slow links or large commits.

| cause | takes | fix |
| --- | ---: | --- |
| The take's patience ended, and its host said "retry". A host says that even after a change, if its log holds a large entry. The worker ran the take in place, found an item, and waited up to 790 ms in the queue's line with no body running. | 2 | Before a take runs in place, the attempt reads its sources' lengths. If one has an item, the body reruns. The read is a part of the attempt, so no item can come between it and the park. It replaces an advisory read that only some refusals made. |
| A consumer that had read a copied variable lost its item. Its rerun asked for another before the body began, and waited 1.3 s for it. | 1 | A rerun that wants an item starts its body first. |
| An attempt that was owed a rerun kept sending commits after its 250 ms, since the last refusal was "elsewhere", which is no loss. | 1 | The limit holds after any refusal. This has no story of its own. |
| One of the commit's hosts changed its leader, which took 400 ms, and the commit was then refused. | 2 | None. A call cannot rerun while its outcome is unknown. |

The seventh was not found in the trace. The wakeup of 2.2 s was in a run with no trace. Its journal fits the first cause, since it ended with no rerun.
The wrong guess was that a large entry had stalled the log for that long. On slow links no small commit in the traces took over 460 ms.

With the fixes, on the same loaded machine, no run failed P4. The slowest wakeups were 878, 840 and 1,000 ms with seed 73102, 664 with 95102, 641 with 5151 and 689 with 5152.
All six **failed P6**, nearly always [at the dock](../writing-a-setting.md#what-is-left), as the runs without the fixes had.

Two stories in `lab/sim/tests/stories/refused_takes.rs` fail without the rule `TakesQueueUpInReruns`.

## The wakeups of over two seconds

Seed 73102 still failed about two runs in four, so the cause of its 2.2 s was not the first above. A scratch build logged every input and message of every node. In one run, three takes
went 3.0 to 3.4 s without an end or a rerun, and all had a commit at host 3. These are the times in seconds from when the links became slow.

| time | event |
| ---: | --- |
| 0.64 | A commit of 8 MiB for hosts 1 and 3 reaches node 2, which sends the prepares. |
| 2.53 | The large prepare has crossed to node 3, which starts to preload it. |
| 2.54 | Its worker moves to node 1, and asks for the outcome there. Node 1 sends both hosts a status query. |
| 2.62 | With one or two slices of 128 acknowledged, host 3 sends the commit's entry to its followers, nearly whole. |
| 2.62 to 5.6 | Host 3 commits nothing. The rest of the slices, which are now useless, share the links with the entry. |
| 5.63 | The entry commits, and two of the takes end. The third does at 5.83. |

A status query must not overtake a commit, or it would fence that out. So the host served the commit at once when a query came, and the preload was wasted. The worker seems to have been going back to
its first node after an earlier fault, which is why one seed met this so often. Any recovery or reconnection does the same.

The query now waits with the commit (`QuestionsAwaitPreloads`). Its answer comes no later, since a yes had to wait for the entry anyway. The wrong guess of the last section, that a large entry had stalled the log, was right for these.
`so_it_does_if_someone_asks_about_the_large_commit`, in `lab/sim/tests/stories/preloading.rs`, fails without the rule.

## The runs after that

Before the fix, three traced runs of seed 73102 were made, and the 3 s stall was in one. The way in which two of them were started spoilt their verdicts. The third failed P6 twelve times, and nine of the ten that were printed
were at the dock. With this fix and [reading ahead](pops-took-a-round-trip-each.md), two more traced runs kept P4, and failed P6 once and five times, none of them at the dock.

These are two passes of one release build without tracing, on three nodes, two runs at a time. The last four seeds were chosen beforehand. The runs shared 24 cores and their disk with compilers. The second pass was made
because the load had fallen. Under 1% of the CPU was stolen. **No run failed P4.**

| seed | first pass: load average | slowest wakeup, ms | longest standstill, ms | misses of P6 | second pass: load average | wakeup | standstill | misses |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 73102 | 143 | 751 | 2,522 | **1** | 78 | 794 | 1,488 | 0 |
| 95102 | 141 | 777 | 4,419 | **22** | 76 | 843 | 1,555 | 0 |
| 5151 | 108 | 798 | 2,119 | **1** | 58 | 649 | 1,838 | 0 |
| 5152 | 112 | 1,098, with a wait for a core | 2,113 | **1** | 63 | 755 | 1,149 | 0 |
| 310001 | 87 | 931 | 2,385 | **1** | 55 | 875 | 1,326 | 0 |
| 310002 | 84 | 685 | 1,902 | 0 | 57 | 745 | 1,390 | 0 |
| 310003 | 66 | 663 | 1,727 | 0 | 65 | 652 | 1,158 | 0 |
| 310004 | 66 | 993 | 2,217 | **1** | 63 | 734 | 1,148 | 0 |

Every miss that was printed began during the fault of five large commits. Five were takes in [a queue's line](takers-blamed-in-a-moving-line.md), and the ten of seed 95102 were pushes at the dock. In a trace of that fault the event loops kept turning,
but up to 280 ms passed between two flushes. In another, a line of takers moved by age, at 100 to 370 ms a commit. Seed 5151, cut to 55 s, passed twice on eight cores of its own, with standstills of 1,042 and 1,141 ms.
