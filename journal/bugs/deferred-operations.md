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
| A parked ordinary pop got none of 100 items, while three claims stood. A claim takes an item in the turn in which it comes, and the pop needs a round trip. | A story. | The pops [get a place in line](#pops-among-claims). |
| A claim went to the back of its line each time that it was rerun, so later claims passed it. | By reading. | The host keeps its place for its session's next claim. Keeping the call's priority would have let a worker forge its age, and pass read barriers. |
| A claim whose connection broke in an outage woke late afterwards. Its worker asked for the outcome only once a second. | A story that ends the outage at forty different times. | It asks four times a second. |
| A take and a put of the same item woke parked calls (P4), and the checker excused that. | By reading the checker. | A host skips such writes if they leave the same items in the same order. A bag's order counts too, or a consumer that puts an item back would get it again for ever. The checker knows no order in a bag, so it still allows a wakeup if the bag's items differ. |

## Pops among claims

The host cannot tell a parked pop's watch from an idle claim's. Keeping items for every watcher would have delayed them for thousands of
idle workers that defer. But only a woken pop asks for an item in its prefetch. So a prefetch that finds nothing, where claims stand, earns the pops
one place in the line (`host/src/claims/pops.rs`). When that place comes up the line stops until the item has been taken, or for 100 ms. If it is
not taken, the pops get no place for a second, so one that never takes its item stops the line for a tenth of the time at most.

This ends starvation for a plain pop, though [not for every consumer](consumer-starves-beside-deferred-takes.md). It is not an equal share: a pop waits up to 590 ms for the wakeup that earns its place.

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
