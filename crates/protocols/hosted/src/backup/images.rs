//! A replica's side of a backup. An image shares its memory with the live state, and lasts until it
//! has been read or its connection ends.

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::{ConnId, Time};
use tessel_host::{Leader, Step, TimerClocks};
use tessel_state::State;
use tessel_wire::backup::{Order, Report};
use tessel_wire::log::{Mutation, Outcome};
use tessel_wire::{HostId, Shape, TxId, frame};

/// Small enough that commits hardly wait while a part is encoded.
const PART_BYTES: usize = 128 << 10;

enum Image {
    /// The image, and the clocks for timers when it was taken.
    Held(Box<State>, TimerClocks),
    Settled(Box<dyn Iterator<Item = Mutation> + Send>),
}

#[derive(Default)]
pub struct Images(BTreeMap<ConnId, Image>);

impl Images {
    pub fn obey(
        &mut self,
        conn: ConnId,
        (host, order): (HostId, Order),
        leader: Option<&mut Leader>,
        step: &Step,
    ) -> Report {
        let now = step.now;
        let obeyed = match (order, leader, self.0.remove(&conn)) {
            (Order::Remember, Some(leader), _) => {
                leader.pause().remember(conn, now).then_some((None, Report::Done))
            }
            (Order::Hold, Some(leader), _) => leader.pause().hold(conn, now).then(|| {
                let state = Box::new(step.speculative.state().clone());
                (Some(Image::Held(state, leader.clocks().clone())), Report::Done)
            }),
            (Order::Release, Some(leader), image) => {
                match (leader.pause().release(conn, now), image) {
                    (true, Some(Image::Held(state, taken))) => {
                        let report = Report::Released(leader.term(), prepared(&state));
                        Some((Some(Image::Held(state, taken)), report))
                    }
                    _ => None,
                }
            }
            (order, _, image) => image.and_then(|image| image.read(host, order)),
        };
        let (image, report) = obeyed.unwrap_or((None, Report::Lapsed));
        self.0.extend(image.map(|image| (conn, image)));
        report
    }

    /// Drops a backup that has been given up, so that the next one need not wait for its pauses to
    /// expire.
    pub fn abandon(&mut self, conn: ConnId, leader: Option<&mut Leader>, now: Time) {
        leader.map(|leader| leader.pause().release(conn, now));
        self.0.remove(&conn);
    }
}

impl Image {
    /// Carries out an order that reads the image. These need no leader, so a backup survives a
    /// change of leader after its cut.
    fn read(self, host: HostId, order: Order) -> Option<(Option<Self>, Report)> {
        match (order, self) {
            (Order::Find(mut ids), Self::Held(state, taken)) => {
                let returns =
                    Vec::from_iter(ids.iter().filter_map(|&id| match state.outcome(id)? {
                        Outcome::Returned(returns) => Some((id, returns.clone())),
                        _ => None,
                    }));
                ids.retain(|&id| matches!(state.outcome(id), None | Some(Outcome::Fenced)));
                let report = if returns.is_empty() {
                    Report::Lacks(ids)
                } else {
                    Report::Found(ids, returns)
                };
                Some((Some(Self::Held(state, taken)), report))
            }
            (Order::Settle(out), held) => held.read(host, Order::SettleWith(out, Vec::new())),
            (Order::SettleWith(out, returns), Self::Held(state, taken)) => {
                let (out, returns) = (BTreeSet::from_iter(out), BTreeMap::from_iter(returns));
                let is_in = |id| !out.contains(&id);
                let state = Leader::settle(host, (*state, taken.clone()), is_in, &returns);
                // Another cluster has other clocks, so a backup has what is left of each delay and lease.
                let mutations = state.into_mutations().map(move |mutation| match mutation {
                    Mutation::Create(var, Shape::Timer(cell), version) => {
                        Mutation::Create(var, Shape::Timer(taken.stop(var, &cell)), version)
                    }
                    other => other,
                });
                Some((Some(Self::Settled(Box::new(mutations.fuse()))), Report::Done))
            }
            (Order::Next, Self::Settled(mut mutations)) => {
                let part = next_part(&mut mutations);
                Some((
                    (!part.is_empty()).then_some(Self::Settled(mutations)),
                    Report::Mutations(part),
                ))
            }
            _ => None,
        }
    }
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
    for mutation in mutations.filter(is_data) {
        bytes += frame::encoded_len(&mutation);
        part.push(mutation);
        if bytes >= PART_BYTES {
            break;
        }
    }
    part
}

/// Whether a backup includes this mutation. It includes the variables, and a timestamp bound over
/// their versions. The rest of a state describes this cluster's nodes, workers and transactions,
/// which a restored cluster must not wait for.
fn is_data(mutation: &Mutation) -> bool {
    matches!(
        mutation,
        Mutation::Create(..)
            | Mutation::Cell(..)
            | Mutation::Cells(..)
            | Mutation::Item(..)
            | Mutation::TimestampBound(_)
    )
}
