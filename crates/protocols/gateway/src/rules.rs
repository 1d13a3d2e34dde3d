//! This crate's safety rules, each of which a test can switch off.

tessel_base::rules! {
    // Reading.

    /// A commit's decider is asked only once every other participant has voted yes.
    DeciderIsAskedLast,
    /// A commit is reported only once the hosts at which it places jobs have durably recorded its decision.
    SubmitsAwaitDecisions,
    /// Nor do its other participants get the decision before then.
    PlacersAreToldFirst,
    /// A woken call shares only a read that was sent after its own last answer arrived.
    SharedReadsAreFresh,

    // Committing.

    /// A read does not count as lost in a failover while an inherited transaction may yet bring it back.
    InheritedChangesAreAwaited,
    /// A commit that a later leader accepted reruns a parked call, even if its answers are the same again.
    LaterCommitsAreNoDoubt,
    /// A gateway keeps hearing from the leader of each host that a wakeup depends on, or searches for it.
    WatchesAreLeases,
    /// A leader that was lost with its link is probed once that works again, whatever the retry budget says.
    ReturnedLeadersAreProbed,
    /// A gateway tells its workers when a host that they may need is out of its reach.
    CutOffWorkersAreTold,
    /// It also tells them where that host's silent replicas are.
    HintsNameSilentReplicas,
    /// A commit is handed back as having had no effect only if it has been sent to no host.
    OnlyUnsentAreHandedBack,
    /// A request for a commit's outcome waits for admission, unless the gateway has a round for that commit.
    ResolvesAwaitAdmission,
    /// An unsent commit that has waited for a lost host waits for admission again.
    HeldCommitsAwaitAdmission,
    /// A queue that claims pass over decides the commits that put to it, so no claim waits for those.
    PreferredQueuesDecide,
    /// A commit does not wait for a host that is down, if its bounds do not hold at one that is up.
    VainCommitsDoNotWait,
    /// A worker is told of a park that is due and has been put off, so that it can wake the call by itself.
    WorkersHearOfDueParks,
    /// The more gateways there are, the smaller each one's window at an overloaded node may become.
    GatewaysShareTheLeastWindow,
    /// After a failover, only a call that began before its connection did keeps its whole age.
    OnlyMovedCallsKeepAnyAge,
    /// Even calls that are under way wait for admission, if their session has far too many of them.
    FloodsGoInTurn,
    /// A commit is remembered until its worker has released it.
    RememberForWorker,
    /// A commit is remembered until every participant has durably decided it.
    RememberForHosts,

    // Batches.

    /// A first attempt's commit is not sent if it has read a key that other calls on its node are queuing to write.
    DoomedCommitsAreNotSent,
    /// A batch shows nothing until its hosts' answers share a timestamp.
    SnapshotIsOneState,
    /// The members of a batch name the same epochs, since a host would take one member's word for them all.
    BatchesShareEpochs,
    /// A batch validates all that it has shown beside a speculative value, even to a call that left it.
    BatchValidatesWhatItShows,
    /// If the hosts have no record of a batch, each member is recovered by itself.
    MembersOutliveBatch,

    // Purging the emptied elements of tables.

    /// A park that saw an element filled is woken by news that it may have been purged.
    PurgeWakesWhoSawValue,
    /// A park that saw an element empty reruns if it may since have been filled and emptied again.
    PurgeRerunsEarlierReaders,

    /// A call does not use up its hold limit because its hosts are slow to answer.
    SlowAnswersAreNotCharged,

    // Reclaiming.

    /// A variable that a commit stores is a root for as long as the commit's gateway does not know
    /// the outcome.
    CommitsInFlightAreRoots,
    /// A quiet worker keeps what it holds, even with its connection closed.
    QuietKeepsHolds,
    /// A gateway keeps a closed connection while a host at which it has enrolled is away.
    HoldsOutlastOutages,
    /// A node that is stopping ends its workers' connections before it deposits their holds.
    DepositEndsConnections,
    /// A node deposits no holds while a commit of its own that stores a reference is undecided.
    DepositWaitsForCommits,
}
