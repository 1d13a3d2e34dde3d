# A consumer guessed which release had made a spread

**Found by** a reading of [the fix for copies that expired](copy-expired-before-the-switch.md).

**How it showed.** A consumer that reached a spread of 0.3 only after finalising went on, and so missed the entries that had expired during it.
One whose node had not heard of the finalising got `FeedLost` at a spread of 0.4.

**The cause.** The reader asked its node which format was in use now. That says nothing of when the spread was made.

**The fix.** The switch itself says who made it, since it ends a freeze, and the two releases write their freezes differently. A feed of a
spread collection now also follows the roots of its parts' hosts, where the freezes are.

**The cost.** Such a consumer is sent each change of those roots, which are few, and drops it.

**The tests** are the last two in `crates/tessel/src/open/upgrade_tests.rs`. Both failed before the fix.
