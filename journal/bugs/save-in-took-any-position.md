# `save_in` took a position that the cluster had not given

**Who found it.** An outside test of the clients, by reading the code.

**How it showed.** `save` and `seek` refuse a position that lies in the future, such as one that was kept from before an override. `save_in` stored it, so the consumer would resume there and skip changes.

**Cause.** It went to the consumer's variable without the check that `save` makes first.

**Fix.** It makes the same check, for all five clients. That check may now be made inside a body.

**Cost.** None for a position that this reader has returned. Any other takes one round to the hosts.

**Test.** `other_variables_and_a_position_that_was_never_given_are_refused_and_lose_nothing` in `crates/tessel/tests/library/feed.rs`.
