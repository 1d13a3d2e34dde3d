//! The enrolments that no call is waiting for, until the node's reclaimer delivers them.

use std::collections::BTreeMap;

use tessel_wire::reclaim::Enrolment;
use tessel_wire::{HostId, SessionId, limits};

/// A gateway's enrolments that are yet to be sent.
#[derive(Clone, Debug, Default)]
pub struct Unsent {
    /// Those that can be sent at once.
    pub ready: Queue,
    /// Those that wait for the next round, because they rely on sponsors or have failed.
    pub waiting: Queue,
}

/// At most one enrolment for each host and session.
#[derive(Clone, Debug, Default)]
pub struct Queue(pub BTreeMap<(HostId, SessionId), Enrolment>);

impl Unsent {
    pub fn add(&mut self, host: HostId, new: Enrolment) {
        if new.is_direct_at(host) { &mut self.ready } else { &mut self.waiting }.add(host, new);
    }
}

impl Queue {
    /// Queues an enrolment, in place of any from an earlier connection of the same session. Nothing
    /// is lost by that, because a new connection repeats every adoption that has not been
    /// acknowledged.
    pub fn add(&mut self, host: HostId, new: Enrolment) {
        let key = (host, new.holder.session);
        if self.0.get(&key).is_none_or(|old| old.holder.connection < new.holder.connection) {
            self.0.insert(key, new);
        }
    }

    pub fn append(&mut self, other: Self) {
        other.0.into_iter().for_each(|((host, _), it)| self.add(host, it));
    }

    /// Takes one request's worth of enrolments for the first host from `first` on, wrapping round.
    pub fn take(&mut self, first: HostId) -> Option<(HostId, Vec<Enrolment>)> {
        let (&(host, _), _) =
            self.0.range((first, SessionId(0))..).next().or(self.0.first_key_value())?;
        let mut size = 0;
        let fits = |_: &_, it: &mut Enrolment| {
            let had_room = size < limits::BATCH;
            size += 1 + it.adopted.len();
            had_room
        };
        let taken = self.0.extract_if((host, SessionId(0))..=(host, SessionId(u64::MAX)), fits);
        Some((host, taken.map(|(_, enrolment)| enrolment).collect()))
    }
}
