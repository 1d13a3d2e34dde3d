# Go's `Decode` kept fields of the previous item

**Who found it.** An outside test of the clients.

**How it showed.** A loop decoded each result into one variable. The second order had no coupon, and was stored again with the first one's.

**The cause.** The decoder set only the fields that were stored. Its fixer also found that a read which failed returned the part that it had decoded, whose losses no one had noted.

**The fix.** `readReply` zeroes its target first, and a read that fails gives a zero value. Java and TypeScript always make new values.

**What it cost.** Nothing that can be measured.

**The tests.** `TestDecodeLeavesNothingOfTheLastItem` and `TestAReadThatFailsGivesNoPartOfTheValue`.
