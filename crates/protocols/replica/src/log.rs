//! The tail of the log, in memory, where Raft reads it. The disk is read only at a start.
//!
//! The entries are consecutive, starting with the one after `base`. Only applied entries are
//! trimmed.

use std::collections::{BTreeSet, VecDeque};

use tessel_wire::NodeId;
use tessel_wire::log::{Configuration, Entry, Point};
use tessel_wire::replica::KnownReplicas;

use super::codec;

/// See the [module](self).
pub struct Log {
    /// The newest configuration that is known to be committed, and the one after it.
    settled: Configuration,
    proposed: Option<Configuration>,
    is_repeated: bool,
    /// What is in force in place of the last configuration, until the next is appended (`pairing`).
    stand_in: Option<Configuration>,

    base: Point,
    entries: VecDeque<Entry>,
    bytes: usize,
    appended_bytes: u64,
    /// The index of the newest entry that was over [`LARGE_BYTES`].
    last_large: u64,
}

const LARGE_BYTES: usize = 512 << 10;

fn is_large(entry: &Entry) -> bool {
    entry.data.len() > LARGE_BYTES
}

/// The size of the largest of `entries`, if it is large.
pub fn largest<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Option<usize> {
    entries.into_iter().filter(|entry| is_large(entry)).map(|entry| entry.data.len()).max()
}

/// About how much memory an entry takes.
pub fn weight(entry: &Entry) -> usize {
    entry.data.len() + size_of::<Entry>()
}

impl Log {
    pub fn new(me: NodeId, configuration: Configuration, base: Point, entries: Vec<Entry>) -> Self {
        let mut log = Self {
            settled: configuration,
            proposed: None,
            is_repeated: false,
            stand_in: None,

            base,
            entries: VecDeque::new(),
            bytes: 0,
            appended_bytes: 0,
            last_large: 0,
        };
        // Ignore the entries if there is no snapshot, or if the snapshot is of a later term than
        // they are.
        if !log.is_blank() && entries.first().is_some_and(|first| first.point.term >= base.term) {
            log.append(&entries);
        }
        // A sole voter's disk is a majority, so its configuration is committed. The replica that it
        // replaced may be gone by now.
        if log.configuration().voters == [me] {
            log.note_applied(log.end().index);
        }
        log
    }

    /// Whether this replica has never been founded or rebuilt.
    pub fn is_blank(&self) -> bool {
        self.base.index == 0
    }

    /// The newest entry that is no longer kept.
    pub fn base(&self) -> Point {
        self.base
    }

    /// About how much memory the entries take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The size of all that has been appended since this replica started.
    pub fn appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    pub fn end(&self) -> Point {
        self.entries.back().map_or(self.base, |entry| entry.point)
    }

    pub fn entry(&self, index: u64) -> &Entry {
        &self.entries[(index - self.base.index - 1) as usize]
    }

    /// The point of the base or of a kept entry.
    pub fn point(&self, index: u64) -> Point {
        if index == self.base.index { self.base } else { self.entry(index).point }
    }

    /// The configuration in force.
    pub fn configuration(&self) -> &Configuration {
        self.stand_in().unwrap_or(self.last_logged())
    }

    fn last_logged(&self) -> &Configuration {
        self.proposed.as_ref().unwrap_or(&self.settled)
    }

    pub fn stand_in(&self) -> Option<&Configuration> {
        self.stand_in.as_ref().filter(|stand_in| stand_in.at == self.last_logged().at)
    }

    /// Gives `nodes` votes that no entry records.
    pub fn let_stand_in(&mut self, nodes: &BTreeSet<NodeId>) {
        let stand_in = self.stand_in.insert(self.last_logged().clone());
        stand_in.learners.retain(|learner| !nodes.contains(learner));
        stand_in.voters.extend(nodes);
    }

    pub fn settled_configuration(&self) -> &Configuration {
        &self.settled
    }

    /// Where the replicas may be, according to this log. A snapshot from before the host's first
    /// move has no configuration, so `settled` is then the map's. The entries may hold an earlier
    /// configuration, which names replicas that have since left. One with only the `fewest` members counts as a pair.
    pub fn known_replicas(&self, fewest: usize) -> KnownReplicas {
        let mut known_replicas = KnownReplicas::from(&self.settled);
        let later = self.proposed.iter().filter(|proposed| proposed.at > self.settled.at);
        for configuration in later.chain([&self.settled]) {
            let since = self.settled.at;
            let has_pair =
                configuration.voters.len() > 1 && configuration.nodes().count() <= fewest;
            known_replicas.merge(KnownReplicas { since, has_pair, ..configuration.into() });
        }
        known_replicas
    }

    /// Whether the last configuration to be appended has the members of the one before.
    pub fn is_repeated(&self) -> bool {
        self.is_repeated
    }

    pub fn note_applied(&mut self, index: u64) {
        if let Some(configuration) =
            self.proposed.take_if(|configuration| configuration.at.index <= index)
        {
            self.settled = configuration;
        }
    }

    pub fn has_large_entry_after(&self, index: u64) -> bool {
        self.last_large > index
    }

    /// Adds consecutive entries, which replace any at or after the first one's index.
    pub fn append(&mut self, entries: &[Entry]) {
        for entry in entries {
            let place = (entry.point.index - self.base.index - 1) as usize;
            self.bytes -= self.entries.drain(place..).map(|old| weight(&old)).sum::<usize>();
            self.bytes += weight(entry);
            self.appended_bytes += weight(entry) as u64;
            if is_large(entry) {
                self.last_large = entry.point.index;
            }
            self.proposed.take_if(|configuration| configuration.at.index >= entry.point.index);
            if let Some(next) = codec::configuration(entry) {
                self.is_repeated = next.nodes().eq(self.configuration().nodes());
                // A leader proposes a configuration only once the one before is committed.
                if let Some(before) = self.proposed.replace(next) {
                    self.settled = before;
                }
            }
            self.entries.push_back(entry.clone());
        }
    }

    /// Drops the oldest entries, none later than `through`, until at most `bytes` are kept.
    pub fn trim(&mut self, through: u64, bytes: usize) {
        while self.bytes > bytes
            && let Some(oldest) = self.entries.pop_front_if(|entry| entry.point.index <= through)
        {
            self.bytes -= weight(&oldest);
            self.base = oldest.point;
        }
    }

    /// Drops every entry, to go on from a snapshot at `base`.
    pub fn restart(&mut self, base: Point, configuration: Option<&Configuration>) {
        self.entries.clear();
        (self.proposed, self.is_repeated) = (None, false);
        configuration.inspect(|configuration| self.settled.clone_from(configuration));
        (self.base, self.bytes) = (base, 0);
    }
}
