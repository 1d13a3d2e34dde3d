# Entries that expire

## The problem

Sessions, reservations and cached answers must go by themselves. A program could arm a timer for each, and run
a worker that took the keys and removed them. That cost a variable and two more commits for each entry, and
nothing expired while that worker was down.

## The options

Only the last was built. The others were rejected by argument.

| option | verdict |
| --- | --- |
| A reader hides an entry whose time has passed, as in Redis. | Two readers with different clocks would disagree about one state, which breaks P2. `len` would be wrong, and no parked call would wake. |
| Each entry refers to a timer, whose firing removes it. | It reuses most. But each entry costs a variable, every read of it takes a hold, and each is a suspect that leads a collection through the whole map. An armed timer would also keep a dropped map alive. |
| A new shape of table, with a deadline beside each cell. | Existing maps could never have expiry, and a cell would grow from 24 bytes. |
| **The deadline is in the entry's own bytes**, and the table indexes it. | Chosen. |

So the log, snapshots and the wire have nothing new, and a client of 0.2 reads such an entry as usual. Its
insert or removal replaces the bytes, and so ends the expiry. With a deadline kept anywhere else, that
client could have put back a key that was then removed by mistake.

A host must know in one step whether a cell has a deadline. A mark at the end would not do, since a value may
end with any bytes. The mark is therefore the array's own header, in a long form that no encoder chooses.

## Removing

The leader removes entries by a transaction of its own, on the clocks and alarms that timers and jobs have.
A slice of 256 is one commit. In a development build on a loaded machine, 300,000 records that were due together
went in 2.4 s. Other commits on that host took 6 ms meanwhile, and 14 at most.

Two simpler schedules fail. If a slice skips the entries that have intents, a record whose count is always being
changed never expires. If the whole slice waits for such an entry, one commit that is stuck in an outage holds up
the whole table. So such an entry waits in the scheduler by itself.

## What it does not do

An entry can be read until it has been removed. That includes the first read of a map that had gone dormant,
since only tables in memory have alarms. A program that must never use a stale entry compares `expires` with its own clock.

An ordered map refuses an expiry, since a host could not take the entry out of its indexes. When a map is spread
anew, each running delay becomes the date at which it was expected to end.

## How it is checked

Half of the simulator's runs with timers also replace, raise and expire records, and check each against a note
that was written with it. Without the rule `CountsExpireWithRecords`, 27 of 60 seeds fail.

The first version took a work queue for a map, since a queue also has a table, of its ids. No lease then ended.
Every seed with timers showed that, but the failures were at first put down to unfinished work on the queues.
