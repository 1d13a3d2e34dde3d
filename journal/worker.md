# The worker's side, once for every driver

**Problem.** The retry loop, `or_else` and the span checks hold as many safety rules as a host does.
Written inside the library they would be out of the simulator's reach, and written again for Python.

**Choice.** `tessel_core::worker` is untyped and pure. Its futures need no runtime, and a three-method
`Driver` gives it the time. Nothing here was chosen by measurement; these are the reasons.

- A retry or a conflict is noted on the `Tx`, and only the note counts. The core never looks at a
  body's error, so that can be any type, and a body that swallows a retry still cannot commit.
- An operation either completes or changes nothing and names what it must ask. It is then run again
  from the top, so two joined takes cannot both count the same stock.
- Each fact keeps the end of its own span. One end for each host is not enough with joined reads: an
  answer that arrives while an extension is out would be stretched without having been checked.
- Branches undo a log, rather than copy the writes, so many `or_else`s in one body stay linear. The
  price: if a joined future writes in the middle of a branch that has written too and is then
  abandoned, the two cannot be told apart, and the call fails with `Tangled`.

**A wrong guess.** Silence was first counted from the first request sent while none was open. Callers
whose deadlines are under 100 ms would then restart the count for ever and never leave a stalled node.
It is now counted from the first request since the node was last heard, cancelled or not.
