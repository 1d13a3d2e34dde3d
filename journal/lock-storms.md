# Lock storms

## The problem

`dispatch --records`, `--setting var` and `--real` ran at a third of `dispatch` or less, with a p99 of seconds. The guess was that records cost more CPU.
That was true, but it was the smaller part. With 3 nodes and 600 workers, `--records` made one attempt for each commit. With 8 nodes and 2,400 workers it made 1.2, and a commit cost the nodes over three times what it did in `dispatch`.

A scratch build counted each refusal, lock and rerun by its cause. All three loads showed the same loop. A call that should never have needed locks lost until it took them.
Its locks on a busy key then made other calls lose, and more than one of those took locks in turn.

Every figure here is from one run, flat out, with 8 nodes, 2,400 workers as tasks and 400,000 bins on eight cores of a busy machine. Plain `dispatch` did about 90,000 commits a second there.

## Four causes

| cause | rule | load | before | after |
| --- | --- | --- | ---: | ---: |
| A busy count was known to be within bounds only since its last change. So a body that took from one and read on could never extend that answer, and locked the count exclusively on its eighth attempt. | The leader notes the extremes of the counts that are asked about. | `--records` | 28,800 | 69,200 |
| A call that only read had to find all of its answers still true at its end. One that read a setting and then a busy count never did, and reran with locks on the count. | The last answer need not be true any longer. If the earlier ones still are, all were current when it was given. | `--setting var` | 18,000 | 31,700 |
| Every call lost twice to a copied variable's writer, and then took locks, for which that writer had to wait. | A rerun waits for the writer before it fetches the value. If the value has changed, it presumes as a first attempt does. | `--records --ordered --rush --setting copied` | 50,900 | 63,400 |
| One ordinary pop made a look useless, and that counted against every claim in line. All of them fell back to prepares and locks together. | A use of a source counts against only the first claim, and a wait for a lock counts less. | `--real`, with a setting that never changes | 23,900 | 48,800 |

The last load has a good state and a bad one, and falls into either, so one pair of runs says little. `--real` still fell into the bad state afterwards.
A rush job that refers to a third host cannot be stored by a host, so its claim pops in the worker, and that starts the loop.

The second rule was wrong at first. It took an earlier answer that is still true to have been true all along. But a count can leave its bounds and return below the
timestamp of an extension, though later in real time than the last answer, and a purged element can do the same. No seed showed it, since it needs clocks that are far
apart. Such an answer is now confirmed from where its extension began. Confirming the last answer too was tried first, but a reader of an empty element and a busy count reran again.

For the first cause, keeping sums of the changes since a few checkpoints was also considered. It needs no argument about order, but the bounds that it can prove
loosen with every change, so it would serve only bodies of a few tens of milliseconds.

## What records cost

These are for `--real` with 3 nodes, 600 worker processes and 1.2 million bins, in two alternating runs. The changes were measured only together.

| | commits a second | node µs | worker µs |
| --- | ---: | ---: | ---: |
| before | 16,800 and 14,500 | 105 and 134 | 240 and 255 |
| after | 19,700 and 23,300 | 83 and 83 | 174 and 173 |

- A table is a burst trie on its hashes, and is prefetched as an array is. The B-tree's lookups and inserts had been 19% of a loop's time.
- A value with no handle takes one allocation, and not two.
- `check_field` leaves the check of an expiry to the commit, which saves a move its round of reads. The benchmark's default bodies use it.
- Reading one field no longer decodes the whole record, and a plain key is encoded once.

## Not built

A session could remember what it last wrote, and skip the read with which a pick begins. That would save a sixth of `dispatch`'s round trips. But a first attempt
would then be shown old values of ordinary variables, which programs have been promised will not happen.
