//! Passing on the news of overrides, so that every host follows them (`host/src/overrides.rs`).
//!
//! A node sends the overrides that it knows ahead of any other message to a peer. So whatever an overridden host
//! has done since, no effect of it reaches another host before the news does. A host that was down hears from the first
//! informed node that talks to it. Nodes keep the news only in memory, and get it back from their leaders' logs.

use std::collections::BTreeSet;
use std::sync::Arc;

use tessel_io::Effect;
use tessel_wire::NodeId;
use tessel_wire::overrides::Overrides;
use tessel_wire::peer::PeerMessage;

use crate::{Node, rules};

#[derive(Default)]
pub struct OverrideNews {
    pub known: Arc<Overrides>,
    /// The peers that have been sent all of those on their present links.
    told: BTreeSet<NodeId>,
    /// Whether one has begun here, so that even the nodes which this one never talks to are to be told.
    is_for_all: bool,
}

impl OverrideNews {
    /// Notes that messages to `peer` may have been lost.
    pub fn forget(&mut self, peer: NodeId) {
        self.told.remove(&peer);
    }
}

impl Node {
    pub(crate) fn hear_of_overrides(&mut self, overrides: &Overrides, is_new: bool) {
        let news = &mut self.override_news;
        news.is_for_all |= is_new;
        if !overrides.is_subset(&news.known) && rules::OverridesArePassedOn.kept() {
            Arc::make_mut(&mut news.known).extend(overrides);
            news.told.clear();
            self.reclaimer.hear_of_overrides(&news.known, &self.gateway);
            self.replicas.values_mut().for_each(|it| it.set_overrides(news.known.clone()));
        }
    }

    /// Puts the news ahead of the effects from index `first` on, for each peer that lacks it.
    pub(crate) fn pass_on_overrides(&mut self, effects: &mut Vec<Effect>, first: usize) {
        let (OverrideNews { known, told, is_for_all }, map) =
            (&mut self.override_news, self.gateway.map());
        if known.is_empty() {
            return;
        }
        let peer = |it: &Effect| if let Effect::Peer(to, _) = it { Some(*to) } else { None };
        let all = std::mem::take(is_for_all).then(|| map.others_from(0, self.id));
        let peers = effects[first..].iter().filter_map(peer).chain(all.into_iter().flatten());
        let news = Vec::from_iter(peers.filter(|&it| told.insert(it)));
        // A new map goes to the driver before any message, since it has the addresses of new peers.
        let at = effects[first..].iter().position(|it| peer(it).is_some());
        let at = at.map_or(effects.len(), |it| first + it);
        let message = |to| Effect::Peer(to, PeerMessage::Overrides(known.clone()));
        effects.splice(at..at, news.into_iter().map(message));
    }
}
