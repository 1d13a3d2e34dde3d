# Text was taken for a day or a time

**Who found it.** An outside test of the clients.

**How it showed.** The phone number `+7495123-45-67` sorted as a far year, so ranges missed it. A call that waited on the prefix
`01:02:03:04` read every key under `01:02:03`.

**The cause.** Any two pairs of digits passed for a month and a day, and a prefix was cut after its seconds whatever followed
them.

**The fix.** A signed year must need its sign, and have a real day. A prefix is cut only before decimals or a zone. A prefix still
reads the times that are in its span in UTC but are spelled in another zone. To avoid that, each tree would need all its text in a
second order, by spelling, and a prefix with a limit would read every match. That was not built.

**What it cost.** Text that does spell a day of a far year, such as `+7495123-12-15`, still sorts as that day.

**The tests.** `cases/ordered.yaml`, and the `code` keys of `test_generated_orders.py`.
