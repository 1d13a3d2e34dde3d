# A file that the disk could not read failed every start

## How it showed

With a bad sector in one snapshot, the node exited at every start. A wrong byte in the same place got the replica rebuilt.

## The cause

Recovery survived only damage that it found in the bytes, and took every error of the system as fatal.

## The fix

`EIO`, `EBADMSG` and `EUCLEAN`, from opening or reading a stored file, now count as damage. Other errors, such as a
lack of permission or of memory, say nothing of the file and still stop the node. As with other damage, the files are
moved to `store/damaged`, and a host's only replica is left untouched.

## What it cost

A read error that would have passed now costs a rebuild.

## The test

`a_file_that_the_disk_cannot_read_is_damaged`, in `crates/tessel-store/tests/folder/damage.rs`.
