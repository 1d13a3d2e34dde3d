# `tessel why` called a new variable gone

**How it showed.** It was found by reading, and then shown in the simulator. A commit across two hosts created a variable, and its worker was told that it
had committed. Until the decision reached the variable's host, the request behind `tessel why` answered that the variable was gone. That is usually
one message's delay, but it lasts as long as the decision is held up. Nothing was deleted, and transactions were not affected.

**The cause.** The host's leader looked only at its heap. A prepared commit adds its variables to the heap only once the host learns the decision.

**The fix.** The leader gives no state for a missing variable whose head an undecided commit writes (`residence` in `reclaim/why.rs`). "Live" would be
wrong too, since the commit may abort. The answers to `Why` and `Residences` could already leave the state out, so no format changed.

A variable whose commit has not reached its host is still called gone. That commit cannot have committed, so the variable does not exist.

**The cost.** In that interval `tessel why` fails, and says to ask again. It cannot tell this case from a leader that has only just stepped down, so its
message names both.

**The tests.** `a_variable_is_not_called_gone_while_its_creation_is_undecided` and `a_new_leader_does_not_call_an_undecided_creation_gone` in
`lab/sim/tests/reclaiming/why.rs`, and `why_says_to_ask_again_while_a_creation_is_undecided` in
`crates/tessel-cli/tests/processes/outcomes.rs`.
