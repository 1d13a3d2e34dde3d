# A flooding worker's releases were lost with its node

**How it showed.** Once [fences were swept](fences-kept-after-a-leap.md), the overloaded run of `tessel torture` still
failed 3 times in 42: a replica kept up to 1,904 outcomes, where about 900 were allowed. They were a flooding worker's
commits on one host, from just before that host's leader was cut off and the other two nodes were killed.

**The cause.** Releases are not acknowledged, so a worker repeats those of the last three seconds on its next connection.
But it kept at most 4,000, which a flood sends in a fifth of a second. An overloaded node takes longer than that to have
a commit forgotten. If it died meanwhile, the hosts kept the older records until they gave the worker up as gone. No
answer was wrong.

**The fix.** A worker keeps up to 65,536. In 30 more runs, most of them with seeds that had failed, no replica kept over 263.

**What it cost.** A worker that commits over 1,300 times a second keeps more receipts, up to about 5 MB, and sends them
all again when it reconnects. A release could [still be lost](release-lost-while-a-host-is-away.md) if its host was down.

The repeats are not paced. If all 65,536 are of commits across hosts, they take 0.2 to 0.5 s of the gateway's time. Three
such workers at once can fill a host's backlog, so that it answers `Busy` until that has drained.

**The test.** `a_seconds_releases_of_a_flood_are_all_repeated`, in `worker/session/releases.rs`.
