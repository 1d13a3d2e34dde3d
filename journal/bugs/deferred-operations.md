# Faults found in deferred operations

Eight rules of deferred operations had no test. Six of them failed in none of 600 seeds when they were
switched off. All eight turned out to be needed, and each now has a story in `lab/sim/tests/deferred.rs`.
`DeferredStepsComeLast` could not have failed in any seed, since no checker asked whether a deferred take
was possible in the state that its body went on to read.

| fault | how it was found | fix |
| --- | --- | --- |
| Two guarded claims each moved an item into the other's guard, and both committed. No serial order allows that (P2). A host recorded every read since a mark, except its answers to other hosts' looks. | By listing all that a host can show. The seeds stored items only in one bag. | A look that finds its guard empty counts as a read of it (`LooksCountAsUses`). The model check finds the fault in 12 steps without that. |
| A standing claim that also wrote a copied variable was woken when a reader added a copy (P4). A park leaves the list of copies unwatched, but a host wakes a claim for any of its conditions. | One of 300 seeds of `--deferred --kinds`, once the checker no longer took every earlier commit across hosts for news. | Such a claim does not stand. |
| A claim that moved its item into its own guard was slow, since the look waited for the claim's own undecided put. | By reading. | It has its guard prepared from the start. |
| A large entry in the log held a claim up for seconds (P4). After each conflict the worker confirmed its reads, and a claim whose patience had ended was woken only once the whole log was durable. | Seeds of `--large --deferred`. | The worker checks its reads without waiting for the disk. Behind a large entry the host says to retry, and the worker reads the change. |
| A worker of format 0.2 that resolved a newer worker's commit was sent results that it could not decode. | By reading. | It is sent only the timestamp. |
| The record of a dead worker's take kept the variables in its results for as long as the record could be resolved (P5). | One of 5,000 seeds. | Once the session is known to be gone, results with handles are dropped from the record. |
| A parked ordinary pop got none of 100 items, while three claims stood. A claim takes an item in the turn in which it comes, and the pop needs a round trip. | A story. | **Open.** The host could keep an item for a woken pop, but it cannot yet tell that pop's watch from an idle claim's. |

## The model check

| workload | faults | states |
| --- | --- | ---: |
| `taken` | a failover and a recovery | 1,035,304 |
| `rival-takes` | any one | 234,454 |
| `standing` | any one | 12,417 |
| `awaited` | any one | 1,064,789 |
| `guarded` | any one | 511,743 |
| `crossed-guards` | none | 1,017,778 |

The search of `taken` with a failover and a move was stopped unfinished after 75 s on eight threads, with
nothing found. The model leaves out handles in results, updates, and the end of a claim's patience.
