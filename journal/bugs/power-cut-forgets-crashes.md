# A node that keeps crashing gets replicas again after a power cut

**Found by.** the test of the table of failures

**How it showed.** On four machines, one node crashed every second, and had been replaced. After a power cut another node froze, and a host waited for it.

**Cause.** Restarts and reports are kept only in memory. After a power cut nobody knows of the crashes, so the node gets its replicas back. It then restarts, and
rightly waits for the frozen one.

**Fix.** A controller gives replicas to a node that has been replaced only if it knows that node's recent history. It must have taken the node out of
service itself, or have seen it stop cleanly, or have seen one run of it last for 10 s (`node/src/suspects.rs`). That holds even if a second failure
leaves no other spare.

**Wrong guesses.** A first answer made the test wait for the second repair. A second reader judged that looser, and it was undone. Making every replaced node
wait for 10 s was tried too. A node that crashes only when it has replicas then never has a short run, so it is never found out.

**Cost.** After the directory's leader has changed, a replaced node that returns may wait 10 s longer for its replicas, even if it is the only spare.

**Test.** `it_stays_out_though_all_the_others_lose_power` in `lab/sim/tests/repairs.rs`. The table of failures has both pairs again.
