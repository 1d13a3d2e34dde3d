//! Bounding the requests that wait at the gateway for an outage to end.
//!
//! Each of them takes up some of its connection's limits on open requests, which the connection's
//! other calls need. So only a connection's oldest few stay, and the rest are **handed back** to
//! wait in the worker. A commit that has not been sent to any host is dropped, and its call reruns. Any
//! other commit goes on, and what waits in its worker is a request to resolve it.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use tessel_base::ConnId;
use tessel_wire::limits;

use crate::ids::Caller;

/// What stays for each connection. Both are well within the room that a worker has for its requests
/// for locks, which is the smallest of its shares.
const MAX_KEPT: usize = limits::OPEN_REQUESTS / 4;
const MAX_KEPT_BYTES: usize = limits::CONNECTION_BYTES / 16;

#[cfg(feature = "sabotage")]
thread_local! {
    static TEST_LIMIT: std::cell::Cell<Option<usize>> = const { std::cell::Cell::new(None) };
}

/// Runs `test` with gateways that keep only `limit` stuck requests for each connection, and spare no
/// commit. A few calls then reach the paths that otherwise take thousands. It acts on this thread only.
#[cfg(feature = "sabotage")]
pub fn with_stuck_limit<T>(limit: Option<usize>, test: impl FnOnce() -> T) -> T {
    struct Restore(Option<usize>);
    impl Drop for Restore {
        fn drop(&mut self) {
            TEST_LIMIT.set(self.0);
        }
    }
    let _restore = Restore(TEST_LIMIT.replace(limit));
    test()
}

/// The limit that a test has set. Without the `sabotage` feature there is never one.
pub fn test_limit() -> Option<usize> {
    #[cfg(feature = "sabotage")]
    return TEST_LIMIT.get();
    #[cfg(not(feature = "sabotage"))]
    None
}

/// The size of each of one connection's stuck requests, and their sum. A worker numbers its requests
/// in order, and a request that is sent again keeps its number.
#[derive(Clone, Debug, Default)]
struct Kept {
    requests: BTreeMap<Caller, usize>,
    bytes: usize,
}

impl Kept {
    fn is_over_limit(&self) -> bool {
        let count = self.requests.len();
        count > test_limit().unwrap_or(MAX_KEPT) || (count > 1 && self.bytes > MAX_KEPT_BYTES)
    }
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct StuckRequests {
    /// No connection is listed with none.
    kept: FxHashMap<ConnId, Kept>,
    over_limit: BTreeSet<ConnId>,
}

impl StuckRequests {
    pub fn has_any(&self, conn: ConnId) -> bool {
        self.kept.contains_key(&conn)
    }

    /// Lists a request of `bytes`, unless it is listed already.
    pub fn add(&mut self, caller: Caller, bytes: usize) {
        let conn = caller.conn;
        let kept = self.kept.entry(conn).or_default();
        kept.bytes += bytes - kept.requests.insert(caller, bytes).unwrap_or(0);
        if kept.is_over_limit() {
            self.over_limit.insert(conn);
        }
    }

    pub fn remove(&mut self, caller: Caller) {
        let conn = caller.conn;
        let Some(kept) = self.kept.get_mut(&conn) else { return };
        kept.bytes -= kept.requests.remove(&caller).unwrap_or(0);
        if !kept.is_over_limit() {
            self.over_limit.remove(&conn);
        }
        if kept.requests.is_empty() {
            self.kept.remove(&conn);
        }
    }

    /// The youngest request of a connection that has too many.
    pub fn excess(&self) -> Option<Caller> {
        let &conn = self.over_limit.first()?;
        self.kept[&conn].requests.last_key_value().map(|(&caller, _)| caller)
    }
}
