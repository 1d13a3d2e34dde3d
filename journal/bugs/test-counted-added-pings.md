# A test took the node's own pings for requests

**How it showed.** `requests_arrive_whole_however_they_are_cut` once waited for a minute, and failed.

**The cause.** The test was wrong. While a request is slow to arrive, the node [counts its bytes as pings](large-call-on-a-slow-link.md).
The test waited for exactly three requests, so if its thread stood still for a tick, it saw four and waited for ever.
That run kept no record of what had arrived, but a pause between the pieces adds such pings every time.

**The fix.** The test still requires just the three requests, whole and in order. Besides them it allows only the node's
own pings, at most one for each tick that has passed. A flood through shared memory was counted exactly too, so its pings
now have an id that the node does not use.

**What it cost.** Nothing.

**The test.** The same one, which now also runs with pauses.
