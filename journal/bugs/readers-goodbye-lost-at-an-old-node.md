# A reader's goodbye is lost at a node of 0.5

**Found by** an outside test of a rolling upgrade, in two runs of two. A reader on a machine with no node got a handle through a node of 0.6, moved to a node of 0.5, and exited cleanly.
Its variable stayed on disk after the upgrade, until `tessel gone`. The same program with a worker's certificate left nothing.

**The cause.** A node of 0.6 [enrols readers](readers-handle-kept-nothing.md). A node of 0.5 drops a reader's `Attach` and `Goodbye`, so no host hears that it has ended.

**It is open,** and can happen only while both releases run. Nothing that a reader may send through a node of 0.5 changes a host's log, so the goodbye would need a second connection, to a node of 0.6
that the reader may have left because it is down. To enrol no reader until finalising would end the leak, and bring back the loss of its variables. Neither was built.

**The test** is `test_known_issue_a_reader_says_goodbye_through_the_last_release`, an expected failure with real nodes of 0.5.
