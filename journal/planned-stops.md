# Coming back from a planned stop

**The problem.** A member of a pair took another boot with the same firmware id for proof that its earlier process had ended. A clone of a frozen machine
[lost a commit](bugs/clone-with-the-same-network-card.md) that way. With that proof gone, every rebooted member of a pair needs an operator. But a cluster that is stopped node by node leaves
pairs behind. Release 0.4 avoided some of them by taking clean stops under 5 s apart for a shutdown, and so a restart in those 5 s stopped the cluster.

## What cannot be done

Let A and B be a pair, and C be logged out.

- **C's answer alone shuts no one out.** A is frozen, and its clone commits with B while C runs. B's disk goes back, and A wakes. To A and B that is a restart of B beside a dead C,
  which is what pairs are for. So a clone of a *running* member needs an operator even if C is back, and a crash with a reboot looks the same.
- **Something must give after a clean stop too.** A and B stop, and clones commit while C runs. Then the originals start in their old boots, and C is away. To them that is a plain
  restart of a pair. So either the reboots or that restart must wait. We chose the restart, which waits only for C. The other choice asks for an operator after plain use.

## The options

| option | why not |
| --- | --- |
| Every restart of both members waits for C. | It needs nothing on the disk, but two crashes beside a dead node would need an operator, for no reason. |
| The partner remembers the last run, and vouches that it ended. | Release 0.3 had that. It needs a new message and two more saved records, and a second stop during the start breaks the chain. |
| Mark the configuration at the stop. | A restarted replica does not know whether its last configuration was committed, so the pair would have to be logged three times. |
| Mark every clean stop. | The next election ends a mark, so each rolling restart would depose the leaders of all the node's hosts. |
| **Mark the term, if the host is or may soon be a pair.** | Chosen. Whether a replica is marked follows from its own folder, and nothing is ever erased. |

`replica/src/rejoin/stop_marks.rs` has the rules and the proof. The 5 seconds went, with the last stage of a stop and its message. Commit `3eb9b55d` has them.

## Wrong guesses

- A marked replica was to name C among the replicas in its answers, which needs no new flag. But its partner ignores those if it knows a newer configuration.
- A replica was to skip past its mark as it joined. Its partner, which may be slower, then finds its own mark passed. So it skips at the partner's first message.
- A follower took the roll once as it began to stop. In seed 178 of the story with six nodes, it then waited for a repair while another member left, and the leader
  proposed a pair just as it exited with no mark. It now calls the roll every 200 ms.
- Every replica that joined a pair skipped a term, even a new learner. In seed 115 of that story, a learner so raised the term just after a voter had stopped, and passed its mark. Only voters skip now.
- A mark was made only if the latest configuration was short. But a restart also counts the settled one, so a pair that had just gained a learner had no mark, and
  asked for an operator. An outside test met that in three planned stops of three, with five machines on slow links, since the stop itself starts repairs.
  The first fix asked whether the running replica knew of a pair, and still failed one run in three: it had settled the learner's configuration, which a restart forgets. It now counts voters.
- Two nodes that are told to stop at the same moment both left at once, so neither could come back alone. Now the second waits until the first is logged out, and the higher number wins a tie.
  Only one of the two can be the pair's member.

## Three that are left of five

Only one other disk need have seen the election that ended a mark. If that disk goes back just as a clone starts from the marked image, the clone joins beside a live original.
If both other disks later go back together, they serve with the original, and a write is lost. A story showed just that.

**It cannot happen within P1,** which lets one replica of a host at a time have an old disk. Once the original has gone on, the clone's image is that one disk. So the partner that voted still has its
later term, the clone waits for its answer, and finds the mark passed. The story needs two old disks at once, and needs that twice.

**Nor are the marks to blame for the last step.** A story with no clone and no stop lost a write in the same way. A is cut off, B and C take D and E back, and commit. B and C then go back together, and A returns.
Those three disks are byte for byte a restart beside two dead nodes, which must mend itself.

Two fixes were built before that was clear, and both were dropped:

| fix | what happened |
| --- | --- |
| A marked replica's vote counts only if all three vote. | A planned stop of five needed an operator in its first seed. Two can pass the third's mark, and it then gets back in only because they elect a leader and take a fourth member back. |
| A replica shows its mark until all three have a configuration of a later term. | It saved the host of the story. The cluster's other hosts, whose marks had rightly ended, forked all the same. That led to the story with no clone. |

## What is left

- Marks are made only in format 0.5, since release 0.4 would ignore the original's.

## Evidence

`lab/sim/tests/dead_nodes/planned_stops.rs` stops and reboots clusters of three, five and six nodes in random orders, and has a story that loses a write without each rule. `recoveries/planned_stops.rs`
adds clean stops and clones to the search. The seeds of `--pairs` reboot and clone members, and `python/tests/test_outages.py` gives real nodes new boots.
