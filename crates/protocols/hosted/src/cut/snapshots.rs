//! How long a replica keeps the images of snapshots, and what it does for their readers.
//!
//! - An image lasts while some reader has a lease on it. It outlasts a change of leader, and its
//!   replica too, except for the dormant variables that only the replica's files had.
//! - The oldest images end once all of them pin too much memory, or more than the node can spare.
//! - While an image lasts, each collection here counts as used every variable that the image refers
//!   to where the live state no longer does. This is Yuasa's deletion barrier. So whatever a reader
//!   can reach in the images is not reclaimed, as long as the replicas that took them lead. Later leaders
//!   go by the images' covers (`host/src/reclaiming/covers.rs`).

use std::collections::{BTreeMap, VecDeque};

use tessel_base::Time;
use tessel_host::{Leader, Owner, rules};
use tessel_io::Effect;
use tessel_io::disk::{DiskJob, Litter};
use tessel_state::{Fetched, SpeculativeState};
use tessel_wire::backup::Order;
use tessel_wire::snapshot::{CutId, Failure, Read, Reply};
use tessel_wire::{HostId, Priority, limits};

use super::images::{Images, Stage};
use super::pinned::Pinned;
use super::reading;
use crate::{HostedReplica, timing};

const PINNED_UNDER_STRAIN_BYTES: usize = 4 << 20;

/// What a replica knows of its snapshots, besides their images.
#[derive(Default)]
pub struct Snapshots {
    pub pinned: Pinned<CutId>,
    pub leases: BTreeMap<CutId, Leases>,
    /// The last few that were ended for their memory, so that their readers can be told why.
    evicted: VecDeque<CutId>,
    sweep_at: Time,
    /// Whether the replica and its files are gone.
    is_detached: bool,
}

/// When each reader's lease ends. `None` stands for the node that is still making the cut.
type Leases = BTreeMap<Option<Priority>, Time>;

impl Images {
    /// Takes the images of snapshots, if there are any, from a replica that is about to be discarded.
    pub fn detach(&mut self) -> Option<Self> {
        let mut images = std::mem::take(self);
        images.stages.retain(|_, stage| matches!(stage, Stage::Readable(_)));
        images.backups = Pinned::default();
        images.jobs.clear();
        images.snapshots.is_detached = true;
        (!images.stages.is_empty()).then_some(images)
    }

    pub fn has(&self, cut: CutId) -> bool {
        self.stages.contains_key(&Owner::Snapshot(cut))
    }

    /// When the last lease of an image ends, if there is such an image.
    pub fn kept_until(&self, cut: CutId) -> Option<Time> {
        let last = self.snapshots.leases.get(&cut).and_then(|it| it.values().max().copied());
        self.has(cut).then(|| last.unwrap_or(Time::NEVER))
    }

    /// Keeps an image that has no readers yet, for the node that is making its cut.
    pub fn keep_for_cutter(&mut self, cut: CutId, until: Time) {
        if let Some(leases) = self.snapshots.leases.get_mut(&cut).filter(|it| it.is_empty()) {
            leases.insert(None, until);
        }
    }

    pub fn keep(&mut self, cut: CutId, readers: &[Priority], until: Time) {
        if let Some(leases) = self.snapshots.leases.get_mut(&cut) {
            leases.remove(&None);
            leases.extend(readers.iter().map(|&reader| (Some(reader), until)));
        }
    }

    pub fn end_lease(&mut self, cut: CutId, reader: Priority) {
        let Some(leases) = self.snapshots.leases.get_mut(&cut) else { return };
        leases.remove(&Some(reader));
        if leases.is_empty() {
            self.remove(Owner::Snapshot(cut));
        }
    }

    /// Returns `None` if the read must be tried again once the disk has fetched some variables.
    pub fn read(&mut self, host: HostId, cut: CutId, read: &Read) -> Option<Reply> {
        let Some(Stage::Readable(image)) = self.stages.get_mut(&Owner::Snapshot(cut)) else {
            let was_evicted = self.snapshots.evicted.contains(&cut);
            let why = if was_evicted { Failure::TooMuchMemory } else { Failure::Lost };
            return Some(Reply::Failed(why(host)));
        };
        let on_disk = match reading::answer(image, read) {
            Ok(reply) => return Some(reply),
            Err(_) if self.snapshots.is_detached => {
                return Some(Reply::Failed(Failure::Lost(host)));
            }
            Err(on_disk) => on_disk,
        };
        let fetch = image.start_fetch(self.snapshots.pinned.number(cut)?, on_disk);
        self.jobs.extend(fetch.map(|fetch| DiskJob::Fetch(host, fetch)));
        None
    }

    pub(crate) fn handle_fetched(&mut self, number: u64, fetched: Fetched) {
        if let Some(cut) = self.snapshots.pinned.cut(number)
            && let Some(Stage::Readable(image)) = self.stages.get_mut(&Owner::Snapshot(cut))
        {
            self.snapshots.pinned.add_own(cut, image.end_fetch(fetched));
        }
    }

    pub(crate) fn poll(&mut self, live: &mut SpeculativeState, now: Time, out: &mut Vec<Effect>) {
        self.count_displaced(live);
        self.poll_leases(now, out);
    }

    /// Drops the images that have no readers left.
    pub fn poll_leases(&mut self, now: Time, out: &mut Vec<Effect>) {
        if now >= self.next_timer() {
            self.sweep(now);
            out.extend(self.jobs.drain(..).map(Effect::Disk));
        }
    }

    pub fn next_timer(&self) -> Time {
        match (self.jobs.is_empty(), self.snapshots.leases.is_empty()) {
            (false, _) => Time(0),
            (true, false) => self.snapshots.sweep_at,
            (true, true) => Time::NEVER,
        }
    }

    /// Also has the live state list what it displaces from now on, if there is any image.
    pub(super) fn count_displaced(&mut self, live: &mut SpeculativeState) {
        let (listed, pinned) = (&mut live.chores().displaced, &mut self.snapshots.pinned);
        match pinned.len() + self.backups.len() {
            0 => *listed = None,
            _ => listed.get_or_insert_default().drain(..).for_each(|it| {
                self.backups.add(&it);
                pinned.add(&it);
            }),
        }
    }

    /// Drops an image, on another thread than the node's.
    pub(super) fn remove(&mut self, owner: Owner) {
        let account = match owner {
            Owner::Backup(conn) => self.backups.close(conn).map(Litter::of),
            Owner::Snapshot(cut) => {
                self.snapshots.leases.remove(&cut);
                self.snapshots.pinned.close(cut).map(Litter::of)
            }
        };
        if let litter @ ((Some(_), _) | (_, Some(_))) = (self.stages.remove(&owner), account) {
            self.jobs.push(DiskJob::Dispose(Litter::of(litter)));
        }
    }

    fn sweep(&mut self, now: Time) {
        if now < self.snapshots.sweep_at {
            return;
        }
        self.snapshots.sweep_at = now + timing::IMAGE_SWEEP_INTERVAL;
        let mut unread = Vec::new();
        for (&cut, leases) in &mut self.snapshots.leases {
            leases.retain(|_, until| now < *until);
            unread.extend(leases.is_empty().then_some(cut));
        }
        unread.into_iter().for_each(|cut| self.remove(Owner::Snapshot(cut)));
        self.evict_down_to(limits::SNAPSHOT_BYTES);
    }

    /// Ends the images that pin any memory to speak of.
    pub(crate) fn save_memory(&mut self) {
        self.evict_down_to(PINNED_UNDER_STRAIN_BYTES);
        while let Some(conn) = self.backups.oldest_if_over(PINNED_UNDER_STRAIN_BYTES) {
            self.remove(Owner::Backup(conn));
        }
    }

    fn evict_down_to(&mut self, bytes: usize) {
        while let Some(cut) = self.snapshots.pinned.oldest_if_over(bytes) {
            self.remove(Owner::Snapshot(cut));
            self.snapshots.evicted.push_front(cut);
            self.snapshots.evicted.truncate(limits::SNAPSHOTS);
        }
    }
}

impl HostedReplica {
    pub fn images(&mut self) -> &mut Images {
        &mut self.images
    }

    /// The reply to [`Message::Pace`](tessel_wire::snapshot::Message::Pace).
    pub fn pace(&mut self, now: Time) -> Reply {
        if self.images.snapshots.pinned.len() >= limits::SNAPSHOTS {
            return Reply::Failed(Failure::TooMany(self.host));
        }
        match self.as_leader(now) {
            Some((leader, _)) => Reply::Rest { us: leader.pause().rest(now).as_micros() as u64 },
            None => Reply::Failed(Failure::Unreachable(self.host)),
        }
    }

    /// Whether an order of a cut has to wait until the leader has applied more decisions. If the leader has
    /// changed, a snapshot waits until its cut is given up, and a backup loses its image.
    pub fn must_wait(&mut self, owner: Owner, order: &Order) -> bool {
        let (Order::Settle(out) | Order::SettleWith(out, _)) = order else { return false };
        let Some(Stage::Held(_, clocks)) = self.images.stages.get(&owner) else { return false };
        let (term, durable) =
            (self.leader.as_ref().map(Leader::term), self.replica.speculative().durable());
        let is_in = |id| out.binary_search(&id).is_err();
        match owner {
            _ if clocks.are_placed(is_in, term, durable) => false,
            Owner::Backup(_) if !clocks.has_jobs(is_in) => false,
            Owner::Backup(_) if term != Some(clocks.term()) => {
                self.images.remove(owner);
                false
            }
            _ => true,
        }
    }

    /// Keeps what the images refer to from a collection that has just begun to examine the host.
    pub fn protect_images(&mut self) {
        self.images.count_displaced(self.replica.speculative_mut());
        if let Some(leader) = self.leader.as_mut().filter(|_| rules::ImagesKeepReferences.kept()) {
            leader.participant().record_uses(self.images.snapshots.pinned.refs());
        }
    }
}
