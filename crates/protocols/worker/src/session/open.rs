//! One request, from when a call makes it until the call collects its response.

use std::collections::BTreeSet;
use std::task::Waker;
use std::time::Duration;

use tessel_wire::worker::{Request, Response};
use tessel_wire::{Answer, HostId, Part, Priority, Query, Refusal, RequestId, TxId};

use super::holds::Holds;
use super::room::Need;
use super::sharing::Rider;
use super::{Hosts, Use, hosts_of};
use crate::Error;
use crate::aside::rarely;
use crate::{rules, timing};

/// A request whose response has not been collected.
pub struct Open {
    /// What to send, or to send again.
    pub request: Request,
    /// The call that has made it, if any has.
    pub call: Option<Priority>,
    /// The hosts at which it gets or stores references, and where its connection must be enrolled.
    enrolled_at: Vec<HostId>,
    pub stage: Stage,
    /// The room that it takes while it is sent. A commit's `Resolve` takes only its own.
    pub need: Option<Need>,
    /// Set once a commit may have reached a node.
    pub left: Option<(TxId, Hosts)>,
    /// Whether it is a commit that has its records hold variables.
    pub has_holds: bool,
    /// Whether it was sent on an earlier connection.
    resolving: bool,
    /// Whether it is a claim that may be waiting for an item. Until it is in doubt it counts as a park.
    pub stands: bool,
    /// The second request for its outcome, if its call was dropped while it stood.
    pub withdrawal: Option<RequestId>,
    /// Whether a wakeup would be late if it were set aside for long.
    delays_wakeup: bool,
    /// Whether a call still wants the response. Only a commit outlives its call.
    pub wanted: bool,
    pub waker: Option<Waker>,
    /// Whether other reads may [share](super::sharing) it, and those that do and have no response yet.
    pub may_be_shared: bool,
    pub riders: Vec<Rider>,
}

pub enum Stage {
    Unsent,
    Sent,
    Ended(Result<Response, Error>),
}

/// The priority by which a request names its call.
pub fn call_of(request: &Request) -> Option<Priority> {
    match request {
        Request::Query { priority, .. } | Request::Commit { priority, .. } => Some(*priority),
        Request::Park(park) => Some(park.priority),
        _ => None,
    }
}

impl Open {
    #[inline(always)]
    pub fn new(
        request: Request,
        enrolled_at: Vec<HostId>,
        need: Option<Need>,
        urgent: &BTreeSet<Priority>,
    ) -> Self {
        let is_urgent = |priority| !urgent.is_empty() && rarely(|| urgent.contains(priority));
        let has_operations = request.parts().any(Part::has_operations);
        let delays_wakeup = match &request {
            Request::Query { priority, queries, .. } => {
                is_urgent(priority) || matches!(queries[..], [(_, Query::Enrol(_)), ..])
            }
            Request::Commit { priority, .. } => is_urgent(priority) || has_operations,
            _ => false,
        };
        Self {
            need,
            call: call_of(&request),
            stands: has_operations && rarely(|| request.may_stand()),
            withdrawal: None,
            delays_wakeup,
            request,
            enrolled_at,
            stage: Stage::Unsent,
            left: None,
            has_holds: false,
            resolving: false,
            wanted: true,
            waker: None,
            may_be_shared: false,
            riders: Vec::new(),
        }
    }

    /// A reader's request counts as a park, since it too may wait long and needs no credit.
    pub fn is_park(&self) -> bool {
        self.stands || matches!(self.request, Request::Park(_) | Request::Snapshot(..))
    }

    /// Visits the hosts that it is a query or a commit for, once it has been sent.
    #[inline(always)]
    pub fn each_host(&self, mut visit: impl FnMut(HostId)) {
        match (&self.request, &self.left) {
            (Request::Query { queries, .. }, _) => queries.iter().for_each(|it| visit(it.0)),
            (_, Some((_, hosts))) => hosts.iter().copied().for_each(visit),
            _ => {}
        }
    }

    /// Whether a call that gets this response usually goes on to make another request.
    #[inline(always)]
    pub fn leads_to_another(&self, response: &Response) -> bool {
        match (&self.request, response) {
            (Request::Query { queries, .. }, Response::Answers(_)) => {
                matches!(queries[0].1, Query::Read { .. } | Query::Extend { .. })
            }
            (_, response) => self.wanted && matches!(response, Response::Refused(_)),
        }
    }

    /// The response to give locally, if the request must not be sent because the connection is not
    /// enrolled.
    #[inline(always)]
    pub fn unsendable(&self, holds: &Holds) -> Option<Response> {
        if self.enrolled_at.is_empty() { None } else { rarely(|| self.lack_of_enrolment(holds)) }
    }

    fn lack_of_enrolment(&self, holds: &Holds) -> Option<Response> {
        let parts =
            if let Request::Commit { parts, .. } = &self.request { &parts[..] } else { &[] };
        let is_enrolled = self.enrolled_at.iter().all(|&host| {
            let stores = parts.iter().any(|(at, part)| *at == host && part.registration.is_some());
            holds.enrolments.allows(host, if stores { Use::Store } else { Use::Get })
        });
        match &self.request {
            _ if is_enrolled || !tessel_base::rules::EnrolFirst.kept() => None,
            Request::Commit { .. } if self.left.is_none() => {
                Some(Response::Refused(Refusal::Conflict))
            }
            Request::Query { queries, .. } => {
                Some(Response::Answers(vec![Answer::Conflict; queries.len()]))
            }
            _ => None,
        }
    }

    /// How long it is set aside once the gateway has handed it back.
    pub fn pause_if_stuck(&self) -> Duration {
        if self.delays_wakeup { timing::BRIEF_SET_ASIDE_PAUSE } else { timing::SET_ASIDE_PAUSE }
    }

    /// Whether it is to wait for a connection however long that takes.
    pub fn outlasts_outage(&self) -> bool {
        self.left.is_some() || matches!(self.request, Request::Park(_) | Request::Resolve { .. })
    }

    /// Notes that the request has been put on the wire, and changes it to what a repeat would be.
    #[inline(always)]
    pub fn note_sent(&mut self) {
        (self.stage, self.resolving) = (Stage::Sent, self.left.is_some());
        match self.request {
            Request::Park(ref mut park) => park.repeated = true,
            Request::Commit { id, ref parts, .. } => {
                self.left = Some((id, hosts_of(parts.iter().map(|&(host, _)| host))));
                let mut writes = parts.iter().flat_map(|(_, part)| &part.writes);
                self.has_holds = writes.any(|it| matches!(it, tessel_wire::Write::Hold(..)));
                if tessel_base::rules::PrepareOnce.kept() {
                    // Its hosts are filled in if it is ever sent.
                    self.request = Request::Resolve { id, hosts: Vec::new() };
                }
            }
            _ => {}
        }
    }

    /// Notes that it is to be sent again. It must not be taking any room.
    #[cold]
    pub fn unsend(&mut self) {
        if let (Request::Resolve { hosts, .. }, Some(left)) = (&mut self.request, &self.left) {
            *hosts = left.1.to_vec();
        }
        self.stage = Stage::Unsent;
        if self.left.is_some() {
            (self.need, self.stands) = (Need::of(&self.request, false).unwrap_or_default(), false);
        }
    }

    /// Whether what was last sent is a commit itself, and not a request to resolve it.
    pub fn was_sent_as_commit(&self) -> bool {
        self.left.is_some() && !(self.resolving && rules::StuckIsNoOutcome.kept())
    }

    /// Whether a correct gateway could give this response.
    #[inline(always)]
    pub fn suits(&self, response: &Response) -> bool {
        match (&self.request, response) {
            (Request::Query { queries, .. }, Response::Answers(answers)) => {
                queries.len() == answers.len()
            }
            (Request::Park(park), Response::Rerun(_, answers)) => {
                answers.is_empty() || answers.len() == park.prefetch.len()
            }
            (
                Request::Query { .. } | Request::Park(_) | Request::Resolve { .. },
                Response::Again,
            )
            | (Request::Query { .. }, Response::Later | Response::Stuck)
            | (Request::Snapshot(..), Response::Snapshot(_) | Response::Later | Response::Again)
            | (Request::Ping, Response::Pong)
            | (Request::Map, Response::Map(_))
            | (Request::NewHost(_), Response::Host(_))
            | (Request::Why(_), Response::Why(_))
            | (Request::Unheard(_), Response::Reclaiming(_))
            | (Request::Residences(_), Response::Residences(_))
            | (
                Request::Status
                | Request::Override { .. }
                | Request::OverrideSeed(_)
                | Request::Found(_)
                | Request::CondemnSessions(_),
                Response::Status(_),
            )
            | (
                Request::Commit { .. } | Request::Resolve { .. },
                Response::Committed(_)
                | Response::Returned(_)
                | Response::Refused(_)
                | Response::Stuck,
            ) => true,
            // "Nothing was done" says nothing of a commit sent on an earlier connection.
            (_, Response::Unreachable(_) | Response::Invalid(_)) => !self.resolving,
            _ => false,
        }
    }
}
