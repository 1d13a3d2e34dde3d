# Keeping writers to the layout that is in force

Three outside tests [lost writes or spoilt an index](bugs/alteration-loses-writes.md) at the end of an alteration. Each narrow fix left one of them failing.
The rule is now that a layout is one value, and that hosts refuse every other value that a worker could hold.

## When new tables get their first epoch

Workers of 0.5 stay in use beside 0.6. They still pair old orders with new tables, and they name no epoch when they write a twin.

| option | verdict |
| --- | --- |
| Only remember both halves together. | It mends workers of 0.6, and leaves those of 0.5 to lose writes. |
| Draw an epoch as each table is created. | A host cannot tell a twin from an outdated write. So every write by a worker of 0.5 would fail during the second pass. |
| Give the twins the published layout's epoch. | A worker that paired that layout with the new tables would pass. |
| Have an unnamed writer wait for any intent on the epoch. | It mends the late decision, and not the lost switch. |
| **Draw one in the commit that freezes the old tables.** | Chosen. No writer can commit from then on, and that commit is durable before the switch is sent. |

If the freeze lapses, writers must go on writing twins in tables whose epoch no layout has. The stored layout has no room for that number, since 0.5 refuses unknown fields there.
So a twin's writer names a range that covers every epoch, which hosts of 0.5 accept too. That is safe because it has also read the twin's record, in a table that the switch deletes.

## The check

The library does not run in the simulator, and a real failover at each commit takes seconds and a relay's timing. But all that a lost commit leaves behind is a memory.
So `alter/fault_tests.rs` takes each change of the layout, makes its freeze, lets that lapse, and gives a worker what the last commit would have stored. It then writes by every pair of
orders and tables that has been shown so far, which covers old, partial and fresh memories of both releases. It has no timing.

It does not cover a fault inside one of the alteration's commits. The simulator's story `altering` and the process tests do that with killed nodes.

Its first run never ended. A worker that had paired the published orders with the twins' tables named two epochs for one table, and reran for ever. No worker of 0.6 can have that memory,
but an exact epoch now stands if the attempt has named one.

## What it costs

`a_map_that_grows_and_empties_agrees_with_a_sorted_map` ran alternately before and after, lightly optimised, on an overloaded machine. With its node, it took 11.8, 11.3 and 12.3 s of CPU before, and 10.5, 9.9
and 12.7 s after. So no cost showed. An operation now looks up one remembered value where it looked up two or more. The other clients share this code, and were not timed.

Eight writers of 0.5 made 4,924 writes through 25 copying alterations by 0.6, with no error. Writers of 0.6 had none on nodes of 0.5, whichever release altered the map.
