# Writing a setting, and the tail of claims

## The problem

In release 0.4, `dispatch --real` on 32 cores had writes of its setting that took 0.1 to 2.3 s, and a claims' p99 of about 0.9 s flat out. An earlier
entry, [real-dispatch](real-dispatch.md), had already let the writer's prepare wait for its readers. So it was not known why the write was slow.

A scratch build logged each request, wait and reply at every gateway and host. Every figure here is from eight cores of a machine whose load
average was about 100, with the nodes' folders in memory, and from release builds without link-time optimisation. The host stole 3% of the CPU at most, but like runs differed
twofold, so only large factors mean anything. The variants ran alternately, and cells give every run. **Nothing was run on 32 cores.**

## The write

In a trace of 6 nodes flat out, each of three writes was refused two or three times, and took 0.5 to 0.7 s.

| what the trace showed | rule |
| --- | --- |
| The prepare waited only if all intents on the stamp were bounds. A reader that had fetched the stamp left a plain read, and so did one that had read the copy's value. Some host always had one. | The prepare that writes a copy waits for all intents that only read it. |
| An older shared lock on the stamp also had it refused. Every rerun took one, as did each fetch of the value after a conflict. | It waits for those locks too. |
| After two refusals it asked for exclusive locks on every host, gave them up as a straddle does, and asked again. All readers stood behind it meanwhile. | That is now the last resort. A rerun locks a copy only once it has seen one change, or from its eighth attempt, so the writer seldom waits for a body. |
| Under overload its readers took over 100 ms to be decided, so a first version gave up and took locks. One run then collapsed. | It waits for up to 400 ms. |

A prepare waits in the queue of only one key, and a copy has two. So the host also refuses younger prepares that read the other.

In a trace of 8 nodes flat out, all five writes now committed at their first attempt, in 82 to 191 ms, where a commit on three hosts took 53 ms at the median and 92 at the 99th percentile.
That is the floor of this design: one commit's time for the readers to end, and one for the write, each at the slowest host. With 4 nodes at 16,000 a second,
the commits of three writes took 36, 9 and 9 ms.

## The claims

One job in 200 goes to the rush queue, and its submit spans hosts. No claim on any host can pass over that queue while the submit is undecided. At 16,000 jobs a second and
5 to 10 ms for each such submit, that would be 40 to 80% of the time. In the trace, the claims at the rush queue's own host had waited there for 65 ms at the median.

| option | verdict |
| --- | --- |
| Let a look or a one-step commit pass a put that has not voted, as a read does. | The feed orders transactions by when they were accepted, and would show the put before a claim that it follows. Not built. |
| Make the queue's host the [decider](decider.md) of such submits, so that they are never undecided there. | Chosen. A gateway learns from its claims which queues they pass over. It needs no new message. |

Such a submit now takes two flushes in turn, and that holds for any source but a claim's last. A gateway with producers and no consumers does not learn the queue.

| `--real` flat out, 8 nodes and 1,200 workers | commits a second | slowest write, ms | claims' p99, ms |
| --- | --- | --- | --- |
| before | 21,400; 24,800; 26,100 | 530; 495; 388 | 1,965; 351; 305 |
| all rules | 19,100; 23,600; 20,600 | 279; 354; 260 | 518; 307; 488 |
| but reruns lock copies | 18,200; 28,500; 21,400 | 334; 193; 1,099 | 458; 232; 586 |
| but no queue decides | 16,300; 30,300; 19,500 | 250; 171; 283 | 1,402; 1,037; 1,512 |

The first row is of an older commit, so it also lacks other changes. It has the higher rate in each round, and no switch here gave that back in more than one round. It also
has a better tail for claims than the last row, perhaps because its slow writes paused the submits. Neither was explained.
An earlier round, with the wait of 100 ms, had claims' p99s of 184, 209 and 200 ms with the decider, and of 1,783, 765 and 1,529 without.

Offered 16,000 a second on 6 nodes, the slowest write took 1,177, 121 and 20 ms before, and 88, 56 and 75 after. Those runs were close to what the cores could carry.
The gain from not locking copies is within the noise, except that two of the seven runs with those locks had a write of over a second.

Each process still pays a refusal and a fetch after a change. A refusal that carried the new value would save the fetch.

## A reader that held the votes that it needed

A claim in place that meets an undecided submit raises a read barrier. If a rival then got the job, it waited for the next while its barrier held that submit's vote.

| option | verdict |
| --- | --- |
| A reader that is queued holds no votes. | It starves a reader of a counter and an item, if the counter has a voted intent whenever an item is free. `a_reader_that_is_blocked_and_queued_by_turns_is_not_starved` shows that. |
| Claims never raise a barrier. | A claim that wants to pass over a busy queue would never see it empty. Not built. Plain takes have never raised one. |
| A queued reader holds no votes until it has waited for 180 ms. | Chosen. After that the old argument for progress applies. |

With `--leases --classic --setting var` at 8,000 a second on 4 nodes, the claims' p99 was 310, 417 and 382 ms without the rule, and 70, 27 and 29 with it. All calls' p99 went from 264–317 to 23–50.

## Doomed prepares

A first attempt that has read a hot key is refused by that key's host, but its other hosts have by then logged its parts and left intents. A gateway now refuses it itself, if two or more of its own calls are
waiting to write that key.

| 4 nodes, commits a second | without | with |
| --- | --- | --- |
| `dispatch --plain` | 10,100; 7,800; 6,900 | 10,400; 9,300; 8,600 |
| `transfer` | 11,900; 9,700; 7,500 | 12,400; 8,200; 10,000 |

The gain on `transfer` is within the noise. Empty batches and wounds were not worked on.

## What is left

`tessel torture` failed P6 at its dock in every run on this loaded machine, before and after these changes. In a trace, a call that lists or unloads 32 parcels made one or two round trips for each,
of 3 to 10 ms, while it held the queue's front. Such a call now [fetches its items ahead](bugs/pops-took-a-round-trip-each.md).
