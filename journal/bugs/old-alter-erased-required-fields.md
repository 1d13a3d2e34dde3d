# An alteration by release 0.5 erased the required fields

**Who found it.** An outside test of [required fields](../required-fields.md) during an upgrade.

**How it showed.** A program of 0.5 added an index that the map had already, as programs do when they start. The map then accepted records that lacked a required field, and its index missed them.

**The cause.** Required fields were stored in the list of number fields. Release 0.5 reads past them, but its `alter` keeps only the names that some index has.

**The fix.** They are stored in the name of the keys' order, which was empty. Release 0.5 copies that name into every layout that it writes, and no request can name that order.
A reader leaves out a field whose last index has since been dropped.

The other places fail. Release 0.5 refuses a layout with one more item, and so could not use the map at all. A further index with no trees is refused too, and one with trees costs every write.

**What it cost.** While an alteration copies such a map, 0.5's `tessel get` lists that name among the indexes that are being built. No read or write does more.

**What is left.** Release 0.5 does not check the records that it writes or indexes. If it drops a field's last index and adds one again, the field is required again, with no check of the records
that were stored in between. `tessel alter --rebuild-index` of 0.6 names any such record.

**The test.** `test_an_alteration_by_the_last_release_keeps_the_required_fields` in `python/tests/mixed_releases.py`, which runs that release's command.

**Open.** An outside test of this fix had 0.5 drop a required field's last index and add it again, with a record that lacked the field stored in between. The mark outlives that, so a typed `alter` checks nothing,
and the index misses that record. The fix is kept, since any alteration by 0.5 used to erase the mark. The expected failure is in `python/tests/mixed_releases.py`.
