# Some times, decimals and wide integers sorted wrongly

**Who found it.** Outside tests of the clients.

**How it showed.** `Instant.MAX` sorted first, and mornings in Tokyo were scrambled. A prefix that spelled a time missed keys.
Python's bounds lost nanoseconds. An `i128` of -5 sorted last, and a decimal 10 before 9.5.

**The cause.** The sort form knew only years of four digits and one UTC day. Decimals are text, and `i128` was bytes.

**The fix.** Each map has a collation, and one that is made in format 0.4 gets the new one. A time that sorts away from its
spelling has an alias in its tree, by which a prefix finds it. What a prefix finds is checked against the stored text. A schema
can declare a field a number. Older maps keep their order, so every entry stays reachable.

**What was rejected.** Widening a prefix's span by a day on each side needs no aliases. But a prefix such as `12` would then read,
and conflict with, most keys that are digits.

**What it cost.** A time that is not in UTC takes two entries of its tree, and a prefix reads all its aliases.

**Older maps went on answering wrongly** in release 0.4, even after finalising or a dump. They now [refuse such a range, and can be rebuilt](../old-orders.md).

**The tests.** `orders.rs`, `keys_are_in_the_documented_order` and `test_generated_orders.py`.
