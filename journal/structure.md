# Crates that cannot import each other, and one place for each job

**The problem.** In release 0.2 the protocols were one crate of about 44,000 lines. The gateway, the hosts,
reclaiming and the node formed a cycle of 38 files, and every feature edited the same few: the rules, the
timings, the state and two enums. Two changes to the core could hardly be made side by side.

## The crates

The cycles turned out to rest on very little, and each was cut by moving one thing down.

| cycle | what made it | where that went |
| --- | --- | --- |
| gateway and reclaiming | the table of each worker's holds, and the collector's pace | `gateway/holds`, and `base` |
| reclaiming and the node | a replica together with its leader | a crate of its own, `hosted` |
| host, replica and the node | a connection's id, and the effects | `base`, and `io` |
| the disk's jobs and the replica | the id of a consistency check | `io` |
| worker and gateway | how many bytes a request is charged | `tessel-wire/src/demand.rs` |
| worker and state | the digest of a cell | `tessel-wire` |

The move changed no behaviour: eight seeds gave the same traces as `0be3218e`, line for line.

- **A trait in place of `hosted`** would have let the collector see replicas without a new crate. It would
  have made the collector generic throughout, or boxed an iterator in every turn of the event loop.
- **Rules** were one enum. An enum for each crate would have needed one more to join them for the
  simulator, so a rule is now a named constant. Only four of 148 rules are kept by more than one crate.
- **Timings** that one crate uses went to that crate: 75 of them. The rest stay in `base`, because the
  checks that relate them, such as how a wakeup's second is spent, span the protocols.
- **The server is behind the feature `open`.** A worker needed it only to name its own process, which
  is now `tessel-process`. The feature is on by default, since programs of 0.2 call `open`.
- **Not done:** renaming *host* to *shard*, which would change the API, and a crate for each kind of
  message. The messages are already one module for each protocol, and one fingerprint guards them all.

## The gateway's requests

The gateway drained its parts' events in twenty places, each chosen by hand, and a missed one left an
event waiting for the next input. Now every input ends with one loop, in a fixed order of parts, and all
of a request's transitions are in `request.rs`. A commit that waited for a lost host used to be told from
a new one by a look at its session. It now has the state `Held`.

The one loop looks at five empty queues after each input. That cost did not show in `dispatch`
([the figures](hot-data.md#what-the-first-two-changes-gained)), but was not timed by itself.

Admission was one file of 773 lines. Its congestion windows, fair queues and limit on bytes now each own
their state. Waiting out outages has a file but no type, since it rewrites the account of every request.

## Shapes

A variable's layout was a `match` in each of a dozen methods, and the commit kernel matched on it again
to find conflicts and to apply writes. Each shape now implements `Behaviour`, in one module.

- **A trait object** was chosen over a macro that expands each method's `match`. It costs an indirect call
  for each cell that is looked up, and leaves four short `match`es in one file.
- **What stays outside.** A new shape still needs its variant of `Shape`, which is a format. A shape that
  needs a service of the leader has that in the host, as timers have firing, tables purging, and bags
  and queues their reservations. The worker is a client, and has its own view of each shape.

## Assertions

Ten of the kernel's assertions now hold in release builds too, among them that intents never conflict
and that a part is accepted, and an item taken, at most once. The check that a decided part's reads are
still current stays a debug assertion, since it would look up every key of every commit once more.
