# On starved cores, calls stand still for seconds

**How it shows.** On a machine with four to seven busy processes for each core, `tessel torture` reports standstills of
over 2 s. A [light worker beside a flood](bug-light-worker-behind-a-flood.md) waited 2.4 to 3.9 s, and runs with
[large commits](bug-large-commits-on-starved-cores.md) stood still for 16 to 28 s. Both were after those bugs' fixes.

**The cause.** A call passes through its gateway, a leader and a mirror, most of them more than once, and each may first
have to wait for a core. That is enough to cause it in the simulator, where every node was given half a core, in slices.
Beside a flood, a light worker's slowest call took 0.1 s with whole cores, 0.4 s with slices of 0.1 s, 0.8 s with slices
of 0.3 s, and 2.1 s with slices of 0.6 s. Whether the real runs had another cause as well is not known.

**What a fix needs.** A lead already moves off one slow machine, but here there is no better one. A node cannot give
itself a core, so no fix was tried.

**The test.** `known_issue_a_light_worker_is_served_promptly_beside_a_flood_on_starved_cores`, in
`lab/sim/tests/overload.rs`, is expected to fail.
