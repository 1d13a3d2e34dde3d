//! This crate's safety rules, each of which a test can switch off.

tessel_base::rules! {
    /// A follower that has fetched dormant variables applies the entry that wakes them, and does not leave it.
    FetchedVariablesWakeAtOnce,
    // Committing.

    /// A large entry is not sent to a follower again because an empty append has overtaken it.
    ProbeIsSentOnce,
    /// A large commit's values reach a majority before it is logged, so that later entries do not wait for them.
    LargeValuesArePreloaded,
    /// A question about such a commit waits for its preload, and does not send it into the log whole.
    QuestionsAwaitPreloads,
    /// A member that stalls briefly while another is told to stop is not logged out.
    StopsOutwaitStalls,
    /// The election timeout doubles while elections keep throwing large entries away.
    ElectionsWaitForLargeEntries,
    /// A snapshot or a digest leaves out what only other replicas' disks have made durable.
    SnapshotsWaitForOwnDisk,
    /// A leader stops proposing when its own disk is far behind what is committed.
    LeaderStaysNearOwnDisk,
    /// An entry of a host of five is durable only once three disks have it, however few voters are left.
    FiveReplicasKeepThreeDisks,
    /// A restarted replica that finds a majority's disks gone also asks the nodes of unfinished moves.
    LostMajorityAsksAllVisited,
    /// After a majority is lost, the host uses no term that it may have used.
    LostTermsAreLeapt,
    /// A replica leaps over such terms only if it has been given an override.
    OnlyOverridesLeap,
    /// A configuration that may have been lost with that majority shortens no restarted replica's wait.
    LostConfigurationsAreDoubted,
    /// A replica is discarded if it took entries for committed that were lost with that majority.
    LostCommitsAreDiscarded,
    /// A replica that obeys an override leaves a gap in the terms, which tells the next leader of it.
    OverridesSkipTerms,
    /// A host that has lost the folders of most of its replicas serves again only on an operator's word.
    LostMajorityAwaitsOperator,
    /// A voter whose log has gone waits for that word too, even if it takes its folder for the latest.
    BlankVotersAwaitOperator,
    /// A replica that already follows a leader catches up, however many other logs are lost meanwhile.
    LeaderMakesUpForLostLogs,
    /// A lost log is not counted against its own replica once a leader has kept a quorum without it.
    SteadyLeaderAdmitsLostLogs,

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

    /// A replica that hears of a later run from a third node stops talking to the earlier one.
    LaterRunsTakeLinksDown,
    /// A leader tells all the replicas of each other's latest runs before it gives a learner a vote.
    NewcomersAreBriefed,

    // Restarting beside a dead node.

    /// A restarted replica skips no one while a configuration that it has heard of has under five voters.
    SkipNeedsFiveVoters,
    /// It skips one node at most.
    OnlyOneIsSkipped,
    /// It skips no one unless the replicas that answer have kept running.
    SkipNeedsSoundDisks,
    /// The followers of a new host do without its joiner only if none of them knows of a run of that node.
    OnlyUnstartedJoinersAreSkipped,
    /// Among five, a replica that has heard of a later run tells each peer before it sends it anything else.
    RepliesWaitForRuns,
    /// A leader that hears of a later run from a third node forgets what the earlier one acknowledged.
    LaterRunsVoidAcks,
    /// A candidate that does so forgets the earlier run's vote.
    LaterRunsVoidVotes,
    /// A host of five shrinks only once each voter that stays has been told of the latest runs.
    ShrinkingWaitsForRuns,
    /// In a pair, a restarted replica takes no part while an earlier run of its node could count.
    PairNeedsEndedRuns,
    /// A stop mark excuses it from that only once the members that are logged out have answered.
    RebootedPairsNeedThird,
    /// A stop mark excuses nothing once the host has gone on.
    PassedMarksProveNothing,
    /// A pair waits for those members if it has a stop mark, unless the mark's owner is beside a partner that has kept running.
    MarkedPairsNeedThird,
    /// A replica that rejoins a pair skips a term, so that the host passes any mark that the replica has forgotten.
    PairsSkipATerm,
    /// After an override, the last of a pair counts each node that may have voted with its lost partner.
    EveryPossibleVoterStandsIn,

    // Counting the time without a leader.

    /// A new leader goes by the least estimate of the time, among those of a majority.
    LeastEstimateCounts,
    /// A replica that has lost its estimate takes the least of a majority's as it rejoins.
    LostEstimatesAreRebuilt,
    /// It ignores an estimate from a term before that of the last logged reading.
    OldEstimatesAreIgnored,
    /// A replica saves its estimate again when its wall clock is set.
    EstimatesFollowSteps,

    // Moving replicas.

    /// A restarted replica asks the replicas that there are now, not those that its disk remembers.
    AskCurrentReplicas,
    /// A leader changes the configuration only once its last change is applied, and on every voter.
    OneStepAtATime,
    /// A replica that leaves loses its vote before another on its machine gets one.
    VotersKeepApart,
    /// A read index needs a majority of the voters. A learner does not count, and four voters need
    /// three.
    CheckNeedsMajority,
    /// A map older than a replica's configuration neither moves nor deletes that replica.
    OldMapsAreIgnored,
    /// A replica whose disk dates from when it was its host's only replica is discarded, once it
    /// learns that the host has moved on.
    LoneReplicaGivesWay,
    /// A leader that answers a gateway rests no longer, and so notices if it has lost its majority.
    RequestsEndRests,
}
