# The simulator's operator heeded a member of an earlier pair

**Who found it.** A developer, in a long run of the simulator's seeds.

**How it showed.** At `5b82b377`, `--feed --reshape --seed 210032866` failed `Progress`. Host 2 waited for an operator, who never came.

**The cause.** The system was right. The host was a pair of nodes 1 and 4. Node 1 lost its disk, and node 4 restarted before that was
rebuilt. Such a host [must wait](../admission.md) until an operator accepts the loss.

The simulator's operator does that only where the manual allows the wait, so not if a member of the pair has kept running. It took any
replica with two voters for such a member. Node 3 had been cut off while the host was a pair of nodes 3 and 4, and was logged out
since. It had kept running, and still showed that earlier pair.

**The fix.** The operator asks only about the members of the latest pair. A wait beside a partner that has kept running still fails the run.

**The cost.** None. The protocols are unchanged.

**The test.** `a_member_of_an_earlier_pair_cannot_vouch_for_a_pair_that_has_lost_a_disk`, in `lab/sim/tests/dead_nodes/pairs.rs`.
