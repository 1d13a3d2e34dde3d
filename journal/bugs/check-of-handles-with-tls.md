# The check of the promises could not test handles with TLS

**How it showed.** `check.py crash --handles --tls` reported that two workers had crashed and hung (O1 and G2), and it
tested none of the programs of `handles.py`.

**The cause.** One of those programs needs a second cluster, which the worker opened in its own process. A worker's
certificate cannot open a node, so Tessel was right to refuse.

**The fix.** The second cluster is a process of its own, which has a node's certificate. No limit or judgement has changed.

**What it cost.** Nothing.

**The test.** `check.py crash --each 1 --handles --pages --tls --clocks --seed 4408`, in which R4, R5 and R7 are now tested and hold.
