# Spreading a collection anew

A collection from format 0.2 has one part for each node of its day, so it cannot use more nodes. Workers remember
its list of parts, and no commit checks that list. Changing the list alone would therefore lose their writes.

## The options

- **Check the list in each commit.** That adds its host to every transaction, for an event that may never come.
  A marker beside each part would be cheaper, but old collections have none, and clients of 0.2 would not read one.
- **Shut out old clients, and tell the others.** A paused worker, or a gateway with an old map, would still write.
- **Move one range at a time,** as a transaction with an intent on the whole range. It needs no pause. But locks,
  intents and watches would all need ranges, and scans, dumps and restores a layout that is half old and half new.
- **Freeze the old parts, and then delete them.** This was chosen. A missing variable already fails every read and
  commit, of any client. A client of 0.3 then reads the list again, and one of 0.2 gets an error until it reconnects.

The freeze is an ordinary cell of each host's root, so the switch is one ordinary commit across hosts. No message
or log record is new. A restore drops the roots, and nothing refers to the new parts before the switch, so backups
needed no change. A leader ends a freeze that has not been renewed for five seconds, by changing that cell.

## Wrong guesses

Each of these was found by reasoning before it was built.

- Answering `Busy` to a commit on a frozen part would deadlock. Its other parts keep their intents on hosts that
  froze a moment later, and the mover waits for those. So the commit is refused, and its rerun waits for a lock.
- A copy's version says when it was copied, and not since when it has been true. A cell that went from 1 to 2 and back
  is not copied again. So no answer of a host now holds from before the switch. At first that began only once the host
  had heard of the switch's decision, though workers may have the new list sooner. It now begins at the prepare.
- A snapshot cannot use the remembered list. It may be from before the switch, when the new parts were half filled.
- A deleted variable has no version, so it woke no one. A host now remembers the parts that it has deleted, and reports
  the record's version for them. A body that catches the error for such a part and then retries is rerun without pause.

## What it costs

Three nodes, in a test build, with 30 tasks writing at about 20,000 calls a second. No write was lost.

| collection | whole command | writers waited |
| --- | ---: | ---: |
| 1,000,000 counters | 0.8 to 1.1 s | 0.18 to 0.21 s |
| a map of about 750,000 entries, read by key | 10.1 s | 2.6 s |
| a map of about 590,000 entries, read by a scan | 4.6 s | 0.9 s |

The last pass writes only what has changed, but it reads everything, so the wait grows with the collection. A scan
that skipped the cells older than the previous pass would end that, if it could also tell of purged removals.

A handle on an element names its part, and so does not survive. Forwarding such handles would need the worker to
translate keys in every request.
