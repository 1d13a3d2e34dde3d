# Two tests of large messages hung if their thread was paused

**How it showed.** `large_answers_let_other_messages_pass_and_go_once_however_often_they_are_asked_for` once waited for a minute,
and failed, on a busy machine. That run kept no record of its link. But with the process stopped for 0.7 s at a random moment, that test or
`a_message_larger_than_any_frame_arrives_even_if_it_had_to_wait_for_the_link` failed in 19 runs of 262. The first's link had broken each time.

**The cause.** The tests were wrong. The kernel also ends a link (`TCP_USER_TIMEOUT`) if the peer leaves its buffer full for too long.
What was waiting is then lost, and the network says so. A node repeats it, but these tests have no core to do that.

**The fix.** They tell their networks that the failure detector's timeout is long, as the core of a slow node would. Their messages
and assertions are as they were. With the same pauses they passed 268 runs of 268.

**What it cost.** Nothing.

**The test.** The same two, in `crates/tessel-node/src/network/tests/links.rs`.
