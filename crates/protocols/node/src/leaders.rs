//! Spreading the news of new leaders, so that only a host's own replicas need to judge its leader.
//!
//! In a large cluster a gateway does not soon check on a leader that is merely late (see
//! [`Detector::set_patient`](tessel_base::detector::Detector::set_patient)). Instead each new leader announces
//! itself, and the news travels along the edges of the map's [gossip](super::gossip). A node that hears it
//! sends that host's requests to the new leader. It also checks at once on the host's other replicas, if it
//! is waiting for any, since the last leader's gateway may have left commits undecided.
//!
//! News that is lost is not repeated. A node that has missed it finds the leader once its patience ends.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_replica::Lead;
use tessel_wire::peer::PeerMessage;
use tessel_wire::{HostId, NodeId, Term};

use super::Node;
use crate::rules;

/// The term of a host's first leader. That is not announced, since a gateway has no earlier one to wait for.
const FIRST_TERM: Term = Term(2);

/// See the [module](self).
#[derive(Default)]
pub struct LeaderNews {
    /// The latest term that has been announced for each host.
    terms: BTreeMap<HostId, Term>,
    unsent: Vec<(HostId, Term, NodeId)>,
    /// The earliest time for the next message, so that many new leaders share a few.
    send_at: Time,
}

impl LeaderNews {
    /// Returns whether this is news. If so, it will be passed on.
    fn note(&mut self, host: HostId, term: Term, leader: NodeId) -> bool {
        let is_new = term > *self.terms.get(&host).unwrap_or(&FIRST_TERM);
        if is_new {
            self.terms.insert(host, term);
            self.unsent.push((host, term, leader));
        }
        is_new
    }

    pub fn next_timer(&self) -> Time {
        if self.unsent.is_empty() { Time::NEVER } else { self.send_at }
    }
}

impl Node {
    pub(super) fn hear_of_leaders(&mut self, news: &[(HostId, Term, NodeId)], now: Time) {
        for &(host, term, leader) in news {
            if self.leader_news.note(host, term, leader) {
                self.gateway.hear_of_leader(host, term, leader, now);
                for other in self.gateway.map().holders(host).filter(|&it| it != leader) {
                    self.detector.doubt(other, now);
                }
            }
        }
    }

    /// Takes in the news of the replicas here that have begun to lead. Returns whether there was any.
    pub(super) fn announce_leaders(&mut self, now: Time) -> bool {
        let mut own = Vec::new();
        if self.is_large() && rules::LeadersAreGossiped.kept() {
            let (me, known) = (self.id, &self.leader_news.terms);
            self.replicas.each_awake(|hosted| {
                if let Lead::Serving(term) = hosted.replica.lead()
                    && term > *known.get(&hosted.host()).unwrap_or(&FIRST_TERM)
                {
                    own.push((hosted.host(), term, me));
                }
            });
        }
        self.hear_of_leaders(&own, now);
        !own.is_empty()
    }

    pub(super) fn spread_leaders(&mut self, now: Time) {
        if self.leader_news.next_timer() <= now {
            self.leader_news.send_at = now + self.timeout(now) / 2;
            let news = std::mem::take(&mut self.leader_news.unsent);
            self.spread(&PeerMessage::Leaders(news));
        }
    }
}
