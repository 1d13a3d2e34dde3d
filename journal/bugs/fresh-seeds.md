# What fresh seeds found

At `dbfba894`, seven modes each ran 12,500 seeds from 30,000,000, and nine seeds were noted as failing. Combinations of modes that no test
runs then gave more, from 41,000,000. None was a wrong answer. Each history that had "no serial order" was read by hand, and the mended search
then found an order for the same history and replayed it.

## In the product

**An enrolment was set aside for a whole second** (`--deferred --hand-backs`, 30004076, 30008805 and 30009250). A call enrols before its deferred
commit can stand. If the gateway handed that request back just as an outage ended, the call missed a second of changes. The outcome of a claim
already had a pause of 250 ms for that reason. Enrolments now have it too, and so do the outcomes of all deferred operations. The cost is that those
requests are repeated four times as often in an outage. The first guess, that the takes' two hosts mattered, was wrong.

## In the simulator

| mode and seeds | what was wrong |
| --- | --- |
| `--deferred --snapshots`, 30001771, 30005670 and 30007448; `--deferred --hand-backs`, 30011750 | An item was put back into a bag while an earlier put was undecided. The host saw no change, and kept the version. The search saw `[a, b]` become `[b, a]`, and so wanted a later reader of the count to come first. The suspects had been the rotation of queues and the list of dead ends, but all four were bags. |
| `--deferred --snapshots`, 30002489 | A failed call read its own write, which equalled an old value. The search took that for a read of the old value. |
| `--deferred --snapshots`, 30006737 | A body popped, deferred a step, and then found room without asking. The check forgot the pop because a put came later, and took the room for a new read. |
| `--grow --deferred --snapshots --hand-backs`, 41000062 and 41001233 | The time for reclaiming, scaled to 3 s, ran while a node kept a snapshot for a stalled connection that its worker had left. Stalls are not scaled, and a real node drops such a connection after 30 s. In runs with snapshots, the time now starts when the stalls end. |
| the same, 41001313 | A new host waited for a seed that had been removed. A real node hears its seeds as it starts, but a simulated one only when it must. The simulated operator now restarts it without that seed. |
| `--grow --deferred --kinds --snapshots`, 43000070 | The same, but the operator did not look while only unborn hosts were waiting. |
| the same, 43002853 | **Open.** A cut's end overtook its first order, so a host kept a dead worker's results for the 5 s of its pause. The scaled time for reclaiming was 3 s. |

## In torture

`tessel torture --seconds 40 --seed 4182637526` reported a wakeup of 1.5 s, with no fault under way. A take over two hosts stood at the second.
An item came to the first, and another call got it. After half a second the worker read both sources, found them empty and parked. The load
then ended. The check had assumed that a deferred take reads its sources as its body ends.

Three ways to make that call rerun were considered, and none was built.

- Rerunning every guarded take after half a second would wake calls for nothing.
- Comparing versions with the worker's clock would do so whenever that clock lagged.
- Telling each standing claim's host of each change to its guard would cost a message for each host and item.

The rerun could do nothing but wait again. So the check now times such a take, for its first second, by how long it stays beside an item, as the
simulator's check nearly does. Any later change must wake it, and so must every change for a take on one host.

## A range that a deposed leader answered

In `--trees`, seed 3663, a call read an empty range from a deposed leader and parked. It was woken once its node reached the new leader, where the range had entries. The check
looked for a cause only among commits that ended after the call began, and so reported a wake for nothing. It now also accepts a wake if the parked answer was once true, and a commit has made it false,
[but only if a deposed leader did answer](range-wakeup-excused.md).

## The last run

With the release's protocols, 100,500 seeds ran from 60,000,000, in eleven mixes of modes. Three failed.

- **`--deferred --kinds`, 60009021 and 60003752:** a commit "has two outcomes". [The session was wrong](released-while-being-asked-about.md).
- **`--deferred --sponsors`, 60009058:** a body "read on past" a deferred step. [The check was wrong](own-pop-was-no-read.md).

## A peek that the search placed too late

Seed 2850 of `--spreads --random-scheduler` had "no serial order". In its trace, the peek was answered before the pop of its item was sent, and had the
lower timestamp. The search had placed the pop first, and ran out of dead ends. It now tries again with such peeks first. It still passes only an order that it has replayed.
