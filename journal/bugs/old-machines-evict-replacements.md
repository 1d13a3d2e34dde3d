# Old machines evicted their replacements

**How it showed.** Two of three machines died in turn, and each was replaced under its name. Later both old machines booted, while the
third node lagged. The healthy replacements exited as superseded, a confirmed write was gone, and `tessel status` said healthy.

**The cause.** [Runs](two-processes-as-one-node.md) were ordered by their start times, so a boot beat a replacement. Each eviction put an
old disk in place of a good one, and a host can spare only one of those at a time.

**The fix.** A start that cannot prove that it is on the node's last folder and machine makes a higher address claim, even for the same
address. Claims already came first in the order of runs, and were already saved by peers, gossiped and recorded by the directory. A
folder never saves a higher claim for itself than its own, so it stays retired. `node/fencing.rs` has the proof, as rule 6.

| option | why not |
| --- | --- |
| a random id for each lineage, and a set of retired ids on each peer | It needs new questions, answers and hellos, the sets grow, and nothing is retired until the cluster is finalised. An old folder could also still evict by claiming a new address. |
| the lineage in the high bits of a run's generation | It has the same hole, since claims are compared first. |
| refuse every folder that lacks the latest run | A disk that is rolled back in place must catch up by itself. |
| refuse copies of a retired folder too | Restoring one backup twice would be refused. Someone has to make a copy, and it does no more harm than an empty folder. |
| claim by the clock at each change of address, as before | An old machine that boots with a new address, and reaches no informed peer, outbids its replacement. So a new address now adds 1, a moved disk 100 and 1,000 for each peer that it hears, and another folder at least 10,000. |

**Wrong guesses.**

- An empty folder was at first always to be a replacement. But a volume that fails to mount would then retire a host's only replica.
- With claims, the stories for rules 2 to 5 passed without their rules, because the map's gossip also stopped the original. Those rules are
  still needed when gossip is late, or when the two processes share a lineage. So those stories, and two thirds of the seeds' older twins,
  keep a replacement that passes for a restart.
- A copy that was started at an address which its node had left was at first a replacement too. An older test showed that it had always been refused, and it still is.
- A clean stop and the same machine name at first proved a reboot where there is no hardware id. That was listed as beyond any rule, but a clone
  passed too, and its original then evicted it. Such a folder now counts as moved. The price is `--stopped` for an override after a reboot, and
  that a disk which is rolled back to before a reboot is refused until `superseded` is deleted.
- A moved disk at first added a fixed 100. So a clone tied with its original whenever that also found itself moved, and heard of no later claim.
  The stride now grows with the peers that were heard. An original that hears all those that its clone did is refused by one of them.
- Once the old machines were refused, `tessel status` called the cluster stopped, since the names led to them. It now tries a read through a replica that does report.

**The cost.** A replacement asks up to eight nodes for their maps before it starts, which takes a second if one of them is silent. The map
changes once. A start in place reads three more small files, and writes one after a reboot. Commits are not touched. A disk that is rolled back
to before its node's last replacement or move is refused, until the file `superseded` is deleted.

**What no rule here can do.** Each of these looks, to every disk and peer, exactly like a start that must be allowed.

- An old machine that boots with an *empty* folder is a replacement. So is one that died before its empty folder had made a claim.
- A replacement that died before anyone heard of it can boot later with the higher claim, if its clock was ahead of its successor's. It has
  taken no part, so it acts as one empty folder does.
- A snapshot that is mounted on its own machine, while the node is down, passes for the disk attached again. It is an old disk, restored by hand.

**What this left open.** A clone could tie with its original, and a reboot could pass for a copy.
[A later fix](folder-believed-without-proof.md) ended both, and took out the stride that grew with the peers heard.

**The tests.** `lab/sim/tests/replacements.rs` and `tessel-cli/tests/processes/replacements.rs`. Without `ReplacedFoldersAreRetired`, 13 of 400 seeds with
`--twins` failed, 9 of them with a wrong answer.
