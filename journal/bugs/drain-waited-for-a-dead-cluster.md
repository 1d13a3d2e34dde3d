# `tessel drain` never gave up once no node answered

**How it showed.** In an outside test of the operator's tools, the command was still running in silence 130 s after the last node had died.
`undrain`, `remove`, `replace`, `move`, `rebalance` and `replicas` share its loop.

**The cause.** The loop looked at its patience only after a survey with a current map. It also counted a map with moves yet to be planned
as progress, even if the directory was down and so could plan nothing.

**The fix.** Every round looks at the patience, and such a map is progress only while the directory is not held up. A command that gives up
in either state fails, since a map with no moves in it would otherwise read as a finished drain.

**The cost.** A command no longer sits out an outage of over 90 s. Its order stays in force.

**The test.** `a_command_gives_up_if_no_node_answers_or_the_directory_cannot_plan` in `crates/tessel-cli/src/membership.rs`.
