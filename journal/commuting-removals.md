# Removals that commute

**This design was built in `408f4f37`, and then undone.** An outside test found no wrong answer in about 20 runs of crowds. But with 750 Python tasks on three busy cores and no fault, 480 to 950 calls in each run took over 10 s, and some 30 s.
Before, 5 to 13 did, at a third of the rate. The cause was not traced. Ascending inserts of long keys also ran at 55 to 75% of their old rate. A promise of progress comes before a rate.
The rest of this page describes that commit.

An [index on a status](bugs/status-index-collapses.md) left a fifth of the writes that an index on a customer did, or less. The target was 0.7.
[Inboxes](ordered-maps.md) already let removals commute, but only while the entry is still in one. Everything that drained an inbox took that away.

## Where the time went

A log of every plan, from 256 tasks on real nodes, showed a cycle with four steps.

1. A rotation drained entries that were about to be removed, since it came after 128 insertions however many calls were under way.
2. Their removals queued for the leaf's lock. Such a queue moved one call in about 2 ms, even after the leaf had an inbox again, and rotations waited behind it.
3. The third loser drained the *open* inbox, so every edit that was under way lost. The leaf split into dozens, each with entries that were about to be removed.
4. Each of those leaves kept one entry. Its removal merged the leaf, which drained that leaf's inbox too.

## The options

| option | verdict |
| --- | --- |
| Hosts apply edits to leaves. | It is still probably the best design. It needs a new write in the kernel, the log and the feed, with inboxes beside it for 0.5. It was not built. |
| A removal writes a mark beside the leaf, such as a bit of a counter. | Every reader must know of it, so it would wait for format 0.6. Each rotation would still make the removals from that leaf lose. It was not built. |
| **Keep entries in inboxes while they are busy.** | Chosen. Nothing that is stored or sent is new, so clients of 0.5 share the map, and the feed, backups and alterations are unchanged. |

1. **A rotation is put off while its closed inbox is being edited** (`tree/rotation.rs`), up to 384 entries in the open one. The versions of the rooms show that.
2. **A crowd drains nothing.** The leaf opens another inbox for the neighbourhood, which takes over its entries.
3. **A merge hands filled inboxes to the sibling.** A leaf is still merged when it loses its last own entry, so empty leaves do not pile up.
4. **An errand opens the inbox** (`tree/errands.rs`), and the calls wait for it without locks. While most of a worker's removals lose, it does so before they have lost.

## The numbers

`examples/index_rates.rs` ran with three nodes on eight cores, 256 tasks and 20,000 records, for 2 s from a cold start. Each cell has the least and the most of four runs in Rust, or three in Python, which alternated with the old build.
The builds had no LTO. No CPU was stolen, but the machine's other cores had a load of about 100, and one build's runs differ by up to a half. All but one of the new runs lacked the last correction below.

| writes a second; attempts each | Rust, before | after | Python, before | after |
| --- | --- | --- | --- | --- |
| a customer, which never changes | 17,100 to 18,900; 1.04 | 18,600 to 22,300; 1.02 | 1,880 to 2,720; 1.13 | 1,830 to 3,090; 1.10 |
| a status | 2,450 to 5,410; 1.5 to 2.3 | **13,000 to 15,800; 1.01** | 1,030 to 2,350; 1.1 to 1.7 | **1,970 to 2,160; 1.06** |
| a status, with keys in no order (three runs) | 5,000 to 6,080; 1.6 | 13,300 to 16,300; 1.03 | | |
| a status, with a backlog of 3,000 | 2,790 to 3,160; 2.5 | 5,570 to 7,090; 1.15 | 700 to 960; 2.3 | 1,140 to 1,270; 1.27 |
| a time of update | 4,390 to 6,340; 1.3 | 5,090 to 7,150; 1.14 | 950 to 1,700; 1.6 | 1,200 to 2,170; 1.15 |

In Rust a status has 0.62 to 0.85 of a customer's rate, where it had 0.13 to 0.29, and its p99 fell from over 400 ms to under 50. The outside test's own Python program gave 0.79 to 1.03 in four pairs, and 0.43 before.
Two of a customer's three writes edit no tree, so 1 is out of reach.

With 200 records, one run of a status went from 4,750 to 14,300, and of a time of update from 2,110 to 7,020. On overloaded cores, a status gained 1.7 times with 1,024 tasks, and as much with 256 connections.
With 200,000 records and 1,024 tasks it went from 1,130 to 1,970 and 4,000.

| each change, in single runs of a status in Rust | writes a second | attempts each | p99 |
| --- | ---: | ---: | ---: |
| before | 4,000 | 1.80 | 460 ms |
| the first three, but a crowd still drained a leaf of over 8 KiB | 8,200 | 1.10 | 440 ms |
| with errands, and no such drain | 10,100 | 1.01 | 50 ms |

In the simulator, errands cut the share of removals in order that rerun from 0.73 to 0.2. Without the first rule, slow bodies reran 5 to 50% more often, and a leaf under steady removals changed several times as often. On real nodes its gain was within the noise.

## What failed

- **Putting off rotations with no limit** let the inboxes of a time of update grow to 3,000 entries, since a few of its old entries are always leaving. Hence the 384.
- **Moving drained entries straight into another inbox** gained nothing that the noise let one see, and a range then took up to 50 ms. Nor did merging several leaves at once.
- **The open inbox's version was first taken for the present time.** But an insertion and a removal of equal weight leave the room unwritten, so such an inbox never rotated. A story found that, and a long pause by the host's clock now counts too.
- **A call that has reserved an item runs no errand to open an inbox.** The errand could wait for a rerun that waits for that item. Such calls open inboxes in their own commits, as before.

## What it costs

- **A range over the busy part of an index reads larger inboxes.** After a status's load a range of ten took 3.4 to 4.7 ms, and 1.4 to 3.0 before. After a time of update's it took 5 ms, or 37 and 47 ms, and 0.7 to 8 before. That lasts until later insertions rotate them.
  Beside 16 Python writers, which were now 2.4 times as fast, a reader's median went from 15 to 85 ms. Beside 256 it stayed near 200 ms.
- **A call that edits a leaf may lose up to three more attempts** before it takes locks, and one more if it lost to some other key.
- **A write with no rivals** took about 267,000 instructions in the client, and 260,000 before, by callgrind. That is within the error of counting the calls. A range's code is unchanged, and after a customer's load one took 0.6 to 0.8 ms in both builds.
  `map_rates` showed the same attempts for plain maps, but its rates varied too much to compare.

## What stands in the way

A backlog and a time of update reach only about a third of a customer's rate in Rust. A backlog empties a leaf every 36 removals, and those merges take turns at the parent, at about 10 ms each.
A time of update rewrites a different leaf for each write, and its newest leaf cannot split while an inbox covers it. Edits that hosts apply would end the second, and the first needs merges in bulk.
