# Java's `Feed.close` did nothing on an interrupted thread

**Found by** an outside test of the clients.

**How it showed.** A reader that was stopped by an interrupt left its consumer open.

**Cause.** Every request is refused on an interrupted thread, and so was this one.

**Fix.** `close` sets the interrupt aside while it runs. It costs nothing.

**Test.** `anInterruptedThreadClosesItsFeed`.
