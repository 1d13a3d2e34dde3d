# `failover_ms` could be ended by a read that the dead node had answered

## How it showed

One benchmark gave a `failover_ms` of 0.07 ([overload.md](../overload.md)).

## The cause

The measure ends at the first success of a call that was sent after the kill. A call counts as sent when its body ends.
But a read may be confirmed along with its answer, and then sends nothing more. So a read that was answered just before
the kill, and whose body ended just after it, seemed to show that the host was back.

## The fix

Only calls that wrote to the host count. The published 48 ms was taken the old way, and
[performance.md](../../docs/performance.md) now says that it may be too low. It has not been measured again.

## What it cost

Nothing. The two older tests of the measure now make increments where they made reads, and expect the same times.

## The test

`a_read_that_was_answered_just_before_the_kill_does_not_end_the_outage`, in `lab/bench/src/harness/outage.rs`.
