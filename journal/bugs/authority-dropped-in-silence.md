# One of two authorities in `ca.pem` was ignored

**Found by.** an outside test of the operator's tools

**How it showed.** After a byte order mark, or `cat` onto a file with no last newline, peers were refused.

**Cause.** The parser skips whatever does not begin a line.

**Fix.** Each section is given a line of its own before it is parsed.

**Test.** `no_authority_is_lost_after_a_byte_order_mark_or_a_missing_newline`.
