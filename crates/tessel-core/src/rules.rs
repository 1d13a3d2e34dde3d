//! The safety rules that a test can switch off, to show that breaking each one is noticed.
//!
//! Without the `sabotage` feature [`Rule::kept`] is the constant `true`.

macro_rules! rules {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// A rule that some promise rests on.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Rule {
            $($(#[$doc])* $name,)*
        }

        impl Rule {
            /// Every rule.
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

rules! {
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
    /// Before a body sees an answer outside its interval, the earlier reads are confirmed.
    IntervalsOverlap,
    /// An attempt that meets two terms of one host reruns.
    OneTermPerHost,
    /// A woken call shares only a read that was sent after its own last answer arrived.
    SharedReadsAreFresh,

    // Committing.

    /// A result or a vote waits until what it depends on is durable.
    VoteWaitsForDisk,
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
    /// What is logged just before a large part does not share its entry, and so is durable sooner.
    LargePartsStartAnEntry,
    /// A read does not count as lost in a failover while an inherited transaction may yet bring it back.
    InheritedChangesAreAwaited,
    /// The watchers of a key are told when the last inherited transaction on it is decided, either way.
    InheritedDecisionsAreTold,
    /// The watchers of a counter or a collection wait only briefly for an inherited transaction.
    InheritedCountsAreAwaitedBriefly,
    /// A gateway checks on the leaders of the hosts that its workers are parked on.
    ParkedHostsAreProbed,
    /// A gateway tells its workers when a host that they may need is out of its reach.
    CutOffWorkersAreTold,
    /// A node that suspects a peer looks for a relay to it.
    BrokenLinksAreGoneRound,
    /// A change of the path between two nodes counts as a broken link, at both ends.
    TurnIsABrokenLink,
    /// A large entry is not sent to a follower again because an empty append has overtaken it.
    ProbeIsSentOnce,
    /// The election timeout doubles while elections keep throwing large entries away.
    ElectionsWaitForLargeEntries,
    /// A confirmation waits until the leader knows that it still leads.
    ConfirmUsesReadIndex,
    /// A body's own error is confirmed like a read-only transaction.
    ErrorIsConfirmed,
    /// A prepare leaves intents on what it only read, too.
    ReadsLeaveIntents,
    /// A host with no record logs a fence before it says no.
    FenceBeforeNo,
    /// A commit or prepare is sent at most once.
    PrepareOnce,
    /// A commit is handed back as having had no effect only if it has been sent to no host.
    OnlyUnsentAreHandedBack,
    /// A request for a commit's outcome that is handed back says nothing of that outcome.
    StuckIsNoOutcome,
    /// A request for a commit's outcome waits for admission, unless the gateway has a round for that commit.
    ResolvesAwaitAdmission,
    /// An unsent commit that has waited for a lost host waits for admission again.
    HeldCommitsAwaitAdmission,
    /// A leader deposed with a yes in its log answers "unknown", never "no".
    DeposedSaysUnknown,
    /// A commit or prepare born below the watermark is refused.
    WatermarkRefuses,
    /// A commit is remembered until its worker has released it.
    RememberForWorker,
    /// A commit is remembered until every participant has durably decided it.
    RememberForHosts,
    /// A leader checks that it still leads before it trusts the absence of a record.
    AbsenceUsesReadIndex,
    /// A count's change is admitted only if all bounds hold whichever way undecided commits go.
    Escrow,
    /// A snapshot or a digest leaves out what only other replicas' disks have made durable.
    SnapshotsWaitForOwnDisk,
    /// A leader stops proposing when its own disk is far behind what is committed.
    LeaderStaysNearOwnDisk,

    // Taking turns.

    /// The holder of a queue's front does not give way to the older consumers that are waiting for it.
    FrontHolderGoesFirst,

    // Batches.

    /// A batch shows nothing until its hosts' answers share a timestamp.
    SnapshotIsOneState,
    /// A batch validates all that it has shown beside a speculative value, even to a call that left it.
    BatchValidatesWhatItShows,
    /// A body that sees a speculative value sees only the answers that came with that value.
    SpeculativeValuesComeAlone,
    /// A commit that read a speculative value is accepted only in that batch.
    SpeculativeValueIsChecked,
    /// A batch is refused if one of its members would be.
    MembersAreFenced,
    /// No status query about a member is answered while its batch is undecided.
    MembersAwaitBatch,
    /// If the hosts have no record of a batch, each member is recovered by itself.
    MembersOutliveBatch,

    // Timers and leases.

    /// A delay is counted from when the host applies the write that gives it.
    DelaysStartAtCommit,
    /// A delay restarts if it was started by a wall clock far ahead of the leader's.
    DelaysRestart,
    /// A firing waits for the undecided transactions that use its timer's cell.
    FiringWaitsForIntents,
    /// A firing waits for the undecided transaction that creates its target.
    FiringWaitsForTarget,
    /// A timer cannot be armed to deliver to a variable that does not exist, and is not being created.
    TimersNeedTargets,
    /// A new leader fires the timers that were armed under earlier leaders.
    TimersAreInherited,
    /// An armed timer is a root, since it will fire even if nothing refers to it.
    ArmedTimersAreRoots,
    /// A job is finished only by a transaction that finds its lease's timer still armed.
    FinishNeedsLease,
    /// The lease of a job's last try leads to the dead-letter queue.
    LastTryIsDeadLettered,

    // Purging the emptied elements of tables.

    /// An element that may have been purged is known to be empty only since its table's last purge.
    EmptySincePurge,
    /// A park that saw an element filled is woken by news that it may have been purged.
    PurgeWakesWhoSawValue,
    /// A park that saw an element empty reruns if it may since have been filled and emptied again.
    PurgeRerunsEarlierReaders,
    /// A park on an empty element pins it, so that purging others does not make the call rerun.
    PurgeSparesWhoSawNothing,
    /// Purging an element drops the pins that were set before its last change.
    PurgeDropsOlderPins,

    // Backing up.

    /// A host admits no commit from when it takes its backup image until every host has taken one.
    BackupHoldsCommits,
    /// No host forgets a commit from before the first image until after the last.
    BackupKeepsRecords,

    // Restarting.

    /// A restarted replica takes no part until all the others have answered it.
    AskBeforeVoting,
    /// A restarted replica adopts the highest term that it learnt, and never votes in that term.
    NoVoteInLearntTerm,
    /// A restarted replica votes for no candidate, itself included, whose log ends before the
    /// furthest end that it learnt.
    BackNoOneBehind,
    /// A restarted replica keeps asking until it has caught up, since that end may never have been
    /// flushed.
    AskUntilCaughtUp,
    /// A restarted replica is not caught up until all have answered again, after the last of their
    /// first answers.
    AskAgainOnceAllHaveAnswered,
    /// A leader forgets what a restarted replica had acknowledged.
    LeaderForgetsAcks,
    /// A message from or to a replica's earlier incarnation is dropped.
    OldIncarnationsAreIgnored,
    /// A replica acknowledges an entry, or casts a vote, only once it is flushed.
    AckWaitsForDisk,

    // One process at a time counts as a node.

    /// A run of a node that a later run has superseded is not believed, and stops.
    EarlierRunsAreIgnored,
    /// A node saves the runs in a question or an answer before it acts on that message.
    RunsAreSavedFirst,
    /// An answer tells the asker the runs of the host's other replicas too.
    AnswersCarryAllRuns,
    /// A replica that hears of a later run from a third node stops talking to the earlier one.
    LaterRunsTakeLinksDown,
    /// A leader tells all the replicas of each other's latest runs before it gives a learner a vote.
    NewcomersAreBriefed,
    /// Questions and answers also carry the runs of nodes that have no replica of the host.
    RunsOutliveReplicas,
    /// A question or an answer waits for the disk to have its own runs, and not those heard of since.
    LaterRunsAreNotAwaited,

    // Moving replicas.

    /// A restarted replica asks the replicas that there are now, not those that its disk remembers.
    AskCurrentReplicas,
    /// A leader changes the configuration only once its last change is applied, and on every voter.
    OneStepAtATime,
    /// A read index needs a majority of the voters. A learner does not count, and four voters need
    /// three.
    CheckNeedsMajority,
    /// A map older than a replica's configuration neither moves nor deletes that replica.
    OldMapsAreIgnored,
    /// A replica whose disk dates from when it was its host's only replica is discarded, once it
    /// learns that the host has moved on.
    LoneReplicaGivesWay,
    /// A replica that remembers being the only one first asks its witnesses, which its map and its
    /// node's seeds name.
    LoneReplicaAsksWitnesses,
    /// It also asks the nodes of an order that a later one has replaced.
    LoneReplicaAsksAllVisited,
    /// A replica on the disk whose host is newer than the saved map is kept until the map has it.
    UnmappedReplicasAreKept,
    /// A host's only replica gains others only once its witnesses have saved the order.
    GrowthIsWitnessed,
    /// If a node has the directory's only replica, that host grows only once one of the node's
    /// seeds is a member.
    GrowthNeedsSeeds,
    /// Nothing is heard from a node that was removed or declared gone.
    DismissedAreIgnored,
    /// A placement controller that cannot hear most of the cluster marks no node as absent.
    MinorityMovesNothing,
    /// A leaving node is dropped only once two of the directory's replicas have saved the map that moved its replicas.
    DepartureIsSavedTwice,

    // Reclaiming.

    /// A commit that stores a reference has the variable's own host list the host that stores it.
    ReferrersAreListed,
    /// A variable that predates those lists may be referred to from any host in the newest map.
    UnlistedAsksEveryHost,
    /// A collection discounts a reference only if it has counted the host that stores it.
    OnlyCountedRefsCancel,
    /// A reference reaches a program only if it is still stored after its hold was declared.
    RefsAreConfirmed,
    /// A variable is reported missing only as of the last deletion of garbage, so an attempt with
    /// older reads reruns instead of failing.
    MissingSinceSweep,
    /// A collection keeps what a commit uses between a host's snapshot and its validation.
    BarrierRecordsCommits,
    /// A collection also keeps what a confirmation reads in that time.
    BarrierRecordsReads,
    /// A collection also keeps what a worker starts to hold in that time, outside any transaction.
    BarrierRecordsAdoptions,
    /// A variable is a root if a commit that is undecided at the snapshot uses it.
    UndecidedAreRoots,
    /// A variable that a commit stores is a root for as long as the commit's gateway does not know
    /// the outcome.
    CommitsInFlightAreRoots,
    /// A host takes references only under an enrolment that still stands.
    LateRefsAreRefused,
    /// A validation revokes the registrations of connections whose gateways did not report on them.
    SilentAreRevoked,
    /// A validation also revokes the registrations of connections that enrolled after the snapshot,
    /// whose gateways were not asked.
    LateEnrolmentsAreRevoked,
    /// A firm registration is never revoked, so a collection that does not know of it keeps all that is older.
    FirmRegistrationsKeep,
    /// A collection uses one snapshot of each host, from its first question to its validation.
    OneSnapshotPerHost,
    /// A host answers a validation only once it has shown that it still leads.
    ValidationProvesLead,
    /// Each connection is enrolled in a host's log before it gets or stores a reference there.
    EnrolFirst,
    /// A connection enrols again when it meets a new term, in case an operator's override has cut
    /// the log short.
    EnrolInEachTerm,
    /// A call that uses a host first has it log the holds that the session has adopted on its variables.
    CallsEnrolAdoptions,
    /// A host acknowledges an adoption only once it has shown that it still leads.
    AdoptionProvesLead,
    /// A host logs the sponsors of a connection that gets references there without being enrolled there.
    SponsorsAreListed,
    /// A connection relies on its sponsors only once both have logged it.
    SponsorsComeFirst,
    /// A sponsor accounts for its sessions only once it has shown that it still leads.
    SponsorProvesLead,
    /// If neither sponsor answers, their sessions may hold anything of the hosts that list them.
    AbsentSponsorsKeep,
    /// A silent session may hold anything that was born before its horizon at a host that lists its sponsors.
    SilentSponsoredKeep,
    /// A host unlists sponsors only if none of their sessions has enrolled since the collection's snapshot.
    SponsorsInUseStay,
    /// A call adopts a variable that it uses, if only unconfirmed attempts have given the session its hold.
    UnconfirmedHoldsAreAdopted,
    /// A handle that comes from outside any attempt is adopted at once, even if an unconfirmed attempt holds its variable.
    OutsideHandlesAreAdopted,
    /// A variable that is adopted before it exists counts as born at that adoption.
    EarlyAdoptionsDateBirths,
    /// A session keeps its hold on a work queue until its adoption of the queue's dead letters has been acknowledged.
    QueueWaitsForDeadLetters,
    /// A session keeps what it held at a fork until the child has enrolled or is gone.
    ForkKeepsHolds,
    /// A session that closes before its forked child has enrolled sends no goodbye.
    GoodbyeWaitsForChildren,
    /// An import succeeds only if the host still keeps the export after the importer holds it.
    HostConfirmsImport,
    /// A quiet worker keeps what it holds, even with its connection closed.
    QuietKeepsHolds,
    /// A node that is stopping ends its workers' connections before it deposits their holds.
    DepositEndsConnections,
    /// A node deposits no holds while a commit of its own that stores a reference is undecided.
    DepositWaitsForCommits,
    /// An enrolled connection that no gateway accounts for may hold anything born before its horizon.
    SilentKeepsHorizon,
    /// A collection reads every page of a host's enrolments.
    EveryEnrolmentIsRead,
    /// A collection tells a host of all its silent sessions before it validates, however many there are.
    EverySilentWorkerIsReported,
    /// A leader acknowledges such a report only once it has proved that it still leads.
    ReportsProveLead,
    /// A host takes a collection's snapshot only while its counts of references are exact.
    SnapshotsWaitForRecounts,
    /// A connection's horizon at a host moves up with each of its commits and confirmations there.
    ContactMovesHorizon,
    /// A session's commit or confirmation withdraws the horizon that the host has logged for it.
    ContactWithdrawsHorizon,
    /// After an operator's override, a host's next leader does not trust the logged horizons.
    OverridesVoidHorizons,
    /// A host that is absent keeps every variable that lists it.
    AbsentReferrerKeeps,
    /// A full bag or queue counts as referring to the due timers that wait for room in it.
    TargetsKeepBlockedTimers,

    // Dropping the outcomes of sessions that are gone.

    /// A session is enrolled before its first commit, whether or not it holds anything.
    CommittersEnrol,
    /// No unreleased record is dropped while a host has its session enrolled.
    OnlyTheGoneAreForgotten,
    /// No unreleased record is dropped while a host has a transaction of its session prepared.
    ForgettingWaitsForDecisions,
    /// No unreleased record is dropped until every host has been asked.
    ForgettingNeedsEveryHost,
    /// `resolve` says "not applied" only once a host has ruled out that the record was dropped.
    ForgottenIsNotRefused,
    /// Nor does a call rerun a commit whose record may have been dropped, after `tessel gone`.
    ForgottenIsNotRerun,
    /// An enrolment shows that a record was not dropped only for the commits that began after the
    /// enrolment.
    LateEnrolmentProvesNothing,
}

impl Rule {
    /// Whether the code is to follow this rule.
    #[inline]
    pub fn kept(self) -> bool {
        #[cfg(feature = "sabotage")]
        if BROKEN.get() == Some(self) {
            return false;
        }
        true
    }

    /// Whether the code is to follow every rule. An assertion that rests on several rules holds only
    /// then.
    #[inline]
    pub fn all_kept() -> bool {
        #[cfg(feature = "sabotage")]
        if BROKEN.get().is_some() {
            return false;
        }
        true
    }

    /// Runs `test` with this rule switched off on this thread.
    #[cfg(feature = "sabotage")]
    pub fn broken_in<T>(self, test: impl FnOnce() -> T) -> T {
        struct Restore(Option<Rule>);
        impl Drop for Restore {
            fn drop(&mut self) {
                BROKEN.set(self.0);
            }
        }
        let _restore = Restore(BROKEN.replace(Some(self)));
        test()
    }
}

#[cfg(feature = "sabotage")]
thread_local! {
    static BROKEN: std::cell::Cell<Option<Rule>> = const { std::cell::Cell::new(None) };
}
