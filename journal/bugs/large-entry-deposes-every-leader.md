# On slow machines, a large entry deposed every leader that sent it

## How it showed

`a_host_with_an_oversize_entry_on_one_disk_commits_restarts_and_is_backed_up` gave up at a load average of 130. On a
starved core its logs show one term after another, each ended by a node that stood still over the large entry. In the
simulator, a commit of 1 MiB that stalls a node for 1.5 s was still not committed after 40 terms.

## The cause

A node encodes or decodes an entry in one turn. If the leader's turn outlasts the election timeout, its followers
elect another. If the followers' turns do, it resigns. The entry then arrives in a term that is over, and is sent again
with the same result. The timeout follows round trips, but one long stall barely moves it.

## The fix

A replica counts the terms that ended with an entry of over 512 KiB on its way. From the second on, each doubles its
election timeout, up to 19 s, until 30 s pass without one (`replica/patience.rs`, `ElectionsWaitForLargeEntries`).
The simulator's commit now ends by the ninth term. The turns themselves are no shorter, so the test of real processes
still needs CPU: with a fortieth of one core it passed 4 runs of 4 with or without the fix, and with under a hundredth it
ran out of time either way.

At first, terms that ended for other reasons counted too. Under a stream of large commits, pausing the leader every 9 s
made failovers ever slower. So a term does not count if an entry of about that size has been applied since the last
such term, and [the host has been led steadily](slow-entry-among-quick-ones.md).

## What it cost

For those 30 s, a leader of that host that falls silent is replaced later. One whose process dies is still replaced
at once. No format changed.

## The tests

`elections_wait_for_large_entries` and `failovers_stay_quick_while_large_entries_get_through`, in
`lab/sim/tests/stories/large.rs`.
