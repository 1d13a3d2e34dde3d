# One rule for taking part

New orders of faults beat the rules for rejoining three times. Those rules were spread over ten files, and each leaned on a proof that was made for three
replicas on three machines. They are now one pure function, in `replica/src/rejoin/verdict.rs`, whose header states it.

## The search

`replica/src/tests/recoveries` runs that function, and the shipped choice of witnesses, in a model of one host. It takes every history of up to three steps (two among
five replicas): a death, a return, a replacement, logging out and in, `remove --gone` and growth. Then it gives every machine every fate: it runs, is away, restarts, or returns on an
empty, blank, copied, rolled-back or retired folder. One node that is away is overridden if no folder is spoilt. No node may then be able to serve without the last write.

Each old behaviour is a rule that a test switches off, and the search then finds the history that was reported. Its steps are atomic, so recoveries amid moves and elections are left to the simulator.

## A replacement in a pair

Let C be dead, and compare these histories:

1. A and B stop, and both start again.
2. A stops and is replaced, and a write is confirmed. B's disk goes back in place, and A's old folder is started.

At the end A and B have the same bytes in both. So one of the two histories must need an operator.

| option | why not |
| --- | --- |
| Ask whenever both of a pair have restarted. | That is plain use, and what pairs are for. |
| Let only a partner that has kept running vouch. | It stops an empty B, but not the second history. |
| **Ask at each replacement, for the word that the old folder will not be started.** | Chosen. It deleted the trails, the seats and three messages. |

The third node's answer is no substitute, since A's old folder knows only the pair, and would never ask it.

## Logging out

A leader drops lost members down to a majority of the map's replicas, by the steps of an ordered move (`replica/src/rejoin/logging_out.rs`). Three voters that are left of five have quorums
of two, and five replicas are promised to survive two lost disks. So their commits wait for all three, just as they did before the two were dropped. The search finds the loss without that.
It also found that a first draft let two lost disks forget a replacement among those three, so they need an operator's word as a pair does.

### Two clean stops

C stops, and then B stops and starts again while A runs. Now let A be paused as B stops, and be replaced. All three nodes run and confirm a write. B's disk goes back in place, and the
paused A wakes and reaches only B. A and B cannot tell the two histories apart. So if B may rejoin without C, then a replacement of A must need an operator's word, which is what a pair is.

As B stops, no one knows whether it will restart or the cluster is being shut down. A pair at every shutdown would have each cluster in containers ask for that word when it starts again.
So in release 0.4 stops under 5 s apart counted as a shutdown, and B then waited for C. [Stop marks](planned-stops.md) have replaced that. Having A vouch for C's last words was considered, and fails in the second history.

### A disk that has just hung

C's disk hangs, and B restarts before that is noticed. C cannot save B's run, so it does not answer, and B waits. It could answer from memory. But a node with a hung disk is usually restarted next,
and it would then have forgotten that run, while its folder passes for sound. That is an old disk, and B's may be a second. Seeds fail when the rule `RunsAreSavedFirst` is switched off.

A clean stop could wait until every neighbour had shown a write. That was tried, and [stopped a cluster for a hiccup](bugs/stuck-disk-stops-a-restart.md). It would also leave the disk that hangs a moment later,
which is just like a node that dies while another is down. A joiner's new host is in the same position, since its replicas [cannot tell that they are new](bugs/joiner-dies-at-once.md).

### An address in `--peers` that does not answer

A machine with most of a host's voters restarts, and one of its `--peers` is silent. Its map may say that the node there was removed. But a new node may have joined at that address, and
have taken the host over with others, after which this machine's disk went back. The removed replica that the old disk remembers would know no better. Only the silent address tells
the two apart, so the host waits, and `tessel status` names the address.

## What is left

A disk that is rolled back in place looks like one that was not. Each case below is therefore the same, to every running node, as one that must mend itself.

| case | it looks like | why waiting for an operator would not do |
| --- | --- | --- |
| A quorum's disks are rolled back in place, or among three machines one is while another is lost. | a power cut, with at most one lost disk | Every power cut would need an operator. P1 excludes it. |
| Of two machines, the one with two replicas is rolled back, and the other starts on a retired folder. | a power cut | The same. |
| A first machine is rolled back in place, and the only other in its `--peers` was down while the hosts left. | a power cut of two machines | The same. This is a known issue. |
| An override is given to an old disk, which has forgotten a replacement. | an override to a sound disk | The host did wait, and the operator ended the wait. Only the skipped node knew. The command now names this risk. |
| Two of five disks are rolled back in place to when they were a pair. | a pair's power cut | Every such power cut would need an operator. A pair does not wait for its third member, so it hears of no later one. |
| A pair's machine is resumed twice from a memory snapshot. | a pause | No process starts, so there is no moment at which to wait. |

Replacements had no safeguard while a node could run release 0.2. This release does not run in such a cluster.
