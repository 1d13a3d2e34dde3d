# Takes that added up to more than a counter can hold failed as an overflow

**How it showed.** A body took 1 from a counter, and then 2⁶³ − 1. It got `Overflow`, where one take
of too much retries, so an `or_else` did not run its second branch.

**Cause.** The sum of the takes is the least count that the attempt needs. That sum overflowed, and
was reported as if the counter had.

**Fix.** No count can be enough, so the take retries.

**Cost.** None.

**Test.** "takes that add up to more than a counter can hold retry" in
`clients/conformance/cases/attempts.yaml`.
