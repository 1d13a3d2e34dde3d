# The stored folders of 0.4 were served only under the boot that made them

**Found by** a run of the tests on another machine.

**How it showed.** `the_folders_of_each_release_are_served_or_else_refused_unchanged` timed out, with each node waiting for `tessel override --stopped`.

**The cause.** The sample is a copy of three nodes that were killed. Under another boot nothing shows that those have stopped, so in format 0.4 the copies rightly wait.

**The fix.** The sample leaves out the file `running`, which says that a process may be left. Its logs are still those of killed nodes.

**The test** is the same one. By hand, the old sample waited in 16 starts of 16 on that machine, and was served in all 16 without the file.
