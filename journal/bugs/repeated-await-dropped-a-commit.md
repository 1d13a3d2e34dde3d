# A deferred take across hosts stayed undecided for good

**Found by.** the simulator (`--deferred --kinds`, seed 100310512 at `d80e3ce1`)

**How it showed.** The call never ended, and its intent blocked every write of a copied variable.

**Cause.** After a broken link, a repeat of its `Await` arrived behind the commit itself, and withdrew that with no
answer.

**Fix.** The host answers a request that it withdraws in that way, as it does everywhere else. The gateway then sends it
again.

**Test.** `a_late_repeat_of_an_await_leaves_no_commit_unanswered`.
