# Work queues with priorities, ids and groups

## The problem

A work queue was a bag, and a lease was a timer that would put the job back. A user who wanted priorities,
cancelling and order for each customer needed 40 lines of side tables, and got half the rate of PostgreSQL.
Leased and delayed jobs could not be seen, a lapsed lease lost its place, and every claim used up a try.

## Where the state lives

| option | for | against |
| --- | --- | --- |
| Side tables, in the library | The hosts do not change. | Every claim writes the same index, so claims conflict. |
| A new shape | It has no past to respect. | A queue of format 0.2 must be copied into it while its handles and leases are in use. Reserving, parking and standing claims would be written twice. |
| **More cells in the queue's bag** | An old queue is already a new queue with no records. The head still counts what can be claimed, so waiting and waking are unchanged. | A job may be a plain item, a timer or a record, and counts and pages must cover all three. |

Only cells are logged: a record for each job, a cell for each lease, and a tally whose version covers them all.
The indexes by rank, by group and by deadline are derived as the cells change. So rollbacks, snapshots and
restores needed no new code, and the indexes are persistent maps, which a snapshot shares without copying.

A claim names no job. The host chooses one as it prepares the commit, in logarithmic time. A finish names only its
lease, and the worker presumes that the lease is held, so each takes one round trip. Two writes conflict only if they
are to the same job, or both add dead letters. A group's limit is kept by escrow, as a counter's bounds are.

A generated id and a lease are used once, so they leave no tombstone. A given id may come back, so its cell is a table's.

## Order

A job's place is the timestamp of its commit. The [decider](decider.md) would give the same order, but only one host
of a transaction can decide, so two queues on two hosts would conflict. With timestamps, a decision may arrive late and
put a job ahead of others that are already there. So a claim passes over a group while an undecided transaction may
still put an earlier job in it. Outside groups it does not wait, and a job can be overtaken until its decision arrives.

Among groups whose first jobs have equal priority, the one that has waited longest goes first. The time of a group's
last claim is not stored, since that would add a write to every claim. A restart may therefore change whose turn it is.

## Format 0.2

Until an upgrade is finalised, leases are timers as before, and those leases run on afterwards. A client of 0.2 can
claim only plain items. When one finds none after the upgrade, the host turns the next record into an item, and that job
loses its id, priority and group. Showing each record under an item's key as well would have kept them, but every
conflict check would then have had two names for one job.

## What the model found

The simulator replays each history against a plain list of jobs. It found three faults in the first version:

- A job that was put back with a delay on its last try died at once. It used to die when the delay ended.
- A transaction could claim a job that it had just submitted, ahead of an earlier job of the same group.
- A transaction that claimed a job and also ended it took no place by escrow, so it could pass the group's limit.

The last two came from one wrong guess: that a transaction's net write to a job says all that the host must check.

A fourth showed in one seed of some thousands. Counts rest on three keys: the tally, and the heads of the bag and the dead
letters. A rerun paired prefetched counts with a newer head, and so missed a plain put. Now the counts are never older than
the heads, and the host dates them by all three keys.

Two more of 5,000 seeds failed, on `87a6c283` with that fix (`a669f76a`) applied. Both histories were valid, and the
checkers were wrong. The same histories pass now, and neither checker accepts any further kind of order.

- `--timers --seed 3643`: two commits shared a timestamp, a worker and a starting time, so the model interleaved their events.
  It saw a job as ready that one transaction had both submitted and claimed. The first guess was that the model should try
  both orders of a tie, but commits that share a timestamp must commute. It now replays each commit whole.
- `--timers --deferred --seed 1580`: a transaction popped an item and pushed it again, which the search for an order counted
  as neither a pop nor a push. So it could go before an earlier push. The search remembers a dead end by the set of transactions
  placed, and then refused the true order too. The attempt that it named was only the first to meet the wrong queue.

The same load also found [a cycle of retries that hung a leader](bugs/retries-in-a-cycle.md).

## The id of a job from `put_later`

Such a job is listed under its timer's id. It used to fall due as a plain item, whose id is its index.

| option | verdict |
| --- | --- |
| Delete a work queue's `put_later`, in favour of `submit` with `due`. | The guide of 0.2 uses it and its timer, and `submit` is refused until an upgrade is finalised. Stored timers would still change their jobs' ids. |
| Deliver a record only to a bag that has a tally. | `tessel jobs` lists in a snapshot, which gives a new queue no tally. |
| **Deliver a record under the timer's id.** A host knows a work queue by its root. | Chosen. Each such job leaves a tombstone until the next purge. 200,000 that fell due at once took 5.1 s, against 2.5 s before in a better optimised build. |

A client of 0.2 would never have reached those records in a queue that always has plain items. So the host turns one into an
item when its turn comes, and it then waits for a second turn. A job whose lease is a timer of 0.2 still gets a new id when that runs out.

## Order after a restore

A restored continuous backup could have its dead letters in another order, and the simulator had been made to accept that.
The first guess was a fault of the replay alone. There were three faults:

- **Deaths commuted,** so letters were in the order in which their decisions arrived, even with no backup. A job could die after
  another's death had returned, and come before it. A death is now a push like any other, so it waits for an undecided one.
- **A replay could move a letter, but not the record that names it.** The simulator now compares which job each letter is.
- **A cut committed its undecided transactions above the host's timestamp bound,** which is up to a second ahead. Their jobs were
  placed behind those of the next second, even within a group. A cut now commits them at the leader's votes. Two jobs whose
  commits overlapped may still be restored in either order, since the true timestamp is the highest of all the votes.

## Many claims in one transaction

Each claim was a question that carried all the claims before it, and a thousand took seconds.

| option | verdict |
| --- | --- |
| The host keeps each attempt's writes. | It must still apply them all to its newest state for each question. |
| The host names the next jobs, and each claim asks for one by name. | Each claim is still a round trip. |
| **The host reserves several,** choosing each as if those before it had been claimed. | Chosen. A thousand claims ask fewer than 30 questions. |

From Python, 1,000, 10,000 and 30,000 claims now take 0.03, 0.26 and 0.77 s.

An attempt asks for half as many jobs as it has claimed in a row. So its first four claims are as they were, and at most a third
of what it reserves goes unused. The run survives if the attempt finishes each job or none, or submits others that are no more urgent.
Its commit relies on the unused jobs too, and reruns if someone has cancelled one.

## Figures

These are single runs on 8 cores of a machine that was busy with other work, so they differ by about a fifth from run to run.
Each system had three copies. Each job took two commits: a claim, and then a finish that also submitted a new job.

| system | waiting jobs | clients | jobs a second |
| --- | --- | --- | --- |
| `tessel bench jobs`, with 10 priorities and 1,000 groups | 100,000 | 600 | 12,100 to 15,200 |
| | 2 million | 600 | 8,800 to 10,600 |
| | 5 million | 600 | 9,600 |
| PostgreSQL 15 under `pgbench`, with 10 priorities and no groups | 100,000 | 16 | 1,800 |
| | 100,000 | 64 | 5,300 |
| | 100,000 | 200 | 4,400 |
| | 100,000 | 600 | 1,900 |

PostgreSQL had a partial index on `(priority DESC, id)` for the jobs with no lease, and ran these statements:

```sql
UPDATE work SET lease = now() + interval '1 hour', tries = tries + 1 WHERE id = (
  SELECT id FROM work WHERE lease IS NULL ORDER BY priority DESC, id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id;
WITH done AS (DELETE FROM work WHERE id = :id AND lease > now() RETURNING job)
  INSERT INTO work (priority, grp, job) SELECT :p, :g, job FROM done;
```

Tessel's calls averaged 1.00 attempts, and with 5 million jobs the slowest took 94 ms. One host runs the whole queue,
and its leader spent about 19 µs on each commit with the small backlog. That would limit a queue to about 26,000 jobs a second
on such a core, where the target is 50,000.

A large backlog was expected to cost nothing, but it costs about a third, much of it in cache misses. With 2 million jobs,
finding records in a B-tree took 14% of the leader's time. In a table's trie it takes 6%, though the rate did not change by
more than the noise. Finding the first job of a group takes 10%, and nothing else takes more than 3%.

### Missing the cache less

With 3 million jobs, updating the groups' B-trees took 12% of the leader's thread, and finding records 10%. A group's ready
jobs are now a list of chunks. And the records that a turn's requests will use are prefetched together, as tables' cells are:
*n* claims will most likely take the first jobs of the next *n* groups.

These are three alternating runs of 6 s, with 3 nodes and 600 workers on eight cores of a busy machine, without link-time
optimisation. The two changes were only timed together.

| waiting jobs | jobs a second before | after | nodes' µs a commit before | after |
| --- | --- | --- | --- | --- |
| 100,000 | 11,100; 11,100; 9,400 | 11,200; 14,100; 10,600 | 53; 45; 49 | 50; 39; 57 |
| 3 million | 7,700; 8,500; 9,300 | 10,400; 10,900; 11,800 | 64; 71; 68 | 54; 55; 54 |

The gain with the small backlog is within the noise. There, a profile of only 355 samples gave about 40% of the thread to work queues: 26%
to changing their cells, and the rest to choosing jobs and finding accesses. So even if all that were free, 30,000 jobs a second would only
just become 50,000. A claim logs four cells, and a finish that submits logs five. Deriving the tally and the head would save four of the nine,
but those are the cheap ones, and it was not built.

## What it costs

- A question to the host carries the transaction's own writes to that queue. So *n* claims still cost *n*² if each ends
  the [run](#many-claims-in-one-transaction), as when a transaction claims the jobs that it has itself just submitted.
- A claim in place passes over the jobs that other calls have reserved, one by one.
- Counts and pages depend on the tally, so outside a snapshot they conflict with every change to the queue.
