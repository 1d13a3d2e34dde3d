//! The properties that must hold in every state.
//!
//! The truth about a transaction comes from the logs alone: it is committed once every participant
//! has ever durably voted yes. A check of "not committed" in every later state means "never".

use tessel_wire::log::Outcome;
use tessel_wire::{Content, Term, Timestamp};

use crate::leader_model::{Input, Output};
use crate::scenario::GATEWAYS;
use crate::script;
use crate::script::FIRST;
use crate::worker::Worker;
use crate::world::{Action, Setting, World};

/// More steps than any run without faults needs. A longer run has a livelock.
const ENDLESS: usize = 1000;
/// The rounds of timeouts that healing takes: one sends requests to the new leaders, one recovers,
/// and one sweeps.
const HEALING_ROUNDS: usize = 3;

/// Something that the protocol promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// Each participant's log holds a committed transaction exactly once, and applies no other.
    Atomic,
    /// A success is of a committed transaction and has its timestamp. An error means never.
    Truthful,
    /// No leader, past or present, shows a cross-host transaction that is not committed. Nor does
    /// it omit a committed one from a state at or after its timestamp.
    ShownWhole,
    /// Once a worker has been told of success, no leader confirms a read from before it.
    Fresh,
    /// Of two committed transactions, one that read what the other replaced has the earlier timestamp.
    Serializable,
    /// An item is taken at most once. Its taker is told it, and each host that stores it stores that item.
    Delivered,
    /// Once faults stop, every worker is answered and every host forgets everything.
    Settles,
}

impl Promise {
    pub(crate) const ALL: [Self; 7] = [
        Self::Atomic,
        Self::Truthful,
        Self::ShownWhole,
        Self::Fresh,
        Self::Serializable,
        Self::Delivered,
        Self::Settles,
    ];

    pub(crate) fn is_kept(self, world: &World, setting: &Setting) -> bool {
        let mut workers = world.workers.iter();
        match self {
            Self::Atomic => workers.all(|worker| is_atomic(worker, world)),
            Self::Truthful => workers
                .all(|worker| worker.told.is_none_or(|told| is_its_timestamp(told, worker, world))),
            Self::ShownWhole => workers.all(|worker| is_shown_whole(worker, world, setting)),
            Self::Fresh => workers.all(|worker| is_fresh(worker, world, setting)),
            Self::Serializable => workers.all(|worker| is_in_order(worker, world)),
            Self::Delivered => workers.all(|worker| is_delivered(worker, world)),
            // Every run reaches an empty network, so it is enough to check those states.
            Self::Settles => !world.network.is_empty() || settles(world.clone(), setting),
        }
    }
}

/// A new leader votes afresh, so after a failover a cross-host commit may also have a later timestamp.
fn is_its_timestamp(claimed: Option<Timestamp>, worker: &Worker, world: &World) -> bool {
    let first = timestamp(worker, world);
    let failed_over = worker.script.voters().any(|host| world.latest(host).term > Term(1));
    let may_be_later = first.is_some() && failed_over && worker.script.voters().count() > 1;
    claimed == first || (may_be_later && claimed > first)
}

/// The transaction's position in the serial order, if it is committed.
fn timestamp(worker: &Worker, world: &World) -> Option<Timestamp> {
    let mut proposals = worker.script.voters().map(|it| world.latest(it).log.proposed[worker.tx]);
    proposals.try_fold(Timestamp::NEVER, |highest, proposed| Some(highest.max(proposed?)))
}

fn is_atomic(worker: &Worker, world: &World) -> bool {
    let timestamp = timestamp(worker, world);
    worker.script.hosts().all(|host| {
        let state = &world.latest(host).log.state;
        let tally = &state.cell(script::tally(host, worker.tx)).expect("it is never freed").content;
        let carries_it =
            |(_, it): &(_, &Outcome)| matches!(it, Outcome::Prepared(it) if !it.members.is_empty());
        let batch = state.outcomes().find(carries_it).map(|(_, outcome)| outcome);
        match batch.or(state.outcome(script::id(worker.tx, worker.script))) {
            Some(Outcome::Prepared(..)) => *tally == Content::Count(0),
            Some(Outcome::Committed(at)) if !is_its_timestamp(Some(*at), worker, world) => false,
            Some(Outcome::Returned(it)) if !is_its_timestamp(Some(it.timestamp), worker, world) => {
                false
            }
            _ => {
                *tally
                    == Content::Count((timestamp.is_some() && worker.script.writes_to(host)).into())
            }
        }
    })
}

fn is_delivered(worker: &Worker, world: &World) -> bool {
    let took_at = |it: &Worker| timestamp(it, world).and(it.script.claim).map(|claim| claim.host);
    let Some(source) = took_at(worker) else { return !worker.has_job };
    let is_stored_once_applied = |host| {
        let content = |key| world.latest(host).log.state.cell(key).map(|it| it.content.clone());
        (content(script::tally(host, worker.tx)) == Some(Content::Count(1)))
            == (content(script::value(host)) == Some(Content::Value(script::JOB.into())))
    };
    world.workers.iter().all(|other| other.tx == worker.tx || took_at(other) != Some(source))
        && (worker.told.flatten().is_none() || worker.has_job)
        && worker
            .script
            .hosts()
            .filter(|&it| worker.script.stores_at(it))
            .all(is_stored_once_applied)
}

fn is_shown_whole(worker: &Worker, world: &World, setting: &Setting) -> bool {
    // A one-host commit is shown before it is durable. The reader's confirmation checks that later.
    if worker.script.voters().count() == 1 {
        return true;
    }
    let timestamp = timestamp(worker, world);
    let read = Input::Read(worker.tx, timestamp.unwrap_or(FIRST));
    shown(read, worker, world, setting).all(|tally| tally == i64::from(timestamp.is_some()))
}

fn is_fresh(worker: &Worker, world: &World, setting: &Setting) -> bool {
    worker.told.flatten().is_none()
        || shown(Input::Confirm(worker.tx), worker, world, setting).next().is_none()
}

/// The tallies that a reader gets from whichever leaders answer it, of the hosts that are written to.
fn shown(
    query: Input,
    worker: &Worker,
    world: &World,
    setting: &Setting,
) -> impl Iterator<Item = i64> {
    let leader_models = world
        .leader_models
        .iter()
        .filter(|leader_model| worker.script.writes_to(leader_model.host));
    leader_models
        .flat_map(move |&leader_model| setting.leader_models.step(leader_model, query).1)
        .filter_map(|output| if let Output::Tally(tally) = output { Some(*tally) } else { None })
}

fn is_in_order(worker: &Worker, world: &World) -> bool {
    let Some(own) = timestamp(worker, world) else { return true };
    (world.workers.iter())
        .filter(|other| other.tx != worker.tx && worker.script.must_precede(other.script))
        .all(|other| timestamp(other, world).is_none_or(|later| own < later))
}

/// Fires every timer in rotation, and loses no message.
fn settles(mut world: World, setting: &Setting) -> bool {
    let hosts = || setting.scenario.hosts();
    for host in hosts() {
        if world.latest(host).cut_off {
            world.take(Action::Elect(host, 0), setting);
        }
    }
    let mut timers = Vec::new();
    for (host, term) in hosts().map(|host| (host, world.latest(host).term)) {
        timers.extend((0..GATEWAYS).map(|gateway| Action::Timeout { gateway, host, term }));
        timers.extend([Action::Recover { gateway: 0, host, term }, Action::Sweep(host)]);
    }
    let mut steps = 0..ENDLESS;
    for &timer in timers.iter().cycle().take(HEALING_ROUNDS * timers.len()) {
        world.take(timer, setting);
        while let Some((&message, _)) = world.network.first().zip(steps.next()) {
            world.take(Action::Deliver(message), setting);
        }
    }
    world.network.is_empty()
        && world.workers.iter().all(|worker| worker.told.is_some())
        && hosts().all(|host| world.latest(host).log.state.outcomes().len() == 0)
}
