//! The **ledger** records what is in each segment, and so which segments can be dropped.
//!
//! The ledger is told of a batch or a snapshot only once that is durable. Segments are dropped only
//! from the old end. No thread does I/O while it holds the ledger's lock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};

use tessel_wire::log::{Ballot, Point, Record};
use tessel_wire::{HostId, Term, frame};

use super::batch::{self, Batch};
use super::manifest::{FIRST_OFFSET, Manifest, Segment};
use super::packing::{self, Run};
use crate::snapshot::Saved;

#[derive(Clone)]
pub struct SharedLedger(Arc<Mutex<Ledger>>);

impl SharedLedger {
    pub fn new(ledger: Ledger) -> Self {
        Self(Arc::new(Mutex::new(ledger)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Ledger> {
        self.0.lock().expect("the ledger's methods do not panic")
    }
}

pub struct Ledger {
    /// The segments that have batches, oldest first. New batches go to the last, so there is always
    /// one.
    used: VecDeque<Used>,
    /// The segments that are in the manifest and still empty.
    ready: VecDeque<Segment>,
    next_batch: u64,
    hosts: BTreeMap<HostId, Account>,
    /// The most that the log's limit may be, for the size of the node's disk and memory.
    pub ceiling_bytes: u64,
    writing: Option<Writing>,
}

/// The snapshot that is being written.
#[derive(Clone, Copy)]
struct Writing {
    host: HostId,
    written_bytes: u64,
    /// What [`Ledger::room_bytes`] was when it began.
    room_bytes: u64,
}

struct Used {
    segment: Segment,
    first_batch: u64,
    /// Where its last batch ends.
    end: u64,
    /// The room that its batches would take with no padding.
    content: u64,
    /// Each host's last entry in this segment that has not been replaced since.
    tops: BTreeMap<HostId, Point>,
}

impl Used {
    fn new(segment: Segment, first_batch: u64) -> Self {
        Self { segment, first_batch, end: FIRST_OFFSET, content: 0, tops: BTreeMap::new() }
    }

    fn bytes(&self) -> u64 {
        self.end.max(self.segment.size)
    }

    fn is_packed(&self) -> bool {
        self.segment.slot >= packing::FIRST_SLOT
    }
}

#[derive(Default)]
struct Account {
    ballot: Ballot,
    saved: Saved,
    /// How many snapshots are on their way to the disk.
    saving: usize,
    /// The size of its last [`Record::Rewrite`], if it has saved no snapshot since.
    rewritten_bytes: u64,
}

impl Ledger {
    /// The ledger as it was before the manifest's first batch.
    pub fn new(manifest: &Manifest) -> Self {
        let account = |(&host, &ballot)| (host, Account { ballot, ..Account::default() });
        Self {
            used: [Used::new(manifest.segments[0], manifest.first_batch)].into(),
            ready: manifest.segments[1..].iter().copied().collect(),
            next_batch: manifest.first_batch,
            hosts: manifest.ballots.iter().map(account).collect(),
            ceiling_bytes: u64::MAX,
            writing: None,
        }
    }

    pub fn manifest(&self) -> Manifest {
        let used = self.used.iter().map(|used| used.segment);
        Manifest {
            segments: used.chain(self.ready()).collect(),
            first_batch: self.used[0].first_batch,
            next_batch: self.next_batch,
            ballots: self.hosts.iter().map(|(&host, it)| (host, it.ballot)).collect(),
            floors: self.hosts.iter().map(|(&host, it)| (host, it.saved.point.index)).collect(),
        }
    }

    /// Bounds on the size of a snapshot of `host`, unless it has shrunk. All of the log may be its new data.
    pub fn stored_bytes(&self, host: HostId) -> RangeInclusive<u64> {
        let saved = self.hosts.get(&host).map_or(0, |it| it.saved.bytes);
        saved..=saved + self.log_bytes()
    }

    pub fn next_batch(&self) -> u64 {
        self.next_batch
    }

    /// The segment in use, and where its last batch ends.
    pub fn tail(&self) -> (Segment, u64) {
        let last = self.used.back().expect("a segment is in use");
        (last.segment, last.end)
    }

    /// The segments that are in the manifest and have no batch yet.
    pub fn ready(&self) -> impl Iterator<Item = Segment> {
        self.ready.iter().copied()
    }

    /// Moves on to the next segment, if one is ready.
    pub fn roll(&mut self) -> Option<Segment> {
        let segment = self.ready.pop_front()?;
        self.used.push_back(Used::new(segment, self.next_batch));
        Some(segment)
    }

    pub fn wants_segment(&self) -> bool {
        let (segment, end) = self.tail();
        self.ready.is_empty() && end > segment.size / 2
    }

    pub fn add_ready(&mut self, segment: Segment) {
        self.ready.push_back(segment);
    }

    /// Enters a batch that ends at `end` in the segment in use.
    pub fn note_batch(&mut self, batch: &Batch, end: u64) {
        for (host, records) in batch {
            records.iter().for_each(|record| self.note_record(*host, record));
        }
        self.next_batch += 1;
        self.last().end = end;
        self.last().content += batch::packed_len(batch);
    }

    fn note_record(&mut self, host: HostId, record: &Record) {
        match record {
            Record::Ballot(ballot) => self.account(host).ballot = *ballot,
            Record::Estimate(..) => {}
            Record::Restart(_) => self.drop_entries(host),
            Record::Rewrite(_, entries) => {
                self.drop_entries(host);
                self.last().tops.extend(entries.last().map(|last| (host, last.point)));
                self.account(host).rewritten_bytes = frame::encoded_len(entries) as u64;
            }
            Record::Entries(entries) => {
                let Some((first, last)) = entries.first().zip(entries.last()) else { return };
                // The term of the last remaining entry is unknown. Use term 0, which matches no
                // snapshot.
                let left = Point { term: Term(0), index: first.point.index.saturating_sub(1) };
                let tops = self.used.iter_mut().rev().filter_map(|used| used.tops.get_mut(&host));
                tops.take_while(|top| top.index > left.index).for_each(|top| *top = left);
                self.last().tops.insert(host, last.point);
            }
        }
    }

    fn drop_entries(&mut self, host: HostId) {
        self.used.iter_mut().for_each(|used| _ = used.tops.remove(&host));
        self.account(host).rewritten_bytes = 0;
    }

    pub fn begin_saving(&mut self, host: HostId) {
        self.account(host).saving += 1;
    }

    pub fn begin_writing(&mut self, host: HostId, free_bytes: u64) {
        let room_bytes = self.room_bytes(free_bytes);
        self.writing = Some(Writing { host, written_bytes: 0, room_bytes });
    }

    pub fn note_written(&mut self, bytes: usize) {
        self.writing.iter_mut().for_each(|it| it.written_bytes += bytes as u64);
    }

    pub fn end_writing(&mut self) {
        self.writing = None;
    }

    /// The room that the log and the next snapshot share, including what they have taken of it.
    pub fn room_bytes(&self, free_bytes: u64) -> u64 {
        let room = free_bytes.saturating_add(self.log_bytes());
        // What a snapshot has written comes back as free room while the old one is being deleted.
        let taken = |it: Writing| it.written_bytes.min(it.room_bytes.saturating_sub(room));
        room + self.writing.map_or(0, taken)
    }

    /// What part of all the snapshots need not be written, or has been, before the oldest segment can go.
    pub fn progress(&self) -> f64 {
        let left = |host| {
            let written = self.writing.filter(|it| it.host == host).map(|it| it.written_bytes);
            Some(self.hosts.get(&host)?.saved.bytes.saturating_sub(written.unwrap_or(0)))
        };
        let left: u64 = self.pinning(&self.used[0]).filter_map(left).sum();
        1.0 - left as f64 / self.snapshot_bytes().max(1) as f64
    }

    pub fn give_up_saving(&mut self, host: HostId) {
        self.account(host).saving -= 1;
    }

    pub fn end_saving(&mut self, host: HostId, saved: Saved) {
        self.account(host).saving -= 1;
        self.account(host).rewritten_bytes = 0;
        self.note_saved(host, saved);
    }

    pub fn note_saved(&mut self, host: HostId, saved: Saved) {
        self.account(host).saved = saved;
    }

    pub fn ballot(&self, host: HostId) -> Ballot {
        self.hosts.get(&host).map_or(Ballot::default(), |account| account.ballot)
    }

    /// The hosts that have entries which their snapshots do not cover.
    pub fn changed_hosts(&self) -> BTreeSet<HostId> {
        self.used.iter().flat_map(|used| self.pinning(used)).collect()
    }

    pub fn is_saving(&self) -> bool {
        self.hosts.values().any(|account| account.saving > 0)
    }

    pub fn largest_snapshot_bytes(&self) -> u64 {
        self.hosts.values().map(|account| account.saved.bytes).max().unwrap_or(0)
    }

    pub fn has_entries(&self, host: HostId) -> bool {
        self.used.iter().any(|used| used.tops.contains_key(&host))
    }

    /// Forgets the old segments that no host needs, and returns them.
    pub fn retire(&mut self) -> Vec<Segment> {
        let closed = self.used.range(..self.used.len() - 1);
        let count = closed.take_while(|used| self.pinning(used).next().is_none()).count();
        self.used.drain(..count).map(|used| used.segment).collect()
    }

    /// The hosts that need the oldest segment, and have no snapshot on its way.
    pub fn laggards(&self) -> impl Iterator<Item = HostId> {
        let idle = |host: &HostId| self.hosts.get(host).is_none_or(|account| account.saving == 0);
        self.pinning(&self.used[0]).filter(idle)
    }

    /// The hosts that still need this segment. An entry that disagrees with the snapshot at the
    /// snapshot's own index is needed, because only it shows that the entries after it are void.
    fn pinning(&self, used: &Used) -> impl Iterator<Item = HostId> {
        used.tops.iter().filter_map(|(&host, &top)| {
            let saved = self.hosts.get(&host).map_or(Point::default(), |it| it.saved.point);
            (top.index >= saved.index && top != saved).then_some(host)
        })
    }

    /// The size of the segments that snapshots could free.
    pub fn closed_bytes(&self) -> u64 {
        self.used.iter().rev().skip(1).map(Used::bytes).sum()
    }

    /// The size of the whole log.
    pub fn log_bytes(&self) -> u64 {
        self.closed_bytes() + self.tail().1
    }

    pub fn packed_bytes(&self) -> u64 {
        self.used.iter().filter(|used| used.is_packed()).map(Used::bytes).sum()
    }

    /// The oldest run of closed segments that are each worth packing, going by their content and
    /// their size. It has at most `most` segments, and at most `room` bytes of content.
    pub fn to_pack(&self, is_worth: impl Fn(u64, u64) -> bool, most: usize, room: u64) -> Run {
        let is_loose = |used: &Used| !used.is_packed() && is_worth(used.content, used.bytes());
        let mut content = 0;
        (self.used.iter().zip(self.used.iter().skip(1)))
            .skip_while(|(used, _)| !is_loose(used) || used.content > room)
            .take_while(|(used, _)| {
                content += used.content;
                is_loose(used) && content <= room
            })
            .take(most)
            .map(|(used, next)| (used.segment, used.first_batch..next.first_batch))
            .collect()
    }

    /// Puts a packed segment, whose last batch ends at `end`, in the place of its run.
    pub fn note_packed(&mut self, run: &Run, segment: Segment, end: u64) {
        let (first, numbers) = &run[0];
        let at = self.used.iter().position(|used| used.segment == *first).expect("it is listed");
        let mut packed = Used { end, ..Used::new(segment, numbers.start) };
        for used in self.used.drain(at..at + run.len()) {
            packed.content += used.content;
            packed.tops.extend(used.tops);
        }
        self.used.insert(at, packed);
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.hosts.values().map(|account| account.saved.bytes).sum()
    }

    /// The size of the entries that their replicas can only log again, and not put in a snapshot.
    pub fn rewritten_bytes(&self) -> u64 {
        self.hosts.values().map(|account| account.rewritten_bytes).sum()
    }

    fn last(&mut self) -> &mut Used {
        self.used.back_mut().expect("a segment is in use")
    }

    fn account(&mut self, host: HostId) -> &mut Account {
        self.hosts.entry(host).or_default()
    }
}
