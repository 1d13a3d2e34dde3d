//! This crate's safety rules, each of which a test can switch off.

tessel_base::rules! {
    // Reading.

    /// Before a body sees an answer outside its interval, the earlier reads are confirmed.
    IntervalsOverlap,
    /// An attempt that meets two terms of one host reruns.
    OneTermPerHost,
    /// A body that was shown a guess is shown nothing more until a host has given the same value.
    GuessesAreBorneOut,
    /// A body is shown two guesses only if both were true at one timestamp.
    GuessesOverlap,

    // Committing.

    /// A commit that rests on a guess has the guessed version as a condition.
    GuessesAreConditions,
    /// A body's own error is confirmed like a read-only transaction.
    ErrorIsConfirmed,
    /// So is an error that ends the attempt whatever the body does, such as its being too large.
    FailuresAreConfirmed,
    /// A call that writes nothing returns only if every answer but its last is still true.
    EarlierAnswersAreConfirmed,
    /// Those answers must have been true all along, and not only from an extension's timestamp on.
    EarlierAnswersNeverLapsed,
    /// A request for a commit's outcome that is handed back says nothing of that outcome.
    StuckIsNoOutcome,

    // Parking.

    /// A call whose read is in doubt after a failover looks again, before it reruns its body.
    DoubtsGetASecondLook,
    /// A call is parked while it waits for the enrolment that its pins need.
    ParksAwaitNoEnrolment,
    /// A call that retried after passing over a reserved item or job reruns with it, once that is free.
    ParksPassOverNothing,

    // Batches.

    /// A body that sees a speculative value sees only the answers that came with that value.
    SpeculativeValuesComeAlone,

    // Trees.

    /// A range read relies on every leaf that overlaps the span which it reports.
    RangesRelyOnLeaves,
    /// Draining an inbox empties its label and its room, so that no insertion that is under way can commit there.
    DrainsShutInboxes,
    /// A reader of an inbox checks that the entries which it has found account for all the room that is gone.
    InboxesAreWeighed,
    /// A drain leaves out the entries that its own plan removes from that inbox.
    DrainsOmitRemovals,
    /// The entries that a new inbox takes over from its leaf use up its room, as any others do.
    TakenEntriesUseRoom,
    /// An edit of a tree that is being built first looks whether its entry is there.
    InexactTreesAreSearched,
    /// A call that is parked on a range reruns only if reading the range again gives other entries.
    RangesAreReadAgain,
    /// That reading takes no locks unless it keeps losing, so the wakeup does not wait behind a page's writers.
    ErrandsTryWithoutLocks,

    // Copied variables and counter fields.
    /// A rerun takes no lock on a copied variable that it only reads, unless it has seen that change.
    SteadyCopiesAreNotLocked,
    /// A call that has run to its end with many keys takes locks after one conflict, though it assumed a copy.
    WideCallsLockAtOnce,
    /// An attempt that was shown a cached value checks its stamp at some copy.
    AssumptionsAreChecked,
    /// A write to a copied variable counts as a change if an override has left the copies' stamps unequal.
    WritesLevelCopies,
    /// No reader uses a copy that its host would keep through an override, but for the one beside the root.
    OutdatedCopiesAreNotRead,
    /// A body is shown two cached values only if their validity intervals overlap.
    AssumptionsOverlap,
    /// A change to a counter field relies on the record with its very key existing.
    FieldsNeedTheirRecord,
    /// A commit has its host check the bounds that it has presumed of a record's field.
    PresumedFieldIsChecked,

    // Timers and leases.

    /// A job is finished only by a transaction that finds its lease's timer still armed.
    FinishNeedsLease,
    /// The lease of a job's last try leads to the dead-letter queue.
    LastTryIsDeadLettered,

    // Reclaiming.

    /// A commit that stores a reference has the variable's own host list the host that stores it.
    ReferrersAreListed,
    /// A reference reaches a program only if it is still stored after its hold was declared.
    RefsAreConfirmed,
    /// A rerun on a cut adopts the references that it has read, and then checks that the cut kept them.
    RerunsAdoptFromCuts,
    /// A snapshot does the same before each read returns.
    SnapshotsAdoptAsTheyRead,
    /// A connection enrols again when it meets a new term, in case an operator's override has cut
    /// the log short.
    EnrolInEachTerm,
    /// A call that uses a host first has it log the holds that the session has adopted on its variables.
    CallsEnrolAdoptions,
    /// A connection relies on its sponsors only once both have logged it.
    SponsorsComeFirst,
    /// A call adopts a variable that it uses or writes a reference to, if only unconfirmed attempts have given the session its hold.
    UnconfirmedHoldsAreAdopted,
    /// A session adopts a hold that a handle shares, if no attempt has confirmed it within a heartbeat.
    OverdueHoldsAreAdopted,
    /// However a call ends, it adopts the handles that have escaped from its unconfirmed attempts.
    EscapedHandlesAreAdopted,
    /// A handle that comes from outside any attempt is adopted at once, even if an unconfirmed attempt holds its variable.
    OutsideHandlesAreAdopted,
    /// A session keeps its hold on a work queue until its adoption of the queue's dead letters has been acknowledged.
    QueueWaitsForDeadLetters,
    /// A session keeps what it held at a fork until the child has enrolled or is gone.
    ForkKeepsHolds,
    /// A new connection declares every hold before it enrols, though its parks have gone ahead.
    MoversDeclareHolds,
    /// A session that closes before its forked child has enrolled sends no goodbye.
    GoodbyeWaitsForChildren,
    /// An import succeeds only if the host still keeps the export after the importer holds it.
    HostConfirmsImport,

    // Dropping the outcomes of sessions that are gone.

    /// A session is enrolled before its first commit, whether or not it holds anything.
    CommittersEnrol,
    /// `resolve` says "not applied" only once a host has ruled out that the record was dropped.
    ForgottenIsNotRefused,

    // Deferred operations.

    /// An attempt that has used a remembered list of parts never reports a variable as missing.
    RememberedLayoutsAreDoubted,
    /// A layout is given to the library, which remembers it, only once it is durable.
    LayoutsAreDurable,
    /// A new part's entries do not expire until its collection has been switched to it.
    CopiesAwaitTheSwitch,
    /// A body that has presumed a lease to be held is told nothing more until that has been checked.
    PresumedLeasesAreChecked,
    /// A body that reads after it has deferred a step that may retry is run again, with the step in place.
    DeferredStepsComeLast,
    /// A body is rerun if its deferred operations have lost to another commit, and no host runs them soon.
    LosersRerun,
    /// That rerun defers its operations again, unless the call has already lost a few times.
    LosersDeferAgain,
    /// A call whose deferred operations were refused is as good as parked. It asks again soon after an outage, and
    /// its body reruns before it waits for locks.
    RefusedStepsAreUrgent,
    /// A call that only reads, and at one host, tries several times without locks before it queues behind writers.
    ReadersPassQueues,
    /// A take waits behind other consumers only while its body runs, and never after it or before a rerun.
    TakesQueueUpInReruns,
    /// A commit does not stand if it has an update, since its host would not watch that key.
    OnlyLoneTakesStand,
    /// A commit whose results hold references is released only on a connection that its decider has enrolled.
    ReleasesFollowHolds,
    /// A commit names the variables of the takes that the worker has run itself, so that its record holds them.
    OwnResultsAreHeld,
    /// Another session gets a commit's results only if their record has outlasted its own holds' arrival.
    ResultsNeedTheirRecord,
    /// The request that withdraws a claim is cancelled before that claim's commit is released.
    WithdrawalEndsBeforeRelease,

    // The feed.

    /// A consumer adds up the changes to a count in the feed's order, and not in its host's.
    CountsFollowTheFeed,
    /// A reader of the feed lets the hosts drop only what it has read, even if its consumer has saved more.
    TrimsFollowReads,

    // Popping many items.

    /// An attempt that keeps popping from a queue fetches the following items too.
    PopsReadAhead,

    // Spreading a collection anew.

    /// A copy gets what is left of its original's delay, and not a date.
    DelaysAreCopiedAsDelays,
    /// The entries that would expire while their renewals wait for a freeze get that time back.
    FreezesStopDelays,
    /// An array's first parts leave forwards.
    FirstPartsForward,
}
