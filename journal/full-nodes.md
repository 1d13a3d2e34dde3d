# Full disks and full memory

Release 0.4 changed [who refuses](bugs/one-full-disk-refuses-growth.md) and [what counts as growth](bugs/growth-was-estimated.md). It also
[paces the log](bugs/rewrites-outrun-snapshots.md) and [sheds memory](bugs/memory-limit-was-passed.md).

## The problem

Three nodes had disks of 400 MiB, and a producer put jobs of 10 kB faster than anyone took them. No put was refused.
Every node exited at its first failed write, and again at each restart, so no consumer could drain the backlog. A memory
limit ended the same way.

## Who refuses

| option | verdict |
| --- | --- |
| A fixed quota and an alarm that a person clears, as in etcd | The quota must be guessed, and knows nothing of other users of the disk. |
| The gateway refuses | It cannot know how large the value is that a write replaces. |
| The leader refuses, for its own node | A fuller follower must store all that the leader accepts, and dies first. |
| The leader refuses, for any node with a replica | **Chosen.** A short node tells its neighbours four times a second, and they believe it for 3 s. |

The last option has a cost: one disk that another program fills would stop the puts of a whole small cluster, which 0.2
rode out by losing that node. Refusing cannot save such a node. So once a disk has been completely full for a second,
its node withdraws its shortage and hands over its leads, by the rule for slow machines.

## What counts as growth

A list of allowed operations fails for jobs, because a claim creates a timer and a finish often records a result. So
the leader compares the bytes that a part stores with those that it frees. An allowance for each take was rejected,
since taking one item and putting two small ones would then grow for ever. Counting a timer as its item, and every small
value as 64 bytes, lets claims and changes of status through with no such loop.

Each host judges its own part. So a consumer that moves an item to another host that is also short is refused.

## The reserve

The first formula counted the log's bytes since the last snapshot. On paper it flapped, because traffic that stores nothing
fills the log too. The one in `tessel-store/src/space.rs` uses the log's limit, and caps that at a sixteenth of the room.
At first a snapshot that was being written counted twice, as used and as reserved, so a node near its limit refused puts
during each one. Its room now comes out of the reserve. The table below is from before that change.
Takes log too little to cause a snapshot, so a short node asks for snapshots, for at most a quarter of its time.

A snapshot that does not fit is dropped and not retried, since a later one may be smaller. Other writes wait for room. A
failed flush still ends the process, because a second flush could succeed with the data gone. The next start then waits.
A ballast file, as in CockroachDB, was rejected: whatever filled the disk would take its room too.

| room | the backlog when puts were refused | exits |
| --- | --- | ---: |
| disks of 400 MiB, no other load | 137 MB | 0 |
| 400 MiB left on one disk, and on all three, under the promise check's load | 135 and 117 MiB | 0 |
| `--memory-limit` of 400 MiB on one node, under that load | 161 and 165 MiB | 0 |

Each backlog was drained, and under the promise check puts then worked again with no operator. While there is room, a
commit pays one test of an `Option`, and a thread reads a few small files up to 50 times a second. Containers' limits were
tested only with copies of the kernel's files, and not in a real container.
