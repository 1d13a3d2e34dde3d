# A day as a prefix found only its midnight

**Who found it.** An outside test of the clients.

**How it showed.** In Python, `range(prefix=date(...))` on keys or a field of the type `datetime` found nothing. Release 0.3 gave the whole day.

**The cause.** Bounds are now converted to their declared type, and only a prefix of text or bytes was exempt. No other client converts a bound.

**The fix.** A `date` is exempt too.

**The test.** `test_a_day_is_a_prefix_of_its_times`.
