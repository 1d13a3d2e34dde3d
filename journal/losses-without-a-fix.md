# The losses that have no fix

Each loss here is left because two histories look the same to the node that must decide, and the promises ask for opposite answers in them. A rule can then only choose which promise to break.
The names of the expected failures begin with `known_issue_`, which this page leaves out.

## A handle that escapes from a body

A body sees a handle one message after its host has read it, and the host has promised nothing by then. The variable may lose its last reference and be collected while that answer is on its way to a paused worker.
[The end of the call adopts the handle](bugs/escaped-handle-lost-its-variable.md), and so do heartbeats, but either can be too late.

A fix exists at a price: confirm every read of a reference before the body sees it, or have each such read enrol, move the horizon and pass the barrier. The first adds a round to every call that follows a handle, and the second
can add a write to the log. Neither helps an attempt that has seen a commit which is never applied, or has made the variable itself. So an escaped handle can always lead nowhere, and neither was built.
The test is `it_keeps_its_variable_before_either_has_adopted_it`.

## A worker that an override has forgotten

A worker is safe if any host still has its enrolment, since a variable that is older than an override has every host for a referrer, and no birth. It is also safe if its gateway has kept running.
Otherwise take two histories. In one, a worker enrols in the entries that are lost, gets a handle, and is paused. In the other it never started. Once its gateway's memory is gone too, every disk and every running node is the same in both.
P5 keeps the variable for ever in the first, and deletes it within five minutes in the second.

| rule | outcome |
| --- | --- |
| Keep older garbage until an operator says that no such worker is left. | It was tried in the story, by withholding the gateways' answers. The paused worker kept its variable, but so did one that had exited, 30 minutes later. Every override follows a lost or restarted node, so each would leave its garbage, even those that lose nothing. One old link of a list keeps all the later ones, so the leak has no bound. |
| Enrol each worker at a second host, or on its gateway's disk. | It narrows the case, for a second write at each connection. The machines that an override gives up can have both records. It was not built. |
| Have a stopping node's deposit carry its enrolments. | It would cover a clean restart, if a keeper survives and returns the deposit before the hosts ask. It needs a new message, and was not built. |

The test is `a_paused_worker_keeps_its_variable_though_its_node_has_restarted_too`.

## A split during an override

The far side of the split sees a copy whose root's host is away, and must go on serving it (P6). That is the same whether or not an override is given meanwhile, so the far side cannot act.
The near side sees silent nodes, which is the same whether they are dead or cut off. If it waits for them, two lost machines can keep a cluster down for good. So only the operator can tell, and
[the command asks](bugs/override-in-a-split.md) and checks each link first. A split can still begin between that check and the news.

A lease on each copy would end it, but P2 would then rest on clocks, and copies would stop with their root's host.
The test is `copies_agree_though_the_network_splits_just_as_the_order_is_given`.

## A disk, a boot or a process is taken for another

| the loss | the history that looks the same, and must go on | what another rule would cost | test |
| --- | --- | --- | --- |
| A clone with its original's firmware id frees the variables of that machine's silent workers. | A reboot. | To keep them for a day fails a worker that is paused for longer, and breaks P5's five minutes at every reboot. To keep them for ever needs `tessel gone` after each. | `a_clone_with_the_same_firmware_id_spares_its_originals_workers` |
| An only replica, or a cluster on one machine, serves from an old disk. So does a folder from before its cluster grew, to a worker that knows no later map. | A crash just when the disk was copied. | Only a counter that is kept off the machine could tell, and such a cluster has no other machine. | `an_only_replica_does_not_serve_from_an_old_disk` |
| A majority's disks go back in place, or have reported a flush that they did not make. | A power cut before the lost write. | To wait for every replica at each commit would survive it, and would stop a host whenever one node is down. | `a_write_outlasts_a_majority_of_disks_that_go_back_in_place` |
| A machine is resumed twice from one memory snapshot. | A pause. Both have every secret and number of the original. | None can tell. | none, since the simulator cannot copy a running node |
| A process that the operator has declared stopped makes a second majority. | The same, with a true word. | Without the word, a host that has lost two nodes never recovers. | `a_false_word_that_the_original_has_stopped_makes_no_second_majority` |

A start on an empty folder stops the node's running process. That loses nothing while the other replicas have their disks. A flag to confirm it would keep a supervisor from replacing a lost disk by itself, which deployments rely on.

## The other old losses

| what happens | where it stands |
| --- | --- |
| An override leaves a transaction partly applied, and stored handles that lead nowhere. | The missing part was only on the lost disks. To undo the rest would undo every later commit that read it, on hosts that lost nothing. The operator accepts this with `--accept-data-loss`. |
| A replica discards a sound log after an override. | A snapshot's first chunk does not show its configuration, so a replica cannot tell whether its own was lost. A new kind of chunk could. No data is lost, but a second lost disk then needs an operator. It was not attempted. |
| A body commits without the work of a goroutine or thread. | [Two programs look the same](bugs/late-thread.md) up to the commit, and one is correct. The test is `a_body_commits_nothing_without_its_goroutine`. |
| Equal decimals in a wrapper of the program's own are two keys. | [Attempts failed](bugs/one-key-two-entries.md), since the wrapper shows only its text. |
| `restore --at` is off if the nodes' clocks were. | The clocks are the only record of the time. |
| A handle that is made from an id is stored after its variable has gone. | Nothing that could be reached is lost. A host cannot tell a deleted variable from one [that is yet to be committed](bugs/handle-sent-before-its-commit.md). |
| A handle in a Rust `Dynamic` keeps nothing. | It is bytes, as an id is. A commit that would store it fails with `Missing` once the variable has gone. |
