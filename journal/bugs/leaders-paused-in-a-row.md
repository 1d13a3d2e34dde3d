# Failovers slow down when each new leader is paused at once

**How it showed.** In the simulator, each leader in turn was paused for a second, with a commit of 1 MiB on its way.
With a pause every 2 or 3 s, the first two failovers took 0.2 s, the third took 0.5 s, and the rest took over a
second (P4). Nothing was lost.

**The cause.** [The fix for a slow entry among quick ones](slow-entry-among-quick-ones.md) counted every wasted
term that came within 4 s of the last, and each such term doubles the election timeout. To a replica, leaders that
are paused in quick succession look just like one slow entry that deposes each of them.

**What is fixed.** A stretch of 2 s with a leader now excuses a term. Failovers then stay near 0.2 s with a pause
every 2 s. It cannot be much shorter: with 1 s, the slow entry goes on deposing leaders.

**Open.** Pauses that come faster still slow the failovers, until 30 s pass without one. That was judged the lesser
harm, since it takes a rapid series of faults, and the slow entry takes none. Only the gateway knows that it is the
same call which has lost its leader each time. It could say so in the commit, and replicas could count only those
terms. That changes the protocol, and was not tried.

**The tests.** `failovers_stay_quick_while_large_entries_get_through` and
`known_issue_failovers_stay_quick_though_each_new_leader_is_paused_at_once`, in `lab/sim/tests/stories/large.rs`.
