//! A node's part in making a host for a program. `tessel_placement::hosts` has the rules.
//!
//! The worker repeats its request until the map lists the host, so no node need remember one.

use std::collections::BTreeSet;

use tessel_base::Time;
use tessel_placement::hosts;
use tessel_wire::NodeId;
use tessel_wire::peer::PeerMessage;
use tessel_wire::placement::{Message, Suspicion, Wish};
use tessel_wire::status::Role;
use tessel_wire::worker::Response;

use super::Node;

impl Node {
    pub(super) fn ask_for_host(&mut self, wish: Wish, now: Time) -> Response {
        let map = self.map();
        match wish {
            Wish::Own(token) if let Some(host) = hosts::made_for(map, token) => {
                return Response::Host(map.hosts.contains_key(&host).then_some(host));
            }
            Wish::Own(_) if let Err(why) = hosts::check_room(map, 1) => {
                return Response::Invalid(why);
            }
            Wish::Spares if hosts::spares_lacking(map, &self.away(now)) == 0 => {
                let last = map.hosts.keys().last().copied();
                return Response::Host(last.filter(|_| map.hosting.unborn.is_empty()));
            }
            _ => {}
        }
        self.tell_directory(&Message::NewHost(wish), now);
        Response::Host(None)
    }

    /// The nodes that can take no replica of a new host now, as far as this one knows.
    pub(super) fn away(&self, now: Time) -> BTreeSet<NodeId> {
        let unheard = self.controller.iter().flat_map(|controller| controller.unheard());
        unheard.chain(self.suspects.stopped(now)).chain(self.reports.away()).collect()
    }

    /// Tells `asker` which nodes are away, so that it does not wait for spare hosts that will not be made.
    pub(super) fn tell_who_is_away(&mut self, asker: NodeId, now: Time) {
        let away = Vec::from_iter(self.away(now).into_iter().map(|it| (it, Suspicion::Away)));
        if self.controller.is_some() && asker != self.id && !away.is_empty() {
            self.outbox.send(asker, PeerMessage::Placement(Message::Suspects(away)));
        }
    }

    /// Says which replicas of unborn hosts take part here, if any do.
    pub(super) fn founded(&self) -> Option<Message> {
        let takes_part = |host: &_| {
            let role = self.replicas.get(host).map(|hosted| hosted.replica.status().role);
            matches!(role, Some(Role::Leader | Role::Follower))
        };
        let hosts = Vec::from_iter(self.map().hosting.unborn.keys().copied().filter(takes_part));
        (!hosts.is_empty()).then_some(Message::Founded(hosts))
    }
}
