# Partitioned maps, and ranges of some fields

`tessel bench orders` took about 400 orders a second with a p99 of a second. For each line it ranges over one SKU's lots, and then takes from one. That natural
query had two costs that its author did not ask for. It read a leaf on every host, each of which then took part in the commit. And it read every lot's exact count, so
all the orders of a busy SKU went one at a time.

## Partitioning

A key's hash chooses its table, its trees and a cursor's place. So the choice was how to get the prefix into that hash.

| option | why not |
| --- | --- |
| Keep the hash, and choose the table apart from it. | An index entry has only the hash, and must lead to its record. Cursors and loads would each need a case too. |
| Take the hash's first 16 or 24 bits from the prefix. | A prefix could straddle two parts, and its own keys would collide after a million. |
| Let the prefix choose the part, and scale the key's hash into that part's share. | Chosen. A table has as many hashes as before. They depend on the number of parts, which never changes in an ordered map. |

The prefix is hashed by its sort form, since two spellings of one time are in one range. Text that spells a UUID counts as its bytes. Otherwise Python's
[look for such text](old-orders.md#what-only-the-reader-knows) would have used every host again. Whether a range has one part is judged from its span, and not from its
options, so `start` and `before` within a prefix gain too.

Hosts know nothing of this, so it needs no finalising. The record map's layout has a third item, which release 0.4 cannot parse. Its clients therefore fail before they choose any cell.

## Some fields

| option | why not |
| --- | --- |
| An option of the range, which gives the map's own type. | Go would fill the rest with zeros, and to write that record back would lose them. |
| Read a count only when the body uses it. | A decoded struct cannot wait. |
| `only`, which gives a type of the caller's. | Chosen. It drops the other fields before the counts are read, so it needed nothing at hosts. |

## What each gained

These are orders a second, and then their p99 in ms. The build was `release` with overflow checks and without link-time optimisation, on 8 cores of a machine whose other
cores and disk were very busy. Runs of 3 s alternated, and every check passed. The cores lost 0.6 s to the machine's host in Rust's runs on 8 nodes.

| | as first written | `--partition` | `--only` | both |
| --- | --- | --- | --- | --- |
| Rust, 4 nodes, one run | 370; 1,018 | 544; 669 | 1,722; 201 | 2,481; 116 |
| Rust, 8 nodes | 68, 31; 3,973, 3,584 | 116, 207; 2,949, 2,169 | 266, 181; 1,122, 1,551 | 1,616, 1,853; 244, 260 |
| the same, once joined reads shared a request; 1.3 s lost | 156, 144, 131; 2,570, 2,556, 2,511 | | | 1,616, 1,549, 1,608; 263, 271, 195 |
| Python, 8 nodes | 106, 147, 140; 3,064, 2,355, 2,664 | | | 1,028, 1,048, 998; 336, 318, 334 |

Eight nodes are too many for 8 cores, and a range of every host suffers most from that.

## Where the time goes

**As first written,** an order takes 2.7 attempts. About 30% of orders have the busiest SKU, so 370 a second is a hand-off of its counts every 9 ms, and 128 open calls
queue for about a second. That is a model, and was not traced. The body asks for those counts, so only a quicker hand-off can help it.

**With both options** nothing is rerun, and the cores are full. On 4 nodes an order with its claim and pick cost 1.75 ms in nodes, 0.9 ms in workers, and 18 packets. In a profile no
function had 2%. The cost is that of many small requests: a line reads a leaf, then its records, and then a bound on one count.

To learn what a round is worth, Python's `take` was replaced with `deduct`, which saves the third. That gave 1,096, 1,228 and 1,087 a second, or 7 to 17% more. A cache of each prefix's
cells could join the first two rounds whenever it hit. It would gain less than that, and was not built.
