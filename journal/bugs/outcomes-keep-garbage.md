# Outcomes kept garbage

**How it showed.** In seed 129 of `--deferred --kinds`, and in 288 and 783 with `--timers --feed` too, a variable that no one could reach was kept.
In each, a commit's record still held it. The checker was right, and neither the kinds nor the feed had any part. There were two causes.

## A living worker's release was lost (288 and 783)

A release is not acknowledged. The worker repeated it after a reconnection, unless its hosts had answered two seconds after the commit.
In both seeds the worker's clock leapt, one answer came, and the node lost power before the host had logged the release. A pause of either process could do the same.
The two seconds also ran from the commit, so a release that was repeated after a long outage was dropped at the first answer.
That was meant to cost only a record. But a record holds its results' variables, and a living worker's records are never swept.

**The fix.** The release of such a record is kept until each of its hosts has made three more of the session's commits durable, a second apart, since the release
was last sent. A log is ordered, so the release is before them in it. A worker that stops committing keeps its last few seconds of releases, as an idle one always did.

This is strong evidence, and no proof. Three leaps of a clock could still pass for it, if a commit follows each, and the node dies before it has passed the release on.
A worker also drops such releases once it has over 131,072 that are unconfirmed.

| rejected, on paper | why |
| --- | --- |
| The gateway answers each such release. | Every claim of a job would cost its worker another message and another wake. |
| The worker asks the hosts which records they still have. | It is exact, but it needs a new query, and would do nothing beside nodes of 0.4. |
| A host reminds the worker of old records. | A record does not list its participants, so the worker could not release it again. |
| A reconnecting worker tells each host that it has released all before some time. | A host has no index by session, so a failover would cost a scan for each worker. |
| The stricter rule for all releases. | Among 1,000 hosts a worker would keep three releases for each, and repeat them all when it reconnects. |

**The tests.** The story `a_release_that_frees_a_variable_is_repeated_until_it_is_logged` failed before the fix. `releases.rs` has a test of the rule.

## A dead worker's later record waited for its earlier one (129)

A collector notices a record in one period, and asks about its session in the next. It kept one list of records for each session, and froze the list once the
session was known to be gone. A record that it noticed a period later had to wait for that list's eight periods, and then for eight of its own. That is
over the fifteen of P5. Now each record has its own time.

**The test** is `a_sessions_later_record_does_not_wait_for_its_earlier_one`, in `outcomes.rs`. Three attempts at a story passed without the fix. The first host to ask
about a dead worker only starts the proof of its death, so the order of three collectors decides whether the two records are noticed together.
