# Three fresh seeds with deferred operations

They failed on `14bdc62a`, among 10,000 fresh seeds of `--deferred` from 31,020,000. None lost data or gave a wrong answer.
Each still failed on `0baedef0`, and passed there with its fix. No check was changed.

## Garbage was kept for good (31022383 and 31027845)

**The wrong guesses.** Both seeds lend replicas, and a late change of leader restarts the time for which a dead worker's results are kept. Neither had any part. Both workers were alive, and had released their commits.

**The cause.** A commit's record holds its results' variables, and they become suspects when it is dropped. A collection may not clear a suspect that is newer than its own start.
For speed, a follower applied all of an entry's outcomes ahead of its other mutations. So if a collection's start and a record's end shared an entry, the follower saw them in the other order. It then cleared
a suspect that its leader kept. If it became the leader within a period, no collection ever looked at that variable again. Replicas do not compare their suspects, so no digest showed it.

**The fix.** The table of outcomes is still changed first, but an old record's references are dropped in its own place. Release 0.4 did not have the bug.

**The test** is `a_result_that_is_released_during_a_collection_stays_a_suspect_on_a_follower`, in `state/src/references.rs`.

## A take stood for 2.9 s (31020149)

**The cause.** Its node, which acted as if among 1,000, was cut off for 0.6 s and spent its retry budget. When the links came back, each broke once, so the gateway forgot its hosts' leaders.
It needed a probe to find one again, and such a node earns one in 1.5 s. The take was still enrolling, which has no claim on the urgent half of the budget. So the gateway heard from the leader's node
twenty times a second, and sent it no request for 2.2 s. Every ordinary call at that node waited as long.

| option | verdict |
| --- | --- |
| Make enrolments urgent. | It helps no other call, and thousands of workers enrol at once as a large cluster starts. |
| Forgive the budget's debt when a silence ends. | A starved node is often silent, and would feed the storm that the budget prevents. |
| **Probe the old leader for free, once its node has been heard from since the break.** | Chosen. It costs one packet for each break and each needed host, which is less than the new connection does. |

A search that succeeds already pays for two more, so the other hosts are then soon found.

At first the free probe also went when the budget had room, ahead of the usual back-off. That made the yardstick of `a_backlog_of_slow_reruns_that_look_for_items_delays_no_one` quicker (470 ms, from 692),
and left its measured call at 988 ms, which failed the test. The probe now only stands in for one that the budget has refused.

**The test** is `a_take_goes_on_as_soon_as_its_node_is_back_in_touch`, which fails without `ReturnedLeadersAreProbed`.
