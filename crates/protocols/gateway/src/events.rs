//! Routing the events of the gateway's parts, in one loop.
//!
//! Every input to the gateway ends with [`Gateway::drain`], so no part has an event queued between
//! two inputs. The parts are drained in a fixed order, and the transport comes after those that it
//! feeds. So all that follows from one reply is done before the next reply is looked at.

use tessel_base::Time;
use tessel_wire::host::Reply;
use tessel_wire::worker::Response;
use tessel_wire::{HostId, Refusal, Term};

use crate::combiner::{self, Finished};
use crate::coordinator::{self, Outcome};
use crate::parking::{self, Ending};
use crate::scheduler::Occasion;
use crate::transport::{self, Purpose};
use crate::{Gateway, reads};

impl Gateway {
    /// Routes events until no part has one left.
    pub(crate) fn drain(&mut self, now: Time) {
        loop {
            if let Some(event) = self.reads.next_event() {
                self.on_read_event(event, now);
            } else if let Some(event) = self.parking.next_event() {
                self.on_parking_event(event, now);
            } else if let Some(event) = self.coordinator.next_event(&mut self.transport, now) {
                self.on_commit_event(event, now);
            } else if let Some(event) = self.transport.next_event() {
                self.on_transport_event(event, now);
            } else if let Some(event) = self.combiner.next_event(&mut self.transport, now) {
                self.on_batch_event(event, now);
            } else {
                return;
            }
        }
    }

    fn on_transport_event(&mut self, event: transport::Event, now: Time) {
        match event {
            transport::Event::Reply { purpose, host, term, reply } => {
                self.on_reply(purpose, host, term, reply, now)
            }
            transport::Event::News(term, changes) => self.parking.on_news(term, &changes, now),
            transport::Event::Holding(host, priorities) => {
                self.scheduler.on_holding(host, priorities, &mut self.transport, now)
            }
            transport::Event::Undecided(id, hosts) => {
                self.coordinator.recover(id, hosts, &mut self.transport, now);
                self.coordinator.seek_help(id, &mut self.transport, now);
            }
            transport::Event::NeedsResults(id) => {
                self.coordinator.seek_results(id, &mut self.transport, now)
            }
            transport::Event::Look(host, look) => {
                self.looks.send(host, look, &mut self.transport, now)
            }
            transport::Event::NewTerm(host) => {
                self.parking.on_new_leader(host);
                self.scheduler.on_failover(now);
            }
            transport::Event::Unreachable(id, host) => {
                self.reads.on_answer(id, Err(host), &mut self.transport)
            }
            transport::Event::Stuck(id, host) => {
                for (caller, priority) in self.reads.waiting_for(id) {
                    self.scheduler.on_stuck(priority, host, &mut self.transport, now);
                    self.scheduler.admission.on_stuck(caller, now);
                }
            }
        }
    }

    fn on_reply(&mut self, purpose: Purpose, host: HostId, term: Term, reply: Reply, now: Time) {
        let Self { transport, coordinator, reads, scheduler, combiner, parking, .. } = self;
        match (purpose, reply) {
            (Purpose::Query(id), Reply::Answer(it)) => {
                for (_, priority) in reads.waiting_for(id) {
                    scheduler.on_granted(priority, host, transport, now);
                }
                reads.on_answer(id, Ok(it), transport)
            }
            (Purpose::Snapshot(batch), Reply::Answer(it)) => combiner.on_snapshot(batch, host, it),
            (Purpose::Vote(id) | Purpose::Claim(id), Reply::Vote(vote)) => {
                coordinator.on_vote((id, host), vote, transport, now)
            }
            (Purpose::Vote(id) | Purpose::Claim(id), Reply::Returned(returns)) => {
                coordinator.on_returned((id, host), returns, transport, now)
            }
            (Purpose::Claim(id), Reply::Ready) => coordinator.on_awaited(id, None, transport, now),
            (Purpose::Results(id), Reply::Returned(it)) => {
                coordinator.on_results(id, &it, transport)
            }
            (Purpose::Results(_), Reply::Vote(_)) => {}
            (Purpose::Bounds(caller), Reply::Answer(it)) => {
                if self.bounds.is_vain(caller, &it) {
                    self.hand_back(caller, Response::Refused(Refusal::Conflict), now)
                }
            }
            (Purpose::Look(number), Reply::Sight(it)) => self.looks.on_sight(number, it, transport),
            (Purpose::Introduction(host), Reply::Answer(it)) => self.on_introduction(host, it),
            (Purpose::Decide(id), Reply::Done | Reply::Placed) => coordinator.on_decided(id, now),
            (Purpose::Place(id), Reply::Done | Reply::Placed) => {
                coordinator.on_placed(id, host, now)
            }
            (Purpose::Watch, Reply::Versions(changes)) => parking.on_versions(term, &changes, now),
            (Purpose::Tidy, Reply::Done) => {}
            (purpose, reply) => tracing::warn!(%host, ?purpose, ?reply, "a reply fits no request"),
        }
    }

    fn on_read_event(&mut self, event: reads::Event, now: Time) {
        let Self { transport, reads, scheduler, .. } = self;
        match event {
            reads::Event::Gathered(gathered) => self.on_gathered(gathered, now),
            reads::Event::Unreachable(caller, host) => self.deliver(caller, Err(host), now),
            reads::Event::Unlock(priority, key) => scheduler.unlock(priority, key, transport),
            reads::Event::Refetch(priority, refetch) => {
                let clock = &mut transport.clock;
                let at_hosts = scheduler.priority(priority, Occasion::Read, clock, now);
                reads.refetch(refetch, at_hosts, transport, now);
            }
        }
    }

    /// A call whose commit failed keeps its locks for its rerun.
    fn on_commit_event(&mut self, event: coordinator::Event, now: Time) {
        match event {
            coordinator::Event::Outcome(Outcome::Committed { callers, response, call, hosts }) => {
                for caller in callers {
                    self.answer(caller, response.clone(), now);
                }
                if let Some(priority) = call {
                    self.end_call(priority, &hosts, Ending::Finished, now);
                }
            }
            coordinator::Event::Outcome(Outcome::Failed { callers, response }) => {
                callers.into_iter().for_each(|caller| self.answer(caller, response.clone(), now))
            }
            coordinator::Event::Held { caller, hosts, lost } => {
                self.hold(caller, &hosts, lost, now)
            }
        }
    }

    fn on_batch_event(&mut self, event: combiner::Event, now: Time) {
        match event {
            combiner::Event::Answer(caller, answers) => {
                self.answer_early(caller, Response::Answers(answers), now)
            }
            combiner::Event::CommitBatch(batch) => self.commit_batch(batch, now),
        }
    }

    fn commit_batch(&mut self, batch: Finished, now: Time) {
        let Finished { commit, priority, locked, too_slow } = batch;
        too_slow.iter().for_each(|&call| self.scheduler.exclude_from_batches(call));
        // The calls leave the wait queues first, or the hosts would grant them the batch's locks.
        too_slow.into_iter().chain(commit.calls()).for_each(|call| self.revoke_locks(call));
        self.coordinator.commit_batch(commit, priority, &locked, &mut self.transport, now);
    }

    fn on_parking_event(&mut self, event: parking::Event, now: Time) {
        match event {
            parking::Event::Wake(wave, reruns) => {
                self.reads.start_wave(wave, reruns.iter().map(|it| (it.priority, it.caller)));
                reruns.into_iter().for_each(|rerun| self.wake(rerun, now));
            }
            parking::Event::PutOff(caller, left) => {
                let notice = Response::Due { within_ms: left.as_millis() as u16 };
                self.sessions.respond(caller.conn, caller.id, notice, &self.transport, now)
            }
            parking::Event::Late(callers) => {
                callers.into_iter().for_each(|caller| self.wake_empty_handed(caller, now))
            }
            parking::Event::Expired(wave) => self.reads.end_wave(wave),
        }
    }
}
