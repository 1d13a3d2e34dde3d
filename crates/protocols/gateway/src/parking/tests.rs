//! Crowds of parks that one turn's allowance does not cover.

use tessel_wire::host::{FromHost, Reply, Request};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::Parked;
use tessel_wire::{ClusterMap, NodeId, RequestId, SessionId, Timestamp};

use super::renewals::WINDOW_KEYS;
use super::*;

const CROWD: u64 = 4 * Allowance::STEPS as u64;
const KEY: Key = VarId::root(HostId(1)).at(0);
const NODE: NodeId = NodeId(1);
const DEAD: ConnId = ConnId(1);
const LIVE: ConnId = ConnId(2);

struct Bench {
    parking: Parking,
    transport: Transport,
    now: Time,
}

impl Bench {
    fn new() -> Self {
        let hosts = [1, 2].map(|host| (HostId(host), vec![NODE])).into();
        let transport =
            Transport::new(NodeId(9), ClusterMap { hosts, ..ClusterMap::default() }.into(), 0);
        Self { parking: Parking::default(), transport, now: Time(1) }
    }

    fn park(
        &mut self,
        conn: ConnId,
        n: u64,
        key: Key,
        wants_item: bool,
    ) -> (RequestId, (u64, ParkId)) {
        let version = Timestamp(1);
        let read =
            Parked { key, version, unsure_in: None, digest: None, wants_item, was_empty: false };
        let priority = Priority { drawn: Timestamp(n), session: SessionId(conn.0) };
        let park = worker::Park {
            priority,
            reads: vec![read],
            next: priority,
            prefetch: Vec::new(),
            repeated: false,
        };
        let caller = Caller { conn, id: RequestId(n), serial: n };
        (caller.id, (n, self.parking.park(caller, park, self.now)))
    }

    fn change(&mut self, version: u64, offer: u32) {
        self.change_key(KEY, version, offer);
    }

    /// Reports that `key` has just been given this version.
    fn change_key(&mut self, key: Key, version: u64, offer: u32) {
        let change = Change {
            key,
            watch: RequestId::default(),
            stands: false,
            version: Timestamp(version),
            is_purged: false,
            inherited: None,
            age_us: Some(0),
            offer,
        };
        self.parking.on_versions(Term(1), &[change], self.now);
    }

    /// Polls when the parking asks to be, so that a timer that it forgot to set is missed.
    fn turn(&mut self) {
        self.now = self.parking.next_timer().max(self.now + Allowance::NEXT_TURN);
        assert!(self.now < Time::NEVER, "there is nothing left to do");
        self.parking.poll(self.now);
        self.parking.update_watches(&mut self.transport, self.now);
    }

    /// The connections of the parks that have been woken or put off since the last call.
    fn told(&mut self) -> [Vec<ConnId>; 2] {
        let [mut woken, mut put_off] = [Vec::new(), Vec::new()];
        while let Some(event) = self.parking.next_event() {
            match event {
                Event::Wake(_, reruns) => woken.extend(reruns.iter().map(|it| it.caller.conn)),
                Event::PutOff(caller, _) => put_off.push(caller.conn),
                Event::Late(_) | Event::Expired(_) => {}
            }
        }
        [woken, put_off]
    }

    /// The requests for watches that have left since the last call.
    fn watches_sent(&mut self) -> Vec<(RequestId, Vec<Key>)> {
        let mut out = Vec::new();
        self.transport.take_outgoing(self.now, &mut out);
        let watches = out.into_iter().filter_map(|it| match it.message {
            PeerMessage::ToHost(ref it) if let Request::Watch(keys) = &it.request => {
                Some((it.id, keys.clone()))
            }
            _ => None,
        });
        watches.collect()
    }

    fn answer(&mut self, id: RequestId, host: HostId) {
        let (term, clock, reply) = (Term(1), Timestamp(1), Reply::Versions(Vec::new()));
        self.transport.handle(NODE, FromHost { host, id, term, clock, reply }, self.now);
        self.parking.update_watches(&mut self.transport, self.now);
    }
}

#[test]
fn orphans_are_dropped_in_slices_and_an_item_meanwhile_goes_to_a_live_consumer() {
    let mut b = Bench::new();
    let parks = (0..CROWD).map(|n| b.park(DEAD, n, KEY, true)).collect();
    b.park(LIVE, 0, KEY, true);
    b.turn();
    b.change(2, 0);
    while b.parking.watches.is_behind() {
        b.turn();
    }
    b.parking.orphan(DEAD, parks, b.now);
    assert!(b.parking.len() as u64 > CROWD / 2);
    b.change(2, 1);
    assert_eq!(b.told(), [vec![LIVE], vec![]]);
    // Their deadlines and notices come due before they have all been dropped.
    b.now = b.now + timing::WAKE_DEADLINE;
    while b.parking.len() > 0 {
        b.turn();
    }
    assert_eq!((b.told(), b.parking.watch_count()), ([vec![], vec![]], 0));
}

#[test]
fn an_offer_goes_to_a_live_consumer_that_has_yet_to_be_compared_with_the_change() {
    let mut b = Bench::new();
    let parks = (0..CROWD).map(|n| b.park(DEAD, n, KEY, true)).collect();
    b.park(LIVE, 0, KEY, true);
    b.turn();
    b.parking.orphan(DEAD, parks, b.now);
    b.change(2, 1);
    let changed = b.now;
    while b.told()[0].is_empty() {
        b.turn();
    }
    assert!(b.now < changed + timing::HEARTBEAT);
}

#[test]
fn a_crowd_is_woken_in_slices_by_the_deadline_of_the_first_of_two_changes() {
    for wants_item in [false, true] {
        let mut b = Bench::new();
        (0..CROWD).for_each(|n| _ = b.park(LIVE, n, KEY, wants_item));
        b.turn();
        b.change(2, 0);
        let changed = b.now;
        b.now = b.now + timing::MAX_WAKE_DELAY / 2;
        b.change(3, 0);
        while b.parking.len() > 0 {
            b.turn();
            assert!(b.told()[0].len() <= Allowance::STEPS);
        }
        assert!(b.now <= changed + timing::MAX_WAKE_DELAY);
    }
}

#[test]
fn a_due_park_does_not_wait_for_a_crowd_to_be_compared() {
    let mut b = Bench::new();
    (0..CROWD).for_each(|n| _ = b.park(DEAD, n, KEY, false));
    b.park(LIVE, 0, KEY.var.at(1), false);
    b.turn();
    b.change(1, 0);
    b.change_key(KEY.var.at(1), 2, 0);
    b.turn();
    assert!(b.told()[0] == [LIVE] && b.parking.watches.is_behind());
}

#[test]
fn an_offer_for_a_crowd_wakes_as_many_as_it_has_items() {
    let mut b = Bench::new();
    (0..CROWD).for_each(|n| _ = b.park(LIVE, n, KEY, true));
    b.turn();
    b.change(2, CROWD as u32 - 1);
    while b.parking.next_timer() < b.now + timing::HEARTBEAT {
        b.turn();
    }
    assert_eq!(b.parking.len(), 1);
}

#[test]
fn a_new_leader_gets_a_window_of_watches_and_holds_up_no_new_park_and_no_other_host() {
    const WATCHES: u64 = 3 * WINDOW_KEYS as u64;
    let (mut b, other) = (Bench::new(), VarId::root(HostId(2)).at(0));
    (0..WATCHES).for_each(|n| _ = b.park(LIVE, n, KEY.var.at(n), false));
    b.park(LIVE, WATCHES, other, false);
    b.turn();
    b.watches_sent();

    [other.host(), KEY.host()].into_iter().for_each(|host| b.parking.on_new_leader(host));
    b.park(LIVE, WATCHES + 1, KEY, false);
    while b.parking.next_timer() < Time::NEVER {
        b.turn();
    }
    let mut sent = b.watches_sent();
    let mut set = BTreeSet::from_iter(sent.iter().flat_map(|(_, keys)| keys.clone()));
    assert!(
        set.contains(&KEY) && set.contains(&other) && set.len() <= WINDOW_KEYS + Allowance::STEPS
    );
    while let Some((id, keys)) = sent.pop() {
        b.now = b.now + Allowance::NEXT_TURN;
        b.answer(id, keys[0].host());
        sent.extend(b.watches_sent());
        set.extend(keys);
    }
    assert_eq!(set.len() as u64, WATCHES + 1);
}

/// The watches go from the newest to the oldest, at a few microseconds each, whichever keys have changed.
#[test]
#[should_panic(expected = "the oldest park's wakeup waits for all the other watches")]
fn known_issue_a_new_leader_need_not_answer_a_crowds_watches_before_an_old_park_can_wake() {
    let mut b = Bench::new();
    (0..2 * WINDOW_KEYS as u64).for_each(|n| _ = b.park(LIVE, n, KEY.var.at(n), false));
    b.turn();
    b.watches_sent();
    b.parking.on_new_leader(KEY.host());
    while b.parking.next_timer() < Time::NEVER {
        b.turn();
    }
    let sent = b.watches_sent();
    assert!(!sent.is_empty(), "no watch was set again");
    let is_set = sent.iter().any(|(_, keys)| keys.contains(&KEY));
    assert!(is_set, "the oldest park's wakeup waits for all the other watches");
}
