# A write by release 0.3 hides an orphaned copy from later writers

**Found by** an outside test of the fixes.

**How it showed.** A client of 0.3 made the first write after an override. A running worker then kept the old value through later writes of 0.4. Two scripts with a single variable did not show it, which is not explained.

**The cause,** from reading. [A writer looks for orphans](copy-forgotten-by-its-root.md) only while the stamp is older than the override's mark, and the old client raises the stamp without looking.

**No fix has been tried.** No test shows it yet.
