//! The id of a commit whose outcome its caller did not wait for.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering, fence};

use tessel_wire::{ClusterId, HostId, SessionId, Timestamp, TxId};

use super::Error;

/// All that [`Worker::resolve`](super::Worker::resolve) needs, in any process and at any time.
///
/// As text it is `cluster-session-born-host.host-seal`. The seal covers all but the cluster, so
/// a mistyped id is refused rather than answered wrongly.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct InDoubt {
    /// The cluster is recorded because any other cluster would wrongly say that the commit never
    /// happened.
    pub cluster: ClusterId,
    /// The commit's id.
    pub id: TxId,
    /// Its participants.
    pub hosts: Vec<HostId>,
}

impl InDoubt {
    /// An id for a commit that is known to have succeeded, and that its hosts may have forgotten. It
    /// names no participants, so it is resolved without asking anyone.
    pub fn committed(cluster: ClusterId, unique: u64) -> Self {
        Self { cluster, id: TxId::new(Timestamp(0), SessionId(unique), []), hosts: Vec::new() }
    }
}

/// Puts off the release of a commit whose record keeps the variables in its results, until this is dropped.
#[derive(Debug)]
pub struct Record(Arc<(InDoubt, AtomicBool)>);

impl Record {
    pub(crate) fn new(commit: InDoubt) -> Self {
        Self(Arc::new((commit, false.into())))
    }

    pub(crate) fn share(&self) -> Self {
        Self(self.0.clone())
    }

    /// Leaves the record with its hosts, as for any commit in doubt, and returns the commit's id.
    pub fn keep(&self) -> InDoubt {
        self.0.1.store(true, Ordering::SeqCst);
        self.0.0.clone()
    }

    pub(crate) fn is_kept(&self) -> bool {
        self.0.1.load(Ordering::SeqCst)
    }

    /// Whether it has been kept, or another share may still keep it.
    pub(crate) fn is_needed(&self) -> bool {
        let is_shared = Arc::strong_count(&self.0) > 1;
        // The last other share may have been kept just before it was dropped.
        fence(Ordering::Acquire);
        is_shared || self.is_kept()
    }
}

impl std::error::Error for InDoubt {}

impl fmt::Display for InDoubt {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let hosts: Vec<_> = self.hosts.iter().map(HostId::to_string).collect();
        let TxId { born, session, seal } = self.id;
        write!(f, "{}-{session}-{born}-{}-{seal:016x}", self.cluster, hosts.join("."))
    }
}

impl FromStr for InDoubt {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        parse(text).ok_or_else(|| Error::Invalid(format!("{text:?} is not the id of a commit")))
    }
}

fn parse(text: &str) -> Option<InDoubt> {
    let [cluster, session, born, hosts, seal] =
        text.split('-').collect::<Vec<_>>().try_into().ok()?;
    let hex = |digits| u64::from_str_radix(digits, 16).ok();
    let doubt = InDoubt {
        cluster: ClusterId(hex(cluster)?),
        id: TxId {
            born: Timestamp(born.parse().ok()?),
            session: SessionId(hex(session)?),
            seal: hex(seal)?,
        },
        hosts: hosts
            .split_terminator('.')
            .map(|host| host.parse().ok().map(HostId))
            .collect::<Option<_>>()?,
    };
    doubt.id.is_sealed_to(doubt.hosts.iter().copied()).then_some(doubt)
}
