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
    /// So does a confirmation or an extension, for those that have voted.
    ConfirmWaitsForIntents,
    /// A read of a bag's or queue's item waits for an undecided take, whatever the scheduler chose.
    ItemReadWaitsForIntents,
    /// A confirmation raises the host's clock.
    ConfirmRaisesClock,
    /// Every participant raises its clock to the final timestamp before it removes its intents.
    DecisionRaisesClock,
    /// A clock stays under a durable timestamp bound, and a new leader starts above it.
    ClockUnderBound,
    /// Before a body sees an answer outside its span, the earlier reads are confirmed.
    IntervalsOverlap,
    /// An attempt that meets two terms of one host reruns.
    OneTermPerHost,
    /// A woken call shares only a read that was sent after its own last answer arrived.
    SharedReadsAreFresh,

    // Committing.

    /// A result or a vote waits until what it depends on is durable.
    VoteWaitsForDisk,
    /// So does a confirmation.
    ConfirmWaitsForDisk,
    /// So does a wakeup.
    WakeWaitsForDisk,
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

    // Batches.

    /// A batch shows nothing until its hosts' answers share a timestamp.
    SnapshotIsOneState,
    /// A body that sees a speculative value sees only what came with it.
    SpeculativeValuesComeAlone,
    /// A commit that read a speculative value is accepted only in that batch.
    SpeculativeValueIsChecked,
    /// A batch is refused if one of its members would be.
    MembersAreFenced,
    /// No inquiry after a member is answered while its batch is undecided.
    MembersAwaitBatch,
    /// If hosts have no record of a batch, each member is asked after for itself.
    MembersOutliveBatch,

    // Timers and leases.

    /// A delay is counted from when the host applies the write that gives it.
    DelaysStartAtCommit,
    /// A delay that started by a clock far ahead of the leader's starts again.
    DelaysRestart,
    /// A firing waits for the undecided transactions that use its timer's cell.
    FiringWaitsForIntents,
    /// A new leader fires the timers that were armed under earlier leaders.
    TimersAreInherited,
    /// An armed timer is a root, since it will act though no one refers to it.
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
    /// A park that saw it empty is not.
    PurgeSparesWhoSawNothing,

    // Backing up.

    /// A host admits no commit from its own image until every host has one.
    BackupHoldsCommits,
    /// No host forgets a commit from before the first image until after the last.
    BackupKeepsRecords,

    // Coming back.

    /// A restarted replica takes no part until all the others have answered it.
    AskBeforeVoting,
    /// It then takes on the highest term it learnt, and never votes in it.
    NoVoteInLearntTerm,
    /// It backs no one, itself included, whose log is behind the furthest end it learnt.
    BackNoOneBehind,
    /// It keeps asking until it has caught up, since that end may never have been flushed.
    AskUntilCaughtUp,
    /// It is not caught up until all have answered again, after the last of their first answers.
    AskAgainOnceAllHaveAnswered,
    /// A leader forgets what a restarted replica had acknowledged.
    LeaderForgetsAcks,
    /// A message from or to a replica's earlier incarnation is dropped.
    OldIncarnationsAreIgnored,
    /// A replica acknowledges an entry, or casts a vote, only once it is flushed.
    AckWaitsForDisk,

    // Moving replicas.

    /// A restarted replica asks the replicas that there are now, not those that its disk remembers.
    AskCurrentReplicas,
    /// A leader changes the configuration only once its last change is applied, and on every voter.
    OneStepAtATime,
    /// A lead check needs a majority of the voters: a learner is none, and of four it takes three.
    CheckNeedsMajority,
    /// A map older than a replica's configuration neither moves nor deletes that replica.
    OldMapsAreIgnored,
    /// A replica that comes back from when it was the only one is discarded, once that is known.
    LoneReplicaGivesWay,
    /// Such a replica first asks those who would know, by its map and by its node's seeds.
    LoneReplicaAsksWitnesses,
    /// A host's only replica gains others only once its witnesses have saved the order.
    GrowthIsWitnessed,
    /// Nor, if its node has the directory's only replica, until one of that node's seeds is a member.
    GrowthNeedsSeeds,
    /// Nothing is heard from a node that was removed or declared gone.
    DismissedAreIgnored,
    /// A placement controller that cannot hear most of the cluster finds no one absent.
    MinorityMovesNothing,

    // Reclaiming.

    /// A hold that is dropped while the hosts freeze still counts in that trace.
    DropsWaitForReport,
    /// A reference reaches a program only if it is still stored after its hold was declared.
    RefsAreConfirmed,
    /// A variable is missing only as of the last sweep, so a doomed attempt reruns rather than see that.
    MissingSinceSweep,
    /// What an undecided commit touches or refers to is a root.
    UndecidedAreRoots,
    /// A host that has frozen refuses references from a commit that began before the trace did.
    LateRefsAreRefused,
    /// A gateway that has missed a trace vouches only for workers that have answered it since.
    RollCall,
    /// Each connection is enrolled in a host's log before it is used to get or store a reference.
    EnrolFirst,
    /// A session keeps what it held at a fork until the child has enrolled or is gone.
    ForkKeepsHolds,
    /// A session that closes before then says no goodbye.
    GoodbyeWaitsForChildren,
    /// An import succeeds only if the host still keeps the export after the importer holds it.
    HostConfirmsImport,
    /// A quiet worker keeps what it holds, even with its connection closed.
    QuietKeepsHolds,
    /// An enrolled holder that no gateway accounts for may hold anything born before the horizon.
    SilentKeepsHorizon,
    /// So may a host that is absent.
    AbsentKeepsHorizon,
    /// The horizon moves up whenever references may have reached whoever is silent.
    ContactMovesHorizon,
    /// Marking ends only after two looks at every node in which nothing has happened.
    MarkingEndsEverywhere,
    /// A conductor lasts as long as its term, so that no two traces share a number.
    OneConductorPerTerm,

    // Dropping the outcomes of sessions that are gone.

    /// A session is enrolled before its first commit, whether or not it holds anything.
    CommittersEnrol,
    /// No unreleased record is dropped while a host has its session enrolled, or a gateway has it attached.
    OnlyTheGoneAreForgotten,
    /// No such record is dropped while a host has a transaction of its session prepared.
    ForgettingWaitsForDecisions,
    /// No such record is dropped in a trace from which a host is absent.
    ForgettingNeedsEveryHost,
    /// `resolve` says "not applied" only once a host has ruled out that the record was dropped.
    ForgottenIsNotRefused,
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
