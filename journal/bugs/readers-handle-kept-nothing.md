# A reader's live handle led nowhere

**Found by** an outside test of the known issues. A program with a reader's certificate read a handle, a worker cleared the variable that had it, and the handle gave `NotFound` within 8 s.

**The cause** was [a choice](../reader-role.md): nodes dropped a reader's holds and enrolments, so that it could leave nothing behind. P5 makes no such exception.

**The fix** deletes that code. A reader holds and enrols as a worker does, and no client changed.

**What it cost.** A reader's first handle from a host costs one logged enrolment there. A reader can keep garbage, and one that is killed on a machine with no node needs `tessel gone`.

**The test** is `a_readers_handle_keeps_its_variable_until_the_reader_exits`.

**A related report** was of a resolved result whose variable had been deleted, before an upgrade from 0.4 was finalised. Format 0.5 logs those holds, so the upgrade to 0.6 has no such gap.
