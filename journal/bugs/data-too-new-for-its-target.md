# Data went to a release that could not hold it

**Found by** an outside test of upgrades and restores.

**How it showed.** A dump of 0.3 was restored onto nodes of 0.2, where its jobs could not be claimed. `dump --dates` wrote files
that 0.2 refused. 0.2 restored a copied variable from before finalising as unreadable, and its clients could not list names beside
one.

**The cause.** Nothing said which format a piece of data needs, and a copied variable could be made before finalising.

**The fix.** `backup/needs.rs` says so. A restore checks each part against its nodes' format, and `dump --dates` fails with the
name of what is in the way. Nodes of 0.2 are refused. The last two faults are in 0.2's own code. 0.4 serves no client of 0.2 and
adds no kind of variable, so they cannot recur with 0.3.

**The tests.** `a_dump_for_an_older_release_names_what_that_cannot_hold`.
