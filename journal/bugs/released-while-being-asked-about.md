# A commit was released while its session still asked about it

**Found by** the simulator, with `--deferred --kinds`, in seeds 60009021 and 60003752 of `ebe86946`. A worker was told that a commit had
succeeded, and later that it had not been applied.

**Cause.** When a call is dropped while its claim stands, the session withdraws the claim by asking for its outcome in a second request.
Here the claim had just committed. The session got that answer and released the commit, with the second request still open. The host
forgot the commit, and then answered the gateway's repeated question with "no record". Hosts may forget only because no one who has
released a commit asks again, so the session was wrong, and the check was right. The session ignored the false answer, so no caller saw it.

**Fix.** The session cancels the second request when the first one ends. The cancellation goes before the release on the same
connection. The rule is `WithdrawalEndsBeforeRelease`. It costs one small message for each claim that is dropped. The first idea was to
hold the release back until the answer came, which would have needed that request to be tracked across connections.

**Test.** `withdrawal_ends_before_release` in `lab/sim/tests/deferred.rs` fails with the rule off. With the fix applied to `ebe86946`,
both seeds pass, and both fail as before with the rule off.
