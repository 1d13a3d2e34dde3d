# Reading a counter that is never at rest

## The problem

The baseline's dispatch collapsed at about 40,000 commits a second on one machine, with half the cores idle, and
at 14,000 on eight real ones. Taking out the looks, 5% of the calls, raised it two to four times in alternating runs.

A look reads a counter exactly, so it waits for the undecided transfers on it. At peak the busiest bin gets about
1,400 of those a second, each undecided for some milliseconds, so it is never without one. The first design had new
prepares hold back for up to 5 ms while a reader waited. Two transfers held on different hosts wait for each other,
so the hold ran out, the look gave up and came back with a turn, the turn refused every transfer, and those came
back with turns on all their bins. The line then fed itself.

## Options

A reader cannot simply take a snapshot by stamp. Stamps order conflicting commits only, so it could see a later
commit and miss one that was acknowledged earlier. Asking each undecided transfer's gateway whether it has decided
fails the same way, through the gap between two such questions. Someone has to be held back, and to rule out
circles it must be in one order on every host: that of the transactions' ids.

Two ways to do that were compared in a small event simulation of dispatch's transfers and looks at 200,000 calls a
second. Times are the 99th percentile in milliseconds, of a transfer and of a look's wait.

| hosts, one hop, one flush | no one held | A: later prepares are not admitted | B: later votes are held |
| --- | --- | --- | --- |
| 8, 0.7 ms, 1.8 ms | 7.1 | 10.8 and 9.0 | 7.4 and 4.9 |
| 80, 0.8 ms, 2.5 ms | 9.5 | 9.6 and 6.6 | 9.4 and 4.2 |
| 8, 1.5 ms, 4 ms | 15.5 | 127 and 120 | 17.5 and 12.5 |

A is ten lines, and is fine until the machine gets busy. Then each held prepare lengthens its marks elsewhere by more
than it waited, and the delays compound. In B the held prepare is flushed while it waits, and the reader passes over
it: a transaction whose yes has not left cannot be committed anywhere. B was built (`host/participant/vote.rs`).

## What it cost

The reader's span must end below the stamp of the prepare that it passed. So a yes proposes the clock as it leaves,
and that stamp is not in the log. A new leader votes afresh, and after a failover one commit may be applied with
different stamps on different hosts. Each is above every read from before the commit, on every participant, which
is all that spans need. The simulator and the model check had both assumed one stamp, and now place such a commit at
its lowest. Logging the new stamp instead would have put the flush back into the wait, and made B behave like A.

With this and the changes in [dispatch.md](dispatch.md), closed-loop dispatch on one machine went from 24,000 to 38,000
commits a second to 65,000 to 82,000 (three runs each, not alternated; docs/performance.md has the proper comparison).

## Under overload

Offered twice what it could do, dispatch still sank, to a quarter of its rate. A trace of every rerun showed 28,000 moves
that had waited 100 ms twice and then seconds in a line, behind 340 looks and as many shorts. A gap failed just when it was
needed, and each of these then kept the line alive:

| why a reader ended up with a turn | now |
| --- | --- |
| gaps went by ids, which workers draw. After seconds at admission most were older than the gap, and went through it | they go by rank, which a commit with no turns is given as it leaves its gateway |
| no gap opened beside a mark older than 60 ms, and none lasted over 30 | one opens beside any mark that came after the reader, and lasts as long as that has waited, up to 150 ms |
| a look was told to get a turn after 250 ms | after 800 |
| a rerun that found a count short took a turn on that | it takes none, until it has kept losing |
| a deduction that hung on undecided commits waited in line, and had even additions refused | it waits aside |

With bins that start at 100 units, to make it worse, ten seconds of 200,000 offered gave 87,000 falling to 40,000 a second
before, and 121,000 to 164,000 with no trend after. That is one run of each, on a machine whose other load was not the same.

## One bin that everyone uses

On 80 machines, `--skew global` at 200,000 a second sank to 1,000 in 14 s. Its hottest bin takes 8,000 prepares and 1,300
looks a second, so it has some 200 marks, and a gap must outlast the slowest of them. The same happened on one machine with 16
nodes, 16,000 bins, and two nodes stopped for a third of the time in spells of about 15 ms. Counting why requests waited showed:

1. **A herd.** Every decision on the bin had all its waiting readers tried again: up to 6 million tries a second.
2. **Gaps that fed each other.** A held vote keeps marks on other hot bins, whose gaps then last longer. Past 200 ms the
   commits were recovered too, 10,000 a second.
3. **A turn for each look.** Those that gave up came back for the bin alone, and were served one by one, 100 a second,
   with all changes refused meanwhile. One bad second left 13 s of line.

| offered 80,000 a second, one run each on a busy machine | commits a second |
| --- | --- |
| before | 38,000, falling to 11,000 |
| a crowd of waiters rests between tries; a look that is 200 ms late takes a shared turn at the host | 73,000, falling to 18,000 |
| and is never sent away for a turn of its own | 25,000 to 79,000; on a quieter machine 73,000, p99 5 s |
| a **bar** in place of that turn, and gaps of at most 60 ms (kept) | 80,000 twice, p99 73 and 84 ms |

The shared turn had the look's age, so it took the turns of younger reruns. They lost attempts to it until they asked for the
bin alone, and a few dozen of those a second are enough to stop it. A bar takes nothing from anyone, and only waits for marks.

| offered 120,000, in turn, two runs each | the last three seconds of twelve |
| --- | --- |
| before | 22,000 to 39,000; 14,000 to 25,000 |
| kept | 110,000 to 117,000; 91,000 to 99,000 |
| with gaps of up to 150 ms | 91,000 to 96,000; 74,000 to 102,000 |
| without the narrow window for a crowd of reruns ([dispatch.md](dispatch.md#overload)) | 45,000 to 61,000; 82,000 to 90,000 |
| with changes sharing their turns until the twelfth attempt | 92,000 to 99,000; 94,000 to 104,000 |

A reader bars all its counts, so if a mark on one of them then sticks, the others stay barred until its query is handed back,
in up to two seconds. That was found by reading, and has not been seen.

What is left is a bin that runs low. Many reruns are told of the same few units, all but one are refused, and those that keep
losing take the bin alone. Promising each rerun what it was told of (77080c0) did end those turns, but the takers then
queued for seconds, and it fell to between 46,000 and 77,000 in two runs where a run without it held 93,000 or more. It was removed.

## Reruns came through the gaps

Bars stopped the collapse, but on 80 machines the backlog behind the bin still grew at 100,000 a second. Counting on 11 real machines
showed bars refusing 15,000 prepares a second, while no bin was low. A gap held votes by rank, and a rerun keeps the rank of its first attempt. So
every rerun came through every gap, the reader ran out of patience and barred the bin, and the prepares that this refused came back as reruns.

The order only has to be the same on every host. It is now the later of a commit's rank and its id's stamp, which is fresh for a rerun. With that, long
gaps no longer feed themselves: that had been the reruns too. They last up to 150 ms again, and a bar comes after 600 ms.

| 28 real machines, 140,000 bins, `--skew global`, one run each with one seed | p99 at 70,000 a second, ms: transfer, look, claim | done, of 160,000 offered |
| --- | --- | --- |
| before | 962, 305, 382 | not run |
| kept | 147, 87, 44 | 120,000 to 140,000 |
| and a count rests between gaps (3c248da) | 144, 127, 109 | 111,000 to 144,000 |

The rest was meant to shorten the chains in which one held vote keeps another host's gap open. It only made looks wait, and was removed.

Promises were tried again, now that gaps worked, and with a variant in which an older taker is promised units before they are there. On four cores, with bins
that start at 50 units and 11,000 offered, two runs each gave 9,900 and 10,300 a second without them, 7,500 and 7,700 with, and 8,100 and 7,800 with the variant. The likely
reason is that a transfer that waits for one bin withholds its additions from the others.

The sole turns that remained were mostly needless. A transfer that kept losing at a low bin took all its bins alone, the busiest too, to which it only
added: seven of every eight sole turns. It now takes only the one that it takes from, until its twelfth attempt.

## Wrong guesses

- The design was expected to serve exact reads by turns, like any other conflict. It does, but it is the refusals
  around a turn that cost, not the turn.
- The first version opened a gap for plain variables too. Their readers wait for every mark, so a reader held the
  very vote that it was waiting for, and `transfer` fell from about 3,000 commits a second to 940.
- The hot bin's backlog was put down to its running low. That was the lesser cause, and two attempts at promises went on it.
