# On starved cores, calls stand still for seconds

**How it shows.** On a machine with four to seven busy processes for each core, `tessel torture` reports standstills of
over 2 s. A [light worker beside a flood](light-worker-behind-a-flood.md) waited 2.4 to 3.9 s, and runs with
[large commits](large-commits-on-starved-cores.md) stood still for 16 to 28 s. Both were after those bugs' fixes.

**The cause.** A call passes through its gateway, a leader and a mirror, most of them more than once, and each may first
have to wait for a core. That is enough to cause it in the simulator, where every node was given half a core, in slices.
Beside a flood, a light worker's slowest call took 0.1 s with whole cores, 0.4 s with slices of 0.1 s, 0.8 s with slices
of 0.3 s, and 2.1 s with slices of 0.6 s.

**What three real runs showed.** They had 8, 199 and 226 violations, with seeds 1714031309, 192283011 and 829534432, and
only a sample of each was traced.

- The slowest calls were in the fault of large commits, which lasted 11 to 14 s and had no election. The rate fell to about a
  third, and a commit on that host took up to a second. So each place in a wait queue there took as long.
- One late wakeup fits [another bug](wakeups-behind-a-large-entry.md), which is fixed.
- Some calls were in lines that torture does not allow for: reruns of puts on a full queue, and of changes to one timer.
  Each waited just over 2 s, while other calls of its kind committed.
- The longest standstill, of 6.8 s, was in a line that moved. Torture orders calls by when they were made, and the
  cluster by when their bodies first ran. That call's body ran 30 ms late, so others were rightly ahead of it.

All three seeds still failed at `e1c91cd` and at `32df931`. They broke only P6's time limits, and no answer was wrong.

**What a fix needs.** A lead already moves off one slow machine, but here there is no better one. A node cannot give
itself a core, so no fix was tried.

**The test.** `known_issue_a_light_worker_is_served_promptly_beside_a_flood_on_starved_cores`, in
`lab/sim/tests/overload.rs`, is expected to fail.
