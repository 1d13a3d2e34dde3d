# The commands blamed every doubt on the time

**How it showed.** It was found by reading. `tessel set` said that the time ran out whenever its commit was in doubt, even if a host had forgotten the outcome.

**The cause.** The message was older than that second kind of doubt.

**The fix.** It says only that the transaction may or may not have committed. `tessel resolve` says the rest.

**The cost.** None.

**The test.** `a_doubt_is_not_blamed_on_the_time` in `tessel-cli/src/client.rs`.
