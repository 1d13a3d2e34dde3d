# The outside check had lost three scenarios, and excused too much

**Found by** a review of the checks' history, and [a second reading](../loosened-checks.md).

| how it showed | the cause | the fix |
| --- | --- | --- |
| Nothing checked O36 to O39 or O45 on real nodes. | `ee946039` withdrew some changes to recovery, and the scenarios `repairs`, `zones` and `visitors` went with them. | They are back, unchanged. |
| Any `FeedLost` passed once a fault with "full", "fill" or "override" in its name had begun, and F2 was reported as held. An override in another fault excused none. | The judge went by the names of faults. | Each loss must give a reason that had been brought about: lag after a node was filled, or lost history after an override was given. The report then says `NOT REACHED` for the rest of the feed. |
| A pair that asked for a loss, where the word alone is due, would have passed. | The operator always gave `--accept-data-loss`. | It does so only if another node has been started since the cluster was healthy. With over three nodes, that may not be the partner. |
| `twin_keeps_note` skipped its second half in silence. On three nodes it did so in both tries. | Its clean stop makes a pair, and the word that a pair needs is true only once the original is dead. | It reports the skip, and gives the word only if the pair is the one that its stop could make. The new `twin_outlasts_pair` lets the third return first, so it needs no operator and reaches that half. |

**The tests.** `test_a_consumer_may_be_lost_only_for_what_has_happened` and `test_a_loss_is_accepted_only_if_the_partner_has_restarted`.

**The runs** had `--each 1 --seconds 1 --think 0.3`, on 32 cores with a load average of about 135. Their seeds were chosen beforehand.

| seed | build | faults and options | verdict |
| --- | --- | --- | --- |
| 5801 | `d80e3ce1` | `repairs --nodes 4` | held |
| 5802 | `d80e3ce1` | `zones --nodes 6 --hosts 12` | held |
| 5803 | `d80e3ce1` | `visitors --nodes 3` | O37 failed, since a rebase of the checkout had removed `visitor.py` for a moment |
| 5803 | `bd3b4232` | the same, from a copy of the check | held |
| 5804 | `bd3b4232` | `twin_keeps_note twin_outlasts_pair --nodes 3 --each 2` | held |
| 5805 | `bd3b4232` | `pairs --feed --nodes 3` | held |
| 5806 | `bd3b4232` | `override_beside_dead --feed --nodes 3` | held, and the consumer was rightly lost |
| 5807 | `bd3b4232` | `blackout_but_one` | held |
| 5808 | `b4000668` | `filling --feed --nodes 3` | held, and the consumer was rightly lost |
| 5809 | `b4000668` | `pairs twin_keeps_note twin_outlasts_pair --nodes 3` | held |
| 5810 | `b4000668` | `repairs --nodes 4` | held |
| 5811 | `b4000668` | `zones --nodes 6 --hosts 12` | held |
