# Some wakes were late under overload

**How it showed.** With 520,000 calls a second offered to 8 nodes on one machine, four times their capacity,
632 wakes took over a second (P4). Two other runs had a few. [The list](README.md#not-explained) has the
figures. In that run [the benchmark's own backlog](benchmark-backlog.md) took most of the machine from the nodes.

**The cause.** A gateway [puts off](../parking.md) a due park for up to 590 ms, if it is one of a crowd of readers, or a
consumer that was offered no item. A worker takes up to 800 ms to leave a silent node. Each fits in the second, but not
both. So a wakeup is late if its worker's node stands still for over about 400 ms, just before it would have woken the
park. A node that is starved of its core does that. Those runs were not traced, so they may have had other causes too.

Overload alone did not do it. In the simulator, 8 nodes at 3 to 15 times their capacity woke every park within 880 ms,
through a kill and a restart, with flushes of 100 ms, or with half their CPU in slices of 100 ms.

**A first try** was `MAX_WAKE_DELAY` of 160 ms, with `CONSUMER_WATCH_DELAY` of 50 ms. The expected failure then
passed. But 2,400 simulated consumers reran 2.6 times as often, and `a_write_that_suits_none_wakes_one_a_node_at_first_and_each_once`
failed, since a crowd was no longer spread out. It was not kept, because more reruns may overload a large cluster, and that
could not be measured. To leave a silent node after 300 ms instead would have workers flee every busy one.

**The fix.** A gateway tells the worker of a park that is still put off 120 ms after its change (`WorkersHearOfDueParks`). If no wakeup
has come 800 ms after the change, the worker reruns the call by itself. A node that stalls before it has told is left in time.

**The cost.** Such a park costs one more message. A consumer's watch is set after 120 ms, and not 250. A worker of 0.3 is not told.

**The tests.** `a_wakeup_is_in_time_though_its_node_stalls_while_it_is_put_off` fails without that rule. It is in `lab/sim/tests/overload.rs`.
