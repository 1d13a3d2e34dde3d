# A consumer was lost if a host joined as it subscribed

**Found by.** the simulator (`--feed --reshape`, seed 339)

**How it showed.** The consumer's first read failed with `FeedLost`. In format 0.3 it could instead have skipped that
host's first changes.

**Cause.** A subscription has two rounds, and the second went only to the hosts of the first.

**Fix.** Each round asks the directory first, and then every host that it lists.

**Cost.** One more round trip for each new consumer.

**Test.** `a_host_that_joins_during_a_subscription_gives_its_start`.
