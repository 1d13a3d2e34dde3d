# A read of a copied variable needed the host of its maker

**Found by** an outside test of calls' outcomes.

**How it showed.** While that host was down, a new worker could not read the variable, though its own host had a copy. On a host
with no copy, each call first waited 1 to 4 s.

**Cause.** Only the root told where the copies were. And a call waited for the errand that adds a copy.

**Fix.** A copy's id is a hash of its root's and its host's, so a worker that gets no answer from the root finds a copy by itself. The
errand runs in a task of its own, except in the simulator. A read that cannot reach one copy turns to another.

**Cost.** A new worker's first read still waits until the root is found to be unreachable. A copy that release 0.3 made can be
found only through its root, since nothing else marks it. Make such a variable anew to get the fix.

**Tests.** `crates/tessel/tests/library/copied.rs`.
