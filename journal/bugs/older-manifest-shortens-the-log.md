# An older manifest silently shortened the log

**How it showed.** A test put a folder's first manifest back, and left its other files as they were. The node started with no
warning, and without the flushed entries in the segments that this manifest did not list. It would then have reused their files.
No power cut does this. It takes a disk that loses a flushed rename, or a restore of some files and not others.

**The cause.** Recovery read only the listed segments. The rule is that a batch is damage, and not a torn write, if anything with
a later number is on the disk. It was not applied to the other segments' files.

**The fix.** Recovery reads the first header of each segment that is not listed (`Manifest::expect_latest`). If the log goes on
there, the manifest is damaged. The node's replicas are then rebuilt, or the start fails if one is its host's only replica.

**The cost.** A start reads two blocks of each spare segment. The format is the same. An old copy of a folder that is unpacked
over the newer files may now count as damage, so a folder must be emptied before it is restored.

**The test.** `an_older_manifest_in_place_of_the_latest_is_noticed` in `crates/tessel-store/tests/folder/damage.rs`.
