# A continuous backup stalled, and said nothing

**Found by.** an outside test of the operator's tools

**How it showed.** After the authority was replaced, it backed nothing up for 100 s.

**Cause.** A feed waits through outages, and a refused certificate looks like one.

**Fix.** It says every 15 s that it gets no further, and why. It still reads its certificates only as it starts.

**Test.** `a_follower_that_gets_no_further_says_why`.

**At first** it looked only between its steps. So it was still silent if the cluster stopped while it saved its position, as that test
once showed. One of 13 followers met that. A step that takes 15 s now has notices of its own.
