# A copy that its root had forgotten was still read

**Found by** an outside test of recovery. The library added a copy, and an override on the root's host lost the record of that. A running worker then read the copy, which no write reached, until it was reclaimed.

**The cause.** A session forgets its list of copies only when one is missing.

**The wrong guess** was that readers would have to hear of the override. A reader asks only the copy's host, so no news could be sure to reach it before a write returned.

**The fix.** The writer finds the copy instead, since a copy's id follows from its root's and its host's. An override gives one empty cell of its host a new version. A write that finds
that newer than the variable's stamp asks every unlisted host for a copy, and lists those again (`worker/src/copied/orphans.rs`). A writer of 0.3 does not, and the copies that
0.3 made have ids that no one can work out.

**What it cost.** Each write reads one more key, in the same round as the root. The first write after an override needs every host.

**The test** is `a_write_reaches_a_copy_that_an_override_has_made_its_root_forget`. It gives a real override, where the expected failure only rewrote the root.

**Since 0.5** every host [drops its copies after an override](../overrides.md), so there are no orphans, and this mechanism and its expected failures are gone.
