# An override let two majorities serve

**How it showed.** Nodes A and C froze. A was started elsewhere on an exact copy, waited for C, and got the override that `tessel status`
named. The first A and C then woke, and served as a second majority. Reads were stale and a confirmed write was lost, though no disk was old.

**The cause.** [The fence](two-processes-as-one-node.md) works because every peer saves the later run before it answers. The skipped node never did.

**The fix.** A folder that is not proven to be in place records a *predecessor*. Its replicas refuse an override until the operator gives that
predecessor's random id in `--stopped`, or until every peer has answered them once. The node enforces this, so it holds for older commands and for
`stop_waiting_for` too. `node/fencing.rs` has the proof, as rule 7, and `tessel-server/src/provenance.rs` has what counts as proof that a run has ended.

| option | why not |
| --- | --- |
| a warning | The operator had followed the advice, and the disks were as it required. |
| have the peer list the node's earlier runs | A peer keeps only the greatest. A replacement that restarted once would hide the original. |
| accept proof that the copy's last process is dead, or stopped cleanly | The original may have been started again since the copy was made. Only the same folder on the same machine proves anything. |
| accept an unchanged address | A replacement takes the address over. |
| ask for the word on the skipped node instead | That node is silent in every override, so each plain restart would need the word. |
| forget the predecessor once all the node's replicas have joined | An old copy's map may lack a host in which the original counts. So the node records each host that has joined. |
| a lease, after which the original stops by itself | It would rest on clocks, and a frozen process does not notice time. |

**A wrong guess.** The operator's word at first removed the predecessor outright. Checking the proof showed a hole: if no peer has heard of the replacement
yet, the original's machine can boot after a true word, and be answered by both peers. The waiver is still in force when the replacement reaches one of them. So the word
counts for a host only once another replica has answered (`StopNeedsAnAnswer`). That costs nothing, since the host could not be served without one.

**The cost.** Recovering from a lost majority takes one more flag. A replacement saves one small file as each of its hosts joins. A machine that shows no
hardware id cannot tell its own reboot from a clone of its disk, so it then needs the word as well.

**What is left to the operator.** A false word brings the bug back. And an override on an old or empty disk can forget a replacement of which only the
skipped node knew, just as it can forget commits. That is why the command then says to remove the skipped node.

**The tests.** `lab/sim/tests/replacements.rs` and `tessel-cli/tests/processes/replacements.rs`. Without `OverrideNeedsEndedRuns`, 9 of 400 seeds with `--twins`
failed, 5 of them with a wrong answer. Two older tests of real processes override an old or empty folder. They keep their faults and audits, and now give the word.
