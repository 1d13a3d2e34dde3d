# A spread broke handles on an array's elements

**Found by** two outside tests, of maps and of reclaiming. After `tessel spread`, a handle from `at` raised `NotFound` if it had been stored during the command, or on a host with over 50,000 variables.
Every such handle that a process held did too.

**The cause.** The handle names a part, and the spread deleted that. The command searched once for stored handles, and ignored that the search had given up.

**What was rejected.** Hosts could count stored handles exactly at the freeze. But a live handle shares its array's hold, so no host knows of it. If it had a hold of its own, any busy
program would have one, and no array in use could be spread.

**The fix.** Handles keep working, and the search is gone. An element's handle always names the array's first parts, so it also stays equal to what `at` gives, as a map's key must. Each first part
leaves a forward to the array, and the array lists them (`tessel-wire/src/forward.rs`). An attempt translates each handle by one table, so it sees its own writes (`worker/src/forwards.rs`).

**What failed.** A worker first took a refused read of a forward to mean that there was none. Seeds of `--spreads --random-scheduler` found that, and it now asks again. `tessel get` also read the old cell at first.

An outside test of the fix then found two more faults. Each array cost a new connection one rerun, which counted as a conflict, so a call on 40 arrays backed off until it timed out. And a slow call's rerun on a cut
followed no forward, so it went back to locks. The last two tests in `lab/sim/tests/stories/spreading.rs` show those.

**The cost.** A connection's first use of such an array runs its body once more, if that is by a kept handle. A call that finds any variable missing asks one more question. The forwards last as long as the array. A client of 0.3
cannot use an array once 0.4 has spread it, and gets an error.

**The tests** are `a_handle_on_an_element_works_after_every_spread` in `crates/tessel/tests/library/respreading.rs`, which replaces a test that expected `NotFound`, and the seeds of `--spreads`, which fail
without `FirstPartsForward`.
