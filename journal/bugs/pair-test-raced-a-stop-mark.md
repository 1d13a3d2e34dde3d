# A test of a pair raced the end of a stop mark

**Who found it.** Repeated runs of `test_one_of_a_pair_that_crashes_and_boots_again_may_be_a_clone` on a busy machine. Its steps failed in 15 of 114.

**The cause.** The second node stops cleanly, which leaves a stop mark, and comes back so soon that the first still leads. The pair then serves for a moment in the old term, before the election that ends the mark.
The test took "served" for the end of that, and killed the first node. Beside a marked partner, that node rightly waits for the third member, so `status` did not name its earlier process.
In every failure, both nodes were still in the term from before the stop. Nothing was served wrongly.

**The fix** is to the test. It waits for the first node to resign, so that to be served takes an election. Its assertions and limits are the same, and its steps then passed 84 of 84.

**What is left.** If one of a pair crashes in the moment after the other's clean restart, the host waits for its third member, as it does after two clean stops. That costs availability only, and has no test.
