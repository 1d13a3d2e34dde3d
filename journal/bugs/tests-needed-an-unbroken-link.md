# Two tests of large messages hung if their thread was paused

**How it showed.** `large_answers_let_other_messages_pass_and_go_once_however_often_they_are_asked_for` once waited for a minute,
and failed, on a busy machine. That run kept no record of its link. But with the process stopped for 0.7 s at a random moment, that test or
`a_message_larger_than_any_frame_arrives_even_if_it_had_to_wait_for_the_link` failed in 19 runs of 262. The first's link had broken each time.

**The cause.** The tests were wrong. The kernel also ends a link (`TCP_USER_TIMEOUT`) if the peer leaves its buffer full for too long.
What was waiting is then lost, and the network says so. A node repeats it, but these tests have no core to do that.

**The fix.** They keep the usual timeouts, messages and assertions, and note when each turn ends. A link that breaks fails the test,
unless some 20 turns in a row took 190 ms or more. Only then does the test begin again on a new link, and within a minute it
must pass on one that lasts.

That limit is just under the 200 ms after which the kernel first probes a full buffer. A link's own timeout of 300 ms was too high a
limit: with receive buffers of 256 KiB, repeated pauses of 210 to 230 ms broke the link too, and failed 3 runs of about 1,000.

An earlier fix gave their links a timeout of a minute. The tests then passed with a receiver that left a small buffer unread
for 1.5 s, which would break a real link. Both fail now with that defect.

**What it cost.** They miss a defect that breaks the link only now and then, if the turns were slow in those runs too.

**The test.** The same two, in `crates/tessel-node/src/network/tests/links.rs`.
