# The feed gave a pointer in place of a count

**Found by** an outside test of backups.

**How it showed.** After `add` and `expire` in one transaction, the record could not be decoded.

**The cause.** A new expiry counted as a new record, whose other counts the transaction did not carry.

**The fix.** A cell whose expiry alone has changed counts as unchanged.

**The tests.** `a_count_that_changes_as_its_record_is_renewed_is_told_as_a_field`.
