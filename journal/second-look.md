# Never woken by nothing

## The problem

P4 has two halves. A parked call reruns after every commit that changes what it read, even one that is later undone, and it never reruns without one.
Release 0.2 kept the first half, and had four expected failures for the second. In each, the host could not tell whether a key had changed.

- A call read a commit across hosts whose decision was not yet durable, and the leader died. The next leader applied it under a new version.
  [A digest of the content](bugs/rerun-after-a-failover.md) covered a plain value. It did not cover a collection, a counter with two such commits, or a second failover.
- A call parked late on a missing key, and [the leader that had purged another key](bugs/late-pin-reruns-a-call.md) was gone.

## A failover

| option | why not, or why |
| --- | --- |
| Give an inherited commit the version that it had before | The decision's timestamp is not logged, and a lost write may have been shown with it. |
| Show no item until its commit's decision is durable | Every pop after a push across hosts would wait for a flush. |
| A digest of the whole collection | The worker has seen only part of it, and the host would have to hash it all. |
| After any wake in doubt, read again, and park again if the answers are the same | It is one rule, but it misses a job that is put and taken during the failover. P4 forbids that. |
| **The same, but only if no later commit has touched the key** | The host says which versions only inherited commits have made, and the worker compares the answers. |

The wrong guess was that reading again could replace `host/watch/inheritance.rs` and pins. Equal answers cannot show that nothing happened in between, so
the host must still say which kind of change it has seen. It now logs that for each key that an inherited commit changes, which covers a second failover.
A new leader drops the records of the keys that have changed since.

A **second look** is a plain read of the attempt's old questions, made while the call is parked again. The read may block on an undecided commit, and the
park still hears of a change to another key. It needs no new message: the digest field carries the request and the version that was checked, and a
node of 0.2 sees only a digest that matches nothing.

Four things were wrong on the way, and each now has a story.

- The questions first went in the park's prefetch. A gateway drops any prefetch that asks for a page, so a call that had seen an item looked ten times a second for
  ever, and slept on even if the item was lost. Its test asserted only that the call did not rerun.
- The read then raced the park from the start. It won each time, so a later commit that left the same answers was never heard of. The park now goes first.
- After half a second a host stopped waiting for the decision on a count, and also forgot that the commit was inherited. Its decision then looked like a new commit.
- A call that was still enrolling for its pins took no second look. It waited for the enrolment unparked, for as long as that host was down.

The digest and the wait for an inherited decision stay. They spare the common case two round trips, keep a look from being repeated ten times a second while
another host is down, and serve the clients of 0.2.

**The cost.** A call whose read was unsure when its leader died takes one more round trip to rerun, or three to go back to sleep. If it saw items, it also lists them as far as the last that it saw. No other call does anything new.
A new leader logs about 40 bytes for each key of the commits that it inherits.

**Two failovers.** A call at first still reran if one new leader decided an inherited commit on its counter, and the next leader inherited another. That leader could not tell the
second commit from one that began after the call's read. Since `dc4f7186`, a leader marks a key's record whenever it prepares a commit on that key.
`nor_do_two_failovers_that_each_decide_a_commit_on_its_counter` shows it. This page went on calling the bug open, and the known issues copied that.

## A missing key

A leader's memory of its last 32,768 purges is now in the host's state, so it outlasts failovers and restarts. It forgets the oldest first, where it used to forget all.
That costs up to about a megabyte in each snapshot, and two small mutations for each purged key. Before an upgrade is finalised the host remembers none.

Past that limit, no design keeps both halves of P4. Take a call that has read a key as missing, and is held up before any replica has logged that. Other calls add
and remove many keys. A host with bounded memory must end in the same state after two different sets of them. Some key is in one set and not in the other,
and a call that read it must rerun after the first and must not after the second.

| way out | its price |
| --- | --- |
| Log each read of a missing key | Every lookup that misses would wait for a flush. |
| Purge nothing while any worker is silent | One dead machine would stop every map from freeing memory, against P5. |
| Take a second look, and stay parked | A key that came and went would be missed, so the other half of P4 would fail. |
| **Rerun the call** | The body runs once more, with the reason `conflict`, and parks again. |
