# The test of an upgrade starved its nodes

**Who found it.** CI, in the stage "upgrade to the next format".

**How it showed.** One wakeup came 2.5 s late, and the next run passed.

**The cause.** The other side of the upgrade was built without optimisation, and the stage ran beside the simulator's seeds. Such a node spends about 5 ms of CPU on a commit,
so five of them need about two cores for the test's 400 calls a second. Beside a load average of about 120, the failure came in four runs of four. The nodes' threads were
runnable throughout, and stood in the kernel's queue for about four fifths of the time. The run that was traced had no election. The checker excuses a worker that lacks
a core, but it cannot see that a node does.

**What did not work.** With a raised priority, two runs of five still failed, at load averages of 111 to 151.

**The fix.** The other side is built at `opt-level` 1, and both stages of upgrades run alone. No limit of the test has changed.

**What it cost.** That build takes about 1,650 s of CPU.

**What is not shown.** One report had four hosts lose their leaders under a light load. That was not reproduced.
