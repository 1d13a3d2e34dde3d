# A continuous backup stalled, and said nothing

**Found by.** an outside test of the operator's tools

**How it showed.** After the authority was replaced, it backed nothing up for 100 s.

**Cause.** A feed waits through outages, and a refused certificate looks like one.

**Fix.** It says every 15 s that it gets no further, and why. It still reads its certificates only as it starts.

**Test.** `a_follower_that_gets_no_further_says_why`.
