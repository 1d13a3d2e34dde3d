//! This crate's safety rules, each of which a test can switch off.

tessel_base::rules! {
    /// While replicas are lent, no input passes one that is held, unless that is the traffic of a log.
    HeldInputsKeepTheirOrder,
    /// A folder from before its cluster left one machine stops when it hears of the grown cluster.
    OutgrownFoldersStop,
    /// A folder that is being rebuilt records each host in which it has caught up.
    HostsAreRebuiltOneByOne,
    /// A node that suspects a peer looks for a relay to it.
    BrokenLinksAreGoneRound,
    /// In a large cluster, each new leader announces itself by gossip.
    LeadersAreGossiped,
    /// Gossip reaches every survivor of the loss of one machine or zone.
    GossipCrossesMachines,
    /// In a large cluster, the messages that end a commit wait long for a packet to travel in.
    TidyingWaitsForPackets,
    /// A change of the path between two nodes counts as a broken link, at both ends.
    TurnIsABrokenLink,
    /// A run of a node that a later run has superseded is not believed, and stops.
    EarlierRunsAreIgnored,
    /// A node saves the runs in a question or an answer before it acts on that message.
    RunsAreSavedFirst,
    /// An answer tells the asker the runs of the host's other replicas too.
    AnswersCarryAllRuns,
    /// Questions and answers also carry the runs of nodes that have no replica of the host.
    RunsOutliveReplicas,
    /// A question or an answer waits for the disk to have its own runs, and not those heard of since.
    LaterRunsAreNotAwaited,
    /// A folder that replaces another makes a higher claim, which no start on the other can beat.
    ReplacedFoldersAreRetired,
    /// A replica skips no node while an earlier process of its own node may be running.
    OverrideNeedsEndedRuns,
    /// Nodes tell each other and their leaders of every override, so that all hosts follow it.
    OverridesArePassedOn,
    /// The word that an earlier process has stopped counts only where a peer would refuse its restart.
    StopNeedsAnAnswer,
    /// A moved disk raises its claim once its peers have accepted it, and before it takes part.
    MovedDisksConfirmClaims,
    /// A replica on the disk whose host is newer than the saved map is kept until the map has it.
    UnmappedReplicasAreKept,
    /// Nothing is heard from a node that was removed or declared gone.
    DismissedAreIgnored,
    /// A placement controller that cannot hear most of the cluster marks no node as absent.
    MinorityMovesNothing,
    /// A leaving node is dropped only once two of the directory's replicas have saved the map that moved its replicas.
    DepartureIsSavedTwice,

    // Snapshots.

    /// A reader shares only a cut that begins after its request has arrived.
    ReadersAwaitFreshCut,
}
