# A call whose pin is held up reruns with no change

**How it shows.** A call finds a key missing from a map, and retries. Its pin takes over half a minute to reach the
host, and meanwhile the map purges the tombstone of another key that was removed after the read. The call reruns, as a
`conflict`, though its own key never changed. P4 says that a call is never woken by nothing.

**The cause.** Once a later tombstone has been purged, the host cannot tell whether the awaited key came and went too.
It must then rerun the call, or it might miss a wakeup. A pin prevents that only from when it is logged.

**What is fixed.** A leader remembers which tombstones it has purged, up to 32,768 of them (`RecentPurges` in
`host/participant/purge.rs`). So it can tell that the awaited key was not among them. It reports that to a new watch, and logs it
in the late pin, where the next leader finds it.

**The cost.** Up to a few megabytes for each leader. No format changed.

**What was left open.** The memory has since [moved to the log](../second-look.md#a-missing-key). A new leader remembers nothing, and a leader that reaches its limit forgets everything. The call then
reruns as before. To close that, the host would have to log every read of a missing key, or keep every tombstone while any worker
is silent ([the argument](../timers.md#a-key-that-comes-and-goes-while-its-waiter-is-cut-off)). Or the worker could run the
rerun's reads first, and park again without running its body if they are the same, but it would then miss a key that
came and went.

**The tests.** In `lab/sim/tests/purging.rs`: `a_call_whose_pin_is_held_up_does_not_rerun` and the two after it.
