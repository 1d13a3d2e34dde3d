# Enrolments at unknown hosts outlived their connection

**How it showed.** A worker asked to be enrolled at 200 hosts that did not exist, and hung up. The
node kept 800 MiB for good, and each new connection could add as much.

**The cause.** A gateway retries an enrolment until its host accepts it, even after the connection
has ended. It cannot refuse an unknown host, because its map may be behind the worker's, and the
worker would not ask again.

**The fix.** An enrolment at a host that is not in the map is retried only while its connection
lasts. The worker has had no acknowledgement, so it asks afresh on its next connection. One
enrolment lists at most 65,536 variables, as the library's always did, which keeps a connection's
within 256 MiB.

**What it cost.** Nothing that was promised. Enrolments at a real host that is down are still kept
until it is back.

**The test.** `an_enrolment_at_an_unknown_host_is_kept_for_only_as_long_as_its_connection`, and
`each_limit_is_named_when_it_is_met`.
