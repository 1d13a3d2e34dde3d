# A consumer cannot store its result on another short host

**Found by** a review of release 0.3. A transaction takes an item from one host, and stores a smaller result on another. It is refused as `Full`,
though the short node has replicas of both and would be emptier for it.

**Cause.** Each host measures its own part, and knows nothing of the others.

**It is still open.** Two designs were worked out, and neither was built.

- The worker could say how much it frees elsewhere. But it finishes a lease without reading the job, so that would be an estimate again.
- A host could lend some room to any commit that has other hosts. But producers that write to two hosts would use the loan up, before any consumer came.

A sound fix has the first host report what it freed with its vote, and makes the other the decider. That needs a new vote and a new request.

**Test.** `known_issue_a_consumer_stores_its_result_on_another_host_that_is_short`, in `lab/sim/tests/stories/filling.rs`.
