# Preloading large commits

**The problem.** A host's log is replicated in order. So while an entry of 8 MiB crossed a link of 50 Mbit/s, every later
commit on that host waited for 1.3 s, and again for the decision, which logs the same values. Wakeups had been given
five ways to go ahead of such an entry, but [a deferred take ends with a commit](bugs/deferred-takes-wake-late.md), which cannot.

| option | verdict |
| --- | --- |
| Serve no take while a large entry is in the log, and rerun its body instead. | The take would end no sooner. |
| Log the values in slices, and have the commit's entry name them. | Slices would become state, with rules for snapshots, backups and failovers. |
| **Send the values first, outside the log, and shorten the appends.** | Chosen. Neither the log nor the disk changes. |

The leader sees a commit only once a majority has its values, so to the kernel this is a slow network. An append
is then shortened by matching its bytes against those values. That needs no knowledge of which mutations hold a value, and
serves the decision too. A follower puts the entry together again before Raft sees it.

Beside a commit of 8 MiB at 10 Mbit/s, the slowest of a hundred small commits took over 5 s in the simulator, and now takes under 0.5 s.

## The cost

- A commit with 256 KiB of values takes one more round trip, and one more copy at each replica. Its decision no longer sends them again.
  The rate of large commits on a fast link was not measured.
- A replica keeps up to about 27 MiB more, for two seconds after the last such commit is decided.
- The commit is validated later, so its first attempt is more likely to conflict.
- If its slices are lost on the way to every follower, the commit waits for a second, and is then replicated whole.

## What is left

Values of under 256 bytes are not preloaded, since references to them would save little, and a bulk load would be sent
nearly twice. Nor is anything before the upgrade to 0.4 is finalised, or while the host is short of room.
