//! One node's disk: a log that its replicas share, and a snapshot for each.
//!
//! A crash keeps what was flushed and any prefix of the rest. A saved snapshot drops the records
//! that it covers, and a rewrite drops those before it, so recovery cannot rely on them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tessel_io::disk::{DiskEvent, Snapshot, Stored, StoredReplica};
use tessel_state::State;
use tessel_wire::log::{Point, Record};
use tessel_wire::{ClusterMap, HostId, Predecessors, Runs, StopMarks, frame};

use crate::dice::Dice;

/// What survives a crash.
#[derive(Clone, Default)]
pub struct DurableState {
    pub map: Arc<ClusterMap>,
    pub runs: Runs,
    pub predecessors: Predecessors,
    pub stop_marks: StopMarks,
    pub replicas: BTreeMap<HostId, Files>,
}

#[derive(Clone, Default)]
pub struct Files {
    pub snapshot: Option<Snapshot>,
    records: Vec<Record>,
}

struct Append {
    host: HostId,
    number: u64,
    records: Vec<Record>,
}

#[derive(Default)]
pub struct Disk {
    pub durable_state: DurableState,
    unflushed: VecDeque<Append>,
    /// How many of `unflushed` the running flush covers.
    flushing: usize,
    unsaved: VecDeque<(HostId, Snapshot)>,
    /// Background work, which a crash may leave undone.
    pub next_map: Option<Arc<ClusterMap>>,
    pub next_predecessors: Option<Predecessors>,
    pub discards: Vec<HostId>,
}

impl Disk {
    pub fn founding(map: &Arc<ClusterMap>, hosts: impl Iterator<Item = HostId>) -> Self {
        Self::starting(map, hosts, Snapshot::founding)
    }

    pub fn starting(
        map: &Arc<ClusterMap>,
        hosts: impl Iterator<Item = HostId>,
        first: impl Fn(HostId) -> Snapshot,
    ) -> Self {
        let files = |host| Files { snapshot: Some(first(host)), records: Vec::new() };
        let replicas = hosts.map(|host| (host, files(host))).collect();
        let durable_state = DurableState { map: map.clone(), replicas, ..DurableState::default() };
        Self { durable_state, ..Self::default() }
    }

    pub fn has_snapshot(&self, host: HostId) -> bool {
        self.durable_state.replicas.get(&host).is_some_and(|files| files.snapshot.is_some())
    }

    pub fn is_idle(&self) -> bool {
        self.unflushed.is_empty() && self.unsaved.is_empty()
    }

    /// Saves the map, and deletes the replicas that have no other work left.
    pub fn finish_chores(&mut self) -> Vec<DiskEvent> {
        if let Some(predecessors) = self.next_predecessors.take() {
            self.durable_state.predecessors = predecessors;
        }
        let saved = self.next_map.clone().map(DiskEvent::MapSaved);
        self.durable_state.map = self.next_map.take().unwrap_or(self.durable_state.map.clone());
        let is_done = |host: &mut HostId| {
            self.unflushed.iter().all(|append| append.host != *host)
                && self.unsaved.iter().all(|(other, _)| other != host)
        };
        let done: Vec<_> = self.discards.extract_if(.., is_done).collect();
        self.durable_state.replicas.retain(|host, _| !done.contains(host));
        saved.into_iter().chain(done.into_iter().map(DiskEvent::Discarded)).collect()
    }

    pub fn append(&mut self, host: HostId, number: u64, records: Vec<Record>) {
        self.unflushed.push_back(Append { host, number, records });
    }

    pub fn is_flushed(&self) -> bool {
        self.unflushed.is_empty()
    }

    /// Starts a flush, if one is needed and none is running.
    pub fn start_flush(&mut self) -> bool {
        let starts = self.flushing == 0 && !self.unflushed.is_empty();
        if starts {
            self.flushing = self.unflushed.len();
        }
        starts
    }

    pub fn finish_flush(&mut self, log_limit: usize) -> Vec<DiskEvent> {
        let mut reached = BTreeMap::new();
        for append in self.unflushed.drain(..std::mem::take(&mut self.flushing)) {
            let files = self.durable_state.replicas.entry(append.host).or_default();
            files.records.extend(append.records);
            let rewrite = files.records.iter().rposition(|it| matches!(it, Record::Rewrite(..)));
            files.drop_oldest(rewrite.unwrap_or(0));
            reached.insert(append.host, append.number);
        }
        let mut events = Vec::new();
        for (host, number) in reached {
            events.push(DiskEvent::Flushed(host, number));
            if self.durable_state.replicas[&host].records.len() > log_limit {
                events.push(DiskEvent::WantSnapshot(host));
            }
        }
        events
    }

    pub fn start_save(&mut self, host: HostId, mut snapshot: Snapshot, encodes: bool) {
        if encodes {
            let mut rebuilt = State::default();
            for mutation in snapshot.state.clone().into_mutations() {
                rebuilt.apply(frame::decode(&frame::encode(&mutation)).expect("an edit decodes"));
            }
            snapshot.state = rebuilt;
        }
        self.unsaved.push_back((host, snapshot));
    }

    pub fn finish_save(&mut self) -> Option<DiskEvent> {
        let (host, snapshot) = self.unsaved.pop_front()?;
        let (files, point) = (self.durable_state.replicas.entry(host).or_default(), snapshot.point);
        files.snapshot = Some(snapshot);
        files.drop_covered(point);
        Some(DiskEvent::Saved(host, point))
    }

    pub fn give_up_save(&mut self) -> Option<DiskEvent> {
        let (host, snapshot) = self.unsaved.pop_front()?;
        Some(DiskEvent::Unsaved(host, snapshot.point))
    }

    /// Returns how many records were lost: all that were unflushed, if it had `written_none`.
    pub fn crash(&mut self, written_none: bool, dice: &mut Dice) -> usize {
        let written: Vec<_> = (self.unflushed.drain(..))
            .flat_map(|append| append.records.into_iter().map(move |record| (append.host, record)))
            .collect();
        let kept = if written_none || dice.chance(0.3) { 0 } else { dice.below(written.len() + 1) };
        let lost = written.len() - kept;
        for (host, record) in written.into_iter().take(kept) {
            self.durable_state.replicas.entry(host).or_default().records.push(record);
        }
        for _ in 0..dice.below(self.unsaved.len() + 1) {
            self.finish_save();
        }
        self.unsaved.clear();
        self.next_predecessors = None;
        let next_map = self.next_map.take();
        // The real store saves the map, then drops the entries, and last deletes the snapshot.
        for host in std::mem::take(&mut self.discards).into_iter().filter(|_| dice.chance(0.5)) {
            self.durable_state.map = next_map.clone().unwrap_or(self.durable_state.map.clone());
            self.durable_state
                .replicas
                .entry(host)
                .or_default()
                .records
                .push(Record::Restart(Point::default()));
        }
        self.flushing = 0;
        lost
    }

    pub fn recover(&mut self) -> Stored {
        self.durable_state
            .replicas
            .iter_mut()
            .map(|(&host, files)| (host, files.recover()))
            .collect()
    }
}

impl Files {
    fn recover(&mut self) -> StoredReplica {
        let replica = StoredReplica::replay(self.snapshot.clone(), self.records.iter().cloned())
            .expect("an undamaged log joins up with its snapshot");
        // As the real store does, so that entries which the replay dropped stay dropped.
        if let (Some(snapshot), []) = (&replica.snapshot, &replica.entries[..]) {
            self.records.push(Record::Restart(snapshot.point));
        }
        replica
    }

    /// Drops the oldest records, as far as a snapshot at `point` covers them.
    fn drop_covered(&mut self, point: Point) {
        let covered = |record: &&Record| match record {
            Record::Entries(entries) | Record::Rewrite(_, entries) => {
                entries.iter().all(|entry| entry.point.index <= point.index)
            }
            Record::Restart(from) => from.index <= point.index,
            Record::Ballot(_) | Record::Estimate(..) => true,
        };
        self.drop_oldest(self.records.iter().take_while(covered).count());
    }

    /// Drops this many records, except for the last ballot among them.
    fn drop_oldest(&mut self, count: usize) {
        let ballot = self.records.drain(..count).rfind(|r| matches!(r, Record::Ballot(_)));
        self.records.splice(..0, ballot);
    }
}
