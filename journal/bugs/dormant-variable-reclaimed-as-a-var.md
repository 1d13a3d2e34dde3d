# A dormant map was reclaimed under another id

**Found by** an outside test of the feed.

**How it showed.** The feed created `map:X` and reclaimed `var:X`.

**The cause.** A dormant variable's form was only on disk.

**The fix.** Its bundle keeps that in memory, at 8 bytes a variable. Replicas record it once format 0.4 is in use.

**The tests.** `a_dormant_variable_is_reclaimed_with_its_own_form`.
