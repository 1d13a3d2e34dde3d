# A finished `tessel gone` ended a worker that started later

**Found by** an outside test of small installations. The command ended, a new worker started on that machine and was paused, and its node restarted. A variable that it held was deleted.

**The cause.** The order named only a machine. The command repeats it, so it was left waiting at the hosts that had collected already.

**The fix.** The command names the sessions that were unheard when it began. That order is new in format 0.4. An order for a whole machine is still used before the upgrade is finalised, and
for workers that a list of 4,096 has no room for. A host now applies that only to the sessions that it had enrolled when the order arrived.

**What is left.** In those two cases, a worker that starts and falls silent while the command is still running is ended too.

**The cost.** A worker that died too recently to be listed needs the command again.

**The tests** are `gone_spares_later_sessions` in `lab/sim/tests/reclaiming/silent_workers.rs`, which fails without `GoneSparesLaterSessions`, and `an_operator_can_give_up_a_silent_machine`, which now uses the new order.
