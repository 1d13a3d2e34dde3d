# A page of records with many counters was too large

**Who found it.** An outside test of the limits.

**How it showed.** With 365 counters in each of 1,000 records, `page` raised `TooLarge`.

**The cause.** A page was sized by its records alone.

**The fix.** `page` and `range_page` read about 32,768 records and counts at most.

**What it cost.** Pages are shorter for records with over 31 counters.

**The tests.** `records_with_many_counters_come_in_smaller_pages`.
