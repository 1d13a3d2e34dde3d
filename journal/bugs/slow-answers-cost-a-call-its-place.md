# Slow answers cost a call its place in line

**Found by** `tessel torture --nodes 3` on a busy machine, as misses of P6 at the dock. [Every run](deferred-takes-wake-late.md#every-run) is listed.

**How it showed.** The oldest call in a line lost an attempt, and five or six younger calls then passed it.

**The cause.** A body that pops 32 items makes as many round trips, which took 10 to 40 ms each. The gateway counted the first 20 ms of each
towards the call's hold limit of a second, over all its attempts. It then sent the call to the back. The journals of four runs fit that, though no log confirms it.

**The fix.** Only the first 5 ms of a request count. Some must, or a body that reads for ever would keep its locks for ever.

**Cost.** Where round trips take 20 ms or more, such a body keeps its locks for 4 s at first, and not for one.

**What is left.** Each pop is still a round trip. On starved cores one such body has taken over 2 s, which alone fails the check.

**Tests.** `a_call_keeps_its_place_though_its_host_is_slow_to_answer` fails without `SlowAnswersAreNotCharged`.
`a_body_that_goes_on_reading_there_still_gives_way` bounds the cost.
