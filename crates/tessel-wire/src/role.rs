//! The roles of callers, which requests each may make, and for which session.

use std::cmp::Ordering;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::handshake::Hello;
use crate::worker::{Park, Request};
use crate::{Ask, HostId, Priority, Query, SessionId, Want, feed, jobs};

/// The role that a caller has proved that it has. Each in [`Role::ALL`] may do everything that the one before may.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// Runs transactions, and reads the map and the status.
    #[default]
    Worker,
    /// Also founds the cluster, changes its map and gives orders.
    Operator,
    /// Also links to other nodes, and sends them peer messages.
    Node,
    /// Only reads: variables, snapshots, the map and the status. No message names this role.
    Reader,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Reader, Self::Worker, Self::Operator, Self::Node];
}

impl Ord for Role {
    fn cmp(&self, other: &Self) -> Ordering {
        let rank = |role: &Self| Self::ALL.iter().position(|it| it == role);
        rank(self).cmp(&rank(other))
    }
}

impl PartialOrd for Role {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Reader => "reader",
            Self::Worker => "worker",
            Self::Operator => "operator",
            Self::Node => "node",
        })
    }
}

impl Hello {
    /// The lowest role that may send this.
    pub fn needs(&self) -> Role {
        match self {
            Self::Worker | Self::LocalWorker | Self::Map => Role::Reader,
            Self::Founder => Role::Operator,
            Self::Peer { .. } => Role::Node,
        }
    }
}

impl Request {
    /// The lowest role that may ask this. The match has no wildcard, so each new request must be
    /// given a role.
    pub fn needs(&self) -> Role {
        match self {
            Self::Override { .. }
            | Self::OverrideSeed(_)
            | Self::Stopped(_)
            | Self::Found(_)
            | Self::Condemn(_)
            | Self::CondemnSessions(_)
            | Self::Backup(..) => Role::Operator,
            Self::Commit { parts, .. }
                if parts.iter().any(|(host, _)| *host == HostId::DIRECTORY) =>
            {
                Role::Operator
            }
            // An item that a host offers to a parked call is kept from other consumers meanwhile.
            Self::Park(Park { reads, prefetch, .. }) if reads.iter().any(|it| it.wants_item) => {
                needed_for(prefetch).max(Role::Worker)
            }
            Self::Query { queries, .. } | Self::Park(Park { prefetch: queries, .. }) => {
                needed_for(queries)
            }
            Self::Commit { .. } | Self::Resolve { .. } | Self::Release(_) | Self::NewHost(_) => {
                Role::Worker
            }
            Self::Cancel
            | Self::Leave(_)
            | Self::Return(..)
            | Self::Holds { .. }
            | Self::HoldsInBlocks(_)
            | Self::Attach(_)
            | Self::Enrol(..)
            | Self::Goodbye
            | Self::Identify(_)
            | Self::Why(_)
            | Self::Residences(_)
            | Self::Snapshot(..)
            | Self::Alive
            | Self::Received(_)
            | Self::Ping
            | Self::Map
            | Self::Headroom
            | Self::Unheard(_)
            | Self::Awaited
            | Self::Report(_)
            | Self::Calls
            | Self::Writers(_)
            | Self::Load
            | Self::Packets
            | Self::Slowness
            | Self::Laggards
            | Self::Status => Role::Reader,
        }
    }

    /// Whether the request acts for no session but `proved`, which is the one that its connection
    /// has [identified](Self::Identify). The match has no wildcard, so each new request must say
    /// whom it acts for.
    pub fn acts_only_for(&self, proved: Option<SessionId>) -> bool {
        let is_own = |session| Some(session) == proved;
        // The default priority is no session's. Commands that only look at a cluster use it.
        let is_own_call = |call: &Priority| is_own(call.session) || *call == Priority::default();
        let are_own = |queries: &[(HostId, Query)]| {
            queries.iter().all(|(_, query)| match query {
                Query::Enrol(enrolment) => is_own(enrolment.holder.session),
                Query::Read { .. }
                | Query::ConfirmedRead(_)
                | Query::Extend { .. }
                | Query::Confirm { .. }
                | Query::Export(..)
                | Query::Import(_)
                | Query::Feed(_)
                | Query::DropCopy(_)
                | Query::Recollect(_) => true,
            })
        };
        match self {
            Self::Identify(secret) => proved.is_none() || is_own(secret.session()),
            Self::Query { priority, queries, .. } => is_own_call(priority) && are_own(queries),
            Self::Commit { id, priority, .. } => is_own(id.session) && is_own_call(priority),
            Self::Park(Park { priority, next, prefetch, .. }) => {
                is_own_call(priority) && is_own_call(next) && are_own(prefetch)
            }
            Self::Leave(priority) | Self::Return(priority, _) => is_own_call(priority),
            Self::Snapshot(reader, _) => is_own(reader.session),
            Self::Attach(holder) => is_own(holder.session),
            // A receipt carries its own proof.
            Self::Release(receipt) => receipt.secret.session() == receipt.id.session,
            // Anyone may ask for an outcome. At worst that fences a commit that is still to come,
            // which is then refused and run again.
            Self::Resolve { .. } => true,
            // These act for their own connection, or for the holder that it has attached.
            Self::Cancel
            | Self::Alive
            | Self::Holds { .. }
            | Self::HoldsInBlocks(_)
            | Self::Enrol(..)
            | Self::Goodbye => true,
            Self::Ping
            | Self::Received(_)
            | Self::Map
            | Self::Headroom
            | Self::Unheard(_)
            | Self::Awaited
            | Self::Report(_)
            | Self::Calls
            | Self::Writers(_)
            | Self::Load
            | Self::Packets
            | Self::Slowness
            | Self::Laggards
            | Self::NewHost(_)
            | Self::Status
            | Self::Why(_)
            | Self::Residences(_)
            | Self::Override { .. }
            | Self::OverrideSeed(_)
            | Self::Stopped(_)
            | Self::Found(_)
            | Self::Condemn(_)
            | Self::CondemnSessions(_)
            | Self::Backup(..) => true,
        }
    }
}

/// The lowest role that may ask all these. No match has a wildcard, so each new question must be given a role.
fn needed_for(queries: &[(HostId, Query)]) -> Role {
    let needs = |(host, query): &(HostId, Query)| match query {
        // A read can take a lock, and so keep the map from changing.
        _ if *host == HostId::DIRECTORY && !query.asks().is_empty() => Role::Operator,
        Query::Read { asks, .. } | Query::ConfirmedRead(asks) if asks.iter().all(only_looks) => {
            Role::Reader
        }
        Query::Feed(request) if matches!(request.want, feed::Want::Status(_)) => Role::Reader,
        Query::Read { .. }
        | Query::ConfirmedRead(_)
        | Query::Feed(_)
        | Query::Export(..)
        | Query::DropCopy(_) => Role::Worker,
        Query::Extend { .. }
        | Query::Confirm { .. }
        | Query::Enrol(_)
        | Query::Import(_)
        | Query::Recollect(_) => Role::Reader,
    };
    queries.iter().map(needs).max().unwrap_or(Role::Reader)
}

/// Whether an ask, once it has no [`Ask::lock`], takes nothing that another call could have to wait for.
fn only_looks(ask: &Ask) -> bool {
    use jobs::About;
    match &ask.want {
        Want::Exact | Want::Within(_) | Want::Listing(_) | Want::Inspect(_) => true,
        Want::Jobs(question) => match question.about {
            About::Item(_) | About::Counts | About::Page(..) | About::Glance => true,
            About::Next(_) | About::First(_) => false,
        },
        Want::Item { .. }
        | Want::SpeculativeTake
        | Want::Lock(_)
        | Want::IfFree
        | Want::Front(_)
        | Want::Following { .. } => false,
    }
}
