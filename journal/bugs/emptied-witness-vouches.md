# An emptied witness vouched for an old disk, which then wiped the majority

**Found by** an outside test of recovery. [The journal](../admission.md) had listed it as a lead, and judged it harmless.

**How it showed.** A cluster grew from three nodes on machine a to five machines with five replicas. The `--peers` of a named only b. Both came back cut off from the rest,
a on an early copy and b on an empty folder. They served old values. Once the network was mended, the other three discarded their logs, and all that was confirmed since the copy was lost.

**The causes.** The empty folder took its map from a, and showed it back, which counted as a witness's word. And a's three copies counted as lost logs, so they leapt over a million terms.
A leap tells other replicas that an operator has accepted the loss of their history. But copies on one machine start unasked.

**The fix.** All three rules are in `replica/src/rejoin/verdict.rs` and `lost_terms.rs`.

- A host on one machine needs an operator if every witness elsewhere is on a folder that is being rebuilt.
- A replica that was to be rebuilt from one restarted machine first heard the strangers in its own `--peers`. [A stricter rule](emptied-joiner-follows-an-old-disk.md) has replaced that.
- A copy whose log counts never causes a leap.

**The cost.** If a cluster has two machines, and one restarts while the other is being rebuilt, each host that is wholly on the first needs an override.

**What is open.** A witness that does not know of its own loss still vouches. One that was rolled back in place cannot know, and the two machines are then, byte for byte, a small cluster after a power cut.
One that was emptied knows, but format 0.3 gives it no way to say so, and it must keep to the format of the map that it was given. It could withhold its answer,
but a leader needs that answer to give it a replica. Its new claim in the map would show the loss, but so would a change of address, and a node with a host's only replica makes none.
The search found a third case. A witness that was down while the hosts left has a sound folder and an old map, which is again a small cluster after a power cut. Only refusing the repair that replaces it could prevent that.
A second witness in `--peers` closes all three.

**The tests.** The search of recoveries now has a witness with no replica, and growth that the first machine's `--peers` do not follow. It finds the loss with the rule switched off:
`a_witness_whose_folder_is_empty_or_a_copy_vouches_for_no_old_disk`, and the two expected failures after it.
`copies_of_a_host_that_is_all_on_one_machine_do_not_leap` is a story.

**Since 0.5** no cluster has this shape, since [a cluster is on one machine or on at least three](../founding.md). Commit 3eb9b55d has the code and the tests that this page names.
