//! A replica's side of a cut. An image shares its memory with the live state. A backup's image lasts
//! until it has been read, its connection ends or it pins memory that the node cannot spare, and
//! a snapshot's [while it has readers](super::snapshots).

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

use tessel_base::{ConnId, Time};
use tessel_host::{CutClocks, Leader, Owner, Step, TimerClocks};
use tessel_io::disk::DiskJob;
use tessel_state::{Image, State, whole};
use tessel_wire::backup::{Order, Report};
use tessel_wire::jobs::Job;
use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::{Cell, Content, HostId, Key, Shape, TxId, frame};

use super::pinned::Pinned;
use super::snapshots::Snapshots;

/// Small enough that commits hardly wait while a part is encoded.
const PART_BYTES: usize = 128 << 10;

pub(super) enum Stage {
    /// The image, and the leader's clocks when it was taken.
    Held(Box<State>, Box<CutClocks>),
    /// A backup's settled image.
    Streaming(Box<dyn Iterator<Item = Mutation> + Send>),
    /// A snapshot's settled image.
    Readable(Box<Image>),
}

#[derive(Default)]
pub struct Images {
    pub(super) stages: BTreeMap<Owner, Stage>,
    pub(super) snapshots: Snapshots,
    pub(super) backups: Pinned<ConnId>,
    /// Work for the disk, until the next poll.
    pub(super) jobs: Vec<DiskJob>,
}

impl Images {
    pub(crate) fn obey(
        &mut self,
        owner: Owner,
        (host, order): (HostId, Order),
        leader: Option<&mut Leader>,
        step: &mut Step,
    ) -> Report {
        let report = match (order, leader) {
            (Order::Remember, Some(leader)) => {
                self.remove(owner);
                leader.pause().remember(owner, step.now).then_some(Report::Done)
            }
            (Order::Hold, Some(leader)) => self.hold(owner, leader, step),
            (Order::HoldAndTell, Some(leader)) => {
                let held = self.hold(owner, leader, step);
                held.map(|_| Report::Held(leader.participant().last_timestamp()))
            }
            (Order::ReleaseAbove(stamp), Some(leader)) => {
                if tessel_host::rules::CutsRaiseClocks.kept() {
                    leader.participant().raise_clock(stamp, step);
                }
                return self.obey(owner, (host, Order::Release), Some(leader), step);
            }
            (Order::Release, Some(leader)) => {
                match (leader.pause().release(owner, step.now), self.stages.get(&owner)) {
                    (true, Some(Stage::Held(state, _))) => {
                        Some(Report::Released(leader.term(), prepared(state)))
                    }
                    _ => None,
                }
            }
            (order, _) => self.use_image(owner, host, order),
        };
        report.unwrap_or_else(|| {
            self.remove(owner);
            Report::Lapsed
        })
    }

    /// Drops a cut that has been given up, so that nothing need wait for its pauses to expire.
    pub(crate) fn abandon(&mut self, owner: Owner, leader: Option<&mut Leader>, now: Time) {
        leader.map(|leader| leader.pause().release(owner, now));
        self.remove(owner);
    }

    fn hold(&mut self, owner: Owner, leader: &mut Leader, step: &mut Step) -> Option<Report> {
        leader.pause().hold(owner, step.now).then_some(())?;
        if tessel_host::rules::ImagesCastVotes.kept() {
            leader.vote_for_cut(step);
        }
        // What was displaced until now is no part of this image.
        self.count_displaced(step.speculative);
        let clock = leader.participant().last_timestamp();
        match owner {
            Owner::Backup(conn) => {
                self.remove(owner);
                self.backups.open(conn, step.speculative.state(), clock);
            }
            Owner::Snapshot(cut) => {
                self.snapshots.pinned.open(cut, step.speculative.state(), clock);
                self.snapshots.leases.entry(cut).or_default();
            }
        }
        self.count_displaced(step.speculative);
        let state = Box::new(step.speculative.state().clone());
        let clocks = leader.participant().cut_clocks(&state).into();
        self.stages.insert(owner, Stage::Held(state, clocks));
        Some(Report::Done)
    }

    /// Carries out an order that needs no leader, so that a cut survives a later change of leader.
    fn use_image(&mut self, owner: Owner, host: HostId, order: Order) -> Option<Report> {
        match (order, self.stages.get_mut(&owner)?) {
            (Order::Find(ids), Stage::Held(state, _)) => Some(find(state, ids)),
            (Order::Settle(out), _) => {
                self.use_image(owner, host, Order::SettleWith(out, Vec::new()))
            }
            (Order::SettleWith(out, returns), Stage::Held(state, taken)) => {
                if let Owner::Snapshot(cut) = owner {
                    returns.iter().for_each(|(_, it)| self.snapshots.pinned.add_results(cut, it));
                }
                let (out, taken) = (BTreeSet::from_iter(out), CutClocks::clone(taken));
                let image = (std::mem::take(&mut **state), taken.clone());
                let state = Leader::settle(
                    host,
                    image,
                    |id| !out.contains(&id),
                    &BTreeMap::from_iter(returns),
                );
                let settled = match owner {
                    Owner::Backup(_) => {
                        Stage::Streaming(Box::new(stream(state, taken.timers).fuse()))
                    }
                    Owner::Snapshot(_) => Stage::Readable(Image::new(&state).into()),
                };
                self.stages.insert(owner, settled);
                Some(Report::Done)
            }
            (Order::Next, Stage::Streaming(mutations)) => {
                let part = next_part(mutations);
                if part.is_empty() {
                    self.remove(owner);
                }
                Some(Report::Mutations(part))
            }
            _ => None,
        }
    }
}

/// Another cluster has other clocks, so a backup has what is left of each delay and lease.
fn stream(state: State, taken: TimerClocks) -> impl Iterator<Item = Mutation> + Send {
    let (heap, mut letters) = (state.heap().clone(), OnceCell::new());
    let (mut last_bag, mut last_table) = (None, None);
    state.into_mutations().map(move |mutation| match mutation {
        Mutation::Create(var, Shape::Bag, _) => {
            (last_bag, letters) = (Some(var), OnceCell::new());
            mutation
        }
        Mutation::Cell(key, Cell { version, content: Content::Value(ref record) })
            if Some(key.var) == last_bag
                && let Some(mut job) = Job::of(record) =>
        {
            taken.stop_stage(&mut job.stage);
            let record = whole(key, &job.to_value(), |Key { var, index }| {
                letters
                    .get_or_init(|| heap.live(var).cloned().or_else(|| heap.dormant(var)))
                    .as_ref()?
                    .item(index)
            });
            Mutation::Cell(key, Cell { version, content: Content::Value(record) })
        }
        Mutation::Create(var, Shape::Table | Shape::RecordTable, _) => {
            last_table = Some(var);
            mutation
        }
        Mutation::Cell(key, Cell { version, content: Content::Value(ref entry) })
            if Some(key.var) == last_table
                && let Some(stopped) = taken.stop_expiry(entry) =>
        {
            Mutation::Cell(key, Cell { version, content: Content::Value(stopped) })
        }
        Mutation::Create(var, Shape::Timer(cell), version) => {
            Mutation::Create(var, Shape::Timer(taken.stop(&cell)), version)
        }
        other => other,
    })
}

/// Which of these transactions an image lacks, and the results that it has of the others.
fn find(state: &State, mut ids: Vec<TxId>) -> Report {
    let returns = Vec::from_iter(
        ids.iter().filter_map(|&id| Some((id, state.outcome(id)?.returns()?.clone()))),
    );
    ids.retain(|&id| matches!(state.outcome(id), None | Some(Outcome::Fenced)));
    if returns.is_empty() { Report::Lacks(ids) } else { Report::Found(ids, returns) }
}

fn prepared(state: &State) -> Vec<(TxId, Vec<HostId>)> {
    let prepared = state.outcomes().filter_map(|(id, outcome)| match outcome {
        Outcome::Prepared(proposal) => Some((id, proposal.hosts.clone())),
        _ => None,
    });
    prepared.collect()
}

fn next_part(mutations: &mut dyn Iterator<Item = Mutation>) -> Vec<Mutation> {
    let (mut part, mut bytes) = (Vec::new(), 0);
    for mutation in mutations.filter(Mutation::is_backed_up) {
        bytes += frame::encoded_len(&mutation);
        part.push(mutation);
        if bytes >= PART_BYTES {
            break;
        }
    }
    part
}
