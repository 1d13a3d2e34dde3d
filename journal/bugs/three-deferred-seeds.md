# Five seeds with deferred operations failed

**Found by** the test command, and by fresh seeds. Each had a cause of its own, and the system was changed for each. No check was.

| seed, at `d8c6c786` | cause | fix | rule |
| --- | --- | --- | --- |
| 163 of `--deferred --hand-backs` | No host would run the take, so its worker did. The gateway handed that commit back in an outage, and the call's next query was set aside for a second. | From such a refusal on, a call's requests are set aside for only 250 ms. | `RefusedStepsAreUrgent` |
| 1965 of `--grow --deferred --kinds --snapshots` | The worker's own commit was refused too. The rerun waited 750 ms for a lock before its body began. | That body begins first, and defers nothing. | the same |
| 300028323 of `--deferred --snapshots` | The worker's own pop waited 3 s behind other consumers, in the attempt that counts as parked. | The worker first asks whether there is an item. If there is, the body reruns. | `TakesQueueUpInReruns` |
| 7000373 of `--deferred --kinds` | A commit with an addition and a take stood for an item. Its host did not watch the number, and the call then parked on a later version of it. | Only a commit with one operation stands. | `OnlyLoneTakesStand` |
| 329 of `--deferred --snapshots` | A link broke during a snapshot's cut, and lost the message that gave it up. The host kept its outcomes for 5 s, and one had the last handle on a variable. | A cut's pauses end when the link to its node breaks. | `PausesEndWithTheirLink` |

The last did not break P5's five minutes. The simulator scales those to 3 s, and does not scale the pause.

**Invariant.** A pause may end at any time. A cut counts only if each host finds its pause still in force when it is released.

**Cost.** A take that no host will run, as with an item of over 64 KiB, makes one more read and runs its body twice. A body with a take and
another deferred operation parks at once if there is no item, so it is woken as a plain `pop` is. Neither was measured.

**Rejected.** Rerunning the body after every refusal. A failover would then rerun a take whose queue had not changed.

**A regression.** The question about an item first went to all the take's hosts together. An outside test found that a take then waited for the host of
a later source that was down. The sources are now asked in order (`a_take_does_not_wait_for_the_host_of_a_later_source`).

**What is left.** A claim from a work queue is not asked about first, since the count includes jobs that cannot be claimed. An item may also
come, and others line up for it, between that question and the pop. So may a lock hold up an addition that is run in place.

**Tests.** `lab/sim/tests/stories/refused_takes.rs`, and `a_cut_that_has_lost_its_link_keeps_no_garbage`. Each fails without its rule.
