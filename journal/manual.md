# Cutting the documents to a manual

**The problem.** At 0.2, `docs/` and the README had grown by one caveat for each bug that was fixed. The
architecture took 7,100 words, mostly repeating module headers, and named files by paths that did not exist.
One page for operators took 7,400 words, and the glossary had 121 rows.

| option | verdict |
| --- | --- |
| Keep the pages, and shorten their sentences. | They were terse already, and some read as riddles. |
| Delete whole topics. | An operator needs each procedure, however seldom. |
| Give each fact one place, by who needs it. | Chosen. |

| a fact for | is in |
| --- | --- |
| a new programmer | the guide |
| someone who looks it up | a page with one topic |
| someone who changes a protocol | that module's header. The architecture only leads there |
| someone who checks Tessel | `lab/` |
| someone who asks why, or what was once so | the journal, such as [the older figures](figures-of-0.2.md) and [words](words.md) |

The architecture now names functions, which go stale sooner than prose. So `lab/checkers/docs` checks
that each exists in the file that is named. It cannot check that they still call each other in that order.

## A first reading

A reader who had seen none of the code followed a commit and a wakeup by the architecture alone. Every path and
function that it names existed. These places misled, and are mended:

- `Request::Commit` is two types, and the diagram's "prepare" is the second of them.
- `Leader::dispatch` does not call `Leader::commit`. The scheduler and `Leader::attempt` come between.
- A commit passes admission as a read does, and its prepares are held back while a participant seems to be down.
- Nothing said who calls `Participant::vote`.
- The list of other paths left out batches.
- A decider's commit is across hosts, yet it fires its watches in `Leader::commit`.

The recipe for a new shape was checked by reading. A shape that takes today's writes touches three protocol files: its own
module, `shapes/src/lib.rs` and `worker/src/attempt.rs`, besides any new operation in `worker/src/tx.rs`. The recipe
missed a fourth, since nothing refuses a shape before its format is in use. It also missed that a restore passes unknown
shapes through with their old handles. A shape that conflicts in a new way, which is the stated reason to add one,
probably needs a new `Write` too. Twelve protocol files name a kind of write other than `Set`, so that is still no local change.

## The second cut

**The problem.** During 0.5, `docs/` reached 35,750 words. The guide had 6,260, and taught every kind of variable before it had shown a program of any size. The aim was under 30,000,
with no limit, reason or upgrade step lost.

| what | words before | after | how |
| --- | ---: | ---: | --- |
| the guide | 6,260 | 5,400 in three pages | It builds a warehouse from three kinds. The rest are in a reference, and a page on snapshots and the feed. |
| values | 4,244 | 2,450 | Byte layouts, which only the library reads, are in the headers of the modules that write them. Most were there already. |
| the architecture | 4,840 | 3,300 | It keeps the two traces. Tables that only repeated a module's header have gone. |
| the C ABI | 2,165 | 1,100 | Each verb is listed beside the `match` that serves it. The page keeps the rules. |
| running, recovering and upgrading | 9,153 | 7,800 in four pages | What a command says by itself as it refuses is not repeated. Backups and dumps have their own page. |

To find what had been lost, a script listed each old sentence that had a word or a number that the new pages lack. About thirty of those held a limit or a reason, and went back in.
Cutting the glossary was tried too, and undone, since several of its words are defined nowhere else.

Rewriting found two errors that the check of links cannot see. "Go on with one machine" pointed to the wrong step of another procedure, after that had gained two. And the limits said
that an ordered map never gets more parts, which `alter` had made false.

A reader who wrote three programs from the guide alone was misled by "many workers can insert ascending keys at once". That holds at the end of a map, and not under thousands of
prefixes. The reference now has a section on when ordered maps conflict.

## Details that left the operators' pages

These were true of 0.2, and none changes what an operator does.

- With 30 million counters on 8 nodes, a node took up to 253 MB of memory and 35 MB of disk, at about `7b77e14`.
- A silent node takes 3 s longer to notice for each further 80 nodes, and 33 s longer at most. If it comes back, so
  does its host, once that puts no second replica on its machine.
- A machine counts as slow if a flush, plus the average wait for a core, takes at least 4 ms and three times as long as on
  another replica's machine. It hands over after about 3 s. Its wait to lead again doubles each time, up to about 5 minutes.
- After a split, links are back within half a second, or later among over 100 nodes. Nodes that use a relay try their own
  link again every 5 s. A link that loses large packets stalls for about half a second, and tries them again after 2 s,
  and then at intervals of up to a minute.
- A drained node may be given a follower that would otherwise share a machine with another replica. After `undrain` it
  keeps the lead of any host that has not finished moving away, and the moves of its followers go on.
- Comparing digests takes at most 1% of a core, and `tessel_copy_checks_passed` counts the checks. Their interval is three
  times `--reclaim-every`.
- A handshake on P-384 takes a node's event loop 6 ms. Keys are exchanged by X25519.
- A call that has waited eight times its limit for locks of its own connection's calls also goes to the back of the queue.
- Calls that wait for their first lock may use half of a connection's open requests. At most 256 MiB of answers and
  64 MiB of requests wait to be sent to one node, and the rest are sent again in a moment. A node sends a host about
  4 MiB of large commits at a time, except those that store references.
