//! Whether a replica is **fit**: it could acknowledge an entry now, so its host can count on it.
//!
//! This is the one test behind `tessel status`, its risks, `tessel upgrade wait` and `/ready`. A replica's
//! role is not enough, since a follower keeps that when its disk fills or its link to the leader breaks.

use tessel_wire::status::{ReplicaStatus, Role};
use tessel_wire::{HostId, NodeId};

use crate::Survey;

/// Why a replica could not acknowledge an entry now. The graver reasons come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Unfit {
    /// Its state differs from the other replicas'.
    Diverged,
    /// It does not report, has yet to rejoin, or has been logged out.
    Out,
    /// It does not hear from its host's leader.
    Unled,
    /// Its log has stopped, or its disk is full or hung.
    Stalled,
    /// It may lack what was committed two seconds ago.
    Lagging,
}

impl Unfit {
    /// Judges the replica on `node` by its own report.
    pub fn of(node: NodeId, replica: &ReplicaStatus) -> Option<Self> {
        let faults = [
            (Self::Diverged, replica.divergent.contains(&node)),
            (Self::Out, !matches!(replica.role, Role::Leader | Role::Follower)),
            (Self::Unled, replica.leader.is_none()),
            (Self::Stalled, replica.stalled),
            (Self::Lagging, replica.lagging),
        ];
        faults.into_iter().find_map(|(fault, is_so)| is_so.then_some(fault))
    }

    /// The reason, as the rest of a sentence about the replica.
    pub fn words(self) -> &'static str {
        match self {
            Self::Diverged => "has diverged",
            Self::Out => "is not yet taking part",
            Self::Unled => "does not hear from a leader",
            Self::Stalled => "has a log that has stopped",
            Self::Lagging => "has not caught up",
        }
    }
}

impl Survey {
    /// Judges the replica of `host` on `node` by its own report, and by what the others know of it.
    pub fn unfit(&self, host: HostId, node: NodeId) -> Option<Unfit> {
        let Some(own) = self.replica(host, node).map(|hosted| &hosted.replica) else {
            return Some(Unfit::Out);
        };
        let faults = [
            self.divergent(host).contains(&node).then_some(Unfit::Diverged),
            (!self.takes_part(host, node)).then_some(Unfit::Out),
            self.leader(host).filter(|&it| own.leader != Some(it)).map(|_| Unfit::Unled),
            Unfit::of(node, own),
            self.is_laggard(host, node).then_some(Unfit::Lagging),
        ];
        faults.into_iter().flatten().min()
    }

    /// Whether the leader of `host` finds that the replica on `node` lags. That replica may not know it.
    pub fn is_laggard(&self, host: HostId, node: NodeId) -> bool {
        let report = self.leader(host).and_then(|leader| self.report(leader));
        report.is_some_and(|it| it.laggards.contains(&(host, node)))
    }
}
