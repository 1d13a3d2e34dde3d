# A wakeup waited for its call's enrolment

**How it showed.** Seed 215 of `tessel-sim --large` woke a call 156 ms late, once an unrelated change had
reordered that seed's events.

**The cause.** A call that parks on a missing entry of a map needs a pin, and a pin needs its connection to
be enrolled at that host. The worker waited for the enrolment before it sent the park. An enrolment is
logged, and this one waited for a second behind a large commit. The change that should have woken the call
was on another host.

**The fix.** The call is parked while it enrols, and parks again for its pins afterwards. That costs one more
park for each connection and host.

**The test** is `a_wakeup_does_not_wait_for_its_calls_enrolment`, with the rule `ParksAwaitNoEnrolment`.
