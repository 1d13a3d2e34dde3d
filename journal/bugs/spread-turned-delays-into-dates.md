# A spread made entries expire early

**Found by** an outside test of reclaiming. With one node's wall clock ten minutes ahead, a spread deleted that node's share of entries that had 300 s to live. Once, with no fault,
entries with 0.7 s to live that were renewed every 50 ms all expired in a long spread.

**The causes.** A copy had its original's running delay, which means nothing on another host's clock. So the new host turned it into a date. In the second case the renewals waited for the freeze, and the
copies' delays ran on.

**The fix.** Before each write the mover asks the old host's leader for its clock for delays, and writes what is left as a new delay. The mover's own clock can only lengthen a delay: after the last pass, the delays that would end within twice
the length of the freeze, and half a second more, get that much more time. That is at most a minute. An entry that expires at a date keeps its date.

**The cost.** A spread needs format 0.4, since the question about the clock is new. An entry expires later by the time that one write takes, or by the extra time if it was about to expire.

**The tests** are in `lab/sim/tests/stories/spreading.rs`. They fail without `DelaysAreCopiedAsDelays` and `FreezesStopDelays`.
