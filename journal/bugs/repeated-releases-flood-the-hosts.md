# The releases that a worker repeated flooded the hosts

**How it showed.** `a_floods_backlog_delays_no_one_after_it_reconnects` failed after an unrelated change to parking,
with a wakeup of 1.8 s. On 24 other seeds it failed 5 times, and 4 times at `6157d636`. So it had been passing by luck.

**Cause.** A worker repeats its recent releases on each new connection. A gateway with no round for one sends its
decision to every participant, and that passed no admission. Here 3,900 releases stalled each node for 0.3 to 0.6 s.
Workers then left the stalled nodes, and repeated their releases again. The first guess, a flood of resolves, was wrong.

**Fix.** At most 512 such releases wait for hosts that are up, and the rest wait at the gateway
(`coordinator/repeats.rs`). With a first limit of 64, the story passed on all 24 seeds, and its slowest wakeup
took 174 ms. But torture under overload then left 10,084 records behind, where about 1,000 were usual. With 512 the same
seed left 726. Those were single runs, and with 512 the story was run only as the tests have it.

**Cost.** A gateway that dies loses the releases that wait in it. Unless the worker repeats them once more, their
records stay until it is gone.

**Test.** That story. `resolves_await_admission` expected a like story to miss its time limits without its rule. It
had stopped doing so before this fix, and afterwards did so on one seed in six. So it now counts the queries that
reach the host at once: 84 with the rule, and 2,000 without.
