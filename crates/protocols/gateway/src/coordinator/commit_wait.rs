//! Holding back the news of a commit until its hosts' clocks have reached its timestamp, as Spanner's **commit wait** does.
//!
//! A job's place is its commit's timestamp, which is the highest vote. A clock leaps at a failover, so that may be far
//! ahead of the clock of the job's host. A later commit that got there before the decision would then go ahead of it.
//!
//! The wait sends nothing, and ends as soon as the host acknowledges the decision. Clocks are usually within a flush
//! of each other, and then there is no wait.

use smallvec::SmallVec;
use tessel_base::Time;
use tessel_wire::{HostId, Part, Timestamp, Write};

use super::{Coordinator, Outcome};
use crate::transport::Transport;
use crate::{rules, timing};

/// The hosts at which a commit may give a job its place.
pub type Placers = SmallVec<[HostId; 2]>;

pub fn placers(parts: &[(HostId, Part)]) -> Placers {
    let places =
        |write: &Write| matches!(write, Write::Put(..) | Write::PutResult(..) | Write::Job(..));
    parts.iter().filter(|(_, part)| part.writes.iter().any(places)).map(|it| it.0).collect()
}

/// A commit that has not been reported yet.
#[derive(Clone, Debug)]
pub struct Unreported {
    outcome: Outcome,
    placers: Placers,
    timestamp: Timestamp,
    pub until: Time,
}

impl Unreported {
    fn is_due(&mut self, transport: &Transport, now: Time) -> bool {
        let reached =
            self.placers.iter().map(|&host| transport.clock_reaches(host, self.timestamp, now));
        self.until = self.until.min(reached.fold(now, Time::max));
        self.until <= now || !rules::CommitsAwaitClocks.kept()
    }
}

impl Coordinator {
    pub(super) fn report_in_time(
        &mut self,
        outcome: Outcome,
        (placers, timestamp): (Placers, Timestamp),
        transport: &Transport,
        now: Time,
    ) {
        let mut commit =
            Unreported { outcome, placers, timestamp, until: now + timing::MAX_COMMIT_WAIT };
        match commit.is_due(transport, now) {
            true => self.report(commit.outcome),
            false => self.unreported.push(commit),
        }
    }

    pub(super) fn poll_unreported(&mut self, transport: &Transport, now: Time) {
        for commit in Vec::from_iter(self.unreported.extract_if(.., |it| it.is_due(transport, now)))
        {
            self.report(commit.outcome);
        }
    }
}
