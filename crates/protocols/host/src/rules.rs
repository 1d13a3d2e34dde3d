//! This crate's safety rules, each of which a test can switch off.

tessel_base::rules! {
    /// A gateway is reminded of all its late decisions together, and then left alone for a while.
    RemindersAreGathered,
    /// A late decision is soon asked for if a request waits for it, even in a large cluster.
    AwaitedDecisionsAreUrgent,

    // Reading.

    /// A read waits for the undecided commits that could change its answer.
    ReadWaitsForIntents,
    /// A confirmation or an extension waits for the undecided commits that have voted.
    ConfirmWaitsForIntents,
    /// A read of a missing variable's element conflicts with the variable's creation.
    MissingReadsTheHead,
    /// A read of a bag's or queue's item waits for an undecided take, whatever the scheduler chose.
    ItemReadWaitsForIntents,
    /// A confirmation raises the host's clock.
    ConfirmRaisesClock,
    /// Every participant raises its clock to the final timestamp before it removes its intents.
    DecisionRaisesClock,
    /// A clock stays under a durable timestamp bound, and a new leader starts above it.
    ClockUnderBound,

    // Committing.

    /// A result or a vote waits until what it depends on is durable.
    VoteWaitsForDisk,
    /// A commit that may place a job has its votes logged, so it keeps its timestamp through any failover.
    VotesAreLogged,
    /// No answer shows a decider's part of a transaction before it is durable.
    DecidersShowOnlyDurable,
    /// A confirmation of reads waits until what was read is durable.
    ConfirmWaitsForDisk,
    /// A wakeup waits until the change that causes it is durable.
    WakeWaitsForDisk,
    /// A new watch is told of a durable version at once, whatever else is waiting for the log.
    DurableVersionsGoAhead,
    /// A commit across hosts wakes calls as soon as it is decided, if its record waits behind large entries.
    DecisionsGoAhead,
    /// So it does for a watch that is set after the decision, while that record is still waiting.
    NewWatchesHearOfDecisions,
    /// The watchers of a key are told when the last inherited transaction on it is decided, either way.
    InheritedDecisionsAreTold,
    /// A leader that is deposed tells the nodes that have watches there.
    DeposedLeadersTellSubscribers,
    /// The log says which versions only inherited transactions have made.
    InheritanceIsLogged,
    /// A watcher is told if only an entry's expiry has changed, so that no call which has not seen that reruns.
    RenewalsAreTold,
    /// The watchers of a counter or a collection wait only briefly for an inherited transaction.
    InheritedCountsAreAwaitedBriefly,
    /// A confirmation waits until the leader knows that it still leads.
    ConfirmUsesReadIndex,
    /// A prepare leaves intents on what it only read, too.
    ReadsLeaveIntents,
    /// A host with no record logs a fence before it says no.
    FenceBeforeNo,
    /// A leader deposed with a yes in its log answers "unknown", never "no".
    DeposedSaysUnknown,
    /// A commit or prepare born below the watermark is refused.
    WatermarkRefuses,
    /// A leader checks that it still leads before it trusts the absence of a record.
    AbsenceUsesReadIndex,
    /// A count's change is admitted only if all bounds hold whichever way undecided commits go.
    Escrow,
    /// A count is said to have been within bounds for longer than its version only if it never left them.
    ExtremesAreNoted,

    // Taking turns.

    /// The prepare that writes a copied variable waits for its readers, and is not refused for them.
    WritersOfCopiesAwaitReaders,
    /// The holder of a queue's front does not give way to the older consumers that are waiting for it.
    FrontHolderGoesFirst,
    /// A deferred take waits only for the holder of a queue's front, and not for the consumers in line behind it.
    TakesPassTheLine,
    /// A claim that meets an undecided submit waits for its job at first, and holds no votes.
    NewClaimsRaiseNoBarrier,
    /// A consumer that waits for an older call's put makes no younger put give way.
    WaitingConsumersHoldUpNoPut,
    /// A rerun's first read keeps none of a host's keys while it waits there for an older call.
    WaitingRerunsHoldNoLocks,
    /// A reader that waits for an item or a lock holds no votes.
    QueuedReadersHoldNoVotes,
    /// It does once it has waited long, or it could be blocked and queued by turns for ever.
    OldReadersKeepBarriers,
    /// Once a node has died, no vote is held behind an intent from before that.
    FailoversHoldNoVotes,

    // Deferred operations.

    /// A take passes over a source only if that is empty whichever way undecided puts go.
    PassedSourcesStayEmpty,
    /// A part that stores results is applied only by a decision that has them.
    DecisionsCarryResults,
    /// The decider lists the other participants as referrers of the variables in the results.
    ResultsAreListed,
    /// An item is kept for a moment for the claim that has been told of it.
    ItemsArePromised,
    /// A claim is woken if its guard has changed while it stood.
    GuardsWake,
    /// So is one that was served an item, and lost it while it waited for another key.
    LostItemsWake,
    /// Checks of a guard that keep serving no claim are spaced out.
    VainChecksRest,
    /// A decider that has intents on other hosts waits for no lock.
    DecidersAwaitNoLock,
    /// A claim is served only once its guard has been seen to be empty.
    GuardsAreLookedAt,
    /// A look serves only the claims that arrived before its mark.
    GuardedClaimsAreOld,
    /// A look lets claims take only the items that were put before its mark.
    GuardedItemsAreOld,
    /// A look serves only claims that commute with all that the host has done since its mark.
    GuardedClaimsCommute,
    /// A claim's timestamp is one at which its guard was empty.
    ClaimsFollowTheirLook,
    /// A guard that another host has been told is empty gets no item as of an earlier look.
    LooksCountAsUses,

    // Batches.

    /// A commit that read a speculative value is accepted only in that batch.
    SpeculativeValueIsChecked,
    /// A batch is refused if one of its members would be.
    MembersAreFenced,
    /// No status query about a member is answered while its batch is undecided.
    MembersAwaitBatch,

    // Timers and leases.

    /// A delay is counted from when the host applies the write that gives it.
    DelaysStartAtCommit,
    /// A leader times delays and leases by its boot clock, whatever its wall clock does.
    SpansIgnoreWallClock,
    /// Leases stop running while their host commits nothing, though it has a leader.
    LeasesStopWithTheLog,
    /// A new leader logs its clocks at gaps that start short and double.
    NewLeadersLogTimeOften,
    /// A firing waits for the undecided transactions that use its timer's cell.
    FiringWaitsForIntents,
    /// The transaction that removes an expired record also empties its counts.
    CountsExpireWithRecords,
    /// A firing waits for the undecided transaction that creates its target.
    FiringWaitsForTarget,
    /// A timer cannot be armed to deliver to a variable that does not exist, and is not being created.
    TimersNeedTargets,
    /// A new leader fires the timers that were armed under earlier leaders.
    TimersAreInherited,

    // Purging the emptied elements of tables.

    /// An element that may have been purged is known to be empty only since its table's last purge.
    EmptySincePurge,
    /// A park on an empty element pins it, so that purging others does not make the call rerun.
    PurgeSparesWhoSawNothing,
    /// Purging an element drops the pins that were set before its last change.
    PurgeDropsOlderPins,

    // Backing up.

    /// A host admits no commit from when it takes its backup image until every host has taken one.
    BackupHoldsCommits,
    /// No host forgets a commit from before the first image until after the last.
    BackupKeepsRecords,
    /// A snapshot's pauses end when the link to the node that makes its cut breaks.
    PausesEndWithTheirLink,
    /// An image counts only if its host confirms a read afterwards, in the same term.
    CutProvesLead,
    /// No read passes the intents of a transaction whose prepare is in an image.
    ImagesCastVotes,
    /// A snapshot waits until the leader has durably placed their items, jobs and deadlines, and does the same.
    /// A backup does so if they have jobs.
    ImagesFollowPlacings,
    /// A collection keeps what a snapshot's image refers to where the live state no longer does.
    ImagesKeepReferences,
    /// It also keeps the results of deferred takes, which an image's undecided commits may store.
    ImagesKeepResults,
    /// It also keeps what the old parts of a collection referred to, which a spread has deleted since the cut.
    ImagesKeepDeletedParts,
    /// While an earlier leader's image may be read, a collection keeps whatever that could refer to.
    LaterLeadersKeepForImages,
    /// The horizon that later leaders go by is that of a term's last image.
    CutsRaiseTheirHorizon,

    // Reclaiming.

    /// A variable is reported missing only as of the last deletion of garbage, so an attempt with
    /// older reads reruns instead of failing.
    MissingSinceSweep,
    /// A collection keeps the garbage that a program has adopted since the validation.
    RevivedGarbageStays,
    /// No transaction uses a variable that a collection is about to delete.
    DoomedVariablesWait,
    /// A collection keeps what a commit uses between a host's snapshot and its validation.
    BarrierRecordsCommits,
    /// A collection also keeps what a confirmation reads in that time.
    BarrierRecordsReads,
    /// A collection also keeps what a worker starts to hold in that time, outside any transaction.
    BarrierRecordsAdoptions,
    /// A variable is a root if a commit that is undecided at the snapshot uses it.
    UndecidedAreRoots,
    /// A host takes references only under an enrolment that still stands.
    LateRefsAreRefused,
    /// A validation revokes the registrations of connections whose gateways did not report on them.
    SilentAreRevoked,
    /// A validation also revokes the registrations of connections that enrolled after the snapshot,
    /// whose gateways were not asked.
    LateEnrolmentsAreRevoked,
    /// A host logs the sponsors of a connection that gets references there without being enrolled there.
    SponsorsAreListed,
    /// A host unlists sponsors only if none of their sessions has enrolled since the collection's snapshot.
    SponsorsInUseStay,
    /// A variable that is adopted before it exists counts as born at that adoption.
    EarlyAdoptionsDateBirths,
    /// A connection's horizon at a host moves up with each of its commits and confirmations there.
    ContactMovesHorizon,
    /// A session's commit or confirmation withdraws the horizon that the host has logged for it.
    ContactWithdrawsHorizon,

    // Spreading a collection anew.

    /// No commit that uses a frozen variable is accepted.
    FrozenVariablesRefuse,
    /// A freeze is renewed only once every transaction that uses its variables has been decided.
    FreezesAwaitIntents,
    /// A table that has an epoch refuses the writers that name none.
    WritersNameTheirEpoch,
    /// A commit that drains a table waits for its undecided writers that named no epoch.
    DrainsAwaitWriters,
    /// A frozen variable is not read while the commit that may delete it is undecided.
    ReadsAwaitDeletion,
    /// When a freeze ends, the renewals that have waited for it get a while to commit before anything expires.
    RenewalsOutlastFreezes,

    // Work queues.

    /// A claim is valid only if its group has room, whichever way the undecided claims go.
    GroupsUseEscrow,
    /// A job is not claimed while an undecided transaction may have put an earlier job in its group.
    GroupsAwaitEarlierJobs,
    /// A job's place in its queue is its commit's timestamp, and not the moment at which the host hears of that.
    JobsArePlacedByTimestamp,
    /// A put is a plain item only if no other commit's job can get a place between its timestamp and its index.
    IndexesAreNoPlaces,
    /// Of two commits with one timestamp, the second to be applied numbers its jobs after all the first's.
    TiedCommitsStayWhole,
    /// A claim waits for the undecided transactions that have only looked its best job up.
    ClaimsAwaitReaders,
    /// A claim gets a job that was listed as spare only if that job can still be claimed.
    SpareJobsAreCheckedAgain,
    /// A new job waits for the undecided submits to its queue that another host may have shown.
    JobsAwaitExposedSubmits,

    // Dropping the outcomes of sessions that are gone.

    /// Nor does a call rerun a commit whose record may have been dropped, after `tessel gone`.
    ForgottenIsNotRerun,

    // Overrides.

    /// A host that follows an override drops its disposable copies.
    OverridesVoidCopies,
    /// A call that is parked on a dropped copy is woken.
    DroppedCopiesWake,

    // The feed.

    /// A prepared part is recorded with the reading at which it was accepted, and not with its timestamp.
    StampsAreLoggedReadings,
    /// A closed mark stays below the reading of every undecided part.
    MarksAwaitDecisions,
    /// It also stays below the timestamps that a look at a guard may give to claims.
    MarksAwaitLooks,
    /// A consumer is shown only what is durable.
    FeedShowsOnlyDurable,
    /// A new host accepts no part until it knows the consumers.
    NewHostsAwaitIntroduction,
    /// The end of a cut's pause raises each host's clock to the highest that any had in it.
    CutsRaiseClocks,
}
