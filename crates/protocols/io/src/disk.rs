//! What a node asks of its disk, and what it finds there when it starts.
//!
//! A finished write is one more input, so a test can crash a node on either side of it. A write
//! that finds the disk full waits for room, but a snapshot is given up. A write that fails otherwise
//! is never reported: the driver stops the node.

use std::collections::BTreeMap;
use std::sync::Arc;

use tessel_state::{Bundle, Fetch, Fetched, State};
use tessel_wire::consistency::Digest;
use tessel_wire::log::{Ballot, Entry, Point, Record};
use tessel_wire::{ClusterMap, Estimate, HostId, Predecessors, Runs, Term, WallTime};

/// One consistency check: its leader's term, and that leader's number for it.
pub type CheckId = (Term, u64);

/// Work for the disk.
#[derive(Debug)]
pub enum DiskJob {
    /// Logs the records after those of every earlier `Append`, and flushes them.
    Append {
        /// The host that the records belong to.
        host: HostId,
        /// A number that rises with each of this host's appends.
        number: u64,
        /// The records, in order.
        records: Vec<Record>,
    },
    /// Replaces the host's snapshot atomically, without holding up appends. One host's snapshots
    /// are saved in order. The entries that a saved snapshot covers need not be kept.
    Snapshot(HostId, Box<Snapshot>),
    /// Reads the host's snapshot back, after any that were given before have been saved.
    Load(HostId),
    /// Replaces the node's saved map atomically.
    Map(Arc<ClusterMap>),
    /// Replaces the saved runs atomically, without waiting for the map or for snapshots.
    Runs(Runs),
    /// Replaces the saved predecessors atomically. Nothing waits for it, since an older file only
    /// holds up more overrides.
    Predecessors(Box<Predecessors>),
    /// Moves dormant variables out of memory, with [`Bundle::spill`]. It need not be durable.
    Spill(Arc<Bundle>),
    /// Calls [`Fetch::read`], without waiting for appends or snapshots.
    Fetch(HostId, Fetch),
    /// Calls [`State::into_digest`], without holding up appends.
    Digest(HostId, CheckId, Box<State>),
    /// Drops a large value, at any time and on any thread but the node's own.
    Dispose(Litter),
    /// Deletes the node's replica of the host, once every earlier job is done. A crash may leave
    /// the replica's last snapshot behind, but only if the map that came before this job has been
    /// saved.
    Discard(HostId),
}

/// Something that takes so long to drop that commits should not wait for it.
pub struct Litter(#[expect(dead_code, reason = "it is only dropped")] Box<dyn Send>);

impl Litter {
    /// Wraps the thing to be dropped.
    pub fn of(thing: impl Send + 'static) -> Self {
        Self(Box::new(thing))
    }
}

impl std::fmt::Debug for Litter {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("litter")
    }
}

/// The result of a [`DiskJob`], or a request from the disk.
#[derive(Clone, Debug, PartialEq)]
pub enum DiskEvent {
    /// The host's appends up to this number are durable.
    Flushed(HostId, u64),
    /// The host's snapshot at this point is durable.
    Saved(HostId, Point),
    /// The disk had no room for the host's snapshot at this point, and still has the one before.
    Unsaved(HostId, Point),
    /// The host's snapshot has been read back.
    Loaded(HostId, Box<Snapshot>),
    /// A new snapshot of this host would let the log shrink. The disk repeats this for as long as
    /// it is true.
    WantSnapshot(HostId),
    /// Some of the host's dormant variables have been read back.
    Fetched(HostId, Fetched),
    /// The state that was given for this consistency check has been hashed.
    Digested(HostId, CheckId, Digest),
    /// The replica is deleted, and no more events about it will follow.
    Discarded(HostId),
    /// This map is durable.
    MapSaved(Arc<ClusterMap>),
    /// These runs are durable.
    RunsSaved(Runs),
}

/// A host's committed state as of a point in its log.
#[derive(Clone, Debug, PartialEq)]
pub struct Snapshot {
    /// The last entry that the snapshot includes.
    pub point: Point,
    /// The state. It shares its memory with the live state.
    pub state: State,
}

impl Snapshot {
    /// The snapshot that a new host starts from. Only founding a cluster or joining one writes it,
    /// so a replica that has lost its disk can never be mistaken for a new host.
    pub fn founding(host: HostId) -> Self {
        Self { point: Point { term: Term(1), index: 1 }, state: State::founding(host) }
    }

    /// The snapshot that a host of a restored cluster starts from.
    ///
    /// Raft assumes that two logs which share an entry also share all the entries before it. So the
    /// backup's data counts as one entry after the founding entry, and a replica that was founded
    /// empty is merely behind. No leader writes an entry at this point, because the first election
    /// is for term 2.
    pub fn restored(state: State) -> Self {
        Self { point: Point { term: Term(1), index: 2 }, state }
    }
}

/// All the replicas that a node found on its disk.
pub type Stored = BTreeMap<HostId, StoredReplica>;

/// One replica, as read from the disk. The default is a blank replica, which its leader will
/// rebuild.
#[derive(Clone, Debug, Default)]
pub struct StoredReplica {
    /// The newest snapshot, or `None` if the replica is blank.
    pub snapshot: Option<Snapshot>,
    /// The last term and vote that were logged.
    pub ballot: Ballot,
    /// The consecutive entries that follow the snapshot.
    pub entries: Vec<Entry>,
    /// The last [`Record::Estimate`], if the log still has one.
    pub estimate: Option<(Estimate, WallTime)>,
}

/// The log does not join up with the snapshot, so part of one of them is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the snapshot reaches entry {snapshot}, but the log needs it to reach {needed}")]
pub struct Disjoint {
    snapshot: u64,
    needed: u64,
}

impl StoredReplica {
    /// Whether the replica has just been founded, and has never voted or logged an entry.
    pub fn is_newly_founded(&self) -> bool {
        self.snapshot.is_some() && self.ballot == Ballot::default() && self.entries.is_empty()
    }

    /// Rebuilds a replica from its newest snapshot and its records, oldest first. The earliest
    /// records may be missing, if the snapshot covers their entries and a later one has the ballot.
    pub fn replay(
        snapshot: Option<Snapshot>,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<Self, Disjoint> {
        let base = snapshot.as_ref().map_or(Point::default(), |snapshot| snapshot.point);
        let (mut ballot, mut entries, mut needed) = (Ballot::default(), Vec::<Entry>::new(), 0);
        let mut estimate = None;
        for record in records {
            match record {
                Record::Ballot(latest) => ballot = latest,
                Record::Estimate(latest, wall) => estimate = Some((latest, wall)),
                Record::Restart(point) => (entries, needed) = (Vec::new(), point.index),
                Record::Rewrite(point, kept) => (entries, needed) = (kept, point.index),
                Record::Entries(new) => {
                    let Some(first) = new.first().map(|entry| entry.point.index) else { continue };
                    entries.truncate(entries.partition_point(|entry| entry.point.index < first));
                    if entries.last().is_none_or(|last| last.point.index + 1 != first) {
                        (entries, needed) = (Vec::new(), first.saturating_sub(1));
                    }
                    entries.extend(new);
                }
            }
        }
        if base.index < needed {
            return Err(Disjoint { snapshot: base.index, needed });
        }
        // A crash between saving a leader's snapshot and logging the restart leaves a log that
        // disagrees with the snapshot, and so was never committed.
        let disagrees = |entry: &Entry| entry.point.index == base.index && entry.point != base;
        if entries.iter().any(disagrees) {
            entries.clear();
        }
        entries.retain(|entry| entry.point.index > base.index);
        Ok(Self { snapshot, ballot, entries, estimate })
    }
}
