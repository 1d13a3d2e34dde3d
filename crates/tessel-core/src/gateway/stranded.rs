//! Telling workers that this node may be cut off, so that they look for a better one.
//!
//! A park sends nothing, so its gateway would never notice. But a node's copies hear their leaders
//! all the time. Only while one of them does not are the hosts that are parked on asked for a word,
//! so a healthy node spends nothing on this, and a dead host does not set every worker searching.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tessel_wire::RequestId;
use tessel_wire::worker::Response;

use super::{Caller, Gateway};
use crate::Time;

/// Longer than an election.
const LOOK_EVERY: Duration = Duration::from_secs(2);

impl Gateway {
    /// Says whether the node has any reason to think that it is cut off.
    pub fn set_adrift(&mut self, is_adrift: bool, now: Time) {
        if self.was_adrift == Some(!is_adrift) {
            self.expect_movers(now);
        }
        self.was_adrift = (self.was_adrift.is_some() || !is_adrift).then_some(is_adrift);
        let should_look = is_adrift && self.parks.len() > 0;
        self.next_look = should_look.then(|| self.next_look.unwrap_or(now + LOOK_EVERY));
    }

    /// A worker that pings because it is kept waiting is told of a host that cannot be reached from
    /// here. A commit that has left cannot fail, so it would not otherwise know to look elsewhere.
    pub(super) fn answer_ping(&mut self, Caller { conn, id }: Caller, now: Time) {
        let state = &self.conns[&conn];
        let is_kept_waiting = id == RequestId::default() && state.open.len() > state.parked;
        let lost = is_kept_waiting.then(|| self.links.any_unreachable(now)).flatten();
        self.respond(conn, id, lost.map_or(Response::Pong, Response::Unreachable), now);
    }

    pub(super) fn poll_stranded(&mut self, now: Time) {
        let Some(next_look) = self.next_look.as_mut().filter(|at| **at <= now) else { return };
        *next_look = now + LOOK_EVERY;
        let parks = self.parks.all();
        let parked: BTreeSet<_> =
            parks.flat_map(|(conn, .., keys)| keys.map(move |key| (key.host(), conn))).collect();
        let mut stranded = BTreeMap::new();
        for (host, conn) in parked {
            self.links.sound_out(host, now);
            stranded.extend(self.links.is_unreachable(host, now).then_some((conn, host)));
        }
        for (conn, host) in stranded {
            self.respond(conn, RequestId::default(), Response::Unreachable(host), now);
        }
    }
}
