# A continuous backup stopped protecting its cluster in three ways

**Found by** an outside test of the operator's tools.

**How it showed.** It resumed on a folder with a gap, and said that it could restore until now. It took no base once its only
`--address` had gone. It exited with 0 when the reader of its output ended.

**The cause.** It trusted the folder's head, surveyed only the addresses that it was given, and took a broken pipe for the end of
its work.

**The fix.** As it starts, it reads the last base and all that follows, and takes a new base if any of that is damaged. So a start
costs one reading of those files. It also asks the members in its connection's map, and ignores a broken pipe.

**The tests.** `a_follower_mends_a_broken_folder_though_its_first_node_and_its_reader_have_gone`.
