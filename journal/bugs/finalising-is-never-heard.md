# A connection never heard that its cluster was finalised

**Who found it.** An outside test of the clients.

**How it showed.** A body that made an index on a decimal and gave it a bound was `Misuse` for ever, if its connection had made an
ordered map before finalising.

**The cause.** The presumed format was checked only if the body returned.

**The fix.** A body that has presumed the older format is checked even if it fails.

**What it cost.** Until finalising, such a failure takes one more request.

**The tests.** Only the tester's script, which needs a node of 0.3.
