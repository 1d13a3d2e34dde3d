//! Checks that timers and leases lose nothing and duplicate nothing (P1, P2), whatever the clocks
//! do.
//!
//! Each item that a timer was armed with is received or cancelled, once. Each job is claimed with
//! one try after another, and ends once: finished by its last claim, or given up after its last
//! try. A lease that was reported lost, or whose job was claimed again, does nothing more.
//!
//! No lease ends early. Nor does a delay, unless a host was without a majority meanwhile: its
//! replicas then go by their own wall clocks, which a restart may have set forward.

use std::collections::BTreeMap;

use crate::clock::{Nanos, SECOND};
use crate::findings::{Findings, Promise};
use crate::journal::Job;
use crate::record::{Call, Record, Scope};
use crate::timer_group::{Effect, JobTry, MAX_TRIES, TimerOp};

type Life<'a> = Vec<(Effect, &'a Call)>;

pub fn check(record: &Record, findings: &mut Findings) {
    // The last reading clears every timer group.
    if record.final_read.is_none() {
        return;
    }
    let (mut items, mut jobs) = (BTreeMap::<_, Life>::new(), BTreeMap::<_, Life>::new());
    for call in record.committed() {
        use Effect::*;
        let Some(effect) = call.saw().effect else { continue };
        let life = match effect {
            Armed(item) | Cancelled(item) | Received(item) => items.entry(item),
            Submitted(job) | DeadLetter(job) => jobs.entry(job),
            Claimed(it) | Extended(it) | PutBack(it) | Finished(it) | Lost(it) => {
                jobs.entry(it.job)
            }
        };
        life.or_default().push((effect, call));
        match effect {
            Received(_) => findings.count("timers_fired"),
            Cancelled(_) => findings.count("timers_cancelled"),
            Finished(_) => findings.count("leases_finished"),
            Lost(_) => findings.count("leases_lost"),
            DeadLetter(_) => findings.count("dead_letters"),
            _ => {}
        }
    }
    let faults = (items.iter().map(|(item, life)| ("item", item, life, check_item(life))))
        .chain(jobs.iter().map(|(job, life)| ("job", job, life, check_job(life))));
    for (kind, number, life, result) in faults {
        if let Err((promise, what)) = result.and_then(|()| check_times(record, life)) {
            let life: Vec<_> =
                life.iter().map(|(effect, call)| format!("{effect:?} by {call}")).collect();
            findings.broke(promise, format!("{kind} {number} {what}: {}", life.join("; ")));
        }
    }
}

type Verdict = Result<(), (Promise, &'static str)>;

fn require(holds: bool, promise: Promise, otherwise: &'static str) -> Verdict {
    if holds { Ok(()) } else { Err((promise, otherwise)) }
}

fn count(life: &Life, is: impl Fn(Effect) -> bool) -> usize {
    life.iter().filter(|(effect, _)| is(*effect)).count()
}

fn begins_and_ends_once(begun: usize, ended: usize) -> Verdict {
    require(begun == 1, Promise::P2, "was invented")?;
    require(ended > 0, Promise::P1, "was lost")?;
    require(ended == 1, Promise::P2, "ended twice")
}

/// Each delay or lease that a call started has lasted, unless a later call moved it or ended it.
fn check_times(record: &Record, life: &Life) -> Verdict {
    use Effect::*;
    let tries = |effect| match effect {
        Claimed(it) | Extended(it) | PutBack(it) => Some(it.tries),
        _ => None,
    };
    for &(effect, call) in life {
        let Job::TimerGroup(timer_call) = call.job else { continue };
        let is_moved = |&(other, by): &(Effect, &Call)| {
            matches!(other, Extended(_) | PutBack(_))
                && tries(other) == tries(effect)
                && !std::ptr::eq(by, call)
                && by.known >= call.start
        };
        // The record does not say which item a call to move one of the group's own timers has moved.
        let is_dropped = matches!(timer_call.timer_op, TimerOp::Schedule { .. });
        let shows_end = |other| match (effect, other) {
            (Armed(_), Received(_)) => is_dropped,
            (Claimed(it) | Extended(it), Lost(lost)) => it == lost,
            (_, Claimed(next)) => tries(effect).is_some_and(|tries| tries < next.tries),
            (_, DeadLetter(_)) => tries(effect).is_some(),
            _ => false,
        };
        let ends = life.iter().filter(|(other, _)| shows_end(*other));
        let Some(ended) = ends.map(|(_, by)| by.known).min() else { continue };
        let is_excused = life.iter().any(is_moved)
            || (matches!(effect, Armed(_) | PutBack(_)) && was_down(record, call.start, ended));
        // A claim may have stood since before its job was submitted.
        let submits = life.iter().filter(|(other, _)| matches!(other, Submitted(_)));
        let began = submits.map(|(_, by)| by.start).fold(call.start, Nanos::max);
        let due = began + timer_call.delay.as_nanos() as Nanos;
        require(due <= ended || is_excused, Promise::P2, "came early")?;
    }
    Ok(())
}

/// A replica that has restarted hears the time from its leader within a second.
fn was_down(record: &Record, from: Nanos, to: Nanos) -> bool {
    record.troubles.as_ref().is_none_or(|troubles| {
        let outages = troubles.iter().filter(|it| it.scope == Scope::Cluster);
        outages.map(|it| &it.span).any(|it| it.start <= to && from <= it.end.saturating_add(SECOND))
    })
}

fn check_item(life: &Life) -> Verdict {
    let armed = count(life, |effect| matches!(effect, Effect::Armed(_)));
    begins_and_ends_once(armed, life.len() - armed)
}

fn check_job(life: &Life) -> Verdict {
    use Effect::*;
    let ended = count(life, |effect| matches!(effect, Finished(_) | DeadLetter(_)));
    begins_and_ends_once(count(life, |effect| matches!(effect, Submitted(_))), ended)?;
    let tries =
        |&(effect, _): &(Effect, _)| if let Claimed(it) = effect { Some(it.tries) } else { None };
    let mut tries: Vec<_> = life.iter().filter_map(tries).collect();
    tries.sort_unstable();
    let last = tries.len() as u32;
    require(
        last <= MAX_TRIES && tries.into_iter().eq(1..=last),
        Promise::P2,
        "had the wrong tries",
    )?;
    for &(effect, call) in life {
        let is_over = |JobTry { tries, .. }| {
            life.iter().filter(|(_, other)| other.known < call.start).any(|&(earlier, _)| {
                match earlier {
                    Claimed(it) => it.tries > tries,
                    PutBack(it) | Lost(it) => it.tries == tries,
                    Finished(_) | DeadLetter(_) => true,
                    _ => false,
                }
            })
        };
        match effect {
            DeadLetter(_) => require(last == MAX_TRIES, Promise::P2, "was buried with tries left")?,
            Finished(it) if it.tries != last => {
                return Err((Promise::P2, "was finished, and claimed again"));
            }
            Extended(it) | PutBack(it) | Finished(it) => {
                require(!is_over(it), Promise::P2, "had a lease that came back")?
            }
            _ => {}
        }
    }
    Ok(())
}
