# The bugs of 0.5 that are still open

Outside tests of release 0.5 found these, on real nodes. [The manual](../../docs/known-issues.md) says what to do about them. The causes come from reading, and no fix has been tried.

An expected failure must fail on every run, however slow the machine is. So a bug that rests on a race, a measured time or a very large load has none, and where bugs are alike, only one has a test.
Each test's name begins with `known_issue_`, which the table leaves out. They are in `python/tests/test_known_issues_of_calls.py` and `test_known_issues_of_tools.py`, unless another file is named.

| symptom | cause | expected failure |
| --- | --- | --- |
| **Stops and lost machines** | | |
| A clean restart beside a dead node leaves hosts unserved, long after a third node restarted during a pause. | Word that a node is stopping names no run, so `Replica::note_stopping` believes it after that node's next start. | none |
| A stall of three seconds during another node's clean stop halts the cluster. | The leader logs the stalled member out, which leaves a pair with the node that is exiting. | none |
| A clean stop and reboot, just as another node starts, needs an operator. | The stopping node exits at the missing member's first answer (`awaits_logging_out`). It is then made one of a pair, or its partner passes its stop mark. | none |
| A lost machine's second node cannot be removed, if the first was declared gone within ten seconds. | `check_not_second` counts a move's destination as a replica, and nothing calls off a move to an absent node. | none |
| A move to a node that is being rebuilt ends in a needless `--accept-data-loss`. | `Knowledge::is_quorum` counts the lost log of a learner that has never voted. | none |
| `/ready` passes with a replica 9 to 17 s behind on a link of 1 Mbit/s, and the next stop stalls the host for 20 s or more. | It goes by the node's own report, and [only the leader knows](replica-behind-on-a-narrow-link.md). | `a_replica_that_is_behind_on_a_narrow_link_knows_it`, in `lab/sim/tests/stories/slow_machines.rs` |
| **At the limits** | | |
| Some turns still grow with the load, as a new leader's first does with its host's workers and outcomes. | [The loops that remain](../bounded-turns.md#the-loops-that-remain) have no slices. | `known_issue_a_host_of_many_workers_gets_a_new_leader`, which `scripts/limits` runs |
| After a failover, a call that has long been parked on a host with over half a million watched keys wakes late. | Every watch is set again, and the oldest go last. | `known_issue_a_new_leader_need_not_answer_a_crowds_watches_before_an_old_park_can_wake` |
| After a burst at full bounded queues, the rate stays low and the backlog grows. | Each take wakes every parked push, and reruns pass admission. | none |
| A small host is never repaired, or a large one overfills a node. | `Items::weight` and `Living::weight` scale up a sample: the first item, or the first 256 collections. | none |
| Parked calls, or collecting a large cycle, take a node past its memory limit. | A watch counts as 128 bytes and takes about 1.5 kB. `Collector::learn_from` raises its budget whatever memory is free. | none |
| A worker that is parked on hundreds of thousands of different keys can wake late when its node is lost. | The new node must set a watch for each, so [no order helps](movers-wake-late.md). | none |
| Thousands of calls that wait on ranges wake up to 3 s late. | `park_with_ranges` parks on whole pages, so each insert has every range on that leaf read again. | none |
| Past a million scattered handles on a node, reclaiming stops, and `tessel status` calls live workers unheard. | `Holds::roots` gives an empty answer past `MAX_BLOCKS`, which is taken for silence. | none |
| **Wakeups and progress** | | |
| A rerun waits out an outage for a variable that only its last attempt read. | `Call::begin` prefetches all of that attempt's keys together, and repeats a stuck request for ever. | `a_rerun_does_not_wait_for_what_only_its_last_attempt_read` |
| So does a call that has guessed an old value. | The guess seems to be checked only with the next read, which is stuck. | none |
| A deferred claim from two queues gets nothing from one while the other's host is down. | `Call::offer` leaves its commit standing at the last source's host, so its outcome is unknown. | none |
| A call that is parked on two ranges misses a change to one while the other cannot be read. | `Call::compare_ranges` reads every range again, and nothing is parked meanwhile. | none |
| One undecided submit across hosts stops later submits to its queue, and they end in doubt. | Jobs keep the order of their commits, so later ones wait for its decision (`host/src/jobs/exposed.rs`). | `an_undecided_submit_does_not_stop_later_ones` |
| `resolve` waits for a participant that is down, though another has the outcome. | A gateway that recovers a commit assumes that every participant places jobs (`coordinator/placing.rs`). | none |
| In a worker with parks on both sides of a split, a contended call starves if its body takes half a second. | The worker must [change sides that often](worker-flaps-across-a-split.md), and moving drops a rerun's locks. | `a_contended_call_commits_though_it_takes_longer_than_a_stay`, in `lab/sim/tests/splits.rs` |
| Across a split, a deferred take from two queues ends after 1.4 to 1.9 s, where a client of 0.5 takes 0.6 to 1.2 s. Its body reruns in time. | It was not traced. | none |
| A take of over 1,024 items can stay parked for ever. | `first_jobs` stops at `MAX_JOBS`, and `has_passed_over` ignores the rest. | `a_long_take_gets_the_late_item_that_it_passed_over`, in `lab/sim/tests/stories/passed_over.rs` |
| A reader's call that abandons a write reruns without end beside a writer. | `consider_cut` rules a snapshot out for an undone write, and a reader has no locks to fall back on. | `a_reader_that_abandons_a_write_reruns_on_a_snapshot` |
| After an override, a correct write of a copied variable sometimes fails as `Misuse`. | Programs race to remake a copy under one id. The loser keeps it marked as uncommitted, so `refuse_dangling` refuses the root that lists it. | none |
| An alteration reruns parked calls. | They are parked on the map's layout, or on the old tables, which it deletes. | `an_alteration_does_not_rerun_a_parked_call` |
| A copy that is made during an override is dropped at the next election, which reruns parked calls. | Its birth is dated before the override's mark, and only the next leader's `void_old_copies` sees that. | none |
| **Tools** | | |
| A consumer is lost to changes that it is never given, such as an alteration's copying. | All of a host's changes count against `keep_bytes`. | `an_alterations_copies_do_not_count_against_a_consumer` |
| A second program's `alter` is refused, and told to cancel the first's work. | `Run::begin` refuses any other plan, though any process may finish the pending one. | `an_alteration_finishes_a_pending_one_first` |
| An alteration cannot resume after a restore that merges hosts. | The plan's hosts are plain numbers, which `backup/transplant.rs` does not map. | none |
| An audit line does not name the certificate of a command that runs on a node's machine. | The command has moved to the Unix socket, which has no certificate (`Caller::describe`). | `an_audit_line_names_a_caller_on_the_nodes_machine` |
| **Speed** | | |
| A lead stays behind a narrow link. | Small packets cross it quickly, and [no follower knows what large ones would take it](lead-stays-on-a-slow-machine.md). | `a_lead_leaves_a_narrow_link`, in `lab/sim/tests/stories/slow_machines.rs` |
| An index on a status or on a time of update cuts the rate of writes by 5 to 20 times. | Removals rewrite one leaf, which takes one commit in each round trip. | none |

The simulator has two more. `--seed 1 --kinds --sponsors` fails its check of progress, with nine attempts against no rival. That pair of modes is not one that CI runs, and it has not been traced.
The excuse for a wakeup that a split delays is too wide: it covers every earlier commit on several hosts, even if all of them are on one side.

## Those that no longer show

Their programs passed when they were run again on 0.6.

- A full node refused to cancel an alteration. The freeze and the epochs that this writes no longer count as growth.
- A correct call failed for good, [by a layout that its worker remembered](misuse-by-a-remembered-layout.md).
- The procedure for going on with one machine named the wrong step.
- One `tessel get` left a copied variable whose dump the last release refused, and a machine that was lost in an upgrade stranded the cluster.
  Both began from release 0.4, and neither showed with 0.5 as the last release. The cause of the first remains: `mend` still drops an outdated copy before it unlists it.
