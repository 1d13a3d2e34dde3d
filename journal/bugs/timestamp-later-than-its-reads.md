# A commit's timestamp was later than the state that it had read

## How it showed

Random transactions on a cluster under faults were replayed on a model, in the order of the timestamps that their
workers were told. In one replay of 892, a commit on two hosts that had taken 1.3 s did not fit. By its timestamp, the
value that it had read was long overwritten. That run's whole history was not kept.

## The cause

That order is not the serial one, and a story gives the same shape with every promise kept. Host 1 learns the outcome
by recovery, applies the commit and goes on. The commit's own gateway still lacks host 2's vote, and gets it from a new
leader, which votes afresh and higher. So the worker is told a later timestamp than host 1 used. Programs never see it.

The commit's place in the serial order is its lowest timestamp:

- Its intents are on all its hosts at one moment during its call, and keep its reads true until it is decided there.
  That is two-phase locking, so commits are strictly serializable whatever their timestamps.
- A later commit that conflicts with it is accepted only after that decision, which raised the host's clock. So all of
  the later one's timestamps are above the lowest of this one's.
- No reader sees it on one host and misses it on another. Every vote is above all that its host has shown, and a new
  leader makes readers wait for each prepare that it inherits.

## The fix, and what it cost

Nothing was changed. The simulator's checkers already replay each commit at its lowest timestamp.

## The test

`a_commit_that_is_reported_with_a_later_timestamp_keeps_its_place`, in `lab/sim/tests/stories/timestamps.rs`.
With `ReadWaitsForIntents` off, its reader sees half of the commit, and the story checks that this is noticed.
