//! The end of every run: the faults stop, every call must finish, and the checkers run.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::worker::Reason;
use tessel_wire::{Timestamp, VarId};
use tessel_worker::Error;

use crate::check::residue::Fences;
use crate::check::{Serial, reclaimed, residue, saved, timers, woken};
use crate::dice::ms;
use crate::history::{Call, End};
use crate::model::Act;
use crate::timer_events::{Payload, TimerEvent};
use crate::verdict::{Promise, Verdict};
use crate::work::Step;
use crate::world::{Hardware, World};
use crate::{check, model};

/// The longest that anything may take in a cluster with no faults.
const AMPLE: Duration = Duration::from_secs(30);
/// How long an idle cluster may take to forget what it can.
const LONG_IDLE: Duration = Duration::from_secs(300);
/// Five minutes' worth of collections, at the default period.
const COLLECTIONS_TO_RECLAIM: u32 = 15;

impl World {
    /// A cluster of [plain](Hardware::plain) machines, once every host is led by its home.
    pub fn ready(nodes: usize, workers: usize, seed: u64) -> Verdict<Self> {
        Self::ready_on(Hardware::plain(nodes, workers), seed)
    }

    /// Like [`Self::ready`], on the given machines.
    pub fn ready_on(hardware: Hardware, seed: u64) -> Verdict<Self> {
        let mut world = Self::new(hardware, seed);
        world.await_homes()?;
        Ok(world)
    }

    /// Lets time pass until the cluster is healthy, and every host is led by its home.
    pub(crate) fn await_homes(&mut self) -> Verdict {
        self.run_until("every home to lead", |world| {
            let mut hosts = world.map().hosts.iter();
            world.is_healthy()
                && hosts.all(|(&host, replicas)| world.leader(host) == Some(replicas[0]))
        })
    }

    /// Lets time pass until `done`. `what` describes that condition, for the failure message.
    pub fn run_until(&mut self, what: &str, done: impl Fn(&Self) -> bool) -> Verdict {
        let (limit, mut pace) = (self.now() + AMPLE, ms(1) / 8);
        while !done(self) {
            if self.now() > limit {
                let history = self.history();
                let open = history
                    .calls
                    .iter()
                    .enumerate()
                    .find(|(_, c)| c.end.is_none() && !c.is_parked());
                let nodes: Vec<_> =
                    self.nodes().into_iter().map(|id| Some(self.node(id)?.status())).collect();
                return Promise::Progress
                    .broken(format!("waited in vain for {what}: {open:?}\n{nodes:?}"));
            }
            self.run_for(pace);
            pace = (pace + pace / 8).min(ms(20));
        }
        Ok(())
    }

    /// Runs a transaction to its end. Returns the call's place in the history.
    pub fn complete(&mut self, worker: usize, steps: impl Into<Vec<Step>>) -> Verdict<usize> {
        let call = self.call(worker, steps);
        self.run_until("a call to end", |world| world.history().calls[call].end.is_some())?;
        Ok(call)
    }

    /// Runs a transaction to its end, and returns the variables that it created. It names them, so
    /// that any worker may use them.
    pub fn create(&mut self, worker: usize, steps: impl Into<Vec<Step>>) -> Verdict<Vec<VarId>> {
        let mut steps = steps.into();
        let index = VarId::ROOT_LEN - 1 - self.history().calls.len() as u64;
        let host = steps
            .iter()
            .find_map(|step| if let Step::Create(host, _) = step { Some(*host) } else { None });
        steps.extend(host.map(|host| Step::Name(VarId::root(host).at(index))));
        let call = self.complete(worker, steps)?;
        let call = &self.history().calls[call];
        let (Some(attempt), Some((_, End::Done))) = (call.attempts.last(), &call.end) else {
            return Promise::Progress.broken(format!("variables could not be created: {call:?}"));
        };
        let acts = model::acts(&attempt.ops);
        let heads = acts.filter(|(key, act)| key.index == 0 && matches!(act, Act::Create(_)));
        Ok(heads.map(|(key, _)| key.var).collect())
    }

    /// Ends every fault, and waits until the cluster has recovered and each call has ended or parked.
    pub fn settle(&mut self) -> Verdict {
        self.mend();
        self.run_until("every replica to catch up and every host to be led", |world| {
            world.is_healthy()
                && world.is_in_shape()
                && world.map().hosts.keys().all(|&host| world.leader(host).is_some())
        })?;
        self.await_calls("each call to end or park", |call| call.end.is_some() || call.is_parked())
    }

    /// Settles, and checks the history against every promise.
    pub fn judge(&mut self, fences: Fences) -> Verdict {
        let auditor = self.conclude()?;
        reclaimed::never_early(&self.history(), &Serial::replay(&self.history())?)?;
        saved::outcomes_agree(&self.history())?;
        saved::only_the_gone_are_forgotten(&self.history(), &self.workers())?;
        let audit = saved::audit(&self.history(), &Serial::replay(&self.history())?);
        let audit = self.complete(auditor, audit)?;
        saved::all_is_there(&self.history(), &Serial::replay(&self.history())?, audit)?;
        check::judge(&self.history())?;
        self.count_outcomes();
        self.idle_until_reclaimed()?;
        self.idle_until_tidy(fences)?;
        reclaimed::never_early(&self.history(), &Serial::replay(&self.history())?)
    }

    /// Settles, ends every call and learns every outcome. Returns a new worker, which can still call.
    pub(crate) fn conclude(&mut self) -> Verdict<usize> {
        self.settle()?;
        self.check_gaps()?;
        self.end_calls()?;
        let auditor = self.start_worker(self.nodes()[0]);
        self.learn_outcomes(auditor).map(|()| auditor)
    }

    fn await_calls(&mut self, what: &str, ready: impl Fn(&Call) -> bool) -> Verdict {
        self.run_until(what, |world| world.history().calls.iter().all(&ready))
    }

    /// Gives the calls that are still parked the second in which they may have to wake, and then
    /// cancels them.
    fn end_calls(&mut self) -> Verdict {
        let start = self.now();
        self.run_until("a calm second", |world| {
            let history = world.history();
            let due = |call: &Call| history.troubles.calm_by(call.worker, start, woken::SECOND);
            history.calls.iter().all(|call| call.end.is_some() || due(call) < world.now())
        })?;
        self.settle()?;
        self.workers().into_iter().for_each(|worker| self.cancel_calls(worker));
        self.await_calls("cancelled calls to end", |call| call.end.is_some())
    }

    /// Resolves each commit whose outcome no one heard, and each doubt once more.
    fn learn_outcomes(&mut self, auditor: usize) -> Verdict {
        let history = self.history();
        let unsure = history.commits.iter().filter(|(id, commit)| {
            let end = &history.calls[commit.attempt.0].end;
            commit.verdicts.is_empty() || matches!(end, Some((_, End::InDoubt(of))) if of == *id)
        });
        let unsure: Vec<_> = unsure.map(|(&id, commit)| (id, commit.verdicts.len())).collect();
        drop(history);
        unsure.iter().for_each(|&(id, _)| self.resolve(auditor, id));
        self.run_until("every doubt to be resolved", |world| {
            unsure.iter().all(|(id, heard)| world.history().commits[id].verdicts.len() > *heard)
        })
    }

    fn idle_until_reclaimed(&mut self) -> Verdict {
        self.scrap_removed_machines();
        // A node keeps a stalled connection's snapshots. A real one drops such a connection after 30 s.
        if self.history().attempts().any(|(_, attempt)| attempt.is_on_cut) {
            self.run_for(self.stalls_end() - self.now());
        }
        let history = self.history();
        let serial = Serial::replay(&history)?;
        let mut reachable = reclaimed::reachable(&history, &serial, Time::NEVER, Timestamp::LIMIT);
        reachable.extend(reclaimed::resolvable(self, &serial));
        drop(serial);
        drop(history);
        let limit = self.now() + self.pace().0 * COLLECTIONS_TO_RECLAIM;
        while reclaimed::nothing_else(self, &reachable).is_err() && self.now() < limit {
            self.give_up_on_removed_machines();
            self.run_for(self.pace().0 / 4);
        }
        reclaimed::nothing_else(self, &reachable)
    }

    fn idle_until_tidy(&mut self, fences: Fences) -> Verdict {
        let limit = self.now() + LONG_IDLE;
        let check = |world: &Self| {
            residue::check(world, fences).and_then(|()| residue::keeps_no_ended_request(world))
        };
        while check(self).is_err() && self.now() < limit {
            // Collections may log every 200 ms, and followers apply an entry up to 100 ms after
            // their leader. Longer steps could fall into that rhythm, and miss every quiet moment.
            self.run_for(ms(10));
        }
        check(self)
    }

    fn count_outcomes(&mut self) {
        let mut paths = Vec::new();
        let history = self.history();
        paths.extend(history.calls.iter().filter_map(|call| {
            Some(match &call.end.as_ref()?.1 {
                End::Done => "call: done",
                End::Failed => "call: failed by itself",
                End::Error(Error::Timeout) => "call: timed out",
                End::Error(Error::Unreachable(_)) => "call: unreachable",
                End::Error(Error::Overflow(_)) => "call: overflowed",
                End::Error(Error::Full(_)) => "call: refused for want of room",
                End::Error(Error::Snapshot(_)) => "snapshot: lost",
                End::Error(_) => "call: other error",
                End::InDoubt(id) if history.commits.get(id)?.timestamp().is_some() => {
                    "call: in doubt, and applied"
                }
                End::InDoubt(_) => "call: in doubt, and not applied",
                End::Abandoned => "call: abandoned",
            })
        }));
        paths.extend(history.attempts().map(|(_, attempt)| match attempt.reason {
            Reason::First if attempt.is_on_cut => "snapshot: taken",
            _ if attempt.is_on_cut => "attempt: on a cut",
            Reason::First => "attempt: first",
            Reason::Conflict => "attempt: after a conflict",
            Reason::Woken => "attempt: woken",
        }));
        let speculative_values = history.attempts().flat_map(|(_, it)| &it.speculative_values);
        let speculative_values = speculative_values.map(|id| &history.commits[id]);
        paths.extend(speculative_values.map(|writer| match writer.timestamp() {
            Some(_) => "speculative value shown, and committed",
            None => "speculative value shown, then dropped",
        }));
        paths.extend(history.batched_pops.iter().map(|id| match history.commits[id].timestamp() {
            Some(_) => "batched pop: committed",
            None => "batched pop: refused",
        }));
        paths.extend(history.members.keys().map(|id| match &history.commits[id] {
            member if member.timestamp().is_none() => "batch member across hosts: refused",
            member
                if history.troubles.is_calm(
                    history.calls[member.attempt.0].worker,
                    member.sent,
                    member.verdicts[0].0,
                ) =>
            {
                "batch member across hosts: committed"
            }
            _ => "batch member across hosts: committed amid faults",
        }));
        for (id, commit) in &history.commits {
            if commit.evaluated.is_some() && commit.timestamp().is_some() {
                paths.push(match commit.hosts.len() {
                    _ if history.claim_events.contains_key(id) => "lease: granted by a host",
                    1 => "deferred: run by a host",
                    _ => "deferred: run by a decider",
                });
            }
        }
        let dropped =
            history.commits.values().filter(|c| c.shown.is_some() && c.timestamp().is_none());
        paths.extend(dropped.map(|_| "commit shown by a leader, then dropped"));
        paths.extend(timers::committed_events(&history).iter().filter_map(|fact| {
            match fact.timer_event {
                TimerEvent::Cancelled(Payload { tries: 0, .. }) => Some("timer: cancelled"),
                TimerEvent::Cancelled(_) => Some("lease: finished"),
                TimerEvent::Received(_) => Some("timer: fired"),
                TimerEvent::Lost(_) => Some("lease: lost"),
                TimerEvent::DeadLetter(_) => Some("lease: dead letter"),
                TimerEvent::Job(event) => event.path(),
                _ => None,
            }
        }));
        drop(history);
        paths.into_iter().for_each(|path| self.probes.hit(path));
    }
}
