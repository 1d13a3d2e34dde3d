# A leap of another host's clock reordered two jobs

**Found by** asking whether groups still needed their own rule, once [votes were logged](failover-reorders-a-group.md). A story showed that they did.

**How it showed.** A commit submitted a job, and also wrote to a host that had just failed over. It returned. A worker of another node then submitted a
job, which was claimed first.

**The cause.** A new leader's clock starts up to a second ahead, and a commit's timestamp is its highest vote. The queue's host hears of that only with the
decision. A commit that came before the decision got a lower timestamp.

**The wrong guess** was that one timestamp for each commit would be enough.

**The fix.** A gateway follows each host's clock from its answers. It reports a commit only once every host at which it puts an item or writes a job has
reached the timestamp (`gateway/src/coordinator/commit_wait.rs`). To ask a lagging host again would have made delay cause work.

**What it cost.** Usually nothing, since a vote's flush outlasts the difference between two clocks. Otherwise the caller waits for that difference, or for the host to
acknowledge the decision, and at most a second. A gateway cannot tell a work queue's `put` from a bag's, so both wait.

**Replaced in 0.5** by [a wait for the decision](../order-of-jobs.md), since these cases were left. Two leaps in a row can outlast that second, and the queue's own next leader may start behind the clock that the gateway has counted on. A gateway that takes the commit over does not wait for a host that it has never heard. All these also need the
decision to be held up. To wait for its durable record would add a flush to every such commit. Groups are not affected.

**The test** is `jobs_keep_their_order_though_another_hosts_clock_leaps`. It also has one leap of over a second, while the queue's host hears nothing.
Up to seven leaps in a row did not reorder the jobs by themselves.
