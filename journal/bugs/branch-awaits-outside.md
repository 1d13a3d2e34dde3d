# An asyncio branch that awaited a read from outside it hung past its timeout

**How it showed.** A body started two reads with `gather`, and a branch of `or_else` awaited them. A
call with a timeout of 2 s had not ended after 20 s.

**Cause.** The reads waited for the branch to end, and the branch waited for them. That wait ignored
the call's timeout and the connection's closing.

**Fix.** Tasks that wait their turn check the call's limit ten times a second. asyncio has no public
way to ask what a task awaits, so the cycle is inferred: after five seconds in which the branch ran
no operation, the attempt fails with `Misuse`.

**Cost.** A branch that spends five seconds on something other than `tx`, while other operations
wait for it, is refused too.

**Test.** `test_a_branch_that_awaits_a_read_from_outside_it_does_not_hang` in
`python/tests/test_attempts.py`.
