# The commit protocol

## The problem

Dispatch commits 85% of its transactions on one host and 15% across two to eight. A round trip between
machines is over a millisecond and a packet costs more CPU than a transaction does, so rounds and packets
are what to save. Whatever is lost on the way, a transaction must apply once or not at all, and its caller
must be able to learn which.

## What was chosen

One message for one host, and one round for several, as in Sinfonia: a transaction is committed exactly
when every participant has durably voted yes. Two-phase commit with a logged coordinator would put a second
replicated write on the path of every cross-host commit, and marks would be held twice as long. The price is
that recovery must ask every participant, and must *fence* one that has no record.

The options below were weighed on paper, not built. Each says what decided it.

### Edits, not commands, in the log

A log of commands makes every mirror repeat the leader's validation, and any difference between them splits
the copies. Here the log holds assignments (`Edit`), and a mirror applies them without judgement. Two more
things fell out of that. Applying an edit yields its inverse, so the leader runs ahead of its log on one state
with an undo list, where a separate overlay would have needed a second lookup path for every kind of variable.
And a snapshot is just the edits that build a state, so there is one format for the log, the snapshot and
refilling a copy.

### Clocks that follow messages, not wall time

An attempt is consistent while the spans of its reads overlap, which happens often only if hosts' clocks are
close. The first plan nudged them with wall time. But machines' wall clocks differ by tens of milliseconds,
many round trips, and one that jumps forward by a year would drag every host after it and leave them all
counting by ones. Instead each process's clock runs on monotonic time from the highest stamp it has seen, and
every message carries a stamp. Clocks then agree to within a message's delay, and no code reads wall time.

### Forgetting by consent, not by a watermark for each asker

The first plan forgot outcomes below a watermark, kept lingering ids singly, and answered "unknown" below it.
A watermark needs an owner. One for each worker means 24,000 of them on each host, kept after the worker has
gone. One for each gateway means handing out ids ahead of time, and every idle worker then pins a hole in it.

So a commit's record is deleted by name, once the worker has released it and every participant has durably
decided it. No one who is entitled to ask is left, and "no record" can mean "not committed" for ever. A worker
paused for a day still gets a definite answer, and pins only its own records. Fences are the one thing swept by
a watermark, a single one for the host: refusing a transaction that is too old is always safe.

This has two costs.

- A record stays for good if its commit was reported as `InDoubt`, or its worker died before releasing it. Any
  design must keep these, since the id may be resolved at any time. They are a few dozen bytes each.
- Someone who is *not* entitled can still ask: a deposed leader that has not noticed, holding a prepare that
  was long ago committed and forgotten. It would be told "no record" and abort in its own memory. That is never
  durable, but a reader there would see half a transaction. Likewise such a leader could acknowledge a decision
  that it has no record of, and let the others forget too soon. So a leader acts on the absence of a record only
  after checking that it still leads (`Rule::AbsenceUsesReadIndex`).

### Only "never twice" is asked of the network

A refusal is not logged, so a second copy of a prepare could be accepted after the first was refused. Everything
else can be repeated. With that one rule, a lost packet, a broken connection and a dead leader are the same
event, and there is one recovery path to get right: a gateway's round that starts with inquiries instead of prepares.

## Holes found while designing

- A new leader that applies an inherited prepare at its stamp can give a counter the same version that the old
  leader showed for a different count. So a leader's versions start above the old ceiling.
- An item of a queue that was at the front when it was lent is no longer there if an undurable pop is rolled
  back, though its own version is unchanged. So a commit checks the order again.
- A transaction that read everything in one answer needs no second look at its versions, only proof of the lead
  and of durability. That is *not* true of two answers from one host, even with overlapping spans: a cross-host
  commit can slip between them and close a cycle through real time.
