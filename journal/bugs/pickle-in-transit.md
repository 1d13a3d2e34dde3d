# A pool's result was reclaimed on its way

**How it showed.** A function in a `multiprocessing.Pool` made a variable and returned its handle. The
caller got the handle, and then `NotFound`. That happened once with default settings, and every time
if the caller was paused for a few rounds of reclaiming.

**Cause.** A pickle kept nothing, and the guide told the sender to keep its handle. But here the pool
is the sender, and it drops a result once it has sent it.

**The options.** Only the last was built.

| who keeps the variable meanwhile | why not |
| --- | --- |
| the sender, until it gets a receipt | It may exit first, as with `maxtasksperchild`, or be killed. It cannot wait for the receipt, since its parent may `join` it before it reads the queue. |
| an export | Any lifetime is too short for a paused receiver, or too long for a pickle that is never read. It also takes two commits. |
| a map that the program's processes share | The receiver may not have imported the package yet, and so holds nothing. |
| a process that only keeps the sender's liveness lock | That keeps all that the sender held, and on a machine with no node it keeps that for good. |
| a keeper process, which is an ordinary client | **Chosen.** |

**Fix.** `_transit.py` has the protocol. The keeper's address is derived from the program's `authkey`,
so its processes share one keeper without having agreed on anything. Whoever binds that address starts
the keeper. It takes only references and addresses, never pickles, and only from its own user. It takes the
program to have gone when the sender's process group has no process as young as the program's first.

**What the first keeper got wrong.** A queue sends from a thread of its own, so `put` and then `Process.start`
forked in the middle of the first send. The child waited for ever for a half-imported module, or kept the pipe
that `subprocess` was waiting on. A fork now waits for those two steps. A child that had called `setsid` was not
counted as a receiver, so the groups now include any that the sender's children or siblings could start.
And a program that
embeds Python was itself run as the keeper, so only an executable that is named as an interpreter is run.

**A child that starts after the send.** If it called `setsid`, and all the others were killed, it got `NotFound`. A pipe of
the keeper's own would reach only the sender's forks, since `spawn` passes on no other descriptor, and the child's parent may
never have imported the package. But any receiver must hold the channel that the pickle was sent on. So the keeper is also told of
the pipes and sockets of the sender and its parent, and looks for their holders once the groups have gone. The pickler does not know its
channel, so a send lists them all. That takes 0.2 ms for 20 descriptors, 11 ms for 1,000 and 73 ms for 10,000, on a busy machine.

**Cost.** One more Python process, which ends 30 s after its last pickle, or with the program. A send
waits for the keeper and for the hosts, once for all the handles in a pickle. In an outage it waits 5 s,
and the sender then holds the handles until the keeper does. So it does for the rest of its life if no
keeper can start, as in a frozen program. A receiver on another machine cannot reach the keeper, and
nor can a pickle that failed half way be received, so those variables last until the program ends.

On a machine with three busy processes for each core, a pool's echo of a handle took 6 to 7 ms and not 3.7, and a new
variable's return took 12 ms and not 8. A result with 5,000 handles took 230 ms and not 155, and a program's first send takes
0.2 s. The echo took 24 ms at first. To hold a received variable for another second made that 17 ms, and to keep threads
waiting for requests made it 7.

**Tests.** `python/tests/test_transit.py`.
