# An interruption hid the commit of a feed

**Who found it.** They were known issues, and an outside test found the overrun.

**How it showed.** In Python, Ctrl-C or a cancellation ended `save`, `seek`, `feed` or `drop_feed` with no doubt, though it was
applied. After a seek in doubt, Python and TypeScript went on giving their buffered transactions. In an outage, a seek overran its
limit by a second, and disabled its feed though it had applied nothing.

**The cause.** Python dropped the request's future. The library took every dropped seek for one in doubt, and gave every request
time to clean up.

**The fix.** A `Commit` keeps the future, so an interruption can stop it as a limit does and ask how it ended. Only a seek in
doubt disables the feed, and the clients then drop their buffers. Only `feed` gets time to clean up.

**What it cost.** In an outage, an interrupted `feed` or `drop_feed` can block Python's thread, and its event loop, for up to 1.5
s.

**The tests.** `test_outcomes.py`, and `test_interrupted_saves_report_what_they_applied`.
