# Checking the operations that hosts run, from outside

## The problem

A body never sees the result of `take_later`, and cannot tell whether its host makes it wait. Torture, the
promise check and the benchmark all judged what bodies saw, and timed calls from when their bodies ended.

## What was chosen

- **A result is entered as if the body had seen it,** so the old checks of queues, jobs and backups judge both
  ways of taking at once. Separate checks would have missed faults between the two.
- **Each call also stores its result in a hand.** Nothing else tells what a killed worker's last call took.
- **A take counts from when its item's put began.** Otherwise a claim that had stood for long could pass over any rush item.
- **The benchmark makes each check of order twice,** by real time and by timestamps. A timestamp costs a few
  reference counts for each call. A claim that stood until its job came must return within a second of the submit.

Two first guesses at time limits were wrong. Torture held every waiting take to the second of a wakeup, but most
of the late ones were committing or waiting for locks, and were rerun as conflicts. Giving those three seconds
also excused claims that had really stood, so a review put the one second back. Torture therefore errs on the strict side. Likewise the
benchmark counted a slow commit of a job that was already there as a late wakeup, which it never did for old claims.

## The runs

These were debug builds, on 32 cores at a load average of 120 to 200. No run lost data or gave a wrong answer.

| check | seed | faults | calls | verdict |
| --- | --- | --- | ---: | --- |
| torture | 4650 | 3 nodes, 20 s | 29,684 | held |
| torture | 4651 | 5 nodes | 102,500 | 120 misses of time limits, with the first guess above. Small reads waited 5 to 15 s for a cut |
| torture | 4651 | the same, with reruns that give up on a cut | 130,121 | P4: two standing claims woke after 1.4 and 1.7 s, on slow links |
| torture | 4652 | 3 nodes | 119,589 | held |
| torture | 4555 | 3 nodes, `--overload` | 109,719 | P6: 11 misses. The ten printed were at the dock, of up to 7.2 s |
| promises | 4600, 4601 | `crash`; `network` | 98,542 | R2: one lease each was kept by a doubt, which the check did not yet count |
| promises | 4602, 4603 | `power`; `filling` and `full_disk` | 182,800 | held |
| promises | 4604 to 4606 | `members`; `folders` and `chaos`; `five` and `crash` | 185,384 | held |

Earlier starts of 4650, 4651, 4600 and 4603 were spoilt by programs from two different commits. A second start
of 4603 was spoilt because its workers exited during the audit, probably on a signal from the first, which had the same folder.

## What they found

- **A rerun waited out a cut's rest.** It now takes locks after half a second.
- **A doubt's results keep their variables while its connection lasts,** even once they have been resolved. That
  was 111 variables in 20 s, with a timeout on most calls. It is in the small print of P5, and the check counts them.
- **A resolved claim's lease could already be reclaimed,** and then gave `NotFound`. It now gives `LeaseLost`.
- **The dock.** Under overload a body that pops 32 items holds the queue for 0.3 to 0.9 s, and about six such calls
  stand in line. In both standstills that were read, the oldest call lost an attempt after about a second of work
  with locks, and five or so younger calls then passed it. That is what the gateway does at a call's hold limit,
  which counts the body's round trips, though no log confirms it. A change of the setting waits behind that line,
  whose calls have all read it, and so stops the setting's other readers too.
