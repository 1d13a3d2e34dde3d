//! Keeping up with the map: learning of new ones, and starting and discarding replicas to match.
//!
//! A node holds a replica from when the map orders a move to it, until the map records a
//! configuration without it. By then no leader can be counting on the replica, except under a later
//! order, which the replica's own log would show.

use std::sync::Arc;

use tessel_base::Time;
use tessel_io::disk::{Stored, StoredReplica};
use tessel_replica::{Lead, Replica};
use tessel_wire::host::{Request, ToHost};
use tessel_wire::log::{Configuration, Point};
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::{Incarnation, Message};
use tessel_wire::{
    AddressClaim, Cell, ClusterMap, Content, HostId, NodeId, RequestId, Runs, Term, Timestamp,
    frame, placement,
};

use super::{HostedReplica, Node, Outdated, Retirement, controller};
use crate::gossip::FAN_OUT;
use crate::rules;
use crate::timing;

impl Node {
    /// Why the node must stop at once, if it has heard of a map that requires a later build, or that has
    /// outgrown its folder. It never saves the first kind, so the upgrade cannot be completed while it is a member.
    pub fn outdated(&self) -> Option<Outdated> {
        self.outdated
    }

    /// Tries to change the map, if this node leads the directory. Only the map shows whether it did.
    pub fn amend_map(&mut self, next: &ClusterMap, now: Time) {
        if let Some(directory) = self.state(HostId::DIRECTORY) {
            let commit = controller::replace_map(next, self.directory_version, directory.state());
            self.ask_directory(commit, now);
        }
    }

    pub(super) fn poll_controller(&mut self, now: Time) {
        if !self.leads_directory() {
            return self.controller = None;
        }
        if now < self.controller.get_or_insert_default().next_timer() {
            return;
        }
        self.reports.expire(now);
        for report in self.placement_reports() {
            self.handle_placement(self.id, report, now);
        }
        let (arrivals, away, map) = (self.arrivals(), self.away(now), self.gateway.map());
        let controller = self.controller.get_or_insert_default();
        controller.hear(self.id, self.saved_epoch, arrivals);
        if map.absent.contains(&self.id) {
            controller.note_return(self.id, now);
        }
        // The directory may have lost maps that nodes have, with a majority of its disks.
        let is_lost = self.directory_epoch < map.epoch;
        let next = controller
            .review(map, &self.reports, &away, now)
            .or_else(|| is_lost.then(|| ClusterMap::clone(map)));
        self.suspects.trusted.extend(next.iter().flat_map(|it| it.absent.difference(&map.absent)));
        for node in controller
            .call_roll(map, &self.reports, now)
            .into_iter()
            .filter(|&node| node != self.id)
        {
            self.outbox.send(node, PeerMessage::RollCall);
        }
        let release = self.state(HostId::DIRECTORY).and_then(|it| controller::release(it.state()));
        release.into_iter().for_each(|request| self.ask_directory(request, now));
        next.into_iter().for_each(|next| self.amend_map(&next, now));
    }

    pub(super) fn controller_timer(&self) -> Time {
        match &self.controller {
            Some(controller) => controller.next_timer(),
            None if self.leads_directory() => Time::default(),
            None => Time::NEVER,
        }
    }

    /// Asks whether this node has been dropped from the map. A leaving node that holds no replica
    /// may send nothing else, and might have missed the only message that told it.
    pub(super) fn ask_if_dropped(&mut self, now: Time) {
        if now >= self.departure_check_timer() {
            self.next_departure_check = now + timing::DEPARTURE_CHECK_INTERVAL;
            self.map().clone().members.keys().for_each(|&peer| self.redirect(peer));
        }
    }

    pub(super) fn departure_check_timer(&self) -> Time {
        if self.map().is_spent(self.id) { self.next_departure_check } else { Time::NEVER }
    }

    /// Ignores a dismissed node's message, except to send it the map that dismisses it.
    pub(super) fn turn_away(&mut self, from: NodeId, message: &PeerMessage) {
        match *message {
            PeerMessage::Epoch(epoch) => self.compare_epochs(from, epoch),
            PeerMessage::Map(_)
            | PeerMessage::MapChange(_)
            | PeerMessage::NewerMap(_)
            | PeerMessage::Overrides(_)
            | PeerMessage::Timing(_) => {}
            _ => self.redirect(from),
        }
    }

    pub(super) fn answer_roll_call(&mut self, from: NodeId) {
        self.share_unrecorded(from);
        // A controller that has just started would otherwise take the answer for a recovery.
        if let Some(report) = self.own_stuck_disk() {
            self.outbox.send(from, PeerMessage::Placement(report));
        }
        self.outbox.send(from, PeerMessage::Present(self.saved_epoch, self.arrivals()));
        for report in self.placement_reports() {
            self.outbox.send(from, PeerMessage::Placement(report));
        }
    }

    /// What goes with an answer to a roll call.
    fn placement_reports(&self) -> Vec<placement::Message> {
        let load = placement::Message::Load(self.load());
        self.founded().into_iter().chain([load]).chain(self.room()).collect()
    }

    pub(super) fn handle_present(
        &mut self,
        from: NodeId,
        saved_epoch: u64,
        arrivals: Vec<(HostId, Configuration)>,
        now: Time,
    ) {
        self.compare_epochs(from, saved_epoch);
        self.clear_of_suspicion(from, now);
        let (is_trusted, map) = (self.suspects.weigh_answer(from, now), self.gateway.map());
        if let Some(controller) = &mut self.controller {
            controller.hear(from, saved_epoch, arrivals);
            if map.absent.contains(&from) && (is_trusted || map.replicas_on(from).next().is_some())
            {
                controller.note_return(from, now);
            }
        }
    }

    pub(super) fn handle_placement(
        &mut self,
        from: NodeId,
        message: placement::Message,
        now: Time,
    ) {
        match message {
            placement::Message::Suspects(suspects) => {
                self.reports.note(suspects, now);
                self.note_stuck_disks();
                self.controller.iter_mut().for_each(|controller| controller.notify(now));
            }
            placement::Message::Stopping => {
                self.suspects.note_stop(from, now);
                self.replicas.values_mut().for_each(|it| it.replica.note_stopping(from));
                self.reports.end_probation(from);
                self.answer_roll_call(from);
            }
            report => {
                if matches!(report, placement::Message::NewHost(_)) {
                    self.tell_who_is_away(from, now);
                }
                if let Some(controller) = &mut self.controller {
                    controller.take_report(from, report, now);
                }
            }
        }
    }

    pub(super) fn accept_claim(&mut self, peer: NodeId, claim: AddressClaim, now: Time) {
        let mut map = ClusterMap::clone(self.map());
        map.accept(peer, claim);
        self.adopt(Arc::new(map), now);
    }

    /// Answers for a replica that this node does not have, as a blank replica would. A restarted
    /// replica waits for every node in its configuration. The map that would put a replica here may
    /// be stored in the very host that is waiting, so silence could deadlock.
    pub(super) fn answer_for_no_replica(&mut self, from: NodeId, host: HostId, message: &Message) {
        self.redirect(from);
        if let Message::Ask { question, .. } = *message
            && self.map().settled(host).is_some()
        {
            let known_replicas =
                self.assignment(host).known_replicas(self.fence.predecessors.is_rebuilding());
            let (incarnation, term, end) = (Incarnation(0), Term(0), Point::default());
            let (saved_epoch, runs) = (self.saved_epoch, Runs::new());
            let answer = Message::Answer {
                incarnation,
                question,
                term,
                end,
                known_replicas: known_replicas.into(),
                saved_epoch,
                runs,
            };
            self.outbox.send(from, PeerMessage::Replica(host, answer));
        }
    }

    /// The directory's replicas read each new map from their own state, so it spreads even if
    /// whoever changed it has died.
    pub(super) fn follow_directory(&mut self, now: Time) {
        let Some(speculative) = self.state(HostId::DIRECTORY) else { return };
        if speculative.state().version(ClusterMap::KEY) != self.directory_version
            && speculative.head() == speculative.durable()
            && let Some(Cell { version, content: Content::Value(value) }) =
                speculative.state().cell(ClusterMap::KEY).cloned()
        {
            self.directory_version = version;
            if let Ok(map) = frame::decode::<ClusterMap>(value.bytes()) {
                self.directory_epoch = map.epoch;
                self.adopt(Arc::new(map), now);
            }
        }
    }

    pub(super) fn adopt(&mut self, map: Arc<ClusterMap>, now: Time) {
        let before = self.map().clone();
        let is_placed = map.cluster == before.cluster && self.note_machine(&map);
        let Some(map) = merge(&before, map) else {
            if is_placed {
                self.renew_assignments(now);
            }
            return;
        };
        if let Err(why) = map.formats.check() {
            return self.outdated = Some(Outdated::Build(why));
        }
        if before.is_outgrown_by(&map) && rules::OutgrownFoldersStop.kept() {
            return self.outdated = Some(Outdated::Folder);
        }
        // A folder that saved its replacement's claim would take the node back at its next start.
        if let Some(rival) = map.claim(self.id).filter(|claim| before.is_news(self.id, claim)) {
            return self.give_way(rival);
        }
        self.use_map(map, now);
    }

    pub(super) fn use_map(&mut self, map: Arc<ClusterMap>, now: Time) {
        let before = self.map().clone();
        self.note_machine(&map);
        self.outbox.save(map.clone());
        // Serve the waiting requests first, since they were admitted under the old map.
        self.serve_first(self.requests.len(), now);
        self.gateway.set_map(map.clone(), now);
        self.renew_assignments(now);
        if let Some(controller) = &mut self.controller {
            controller.notify(now);
            let leavers = before.members.keys().filter(|node| !map.members.contains_key(node));
            for &peer in leavers.filter(|&&peer| peer != self.id) {
                self.outbox.send(peer, PeerMessage::Map(map.clone()));
            }
        }
        self.spread_change(&before);
        if map.has_dismissed(self.id) {
            // No one would listen to a dismissed node, so it has nothing to hand over.
            self.retirement = Retirement::Over;
        }
        let unmapped = std::mem::take(&mut self.unmapped);
        self.start_stored(unmapped, now);
    }

    pub(super) fn hear_seed(&mut self, address: &str, map: Arc<ClusterMap>, now: Time) {
        if map.cluster == self.map().cluster {
            self.adopt(map.clone(), now);
            // If every node has moved, the seed and those that it has heard from are all that can
            // be reached.
            let reachable =
                map.member_at(address).into_iter().chain(map.unrecorded.iter().copied());
            reachable.take(FAN_OUT).for_each(|peer| self.share_unrecorded(peer));
        }
    }

    pub(super) fn renew_assignments(&mut self, now: Time) {
        let hosts = self.replicas.keys().copied().filter(|&it| self.map().settled(it).is_some());
        for (host, assignment) in Vec::from_iter(hosts.map(|it| (it, self.assignment(it)))) {
            self.replicas.entry(host).and_modify(|it| it.replica.set_assignment(assignment, now));
        }
    }

    /// Starts every replica that is on the disk. The saved map may be older than the log, so it
    /// does not decide which replicas start. A replica whose host it lacks waits for a newer map.
    pub(super) fn start_stored(&mut self, stored: Stored, now: Time) {
        let map = self.map().clone();
        for (host, hosted) in stored {
            if map.settled(host).is_none() {
                if map.hosting.numbers.is_some_and(|numbers| host <= numbers.last_host) {
                    // The host was dropped while it was unborn.
                    self.outbox.discard(host);
                } else if rules::UnmappedReplicasAreKept.kept() {
                    self.unmapped.insert(host, hosted);
                }
            } else if hosted.snapshot.is_some() || map.holders(host).any(|node| node == self.id) {
                self.start_replica(host, hosted, now);
            }
        }
        self.match_replicas(now);
    }

    pub(super) fn match_replicas(&mut self, now: Time) {
        self.note_taking_part();
        let map = self.map().clone();
        let has_grown = |host| map.settled(host).is_some_and(|replicas| replicas.len() > 1);
        if self
            .replicas
            .iter()
            .any(|(&host, it)| it.replica.is_stale_lone_replica() && has_grown(host))
        {
            return self.outdated = Some(Outdated::Folder);
        }
        let is_surplus = |&host: &HostId, hosted: &mut HostedReplica| {
            let is_held = map.holders(host).any(|node| node == self.id);
            !(is_held || hosted.replica.is_ahead_of_map())
                || hosted.replica.is_stale_lone_replica()
                || hosted.replica.has_lost_commits()
        };
        for (host, mut hosted) in self.replicas.remove_if(is_surplus) {
            self.snapshots.inherit(host, hosted.images());
            hosted.discard(now, &mut self.from_leaders);
            tracing::info!(%host, "discarding this node's replica");
            self.discarding.insert(host);
            self.outbox.discard(host);
        }
        let unborn = map.hosting.unborn.iter().filter(|(_, nodes)| nodes.contains(&self.id));
        for host in Vec::from_iter(map.replicas_on(self.id).chain(unborn.map(|(&host, _)| host))) {
            if !self.replicas.contains_key(&host) && !self.discarding.contains(&host) {
                self.start_replica(host, StoredReplica::default(), now);
            }
        }
    }

    fn start_replica(&mut self, host: HostId, stored: StoredReplica, now: Time) {
        // A replica that is discarded and started again has a new incarnation.
        self.seed = self.seed.wrapping_add(1);
        let assignment = self.assignment(host);
        let mut replica = Replica::start(host, self.id, assignment, stored, self.seed, now);
        replica.set_saved_epoch(self.saved_epoch);
        if self.map().hosting.unborn.contains_key(&host) {
            replica.found();
        }
        let unstarted = self.map().owner(host).filter(|&node| self.fence.run_of(node).is_none());
        unstarted.into_iter().for_each(|joiner| replica.note_unstarted(joiner));
        self.fence.stop_marks.get(&host).into_iter().for_each(|&it| replica.set_stop_mark(it));
        replica.set_credentials(self.credentials(host));
        replica.check_consistency_every(self.gateway.holds().pace.consistency_period());
        if self.is_retiring() {
            replica.retire();
        }
        let mut hosted = HostedReplica::new(host, self.id, replica).in_cluster(self.map());
        hosted.set_overrides(self.override_news.known.clone());
        self.replicas.insert(host, hosted);
    }

    fn arrivals(&self) -> Vec<(HostId, Configuration)> {
        let arrival =
            |(&host, hosted): (_, &HostedReplica)| Some((host, hosted.replica.arrival()?));
        self.replicas.iter().filter_map(arrival).collect()
    }

    fn leads_directory(&self) -> bool {
        let directory = self.replicas.get(&HostId::DIRECTORY);
        directory.is_some_and(|hosted| matches!(hosted.replica.lead(), Lead::Serving(_)))
    }

    fn ask_directory(&mut self, request: Request, now: Time) {
        let (host, id, clock) = (HostId::DIRECTORY, RequestId::default(), Timestamp::NEVER);
        self.handle_request(self.id, ToHost { host, id, clock, request }, now);
    }
}

/// The newer of two maps, with the greater of each member's claims. Nothing if that is just `ours`.
fn merge(ours: &Arc<ClusterMap>, theirs: Arc<ClusterMap>) -> Option<Arc<ClusterMap>> {
    if theirs.cluster != ours.cluster {
        return None;
    }
    let (claims, mut merged) = match theirs.epoch > ours.epoch {
        true => (ours.news_to(&theirs), theirs),
        false => (Some(theirs.news_to(ours)).filter(|news| !news.is_empty())?, ours.clone()),
    };
    claims.into_iter().for_each(|(node, claim)| Arc::make_mut(&mut merged).accept(node, claim));
    Some(merged)
}

#[test]
fn a_new_address_outlasts_newer_maps_until_one_of_them_records_it() {
    let members = vec![tessel_wire::Member::default(); 2];
    let first = Arc::new(tessel_placement::found(tessel_wire::ClusterId(1), members));
    let claim = |generation, address: &str| AddressClaim { generation, address: address.into() };
    let with = |epoch, claim| {
        let mut map = ClusterMap { epoch, ..ClusterMap::clone(&first) };
        map.accept(NodeId(2), claim);
        Arc::new(map)
    };
    let moved = merge(&first, with(1, claim(2, "b:1"))).expect("the address is news");
    assert_eq!(merge(&moved, with(1, claim(1, "c:1"))), None);
    assert_eq!(merge(&moved, with(1, claim(2, "a:1"))), None);
    assert_eq!(merge(&moved, with(5, claim(1, "c:1"))), Some(with(5, claim(2, "b:1"))));
    assert_eq!(merge(&with(5, claim(1, "c:1")), moved.clone()), Some(with(5, claim(2, "b:1"))));

    let recorded = ClusterMap { epoch: 2, unrecorded: [].into(), ..ClusterMap::clone(&moved) };
    assert_eq!(merge(&moved, recorded.clone().into()), Some(recorded.into()));
}
