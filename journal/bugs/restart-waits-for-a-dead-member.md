# Restarts waited for a member that should have been logged out

**Who found it.** Outside tests of restarts beside dead nodes.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| Two of five replicas died, a third restarted 50 s later, and nothing was served. | Only hosts of three logged anyone out. | [One rule for any number](../admission.md#logging-out). | `all_the_others_restart_beside_one_or_two_that_have_long_been_dead` |
| A rolling upgrade from 0.3 beside a dead node stopped each host of five. | A skip needs the others to say that they kept running, and format 0.3 cannot. Logging out would not help, since an upgraded node must join before it can lead. | A leader that keeps its quorum for 3 s stands for those answers. | `nodes_restart_in_turn_beside_a_dead_one_before_an_upgrade_is_finalised` |
| One node was stopped, another restarted 10 s later, and nothing was served. | Any two clean stops within 45 s were taken for a shutdown. | Only those within 5 s are. [That much is left](../admission.md#two-clean-stops). | `a_node_restarts_beside_one_that_was_stopped_some_seconds_before` |
| A crash 45 s after a death still waited, though the manual says that it need not. | Logging out only began then. | It begins after 40 s. | `after_45_seconds_both_survivors_come_back_from_a_power_cut_and_one_may_have_lost_its_disk` |
| A crash just after `remove --gone` waited for the gone node. | The leader also waited for its silence, and the command for nothing. | It is dropped at once, and the command waits until that is logged twice. | `a_member_that_is_declared_gone_is_logged_out_before_it_is_missed` |

**The cost.** A member of five that is logged out cannot stand in for a further failure until it is taken back.
An outside test of the first draft found that two members which came back got no votes while a third was away. That one is now logged out at once
(`members_that_are_back_take_the_place_of_one_of_those_three`).
A cluster that is stopped node by node, with over 5 s between two, comes back as pairs. Those need an operator's word if they cannot prove that they are in place.
