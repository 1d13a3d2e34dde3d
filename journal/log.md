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
takes 2.3 times as long on the batches of a busy node. `O_DIRECT` saves under a tenth.
The last row includes two thread handoffs, which the others do not.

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

## A block for each batch

**The problem.** Release 0.2 packed its batches 32 bytes apart, and put the seal straight after the last.
We set a variable 60 times on a lone node, killed it, and zeroed the log's last block. The node started,
served the 55th value and said that it was healthy, because the block held five commits and their only
witness. Each append also rewrote that block, so a power cut on a disk that tears a block could do the same,
and on both of the disks that had acknowledged a commit. The tests had missed it, because their disk left
each sector either old or new.

**The rule.** A block that holds a durable batch is not written again until its segment is reused, and what
vouches for a batch is in another block.

- Each batch is padded to whole blocks of 4 KiB. A node may go back to 0.2, which refuses stray bytes in a
  body and expects the next header straight after it. So the padding is empty lists of records, for a host
  that the batch names anyway. Empty *records* would also be read, but 0.2 keeps those in memory, about
  2,000 for each batch. The layout needs no new format. One folder went back and forth between the two
  releases through eight kills, and kept every value.
- The seal is a file of its own. It was first the block after the last batch, but then the loss of two
  neighbouring blocks went unnoticed. The file costs the same one write, and 0.2 ignores it.
- A start used to write an unsealed last batch again, since a failed flush leaves pages that can be read but
  are not on the disk. That batch may have been acknowledged. Now the start drops the cached pages and reads
  the batch again, and writes it only if the disk lacks it, which shows that it was never acknowledged.
- A log that 0.2 left in the middle of a block goes on in a new segment.

**The options.** This is one batch at a time on ext4, in microseconds (median / 99th percentile of 1,500, the
options taking turns). The machine was busy with other work, so compare only within a table.

| | 512 bytes | 16,000 bytes | |
| --- | --- | --- | --- |
| packed, as in 0.2 | 174 / 884 | 235 / 1,114 | loses commits |
| **padded** | 176 / 1,029 | 231 / 942 | |
| padded, with `O_DIRECT` | 243 / 1,142 | 307 / 1,187 | the seal's write then waits for the disk too |
| padded, and written twice in one flush | 183 / 951 | 237 / 1,133 | could repair the last batch, but doubles the bytes |
| padded, and the seal flushed before the report | 330 / 1,284 | 419 / 1,722 | would notice any loss of the last batch |

Padding to 512 bytes would not do, since the kernel writes the whole block. Taking turns between two blocks
for a growing tail would keep the log dense, but 0.2 could not read it; we did not build it.

These are the medians and ranges of five alternating runs of `tessel bench dispatch --seconds 8` on three
nodes. Commit `2108e240` has the layouts. Other work kept 120 to 150 threads on the 32 cores, so the rates
show only large differences, and the cost on an idle machine is still to be measured. The sizes do not
suffer from that. Every run passed its checks, but for one with the seal flushed first, whose backlog grew.

| | packed | padded | seal flushed first |
| --- | --- | --- | --- |
| 64 workers flat out: commits a second | 4,870 (4,218 to 7,628) | 5,320 (3,862 to 7,379) | 3,177 (589 to 4,218) |
| a batch's median time, µs | 428 (379 to 533) | 415 (367 to 480) | 1,420 (1,184 to 2,504) |
| a batch's bytes in the log | 1,965 | 4,734 | 4,781 |
| a batch's bytes in the blocks that its flush writes | 6,023 | 4,734 | 4,781, and the seal's 4,096 |
| 3,000 a second: a commit's median time, ms | 7.5 (6.8 to 8.6) | 7.4 (4.5 to 10.3) | 13.2 (7.3 to 15.2) |
| a batch's bytes in the log | 822 | 4,245 | 4,425 |
| a batch's bytes in the blocks that its flush writes | 4,881 | 4,245 | 4,425, and the seal's 4,096 |

**The cost.** We expected more bytes to reach the disk, but the batches' offsets show 13 to 21% fewer.
A flush always wrote whole
blocks, and a packed batch often lay across two. What does grow is the log. In three runs on a quieter
machine, it grew 10 times as fast at 3,000 commits a second, and a batch took 2.4 times the room flat out. So a
node at that low rate reaches a limit of 64 MiB in about 12 s, where it took 2 minutes, and takes its snapshots
that much more often. Padding adds less than 4 KiB a flush, which is at most about 20 MB a second here. For large
snapshots that was too dear, so the padding is [packed away](#packing-the-padding-away).

**How it is tested.** The tests' disk can now also turn any block that has been written since its last flush
into zeros or noise, even if the write changed no byte. The old layout loses reported batches in all three
tests that use this, and so does a start that always rewrites the last batch. A start that never does fails
two tests.

## Packing the padding away

**The problem.** A snapshot is asked for when the log passes its limit, which is at most 256 MiB by default,
however large the snapshot is. So padding multiplied the snapshots of a large host that has small commits.

| option | |
| --- | --- |
| Tell operators to raise `--log-limit` | This was the first answer. It leaves the default much worse than in 0.2. |
| Count only the unpadded bytes | The snapshots are as before, but the log takes up to ten times the disk that was planned for it. |
| Let the limit grow to four times the snapshots | The bytes written are bounded, but a snapshot of 1 GiB needs a log of 4 GiB. |
| **Copy old segments without their padding** | Each record is written once more. The disk and the snapshots are about as before, and 0.2 reads the copies, which have its own layout. |

Only the last was built. With snapshots of S bytes and a limit of L, a byte that stays in the log costs S / L
bytes of snapshots. So a segment is packed if its records fill less than S / (S + L) of it, and a node with
small snapshots never packs. Packing stops one segment short of the limit, so snapshots come at most a
seventh sooner than in 0.2 wherever it pays. If a segment turns out to be damaged, the node takes snapshots
instead, which makes that segment needless.

These are single runs of `tessel bench dispatch` for five minutes, against a lone node that also held 2 million
values (a snapshot of 107 MiB). Its folder was in memory, so batches were smaller than a disk would make them.

| calls a second | | 0.2 | padded | padded and packed |
| --- | --- | --- | --- | --- |
| 500 | snapshots | 0 | 1 | 0 |
| | MiB of snapshots and copies | 0 | 107 | 13 |
| | the log's files at their largest, MiB | 34 | 304 | 317 |
| 3,000 | snapshots | 0 | 6 | 0 |
| | MiB of snapshots and copies | 0 | 658 | 116 |
| | the log's files at their largest, MiB | 130 | 312 | 326 |

The log still reaches its full size sooner than in 0.2. Both releases then opened the packed folders after a kill.
What packing does to the time of a flush was not measured; it writes in the same small steps as a snapshot.

The store's random power cuts never reached a packing, because their snapshots were tiny. They now also run with large
snapshots and tiny entries. In six seeds, 1,443 cuts left a packed segment, and none lost anything.

## What is noticed

The loss of any acknowledged batch is noticed if something survives that vouches for it: a later batch, the
seal, or the manifest. A replica is then rebuilt, and a host's only replica refuses to start. After a clean
stop or a kill, that covers any loss within the segments. After a power cut it does too, if the log had been
idle for 200 ms. A power cut alone loses no acknowledged batch.

These are not noticed. Each looks like an old disk, which a host with three replicas survives.

- The power fails before the seal is flushed, **and** the disk also loses the last batch, which it had
  flushed and was not writing. That looks exactly like a torn write that was never acknowledged. No layout
  can tell them apart with one flush, since a witness in the same flush may land without its batch. A
  second flush can, but it made a commit take 1.8 times as long.
- The power fails while the log is busy, **and** the disk also loses a run of batches up to the log's end.
  Only those after the last manifest, and after the kernel last wrote the seal out, can go unnoticed.
- After a crash, the disk loses both the seal and the log's end.
- A whole folder is put back as it once was.

The log assumes that writing one block of 4 KiB cannot harm another, and that Linux drops a file's clean
pages when it is told to. If the disk cannot read a torn block at all, the log counts as damaged. A copy of a
running node's folder may count as damaged too, if its seal was copied after its segments. The error then says to delete the seal.
