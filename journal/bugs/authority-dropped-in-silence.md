# One of two authorities in `ca.pem` was ignored

**Found by.** an outside test of the operator's tools

**How it showed.** After a byte order mark, or `cat` onto a file with no last newline, peers were refused.

**Cause.** The parser skips whatever does not begin a line.

**Fix.** Marks are removed, and joined sections are split. A first fix gave every section a line of its own, and so
trusted an authority that had been commented out. An outside test of the fix found that.
The second fix still split a joined line that was commented out. A second reader found that.

**Test.** `no_authority_is_lost_after_a_byte_order_mark_or_a_missing_newline` and
`an_authority_that_is_commented_out_is_not_trusted`.
