# The log

**The problem.** Every commit waits for a flush on two nodes, so the flush is most of its latency. And a
log must tell a write torn by a power cut, which it may drop, from damage, which it must report.

**What was measured.** One write and one flush at a time, on ext4 on a virtual disk, in microseconds
(median / 99th percentile of 1,500, the options taking turns).

| | 512 bytes | 16 KiB |
| --- | --- | --- |
| `fjall` 3.1, `insert` and `persist(SyncData)` | 109 / 327 | 267 / 505 |
| append, `fdatasync` | 159 / 281 | 276 / 366 |
| zero-filled file, `fdatasync` | 98 / 186 | 115 / 196 |
| **the same, then a 32-byte seal** | 105 / 189 | 115 / 193 |
| zero-filled file, `O_DSYNC` | 102 / 192 | 113 / 194 |
| zero-filled file, `O_DSYNC` and `O_DIRECT` | 95 / 179 | 106 / 197 |
| `tessel-store`, from `submit` to the event on the caller's thread | 169 / 342 | 190 / 535 |

**The choice** is our own log of zero-filled, reused segments. `fjall` matches it on small batches but
takes 2.3 times as long on the batches of a busy node. `O_DIRECT` saves under a tenth, and would pad
every batch to a block. The last row includes two thread handoffs, which the others do not.

**Torn or damaged.** A batch is written only after the one before is flushed, so any later batch number
on the disk proves that an unreadable batch is damage. The seal gives the last batch such a witness for
the cost of one small write and no flush. A manifest lists the segments and carries the ballots.

**Other figures.** A new folder is enrolled and started in 7 ms, with one 32 KiB segment. Three snapshots
of 4 million elements (174 MiB) were saved in 0.85 s, while appends took 204 / 777 µs and at worst 3.3 ms.
Reading them back with 186 MiB of log took 0.7 s, not counting applying the entries. While 763 MB was
logged in 8 s, the folder peaked at 104 MiB.

**What went wrong.** Replay drops the entries that disagree with a leader's snapshot, but they stay in
the log, and the replay after that would have dropped good entries with them. So a start logs the
`Restart` that the crash cut off. And a token that outlived the rest of its folder made the node look
new, and found its hosts a second time; a start now removes the loose token.

**How it is tested.** The unit tests cut the power at every flush, keeping any subset of the unflushed
sectors and names. Of twelve bugs planted by hand (a missing flush, no seal, an early reuse...), the
tests caught eleven. The twelfth, a fixed salt, got a test of its own.

**What it cannot notice.**
- Damage to the last batch, if the power was also cut within 200 ms of its flush and before its seal landed.
- After a crash, the erasure of the log's whole tail, seal included, back to the last manifest.
- A whole folder put back as it once was.

All three look like an old disk, which a host with three copies survives. The log assumes that rewriting a
sector with the same bytes cannot harm them.
