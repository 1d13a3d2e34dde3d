# A role that only reads

**Problem.** An analyst needed a worker's certificate, and so could overwrite anything. Refusing commits is not enough. A call that
only reads can still take locks on its reruns, reserve a queue's front by peeking, be offered an item while it is parked, hold back
the next wave of wakeups, and keep variables alive after its laptop has been closed.

## Locks

| option | verdict |
| --- | --- |
| Refuse a read that asks for a lock. | The client must then know its role before its first rerun, at every place that asks for one. |
| Let it lock, with a shorter lease. | A reader in a loop still holds up a writer for each lease. |
| The node drops the lock from each ask. | Chosen. No safety rule rests on locks, so any client stays correct. |

Without locks a call could lose for ever. The client reads its role from its own certificate, and reruns a call that has lost twice
on a cut, as it does a slow body. That needed no new message. A peek reads a listing, which reserves nothing.

## Holds

A lower limit on references would bound their number and not their age, and would break a scan of a large map of handles. Ending the
session with its connection fails when the node dies too, since no one else knows that it was a reader's. So a reader holds nothing.
Its node answers an enrolment with a confirmation, which has the same kind of answer and logs nothing. An attempt that has read a
reference already confirms all its reads, so one that meets a reclaimed variable reruns. A handle that is kept between calls may go stale.

## What was easy to miss

- A program of the node's own user moves to the Unix socket, where it has every right. In containers that is often any program.
  A node therefore does not tell a reader that socket's name.
- A refusal can be lost with its connection. The client then asks for the commit's outcome, and takes no refusal for an answer.
  The node says that the reader's own commit conflicted, and refuses to resolve anyone else's, since that logs a fence.
- A node of 0.4 finds no role in the certificate, and refuses the hello. Marking a worker's certificate as restricted would have failed open.

## The log

A removal's commit has only the hash of its name. Logging at the host gives the name but not the caller, so each change would need two
lines from two nodes. The caller's node instead remembers the last 1,024 cells of names that it has shown to each connection. It logs as
the request arrives, since an outcome may never come back to that connection.

## A wrong guess about `tessel set`

Since copies have disposable ids, it seemed that `set` could stop searching for the root of a copy. But the copy beside the root has an
ordinary id, and those of 0.3 have a session's ids. Refusing every unnamed variable that comes just after a counter was tried instead.
An existing test makes exactly that pair in ordinary use, so the search stays.

**Since 0.6** a reader holds as a worker does, since [P5 has no exception for it](bugs/readers-handle-kept-nothing.md).
