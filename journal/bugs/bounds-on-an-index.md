# Prefixes and tuples missed in an index

**Who found it.** Outside tests of the clients.

**How it showed.** A text prefix found nothing in an index of two fields. A tuple found all or nothing in an index of one, and
missed a first field that was a tuple.

**The cause.** A bound was wrapped in a tuple, or not, by the number of the index's fields alone.

**The fix.** Records and bounds write each field by one function. Entries whose first field is a tuple sort last, so they get a
span of their own, in which a flat tuple is a value of that field.

**What it cost.** A tuple as a bound may read a second span.

**The tests.** `test_generated_orders.py`, against a sorted list.
