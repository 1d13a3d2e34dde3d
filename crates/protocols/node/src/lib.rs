//! One node: a gateway, a replica of each host that the map places here, and a garbage collector.
//! The node that leads the directory also runs the placement controller.
//!
//! The driver feeds [`Node::handle`] every input that is ready, calls [`Node::poll`] once, carries
//! out the effects, and sleeps until more input comes or [`Node::next_timer`]. Whatever arrives
//! together thus shares one log entry, one flush and one packet. A busy driver also has other threads
//! do the replicas' work, by way of [`Node::lend`].

mod audit;
mod balancer;
mod controller;
mod delays;
mod detours;
mod fencing;
mod gossip;
mod inquiries;
mod intake;
mod leaders;
mod lending;
mod lineage;
mod load;
mod machines;
mod membership;
mod new_hosts;
mod outbox;
mod override_news;
mod overrides;
mod packets;
mod read_only;
mod repeats;
mod reports;
mod retirement;
mod rooms;
pub mod rules;
mod shortages;
mod snapshots;
mod stuck_disk;
mod suspects;
mod timing;
mod workers;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tessel_base::detector::Detector;
use tessel_base::{ConnId, FEW_MEMBERS, MachineTime, Pace, Time};
use tessel_gateway::{Gateway, Outgoing};
use tessel_host::{Output, Owner};
pub use tessel_hosted::Loan;
use tessel_hosted::{HostedReplica, Readings, Replicas, bounce};
use tessel_io::disk::{DiskEvent, Stored, StoredReplica};
use tessel_io::{Effect, Input};
use tessel_reclaim::{Reclaimer, Retention, Site};
use tessel_replica::Replica;
use tessel_state::SpeculativeState;
use tessel_wire::host::{self, ToHost};
use tessel_wire::peer::PeerMessage;
use tessel_wire::status::NodeStatus;
use tessel_wire::{ClusterMap, HostId, NodeId, Term, Timestamp, replica};

use self::controller::PlacementController;
use self::delays::DelayMeter;
use self::detours::Detours;
pub use self::fencing::Fence;
use self::gossip::CatchUp;
use self::inquiries::Inquiries;
use self::intake::Intake;
use self::leaders::LeaderNews;
use self::lending::Lending;
pub use self::lineage::{Origin, confirmed_claim};
use self::load::LoadMeter;
pub use self::machines::{NewMachine, Outdated};
use self::outbox::Outbox;
use self::override_news::OverrideNews;
pub use self::overrides::add_predecessors;
pub use self::packets::{PacketCounts, PacketKind};
use self::repeats::Repeats;
use self::reports::Reports;
use self::retirement::Retirement;
use self::shortages::Shortages;
use self::snapshots::{Snapshots, is_for_snapshots};
use self::stuck_disk::DiskWatch;
use self::suspects::Suspects;

/// A turn takes no further request for its hosts once those that it has served have named this many
/// keys. The rest wait for the next turn, so that heartbeats and replies go out in between.
const KEYS_PER_TURN: usize = 1 << 14;
/// The most that may wait so. A turn serves any excess, however long that takes. A node that only
/// queued it would go on reading at full speed, and so would never slow the senders down.
const MAX_WAITING_KEYS: usize = 1 << 21;
const MAX_WAITING_REQUESTS: usize = 1 << 16;

/// See the [module](self).
pub struct Node {
    id: NodeId,
    seed: u64,
    /// The node acts as if its cluster had at least this many members.
    least_members: usize,
    new_machine: Option<NewMachine>,
    fence: Fence,
    repeats: Repeats,
    detector: Detector,
    detours: Detours,
    delay_meter: DelayMeter,
    machine_time: MachineTime,
    gateway: Gateway,
    replicas: Replicas,
    lending: Lending,
    /// The replicas on the disk whose hosts are newer than the map. They start once it has them.
    unmapped: Stored,
    reclaimer: Reclaimer,
    override_news: OverrideNews,
    inquiries: Inquiries,
    audit: audit::Audit,
    shortages: Shortages,
    snapshots: Snapshots,
    /// Replicas whose files are being deleted. None starts again until that is done.
    discarding: BTreeSet<HostId>,
    /// The placement controller, while this node leads the directory.
    controller: Option<PlacementController>,
    catch_up: CatchUp,
    leader_news: LeaderNews,
    reports: Reports,
    suspects: Suspects,
    disk_watch: DiskWatch,
    intake: Intake,
    load_meter: LoadMeter,
    retirement: Retirement,
    /// See [`Node::outdated`].
    outdated: Option<Outdated>,
    /// The epoch of the map on this node's disk.
    saved_epoch: u64,
    /// When a leaving node that holds no replica next asks whether it has been dropped.
    next_departure_check: Time,
    outbox: Outbox,
    /// The version of the map that was last read from a replica of the directory here.
    directory_version: Timestamp,
    /// The epoch of that map. A directory that has never been written stands for the first.
    directory_epoch: u64,
    /// The requests for the hosts here. They are served together, once their cells have been
    /// prefetched.
    requests: VecDeque<(NodeId, ToHost)>,
    /// How many keys those requests name.
    waiting_keys: usize,
    /// How many more keys this turn may serve. See [`KEYS_PER_TURN`].
    keys_left: usize,
    /// The messages from the leaders here, and from the gateway, that the node has not yet passed
    /// on.
    from_leaders: Vec<Output>,
    from_gateway: Vec<Outgoing>,
}

impl Node {
    /// Starts from what was on disk. `seed` must be drawn afresh at every start, since the disk may
    /// be an old one.
    pub fn start(
        id: NodeId,
        map: Arc<ClusterMap>,
        stored: Stored,
        mut fence: Fence,
        new_machine: Option<NewMachine>,
        seed: u64,
        now: Time,
    ) -> Self {
        let saved_epoch = map.epoch;
        fence.place(id, &map);
        let mut gateway = Gateway::new(id, map, seed);
        if stored.is_empty() || !stored.values().all(StoredReplica::is_newly_founded) {
            gateway.expect_movers(now);
        }
        let (replicas, outbox, directory_version, from_leaders, from_gateway) = Default::default();
        let reclaimer = Reclaimer::new(id, seed);
        let mut node = Self {
            id,
            seed,
            least_members: 0,
            new_machine,
            fence,
            repeats: Repeats::default(),
            detector: Detector::new(id),
            detours: Detours::default(),
            delay_meter: DelayMeter::default(),
            machine_time: MachineTime::default(),
            gateway,
            replicas,
            lending: Lending::default(),
            unmapped: Stored::new(),
            reclaimer,
            override_news: OverrideNews::default(),
            inquiries: Inquiries::default(),
            audit: audit::Audit::default(),
            shortages: Shortages::default(),
            snapshots: Snapshots::new(seed),
            discarding: BTreeSet::new(),
            controller: None,
            catch_up: CatchUp::default(),
            leader_news: LeaderNews::default(),
            reports: Reports::default(),
            suspects: Suspects::default(),
            disk_watch: DiskWatch::default(),
            intake: Intake::default(),
            load_meter: LoadMeter::default(),
            retirement: Retirement::NotBegun,
            outdated: None,
            saved_epoch,
            next_departure_check: now,
            outbox,
            directory_version,
            directory_epoch: 1,
            requests: VecDeque::new(),
            waiting_keys: 0,
            keys_left: 0,
            from_leaders,
            from_gateway,
        };
        node.start_stored(stored, now);
        if !node.map().unrecorded.is_empty() {
            node.spread_map();
        }
        node
    }

    /// Configures reclaiming, and names the machine whose processes the driver can look for.
    #[must_use]
    pub fn reclaiming(mut self, pace: Pace, retention: Retention, machine: String) -> Self {
        self.reclaimer.retention = retention;
        self.gateway.holds_mut().pace = pace;
        for hosted in self.replicas.values_mut() {
            hosted.replica.check_consistency_every(pace.consistency_period());
        }
        self.reclaimer.machine = machine;
        self
    }

    /// Has the node treat late and silent peers as it would in a cluster of at least this many `members`.
    #[cfg(feature = "sabotage")]
    #[must_use]
    pub fn as_if_among(self, members: usize) -> Self {
        Self { least_members: members, ..self }
    }

    /// Takes a reading of the clocks by which timers fire. The driver gives one before each poll.
    pub fn set_machine_time(&mut self, time: MachineTime) {
        self.machine_time = time;
    }

    /// Takes in these inputs in order. That is quicker than one at a time, since it prefetches for many at once.
    pub fn handle_all(&mut self, inputs: &mut Vec<Input>, now: Time) {
        let mut rest = inputs.drain(..);
        while !rest.as_slice().is_empty() {
            let next = rest.as_slice().iter().take(Gateway::EXPECTED_AT_ONCE);
            self.gateway.expect_replies(next.clone().filter_map(|input| match input {
                Input::Peer(_, PeerMessage::FromHost(reply)) => Some(reply),
                _ => None,
            }));
            self.gateway.expect_requests(next.filter_map(|input| match input {
                Input::Worker(conn, request) => Some((*conn, request)),
                _ => None,
            }));
            rest.by_ref().take(Gateway::EXPECTED_AT_ONCE).for_each(|input| self.handle(input, now));
        }
    }

    /// Takes in one input.
    pub fn handle(&mut self, input: Input, now: Time) {
        if !self.replicas.is_any_lent() {
            self.handle_now(input, now)
        } else if let Some(input) = self.hold_while_lent(input) {
            self.handle_now(input, now)
        }
    }

    fn handle_now(&mut self, input: Input, now: Time) {
        self.load_meter.inputs += 1;
        match input {
            _ if self.outdated.is_some() => {}
            Input::WorkerJoined(conn, role, who) => {
                self.audit.join(conn, who);
                self.gateway.handle_joined(conn, role, now);
            }
            Input::Worker(conn, message) => self.handle_worker(conn, message, now),
            Input::WorkerLeft(conn) => {
                self.gateway.handle_closed(conn, now);
                self.inquiries.drop_those_of(conn);
                self.audit.leave(conn);
                self.snapshots.handle_left(conn);
                self.replicas.values_mut().for_each(|it| it.abandon_cut(Owner::Backup(conn), now));
            }
            Input::PeerLinked(peer) => {
                self.compare_runs(peer, now);
                self.repeats.forget(peer);
                self.reclaimer.handle_link(peer, now);
                self.override_news.forget(peer);
                self.outbox.send(peer, PeerMessage::Epoch(self.map().epoch));
            }
            Input::Peer(from, message)
                if self.map().has_dismissed(from) && rules::DismissedAreIgnored.kept() =>
            {
                self.turn_away(from, &message)
            }
            Input::Peer(from, message) if self.detours.is_astray(from, &message) => {}
            Input::Peer(from, message) => self.handle_peer(from, message, now),
            Input::Seeded(address, map) => self.hear_seed(&address, map, now),
            Input::Relocated(peer, claim) => self.accept_claim(peer, claim, now),
            Input::Dead(session) => self.gateway.holds_mut().end(session),
            Input::LinkBroken(peer) => self.handle_broken_link(peer, false, now),
            Input::PeerLost(peer) => {
                self.handle_broken_link(peer, true, now);
                self.suspects.note_death(peer);
                self.replicas
                    .values_mut()
                    .for_each(|hosted| hosted.replica.handle_peer_lost(peer, now));
            }
            Input::Retire => self.retire(now),
            Input::Part => self.part(now),
            Input::Fullness(fullness) => self.shortages.set_own(fullness, now),
            Input::Disk(event) => self.handle_disk(event, now),
            Input::Map(map) if map == *self.map() => self.spread_map(),
            Input::Map(map) => self.adopt(map, now),
        }
    }

    /// Notes that the node had `slept` until work fell due, and then was not run for `length`.
    pub fn note_stall(&mut self, slept: Duration, length: Duration) {
        self.delay_meter.note_stall(slept, length);
    }

    /// Notes how long the disk took over one flush of the log.
    pub fn note_flush(&mut self, took: Duration) {
        self.delay_meter.note_flush(took);
        self.gateway.note_flush(took, self.machine_time.at);
    }

    /// Runs the timers that are due, and appends all that there is to do to `effects`.
    pub fn poll(&mut self, now: Time, effects: &mut Vec<Effect>) {
        let first = effects.len();
        let timeout = self.timeout(now);
        self.detector.budget.set_pace(self.cluster_size(), timeout);
        // A node that may be cut off would miss the gossip.
        let is_patient = self.is_large() && !self.replicas.is_any_leaderless();
        self.detector.set_patient(is_patient, self.cluster_size());
        self.gateway.expect_leisure(self.is_large());
        self.replicas.begin_poll(Readings { machine_time: self.machine_time, timeout }, now);
        self.measure_machine(now);
        self.poll_shortages(now);
        self.answer_one_inquiry(now);
        self.poll_snapshots(now, effects);
        self.seek_detours(now);
        self.keys_left = KEYS_PER_TURN;
        self.serve_requests(now);
        self.take_in_next_chunk(now);
        self.report_suspects(now);
        self.measure_load(now);
        self.poll_controller(now);
        self.ask_if_dropped(now);
        self.ask_for_map(now);
        self.poll_retirement(now);
        self.replicas.each_awake(|hosted| {
            hosted.replica.leave_applying(self.lending.is_on);
            hosted.recount(now)
        });
        let mut site = Site { gateway: &mut self.gateway, replicas: &mut self.replicas, now };
        self.reclaimer.poll(&mut site, effects);
        // Let the gateway and the leaders here finish exchanging messages, so that all their
        // mutations share one entry.
        loop {
            let Self { replicas, gateway, detector, from_leaders, .. } = self;
            replicas.each_awake(|it| it.poll_leader(gateway.map(), detector, now, from_leaders));
            self.gateway.poll(&mut self.detector, now);
            if self.pass_on(now) {
                continue;
            }
            self.replicas
                .each_awake(|hosted| hosted.poll_replica(now, effects, &mut self.from_leaders));
            self.settle_images(now);
            let has_new_leader = self.announce_leaders(now);
            if !has_new_leader && self.from_leaders.is_empty() && self.snapshots.out.is_empty() {
                break;
            }
        }
        self.replicas.end_poll();
        self.spread_leaders(now);
        self.follow_directory(now);
        // Too few replicas are unaware of a run that has joined for an earlier one to count with them.
        self.fence_hosts(Replica::has_joined);
        self.note_if_rebuilt();
        self.confirm_claim_if_accepted();
        self.gateway.set_partitioned(self.is_partitioned(), now);
        let pause = repeats::pause(self.fence.run_count(), self.detector.congestion(now));
        self.repeats.drop_early(effects, first, pause, now);
        self.outbox.flush(&mut self.detector, now, effects, first);
        self.take_detours(effects, first, now);
        self.attach_runs(&mut effects[first..]);
        self.warn_of_stuck_disk(effects, first);
        self.pass_on_overrides(effects, first);
        self.note_taking_part();
        effects.extend(self.gateway.take_expected().map(Effect::Expect));
        effects.extend(self.gateway.take_responses().map(|(conn, message)| {
            self.audit.note_response(conn, &message);
            Effect::Worker(conn, message)
        }));
    }

    /// When to poll again, if no input comes first.
    pub fn next_timer(&self) -> Time {
        let timers = [
            self.replicas.next_timer(),
            self.reclaimer.next_timer(),
            self.inquiries.next_timer(),
            self.shortages.next_timer(),
            self.snapshots.next_timer(),
            if self.requests.is_empty() { Time::NEVER } else { Time(0) },
            self.controller_timer(),
            self.report_timer(),
            self.intake.next_timer(),
            self.catch_up.next_timer(),
            self.leader_news.next_timer(),
            self.departure_check_timer(),
            self.retirement_timer(),
        ];
        timers.into_iter().fold(self.gateway.next_timer().min(self.outbox.next_timer()), Time::min)
    }

    /// Whether calls are waiting for each other, for a batch's body or for locks, so that any delay of an input
    /// holds up many. A driver with a core to spare should then not sleep.
    pub fn expects_input(&self, now: Time) -> bool {
        self.gateway.awaits_body() || self.detector.is_contended(now)
    }

    /// The failure detector's current timeout, which follows recent round trips.
    pub fn timeout(&self, now: Time) -> Duration {
        self.detector.timeout(now)
    }

    /// The packets that this node has sent to other nodes.
    pub fn packets(&self) -> PacketCounts {
        self.outbox.sent
    }

    /// The newest map that this node has seen.
    pub fn map(&self) -> &Arc<ClusterMap> {
        self.gateway.map()
    }

    /// The state of this node's replica of `host`, for a checker to look at.
    pub fn state(&self, host: HostId) -> Option<&SpeculativeState> {
        self.replicas.get(&host).map(|hosted| hosted.replica.speculative())
    }

    /// The outcomes that the leaders here have recorded since the last call, for a checker.
    #[cfg(feature = "sabotage")]
    pub fn take_shown(&mut self) -> Vec<(tessel_wire::TxId, tessel_wire::log::Outcome)> {
        let take =
            |hosted: &mut HostedReplica| hosted.replica.speculative_mut().shown.replace(Vec::new());
        self.replicas.values_mut().filter_map(take).flatten().collect()
    }

    /// A request that has ended, and that the gateway still keeps, for a checker.
    #[cfg(feature = "sabotage")]
    pub fn stray_caller(&self) -> Option<String> {
        self.gateway.stray_caller()
    }

    /// A report for an operator, without its [`Activity`].
    pub fn status(&self) -> NodeStatus {
        let replicas = self.replicas.values().map(HostedReplica::status).collect();
        let (gateway, reclaiming) =
            (self.gateway.status(), self.reclaimer.progress(Default::default()));
        let (node, saved_epoch) = (self.id, self.saved_epoch);
        NodeStatus {
            node,
            saved_epoch,
            gateway,
            copies: replicas,
            reclaiming,
            ..Default::default()
        }
    }

    /// Whether the node may be cut off: some replica here knows of no leader, or the node has no
    /// replica.
    fn is_partitioned(&self) -> bool {
        self.replicas.is_empty() || self.replicas.is_any_leaderless()
    }

    /// Whether the cluster follows the rules for large ones.
    fn is_large(&self) -> bool {
        self.cluster_size() > FEW_MEMBERS
    }

    fn cluster_size(&self) -> usize {
        self.map().members.len().max(self.least_members)
    }

    fn site(&mut self, now: Time) -> Site<'_> {
        Site { gateway: &mut self.gateway, replicas: &mut self.replicas, now }
    }

    fn handle_broken_link(&mut self, peer: NodeId, is_dead: bool, now: Time) {
        self.reclaimer.handle_broken_link(peer);
        self.override_news.forget(peer);
        self.leave_relay(peer, now);
        if self.detours.path_to(peer) == peer {
            self.handle_broken_path(peer, is_dead, now);
        }
    }

    /// Tells the gateway and the leaders here that their messages to or from `peer` may have been lost.
    fn handle_broken_path(&mut self, peer: NodeId, is_dead: bool, now: Time) {
        self.gateway.handle_broken_link(peer, is_dead, now);
        self.replicas.values_mut().for_each(|hosted| hosted.handle_broken_link(peer, is_dead, now));
        self.snapshots.handle_broken_path(peer, now);
    }

    fn handle_disk(&mut self, event: DiskEvent, now: Time) {
        self.disk_watch.note(&event);
        match event {
            DiskEvent::MapSaved(map) => {
                self.saved_epoch = map.epoch;
                self.replicas.values_mut().for_each(|it| it.replica.set_saved_epoch(map.epoch));
            }
            DiskEvent::RunsSaved(runs) => self.handle_runs_saved(runs, now),
            DiskEvent::Fetched(host, fetched) => {
                self.snapshots.handle_fetched();
                self.replicas.entry(host).and_modify(|hosted| hosted.handle_fetched(fetched, now));
            }
            DiskEvent::Discarded(host) => {
                self.discarding.remove(&host);
                self.match_replicas(now);
            }
            DiskEvent::Flushed(host, _)
            | DiskEvent::Saved(host, _)
            | DiskEvent::Unsaved(host, _)
            | DiskEvent::Loaded(host, _)
            | DiskEvent::Digested(host, ..)
            | DiskEvent::WantSnapshot(host) => {
                self.replicas
                    .entry(host)
                    .and_modify(|hosted| hosted.replica.handle_disk(event, now));
            }
        }
    }

    fn handle_peer(&mut self, from: NodeId, message: PeerMessage, now: Time) {
        match message {
            PeerMessage::ToHost(message @ ToHost { request: host::Request::Snapshot(_), .. }) => {
                self.handle_snapshot_message(from, message, now)
            }
            PeerMessage::FromHost(message) if is_for_snapshots(message.id) => {
                self.handle_snapshot_reply(from, message, now)
            }
            PeerMessage::ToHost(message) => {
                if message.request.proposal().is_some() {
                    self.snapshots.note_commit();
                }
                self.waiting_keys += tessel_hosted::key_count(&message.request);
                self.requests.push_back((from, message))
            }
            PeerMessage::FromHost(message) => self.gateway.handle_host(from, message, now),
            PeerMessage::Replica(host, message) => self.take_in(from, host, message, now),
            PeerMessage::Runs(runs, age) => self.learn_runs(from, &runs, Some(age), now),
            // No release that may be a peer sends these.
            PeerMessage::RunState(..)
            | PeerMessage::Seat(..)
            | PeerMessage::AskToVouch
            | PeerMessage::Vouch(_) => {}
            PeerMessage::Epoch(epoch) => self.compare_epochs(from, epoch),
            PeerMessage::RollCall => self.answer_roll_call(from),
            PeerMessage::Present(epoch, arrivals) => {
                self.handle_present(from, epoch, arrivals, now)
            }
            PeerMessage::Placement(message) => self.handle_placement(from, message, now),
            PeerMessage::Map(map) => self.adopt(map, now),
            PeerMessage::MapChange(change) => self.handle_map_change(from, &change, now),
            PeerMessage::NewerMap(epoch) => self.catch_up.note_offer(from, epoch, now),
            PeerMessage::Leaders(news) => self.hear_of_leaders(&news, now),
            PeerMessage::Recover(id, hosts) => self.gateway.recover(id, hosts, now),
            PeerMessage::Timing(timing) => {
                if let Some(delay) = self.detector.handle(from, timing, now) {
                    self.delay_meter.note_round_trip(from, self.detector.round_trip(from));
                    let is_contended = timing.is_contended || self.detector.is_contended(now);
                    let delay = self.delay_meter.without_stalls(delay);
                    self.gateway.handle_delay(from, delay, is_contended, now);
                }
            }
            PeerMessage::Shortage(resource) => self.shortages.hear(from, resource, now),
            PeerMessage::Reclaim(message) => self.reclaimer.handle(from, message),
            PeerMessage::Overrides(known) => self.hear_of_overrides(&known, false),
            PeerMessage::Envelope(envelope) => self.handle_envelope(from, envelope, now),
        }
    }

    fn handle_replica(&mut self, from: NodeId, host: HostId, message: replica::Message, now: Time) {
        if let replica::Message::Answer { saved_epoch, .. } = message
            && saved_epoch != self.map().epoch
        {
            self.redirect(from);
        }
        match self.replicas.get_mut(&host) {
            Some(hosted) => {
                hosted.replica.handle_message(from, message, now);
                if hosted.replica.has_lost_commits() {
                    self.match_replicas(now);
                }
            }
            None => self.answer_for_no_replica(from, host, &message),
        }
    }

    /// Serves this turn's share of the waiting requests, unless they are left for a loan.
    fn serve_requests(&mut self, now: Time) {
        if !self.lending.is_on {
            let count = self.count_requests_for_turn();
            self.serve_first(count, now);
        }
    }

    /// Counts the waiting requests in order, for as long as this turn has keys left or too many wait.
    fn count_requests_for_turn(&mut self) -> usize {
        let (mut count, mut waiting_keys) = (0, self.waiting_keys);
        while let Some((_, message)) = self.requests.get(count)
            && (self.keys_left > 0
                || waiting_keys > MAX_WAITING_KEYS
                || self.requests.len() - count > MAX_WAITING_REQUESTS)
        {
            let keys = tessel_hosted::key_count(&message.request);
            self.keys_left = self.keys_left.saturating_sub(1 + keys);
            waiting_keys -= keys;
            count += 1;
        }
        count
    }

    fn serve_first(&mut self, count: usize, now: Time) {
        if count == 0 {
            return;
        }
        let mut requests = std::mem::take(&mut self.requests);
        self.replicas.expect(requests.range(..count).map(|(_, message)| message));
        for (from, message) in requests.drain(..count) {
            self.waiting_keys -= tessel_hosted::key_count(&message.request);
            self.handle_request(from, message, now);
        }
        self.requests = requests;
    }

    fn handle_request(&mut self, from: NodeId, message: ToHost, now: Time) {
        match self.replicas.get_mut(&message.host) {
            Some(hosted) => hosted.handle(from, message, now, &mut self.from_leaders),
            None => {
                self.from_leaders.push(bounce(from, &message, Term(0)));
                self.redirect(from);
            }
        }
    }

    /// Delivers the messages of the gateway and the leaders. Returns whether any was for this node.
    fn pass_on(&mut self, now: Time) -> bool {
        let mut messages = std::mem::take(&mut self.from_gateway);
        let mut overrides = Vec::new();
        for output in self.from_leaders.drain(..) {
            let (to, reply, urgent) = match output {
                Output::Send(to, reply) => (to, reply, true),
                Output::SendLater(to, reply) => (to, reply, false),
                Output::Introduce(host) => {
                    self.gateway.introduce(host, now);
                    continue;
                }
                Output::Followed { followed, is_new } => {
                    overrides.push((followed, is_new));
                    continue;
                }
                Output::Release(id, arrival) => {
                    self.gateway.release(id, arrival.hosts.clone(), arrival.timestamp, now);
                    continue;
                }
            };
            messages.push(Outgoing { to, message: PeerMessage::FromHost(reply), urgent });
        }
        let mut any_local = !overrides.is_empty();
        overrides.into_iter().for_each(|(them, is_new)| self.hear_of_overrides(&them, is_new));
        self.gateway.take_outgoing(now, &mut messages);
        messages.append(&mut self.snapshots.out);
        if !messages.is_empty() {
            self.gateway.expect_replies(messages.iter().filter_map(|it| match &it.message {
                PeerMessage::FromHost(reply) if it.to == self.id => Some(reply),
                _ => None,
            }));
        }
        for Outgoing { to, message, urgent } in messages.drain(..) {
            any_local |= to == self.id;
            match (to == self.id, urgent) {
                (true, _) => self.handle_peer(to, message, now),
                (false, true) => self.outbox.send(to, message),
                (false, false) => self.outbox.send_later(to, message, self.is_large(), now),
            }
        }
        self.from_gateway = messages;
        self.serve_requests(now);
        any_local
    }
}
