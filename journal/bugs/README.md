# Bugs, and what found them

Every bug that got as far as running code, by what found it. Holes that were found on paper are in the entry for
each design. P1 to P6 are [the promises](../../docs/promises.md). Each is fixed unless it says otherwise.

In the tables, most were a late answer or something left behind. The few that could have given a wrong answer or lost data are
marked **(safety)**. Most of those were found by reading; the worst took the simulator 140,000 seeds. Many of the bugs that
have a file of their own could do such harm too, though few of them are marked.

## One file for each bug

[The smaller open bugs](smaller-open-bugs.md) are listed together. So are [the seeds that fail in 0.5](seeds-that-fail-in-0.5.md).

Each file says how its bug showed, what caused it, how it was fixed, what the fix cost, and which test shows it.

Together the fixes cost 3 to 5% of the rate of commits with 256 workers, and [11% with 2,400](../figures-of-0.2.md). These are the medians and ranges of three alternating runs of
`tessel bench dispatch --nodes 8 --workers 256 --bins 3000000 --seconds 20`, in release builds on one idle machine of 32 cores:

| commit | commits a second | p99, ms |
| --- | --- | --- |
| `4bc972f`, before the fixes | 82,926 (82,121 to 87,426) | 8.2 (7.7 to 8.3) |
| `7f1ac9f` | 78,846 (78,061 to 79,701) | 8.6 (8.4 to 8.8) |

The earlier fixes, up to `161ed3c`, cost nothing measurable: 83,490 against 81,816 in the same comparison. Which of the later ones
cost the time was not traced. `058fd54`, which also has most of [the fix for a backlog after an outage](backlog-gets-past-admission.md),
was compared on a machine that had other work, and the difference was lost in the noise: 67,295
(64,151 to 72,684) against 62,321 (61,630 to 74,615), with a p99 of 10.4 ms against 12.1. `e1c91cd` was compared on an idle
machine again, and was 3.5% slower: 77,907 (77,606 to 77,957) against 80,757 (80,530 to 82,639), with a p99 of 8.6 ms against 8.4.
`6548f14`, which has every fix, was 3.6% slower on a noisier machine: 73,736 (69,648 to 81,128) against 76,492 (74,057 to 80,008).

### Found in 0.5, and in the fixes of 0.6

- [An alteration lost confirmed writes, or left an index wrong for good](alteration-loses-writes.md).
- [The archive example lost orders, and stopped at some](archive-example-lost-orders.md).
- [`restore --check` passed a damaged base, and failed a sound folder](check-passed-a-damaged-base.md).
- [A forked child's first call ignored its limit](childs-first-call-ignored-its-limit.md).
- [A claim took a job that its transaction had only looked up](claim-took-a-job-that-it-had-looked-up.md).
- [The commands counted on replicas that could not acknowledge](commands-counted-on-unfit-replicas.md).
- [A waiting consumer starves beside deferred takes](consumer-starves-beside-deferred-takes.md). **Open.**
- [A type's own code lost a taken item in Python and Rust](decoder-lost-a-taken-item.md).
- [A type's own code lost a taken item, in Go and Java](decoder-threw-and-lost-an-item.md).
- [The doubt of a take that had just succeeded named no record](doubt-of-a-finished-take.md).
- [A request to drop a copy deleted any variable](dropping-a-copy-deleted-any-variable.md).
- [`alter` and `load` hid what they had applied, or might yet apply](errors-hid-what-alter-and-load-applied.md).
- [A handle that escaped from a body lost its variable](escaped-handle-lost-its-variable.md).
- [A `remove` that failed took effect during an alteration](failed-remove-during-an-alteration.md).
- [A Rust struct with a place for unknown fields accepted a misspelt index](flattened-struct-hid-a-misspelt-index.md).
- [A new index sorted a text field as a number](former-decimal-sorted-as-a-number.md).
- [The guard against rewrites let some losses through, and refused some sound writes](gaps-in-the-comparison.md).
- [Rewrites in Go and Java changed what the program had not touched](go-and-java-rewrites-changed-values.md).
- [A Go struct dropped newer fields when it was converted or taken out of another](go-conversion-dropped-fields.md).
- [Go could not read a taken item with no type](go-could-not-read-a-taken-item.md).
- [Go's `Decode` kept fields of the previous item](go-decode-kept-the-previous-item.md).
- [A handle that no host had given kept nothing](handles-that-no-host-gave.md).
- [An index missed the records that were read with a default](index-missed-defaulted-records.md).
- [A Java variable's first value lost its class, and a set its order](java-first-value-lost-its-class.md).
- [Java's `insertMany` stored values under other keys](java-insert-many-mixed-up-a-concurrent-map.md).
- [One commit's jobs were split by a later commit's](jobs-split-by-a-later-commit.md).
- [Keys behind an interface were refused](keys-behind-an-interface-were-refused.md).
- [Parked calls woke late, or not at all, after one cut](late-wakeups-in-splits.md).
- [A lead stayed on a slow machine](lead-stays-on-a-slow-machine.md).
- [A long turn deposed the leader, and the next leader repeated it](long-turns-deposed-leaders.md).
- [The loss of a machine swallowed the news of new leaders](lost-machine-swallowed-gossip.md).
- [A correct call failed for good, by a layout that its worker remembered](misuse-by-a-remembered-layout.md).
- [Workers with many parks or handles woke late when their node was lost](movers-wake-late.md).
- [A field that was declared a number sorted as text in a later index](number-declaration-was-dropped.md).
- [An alteration by release 0.5 erased the required fields](old-alter-erased-required-fields.md).
- [The bugs of 0.5 that are still open](open-bugs-of-0.5.md).
- [An override in the middle of an upgrade freed a live worker's variable](override-beside-the-last-release.md).
- [After an override, a host stopped listing a live worker's sponsors](override-delisted-sponsors.md).
- [An override freed a variable under a live worker's handle](override-freed-a-held-variable.md).
- [An override in a split left a copied variable with two values](override-in-a-split.md).
- [An override enrols a worker that has said goodbye](override-revives-an-ended-worker.md).
- [A test of a pair raced the end of a stop mark](pair-test-raced-a-stop-mark.md).
- [Python's guard of unknown fields failed open](python-guard-failed-open.md).
- [A Python set dropped a stored repeat as it gained an item](python-set-dropped-a-repeat.md).
- [Python stored a record that was a key as a list](python-tuple-key-spoiled-a-record.md).
- [A read failed because its value could not be encoded](read-failed-in-an-encoder.md).
- [A reader's goodbye is lost at a node of 0.5](readers-goodbye-lost-at-an-old-node.md).
- [A reader's live handle led nowhere](readers-handle-kept-nothing.md).
- [A rebooted node retired its own folder](rebooted-node-retired-its-own-folder.md).
- [A set of records in another order was a false loss](reordered-set-was-a-false-loss.md).
- [A replica that was seconds behind counted as fit](replica-behind-on-a-narrow-link.md).
- [A restore from a dump or a followed folder left out empty hosts](restore-drops-empty-hosts.md).
- [A result that was delivered after a close held nothing](result-delivered-after-a-close.md).
- [Rust and Python changed values in ways that no detector knew](rewrites-that-no-detector-knew.md).
- [A Rust newtype or flattened struct escaped the guard](rust-parts-escaped-the-guard.md).
- [`save_in` took a position that the cluster had not given](save-in-took-any-position.md).
- [`tessel set` overwrote a channel's link](set-overwrote-a-channels-link.md).
- [`tessel set` of a reference overwrote the variable that an entry referred to](set-overwrote-a-referred-variable.md).
- [`tessel set` turned a time to live into a date](set-turned-a-delay-into-a-date.md).
- [An index on a status cuts the rate of writes by 5 to 20 times](status-index-collapses.md). **Open.**
- [A sum passed the range of its declared type](sum-passed-its-declared-type.md).
- [`TooLarge` came from a value that was never committed](too-large-from-a-lost-write.md).
- [TypeScript forgot which numbers were floats](typescript-forgot-whole-floats.md).
- [The test of an upgrade starved its nodes](upgrade-test-starved-its-nodes.md).
- [`tessel watch` missed a path that was replaced and put back](watch-missed-a-path-that-came-back.md).
- [A worker with parks on both sides of a split starved its own calls](worker-flaps-across-a-split.md).
- [Replacing every machine stranded the workers](workers-stranded-by-replaced-machines.md).
- [A write behind an interface lost its class](write-behind-an-interface-lost-its-class.md).

### Replicas and moving nodes

- [A pair took a retired folder back](pair-takes-a-retired-folder-back.md).
- [A host resumed by itself after losing most of its folders](lost-majority-resumes-unasked.md).
- [The separate nodes of a first machine served from an old disk](first-machine-on-an-old-disk.md).
- [A blank voter elected a retired folder](blank-voter-elects-a-retired-folder.md).
- [One lost disk needed an operator, beside a follower that never had a log](needless-wait-beside-a-newcomer.md).
- [A replica that needed an operator said that it was catching up](status-hides-a-wait-for-an-operator.md).
- [A replica that had its leader's whole log never counted as caught up](follower-never-counts-as-caught-up.md).
- [Restarts waited for a member that should have been logged out](restart-waits-for-a-dead-member.md).
- [A new host waited for a seed that had been removed](new-host-waits-for-a-removed-seed.md).
- [An emptied witness vouched for an old disk, which then wiped the majority](emptied-witness-vouches.md).
- [An emptied second machine is rebuilt from the first one's old disk](emptied-joiner-follows-an-old-disk.md).
- [An emptied joiner leads its host on an old configuration](emptied-joiner-leads-an-old-configuration.md).
- [A host that had lost one disk asked for a loss to be accepted](move-to-a-folder-being-rebuilt.md). **Open** in part.
- [The simulator took a blank voter for rebuilt](simulator-missed-a-vote.md).
- [`remove --gone` was refused during an election](remove-gone-refused-in-an-election.md).
- [An old disk served once its only witness had been removed](only-witness-is-removed.md).
- [A stop of `tessel up` looked like a crash](stop-of-up-looked-like-a-crash.md).
- [A slow replica was kept while it received a snapshot](slow-snapshot-was-excused.md).
- [A folder from after `remove --gone` asked no witness](old-folder-from-after-remove-gone.md).
- [One of two machines confirmed a read by itself](one-machine-confirms-a-read.md).
- [A clone with the same network addresses passed for a reboot](clone-with-the-same-network-card.md).
- [Two old disks and a silent node lost a commit among five replicas](two-old-disks-among-five.md).
- [A rebuilt program stopped being permanent](rebuilt-program-is-not-permanent.md).
- [A moved program kept its old machine's name](moved-program-keeps-its-machine.md).
- [A replica was ignored after a crash before its map was saved](replica-ignored-after-a-crash.md).
- [Two processes counted as one node](two-processes-as-one-node.md).
- [An override let two majorities serve](override-makes-two-majorities.md).
- [Old machines evicted their replacements](old-machines-evict-replacements.md).
- [A clone, a reboot and a move were each believed on too little evidence](folder-believed-without-proof.md).
- [A paused original answered for its copy](original-answers-for-its-copy.md).
- [A paused original handed back a stop note that was out of date](spent-stop-note.md).
- [A copy of a host's only replica served beside its original](copy-of-an-only-replica.md).
- [A once-lone replica could lead alone with an old disk](lone-replica-misses-an-order.md).
- [An old folder at a new address was locked out](old-folder-at-a-new-address.md).
- [An old folder of a whole `--nodes` machine served old data](old-folder-of-a-whole-machine.md).
- [A restarted original stopped the node that had moved](original-stops-the-moved-node.md).
- [The directory waited for a node that had been removed](directory-waits-for-a-removed-node.md).
- [A node was superseded by its own dead run](superseded-by-a-dead-run.md).
- [A copy of a whole `--nodes` machine served beside its original](copy-of-a-whole-machine.md).
- [Removing a node could put two replicas on its machine](two-replicas-on-a-leavers-machine.md).
- [A mounted snapshot of a lone node's disk passed for the disk itself](mounted-snapshot.md).
- [A newcomer made a majority with a superseded process](newcomer-and-original.md).
- [A host that had moved took a superseded process back](moved-host-forgot-a-replacement.md).
- [A torn batch came back after a second power cut](torn-batch-comes-back.md), which failed a test now and then.
- [An older manifest silently shortened the log](older-manifest-shortens-the-log.md).

### Full disks and memory

- [Rewrites outran snapshots, and filled every disk](rewrites-outrun-snapshots.md).
- [A full host went on growing](growth-was-estimated.md).
- [Nodes used three times their memory limit](memory-limit-was-passed.md).
- [A burst of large reads took a node past its memory limit](answers-pass-the-memory-limit.md).
- [A repair or a drain overfilled the node that took the replica](moves-overfill-nodes.md).
- [An unread dump took a node past its memory limit](unread-dump-keeps-memory.md).
- [A restore ignored the memory limit](restore-ignores-memory-limit.md).
- [A full host refused a priority for a delayed job](priority-counted-as-growth.md).
- [One full disk refused growth for a majority with room](one-full-disk-refuses-growth.md).
- [A full host refused removals from an ordered map](full-host-refuses-removals.md).
- [A full host stopped a continuous backup](full-host-stops-continuous-backup.md).
- [A shortage of memory outlasted the deletion of half the data](scattered-deletions-free-no-memory.md).
- [A consumer cannot store its result on another short host](result-on-another-short-host.md).

### Handles

- [Closing a connection during a call deleted its handles' variables](close-during-a-call.md).
- [A handle that was derived after `close` held nothing](handle-derived-after-close.md).
- [A variable made on a second connection was deleted when the first went silent](second-connection-horizon.md).
- [An unpickled handle was never reported if a parked call had read the same reference](pickle-behind-a-parked-call.md).
- [A handle that came in a pickle kept nothing at first](unpickled-handle-keeps-nothing.md)
- [A daemon could not connect, in a build that is never shipped](daemon-closes-tokios-pipe.md).
- [A pool's result was reclaimed on its way](pickle-in-transit.md).
- [Python said goodbye before its other exit hooks had run](exit-hook-before-join.md).
- [A forked child released its parent's connection to another cluster](fork-releases-another-cluster.md).
- [An operation that was awaited late had lost its handle's variable](pending-export.md).
- [Cloning a value turned its handles into plain data](clone-drops-a-handle.md).
- [A folder that moved between containers could prove a live worker gone](moved-folder-proves-a-worker-gone.md).
- [Closing a Python connection beside a timed call panicked](close-beside-a-timed-call.md).
- [A program that exits on a machine with no node can leak what it held](exit-without-goodbye.md). Fixed except in Go. **Open.**
- [Saying goodbye at exit could abort the program](goodbye-aborts.md).
- [A handle that was sent to another process before its variable was committed did not keep it](handle-sent-before-its-commit.md).
- [A timer that fired before its queue existed dropped its item](timer-fires-before-its-target.md). **(safety)**
- [A read of a missing array did not conflict with the array's creation](read-of-a-missing-array.md). **(safety)**
- [A call was applied twice after `tessel gone`](call-applied-twice-after-gone.md). **(safety)**
- [Dead letters were deleted if their host heard of the handle on them too late](dead-letters-adopted-late.md).

### Transactions in the clients

- [A first attempt ran past a push onto a full queue](presumed-room.md).
- [A worker kept a copied variable's lost value after an override](copied-value-outlived-an-override.md) **(safety)**
- [A worker kept reading a copy that an override had lost](copy-lost-by-an-override.md).
- [Writing a lost value again did not reach a running worker](lost-value-written-again.md).
- [A copy that its root had forgotten was still read](copy-forgotten-by-its-root.md).
- [A timeout around `gather` hid an applied take](timeout-hides-a-deferred-take.md).
- [A timeout around `gather` hid a commit whose actions were running](timeout-hides-a-commit-with-actions.md).
- [A timeout of asyncio or gevent was lost with a retry](cancellation-lost-with-a-retry.md).
- [Only Python could resolve a call that was interrupted after its commit](doubt-only-python-resolves.md).
- [`insert_many` of an iterator stored nothing after a conflict](iterator-used-up-by-an-attempt.md).
- [A feed that was shared or interrupted skipped transactions](shared-feed-skips-transactions.md).
- [A call that left a batch had seen a later commit without an earlier one](attempt-saw-commits-out-of-order.md).
- [Two calls of `modify` in one body committed one change](concurrent-modify.md).
- [`resolve_with_results` left out a taken item](results-in-two-places.md).
- [The handle in a Rust `Later` kept nothing after its connection had gone](later-keeps-nothing.md).
- [Gathered calls of `modify` committed one change in asyncio](put-off-write-is-missed.md).
- [`modify` lost a deferred addition that ran beside it](modify-beside-add-later.md).
- [TypeScript's `insertMany` stored nothing in a rerun](typescript-iterator-used-up.md).
- [A body that read a feed lost transactions when it reran](feed-used-in-a-body.md).
- [What an attempt had only assumed reached its caller](assumption-reaches-the-caller.md).
- [`resolve` of an applied commit failed with errors that mean "not applied"](resolve-says-not-applied.md).
- [Threads that shared a Python snapshot took each other's retries](snapshot-threads-share-a-retry.md).
- [A feed's `save` raised `Timeout`, and was applied](feed-save-hides-its-commit.md).
- [A joined operation believed the write of a branch that was never kept](tangled-branch-misses-a-look.md).
- [A delay did not wake a call that waited to store a result](delay-before-a-deferred-store.md).
- [A forked child hung in its first call](forked-child-inherits-a-lock.md).
- [A listing that was gathered with a write failed with a false `Misuse`](false-misuse-beside-a-write.md).
- [A slow task of an abandoned branch failed its call in asyncio](abandoned-task-holds-tx.md).
- [A read of a copied variable needed the host of its maker](copied-read-needs-the-root.md).
- [A C call with a token of 2^63 or more could not end](large-token.md).
- [Python's `close` returned while its own node still ran](close-leaves-the-node.md).
- [Java's `Feed.close` did nothing on an interrupted thread](java-feed-stays-open.md).
- [Tasks and joined futures in a Rust body lost writes, or kept undone ones](tasks-in-a-rust-body.md).
- [One Python thread's abandoned branch undid another's writes](threads-in-a-python-body.md).
- [An operation was refused, and the rest of the body committed](swallowed-refusals.md).
- [A forgotten `await` committed half a transfer](forgotten-await.md).
- [A coroutine that is stored out of sight and never awaited goes unnoticed](stored-coroutine.md). Ended by [one rule](../python-holders.md).
- [A signal raised a plain exception, though the commit had applied](signal-hides-commit.md).
- [A worker's loop swallowed the signal that should have stopped it](swallowed-exit.md).
- [Cancelling an after-commit action hid the commit](cancelled-action.md).
- [asyncio's timeouts hid a commit](asyncio-timeouts.md).
- [A cancelled `gather` hides the doubt of a call in it](gather-hides-doubt.md).
- [anyio hid the doubt of a call that it had cancelled](anyio-hides-doubt.md). Fixed for anyio 4. Version 3 is refused.
- [Another package could undo the hiding of a stopped helper's rejection](emit-replaced.md).
- [A body commits without the work of a thread that it did not wait for](late-thread.md). Fixed [in Python](../python-holders.md), and in part in Java and TypeScript. The rest is now a stated limit.
- [The wait for late work slowed, cancelled and hung correct bodies](wait-harms-correct-bodies.md).
- [Go refused a change that wrote a variable which another goroutine was modifying](go-refuses-a-nested-write.md).
- [Many goroutines that modified one variable took quadratic time](go-writers-wake-each-other.md).
- [An integer was rounded when it was read as a float](integer-rounded-to-a-float.md)
- [A pydantic dataclass read a field with an alias as its default](aliased-field-read-as-its-default.md).
- [Pydantic read one field's value as another's](alias-finds-another-field.md).
- [An invalid pydantic dataclass raised pydantic's error](invalid-dataclass-is-not-a-wrong-type.md).
- [A part of a pydantic model skips the validator that undoes its serializer](part-skips-its-validator.md). **Partly open.**
- [A pydantic `Iterable` was stored as empty](iterable-stored-as-empty.md).
- [A dataclass with pydantic's `JsonValue` was refused](json-value-refused.md).
- [A serializer made a value another member of its union](serializer-changes-the-member.md). Ended by [reading each write back](../python-values.md).
- [With `use_enum_values`, a dataclass's serializer is not undone beside an enum](serializer-beside-an-unreplaced-enum.md). Ended by [reading each write back](../python-values.md).
- [Pydantic's `use_enum_values` stored an enum as the name of another member](enum-value-read-as-a-name.md). Ended by [reading each write back](../python-values.md).
- [A pydantic model with a link to its parent could not be written](excluded-parent-recursion.md).
- [A pydantic model dropped the unknown fields of a dataclass](model-drops-fields-of-a-dataclass.md).
- [TypeScript's `modify` wiped a large value](modify-of-a-large-value.md).
- [A task of an earlier attempt left its action in a later one](action-of-an-earlier-attempt.md).
- [A Node.js program could hang at its end](node-js-never-exits.md).
- [Java's `as` could let go of a variable before it held it again](java-as-lets-go-early.md).
- [Go and Java did not read some values as they were written](go-and-java-change-values.md).
- [Python missed threads and callbacks that were plainly given a `tx`](loans-missed.md). Ended by [one rule](../python-holders.md).
- [Python missed work that a callback, a consumer or a `ThreadPool`'s job started with `tx`](loans-handed-on.md). Ended by [one rule](../python-holders.md).
- [A blocking body committed without its async helper](async-helper-in-blocking-body.md).
- [Ctrl-C was lost during a garbage collection](signal-lost-in-collection.md).
- [After a signal, every call on a thread was refused as nested](signal-before-body.md).
- [An error from a signal's handler was dropped with a retry](signal-dropped-with-retry.md).
- [Python crashed after it had dropped a coroutine](note-of-freed-coroutine.md).
- [Memory grew for as long as an asyncio body ran](long-body-leaks.md).
- [A call made as the process exited panicked, or failed obscurely](call-during-exit.md). Fixed in Python. **Open.**
- [An after-commit action's failure looked like a failed body](failed-action.md).
- [An action outlived its abandoned branch, or was dropped from one that stood](action-in-wrong-branch.md).
- [Takes that added up to more than a counter can hold failed as an overflow](huge-take.md).
- [Java and Node.js crashed once the thread that loaded the library had ended](first-thread-exit.md).
- [Java's calls hung while every carrier of virtual threads was taken](busy-carriers.md).
- [An asyncio branch that awaited a read from outside it hung past its timeout](branch-awaits-outside.md).
- [An internal `Retry` ended a Node.js process](retry-ends-node.md).
- [One bad job ended the README's worker](readme-worker.md).
- [An outage ended the README's worker](readme-worker-in-an-outage.md).
- [An operation that no one awaited parked its call](unawaited-retry-parks.md). Fixed.

### Values and commands

- [`tessel set` overwrote a spread array](set-overwrites-a-spread-array.md).
- [Loads and the feed dropped unknown fields](unknown-fields-by-other-routes.md).
- [A load stored a generator's last row under every key](load-of-a-refilled-row.md).
- [A write stored one key twice, and could not be read again](key-stored-twice.md).
- [`write_result` stored a `Some` that read as `None`](result-stored-as-some.md).
- [Unknown fields were dropped after a move](unknown-fields-after-a-move.md).
- [Catching `WrongType` used up an item](wrong-type-uses-an-item.md).
- [Prefixes and tuples missed in an index](bounds-on-an-index.md).
- [Some times, decimals and wide integers sorted wrongly](order-is-not-by-value.md).
- [One key made two entries](one-key-two-entries.md).
- [A wrapped decimal made two entries during an upgrade](wrapped-decimal-during-an-upgrade.md).
- [A changed Java key overwrote the entry that it was listed from](java-changed-key-overwrites.md).
- [A listed time missed the entries that 0.3 had stored under it](listed-time-misses-entries-of-0-3.md).
- [A day as a prefix found only its midnight](day-as-a-prefix.md).
- [A parked Python call kept the iterators of all its attempts](parked-call-keeps-iterators.md).
- [Small changes from 0.3, and the rest of TypeScript's two spellings](small-changes-from-0-3.md).
- [Nil, or another tag, was read as the declared type](nil-read-as-any-type.md).
- [Go rewrote nil as empty](go-rewrites-nil.md).
- [An interruption hid the commit of a feed](feed-interrupted-in-python.md).
- [A feed's position passed a reply on its way](position-passes-a-reply.md).
- [A `resolve` that could not start said that nothing was applied](resolve-refused-before-it-starts.md).
- [Closing a connection lost the item of a deferred take](close-loses-a-deferred-item.md).
- [A rerun went on from an iterator's bad row](rerun-skips-a-bad-row.md).
- [Leaving a feed or a snapshot hid a doubt](block-hides-a-doubt.md).
- [A listed key missed its own entry](listed-key-misses-its-entry.md).
- [An index on a field that its type lacks found nothing](index-on-a-missing-field.md).
- [Go left out a field that a body had cleared](go-drops-a-cleared-field.md), and its scans kept every record.
- [A pickled time lost its nanoseconds](pickle-drops-nanoseconds.md).
- [A counter field outgrew its type](counter-outgrows-its-type.md).
- [Text was taken for a day or a time](text-taken-for-a-time.md).
- [Python's keys and bounds missed what was stored](python-bound-misses-its-field.md).
- [A connection never heard that its cluster was finalised](finalising-is-never-heard.md).
- [A load kept variables whose handles had been closed](load-keeps-closed-handles.md).
- [Rust read values as others](rust-does-not-read-back.md).
- [An index came from another encoding than its record](index-from-another-encoding.md).
- [A worker could remember a drop of an index that a crash then lost](lost-drop-of-an-index.md).
- [Writing back the same `HashMap` woke parked calls](hash-map-wakes-calls.md).
- [A page of records with many counters was too large](page-of-wide-records.md).
- [A restore merged two variables](restore-merges-ids.md): their ids, written by hand, differed only in their hosts.
- [Java read a value as another type](java-infers-a-type.md): a variable took its type from its first value.
- [A union in a pydantic model gave another member](union-inside-a-model.md): a `Cancel` was read as a `Ship`.
- [Python ignored some types](python-ignores-a-type.md): a `Decimal` in a generic dataclass came back as text.
- [Go read another type as zeros](go-reads-zeros.md): it also dropped some embedded fields.
- [Equal keys missed each other](equal-keys-miss.md): each language had its own order for a set, and its own text for an instant.
- [A restore lost keys that were sets of handles](restore-loses-set-keys.md): their order depended on the handles' hosts.
- [The README's first command failed in a new clone](readme-demo-did-not-start.md): it built only one of two programs.
- [A command could take a notice for its answer](command-takes-a-notice-for-its-answer.md): only the library skipped those.
- [A command could wait for ever to send to a paused node](command-sends-for-ever.md): only its reads had a time limit.
- [A command took a signal for a node's silence](command-takes-a-signal-for-silence.md): it did not repeat an interrupted read.
- [Signals could make a command wait for ever](signals-put-off-a-time-limit.md): each began its time limit again.
- [`tessel upgrade finalise` returned before any node knew](finalise-returned-early.md), which failed a check once.
- [`tessel set` changed what `get` printed](set-changes-a-value.md): it could also overwrite the cluster's map.
- [The commands blamed every doubt on the time](doubt-blamed-on-the-time.md): a host may also have forgotten the outcome.
- [`tessel why` called a new variable gone](why-calls-a-new-variable-gone.md): its host had not heard that its creation had committed.
- [`Some(None)` was read back as `None`](some-none-read-as-none.md): both are stored as nil.
- [An older program dropped a record's newer fields](unknown-fields-dropped.md). [One rule](../unknown-fields.md) has replaced its first fix.
- [TypeScript rewrote 2.0 as 2](whole-float-rewritten.md). Fixed, except where no design can tell the two apart.
- [A second connection stored a handle that led nowhere](handle-from-an-abandoned-branch.md)

### Backups, the feed and commands

- [A consumer was lost if a host joined as it subscribed](joiner-never-gave-the-start.md).
- [A feed with a short timeout never gave anything](feed-never-found-its-parts.md).
- [A consumer that ran through finalising still went on from a lost history](reader-through-finalising.md).
- [A restore did not know that the nodes' clocks had differed](folder-never-showed-a-skew.md).
- [A restore blamed a right clock for a follower that was held up](held-up-follower-blames-a-clock.md).
- [Release 0.3 restored changes that it could not hold](old-restore-took-new-changes.md).
- [A continuous backup stalled, and said nothing](follower-stalled-in-silence.md).
- [A program whose node has no port was never finalised](lone-program-never-finalised.md).
- [A restored moment lacked earlier commits](moment-lacks-earlier-commits.md).
- [A base was dated by the follower's clock](base-dated-by-the-follower.md).
- [A consumer went on from a lost history](consumer-from-a-lost-history.md).
- [A continuous backup swapped one dead job for another](replay-swaps-dead-jobs.md).
- [A restore dropped an edited dead job](edited-dead-job-dropped.md).
- [An expiry in a dump spoilt an ordered map](expiry-in-an-ordered-maps-dump.md).
- [Data went to a release that could not hold it](data-too-new-for-its-target.md).
- [Restored leases and delays ended early](restored-spans-end-early.md).
- [`tessel set` destroyed a copied variable](set-destroys-a-root.md).
- [`tessel up` founded an empty cluster beside data](up-beside-data.md).
- [`tessel watch` skipped changes](watch-skips-changes.md).
- [After a spread, the feed gave counts that never existed](feed-skips-its-backlog.md).
- [A continuous backup kept a lost history after finalising](backup-keeps-a-lost-history.md).
- [The feed gave a pointer in place of a count](feed-gives-a-pointer.md).
- [A feed that was opened during a spread stayed silent](feed-opened-in-a-spread.md).
- [A consumer stayed after its opening had failed](refused-consumer-stays.md).
- [A consumer was opened with other variables](consumer-with-other-variables.md).
- [A consumer of a copied variable was lost](consumer-of-a-copy-lost.md).
- [A dormant map was reclaimed under another id](dormant-variable-reclaimed-as-a-var.md).
- [A continuous backup stopped protecting its cluster in three ways](follower-vouches-for-a-broken-folder.md).
- [A stopped backup left a file, and a large one ran out of descriptors](backup-leaves-a-partial-file.md).
- [Python's feed gave a typed map's keys in their stored form](feed-gives-stored-keys.md).
- [A restore recommended a damaged base](restore-names-a-damaged-base.md).
- [A continuous backup that was stopped cleanly lacked commits](stopped-follower-lacks-commits.md).
- [A dump that was cut during a collection could not be restored](dump-during-a-collection.md).
- [After going back to 0.3, a restore ended delays early](stale-reading-after-going-back.md).
- [The continuous backup of 0.3 went on after finalising](old-follower-outlasts-finalising.md).
- [A restore took a base's date for a moment that it had](base-taken-for-a-moment.md).
- [A blank line in a dump reordered dead jobs](blank-line-reorders-dead-jobs.md).
- [A restore ignored the `suffix` on a job's line](suffix-on-a-jobs-line.md).
- [The bare id of an array's first part led nowhere after a spread](bare-id-of-a-forward.md).
- [A dump renamed the jobs of a queue that had only had puts](dump-renames-jobs.md).

### Work queues

- [The longest lease ended at once](longest-lease-ends-at-once.md).
- [A body did not see its own dead letters](body-misses-its-dead-letters.md).
- [A popped dead job came back](popped-dead-job-comes-back.md).
- [The jobs of one commit lost their order](jobs-of-one-commit-lose-their-order.md).
- [Delayed jobs were not listed soonest first](delayed-jobs-out-of-order.md).
- [Jobs got tries past their last](tries-past-the-last.md).
- [A new priority took a job from its timer](new-priority-disarms-a-timer.md).
- [A new priority turned a delay into a date](priority-turns-a-delay-into-a-date.md).
- [Three counts of jobs were wrong](wrong-counts-of-jobs.md).
- [The lease of an unreachable queue never ran out](lease-of-an-unreachable-queue.md).
- [A job that others kept looking up kept its lease](looked-up-job-keeps-its-lease.md).
- [`tessel jobs list` missed some jobs and repeated others](jobs-list-reads-four-states.md).
- [A queue's depth hid a group's backlog](depth-hides-a-groups-backlog.md).
- [The feed missed some changes to jobs](feed-misses-jobs.md).
- [The feed gave jobs other ids](feed-gives-jobs-other-ids.md).
- [Each step of a lease logged its job again, and a dead job was kept twice](extensions-log-their-jobs.md). **Open** for failures in the feed's backlog.
- [A failover reversed two jobs of a strict group](failover-reorders-a-group.md).
- [A leap of another host's clock reordered two jobs](leap-reorders-jobs.md).
- [A restore could reverse two jobs](restore-reverses-jobs.md).
- [A job got a new id when it left its timer](job-leaves-its-timer.md).
- [Some runs of claims take quadratic time](claims-ask-a-question-each.md). **Open.**
- [An overloaded `dispatch --real` failed its checks of bins and jobs](dispatch-calls-waiting-jobs-lost.md).

### Security and hostile callers

- [One of two authorities in `ca.pem` was ignored](authority-dropped-in-silence.md).
- [An empty `TESSEL_TLS` turned the file's TLS off](empty-tls-variable.md)
- [`TESSEL_INSECURE=false` did not override the file](switch-could-not-be-turned-off.md)
- [A worker could act for another session](forged-session.md) **(safety)**
- [A made-up chain of certificates froze a node](long-certificate-chain.md)
- [One value made `/metrics` exhaust a node's memory](metrics-exhaust-memory.md)
- [Idle strangers failed a node's health checks](strangers-fail-health-checks.md). Fixed except for a flood of TLS handshakes from the node's own machine, for which it is **Open.**
- [Strangers on the HTTP port took the disk's files](strangers-take-the-last-files.md)
- [A host accepted an item that no answer could hold](item-too-heavy-to-read.md)
- [Enrolments at unknown hosts outlived their connection](enrolments-at-unknown-hosts.md)
- [Made-up sessions broke `/health` and `status`](status-too-large.md)
- [A flood of `Why` requests stalled a node](flood-of-why.md)
- [Woken parks ran a node out of memory](prefetched-pages.md)
- [A release that named unknown hosts leaked its round](release-at-unknown-hosts.md)
- [Requests to resolve at unknown hosts kept a gateway busy](resolves-at-unknown-hosts.md)
- [A request to resolve that was put off spun](put-off-resolve-spins.md), and kept its worker at a node that was cut off.
- [A park that was put off spun](put-off-park-spins.md)
- [The commands printed a worker's terminal escapes](terminal-escapes.md)
- [A counter far into an array took 140 kB](sparse-arrays.md)
- [One worker's many calls keep others from a variable](many-calls-hold-one-lock.md). Fixed for one connection, and shortened for many, for which it is **Open.**
- [The demo's test failed on a busy machine](demo-test-and-backlog.md)
- [A test expected that a commit is never refused](raw-commit-refused-in-a-test.md)
- [Very many unheard workers stall a node in each collection](many-unheard-workers.md).

### Starting, joining and removing nodes

- [An empty machine name made all machines one](empty-machine-name.md) **(safety)**
- [A node on another machine joined with a loopback address](joiner-on-loopback.md).
- [`tessel drain` never gave up once no node answered](drain-waited-for-a-dead-cluster.md).
- [`tessel remove` succeeded without removing its node](remove-succeeds-without-removing.md).
- [`tessel remove` waited for ever for a move to a lost node](move-to-a-lost-node.md).
- [Commands waited for ever for a move that could not end](commands-wait-for-a-stuck-move.md).
- [`tessel undrain` left the directory moving](undrain-leaves-the-directory-moving.md).
- [Calling off a move put two replicas on one machine](called-off-move-crowds-a-machine.md).
- [A node that returned joined its stand-in on one machine](returning-node-joins-its-stand-in.md).
- [A node that returned was not ready until a lost one returned too](returned-node-waits-for-a-lost-one.md).
- [A host used only two of the cluster's three machines](host-on-two-of-three-machines.md).
- [A join was refused in a healthy cluster](join-refused-in-a-healthy-cluster.md), while another node was joining or restarting.
- [A host kept its one replica among three active nodes](host-keeps-one-replica.md), while a third machine was out of service.
- [Two `remove --gone` at once stranded a host](two-nodes-declared-gone-at-once.md).
- [An emptied node with `--join` kept the cluster down](emptied-node-with-join.md).
- [A joiner that lost its folder left a host that was never served](joiner-lost-before-serving.md).
- [A cluster stopped if a node died just after `tessel init`](init-returns-too-soon.md).
- [A joiner that dies at once leaves its new host waiting for it](joiner-dies-at-once.md). **Partly open.**
- [A program that had joined could not reopen once its port was taken](program-insists-on-a-random-port.md).
- [A stop by systemd skipped the handover of `--nodes`](sigterm-to-every-process.md).
- [Growing `--nodes 2` to `--nodes 3` took the cluster down](growing-from-two-siblings.md).
- [Machines with new addresses never all met](renumbered-machines-never-meet.md).
- [`--nodes auto` forgot a last node whose folder was lost](auto-forgets-last-node.md).
- [A node's port stayed taken while a forked child lived](port-kept-by-a-child.md), which failed a test now and then.
- [`tessel up` failed just after its nodes had been killed](up-just-after-a-kill.md), which failed a test now and then.
- [A file that the disk could not read failed every start](unreadable-file.md).

### Calls that wait too long

- [A deferred take across hosts stayed undecided for good](repeated-await-dropped-a-commit.md).
- [Deferred moves to another host's queue stalled each other](deciders-awaited-locks.md).
- [After a kill under overload, the rate stayed at half](rate-stays-low-at-a-hot-bin.md). **Open** if every worker reconnects.
- [After one outage, a worker never used that host's copy again](copies-forgotten-for-good.md).
- [Waiting requests woke each other for ever](retries-in-a-cycle.md), and hung their leader.
- [The releases that a worker repeated flooded the hosts](repeated-releases-flood-the-hosts.md).
- [Enrolments used up a connection's bytes, until every request over 2 KiB failed](enrolments-use-up-a-connection.md).
- [Calls that waited for a lock filled their connection, so its holder could not commit](waiting-requests-fill-a-connection.md).
- [Many large commits at once failed, where they should have waited](large-commits-fail-under-overload.md).
- [A large call on a slow link never ended while another call was parked](large-call-on-a-slow-link.md).
- [Large reads broke a link between nodes, again and again](large-reads-break-a-link.md).
- [Two guarded claims each passed over the other's item, and other faults of deferred operations](deferred-operations.md).
- [An undecided large commit held up every large commit to a healthy host](undecided-large-commit.md).
- [A rerun that waited behind an undecided commit kept its other locks](stuck-rerun-keeps-its-locks.md).
- [Thousands of calls that wait for an undecided commit kept their connection from starting any other](blocked-calls-stop-their-process.md).
- [Commits that waited for a lost host filled their connection](commits-fill-a-connection-in-an-outage.md).
- [Calls that needed a lost host each held up a queue](queue-of-calls-for-a-lost-host.md).
- [After an outage, a light worker waited for seconds behind a flood](light-worker-behind-a-flood.md).
- [After a failover, light workers still waited behind a flood](light-worker-behind-the-budgets-queue.md).
- [After an outage, a flood's backlog gets past admission](backlog-gets-past-admission.md).
- [On starved cores, large commits crawled through shared memory](large-commits-on-starved-cores.md).
- [On starved cores, calls stand still for seconds](standstills-on-starved-cores.md). **Open.**
- [A member of a batch waits for a host that it does not need](batch-waits-for-another-host.md). **Open.**
- [`resolve` of a forgotten commit waits for every host](resolve-waits-for-every-host.md). **Open.**
- [A call whose pin is held up reruns with no change](late-pin-reruns-a-call.md). **Open** after over 30,000 purges, where [no fix is possible](../second-look.md#a-missing-key).
- [Consumers that popped dozens of items held a queue for seconds](pops-took-a-round-trip-each.md).
- [A taker in a long line waits for over two seconds](takers-blamed-in-a-moving-line.md). **Open.**
- [On a slow link, a large call lost to younger ones again and again](oldest-call-starves-on-a-slow-link.md). Fixed for a machine that pauses, and **open** for a link that stands still.
- [Some consumers of a hot queue had no commit in ten seconds](starved-on-a-hot-queue.md), in a long line that moved.
- [Calls of `dispatch --ordered` took up to 29 attempts](many-attempts-on-ordered-queues.md).

### Wakeups

- [An old timestamp hid a durable change from a new watch](old-timestamp-hides-a-durable-change.md).
- [A wakeup waited for its call's enrolment](park-waits-for-its-enrolment.md).
- [A parked call was never woken after an override](no-wake-after-an-override.md).
- [A worker came back late after a silent outage](dial-in-a-silent-outage.md).
- [A dial that was accepted and never greeted waited for seconds](dial-that-is-never-greeted.md).
- [A parked call stayed on a silent node while another call waited there](parked-beside-a-waiting-query.md).
- [Links came back late in a large cluster](slow-redial-in-a-large-cluster.md). **Open** if only a few come back.
- [Giving back a wide call's locks stalled a node](locks-given-back-one-by-one.md).
- [A parked call was not woken behind a broken link](parked-behind-a-broken-link.md).
- [Calls to a healthy host failed behind a broken link](unreachable-behind-a-broken-link.md).
- [Wakes were late while a node was cut off from all its peers](parked-on-a-node-that-is-cut-off.md).
- [A relay that was far from the leader in the map was never found](distant-relay-is-not-found.md). **Open.**
- [A parked call was not woken after a power cut and an override](no-wake-after-a-power-cut-and-an-override.md). **Open.**
- [Wakes were late while a node lost its large packets](large-packets-lost.md). **Open.**
- [A failover just after a commit reran a parked call for nothing](rerun-after-a-failover.md). Fixed by [a second look](../second-look.md).
- [Wide transactions stall a node](wide-request-in-one-turn.md). **Open.**
- [Requests piled up between a node's turns](requests-pile-up-between-turns.md).
- [A woken crowd on one counter stalled its leader](crowd-on-one-counter.md).
- [Failovers slow down when each new leader is paused at once](leaders-paused-in-a-row.md). **Open.**
- [Nodes that kept restarting held up the starts and moves of others](restarts-held-up-other-nodes.md).
- [A brief stall during another node's stop left the cluster without a majority](stall-during-a-stop.md).
- [A full or hung disk made a neighbour's restart stop their hosts](stuck-disk-stops-a-restart.md).
- [A node with a full disk or a slow link could not be drained](drain-waits-for-a-laggard.md).
- [A node that was killed for memory got its replicas back again and again](crashing-node-gets-its-replicas-back.md).
- [A pair took 45 seconds to replace its dead member](pair-does-not-report-its-dead.md).
- [A node that keeps crashing gets replicas again after a power cut](power-cut-forgets-crashes.md).
- [A large cluster did not come back from a full restart](repeats-congest-a-restart.md).
- [New hosts and replicas were placed on nodes that could not take them](new-host-on-a-stopped-node.md).
- [Two seconds without file descriptors ended a program's node](lack-of-descriptors-ends-a-node.md).
- [Four pieces of code disagreed with what they use](four-wrong-assumptions.md).
- [`/ready` passed before a replica had caught up](ready-before-caught-up.md).
- [Some wakeups still waited for a large entry](wakeups-behind-a-large-entry.md). **Open** after a failover.
- [A wakeup waits behind a large answer on its worker's connection](wakeup-behind-a-large-answer.md). **Open** behind a large request.
- [Some wakes were late under overload](late-wakes-under-overload.md).
- [Deferred takes woke up to 4 s late](deferred-takes-wake-late.md). **Open** on starved cores.
- [`expire`, and a key that came and went, woke calls for nothing](expiry-woke-its-readers.md). **Open** in part.
- [A delay did not count an outage in which a disk was lost](lost-disk-stopped-a-delay.md). **Open** if only one is left.
- [Four timers fired 2 or 3 ms early](timers-a-little-early.md). Patched for a clock that is up to a second ahead, and then fixed by [elapsed time](../elapsed-time.md).

### Spreading and snapshots

- [After a spread, a worker found a key missing for good](stale-layout-was-believed.md).
- [The feed missed entries that expired during a spread](copy-expired-before-the-switch.md).
- [Restores and dumps reordered timers](restores-reordered-timers.md).
- [A snapshot just after a restore reordered the restored delays](snapshot-reorders-restored-delays.md).
- [Entries expired while their renewals waited for a spread](renewals-lost-to-a-thaw.md).
- [A failover expired an entry whose renewal had waited for a spread](failover-ends-a-reprieve.md).
- [A spread that was held up near its end let renewed entries expire](held-up-mover-expires-entries.md).
- [A hangup left a backup's partial file](hangup-leaves-a-partial-backup.md).
- [`tessel set` overwrote one copy of a variable that had no name](set-overwrites-a-nameless-copy.md).
- [A consumer of a copied variable was lost on going back to 0.3](consumer-of-a-copy-cannot-go-back.md).
- [A feed of everything never ended a spread's new parts](feed-keeps-new-parts.md).
- [A call that passed over a reserved job stayed parked](parked-past-a-reserved-job.md).
- [A consumer guessed which release had made a spread](feed-guessed-the-mover.md).
- [Five seeds with deferred operations failed](three-deferred-seeds.md).
- [Three fresh seeds with deferred operations](three-fresh-deferred-seeds.md): a follower lost a suspect, and a gateway waited for its retry budget.
- [Deferred takes joined a line of pops](deferred-takes-joined-a-line.md).
- [A call that was parked on a range woke seconds late](range-wakeup-waited-for-locks.md).
- [A cancelled commit's outcome answered another request](count-of-parks-underflowed.md).
- [Slow answers cost a call its place in line](slow-answers-cost-a-call-its-place.md).
- [After an `expire`, a restart wakes a parked call](restart-forgets-renewals.md). **Open.**
- [Groups did not take turns within a transaction](groups-take-no-turns-in-a-batch.md).
- [A write by release 0.3 hid an orphaned copy from later writers](old-writer-hides-an-orphan.md).
- [An override lost a copy that its root still listed](override-loses-a-listed-copy.md).
- [A move's line in `status` left out a node that lacked `--peers`](status-missed-an-unseeded-node.md).
- [The stored folders of 0.4 were served only under the boot that made them](sample-needed-its-boot.md).
- [A node that moved renamed the neighbour that stayed](moved-node-renamed-its-neighbour.md).
- [A node that had moved counted as a second machine](moved-node-counted-as-a-second-machine.md).
- [A call stayed parked on a part whose deletion had been forgotten](parked-on-a-forgotten-part.md).
- [The last release's `tessel spread` changed a finalised cluster](old-mover-on-a-finalised-cluster.md).
- [A spread parted records from their counts](spread-parted-records-from-counts.md).
- [A spread made entries expire early](spread-turned-delays-into-dates.md).
- [A spread broke handles on an array's elements](spread-broke-element-handles.md).
- [After a spread, an open snapshot gave a handle on a deleted variable](spread-freed-what-a-snapshot-reached.md).
- [A spread lost the feed's consumers](spread-lost-consumers.md), and still reruns parked calls. **Open.**
- [A snapshot gave handles on deleted variables, beside deferred takes](snapshot-missed-deferred-results.md).
- [A reader that was paused inside a snapshot lost a handle](paused-snapshot-reader.md).
- [Snapshots listed jobs under ids that they never had](snapshot-misplaced-undecided-jobs.md).

### Reclaiming

- [Outcomes kept garbage: a lost release, and a dead worker's second record](outcomes-keep-garbage.md).
- [A variable was deleted after a commit had read it and stored its handle](revived-garbage-was-deleted.md).
- [A finished `tessel gone` ended a worker that started later](gone-condemned-a-later-worker.md).
- [An armed timer keeps a queue that no one can reach](timer-keeps-unreachable-queue.md). **Open.**
- [A deletion that was taken back leaked its cycle](deletion-taken-back.md).
- [Collections walked the empty pages of sparse arrays](sparse-arrays-in-collections.md).
- [A hurried collection ran in one turn](hurried-collection-in-one-turn.md).
- [Deleting a large collection deposed its leader](large-deletion-in-one-turn.md).
- [A full queue with a due timer is never reclaimed](full-queue-with-a-due-timer.md).
- [A goodbye was lost when its node restarted](goodbye-lost-in-a-restart.md), and still is in a crash at that moment. **Open.**
- [With `--machine` names, a killed worker's variables are reclaimed late](renamed-machines.md).
- [A paused worker whose node restarts keeps garbage that it never held](paused-worker-keeps-others-garbage.md), now only after a crash. **Open.**
- [After a failover, a silent worker keeps later garbage](horizon-after-a-failover.md).
- [An absent host keeps garbage that it no longer refers to](absent-host-keeps-garbage.md). **Open.**
- [Absent sponsors keep garbage that they never referred to](absent-sponsors-keep-garbage.md). **Open.**
- [A release is lost if its host is away and its node dies](release-lost-while-a-host-is-away.md).
- [An open snapshot and a change of leader kept unrelated garbage](snapshot-and-a-new-leader-keep-garbage.md), now only what is older than the snapshot. **Open.**
- [What a paused worker had just got by `take_later` stayed in memory](paused-workers-result-stays-in-memory.md).
- [An array kept the variable in its fill](array-keeps-its-fill.md).
- [A host kept its list for a deleted variable](passed-on-list-outlives-its-variable.md).
- [The notice of an override was lost on a broken link, and a held variable was deleted](override-notice-lost.md).
- [Adopting many missing variables took one long turn](missing-adoptions-in-one-turn.md).
- [Garbage left memory late under overload](late-eviction-under-overload.md), by torture's limit and not by the promise's.

### Checks and suspicions

- [A seed ran differently in another build](seeds-differ-between-builds.md).
- [The simulator did not count a pop of a body's own item as a read](own-pop-was-no-read.md).
- [The simulator excused a range's wakeup with no fault](range-wakeup-excused.md).
- [The outside check had lost three scenarios, and excused too much](outside-check-excused-too-much.md).
- [A commit was released while its session still asked about it](released-while-being-asked-about.md).
- [A commit's timestamp was later than the state that it had read](timestamp-later-than-its-reads.md), which is harmless.
- [A search for preloaded values stopped a node](search-for-preloads-stops-a-node.md).
- [On slow machines, a large entry deposed every leader that sent it](large-entry-deposes-every-leader.md).
- [A slow large entry went on deposing leaders while quick ones of its size got through](slow-entry-among-quick-ones.md).
- [The simulator took the replay of a large log for a spin](replay-taken-for-a-spin.md).
- [The simulator took a body's reading of its own write for a torn read](own-write-taken-for-a-read.md).
- [The simulator forgot after a restore that its gateways keep few stuck requests](restore-forgot-few-last-chances.md).
- [The least delta took the highest count below zero](least-delta.md).
- [An original with a slow clock outbid its replacement](original-outbids-its-replacement.md).
- [Four failures of seeded runs, after covers, put-backs and rivals' ages](four-seeded-failures.md).
- [What fresh seeds found: an enrolment that was set aside too long, and false alarms](fresh-seeds.md).
- [A new host followed an override that no one gave](leap-taken-for-an-override.md).
- [A wrong `--machine` before finalising locked every node out](wrong-name-before-finalising.md).
- [A pair took back a member whose disk was full](full-disk-taken-back.md), and then waited for it.
- [A leap of the cluster's time kept fences for a minute](fences-kept-after-a-leap.md), which failed a test now and then.
- [A flooding worker's releases were lost with its node](releases-lost-in-a-flood.md), which failed a test now and then.
- [A test of oversize entries could forge a second entry at one index](test-forged-an-entry.md).
- [A small benchmark gave its workers' cores to every other program](benchmark-starved-its-workers.md).
- [`failover_ms` could be ended by a read that the dead node had answered](failover-time-counted-reads.md).
- [Torture timed eviction only once the faults were over](eviction-timed-after-the-faults.md).
- [Torture excused more than the promises do](torture-excused-too-much.md).
- [A test missed a collection because another variable woke](test-counted-live-variables.md).
- [A test removed a node before a new host had a leader](test-removed-a-node-too-soon.md).
- [Two tests of large messages hung if their thread was paused](tests-needed-an-unbroken-link.md).
- [Torture took a woken body that was killed halfway for a call that never woke](torture-missed-a-killed-rerun.md).
- [A full run of torture could end before its last fault](torture-ran-out-of-time.md).
- [A test took the node's own pings for requests](test-counted-added-pings.md).
- [One test turned off the span that another looked for](span-turned-off-by-another-test.md).
- [Two Python tests failed if a host had an election](test-asked-why-during-an-election.md).
- [The untimed check from outside needed a call to end within 50 ms](test-untimed-check-had-a-time-limit.md).
- [A TypeScript test could let its event loop end](test-let-the-event-loop-end.md).
- [A story held back an abort that it needed](test-held-an-abort.md).
- [The check of the promises could not test handles with TLS](check-of-handles-with-tls.md).
- [The check of the promises could not stick the disk of a lone node](check-of-a-lone-nodes-disk.md).
- [The check of the promises blocked its own Rust worker](check-blocked-its-rust-worker.md), and took that for a late wakeup.
- [The simulator placed a reader too early](simulator-placed-a-reader-too-early.md), and failed a correct history.
- [The simulator's operator heeded a member of an earlier pair](simulator-heeded-an-earlier-pair.md), and left a host waiting.
- [An overloaded benchmark measured its own backlog](benchmark-backlog.md).

## Simulator seeds

| what was wrong | how it showed | the fix |
| --- | --- | --- |
| A host kept a watch for ever if its gateway restarted, or if an `Unwatch` overtook its `Watch`. | nothing left behind; 1 seed in 70 | Once a minute a leader fires its watches with unchanged versions. That wakes no one, and gateways set again those that they want. |
| A call made just as a host's majority returned failed as unreachable, in the middle of the election. | an error with no trouble to explain it; 2 in 100,000 | Its last chance is 1 s, not 250 ms. |
| Marks stayed for as long as a host's home was silent. The stand-in's own gateway sent each abort to the home. | P4; 1 in 100,000 | Recovery first asks the node's own copies who leads. |
| A call waited in a chain behind a younger one, which was waiting for a turn that the older still had. | a deadlock, in a seed with no faults | An older call takes over the chain's place in line. |
| A trace never ended if a node restarted after answering a step, since another kept sending it marks. | nothing more was reclaimed | A long step is put to every node again. |
| **(safety)** When the directory's leader began to hand over and then served again, its conductor started afresh and repeated the numbers of its traces. A node mixed two of them, sent no marks to a host that had been absent from the first, and reachable variables were deleted. | P5; 3 in 140,000 | A conductor lasts as long as its term. |
| A fence stayed if the next leader of an idle host was never shown the time. | nothing left behind; 1 in 100,000 | A new leader's clock follows the fences that it inherits. |
| An idle worker stayed on a dead connection until its socket noticed. It counted as silent, so older garbage stayed. | P5; 1 in 20,000 | A holder that misses three roll calls pings its node. |
| A query that stood behind an older call gave back its ticket's turns, another of the same ticket took them again, and each stirred the other. | a leader's loop never returned; 1 seed, after 5,500 had passed | A ticket gives back once at a time. |
| Once additions shared their turns until the twelfth attempt, one that might overflow, or break a mark's bound, was refused for as long as that mark was stuck. | P6; 2 in 16,000 | Its turn is then sole, and so waits for the mark. |
| A write that was taken back left a page behind, so equal copies compared unequal. | copies must converge | Arrays are compared by their elements. |
| The kernel showed a bag's or queue's item without looking for an undecided take of it. Only the scheduler's reservation looked, so P2 depended on the scheduler. The real scheduler always did look. | with `--random-scheduler`, a body saw an inconsistent state; 15 seeds in 1,000 | The kernel waits for the item's intent itself (`ItemReadWaitsForIntents`). |
| **(safety)** An old enrolment of a dead worker arrived after its commit's record was dropped, and seemed to prove that nothing had been. So `resolve` called a committed transaction not applied. | P3; 2 in 90,000 | Hosts log [when each enrolment began](../fault-runs.md#a-late-enrolment). |
| A timer's delay was started by a reading of the wall clock that was older than one already used, so the timer was passed over and fired late. | 1 seed, with `--timers --reshape` | A leader keeps its latest reading. |

With `--large`, where commits of 8 MB cross slow links. [Fault runs](../fault-runs.md#large-commits) has the details.

| what was wrong | how it showed | the fix |
| --- | --- | --- |
| The news of a commit across hosts waited for its decision to be logged, behind large entries. | P4; seeds 809, 1477 and 3510 | A leader admits large commits one at a time, and tells watchers of a decision before it is logged. |
| The reply to a new watch waited for the whole log, though the version in it was durable sooner. | P4; seeds 1814 and 2661 | Each version goes ahead as news as soon as it is durable. |
| A new leader sent a large entry twice to a follower that it was probing. | P4; seed 3450 | A probe is sent once. |
| Large commits that held locks, or had been cancelled, were not counted, so over 64 MiB waited for one link. | seed 1022 | The transport counts them for each link. |

With `--reshape`, where nodes come and go:

| what was wrong | how it showed | the fix |
| --- | --- | --- |
| **(safety)** Discarding a copy dropped its entries before the new map was saved. After a crash between, a former only copy served its old snapshot. | 3 in 8,000 | The map is saved first. |
| A removed node exited before anyone had saved the map that moved its copies. A copy that then restarted waited for it. | a host down for ever; 1 seed | It is dropped only once the steward has saved that map. |
| A leaver that held nothing, and missed the map that dropped it, never spoke again and so ran on. What its workers might hold was kept. | P5; 1 seed | It asks every half second. |
| A learner held the furthest log. Restarted voters would back no one behind it, and it could not stand. | a host down for ever; 4 in 8,000 | A learner may stand, and hands over at once. |
| The directory's restarted copies waited for a learner whose node had lost the map that gave it a copy. | the directory down for ever | A node with no copy answers as a blank one. |
| A stand-in never got an abort while its own gateway still routed that host to the dead home. | a mark left for ever | A new leader announces itself to its own gateway. |
| A lone copy that was told to stay put waited for witnesses, and had no timer to ask them by. | a move never ended; 1 in 20,000, before it was merged | Only an order that adds a copy waits. |
| A removed node that knows only removed nodes never learns of it, and loses the releases that it is given. | a commit's record stays; 1 in 20,000 | A worker keeps a release until its node has brought a host's answer, and a node asks its `--peers` for their maps. |
| Two waiting queries of one ticket took turns from each other and gave them back, so a leader looped for ever. It was in a54e845. | `--reshape --seed 1471`, and the test that sends nonsense, 8 runs of 20 | A ticket gives back once at any moment (4d07aa1). |

## Simulator stories

| what was wrong | how it showed | the fix |
| --- | --- | --- |
| A worker whose clock was ahead drew tickets that every later one was older than. | starvation under steady writes (P6) | A gateway's clock follows the tickets that it is shown. |
| **(safety)** A disk from when its copy was the host's only one served old data while it was cut off. | known from the design, and then shown by a story | It waits for witnesses. |
| **(safety)** It still did if its map named no witness, or if they had all slept through the growth. | known from the design; now two stories and a test of real processes | Its `--peers` are witnesses too, and it [grows only once they all know](../membership.md#whom-an-old-disk-asks). |
| Once recovery waited for twice a call's lease, a slow call whose node died just after its commit kept its marks that long, and woke no one. | found by reading; the story's wake took 1.58 s (P4) | After 200 ms its hosts *glance* at each other, which fences nothing out. |
| A rerun whose other host was down was taken into every convoy on its node, and each waited 50 ms for a snapshot that never came. | found by reading; 30 calls that did not need that host took 1.5 s (P6) | A convoy that gives up on a host sounds it out, and later ones leave such calls behind: 0.12 s. |
| A gateway dropped the releases that came on a connection that a trace had made it forget. | a story of reclaiming | It passes them on. |

## The replica's own seeds and stories

| what was wrong | how it showed | the fix |
| --- | --- | --- |
| A stand-in never handed back to an idle home that a stale refusal had left in Raft's probing state. | 5 seeds | Only the matched index counts. |
| A copy with a stuck disk granted both polls and could cast no vote, which split the election. | 1,584 ms to fail over, not 1,021 | It answers no poll. |
| **(safety)** Taking back a `Create` over an existing variable lost the old one. | a seed, before the change was merged | The undo keeps what was replaced. |

## Real processes under faults

The first three were found by `tessel torture`.

| what was wrong | how it showed | the fix |
| --- | --- | --- |
| A gateway renewed a call's turns while it waited for a host that it could not hear, so healthy workers queued behind it. | P6, in every run once a cut outlasted the check's 2 s | No renewal while a host that the call needs is silent. |
| With only the link between two participants cut, neither could recover their commit, and its marks stayed. | P6; 2 runs of 16 | The silent host's other copies are asked to recover it too. |
| After SIGTERM a node took no commits, but stayed up to 5 s waiting for releases. | P6; 3 runs of 3 | It waits only for decisions, and 250 ms at most. |
| A node that joined and then talked to no peer was unreachable for ever. The directory's copies knew only the maps that they had been sent. | the test of a join that is cut short | They read the map from their own state. |
| A node that joined just after another died was given the dead one as a mirror, so its host never started. | a test of membership | Joining calls its mirrors first. |
| An idle blocking program never reconnected after its node restarted. It counted as silent, and older garbage stayed. | a test of reclaiming | The library's thread reconnects for it. |
| A call on a closed connection never yielded, so a loop around it kept its runtime from stopping. | a test hung, 1 run in 12 | It yields. |
| A caller that sent garbage got a reset, and not the error. | an HTTP request to a node | The node reads before it closes. |
| `tessel up` would not start again after one of its nodes was removed. | trying it as a new user | It does. |
| Once `--peers` were witnesses, the last node of two waited for the removed one at each `up`. | reading that change again | `up` leaves removed nodes out. |
| `tessel status` counted root arrays as variables. | its test | They are left out. |
| A call lost its place in line whenever a fault moved its worker. Another lost an attempt to each of many older ones. | P6, in `tessel torture` with four times the usual workers | [It keeps its age, and reruns are spaced out](../progress.md#long-lines). |
| Names shared 4,096 buckets, so a call that waited for one was woken by others (P4), and they conflicted. | the second check had to excuse it | Each has [a key of its own](../library.md#names-have-their-own-keys). |
| Admission counts requests, not bytes. Answers of 1 MB filled the links, so heartbeats were late or dropped and healthy leaders fell. Each was asked for again after 200 ms, and their worker was dropped at 128 MiB and began afresh. | P4, by the second check: 7 wakes of up to 3.6 s (`--seed 4125987498`). With no fault at all, 1,000 such reads took 70 s. | Large answers wait aside, once each, and a worker that is behind is told to ask later. That took 20 s, most of it in fetching what was then turned away, so it now asks six at a time: 4 s, and no lead moves. |
| Decisions that came together made a log entry larger than a frame, which was dropped each time it was sent. | legal 7 MB commits stopped a host for good, and `status` said healthy | Large messages travel in [pieces](../pieces.md), and a full entry takes no further transaction. `status` and `/ready` report a stalled log. |
| Heartbeats waited behind a large entry. | at 50 Mbit/s a 7 MB commit never ended, with 149 elections in a minute | Small messages pass the pieces, and few pieces are in flight. |
| A large commit with references was refused at every attempt, if it took longer to arrive than the time between traces. | P6, in `tessel torture` on slow links | A trace waits for such commits before it freezes the hosts. |
| A replica that could not apply its entries kept all of its node's log. | the disk grew without bound while one replica waited | It logs those entries again, so the old segments can go. |
| A leader kept at most 256 MiB of log for a follower, however large the snapshot that it was sending. | suspected from reading; a scaled-down test sent snapshots without end | It also keeps twice the size of the snapshot. |
| **(safety)** A forked child's variable was deleted before the child had enrolled (P5). | 3 of 60 programs that forked and exited | Its parent's session [covers it until then](../reclaiming.md#forked-children). |
| **(safety)** A node declared the paused worker of a cloned machine dead (P5). | a second boot id under one machine name | Only [a boot that its folder ran under](../reclaiming.md#cloned-machines) proves a reboot. |
| **(safety)** An importer whose clock was behind got a variable that a trace was about to delete (P5). | suspected from reading, and shown by a story | The host confirms each import. |
| The outcomes of workers that were gone stayed for good. | a record for each `multiprocessing` child | Traces [drop them](../reclaiming.md#a-killed-workers-last-outcomes), and `resolve` says so. |
| A batch's member that wrote the same bytes made the next member's answer speculative. That call could not park on it, and ran again at once (P4). | `tessel torture` on starved cores, in one run of nine | Such a write leaves the batch's snapshot as it is. |
| A commit that waited over 5 s for its link was refused by the watermark, and so was each rerun (P6). | five commits of 8 MB took 36 to 50 s on starved cores, and up to 8 attempts | A leader that refuses a commit for its age holds the watermark for twice that long. |
| A home that had given way for being slow needed ten good seconds in a row, and on a noisy machine never had them. | torture's cluster was "not ready" a minute after it was healed | A bad moment takes away only as much as a good one adds. |
| Names that shared a bucket woke each other's waiters. | the second check, while `tessel torture` changed names on the same cluster (P4). That very collision was not shown. | The buckets are gone, and each name has its own key. |
| The launcher assumed that outgoing ports start at 32768. | five of eight torture runs could not start a node, where they start at 16384 | It reads the kernel's range. |

### A fault test that still fails

`tessel torture --nodes 5 --workers 40`, on four cores that it shares with eight busy loops, fails P6. A commit takes 30 ms there. At `fd54eea`
seeds 1714031309, 829534432 and 192283011 had 335, 163 and 105 violations, all of time. One was a wake of 1,002 ms (P4). By their journals:

- Two were long transactions that stood still for 2 and 5.5 s. Their first attempts had taken over 250 ms, so their gateway did not believe their
  age, and a line that crawled put them behind calls that had begun 200 ms later. That is [fixed](../security.md#forged-tickets).
- The rest were calls in a queue's line, for up to 3.4 s. A queue hands on once a commit, 20 times a second there, and 120 takers
  share nine chests. Those lines moved: some older call committed at least every 0.9 s, but for one taker that had been woken and ranked from then.
  The check allows for the older calls in the lines of lists and accounts, and not of chests. Those waits are [still open](takers-blamed-in-a-moving-line.md).

At `6b9bb07` the third seed failed again, with 101 violations, all of takers in lines that moved.

Once [pops could go in batches](../jobs.md), and with the rest of that machine busy too, the third seed passed. The first failed with 234 violations, of takers that stood still for up to 3.2 s.
The second was stopped before its verdict. These takers read more after their pop, or pop in a later branch, so they still go one at a time.

After [four more changes](../jobs.md#consumers-on-starved-cores) the longest standstill was 1.75 to 2.9 s in most runs, and one run of nine passed. **It still fails.** On a quiet machine at `e0d36fe` the three seeds had
31, 5 and 44 late calls, with standstills of 2.1 to 2.7 s. The deck has two more faults by now, so those seeds deal other schedules than they did. On a busy machine, a little later, the standstills were 3.8 to 10.6 s.
Two things are left. A pop in a later branch, on another host than the first, still goes alone. And five commits of 8 MB take 36 to 64 s there, so some runs end before every fault has fired, and once one such commit did not end in time.

[Its own entry](standstills-on-starved-cores.md) has the latest runs.

## Benchmarks

| what was wrong | how it showed | the fix |
| --- | --- | --- |
| Each take from a bag listed every item that the attempt had taken, and the host searched that list for each of them. | 8,000 takes in one transaction held the host for over 45 s | [A take lists only a window of them](../host-split.md#draining-a-bag): 0.5 s. |
| Convoys stood in each other's lines, and calls that only waited were renewed and probed for at every host. | `dispatch --plain` on 80 machines sank from 34,000 a second to 4,000 | [They keep out of each other's way, and waiting is quiet](../plain.md). |
| Admission counted large commits as it did small ones. | 480 of 1 MB held others up for 2.3 s; 0.42 to 0.87 s in five later runs, and a sixth gave no result | They are admitted by their bytes: 0.13 to 0.22 s in six runs between those, and no slower themselves. |
| On a starved machine, waiting workers' pings took the CPU that the line needed, and workers hung up on their nodes by the hundred. | 5,000 workers at a load average of 180 committed almost nothing for a minute (P6) | Pings back off to 1.6 s, and hang-ups have jitter. That run was not repeated. |
| Turns' leases were fixed, so a worker that seldom ran, or a slow link, lost every turn before it could commit. So did a prepare that recovery always fenced out. | Reading, after the run above; then two stories in the simulator (P6) | [Leases double](../progress.md#leases-that-grow), and recovery waits with them. |
| A prepare that was aborted before its flush was answered `Unknown`, as a deposed leader would. The gateway forgot who led, and dropped its aborts and ends of turns until a probe came back. Marks then stayed for 200 ms, and turns for 90. | A trace of [convoys](../progress.md), in which the whole cluster stood still behind one mark | Nothing is sent. |
| A forged old ticket, or count of attempts, kept a variable from everyone. | Reading, while writing the hostile client | [Age and time are earned](../security.md#forged-tickets). |
| Past a host's capacity, requests outlasted their timeouts and were repeated, fenced and rerun, and workers hung up. | at nearly four times its top rate, dispatch fell from 41,000 a second to under 3,000 | New transactions [wait at the gateway](../dispatch.md#overload). |
| Looks at a busy counter fell back to turns, which refused every transfer, which came back with turns. | dispatch collapsed with half the cores idle | [Gaps](../exact-reads.md). |
| Every node sent marks to every other at one moment, and again for each slice of marking. Late ones all went by way of the conductor. | the first trace stalled 300 nodes on 8 cores for 10 s, and tipped 70 machines into collapse | [Marks are gathered, and routes opened in turn](../scale.md#what-was-tried). |
| Changes to a busy count took sole turns from their fourth attempt, and each refused many more. | 80 machines fell from 175,000 a second to 63,000; this is one of [four causes](../scale.md#the-collapse) | They share until the eighth. |
| A reader of a plain variable opened a gap, and so held the very vote that it waited for. | `transfer` fell from 2,700 to 940 a second; no test noticed | Only readers of counts open gaps. |
| Under overload, looks and shorts still fell back to turns, and the line fed itself. | 200,000 offered sank from 103,000 a second to 25,000 in 14 s; so did 80 machines | [Gaps that work then too](../exact-reads.md#under-overload). |
| A rerun's vote came through every reader's gap, so readers barred busy bins, which made more reruns. | `--skew global` on many machines | [Gaps go by when a commit set out](../exact-reads.md#reruns-came-through-the-gaps). |
| A host that fell 200 ms behind was asked for help with each of its commits, five times a second by every participant. | turns of 3 s and thousands of late wakes on 80 machines (P4) | [Once a second](../scale.md#a-storm-of-recoveries). |
| Woken takers took each other's loans, and then turns that held up every put. | a submit's p99 was four times a move's | [They wait in line](../dispatch.md#fewer-wakes). |

## The model check and fuzzing

The [model check](../model-check.md) found no bug. None is on record for the fuzzing of the decoders or of a node's
requests, either. At `d87681b3`, three real nodes with debug assertions took 15 million random worker requests,
in two runs of ten minutes with kills and pauses. None panicked, hung or diverged.

## Reading the code

| what was wrong | the fix |
| --- | --- |
| **(safety)** After a restore, a folder from before it that was started with `--join` founded its host again, empty, and the replicas differed unnoticed. A joiner's first folder could do the same with `--peers`. | A restore draws new tokens, its logs begin one entry later, and [replicas compare digests](../divergence.md). |
| **(safety)** An override could lower the directory's term, and so the numbers of traces. | A conductor that musters a higher number steps down into that number's term. |
| The library wrote to its socket in a way that raises SIGPIPE once the connection has ended. Rust, Python, Java and Node.js ignore that signal, but it kills a Go or C program. | It sends with `MSG_NOSIGNAL`. |
| **(safety)** After a crash between saving a leader's snapshot and logging the restart, replay dropped the entries that disagreed. They stayed in the log, so the next replay would have dropped good ones with them. | A start logs the missing restart. |
| **(safety)** A folder's token outlived its copies, so a member that had lost only those would have been founded again, and not refilled. | A start removes the token. |
| **(safety)** A copy skipped a committed entry that it could not decode, and would have diverged. | It is refused on arrival, and stops the node if it is on its own disk. |
| **(safety)** A map's keys were hashed with their handles' cluster and host, so a restore would have lost those entries. | The hash leaves them out. |
| **(safety)** `Resolve` took its list of hosts on trust, so a wrong list could split a commit. | An id is [sealed](../security.md#forged-ids) to its hosts. |
| **(safety)** A body that forgot an `await` committed the rest of its writes, in asyncio and in Rust. | It [fails with `Misuse`](../mistakes.md). |
| **(safety)** Python read a union as the first member that could be built, and dropped the fields that its dataclass lacked. | It takes the best fit or refuses, and keeps those fields. |
| **(safety)** Equal keys missed each other in a map if their dicts, fields or nested sets were in another order. | Keys are sorted before they are hashed. |
| **(safety)** A commit could store a handle from an abandoned branch or attempt. | The session refuses it. |
| No timeout or cancellation ended a body that looped on reads, and a blocking Rust body that overran still committed. | Operations check the deadline, and yield now and then. |
| Python stored an unnamed `Flag` as `None`, merged dict keys that it holds equal, and ignored `Sequence[Job]` and the like. | The first two are errors, and the last is honoured. |
| A worker stayed with a node that was cut off from its peers, for the whole cut (P6). | After 5 s it moves, if another node can reach the host. Not if it is itself the node. |
| It still stayed if all its calls were parked, since a park sends nothing (P4). | While one of its copies has no leader, a node sounds out the hosts that are parked on, and tells the workers. A slow probe at all times would also catch one broken link, but would set every worker searching whenever a host was down. |
| A worker that was only parked never left its own node if that was paused (P4). | A [watchdog](../lanes.md#the-watchdog) tells it. |
| A worker never left a stalled node if every call's deadline was under 100 ms, as each restarted the count of silence. | Silence is counted from the first request. |
| Reads that had been given up piled up behind a mark, until the host would answer `Busy` to everything. | They are handed back after 1 to 2 s. |
| A cancelled commit's answer closed a later request with the same id. If that was a park, waking it would panic. | It leaves its round. |
| Several hosts' answers could make one frame that the worker would refuse, on every retry. | The gateway cuts them to fit. |
| That cut did not count maps' listings: the host and the gateway each had their own sum of an answer's size. | There is one sum. |
| Batches of watches, forgettings and news had no bound on their size. | They are split. There is no test. |
| Every host number that a worker named got a route for good. | Numbers far beyond the map's are refused. |
| A worker moved to any process that listened under its node's Unix name. | It checks the user. There is no test. |
| The wire and the disk changed after the baseline and kept its version numbers, so its peers and folders were not refused. | Both are version 2. |
| The event loop wrote its own log lines, so a full pipe or a slow disk under standard error stopped the node (P4, P6). It also read `/proc` for suspected workers, and closed the files of dormant variables. | Other threads do all three. Another [reads dormant variables back](../reclaiming.md#waking-without-a-stall), except for a refill or a backup. |
| A request that was cancelled while it waited for admission stayed in line, outside its connection's limits, and ran in place of a later one with the same id. | It leaves the line at once. |
| Requests that also needed a dead host filled a busier live host's window, and held up calls that needed only that one (P6). | They count against the host that seems to be down. |
| A dead host's line moved one window in 400 ms, so a long one delayed `Unreachable` without bound. | Nothing waits for a host that is unreachable. |
| A local worker could fill its bell and make it blocking, and the node's event loop then waited for ever to ring it. | A ring adds nothing to the count, so it always has room. |
| On more than nine nodes, a route for marks that might not open yet left its timer in the past. The event loop spun through every rest of the marking. | It sets no timer until it may open. |
| A call that was parked on a missing key, and cut off while the key was added, removed and purged, was not rerun (P4). | It [pins the key](../timers.md#a-key-that-comes-and-goes-while-its-waiter-is-cut-off). |
| **(safety)** Go dropped a struct's fields if two had the same name, or if it embedded a type that marshals itself as text. | Both are errors. |
| A worker's outbox freed what it had written only when it was empty, so it grew without bound on a link that never quite caught up. | It frees the written part as it goes. |
| Once one loop routed the gateway's events, an unsent commit stayed open until the loop ran, and so was handed back twice. The second time told its worker that it might have been sent, so the call waited out the outage. | The loop runs after each request that is handed back. |
| A packing that filled the disk left part of its copy, which took the room that the next start needs. | The copy is removed. |

## In the checkers

A planted flaw showed that the simulator passed a worker that returned a body's error without checking its
deductions, in all of 4,000 seeds. The shipped worker was right. That flaw now fails 22 of them.

The simulator told cut-off leaders' lost commits apart by their stamps, which can interleave. So it rejected a
sound attempt, and would have accepted a mix of two leaders' commits. It now goes by the node.

Two tests of real processes asserted `dispatch`'s backlog check, which is a claim about speed. Beside 150 busy loops on two cores
its workers, which are niced, ran for one round trip in 450 ms, and did 150 of the 300 transactions offered a second. That
check was then excused in tests, and so were the two checks of P4's second,
so that no test would have noticed a late wake while nodes were replaced or killed under those benchmarks.
That left a test of faults less strict than it had been, so all three are asserted again. A machine as starved as that one will fail them.

The story for `SnapshotIsOneState` began to hold messages within a millisecond of when its convoy set out, and in one seed of
eight it was too late, so that nothing went wrong with the rule off. It now begins well before.

The simulator wanted one stamp for every commit on one host. But such a rider may be in a convoy of several, on which a new leader
votes afresh; 2 seeds in 20,000 failed for that. A second stamp is now allowed only for what was prepared, and only after a change of leader.

Three seeds failed `Consistent` on a batch's speculative values, and the checker was wrong twice. It
gave a value that was fetched at a body's first read to the next attempt. And it replayed members in
the order in which they were sent, not that in which they arrived.

The second check's first try at an old folder passed with `--peers` taken away, since a program that had joined was still running
and told the node at once. That program is now paused meanwhile, and without `--peers` the run fails.

Each fix for the bugs around the commit protocol was taken out in turn, and some test failed for each. A snapshot that left out how far its host
had forgotten passed the tests of forgetting and of digests, though `resolve` then called a commit not applied. It now fails both.

No test of a leader noticed if a resting crowd set no timer, since they polled it every millisecond. They now poll only when it asks.

[Planted bugs](../planted-bugs.md) lists what the tests caught and missed outside the simulator.

## Not explained

What was seen on 80 machines or on 1,000 nodes cannot be tried on one machine, and has not been run again since
`4bc972f`.

| what was seen | what is known |
| --- | --- |
| The [second check](../one-outside-check.md) saw one wake in about 27,000 take 1.28 s (P4). One of three nodes was down, and the other two each gave up their leads for want of an answer from the other. | By the logs, each one's event loop stood still in turn, for 0.4 and 1.3 s, on a machine with a load average of about 80. The check's own meters saw no stall. A node then wrote its log lines from that loop, so a blocked write is one suspect, now removed, and the scheduler another. Two more runs of that seed did not repeat it, and a later reading of the event loop found no other call that can block. With one node down, each such stall leaves the hosts without a majority, so P4's second does not run. Pausing two real nodes for those times, just after a commit, made 1 wake in 14 take 1.73 s, which was 0.02 s after the second pause. So the stalls explain the wake. Why they stood still is **open**. |
| In one run of the second check (`--seed 3931881778`), the ten workers that had been paused throughout all ended as they were resumed. | **Open.** They wrote nothing and the kernel logged no fault, which suggests a signal. Stopped workers elsewhere were seen to get `SIGHUP` when the shell that had started them ended. That does not fit here: the check's workers share its process group, so the signal would have ended the running ones and the check too. The same seed then passed, and again at `d87681b3`, with 50 s of faults, and at `7c23c766`. The signal need not have come as they were resumed: a stopped worker that was sent SIGTERM lived until it was resumed, and then ended without a word. Only those ten have `sleep` on their command lines, so another user's `pkill -f sleep` would fit, but that cannot be shown now. The check now gives the exit code. |
| `dispatch --nodes 8 --bins 16000 --skew global --workers 1024 --workers-per-process 32 --rate 200000 --seconds 15 --kill-at 5 --restart-at 10` left about 300,000 calls unended a minute after the load, twice, at `f9f24f2` (P6). Every bin was right. | **Open.** It looks like a backlog and not a hang, but those two runs were not watched. In two that were, the cluster did 100,000 to 130,000 a second until the kill and about half that afterwards, even with the node back; one node's commits never stopped, and the backlog drained in time. The rate stays low because transfers that have lost eight times take a hot bin alone, which has others refused until they do the same ([exact-reads.md](../exact-reads.md#one-bin-that-everyone-uses)). Before bars it sank to 1,000. At 60,000 a second the same run passes. At `31999dd` it failed in one run of two, and fell to 29,000 and 60,000 a second. At `d87681b3` it was watched on 12 busy cores, at 12,000 and 20,000 a second, which was 1.2 and 1.8 times what they carried. Commits never stopped, no call took over 11 attempts, and the backlogs drained in 4 and 18 s. A run at five times their capacity was cut off before it could drain. At `7c23c766`, on two cores that carried about 8,900 a second, every call of three runs ended, and none took over 10 attempts in a row. The backlog drained in 1 and 7 s at 15,000 a second, and in 47 s at 45,000. The full rate needs a whole machine, and was not tried again. |
| On 80 machines, `dispatch --plain` in a closed loop had 2, 4, 8 and 1 wakes of 1,007 to 1,454 ms in four runs (P4). | **Open.** Three were of workers that had been woken and had no core. The last two runs woke parks [100 ms sooner](../parking.md), so the deadline is not the cause. One suspect, from reading: a call whose read proves stale as it is about to park reruns with turns, and stands in its queue's line before its body starts, which the benchmark counts as parked. The hundreds that every run once had came from [slow handshakes](../cold-start.md) and [a storm of recoveries](../scale.md#a-storm-of-recoveries). |
| On one machine, one run of three at 200,000 a second, which is past its capacity, had 14 late wakes at `31999dd` (P4). | **Open.** It was not traced. [One cause](late-wakes-under-overload.md) of such wakes is now known, and fixed. |
| `tessel torture --overload` fails P6: after a fault, the usual workers stand still for up to 4 s. One run also evicted garbage late (P5). No answer was wrong. | P6 is kept with [a shorter queue](../fault-runs.md#lines-for-locks-under-overload), and collectors [no longer give way for long](../reclaiming.md#under-overload). One run after that still failed P5, and a second cause was then removed. Three runs since have passed, which is too few to close this. [A third cause](late-eviction-under-overload.md) was torture's own limit. The standstills had two more causes, [in admission](light-worker-behind-a-flood.md) and [in the budget's queue](light-worker-behind-the-budgets-queue.md). Seeds 1 to 3 passed once those were fixed, but standstills remain [on starved cores](standstills-on-starved-cores.md). |
| 1,000 nodes that were offered more than their machines could carry committed almost nothing, and did not catch up. | [The causes](../overload.md) are removed, and [1,000 nodes kept up with 100,000 a second](../tail.md#1000-nodes-on-250-machines) for 71 s. **Open** until they have been overloaded, and a run has reached its checks. |
| Past capacity on 80 machines, with `--skew global`, a busy node's loop still takes up to 0.6 s over a turn, and may lose its lead. | **Open.** Those turns were not profiled. At `7ec88c0` they took up to 1.75 s. |
| On 80 machines, `dispatch --skew global` in a closed loop swings between 15,000 and 150,000 a second, and averages three quarters of `c7ac247`'s rate. | **Open.** See [the runs](../overload.md#the-counting-of-crowds-came-back-too). |
| On 80 machines at 200,000 a second, the p99 rose to about a second twice, 22 s apart. | Enrolments [no longer grow as workers times hosts](../sponsors.md), but four such bursts were seen afterwards, at no regular interval. [A starved gateway](../overload.md#twice-the-capacity-on-80-machines) is now suspected. |
| Six tests of real processes, neighbours in their order, failed together once, at a load average of about 50. | **Open.** Their messages were not kept. They passed in the next two runs. The code that claims ports, which they all share, was read for a race, and none was found. |
| `dispatch_passes_while_the_cluster_grows_replaces_a_node_and_restarts` and `killing_every_process_in_mid_load_loses_nothing_and_leaves_nothing_partial` failed once, just after [pieces](../pieces.md) were added, at a load average of about 190. | **Open.** Their messages were not kept. Six more runs of each, at about 120, did not show it again, nor did three at `d87681b3`, at about 90. The first has since been seen to fail under load because [its workers were starved](benchmark-starved-its-workers.md), which is fixed. |
| With 520,000 a second offered to 8 nodes and 2,400 workers on one machine, 632 wakes were late at `e0d36fe` (P4). Only one of those workers had lacked a core. | **Open.** They were not traced, but [one cause](late-wakes-under-overload.md) is now known. At 260,000 none was. |
| One benchmark with TLS ended after 3 s with no result. | **Open.** Its error was not kept. At `d87681b3`, 29 short runs with TLS, of 3 to 7 nodes and 24 to 216 workers, all passed at a load average of about 130. So did ten at `7c23c766`, on two cores. |
