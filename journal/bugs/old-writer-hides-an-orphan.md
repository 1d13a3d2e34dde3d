# A write by release 0.3 hid an orphaned copy from later writers

**Found by** an outside test of the fixes.

**How it showed.** A client of 0.3 made the first write after an override. A running worker then kept the old value through later writes of 0.4.

**The cause.** [A writer looked for orphans](copy-forgotten-by-its-root.md) only while the stamp was older than the override's mark, and the old client raises the stamp without looking.

**The fix.** A writer that has looked leaves a hash of the mark's version in the stamp's low 16 bits. A writer looks unless the stamp is both newer than the mark and so signed.
It also asks the hosts that have a copy from release 0.3, since such a copy can stand beside an orphan.

**The wrong guess** was to go by the root's version. A write of the same list changes no version, and a reader of 0.3 that adds a copy does.

**The cost.** Once the root's host has had an override, a write that follows one by 0.3 needs every host. Such a variable's stamp has room for 2^37 changes.
Writes by 0.3 land on the signature by chance about once in 65,000 overrides.

**What is left.** The write by 0.3 itself does not reach the orphan, and no newer code takes part in that write or in the orphan's reads. Any write by 0.4 mends that, even of the same value.

An outside test of this fix found that a variable which is made after the override starts unsigned, so its first change needs every host too. That is open, and has
`known_issue_a_variable_that_is_newer_than_an_override_needs_only_its_own_hosts`. To trust a stamp of zero would be unsafe, since a write of the same value by 0.3 may leave an older variable looking the same.
Signing the stamp as it is made should do, but has not been tried.

**The test** is `a_write_reaches_an_orphan_though_release_0_3_has_written_first`, in `lab/sim/tests/stories/copied.rs`. What is left has `known_issue_a_write_by_release_0_3_reaches_an_orphan`.

**Since 0.5** every host [drops its copies after an override](../overrides.md), so there are no orphans, and this mechanism and its expected failures are gone.
