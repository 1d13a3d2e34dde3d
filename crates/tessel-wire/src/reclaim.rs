//! Finding out what no one can reach: between the node that conducts a trace and all the others.
//!
//! Every message here is safe to repeat, and is repeated until it is answered.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::*;

/// One trace of the whole cluster: the directory's term, then a count. Later ones are larger.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct TraceId(pub u64);

/// Enough to tell, on its machine, whether a process still exists.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Survives a reboot.
    pub machine: String,
    /// Differs after each reboot. Zero if it is unknown.
    pub boot: u64,
    /// The same for processes that can see whether each other's sessions last. Zero if it is unknown.
    pub namespace: u64,
    pub pid: u32,
    /// Tells it from a later process with the same `pid`.
    pub started: u64,
}

/// One connection of a worker that holds references.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder {
    pub session: SessionId,
    /// Counts the session's connections, from 1.
    pub connection: u32,
    pub node: NodeId,
    pub process: Arc<Process>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub trace: TraceId,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Body {
    /// `step` counts the trace's orders. `life` is what the node mustered with.
    Order {
        step: u32,
        life: u64,
        order: Order,
    },
    Answer {
        step: u32,
        answer: Answer,
    },
    /// Any node passes this on towards `to`, so two that cannot talk can go through a third.
    Errand {
        from: NodeId,
        to: NodeId,
        number: u64,
        errand: Errand,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Who is there? Gets `Present`.
    Muster,
    /// Stop forgetting the holds that workers drop. Gets `Done`.
    Begin(Arc<Cast>),
    /// Take a clone of each host's variables. Gets `Frozen`.
    Freeze,
    /// Say who the holders are, and start marking from their holds. Gets `Report`.
    Report,
    /// Gets `Idle` once there is nothing left to mark.
    Mark(Shade),
    /// Gets `Done`.
    Sweep(Box<Sweep>),
}

/// Who takes part in a trace.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cast {
    /// The hosts that are not led by the node that they were made for, or by anyone that is present.
    pub moved: Vec<(HostId, Option<NodeId>)>,
    /// The newest host that takes part. One that joins meanwhile does not.
    pub last_host: HostId,
    pub absent_nodes: Vec<NodeId>,
    /// The first trace of the cycle that this one belongs to. Bright marks last for a whole cycle.
    pub cycle: TraceId,
    /// The term of each host that takes part, in order. A host's marks last for one term.
    pub terms: Vec<(HostId, Term)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shade {
    /// Reachable from a name, an export or a worker that has lately been heard.
    Bright,
    /// Reachable from a quiet worker, or from anything born before this trace: the horizon.
    Dim(TraceId),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sweep {
    /// No host's clock was past this when it froze.
    pub clock: Timestamp,
    /// Whether what is dim goes dormant this time.
    pub sleep: bool,
    /// Sessions that have ended, to strike from the hosts here.
    pub retire: Vec<SessionId>,
    /// Connections to this gateway whose holds no longer count.
    pub forget: Vec<(SessionId, u32)>,
    /// Sessions that have been gone for long enough that the hosts here may drop their outcomes.
    pub departed: Vec<SessionId>,
    /// Unheard holders on this node's machine. Do their processes still exist?
    pub suspects: Vec<Holder>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Not yet.
    Working,
    /// The node has restarted or lost a lead, so the trace cannot go on.
    Failed,
    Present {
        life: u64,
        machine: String,
        leads: Vec<(HostId, Term)>,
        /// The highest-numbered trace that the node has heard of, or that its replicas have logged.
        newest: TraceId,
        /// The cycle whose marks the node has, if any.
        cycle: Option<TraceId>,
    },
    Done,
    Frozen(Timestamp),
    Report(Box<Report>),
    /// With how many batches of marks it has taken in so far.
    Idle(u64),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The holders that the gateway has the holds of.
    pub attached: Vec<Attached>,
    /// The holders in the logs of the hosts here.
    pub enrolled: Vec<Holder>,
    /// The sessions whose commits the hosts here had records of when they froze.
    pub remembered: Vec<SessionId>,
    /// The sessions with a transaction that is prepared at a host here.
    pub undecided: Vec<SessionId>,
    /// Sessions whose processes are known not to exist.
    pub dead: Vec<SessionId>,
    /// Machines that an operator has declared gone for good.
    pub condemned: Vec<String>,
    /// Whether references may have passed to an absent node or host since the last trace began.
    pub contact: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Attached {
    pub holder: Holder,
    pub presence: Presence,
    /// Whether the session can have used no earlier connection since this trace began.
    pub whole: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Heard,
    /// Its connection is open, but it has said nothing for a long time.
    Quiet,
    Closed,
    SaidGoodbye,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Errand {
    /// These are reachable. Gets `Marked`.
    Marks(Shade, Vec<VarId>),
    Marked,
}

/// What one node knows of why a variable is kept.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Why {
    /// Only from the leader of its host.
    pub state: Option<Residence>,
    pub holders: Vec<(Holder, Presence)>,
    /// The workers that are parked on it, where they have said who they are.
    pub parked: Vec<Option<Holder>>,
    /// Some variables, of the hosts led here, that refer to it, and whether each is an export.
    pub referrers: Vec<(VarId, bool)>,
    /// The entries of names that do.
    pub names: Vec<Value>,
    /// Whether there was too much here to search it all.
    pub partial: bool,
}

/// Where a variable is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Residence {
    Live,
    Dormant,
    Gone,
}

/// How reclaiming stands, according to the node that conducts it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The traces that it has finished, and given up, since it took the lead.
    pub finished: u64,
    pub failed: u64,
    /// The rest is of the last finished one.
    pub took_ms: u64,
    pub absent_hosts: Vec<HostId>,
    /// Holders that are neither heard nor known to be gone.
    pub unheard: Vec<Holder>,
}
