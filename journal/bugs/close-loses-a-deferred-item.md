# Closing a connection lost the item of a deferred take

**Who found it.** An outside test of the C ABI saw it once.

**How it showed.** The close left the commit in doubt. A new connection resolved it as committed, with no results.

**The cause.** The worker had run the take itself, so no host had its result, and the connection dropped its own copy as it
closed.

**The fix.** The process keeps such results, and any of its connections gives them. Another process still gets none. That would
need hosts to log each such result, which was not attempted.

**What it cost.** The process keeps the bytes of these results until it ends, unless their commit is resolved as not applied.
After the close, they no longer keep the variables that they refer to.

**The tests.** `an_item_that_the_worker_took_outlasts_its_connection`, and the closes in `test_interrupted.py`.
