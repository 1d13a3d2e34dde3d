# Bounded turns (a design; not yet built)

**The problem.** One thread runs a node, and its heartbeats leave only at the end of a turn. Some work in a turn grows with the load. A long turn then costs the
leader its lead, and the next leader does the same work again. Outside tests of 0.5 showed seven such cases within the documented limits, and a reading found about thirty more loops.

| case | the work | its turn | cost of one step |
| --- | --- | --- | --- |
| a new leader of 4 million small maps | `Purger::new` visits each | 1 to 1.4 s, and 22 leaders in a row | 0.3 µs |
| a worker with 40,000 parks of 25 keys exits | `Gateway::handle_left` | 0.8 to 1 s | 0.9 µs a key |
| one with 500,000 parks of one key exits | the same | 1.6 s | 3 µs a park |
| 10,000 jobs arrive for parked claims | `free_job` walks past every reservation | 6.7 s | quadratic |
| 800,000 watched keys, idle or in a failover | `Watches::sweep`, `on_new_leader` | commits of 3 to 7 s | not measured |
| 3 million exports run out together | `expired_exports` | 0.25 to 1 s, in every period | 0.3 µs |
| a million scattered handles | `Holds::roots` | 0.3 s, and 136 moves of leads | 0.3 µs |

The turns are those tests' figures, and the last column is their quotient. The code already slices a dozen kinds of work, each with its own constant (`SLICE_FIRINGS`, `SLICE_JOBS`,
`TRIM_SLICE`, `SLICE_REFS`, `KEYS_PER_TURN` and others). Nothing bounds their sum, and nothing notices a loop that has no slice.

## The invariant

**No turn's work grows with the data, or with the number of workers, parks, watches, handles, jobs or outcomes.** It may grow with the nodes and hosts, and with one
request's size, which the limits bound.

## The design

**One allowance.** `Node::poll` starts each turn with an `Allowance` of 2,048 **steps**. A step is one entry visited or 256 bytes copied. At 3 µs that is 6 ms, a quarter of the quick
tempo's heartbeat. It is a count and not a time, since the protocols have no clock and a seed must replay.

**Tasks are cursors in their owners' state.** Long work has the form `fn advance(&mut self, allowance: &mut Allowance) -> Progress`. It keeps the last key that it visited, and never an iterator,
so its table may change between slices. A leader's tasks end with its term. No task is stored: a new leader finds what is due from the state's indexes.
While any task has work, `next_timer` is now, so an idle node runs slices back to back, with a poll of its sockets between them.

**Three classes share the allowance,** in round robin within each, by host. A class that has work always gets its least share, and what one leaves goes to the others.

| class | has | least share |
| --- | --- | --- |
| waking | wakeups, watches to set at a new leader, a moved worker's keys, and a new leader's inheritance | a half |
| serving | requests, including the prefetches of woken calls, and due timers and jobs | three eighths |
| housekeeping | dropping a closed connection's state, sweeps, exports, roots, purges and compaction | an eighth |

Requests have their present, larger budget of keys, since one costs far less than 3 µs and batching them is what makes commits cheap. They lose the two exemptions (`MAX_WAITING_KEYS`,
`MAX_WAITING_REQUESTS`) by which a backlog is served in one turn: the driver stops reading from gateways instead. Replicas' messages and ticks are outside the allowance, so heartbeats leave between any two slices.

**Each loop gets the first of these that fits.**

1. *An index, so that there is no loop.* Tables with tombstones, exports by expiry, pins by session and free jobs are kept as the state changes. `Leader::new` then does no scan.
2. *Detach at once, and drop in slices.* A closed connection's parks are marked dead by one flag, which every reader of them checks. A housekeeping task frees them. To drop a large table is such a task too.
3. *Page the message.* Roots go by block and watches by key, with a window. A page that is missing is never taken for an empty one, or for a silent worker.
4. *A cursor,* for sweeps. A sweep of a minute spreads its work over that minute.

A hash table that can pass 65,536 entries is split into shards, since growing one is itself a long turn.

**Safety does not depend on a slice's end.** A new leader serves only once it has inherited its intents, enrolments and void copies. Until then it leads, sends heartbeats and queues requests.
A collection counts a node's roots only once it has every page, and the barrier covers what changes between pages, as it now covers what changes between nodes' answers. Those two need
named rules and seeds. Every other task decides only when something happens.

**The last resort.** After three terms in a row that each lasted under a second, a replica doubles its election timeout, up to 8 s, and a term of ten seconds resets it. A first failover is as quick as before.

## The check, which comes first

To count only what tasks spend would miss the loops that no one has converted. So the long-lived tables of the gateway, host, state and reclaim crates get one wrapper. With the feature `sabotage`, its
iterators, `retain`, `clear` and drop add to a counter, and the simulator fails a seed whose turn passes a few allowances. Clippy's `disallowed_types` keeps bare maps out of those structs.
Seeds draw an allowance of 4 to 64 steps, so that their small loads pass it, and so that every task is interrupted by faults.

`scripts/limits` grows each dimension tenfold on real nodes, with and without a failover, and reports the longest turn's CPU time. The target is 50 ms. It is what finds a loop over a plain `Vec`.

## What was weighed, on paper only

| option | why not |
| --- | --- |
| Heartbeats from another thread | The lead would stay, but wakeups and commits would still wait for the turn. A node whose loop has hung would also keep its leads. |
| A longer election timeout alone | P4 allows a second for a failover, and the turns grow without limit. It is kept only as the last resort. |
| Slices by elapsed time | Seeds would not replay, and a starved machine would make no progress in a slice. |
| `async` tasks that yield | They would hold borrows of the state across yields, or need shared cells throughout. A cursor shows in a trace, too. |
| Long work on a snapshot, on another thread | It suits the heap, whose maps are persistent, but not the gateway's tables. The simulator would have to model that thread. |
| A slice and a constant for each loop, as now | Their sum has no bound, and each has needed its own rule against starving. |

## The order of work

The counter and the wrapper come first, with the list of what they find. Then come the allowance and the conversion of the existing slices, which must not change `dispatch`'s rate.
Then the loops follow, worst first: `free_job`, `Leader::new`, watches, closed connections, roots and exports. The figure of 2,048 is a guess until `scripts/limits` has measured it.
