# A call that left a batch had seen a later commit without an earlier one

**How it showed.** The check of the promises broke S3 with `all --seconds 120 --nodes 3 --languages all --tls --seed 5211`, while
no fault was active. An attempt that was later rerun read one call's new value of `hot0`, and the old value of `hot1`. Another call
then changed `hot1`, and a reader committed with the new `hot1` and the old `hot0`. So the attempt had seen the later of two
commits without the earlier (P2). The commits themselves were strictly serializable, and no result was wrong.

**The cause.** The attempt was answered from a [batch](../../docs/architecture.md#batches): a snapshot of both variables, and on top of
it a member's write of `hot0`. It then did not become a member. A batch validated only what its members had read, and let go of
its other keys as it committed. So `hot1` could change before the batch took its place in the order.

The attempt saw a true snapshot and one whole transaction, run on that snapshot. So any invariant that every transaction keeps held
in what it saw, which is all that the simulator's `consistent` check asked. But P2's small print allows that only for a commit that is never applied.

**The fix.** A batch validates everything that it has shown beside a speculative value, whoever it was shown to
(`Rule::BatchValidatesWhatItShows`). So either what the call saw is a state in the order of commits, or the batch is refused.

A host can now take part in a batch with no member. It must still know the proposal for a batch, since no worker will release
its record, and its next commit must be later than every member. So a proposal that lacks the last member ends with an entry
for the batch itself, at that member's place.

**What it cost.** A call that leaves a batch can add a host to it, and so a vote, and a chance of
[waiting for that host](batch-waits-for-another-host.md). So can a member whose rerun no longer reads a key that was fetched for it.

What such a call was shown can also get the batch refused, as when an older call has locked a count whose bounds it saw. In a simulation
where half of the calls did that, the hot variable made about half as many commits as before. No call starves, since it joins no batch
from its seventh attempt on.

No type has changed, but an earlier build of 0.2 would take that last entry for a member and wait for ever. Any batch whose last member
lacks one of its hosts has such an entry. So the two builds must not run in one cluster, and nothing refuses the mixture, since both have
format 0.2. The earlier build's folders open as before.

**The tests.** `a_call_that_leaves_a_batch_has_seen_a_state_in_the_order_of_commits` and
`a_host_with_no_member_of_a_batch_forgets_it_whatever_fails` are in `lab/sim/tests/stories/batches.rs`, and
`batch_validates_what_it_shows` is in `rules.rs`. Beside the first two, `a_batch_validates_every_kind_of_answer_that_it_shows` covers counts and
tables, and `calls_that_leave_batches_starve_no_member` covers refusals. `a_host_orders_its_next_commit_after_the_members_that_it_lacks`
and `a_host_with_no_member_of_a_batch_forgets_it_unasked` fail without the last entry. The simulator's `consistent` check is now as strict as P2: it excuses
a speculative value only if its writer never committed. Without the rule, about one random seed in a thousand fails it.
