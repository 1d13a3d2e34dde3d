# Two Python tests failed if a host had an election

**How it showed.** By reading, and then by pausing a host's leader for 0.6 s at a time while `Cluster.outlast_garbage` ran.
That failed every time, with "host 2 is not served, so it cannot say" or "ask again".

**The cause.** The test was wrong. It runs `tessel why` until a variable has been collected, and took any error for a failure.
But the command [rightly refuses to guess](why-calls-a-new-variable-gone.md) while the host's leader is changing, and on a
cluster of three any stall of 0.3 s can change it.

**The fix.** On a cluster of several nodes, "cannot say" counts as not yet collected. The test still needs the same answer
within the same time, and any other error still fails it.

**What it cost.** Nothing.

**The tests.** The two that wait for garbage after killing a node, in `python/tests/test_handles.py` and `test_pickles.py`.
