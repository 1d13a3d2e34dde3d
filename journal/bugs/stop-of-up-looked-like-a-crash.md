# A stop of `tessel up` looked like a crash

**Found by** an outside test of recovery.

**How it showed.** A folder of `tessel up` was stopped with Ctrl-C, and copied to another machine. It served nothing there until `tessel override --stopped`. With one node, it did not start.

**The cause.** `up` kills its nodes, so each left its file `running`. The copy then waited for originals that might still be running.

**The fix.** Once `up` has killed its nodes and seen them exit, it deletes those files (`Cluster::shut_down`). It holds each folder's lock as it does, and leaves alone any node that had ended
earlier, since an operator may have started that again. If `up` is itself killed, or stopped before it is ready, the files stay.

**The test.** `a_folder_that_up_has_stopped_starts_on_another_machine`.
