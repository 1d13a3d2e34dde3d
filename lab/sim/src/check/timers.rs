//! Checks timers and leases, from what the transactions that used them saw.
//!
//! - An item that a timer was armed with is either received or cancelled, exactly once.
//! - A job is claimed with one try after another, and ends exactly once: finished by its last claim,
//!   or in the dead letters after its last try.
//! - No lease ends early in true time, whatever the wall clocks do. Nor does a delay, unless a majority
//!   of its host's replicas have restarted during it with their wall clocks set forward.
//! - A delay has fired once there has been a second with no fault since it fell due. A lease counts only the calm
//!   periods, less a second of each. A delay may start again if a node restarts with its wall clock set back.
//! - A timer starts when its commit is applied, and at the latest after a calm second since its outcome was known.
//!
//! No worker sees a firing, so these transactions are not in the [model](crate::model).

use std::collections::BTreeMap;
use std::time::Duration;

use tessel_base::Time;
use tessel_wire::{HostId, Timestamp, TxId};

use super::woken::SECOND;
use crate::history::{AttemptId, End, History};
pub use crate::timer_events::{MAX_TRIES, Payload, TimerEvent};
use crate::verdict::{Promise, Verdict};

/// A timer event of a transaction that committed, or that wrote nothing and was confirmed.
#[derive(Clone, Copy, Debug)]
pub struct CommittedEvent {
    /// What the attempt did or saw.
    pub timer_event: TimerEvent,
    /// The worker that ran the attempt.
    pub worker: usize,
    /// The attempt's call, which commits at most once.
    pub call: usize,
    /// The attempt's commit, if it made one.
    pub commit: Option<TxId>,
    /// The timer event's place in the serial order.
    pub timestamp: Timestamp,
    /// When its attempt began.
    pub began: Time,
    /// When its outcome was first known.
    pub known: Time,
}

/// The timer events in `history` that count. The outcome of each commit must be in it.
pub fn committed_events(history: &History) -> Vec<CommittedEvent> {
    let commits = history.commits.iter();
    let committed: BTreeMap<AttemptId, _> = commits
        .filter_map(|(&id, it)| Some((it.attempt, (Some(id), it.timestamp()?, it.verdicts[0].0))))
        .collect();
    let event = |(id @ (number, nth), timer_event): (AttemptId, TimerEvent)| {
        let call = &history.calls[number];
        let is_done = matches!(call.end, Some((_, End::Done))) && nth + 1 == call.attempts.len();
        let confirmed = is_done.then_some((None, Timestamp::LIMIT, call.ended()));
        let (commit, timestamp, known) = committed.get(&id).copied().or(confirmed)?;
        Some(CommittedEvent {
            timer_event,
            worker: call.worker,
            call: number,
            commit,
            timestamp,
            began: history.attempt(id).began,
            known,
        })
    };
    let claims = history.claim_events.iter().map(|(id, events)| (&history.commits[id], events));
    let claims = claims.filter(|(commit, _)| commit.timestamp().is_some());
    let claims = claims.flat_map(|(commit, events)| events.iter().map(|&it| (commit.attempt, it)));
    history.timer_events.iter().copied().chain(claims).filter_map(event).collect()
}

/// See the [module](self). Every timer must have fired, and all that was delivered been taken.
pub fn check(history: &History, events: &[CommittedEvent]) -> Verdict {
    let mut lives = BTreeMap::<Payload, Vec<CommittedEvent>>::new();
    for &event in events {
        let payload = match event.timer_event {
            TimerEvent::Submitted(_) | TimerEvent::Job(_) => continue,
            TimerEvent::DeadLetter(number) => Payload { number, tries: MAX_TRIES },
            TimerEvent::Armed { payload, .. } | TimerEvent::Moved(payload, _) => payload,
            TimerEvent::Cancelled(payload)
            | TimerEvent::PutBack(payload, _)
            | TimerEvent::Received(payload)
            | TimerEvent::Lost(payload) => payload,
        };
        lives.entry(payload).or_default().push(event);
    }
    check_jobs(events, &lives)?;
    for (payload, life) in &mut lives {
        life.sort_by_key(|event| (event.timestamp, event.known));
        let count = |is: fn(&TimerEvent) -> bool| {
            life.iter().filter(|event| is(&event.timer_event)).count()
        };
        let armed = count(|timer_event| matches!(timer_event, TimerEvent::Armed { .. }));
        let ended = count(|it| {
            matches!(
                it,
                TimerEvent::Cancelled(_) | TimerEvent::Received(_) | TimerEvent::DeadLetter(_)
            )
        });
        if (armed, ended) != (1, 1) {
            return Promise::Saved.broken(format!(
                "{payload:?} was armed {armed} times and ended {ended}: {life:?}"
            ));
        }
        check_times(history, *payload, life)?;
    }
    Ok(())
}

/// Exactly the jobs that were submitted have a first claim, and none has too many.
fn check_jobs(
    events: &[CommittedEvent],
    lives: &BTreeMap<Payload, Vec<CommittedEvent>>,
) -> Verdict {
    let submitted = |event: &CommittedEvent| {
        if let TimerEvent::Submitted(job) = event.timer_event { Some(job) } else { None }
    };
    let mut submitted: Vec<_> = events.iter().filter_map(submitted).collect();
    submitted.sort_unstable();
    let claimed: Vec<_> = lives.keys().filter(|it| it.tries == 1).map(|it| it.number).collect();
    if submitted != claimed {
        return Promise::Saved.broken(format!("{submitted:?} were put, but {claimed:?} claimed"));
    }
    match lives.keys().find(|payload| payload.tries > MAX_TRIES) {
        Some(payload) => Promise::Saved.broken(format!("{payload:?} is one try too many")),
        None => Ok(()),
    }
}

/// A delay or a lease.
#[derive(Clone, Copy)]
struct Running<'a> {
    /// It started between these times, on one of these hosts.
    sent: Time,
    applied: Time,
    hosts: &'a [HostId],
    length: Duration,
    is_lease: bool,
}

impl Running<'_> {
    fn may_end_by(self, time: Time, history: &History) -> bool {
        let is_its_host = |host| self.hosts.contains(&host);
        self.sent + self.length <= time
            || (!self.is_lease && history.clock_faults.excuse_early(is_its_host, self.sent, time))
    }

    fn must_end_by(self, time: Time, worker: usize, history: &History) -> bool {
        let latest = if self.is_lease {
            history.troubles.calm_in_all_by(worker, self.applied, self.length, SECOND)
        } else if history.clock_faults.excuse_late(self.sent, time) {
            history.troubles.calm_by(worker, self.applied, self.length + SECOND)
        } else {
            history.troubles.calm_by(worker, self.applied + self.length, SECOND)
        };
        latest < time
    }
}

/// `life` is one payload's events, in the serial order.
fn check_times(history: &History, payload: Payload, life: &[CommittedEvent]) -> Verdict {
    let (mut spans, mut is_lease) = (Vec::<Running>::new(), payload.tries > 0);
    let may_wait = life
        .iter()
        .any(|event| matches!(event.timer_event, TimerEvent::Armed { may_wait: true, .. }));
    for event in life {
        let may_be_over = |span: &Running| span.may_end_by(event.known, history);
        let is_early = match event.timer_event {
            TimerEvent::Received(_) | TimerEvent::DeadLetter(_) => {
                !spans.last().is_none_or(may_be_over)
            }
            // A report of a lost lease has no position in the order, so it may follow any of the lease's spans.
            TimerEvent::Lost(_) => !spans.iter().any(may_be_over),
            _ => false,
        };
        if is_early {
            return Promise::Woken
                .broken(format!("a timer had fired early by {event:?}: {life:?}"));
        }
        if matches!(
            event.timer_event,
            TimerEvent::Moved(..) | TimerEvent::PutBack(..) | TimerEvent::Cancelled(_)
        ) && !may_wait
            && spans.last().is_some_and(|span| span.must_end_by(event.began, event.worker, history))
        {
            return Promise::Woken
                .broken(format!("a timer had still not fired by {event:?}: {life:?}"));
        }
        if let TimerEvent::Armed { delay: length, .. }
        | TimerEvent::Moved(_, length)
        | TimerEvent::PutBack(_, length) = event.timer_event
        {
            is_lease &= !matches!(event.timer_event, TimerEvent::PutBack(..));
            let (sent, applied, hosts) = match event.commit.map(|id| &history.commits[&id]) {
                Some(it) => (it.sent, history.last_applied[&it.attempt], &it.hosts[..]),
                None => (event.began, event.known, &[][..]),
            };
            let applied = applied.min(history.troubles.calm_by(event.worker, event.known, SECOND));
            spans.push(Running { sent, applied, hosts, length, is_lease });
        }
    }
    Ok(())
}
