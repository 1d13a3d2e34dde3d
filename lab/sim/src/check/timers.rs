//! Timers and leases, judged by what the transactions that used them saw.
//!
//! - An item that a timer was armed with is either received or cancelled, exactly once.
//! - A job is claimed with one try after another, and ends exactly once: finished by its last claim,
//!   or in the dead letters after its last try.
//! - While every wall clock is right, no timer fires early, and in calm none is a second late.
//!
//! No worker sees a firing, so these transactions are not in the [model](crate::model).

use std::collections::BTreeMap;

use tessel_core::Time;
use tessel_wire::Timestamp;

use super::woken::SECOND;
use crate::history::{AttemptId, End, History};
pub use crate::timer_events::{Deed, MAX_TRIES, Ticket};
use crate::verdict::{Promise, Verdict};

/// A deed of a transaction that committed, or that wrote nothing and was confirmed.
#[derive(Clone, Copy, Debug)]
pub struct Fact {
    /// What was done.
    pub deed: Deed,
    /// By whom.
    pub worker: usize,
    /// The deed's place in the serial order.
    pub timestamp: Timestamp,
    /// When its attempt began.
    pub began: Time,
    /// When its outcome was first known.
    pub known: Time,
}

/// The deeds in `history` that count. The outcome of each commit must be in it.
pub fn facts(history: &History) -> Vec<Fact> {
    let commits = history.commits.values();
    let committed: BTreeMap<AttemptId, _> =
        commits.filter_map(|it| Some((it.attempt, (it.timestamp()?, it.verdicts[0].0)))).collect();
    let fact = |&(id @ (number, nth), deed): &(AttemptId, Deed)| {
        let call = &history.calls[number];
        let is_done = matches!(call.end, Some((_, End::Done))) && nth + 1 == call.attempts.len();
        let confirmed = is_done.then_some((Timestamp::LIMIT, call.ended()));
        let (timestamp, known) = committed.get(&id).copied().or(confirmed)?;
        Some(Fact { deed, worker: call.worker, timestamp, began: history.attempt(id).began, known })
    };
    history.timer_deeds.iter().filter_map(fact).collect()
}

/// See the [module](self). Every timer must have fired, and all that was delivered been taken.
pub fn check(history: &History, facts: &[Fact]) -> Verdict {
    let mut lives = BTreeMap::<Ticket, Vec<Fact>>::new();
    for &fact in facts {
        let ticket = match fact.deed {
            Deed::Submitted(_) => continue,
            Deed::Buried(number) => Ticket { number, tries: MAX_TRIES },
            Deed::Armed { ticket, .. } | Deed::Moved(ticket, _) => ticket,
            Deed::Cancelled(ticket) | Deed::Received(ticket) | Deed::Lost(ticket) => ticket,
        };
        lives.entry(ticket).or_default().push(fact);
    }
    check_jobs(facts, &lives)?;
    for (ticket, life) in &mut lives {
        life.sort_by_key(|fact| (fact.timestamp, fact.known));
        let count = |is: fn(&Deed) -> bool| life.iter().filter(|fact| is(&fact.deed)).count();
        let armed = count(|deed| matches!(deed, Deed::Armed { .. }));
        let ended =
            count(|it| matches!(it, Deed::Cancelled(_) | Deed::Received(_) | Deed::Buried(_)));
        if (armed, ended) != (1, 1) {
            return Promise::Saved
                .broken(format!("{ticket:?} was armed {armed} times and ended {ended}: {life:?}"));
        }
        if !history.has_wrong_wall_clock {
            check_times(history, life)?;
        }
    }
    Ok(())
}

/// Exactly the jobs that were submitted have a first claim, and none has too many.
fn check_jobs(facts: &[Fact], lives: &BTreeMap<Ticket, Vec<Fact>>) -> Verdict {
    let submitted =
        |fact: &Fact| if let Deed::Submitted(job) = fact.deed { Some(job) } else { None };
    let mut submitted: Vec<_> = facts.iter().filter_map(submitted).collect();
    submitted.sort_unstable();
    let claimed: Vec<_> = lives.keys().filter(|it| it.tries == 1).map(|it| it.number).collect();
    if submitted != claimed {
        return Promise::Saved.broken(format!("{submitted:?} were put, but {claimed:?} claimed"));
    }
    match lives.keys().find(|ticket| ticket.tries > MAX_TRIES) {
        Some(ticket) => Promise::Saved.broken(format!("{ticket:?} is one try too many")),
        None => Ok(()),
    }
}

/// `life` is one ticket's facts, in the serial order.
fn check_times(history: &History, life: &[Fact]) -> Verdict {
    // A report of a lost lease has no place in the order, so it may follow any of its delays.
    let (mut earliest, mut ever_earliest) = (Time(0), Time::NEVER);
    let mut latest = Time::NEVER;
    let may_wait = life.iter().any(|fact| matches!(fact.deed, Deed::Armed { may_wait: true, .. }));
    for fact in life {
        let is_early = match fact.deed {
            Deed::Received(_) | Deed::Buried(_) => fact.known < earliest,
            Deed::Lost(_) => fact.known < ever_earliest,
            _ => false,
        };
        if is_early {
            return Promise::Woken.broken(format!("a timer had fired early by {fact:?}: {life:?}"));
        }
        if matches!(fact.deed, Deed::Moved(..) | Deed::Cancelled(_))
            && !may_wait
            && latest != Time::NEVER
            && history.troubles.calm_by(fact.worker, latest, SECOND) < fact.began
        {
            return Promise::Woken
                .broken(format!("a timer had still not fired by {fact:?}: {life:?}"));
        }
        if let Deed::Armed { delay, .. } | Deed::Moved(_, delay) = fact.deed {
            earliest = fact.began + delay;
            ever_earliest = ever_earliest.min(earliest);
            // A host that is slow to hear the decision starts the delay late.
            latest = history.troubles.calm_by(fact.worker, fact.known, SECOND) + delay;
        }
    }
    Ok(())
}
