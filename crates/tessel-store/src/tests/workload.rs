//! Random jobs such as replicas submit, and the record of what must be read back.

use std::collections::BTreeMap;

use rand::Rng;
use rand::rngs::SmallRng;
use tessel_io::disk::{DiskEvent, DiskJob, Snapshot, Stored, StoredReplica};
use tessel_wire::log::{Ballot, Entry, Mutation, Point, Record};
use tessel_wire::{Content, HostId, NodeId, Shape, Term, Timestamp, Value, VarId};

pub const HOSTS: [HostId; 2] = [HostId(0), HostId(1)];

/// How large the entries and the snapshots are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sizes {
    /// Entries of all sizes, and snapshots that are tiny and frequent.
    Mixed,
    /// Tiny entries, and snapshots that are large and rare. The log is then packed.
    Packable,
}

#[derive(Clone)]
pub struct Workload(BTreeMap<HostId, Story>);

/// What one replica has asked the store for, and what the store has reported.
#[derive(Clone)]
struct Story {
    /// How its log stood after each append, by the append's number.
    logs: Vec<Log>,
    flushed: usize,
    saved: Point,
    /// Entries up to here are in a snapshot that was asked for, and are never replaced.
    settled: Point,
    /// A leader's snapshot is being saved, and nothing is logged until its restart.
    installing: bool,
    term: Term,
}

#[derive(Clone)]
struct Log {
    sizes: Sizes,
    ballot: Ballot,
    /// The snapshot that it started from, then its entries.
    points: Vec<Point>,
}

impl Workload {
    /// Carries on from what was read back, which from now on must never be lost.
    pub fn new(stored: &Stored, sizes: Sizes) -> Self {
        Self(stored.iter().map(|(&host, replica)| (host, Story::new(replica, sizes))).collect())
    }

    pub fn draw(&mut self, rng: &mut SmallRng) -> Option<DiskJob> {
        let host = HOSTS[rng.random_range(0..HOSTS.len())];
        self.0.get_mut(&host).unwrap().draw(host, rng)
    }

    pub fn hear(&mut self, event: DiskEvent) {
        match event {
            DiskEvent::Flushed(host, number) => self.story(host).flushed = number as usize,
            DiskEvent::Saved(host, point) => self.story(host).saved = point,
            DiskEvent::WantSnapshot(_)
            | DiskEvent::Unsaved(..)
            | DiskEvent::Fetched(..)
            | DiskEvent::Loaded(..)
            | DiskEvent::Digested(..)
            | DiskEvent::Discarded(_)
            | DiskEvent::MapSaved(_)
            | DiskEvent::RunsSaved(_) => {}
        }
    }

    /// Whether an append is unreported, or no replica can go on until its snapshot is.
    pub fn is_waiting(&self) -> bool {
        self.0.values().any(|story| story.flushed + 1 < story.logs.len())
            || self.0.values().all(|story| story.installing && story.saved != story.settled)
    }

    /// Each replica must be exactly as it stood at some moment no earlier than the last report.
    pub fn check(&self, stored: &Stored) -> Result<(), String> {
        self.0.iter().try_for_each(|(host, story)| {
            let replica = &stored[host];
            let Snapshot { point, state } =
                replica.snapshot.as_ref().ok_or("a replica is blank")?;
            let fits =
                |log: &Log| log.ballot == replica.ballot && log.after(*point) == replica.entries;
            let good = *point >= story.saved
                && *state == snapshot(*host, *point, story.logs[0].sizes).state
                && story.logs[story.flushed..].iter().any(fits);
            let last = replica.entries.last().map(|entry| entry.point);
            good.then_some(()).ok_or(format!("host {host} came back as {point:?} to {last:?}"))
        })
    }

    fn story(&mut self, host: HostId) -> &mut Story {
        self.0.get_mut(&host).unwrap()
    }
}

impl Story {
    fn new(replica: &StoredReplica, sizes: Sizes) -> Self {
        let saved = replica.snapshot.as_ref().unwrap().point;
        let entries = replica.entries.iter().map(|entry| entry.point);
        let points: Vec<_> = [saved].into_iter().chain(entries).collect();
        let term = points[points.len() - 1].term.max(replica.ballot.term);
        let logs = vec![Log { sizes, ballot: replica.ballot, points }];
        Self { logs, flushed: 0, saved, settled: saved, installing: false, term }
    }

    fn draw(&mut self, host: HostId, rng: &mut SmallRng) -> Option<DiskJob> {
        let mut log = self.logs.last().unwrap().clone();
        let last = log.last();
        let unsettled = rng.random_range(self.settled.index..=last.index.max(self.settled.index));
        let record = match rng.random_range(0..20) {
            _ if self.installing && self.saved != self.settled => return None,
            _ if self.installing => {
                (self.installing, log.points) = (false, vec![self.settled]);
                Record::Restart(self.settled)
            }
            2..=5 | 19 if log.sizes == Sizes::Packable && rng.random_bool(0.7) => return None,
            0 | 1 => {
                log.ballot = Ballot { term: self.next_term(), vote: Some(NodeId(rng.random())) };
                Record::Ballot(log.ballot)
            }
            2..=4 => {
                // Only a flushed log is sure to agree with its own snapshot.
                let flushed = &self.logs[self.flushed..];
                let point = *log.points.iter().find(|point| point.index == unsettled)?;
                flushed.iter().all(|log| log.points.contains(&point)).then_some(())?;
                return Some(self.settle(host, point));
            }
            5 if self.flushed + 1 == self.logs.len() => {
                self.installing = true;
                let point = Point { term: self.next_term(), index: unsettled + 1 };
                return Some(self.settle(host, point));
            }
            19 if self.saved == self.settled && log.points.contains(&self.saved) => {
                Record::Rewrite(self.saved, log.after(self.saved))
            }
            6 | 7 => log.extend(self.next_term(), unsettled + 1, 1),
            _ => log.extend(self.term, last.index + 1, rng.random_range(1..4)),
        };
        self.logs.push(log);
        Some(DiskJob::Append { host, number: self.logs.len() as u64 - 1, records: vec![record] })
    }

    fn settle(&mut self, host: HostId, point: Point) -> DiskJob {
        self.settled = point;
        DiskJob::Snapshot(host, snapshot(host, point, self.logs[0].sizes).into())
    }

    fn next_term(&mut self) -> Term {
        self.term.0 += 1;
        self.term
    }
}

impl Log {
    fn last(&self) -> Point {
        self.points[self.points.len() - 1]
    }

    fn extend(&mut self, term: Term, first: u64, count: u64) -> Record {
        let new = (first..first + count).map(|index| Point { term, index });
        self.points.retain(|point| point.index < first);
        self.points.extend(new.clone());
        Record::Entries(new.map(|point| entry(point, self.sizes)).collect())
    }

    /// The entries that follow a snapshot: none, unless the log agrees with it.
    fn after(&self, base: Point) -> Vec<Entry> {
        let points = self.points.iter().skip_while(|&&point| point != base).skip(1);
        points.map(|&point| entry(point, self.sizes)).collect()
    }
}

fn entry(point: Point, sizes: Sizes) -> Entry {
    let mixed = (point.index * 7919 + point.term.0 * 104_729) as usize;
    let size = match sizes {
        Sizes::Packable => mixed % 100,
        // Mostly a few sectors, and now and then more than a segment.
        Sizes::Mixed if mixed.is_multiple_of(41) => 40_000,
        Sizes::Mixed => mixed % 6000,
    };
    Entry { point, data: vec![mixed as u8 | 1; size].into() }
}

fn snapshot(host: HostId, point: Point, sizes: Sizes) -> Snapshot {
    let mut state = Snapshot::founding(host).state;
    state.apply(Mutation::TimestampBound(Timestamp(point.index * point.term.0)));
    if sizes == Sizes::Packable && point != Snapshot::founding(host).point {
        let bulk = Shape::One(Content::Value(Value::new(&vec![1; 64 << 10], Vec::new())));
        state.apply(Mutation::Create(VarId { host, maker: 1, serial: 1 }, bulk, Timestamp(1)));
    }
    Snapshot { point, state }
}
