# On a slow link, a large call loses to younger ones

**How it shows.** A transaction of 7 MiB also increments a variable that another worker increments 20 times a second,
over links of 10 Mbit/s. It is by far the oldest call, but it had not committed after 27 attempts and 150 s.

**The likely cause.** Its commit takes six seconds to reach the host, and its lock must last all that time. A host ends
a lease as soon as it suspects the call's gateway, which takes 100 to 400 ms of silence (`host/scheduler/leases.rs`). A
full link drops packets, and TCP then stands still for about that long. The gateway's own limits on a call grow with each
lost attempt, but the host's does not.

In the simulator the call commits at once over a steady link of that speed, and starves if the link stands still for
450 ms every few seconds. The run of real processes has not been traced, so it may have another cause too.

**What a fix needs.** A lease should outlast a longer silence each time that its call has lost one, which the host can
know only if queries say so. The price is that a dead gateway's locks would last longer too. No fix was tried.

**The test.** `known_issue_the_oldest_call_commits_though_its_commit_takes_seconds_to_arrive`, in
`lab/sim/tests/stories/large.rs`, is expected to fail.
