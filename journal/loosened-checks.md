# Second readings of changed checks

## The checks that 0.3 loosened

Seven changes let a check accept more than it had. Someone who wrote none of them read each one beside the promises and today's code.
The question was whether the check now accepts only what a user was told to expect. These verdicts come from reading, not from runs.

| change | what the check now accepts | verdict |
| --- | --- | --- |
| `0e4a04a5` | A lease may be late until there has been no fault for its whole length. A delay may be early once two nodes have restarted with their clocks set forward. | **Right in kind, but too wide.** A lease does stand still in an outage, and before this change no time was checked at all under a wrong clock. But the check lets a lease start over after any trouble, where the promise is that it goes on. It should add up the calm periods. The two nodes need not be a majority of the timer's host, and their excuse never ends. |
| `23545de7` | Time limits stop while a host's working replicas are all on one machine. Digests that only a destroyed machine computed are forgotten. | **Sound.** Such a host must not acknowledge a commit, or P1 would fail with that machine. The condition is exactly that one, and cannot arise where each node has its own machine. The promise itself is weaker than "a majority", as row 30 of [the list](../lab/checkers/promises/PROMISES-LIST.md) says. A digest that any survivor computed is still compared. |
| `5336c169` | A commit that takes an item and puts it back need not wake anyone. In a bag of unequal items it may. | **Sound.** Such a commit changes nothing that a program may rely on, so P4 asks for no wakeup. A queue that is rotated must still wake. For a single item the check became stricter, since a wakeup is now a failure. |
| `40072b13` | With `--hand-backs`, a standing claim's wakeup was not timed. | **Wrong, and since undone.** It hid real delays of a second, which [were then fixed](bugs/fresh-seeds.md). Every mode is timed again. |
| `40072b13` | A first attempt that has only been told of room in a bounded queue is not compared with any state. | **Narrow, but not promised.** Any second finding ends the excuse, the commit is still replayed, and seeds fail without `PresumedRoomIsChecked`. Yet a body does run past a push onto a full queue, and P2's small print does not list that case. |
| `0ba91f1f` | In runs with snapshots, the time for reclaiming starts when the last stall ends. | **Sound.** The simulator scales five minutes down to 3 s, but does not scale stalls, so the old limit was not the promised one. Runs without snapshots became stricter. This check cannot show that a real node drops a stalled connection. |
| `79d67e2e` | The model no longer searches a stored take under both a failover and a move. | **A gap, but no excuse.** The search never finished, so it had proved nothing and had found nothing. That pair of faults is left to the simulator's `--deferred --grow` and `--deferred --reshape`, which only sample it. |
| [run 5117](promises-of-0.3.md) | When `status` says that a pair waits, `twin_keeps_note` kills the original and gives `override --stopped`. | **Not as strict.** Waiting is the safe thing for the cluster to do. But the fault takes the cluster's word that it must wait, so a needless wait would pass too. It then skips its second half, in which the original meets an emptied peer, and that half was its purpose. No report says that it was skipped. |

Room [is no longer presumed](bugs/presumed-room.md). `twin_keeps_note` now [reports what it skips](bugs/outside-check-excused-too-much.md),
and another fault reaches that half. The check of timers [has since been narrowed](bugs/lost-disk-stopped-a-delay.md#the-simulators-check).

## Tests and checks that changed in 0.4

A reader who wrote none of these changes compared each with what it replaced, from `fbb85d3c` on. These verdicts too come from reading.

| change | what changed | verdict |
| --- | --- | --- |
| `fbb85d3c` | In the replay's test of dead letters, the letter that is far ahead is the backup's, and no longer the feed's. | **Sound.** The assertion is the same. The old case needs a feed that puts a queue's items out of order, which the simulator has refused since `ea30abf1`. |
| `b450e391` | The tests of overridden copies stop their first node only once it has the whole log. | **Sound.** An override may lose what that node lacks, so the set-up itself could be lost. The fault and the assertions are the same. |
| `d80e3ce1` | Five tests of seeds became expected failures. | **Sound, and since undone.** Each named its seed and the number of failures, so another would have shown. |
| `0867e018` | The simulator's operator overrides only hosts that wait, and no longer restarts a node that waits for a removed seed. | **Stricter, but too wide until `c3438783`.** It accepted a loss for one doubtful folder of any host that had ever been a pair. The manual allows that only while it is one, and only if the partner has restarted. |
| `0867e018` | A folder that is taken back counts as in doubt, so no other disk is spoilt until it is rebuilt. Each twin keeps its own origin. | **Sound, but fewer faults.** The manual says to wait for health between two replacements. A folder can still be taken back beside a doubtful one. The search of recoveries gained a case. |
| `7a9e4b75` | A full simulated disk saves no runs either. | **Stricter.** |
| `d7c80d22` | Sixteen expected failures of work queues were deleted from the Python tests. | **As strict.** The model of a queue, or a named Rust test, asserts each case. A busy queue is listed 20 times in place of 300, but its author saw the old code get 49 lists of 100 wrong. |
| `d7c80d22` | The test of a client of 0.2 expects its last lease to count as delayed. | **Too loose until `9e695aef`.** That is an open bug, and the test called it right. It now has an expected failure. |
| `d7c80d22` | The check of the feed ignores since when a job has been ready. The test of a queue in format 0.2 is gone. | **A small gap.** The field is new, but nothing checks a job's age after a replay. No cluster of this release has format 0.2. |
| `db6e98a2` | The test of undecided jobs in a backup compares the backup with the leader, and no longer with a fixed order. | **Sound.** It adds ids and an overtaken commit, fails without its rule, and another test fixes the leader's order. It had only plain jobs until `9e695aef`. |
| `db6e98a2`, `eac746b7` | In `a_job_does_not_overtake_an_undecided_one_of_its_group`, the undecided commit reschedules a job, and no longer submits it. | **As strict.** A second submit now waits for the first, so the old state cannot arise. The test still fails without its rule, and the test of a failover has two submits. |
| `5992ff6b`, `7da5e927`, `bd3b4232`, `122d27ab`, `a0f042b3` | Expected failures became plain tests. | **As strict.** The drain of a full node has 90 s in place of 30, but no document promises either. |
| `ce8b4bad` | The expected failure of a health check behind strangers became a unit test of their grace. | **Narrower.** The old test timed 200 ms, so it could not be a steady pass. No test now times a real health check under such a flood to less than 29 s. |
| `9f73433a` | In `an_entry_does_not_expire_because_its_renewal_waits_for_a_freeze`, the first renewal after the switch is slow. Presumed room is no longer excused. | **Stricter.** The rule that left the list of needed rules no longer exists. |
| `224b8f82` | `check_once` accepts a job that is still in its queue, with the tries that were seen. Work queues' order is judged. | **Stricter.** A new check fails any run that leaves such a job. Order was only reported before. With two hosts it is judged only to a second. |
| `ec774905` | A job may come again once more for each pick of it that was given up. | **Sound.** Such a pick never learns whether its lease has lapsed. A pick that does learn it is recorded in another way, and each job must still be picked exactly once. |
| `d4ad00f8` | The Python mirror knows jobs by their ids. | **Stricter.** It compares both queues, and the old value of each change. |
| `ef77f003`, `7452afe5` | The search of recoveries logs members out of five, and in again. | **Wider, but less independent until `4f589a6b`.** It asked the code under test how many disks may be lost. A wrong answer would have narrowed the search in silence. |
| `7452afe5` | Three of five count as a pair, for the simulator's operator too. Expected failures of joins and of five replicas became stories. | **Sound.** The story asserts that the word is needed exactly when two are out, and a loss never. The test of old folders now gives every node the new peers, but first asserts that the host stays until then. |
| `910fe780` | A node that crashes whenever it has a replica is tried four times, and no longer three. | **Weaker by one try, on purpose.** The first relapse now costs no probation. The count is still exact. The test of a stuck disk gained twenty restarts. |
| `2ad6c6de` | Tests that expect `Full` fill two disks, or a memory, and no longer one disk. | **Sound.** One full disk no longer refuses growth, and a new story asserts that. The outside check does not: it would still accept `Full` there. |
| `3446deec`, `9726456a` | Expected failures of the clients and of `watch` became plain tests, or were narrowed to the cases that are still open. | **Stricter,** but the cancelled save has 300 tries in place of 2,000. It now judges both outcomes, and the conformance suite repeats it. |
| `c3438783` | The simulator's operator accepts one folder's loss only for a present pair whose partner has restarted. The expected failure of two clean stops has no pause between them. | **Stricter.** That failure showed only if the first node exited within 5 s, so `192e4e1f` signals both at once. |
| `4f589a6b` | The story of a survivor that is catching up reaches that state by a missed write. | **As strict.** It waits for the state, and asserts the same. |
| `79b12e0f` | Two stories of a hung disk wait 12 or 15 s before a clean stop or a request for hosts, and 5 s longer before a crash. | **Looser.** Noticing a hang sooner let a hiccup stop a cluster, so the promise was cut back and the wait is a known issue. Since `5bb51e54`, expected failures keep the two old cases. |
| `3b74fad8` | On a full host, a first take from an array's element passes, and claims go on beyond the overdraft while jobs are finished. | **Sound.** Takes are promised to go on. The new test shows that both stop at the overdraft if jobs are only put off. |
| `dcd5741a`, `953b1fc1` | A member must be logged out by 45 s, and at once if another is back. It may be from 39 s. | **Stricter** where a time is promised. |
| `bbe5cb94`, `eec2e3e7` | Snapshots in the test of memory last an hour. The generated load has more steps of jobs. | **Stricter.** Only a want of memory can now end those snapshots. |
| `36c46156` | A follower that gains nothing on an idle host is no longer slow. The test of the time allowed for a large snapshot is gone. | **Looser, on purpose.** A snapshot on its way now has no time limit, and four snapshots or restarts make a follower slow instead. That is now a known issue, with no test. |
| `73fe4865`, `db9a9fbb`, `723eae2d`, `f85abdf1`, `4f3c6d0a` | Tests of room, of ordered maps and of a stalled backup gained cases, or changed their set-up. | **As strict, or stricter.** |
| `8eb11931` | On real processes, one of five restarts only once the two dead are seen to be logged out, which may take 90 s in place of 45. | **Looser.** Only the simulator now checks the promised 45 s, and a starved node can miss them. |
| `bc3fbf80` | Where the search for an order gives up, a third search puts peeks ahead of their items' pops. | **As strict.** It tries a subset of the same orders, under the same tests. |
| `3d6b3e98` | The switch that broke whole copying of records is gone, and one that expires undecided copies takes its place. | **As strict,** but no test now shows that whole copying is needed. |
| `8b13e8d9`, `f558dfd4`, `28bcd920` | The outside check accepts a loss only when it is due, and `FeedLost` only with its cause. | **Stricter,** with one gap: an order to override excuses later losses even if it was refused. |
| `3446deec`, read again | Interrupted calls gained closes and saves. | **As strict, with two gaps.** No test of a save asserts that a doubt was reached. The Rust test of a narrow counter has a struct in place of its map. The number of calls has since been raised, so that each way is tried as often as before. |
| the table of failures | The two pairs of a crashing node, with a spare, and a power cut became an expected failure. | **Narrower.** [The bug](bugs/power-cut-forgets-crashes.md) has since been fixed, and both pairs are back. This row is by the author of the change. |
| `698d9912`, a move | The simulator's operator accepts a loss for any moving host with two doubtful folders. Seeds had failed, and the manual gained this wait in `f16496a9`. | **Looser, and the system is partly at fault.** The wait is safe, and a lost commit still fails the run. But the planner may itself choose a node that is being rebuilt, so a host that has lost one disk waits for a person. O2 promises otherwise. The system [has since been fixed](bugs/move-to-a-folder-being-rebuilt.md) and the excuse removed, and an expected failure keeps what is left. |
| `698d9912`, a pair or a witness | It also accepts a loss for a pair in format 0.3 whose partner has kept running, and for a host on one machine with no sound witness. | **Looser, but right in kind.** Format 0.3 cannot show that a partner has kept running, and an emptied witness [had caused a loss](bugs/emptied-witness-vouches.md). The second excuse was too wide, and now asks whether that machine has restarted. It also covers [a host on two machines](bugs/emptied-joiner-follows-an-old-disk.md), which now waits on purpose. The first has an expected failure. |
| `f16496a9` | The search of recoveries gained a witness with no replica. An empty folder no longer counts all its peers as heard. | **Stricter.** A real node too begins with its peers unheard. The case that still loses a write is an expected failure. |
| `b0aeee2b` | Five stories of wakeups beside a large commit run in format 0.3. The expected failure of a small commit became a plain test. | **Narrower.** Their limits are the same, and their rules must fail only where entries travel whole. But format 0.4 still sends some entries whole, and the five no longer time anything in that format. The small commit has 0.5 s in place of 2. **Since mended:** each is now also timed in format 0.4, both preloaded and whole. Its rule is still switched off only in 0.3. |
| `032b64c9` | The expected failure of a wakeup behind a large answer became a plain test. It has one round in place of three, and allows a fifth of the read's time if that is over a second. | **Looser than P4.** A wakeup that waits for the whole answer still fails. But the three rounds were there because the old code could pass one by chance. **Since undone:** it has three rounds of one second again. |
| `a5146886` | In the test of saved turns, the flood uses thirty hosts and the light session four. Both used one. | **Looser.** `8da34322` broke the old case, and the workload was changed to suit. Beside a flood of one host, a light session may now only alternate. No promise forbids that, and it is [a recorded cost](bugs/rate-stays-low-at-a-hot-bin.md), but no test took over the case. **Since mended:** the old case is back, as an expected failure. |
| `92eb18aa` | The test of threads that move stock uses the first three hosts. | **As strict.** It leaves out only hosts that other tests have added. |
| `198063ac`, `57fa74cd` | The story of jobs in a failover levels the clocks first, and pauses its worker during the recovery. An expected failure of delays gives its override directly. | **As strict.** The order is still wrong without `VotesAreLogged`, so the story reaches the bug. It no longer has a receipt that races the recovery. The simulator's own override skips an emptied node. |
| `2e351748` | The story of two timestamps runs in both formats. | **Stricter.** Format 0.3 asserts what it did, and 0.4 must give one timestamp. |
| `93936f73`, `49c1adf6` | A lease's calm periods add up, and a timer may be one second late in place of two. Only its own host's clocks excuse an early delay, and only format 0.3 a second timestamp. | **Stricter, with two gaps.** A timer now starts when its commit was last applied, so this check excuses any delay in applying it. The excuse for an early expiry still covers every host, and never ends. |
| `58da88c1`, `35d94b6a` | A deferred take is timed even while its worker runs it, and must rerun for an item that came and went. | **Stricter.** |
| `8967e32c` | The planner's new test of room leaves out the directory. | **Sound for room,** since the rule exempts the directory. **Narrower for counts:** this test no longer checks that the directory's orders keep an odd number of replicas, and enough. |
| `29b6bd71`, `ca7d8260`, `66a2a9b2` | The new story of room has a smaller reserve, and two variables in place of one. A story of old copies has a second reader. | **As strict, or stricter.** The commits of the first must now succeed. |
| `e02ec73f`, `50cc461b` | The sample folders of 0.4 are stored without the file `running`. | **Sound, but narrower.** Copies of killed nodes rightly wait under another boot. But the next release will not be tested on that file as 0.4 writes it. |
| `7fd204a2` | In the outside check, a refused override excuses no `FeedLost`. | **Stricter.** An order that fails in another way still excuses later losses, and so does `--stopped` alone. |
| `bd24dc45` | A parked call that passed over a dead worker's item must rerun once, with another item. It had to stay parked. | **As strict, and the old test was wrong.** It asserted [a call that could wait for ever](bugs/parked-past-a-reserved-job.md). The rerun follows no commit, which the guide says but P4's small print does not. It counts as a conflict, so the check of needless wakeups ignores it. |
| `7ed7c544` | The new test of 240 nodes became an expected failure, and lost its case of a zone's return. | **Narrower.** The slow restart is a known issue. A zone's return is now simulated only with 36 nodes. The test command runs neither version. |
| `4e7b8fbc`, `9029aecf`, `0b7db48e` | Another process must be told the same results of a doubt. | **Stricter.** It could be told none before. |
| `f8cbf1b2` | Three expected failures, of own jobs, of order and of a forgotten copy, became plain tests. | **As strict, or stricter.** Runs of claims now bound the writes that their questions carry, and not the number of questions. The copy is forgotten by a real override. Order in format 0.3 is still an expected failure. |
| `b19f8054` | The stories of revived garbage moved, and their expected failure became a plain test. | **Stricter.** They also require every deletion to end, and random faults were added. |
| `ffd9435d` | The expected failure of a crashing node after a power cut is gone. | **As strict.** Both pairs are back in the table of failures. Only a story now watches that the node stays out. |
| `4205de9d`, `c606f859`, `29efb9c6`, `3af858ff`, `d33aeac1` | Expected failures of wakeups, spare hosts and leaks became plain tests. | **As strict.** Their limits and workloads are the same. |
| `3b90993b`, `f9fd58ff` | Expected failures of UUIDs and of large jobs were narrowed to the cases that are still open. | **Stricter.** Plain tests have the cases that were fixed. |
| `27f0708a`, `f9de8fe7`, `5b82b377`, `66f64fff`, `8da34322` | Tests of a spread's consumer, of gossip, of moved nodes, of images and of overload gained cases, or changed their set-up. | **As strict, or stricter.** |
| `20feeca7` | `dispatch` times no wakeup from a restart of every node until every host is served. | **Sound, but wide.** Only the new option has this excuse. It also covers a host that came back sooner. |
| `f4d75fdd`, `2c9def9d` | A dead job's line in a test's dump gained `last_try`. Tests of continuous backups wait for a first checkpoint. | **As strict.** Both follow a fix, and new tests have a dump without that mark and a folder without a checkpoint. |
| `4d211532` | The simulator asks a worker where a reader's view starts, and no longer infers that from its messages. A seed had failed. | **As strict for P2, but less independent.** The timestamp only limits which orders are tried. A run still passes only if one order replays every read and agrees with real time. A new test has the case that was misjudged. |
| `64f33bc3` | Without `DelaysAreCopiedAsDelays`, a seed must show an entry that expires late, and no longer one that expires early. | **As strict for the rule, but narrower.** It searches the same seeds, and the one that it finds must pass with the rule. But no test now shows that the simulator would notice an early expiry. |
| `c575286d` | The simulator's operator accepts a pair's loss though a member of an earlier pair has kept running. A seed had failed. | **Looser by one case, and sound.** That member cannot know what the later pair confirmed, so the host must wait. A wait beside a running partner still fails the run, and a story has the new case. |
| `14a369f9` | The frozen dump of 0.3 was written anew, with more kinds. | **Stricter.** That commit follows `ebe86946` directly, and changes none of the product's source. Apart from its header and one random id, every old line is still there. It has not changed since. |
| `0c4fdeb0` | A pair that loses a disk in a power cut must now ask for a loss to be accepted, and one on other machines for the operator's word. The stories of a partner that vouches, and of hardware with the same digest, are gone. | **Looser in availability, on purpose.** Going on unasked had lost commits, and the two mechanisms were removed. The stories assert exactly which word is needed. The expected failure of a clone has one seed, but now names its own symptom. |
| `26bc04fe` | In runs with spreads, the last entries have 90 s more to expire. | **As strict elsewhere, but wide.** Only the new option has this excuse. It does not ask for how long a spread was held up, so those runs would miss an expiry that is a minute late. |
| `68cfa289`, `5efe7aee` | The check of deferrals counts a pop of a body's own item as a read. Only a deposed leader's answer excuses a range's needless wakeup. | **As strict, and stricter.** Such a pop does ask its host, and it now counts on both sides of the deferral. |
| `97098b37` | The history ignores a confirmed read that belongs to no call, where it had panicked. The story of a deposed leader's validation has its variable on another host. | **As strict.** Every call's reads are still judged, and the story still fails without its rule. |
| `stories/jobs.rs`, `world/membership.rs`, `check/timers.rs` | These lost other lines after `ebe86946`. | **As strict.** The rows above cover each change to an assertion or an excuse. The rest are new signatures, shared set-up and a flag that nothing reads now. |
| `675a2226`, the history | The check that a commit is evaluated once accepts the same results again without their references. | **Looser by one case.** An old record now has that form, and the bytes must still be the same. But the check does not ask whether the worker is gone, so it would miss references that were dropped too soon. A story times that for a dead worker. |
| `675a2226`, `50f7cea9` | Expected failures of a doubt's item and of a listed key became plain tests. | **Stricter in Python, and narrower in Rust.** There the key is refused, where the old test wanted it to find its entry. Expected failures keep a key from an earlier transaction, and the variable of an old doubt's item. |
| `b015f220`, the search | A power cut that destroys a disk of a host on two machines must now leave it waiting. It had to mend itself. The test of an emptied node that hears its own peers is gone, and the search for a retired folder lost its case of an emptied partner. | **Looser in availability, on purpose, and stricter in safety.** The manual lists the new wait, and it is asserted both ways. The search has more faults and fewer peers, and a new test has the faults of the one that is gone. A witness that was down while its hosts left is kept out of the search, and has an expected failure. |
| `b015f220`, `ce96ba78`, `d6f4aa47` | The simulator's operator accepts a loss for a host that rests on one restarted machine, and no longer for one that is moving. | **Stricter for moves and witnesses, and looser for hosts on two machines.** The excuse follows the new rule, and ends if one of that machine's replicas has kept running. |
| `cc8b7d36` | The new story of a move to a folder that is being rebuilt left out format 0.3, and accepts other hosts' losses before its last write. | **As strict since `73d10889`,** which runs it in that format again, though not without its rule. Both replicas must rejoin before any loss is accepted. Its expected failure now asserts that both wait for an operator. |
| `99272a7e` | The repeated set-up of some tests was folded into functions. | **As strict.** Their limits, workloads and assertions are the same. |
| `4416454a`, `bee38b4d`, `7b0a8a12` | The expected failure of a large cluster's restart has 120 nodes in place of 240, and is no longer ignored. Other tests gained cases, or say that they were skipped. | **Stricter.** The new expected failure of a health check times one second on real processes, so a busy machine could fail it without its bug. |
| `73d10889` | A simulated node stays in doubt while it lags in a host that is moving to it, and another of that host's nodes is down. A seed had failed. | **Sound, but fewer faults.** The simulator had spoilt a second disk before the first was rebuilt, and the host rightly waited. The longer doubt also lengthens the operator's excuses. No story keeps the case. |
| `f7691204` | The need for `FreezesStopDelays` is shown by a longer freeze and a slower renewal. | **As strict.** The old case must still pass. A second mechanism now covers it too, so it cannot fail without that one rule. |
| `cd93d86b` | The set-up of the tests of `tessel jobs` keeps its second claim and fails its third, where it did the reverse. | **As strict.** Groups now take turns, so the same jobs end in the same states. |
| `ebf62ab0`, `cd93d86b`, `c088e42b`, `ab3e31e7` | Expected failures of a delay's priority, of turns, of a hangup and of nameless copies became plain tests. | **As strict, or stricter.** Two now assert the exact result. |
| `9c14eef9` | The last three expected failures of seeds became plain tests. | **Stricter.** They have the same seeds, options and checks, and each cause has a story that fails without its rule. |
| `93d66d68` | The simulator's operator also accepts a loss for one doubtful folder, if an override has been given and another voter has no log. Seed 2327 of `--pairs --twins` had failed. | **Looser, and wider than its case.** The wait is right: a third folder was lost 0.35 s after an accepted loss, while two nodes alone had the newest commits and the other had no log. The checks for lost commits are unchanged. But that log was sound. Rule 3 of `lost_terms.rs` discarded it on suspicion, because a snapshot came from beyond its end, and without that the host would have mended itself. The excuse also asks for no discard: any earlier override in any host will do, and any blank voter. No story keeps the case. |
| `b6bc2452` | Five stories of wakeups are timed in format 0.4 too, the wakeup behind a large answer has three rounds of one second again, and the old case of saved turns is back. | **Stricter.** The stories keep their limits, and their rules must still fail in format 0.3. The case of saved turns is an expected failure, so it shows the loss of that behaviour and does not mend it. |
| `e0214fc4` | The test of a set of a nameless copy shares its set-up with a new expected failure, and compares the copies' values without their ids. | **As strict.** Both copies must still be there, and have the old value. |
| `b16afb36` | The test of a follower that mends a broken folder takes a base every 90 KiB in place of 50. | **Stricter.** The follower's own saves had reached the old size, so it passed without its fix. Its write of 100,000 bytes still exceeds the new one. |
| `304d7af1` | The excuse for a discarded log also asks that the blank voter's term has leapt. | **Stricter than `93d66d68`.** It now holds only in a host that has been recovered, and the voter of seed 2327 has such a term. It still asks for no discard, and a leapt term lasts. |
| `6878488c` | The tests that a listed key finds its entry became expected failures in Python and Java, with one case each. Python had seven, and its test of two entries with equal keys is gone. | **Looser, because the fix was undone.** It could lose an entry, and new tests show that it no longer does. The bug is open again. Those tests' cases of UUIDs, decimals, times, and ordered and spread maps have no expected failure, nor has a listed key that reaches another entry. |
| `ca2a2441` | The test of a first machine that grew under release 0.3 expects the refusal before finalising too. | **Stricter in refusals.** It also checks their words and the mark. The two starts that must succeed are now tried before finalising, and no longer after. |

## Tests of rewrites that changed for 0.5

| change | what changed | verdict |
| --- | --- | --- |
| `6f91e479` | An insert was allowed 30 allocations in place of 28, once writes were read back. | **Undone.** A cell with one entry is now encoded and read back without a list on the heap, and the limit is 28 again. |
| `6f91e479` | The round trip of `get` and `set` lost its case of a repeated key. | **Right.** No write may store such a map now, so the set-up is refused. |
| `fcdc482c` | The test that a write decodes nothing expects one decoding. | **Right.** That decoding is of the new value, and finds no unknown field. It refuses a write that its own type could not read, such as an address in a tagged enum or a field that is written under another name than it is read by. Nothing else can see those, since `serde` keeps the two halves of a type apart. The test still fails if a write decodes what the attempt has read, which is what it was for. |
| [the rule for types](lossy-types.md) | Tests that a new record, another variant or an equal record may be written after a loss now expect a refusal, or are gone. So are the tests of Go's remembered forms. | **Stricter in refusals, on purpose.** Tests that a field cannot be dropped now store in a later transaction, or start from a process with no loss. |

## Tests and checks that changed for 0.5

This is a model's reading of the changes from `3eb9b55d` to `5f39d9f3`. It wrote none of them, and ran nothing. The last two rows are older changes that the tables above had missed.

| change | what changed | verdict |
| --- | --- | --- |
| `650c361e` | `a_recovery_finds_the_replica_that_a_lost_machine_brought_in` went, with `LostMajorityAsksAllVisited`. | **A lost proof.** That rule applied to any layout, and two disks can still be lost during a move. A recovery used to wait for the move's target, which may alone have a confirmed write. The two process tests of a repair have only finished moves. **Since mended:** the story, ported to three machines, lost a confirmed write. The rule is back, and the story needs it. |
| `a4cab4cd` | The Python test of two clean stops waits for the first node to exit, where it signalled both at once. It allows 30 s in place of 50. | **Looser in timing, with no reason given.** `192e4e1f` had removed that wait, because a slow exit hid the bug. With both at once the wrong node may be logged out, but a short gap would do. Only the simulator now has stops that overlap beside a node that stays down. **Since mended:** a second case signals the two nodes 50 ms apart, and passes. |
| `36c0246e` | A commit may again have several timestamps after a failover, unless it submits a job. | **Right in kind, but too wide.** Such votes are unlogged on purpose, and the commit must still fit in at its lowest timestamp. But `check_places` sees only new submits of the load of jobs. A failure or a reschedule also places a job, and is excused. No test shows that `check_places` can fail, and the order of claims is still judged only in groups. |
| `c235f291`, `fe5944eb` | A wakeup is excused if a copy of its variable was dropped. The deletion of a disposable copy no longer counts as reclaiming. | **Right after an override, but neither asks for one.** A collector that freed a live copy would now pass both checks. **Since mended:** both checks excuse a dropped copy only in a run that has had an override. An upgrade needs no excuse here, since the copies that it replaces are not disposable. |
| `83c770bb` | The tests of mixed releases lost `test_a_consumer_of_a_copied_variable_can_go_back_to_the_last_release`. | **A lost proof.** It was a passing test, and copies have just changed. The new test of the feed follows only a plain variable. The others that went were of 0.3. **Since mended:** the test is back, and runs at each stage of an upgrade from 0.4. |
| `18643c70` | Three tests of restores give `--trust-clocks`. | **Sound in two,** whose follower is away. In `each_moment_restores_whole_though_the_follower_and_a_node_are_killed_and_a_host_joins` it runs at every moment, so a needless refusal after a join or a kill would pass. |
| `bcc0a26b` | A result's variables last as long as its outcome. The story lost its failover, and the Python test takes from a bag or a work queue in place of a queue. | **Stricter in safety, with a small gap.** The promises now say that a failover restarts the time, but no story bounds that. **Since mended:** the story has cases with a failover, after which the variable must go within the same time. |
| `23ecd549`, `d92e9e78`, `a4cab4cd` | A pair that has stopped cleanly waits for its third node, in the stories, the process tests and `stop_both_beside_dead`. The retired folder's node is killed, and no longer stopped. | **Looser in availability, on purpose.** The manual lists the wait, and a story asserts it. The kill keeps that test on its subject. The list of promises rewrote O4 and O30 in place, though its preface says that no row is loosened. Its row 50 admits both. |
| `5b6347ec` | The story of a survivor that is catching up holds only its appends. | **As strict.** It waits for the same state, and asserts the same. |
| `064730c3` | The simulator clones a stopped node only if its disk is not in doubt. A seed had failed. | **Still more faults than 0.4,** which cloned no stopped node. It fits the rule that an original which has yet to take part may outbid its replacement. No story or note keeps that seed. |
| `36c0246e` | The stories of order moved to `job_order.rs`, and `GroupsAwaitDecisions` lost its switch. The story of two timestamps switches `VotesAreLogged` off, in place of using format 0.3. | **As strict, or stricter.** Two expected failures now pass, and each rule has a story that fails without it. A group still takes one undecided job at a time, which [no story needs](order-of-jobs.md#groups). |
| `650c361e` | The other tests of witnesses, of growth and of two machines went. Simulated clusters of one or two nodes are on one machine. `every_replica_moves_under_load` starts with three replicas. `five.rs` and `blanks.rs` lost their shared machines. | **Sound.** Those set-ups are refused, and the refusals are tested. The operator and the time limits each lost an excuse, and every configuration is now checked for two votes on a machine. |
| `650c361e`, `5a273f0f` | The stories of a lost machine became `lost_majority.rs`, on three machines. | **As strict.** Each rule must still be shown to be needed. The extra overrides keep the lost terms above the gap that a recovery now leaves. |
| `3cfcba99` | The simulator's consumer hardly rests while it has more to read. | **Stricter overall.** Its pages are smaller, it also lags and saves seldom, and the checks are the same. |
| `refused_takes.rs`, `large.rs` | A switch forces the paths that formats 0.2 and 0.3 had forced. | **As strict.** The limits are the same, and each rule must still fail. |
| `37fb9602` | The new command's `upgrade status` may have more fields than the old one's. | **Sound.** Every old field must still agree. |
| `b652f885` | `test_late_work.py` expects the body to commit, and the late use to fail. Four Rust tests of unknown fields went. | **Right by the new rules.** The first asserts the exact state. Writes that the others allowed are now refused, and the generated test gained later transactions, floats and nil. |
| `0c4fdeb0` | Five replicas need an override after a power cut with one machine away. | **Right.** Two of the four disks may have gone back, and `nor_one_if_another_of_the_four_has_restarted_too` shows the loss. The story asserts the wait, the manual lists it, and another story keeps the case that mends itself. |
| `3e7cb0bc` | A folder that is taken back beside a doubtful one sets `has_lost_two`, which is never cleared. | **Right in kind, but too wide.** Neither folder can prove that it is current, and a lost commit still fails the run. But the doubtful folder need share no host, and the excuse outlasts both. It should end once no folder is in doubt. **Since mended:** it now does. |
| `dd8fcb5a`, `91f66462` | After a kill at a hot bin, any two of seeds 0 to 3 must regain their rate, where seeds 0 and 3 had to. | **Looser,** by two readings. The old seeds had been chosen because they passed, and seed 3 now meets the open bug that the expected failure beside it shows. **Since mended:** all four must, and so must the seven of sixty that showed [that bug](bugs/rate-stays-low-at-a-hot-bin.md#the-seeds-that-still-stayed-low). |
| `b1495f1f` | `RepeatsFollowRoundTrips` is shown to be needed only in format 0.4, and within 20 s in place of 30. | **A weaker proof,** since format 0.5 recovers without that rule. The rule can go with that format. |
| `cb04b3cb` | The expected failure of a backlog of slow reruns came to 1.9 s, under its limit of 2. It now also fails if the backlog doubles a call's wait. | **Stricter,** so that the open bug keeps its expected failure. |
| `0b9eaf10` | The story of logged votes shows that rule's need only while jobs do not wait for exposed submits. | **As strict,** by a second reading. Either rule now keeps that order. |

## Checks that changed with tempos, read-ahead and boxed records

This is a model's reading of the named changes. It wrote none of them, and did not run these tests.

| change | what changed | verdict |
| --- | --- | --- |
| `1affa4f5` | A commit may allocate 15 and 29 times, where it might 12 and 22. | **Looser, for a real cost that was chosen.** The gateway boxes its rounds, its admission entries and its open requests. The counts are [recorded](counting-instructions.md) as 14.4 and 28.7, so one more allocation still fails either test. The boxes' own gain was not measured apart from that of smaller messages. |
| `e4cb3570` | Two stories in `locks.rs` make their slow round trips by reads, and no longer by pops. | **As strict.** Pops are now fetched ahead, so they would make few round trips. The counts and the limit of 4.5 s are the same, and the first story must still fail without its rule. Neither now bounds the wait behind a body that keeps popping. |
| `b618a860` | `wide_requests_that_arrive_together_are_served_in_turns_of_their_own` holds back the confirmations while it counts. | **Narrower, and sound.** The four wide reads still arrive together, the bound on a turn is the same, and all calls must end. Wide confirmations are no longer counted, though the story never made them arrive together. |
| `03fd4ce1` | `cut_proves_lead` reads once before its faults, to end the host's rest. | **As strict for its rule,** which it must still need. No story now has a cut at a deposed leader that was resting. |
| `dc4e238d` | The test of 40 idle messages a second runs only in format 0.4. | **Stricter.** The bounds are the same there. In 0.5 another test requires exactly 160 messages in 18 s. |
| `f64d2198` | `timers_need_targets` adopts a handle on the missing queue. | **As strict.** A bare reference to a missing variable is now refused sooner, which would hide the rule. The story must still pass with the rule and fail without it. |
| `dfed55a8` | The expected failure of a program's own decimal type, in a transparent wrapper, now asserts that `1.10` and `1.1` are two keys. | **A bug that became a limit, and was not fixed.** Nothing tells such a type from text, and [the manual](../docs/values.md#keys) states the limit and the way round. A program that ignores that still gets two entries for equal decimals, with no error. |

## A last reading for 0.5

A model that wrote none of these changes listed every fault test that has gone since `3eb9b55d`. It also read the lines that the simulator, torture, the outside checks and the process tests
lost from `5f39d9f3` to `0baedef0`. A review of 0.4 had named all but the last four rows here. The tables above cover the rest.

| change | verdict |
| --- | --- |
| `6f91e479`, allocations and a repeated key | **Strict again.** The limit is 28. No write can store a repeated key, so that case has no set-up. |
| `fcdc482c`, one decoding | **Right.** The count is exactly one, and starts after the read, so a second look at what was read still fails. |
| `0c4fdeb0`, five replicas | **Right.** The story asserts whom the replicas wait for, and that the override loses nothing with any one disk. |
| `3e7cb0bc`, `has_lost_two` | **Narrowed.** It ends once no folder is in doubt. Until then it still covers every host, and excuses only a wait. |
| `93936f73`, a timer starts whenever its commit is applied | **Now bounded,** by this reader. It starts at the latest after one calm second since its outcome was known. |
| `49c1adf6`, one misled host excused every early expiry for ever | **Now narrowed,** by this reader. The clocks must have misled the record's own host, during that expiry. For a map that can be spread, any host still counts. Both changes passed 6,000 seeds of `--timers` in six mixes, and no test shows that either catches more. |
| The kernel's assertions | There are 30 in release builds, where 0.4 had 24, in 11,700 lines. Each invariant in the headers of `participant` and `coordinator` has one for at least its main case. |
| `650c361e`, `a_machine_that_joined_during_an_outage_is_still_a_member_after_the_recovery` | **A lost proof.** It went with clusters of two machines, but any directory can lose its newest map by an override. **Mended:** `a_node_whose_join_the_directory_has_lost_is_still_a_member` fails unless the controller stores that map again. |
| `04403637`, the check of backups skips the override mark | **Sound.** No transaction writes that cell, so the model cannot know it. |
| `7e2134c4`, the feed's story of an override restarts a node first | **As strict.** An override does nothing to a replica that is not waiting, and the story now asserts that the restart alone keeps the consumer. |
| `3db0ecb1`, `GatewaysShareTheLeastWindow` | **A slightly weaker proof.** Any of eleven seeds may show that the rule is needed, where seed 0 had to. All eleven must pass with it. |
| `e14a5a04`, two tests of leases ask for their locks in a later read | **As strict.** A first read now keeps no lock while it waits, so it could not set up the case. The assertions are the same. Another model read this row and the next. |
| `e14a5a04`, a reader of one host is expected to lock after six losses, and not one | **As strict, for a new rule.** Each of the six reruns is asserted, and a call's attempts are still bounded. |

## The changes for speed in 0.6

A model that wrote none of them read every line that tests lost from `7f84d3fe` to `b1398eb6`.

| change | verdict |
| --- | --- |
| `3cf2e075`, machines that stutter alike | **Loosened after it failed.** Random stalls became a fixed cycle. The random story is back, as an expected failure. |
| A leader's stalls of 40 ms, beside followers' of 2 ms, had to move no lead. The followers' are now 14 ms. | **The old case asserted the bug.** Another test now requires that it moves the lead. |
| A disk that was slow in every other second had to move no lead. Its rests are now 3 s. | The same. |
| The simulator counts the sleep before a stall, up to 50 ms. | **More generous than the driver,** which sleeps for at most 15 ms after one. It may flatter the stories of three seconds. Real nodes took 2.4 to 2.8 s. |
| The check of trees accepts a reader that saw the empty first state. | **Sound.** That state is legal, and stale reads are still caught. |
| A Go test's second struct has another name for its field. | **It follows a declared change:** structs of one shape now share a loss. |
| A commit that places a job may have two timestamps, if the same call cancels that job. | **The check was wrong.** Seed 295 of `--timers` put a job off and cancelled it, so its only write deleted the record, and no place rested on its timestamp. |
| So may a commit whose reschedule of a job writes nothing. | **The check was wrong.** Seed 406 of `--timers --random-scheduler` made a ready job due at once, and its part for the queue had no write. That test now lists every seed that fails, since the first had hidden this one. A second reader expects false alarms still where such a reschedule shares its commit with the cancel of another job. |
| A snapshot may be lost as a node is removed from the map, and not only as its process ends. | **The check was wrong.** In seed 217 of `--grow --deferred --kinds --snapshots`, a drained node had the image, and was removed 0.75 ms before the read. The manual says that a snapshot is then lost. |
| The check for a spinning node counts the steps of a lowered allowance as progress, up to one shipped allowance between two inputs. | **The check was wrong for such seeds.** In seed 421 of `--trees`, a node took one step in each of over 100 turns, just after a failover. Seeds with the shipped allowance are checked as before. |
