# A newcomer made a majority with a superseded process

**How it showed.** It was found by reading, and a story then lost a confirmed write. A host was moving from nodes A, B and C to A, B and D. D had been
answered by all three, but was not yet in the log, when A was replaced while it was paused. The replacement could not reach D. After the move, the replacement
and B were one majority, and the original and D were another.

**The cause.** The argument for [runs](two-processes-as-one-node.md) took a host's replicas to be fixed. A replacement does not wait for a node that no log
names, and only the replacement's own question took down a link with the original. So D kept that link, even if it had heard of the replacement from B.

**How likely it is.** The original exits as soon as any peer that knows of the replacement links to it. So D must have kept its connection to the
original, or never have heard of the replacement.

**The fix.** A replica that learns of a later run, from anyone, takes down its link with the earlier one. Questions carry runs as answers do, and a leader gives a
learner a vote only once every replica has answered a question which was drawn since the configuration changed, and since the leader last learnt of a
run (`node/fencing.rs`).

A first fix only took down the links with nodes that the log did not name. That missed an answer that was already on its way, and a node that was
named in an entry which was then lost. A second asked the newcomer before adding it as a learner. That left out the run of another newcomer, and a leader
could lose the entry and answer the replacement while a follower kept the entry. Stories showed a stale read in both cases.

**The cost.** A question is a few runs longer. A move takes one more round of questions for each new replica, while that replica catches up.

**The tests.** In `lab/sim/tests/twins.rs`, `a_newcomer_makes_no_majority_with_the_original` shows the rule `LaterRunsTakeLinksDown` to be needed, and
three stories do so for `NewcomersAreBriefed`: `a_newcomer_that_asks_no_more_questions_is_told_of_the_replacement`,
`a_newcomer_is_told_that_another_newcomer_was_replaced` and `a_newcomer_that_an_earlier_leader_added_is_told_of_the_replacement`.
