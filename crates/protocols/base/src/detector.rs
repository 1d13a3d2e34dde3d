//! The failure detector: it measures round trips to other nodes, and tells a slow peer from a
//! silent one.
//!
//! Round trips are measured as by TCP's timestamp option (RFC 7323). A packet that is leaving anyway
//! carries the sender's time, and the peer's next packet echoes that time and says how long it was
//! held. A sample therefore includes the queues of the network and of both event loops, but no
//! wait for a disk or a lock. Only an echo counts as a sign of life, because only an echo shows that
//! both directions of a link work.
//!
//! The detector has no timers. A part of the node that is waiting for a peer asks
//! [`Detector::suspects`] from time to time. A peer that stays quiet for one timeout is pinged, and
//! one that leaves the ping unanswered for another is suspected. A peer has one ping outstanding,
//! however many requests wait for it.
//!
//! A suspicion costs messages to further peers, so false ones can feed on each other. The detector therefore
//! keeps the node's [retry budget](crate::budget), on which its pings draw too. Among many peers most links are
//! seldom used, so it judges those by the round trips of the others.
//!
//! In a large cluster only a node's neighbours, which share hosts with it, judge it quickly. They elect new
//! leaders, and those announce themselves. Every other node is **patient**: unless its wait is
//! [urgent](Haste::Urgent), it sends nothing until the peer has been silent for [`timing::PATIENCE`] or more.
//!
//! No safety rule rests on a suspicion.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tessel_wire::NodeId;
use tessel_wire::peer::{Echo, Timing};

use crate::budget::RetryBudget;
use crate::{FEW_MEMBERS, Haste, Time, rules, timing};

/// A link with fewer samples than this may never have been measured without a queue. Its shortest
/// round trip is then assumed to include the typical delay of the time, and its samples do not
/// count towards the typical delay.
const SAMPLES_TO_KNOW_DISTANCE: u32 = 16;

/// The packets that a ping, or a reminder, and its answer take.
const EXCHANGE: u32 = 2;

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct Detector {
    me: NodeId,
    peers: FxHashMap<NodeId, Peer>,
    /// The longest recent queueing delay on any link.
    peak: Decaying,
    /// The queueing delay that two round trips in three exceed.
    typical: Decaying,
    /// The whole round trip that two in three exceed, over all links, however new.
    typical_round_trip: Decaying,
    /// What every check on a late or silent node draws on.
    pub budget: RetryBudget,
    /// The longest patience, which is zero unless the node is patient.
    patience: Duration,
    /// The peers that are owed a ping or a pong, and so need a packet.
    due: Vec<NodeId>,
    /// The peers that some part of the node has found to be suspect since it was last asked.
    suspected: BTreeMap<NodeId, Haste>,
    /// Until this time, the node tells its peers that calls wait long for its locks.
    contended_until: Time,
}

#[derive(Clone, Debug, Default)]
struct Peer {
    /// When the peer's last echo arrived.
    heard: Time,
    /// When the node last had some other reason than delay to think that the peer may have failed.
    doubted_at: Time,
    /// The send time of the oldest packet that the peer has not echoed.
    unconfirmed_since: Option<Time>,
    /// When a packet to the peer last carried this node's time.
    stamped: Option<Time>,
    /// The latest of this node's times that the peer has echoed.
    echoed: Time,
    /// The peer's latest time, and when it arrived here. It is cleared once this node has echoed
    /// it.
    to_echo: Option<(u64, Time)>,
    ping: Option<Ping>,
    /// The next packet must carry a [`Timing`], as a ping or as a pong.
    owes_ping: bool,
    owes_pong: bool,
    /// The shortest round trip so far, which is taken for the distance to the peer.
    shortest: Option<Duration>,
    /// The typical queueing delay when that was measured.
    typical_then: Duration,
    samples: u32,
    /// The last two round trips.
    recent: [Duration; 2],
}

#[derive(Clone, Copy, Debug)]
struct Ping {
    first_sent: Time,
    repeat_at: Time,
}

impl Default for Detector {
    fn default() -> Self {
        Self::new(NodeId::default())
    }
}

impl Detector {
    /// The detector of node `me`, which never suspects itself.
    pub fn new(me: NodeId) -> Self {
        let (peers, peak, typical, typical_round_trip, due, suspected, contended_until) =
            Default::default();
        Self {
            me,
            peers,
            peak,
            typical,
            typical_round_trip,
            budget: RetryBudget::default(),
            patience: Duration::ZERO,
            due,
            suspected,
            contended_until,
        }
    }

    fn has_many_peers(&self) -> bool {
        self.peers.len() >= FEW_MEMBERS
    }

    /// The node that this detector is part of.
    pub fn me(&self) -> NodeId {
        self.me
    }

    /// Sets whether the node can rely on others, of so many `members`, to tell it of failures.
    pub fn set_patient(&mut self, is_patient: bool, members: usize) {
        self.patience = match is_patient && rules::LateAnswersAreAwaitedQuietly.kept() {
            true => timing::PATIENCE.max(timing::PATIENCE_PER_MEMBER * members as u32),
            false => Duration::ZERO,
        };
    }

    /// Whether the node is patient, and has just heard from so many peers that it cannot be the one that is cut off.
    pub fn is_in_touch(&self, now: Time) -> bool {
        let is_fresh = |peer: &&Peer| peer.heard > Time(0) && now - peer.heard < timing::LOST_AFTER;
        !self.patience.is_zero() && self.peers.values().filter(is_fresh).nth(FEW_MEMBERS).is_some()
    }

    /// For how long a wait causes no message, whatever the timeout is.
    pub fn patience(&self, haste: Haste) -> Duration {
        match haste {
            Haste::OneOfMany => self.patience,
            Haste::Urgent | Haste::Ordinary if rules::UrgentChecksAreQuick.kept() => Duration::ZERO,
            _ => self.patience.min(timing::PATIENCE),
        }
    }

    /// Whether `node` seems to be down or cut off. The caller has been waiting for its answer from
    /// `since` on. Pings the node if a ping is due and the budget allows. An urgent wait always gets its first.
    pub fn suspects(&mut self, node: NodeId, since: Time, haste: Haste, now: Time) -> bool {
        if node == self.me {
            return false;
        }
        let (timeout, patience) = (self.timeout_for(node, now), self.patience(haste));
        let peer = self.peers.entry(node).or_default();
        let patience = if since < peer.doubted_at { Duration::ZERO } else { patience };
        if now < since + patience {
            return false;
        }
        let quiet = timeout.max(patience);
        let ping_at = match (peer.ping, peer.unconfirmed_since) {
            (Some(ping), _) => ping.repeat_at,
            (None, Some(sent)) => since.max(sent) + quiet,
            // The peer has all that was sent to it, and is taking its time over the answer.
            (None, None) => (since + quiet).max(peer.heard + quiet.max(timing::MAX_TIMEOUT)),
        };
        let is_assured = haste == Haste::Urgent && peer.ping.is_none() && peer.heard <= since;
        if ping_at <= now && (self.budget.take(EXCHANGE, haste, ping_at, now) || is_assured) {
            let first_sent = peer.ping.map_or(now, |ping| ping.first_sent);
            let pause = (now - first_sent).clamp(timeout, timeout.max(timing::MAX_TIMEOUT));
            (peer.ping, peer.owes_ping) = (Some(Ping { first_sent, repeat_at: now + pause }), true);
            self.due.push(node);
        }
        let is_suspect = peer.ping.is_some_and(|ping| now - ping.first_sent >= timeout);
        if is_suspect {
            self.suspected.entry(node).and_modify(|it| *it = haste.min(*it)).or_insert(haste);
        }
        is_suspect
    }

    /// Notes a sign that `node` may have failed. The waits for it that have begun are patient no longer.
    pub fn doubt(&mut self, node: NodeId, now: Time) {
        self.peers.entry(node).and_modify(|peer| peer.doubted_at = now);
    }

    /// Whether the budget allows a reminder to `node` that fell `due` then.
    pub fn may_remind(&mut self, node: NodeId, haste: Haste, due: Time, now: Time) -> bool {
        node == self.me || self.budget.take(EXCHANGE, haste, due, now)
    }

    /// The peers that have been suspected since the last call and are still silent, each with the haste
    /// of the most urgent wait for it.
    pub fn take_suspects(&mut self) -> BTreeMap<NodeId, Haste> {
        let mut suspected = std::mem::take(&mut self.suspected);
        suspected.retain(|node, _| self.peers[node].ping.is_some());
        suspected
    }

    /// Pings `node` and forgets its distance, because it is now reached by another path.
    pub fn measure_afresh(&mut self, node: NodeId) {
        let peer = self.peers.entry(node).or_default();
        (peer.shortest, peer.samples) = (None, 0);
        self.measure(node);
    }

    /// Pings `node`, to learn the round trip.
    pub fn measure(&mut self, node: NodeId) {
        self.peers.entry(node).or_default().owes_ping = true;
        self.due.push(node);
    }

    /// Whether `node` has shown, after `since`, that it hears this node.
    pub fn has_heard(&self, node: NodeId, since: Time) -> bool {
        node == self.me || self.peers.get(&node).is_some_and(|peer| peer.heard > since)
    }

    /// How long an answer may take before its absence suggests a failure. One slow link raises this
    /// only up to a limit, because that link may be faulty. When most links are slow the cause is
    /// congestion, and there is no limit.
    pub fn timeout(&self, now: Time) -> Duration {
        let by_peak = (2 * self.peak.read(now)).clamp(timing::MIN_TIMEOUT, timing::MAX_TIMEOUT);
        by_peak.max(3 * self.typical.read(now)).max(self.congestion(now))
    }

    /// Twice the typical round trip if that is too long to be put down to distance, and otherwise zero. A node that
    /// starts on a congested network has no other sign of it, since it has never measured a link without a queue.
    pub fn congestion(&self, now: Time) -> Duration {
        let round_trip = self.typical_round_trip.read(now);
        let is_congested =
            round_trip > timing::MAX_TIMEOUT && rules::RepeatsFollowRoundTrips.kept();
        if is_congested { 2 * round_trip } else { Duration::ZERO }
    }

    /// As [`Self::timeout`], but with no upper limit for a peer whose own round trips stay long.
    pub fn timeout_for(&self, node: NodeId, now: Time) -> Duration {
        let peer = self.peers.get(&node);
        let own = peer.map(|peer| 2 * peer.recent[0].min(peer.recent[1]));
        let is_new = peer.is_none_or(|peer| peer.samples < SAMPLES_TO_KNOW_DISTANCE);
        let others =
            (is_new && self.has_many_peers()).then(|| 4 * self.typical_round_trip.read(now));
        self.timeout(now).max(own.max(others).unwrap_or_default())
    }

    /// The last round trip to `node`.
    pub fn round_trip(&self, node: NodeId) -> Duration {
        self.peers.get(&node).map_or(Duration::ZERO, |peer| peer.recent[0])
    }

    /// Takes in a peer's [`Timing`]. If that completes a round trip, returns how much of the round
    /// trip was spent in queues.
    pub fn handle(&mut self, from: NodeId, timing: Timing, now: Time) -> Option<Duration> {
        let (timeout, patience) = (self.timeout_for(from, now), self.patience(Haste::OneOfMany));
        let peer = self.peers.entry(from).or_default();
        peer.to_echo = timing.sent_us.map(|sent_us| (sent_us, now)).or(peer.to_echo);
        if timing.is_ping {
            peer.owes_pong = true;
            self.due.push(from);
        }
        let Echo { sent_us, held_us } = timing.echo?;
        // Ignore an echo that is older than one already seen, or was meant for this node before it
        // restarted.
        if Time(sent_us) < peer.echoed || Some(Time(sent_us)) > peer.stamped {
            return None;
        }
        let round_trip = now - Time(sent_us.saturating_add(held_us));
        let is_slow =
            round_trip > if peer.ping.is_some() { timeout } else { timeout.max(patience) };
        (peer.echoed, peer.heard, peer.ping) = (Time(sent_us), now, None);
        peer.unconfirmed_since = peer.stamped.filter(|&stamped| stamped > peer.echoed);
        peer.recent = [round_trip, peer.recent[0]];
        self.typical_round_trip.follow(round_trip, now);
        if is_slow && self.budget.take(EXCHANGE, Haste::Patient, now, now) {
            // A second sample tells a slow link from a peer that was paused.
            peer.owes_ping = true;
            self.due.push(from);
        }
        let typical = self.typical.read(now);
        if peer.shortest.is_none_or(|shortest| round_trip < shortest) {
            (peer.shortest, peer.typical_then) = (Some(round_trip), typical.min(round_trip));
        }
        let delay = round_trip - peer.shortest.unwrap_or_default();
        peer.samples = peer.samples.saturating_add(1);
        if peer.samples < SAMPLES_TO_KNOW_DISTANCE {
            return Some(delay + peer.typical_then);
        }
        self.observe(delay, timeout, now);
        Some(delay)
    }

    /// Takes in the queueing delay on a link whose distance is known.
    fn observe(&mut self, delay: Duration, timeout: Duration, now: Time) {
        // One sample at most doubles the timeout.
        if delay >= self.peak.read(now) {
            self.peak = Decaying { value: delay.min(timeout), at: now };
        }
        self.typical.follow(delay, now);
    }

    /// Notes that a call has waited long for a lock on this node. The peers hear of it with the
    /// round trips that they measure.
    pub fn note_contention(&mut self, now: Time) {
        self.contended_until = now + timing::CONTENTION_MEMORY;
    }

    /// Whether a call has recently waited long for a lock on this node.
    pub fn is_contended(&self, now: Time) -> bool {
        now < self.contended_until
    }

    /// The peers that need a packet, even if the node has nothing else to say to them.
    pub fn take_due(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.due)
    }

    /// A packet is leaving for `to`. Returns what it should carry besides, if anything.
    pub fn stamp(&mut self, to: NodeId, now: Time) -> Option<Timing> {
        let peer = self.peers.entry(to).or_default();
        if !peer.owes_ping && !peer.owes_pong {
            peer.unconfirmed_since.get_or_insert(now);
        }
        self.stamp_last_word(to, now)
    }

    /// As [`Self::stamp`], for a packet to which the peer owes no answer.
    pub fn stamp_last_word(&mut self, to: NodeId, now: Time) -> Option<Timing> {
        let is_contended = self.is_contended(now);
        let peer = self.peers.entry(to).or_default();
        let is_urgent = peer.owes_ping || peer.owes_pong;
        // Do not echo a time that has waited here for long: a difference in the two clocks' rates
        // would distort the sample. But a ping must be echoed, or a node whose turns are long would seem dead.
        let is_fresh =
            |&(_, arrived): &(u64, Time)| peer.owes_pong || now - arrived < timing::MAX_TIMEOUT;
        let fresh = peer.to_echo.take().filter(is_fresh);
        let echo = fresh.map(|(sent_us, arrived)| Echo { sent_us, held_us: now.0 - arrived.0 });
        if !is_urgent && peer.stamped.is_some_and(|at| now - at < timing::SAMPLE_INTERVAL) {
            return echo.map(|_| Timing { sent_us: None, echo, is_ping: false, is_contended });
        }
        let is_ping = std::mem::take(&mut peer.owes_ping);
        (peer.stamped, peer.owes_pong) = (Some(now), false);
        Some(Timing { sent_us: Some(now.0), echo, is_ping, is_contended })
    }
}

/// A duration that halves every [`timing::DELAY_HALF_LIFE`] after it was set.
#[derive(Clone, Copy, Debug, Default)]
struct Decaying {
    value: Duration,
    at: Time,
}

impl Decaying {
    /// Takes a step towards `sample`. One step down undoes two steps up, so the value settles where a
    /// third of the samples are lower.
    fn follow(&mut self, sample: Duration, now: Time) {
        let before = self.read(now);
        let value = match sample > before {
            true => sample.min((before * 5 / 4).max(timing::MIN_TIMEOUT / 4)),
            false => sample.max(before * 16 / 25),
        };
        *self = Self { value, at: now };
    }

    fn read(self, now: Time) -> Duration {
        let halvings = (now - self.at).as_micros() / timing::DELAY_HALF_LIFE.as_micros();
        self.value / (1 << halvings.min(16))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::{MAX_TIMEOUT, MIN_TIMEOUT};

    const PEER: NodeId = NodeId(2);
    const OTHER: NodeId = NodeId(3);
    const MS: Duration = Duration::from_millis(1);

    /// Exchanges a packet with `peer`, which takes `round_trip`. Returns the time afterwards.
    fn exchange(detector: &mut Detector, peer: NodeId, round_trip: Duration, now: Time) -> Time {
        let now = now + timing::SAMPLE_INTERVAL;
        let sent = detector.stamp(peer, now).expect("a sample is due");
        let echo = Some(Echo { sent_us: sent.sent_us.unwrap(), held_us: 0 });
        detector.handle(
            peer,
            Timing { sent_us: None, echo, is_ping: false, is_contended: false },
            now + round_trip,
        );
        now + round_trip
    }

    /// How long `peer` may leave a packet unanswered before it is suspected.
    fn patience(detector: &mut Detector, peer: NodeId, since: Time) -> Duration {
        detector.stamp(peer, since);
        (0..)
            .map(|ms| MS * ms)
            .find(|&it| detector.suspects(peer, since, Haste::Urgent, since + it))
            .unwrap()
    }

    #[test]
    fn a_silent_peer_is_suspected_and_seldom_pinged_until_it_answers() {
        let mut detector = Detector::default();
        assert_eq!(patience(&mut detector, PEER, Time(0)), 2 * MIN_TIMEOUT);
        (101..1000).for_each(|ms| {
            assert!(detector.suspects(PEER, Time(0), Haste::Urgent, Time(0) + MS * ms))
        });
        assert_eq!(detector.take_due().len(), 7);
        let now = exchange(&mut detector, PEER, MS, Time(1_000_000));
        assert!(!detector.suspects(PEER, Time(0), Haste::Urgent, now));
    }

    #[test]
    fn delay_on_other_links_makes_it_more_patient_for_a_while() {
        let mut detector = Detector::default();
        let mut now = (0..16).fold(Time(0), |now, _| exchange(&mut detector, OTHER, MS, now));
        (0..3).for_each(|_| now = exchange(&mut detector, OTHER, 300 * MS, now));
        assert_eq!(patience(&mut detector.clone(), PEER, now), 2 * MAX_TIMEOUT);
        assert_eq!(patience(&mut detector, PEER, now + 5000 * MS), 2 * MIN_TIMEOUT);
    }

    #[test]
    fn delay_on_most_links_raises_the_timeout_without_limit() {
        let (mut detector, peers) = (Detector::default(), [2, 3, 4, 5].map(NodeId));
        let mut timeout_after = |slow: usize| {
            let now = (0..200).fold(Time(detector.typical.at.0), |now, n| {
                let is_slow = n >= 100 && n % peers.len() < slow;
                exchange(&mut detector, peers[n % 4], if is_slow { 900 * MS } else { MS }, now)
            });
            detector.timeout(now)
        };
        assert!(timeout_after(2) <= MAX_TIMEOUT);
        assert!(timeout_after(4) > 2000 * MS);
    }

    #[test]
    fn a_link_that_stays_slow_gets_all_the_time_that_it_needs_but_one_pause_earns_none() {
        let mut detector = Detector::default();
        let now = exchange(&mut detector, PEER, MS, Time(0));
        let now = exchange(&mut detector, PEER, 3000 * MS, now);
        assert!(detector.timeout_for(PEER, now) <= MAX_TIMEOUT);
        let now = exchange(&mut detector, PEER, 3000 * MS, now);
        assert_eq!(detector.timeout_for(PEER, now), 6000 * MS);
    }

    #[test]
    fn a_ping_is_echoed_however_long_the_turn_takes() {
        let mut detector = Detector::default();
        let ping = Timing { sent_us: Some(7), echo: None, is_ping: true, is_contended: false };
        detector.handle(PEER, ping, Time(0));
        let pong = detector.stamp(PEER, Time(2_000_000)).unwrap();
        assert_eq!(pong.echo, Some(Echo { sent_us: 7, held_us: 2_000_000 }));
    }

    #[test]
    fn among_many_slow_new_links_the_next_is_given_time() {
        let (mut detector, peers) = (Detector::default(), (10..100).map(NodeId));
        peers.clone().for_each(|peer| _ = detector.stamp(peer, Time(0)));
        let (echo, now) = (Some(Echo { sent_us: 0, held_us: 0 }), Time(0) + 500 * MS);
        let pong = Timing { sent_us: None, echo, is_ping: false, is_contended: false };
        peers.for_each(|peer| _ = detector.handle(peer, pong, now));
        assert!(patience(&mut detector, PEER, now) > 1000 * MS);
    }

    #[test]
    fn hundreds_of_silent_peers_are_pinged_little_more_than_once_each() {
        let mut detector = Detector::default();
        detector.budget.set_pace(300, MIN_TIMEOUT);
        for now in (0..500).map(|step| Time(0) + 10 * MS * step) {
            (1..=300)
                .for_each(|peer| _ = detector.suspects(NodeId(peer), Time(0), Haste::Urgent, now));
        }
        assert!((300..700).contains(&detector.take_due().len()));
    }

    #[test]
    fn patience_grows_with_the_cluster_only_where_all_may_wait_for_one_peer() {
        let mut detector = Detector::default();
        detector.set_patient(true, 1000);
        let patiences = [Haste::Patient, Haste::OneOfMany].map(|it| detector.patience(it));
        assert_eq!(patiences, [2000 * MS, 5000 * MS]);
    }

    #[test]
    fn long_urgent_waits_for_live_peers_ping_them_only_as_the_budget_allows() {
        let (mut detector, mut pings) = (Detector::default(), 0);
        detector.budget.set_pace(1000, MIN_TIMEOUT);
        for now in (1..500).map(|step| Time(0) + 10 * MS * step) {
            (1..=100)
                .for_each(|peer| _ = detector.suspects(NodeId(peer), Time(0), Haste::Urgent, now));
            for peer in detector.take_due() {
                pings += 1;
                exchange(&mut detector, peer, MS, now - timing::SAMPLE_INTERVAL);
            }
        }
        assert!((100..300).contains(&pings), "{pings}");
    }

    #[test]
    fn a_peer_that_speaks_but_cannot_hear_is_suspected() {
        let mut detector = Detector::default();
        detector.stamp(PEER, Time(0));
        let suspected = (0..200).map(|ms| Time(0) + MS * ms).any(|now| {
            detector.handle(
                PEER,
                Timing { sent_us: Some(now.0), echo: None, is_ping: false, is_contended: false },
                now,
            );
            detector.suspects(PEER, Time(0), Haste::Urgent, now)
        });
        assert!(suspected);
    }
}
