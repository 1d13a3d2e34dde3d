//! Links between nodes, on real sockets.

use std::net::TcpStream;
use std::time::SystemTime;

use mio::Interest;
use socket2::SockFilter;
use tessel_io::disk::DiskEvent;
use tessel_tls::{Authority, Identity};
use tessel_wire::handshake::{LinkId, Rejection};
use tessel_wire::host::{FromHost, Reply};
use tessel_wire::peer::PeerMessage;
use tessel_wire::{AddressClaim, Format, HostId, RequestId, Role};

use super::*;
use crate::connection::Connection;
use crate::mailbox::Mail;
use crate::network::links::SmallSpell;
use crate::reactor::Owner;

const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);

impl Rig {
    fn say(&mut self, peer: NodeId, number: u64) {
        self.network.send_to_peer(peer, &PeerMessage::Epoch(number), Instant::now());
    }

    fn heard(&self) -> Vec<u64> {
        let number = |input: &Input| match input {
            Input::Peer(_, PeerMessage::Epoch(number)) => Some(*number),
            _ => None,
        };
        self.inputs.iter().filter_map(number).collect()
    }

    fn linked(&self) -> usize {
        self.count(|input| matches!(input, Input::PeerLinked(_)))
    }

    fn lost(&self) -> usize {
        self.count(|input| matches!(input, Input::PeerLost(_)))
    }

    /// Acts as node 2, and accepts a dial that is still open. Earlier dials may have timed out.
    fn answer(&mut self, listener: &Listener, serial: u64) -> Remote {
        let (linked, mut answered) = (self.linked(), Vec::new());
        until(|| {
            if let Ok((socket, _)) = listener.tcp.accept() {
                let mut remote = Remote::new(socket);
                remote.open(&Greeting::Peer(LinkId { run: 1, serial }));
                answered.push(remote);
            }
            self.turn().linked() > linked
        });
        answered.retain_mut(Remote::fill);
        let mut remote = answered.pop().unwrap();
        assert!(matches!(remote.opening(self), Hello::Peer { from: ONE, to: TWO, .. }));
        remote
    }
}

impl Remote {
    /// The next small message on a link, without its frame's number.
    fn hear(&mut self, rig: &mut Rig) -> PeerMessage {
        self.message::<(u8, PeerMessage)>(rig).1
    }
}

fn pair() -> [Rig; 2] {
    let (first, second) = (listener(), listener());
    let map = map_of(&[first.address(), second.address()]);
    [Rig::new(ONE, first, &map), Rig::new(TWO, second, &map)]
}

/// A pair whose link may break only if the test's thread is held up. The kernel takes a peer that
/// leaves its buffer full for a stall, and what was waiting on a broken link is lost.
struct WatchedPair {
    one: Rig,
    two: Rig,
    /// When the pair was made, and when each of its turns ended.
    turns: Vec<Instant>,
}

impl WatchedPair {
    /// Runs `story` on new pairs, until it gets to its end on one whose link has lasted.
    fn tell(story: impl Fn(&mut Self) -> Option<()>) {
        until(|| {
            let [one, two] = pair();
            story(&mut Self { one, two, turns: vec![Instant::now()] }).is_some()
        });
    }

    /// Takes turns until `is_done` holds of node 2. Returns `None` if the link broke, and panics if it
    /// broke though the turns had been following each other promptly.
    fn until(&mut self, mut is_done: impl FnMut(&mut Rig) -> bool) -> Option<()> {
        let is_break = |input: &Input| matches!(input, Input::LinkBroken(_) | Input::PeerLost(_));
        let mut has_broken = false;
        until(|| {
            has_broken = self.one.turn().count(is_break) + self.two.turn().count(is_break) > 0;
            self.turns.push(Instant::now());
            has_broken || is_done(&mut self.two)
        });
        // The kernel first probes a full buffer after 200 ms, and a few such pauses can add up to a
        // stall. It may also take a number of turns to make room in the buffer.
        let mut spans = self.turns.windows(self.turns.len().min(20));
        let was_held_up = spans.any(|it| it[it.len() - 1] - it[0] >= Duration::from_millis(190));
        assert!(was_held_up || !has_broken, "the link broke by itself");
        (!has_broken).then_some(())
    }
}

impl Rig {
    /// Node 2 calls from the address that the map has for it.
    fn greet_as_two(&mut self, run: u64, serial: u64) -> (Remote, Greeting) {
        let (link, claim) = (LinkId { run, serial }, self.network.links.map().claim(TWO));
        let claim = claim.unwrap_or_default();
        self.greet(Hello::Peer { cluster: CLUSTER, from: TWO, to: ONE, link, claim })
    }
}

#[test]
fn crossing_dials_settle_on_one_link_and_lose_nothing() {
    // Each schedule is an order for the first few turns of the two nodes.
    for schedule in 0..1 << 8 {
        let mut rigs = pair();
        rigs[0].say(TWO, 1);
        rigs[1].say(ONE, 2);
        let mut order = (0..8).map(|bit| schedule >> bit & 1).chain([0, 1].into_iter().cycle());
        until(|| {
            rigs[order.next().unwrap()].turn();
            rigs.iter().all(|rig| !rig.heard().is_empty())
        });
        for (rig, expected) in rigs.iter_mut().zip([2, 1]) {
            rig.turn().turn();
            let seen = (rig.heard(), rig.linked(), rig.lost());
            assert_eq!(seen, (vec![expected], 1, 0), "schedule {schedule:08b}");
        }
    }
}

#[test]
fn of_two_hellos_in_flight_the_lower_nodes_wins() {
    for (me, peer) in [(ONE, TWO), (TWO, ONE)] {
        let far = listener();
        let mut rig = Rig::new(me, listener(), &map_of(&[far.address(); 2]));
        // The rig takes no turn between saying its hello and being sent the peer's.
        let mut theirs = rig.connect();
        rig.say(peer, 1);
        until(|| rig.turn().network.links.has_said_hello(peer));
        let (link, claim) = (LinkId { run: 1, serial: 1 }, rig.network.links.map().claim(peer));
        let claim = claim.unwrap();
        theirs.open(&Hello::Peer { cluster: CLUSTER, from: peer, to: me, link, claim });

        let greeting: Greeting = theirs.opening(&mut rig);
        assert_eq!(greeting == Greeting::Refused(Rejection::Duplicate), me < peer);
        let mut winner = if me < peer { rig.answer(&far, 2) } else { theirs };
        assert_eq!(winner.hear(&mut rig), PeerMessage::Epoch(1));
    }
}

#[test]
fn a_peer_whose_build_is_too_old_for_the_cluster_gets_no_link_and_stops() {
    let (first, second) = (listener(), listener());
    let old_map = map_of(&[first.address(), second.address()]);
    let mut new_map = ClusterMap::clone(&old_map);
    new_map.formats.required = Format(Format::NEWEST.0 + 1);
    let (mut new, mut old) =
        (Rig::new(ONE, first, &new_map.into()), Rig::new(TWO, second, &old_map));

    until(|| {
        new.say(TWO, 1);
        old.turn();
        new.turn().lost() + new.linked() > 0
    });
    until(|| {
        old.say(ONE, 2);
        assert_eq!(new.turn().linked(), 0);
        old.network.flush(Instant::now());
        old.network.wait(Some(Instant::now()), false).unwrap();
        matches!(old.network.receive(|_, _| {}), Err(crate::NodeError::Outdated(_)))
    });
}

#[test]
fn a_peer_is_found_by_name_and_need_not_be_in_the_map() {
    let named = Listener::bind("localhost:0").unwrap();
    let (before, after) = (map_of(&[named.address()]), map_of(&[named.address(), ""]));
    let (mut one, mut two) = (Rig::new(ONE, named, &before), Rig::new(TWO, listener(), &after));
    until(|| {
        two.say(ONE, 5);
        two.turn();
        !one.turn().heard().is_empty()
    });
    one.say(TWO, 6);
    until(|| {
        one.turn();
        two.turn().heard() == [6]
    });
}

#[test]
fn a_dead_peer_is_reported_and_its_successor_hears_nothing_old() {
    let [mut one, mut two] = pair();
    one.say(TWO, 1);
    until(|| {
        one.turn();
        two.turn().heard() == [1]
    });
    let (address, map) = (two.address.clone(), two.network.links.map().clone());
    one.say(TWO, 2);
    drop(two);
    until(|| one.turn().lost() == 1);
    one.say(TWO, 3);
    until(|| one.turn().lost() == 2);

    let mut two = Rig::new(TWO, Listener::bind(&address).unwrap(), &map);
    one.say(TWO, 4);
    until(|| {
        one.turn();
        !two.turn().heard().is_empty()
    });
    assert_eq!((two.heard(), one.linked()), (vec![4], 2));
}

#[test]
fn a_newer_dial_replaces_the_link_and_a_belated_one_does_not() {
    let mut one = Rig::first(&[""]);
    let (mut old, _) = one.greet_as_two(1, 5);
    old.send(&(0_u8, PeerMessage::Epoch(1)));
    until(|| one.turn().heard() == [1]);
    assert_eq!(one.greet_as_two(1, 4).1, Greeting::Refused(Rejection::Duplicate));

    let (mut redialled, _) = one.greet_as_two(1, 6);
    old.expect_close(&mut one);
    let (mut restarted, _) = one.greet_as_two(2, 1);
    redialled.expect_close(&mut one);
    one.say(TWO, 9);
    assert_eq!(restarted.hear(&mut one), PeerMessage::Epoch(9));
    assert_eq!((one.linked(), one.lost()), (3, 0));
}

/// The core repeats a request only if it is told that its link broke.
#[test]
fn a_link_that_is_replaced_is_reported_as_broken() {
    let mut one = Rig::first(&[""]);
    let _links = [1, 2].map(|serial| one.greet_as_two(1, serial));
    until(|| one.turn().linked() == 2);
    assert!(matches!(one.inputs[..], [_, Input::LinkBroken(TWO), Input::PeerLinked(TWO)]));
}

#[test]
fn a_dial_for_another_cluster_or_node_is_refused() {
    let mut one = Rig::first(&[""]);
    let link = LinkId { run: 1, serial: 1 };
    for (cluster, from, to, rejection) in [
        (ClusterId(8), TWO, ONE, Rejection::OtherCluster(CLUSTER)),
        (CLUSTER, TWO, NodeId(3), Rejection::OtherNode(ONE)),
        (CLUSTER, ONE, ONE, Rejection::OtherNode(ONE)),
    ] {
        let claim = AddressClaim::default();
        let (mut remote, greeting) = one.greet(Hello::Peer { cluster, from, to, link, claim });
        assert_eq!(greeting, Greeting::Refused(rejection));
        remote.expect_close(&mut one);
    }
    assert!(one.inputs.is_empty());
}

#[test]
fn a_peers_new_address_is_saved_before_it_is_linked_to_and_its_old_one_never_is_again() {
    let (mut one, far) = (Rig::first(&["old:1"]), listener());
    let mut map = ClusterMap::clone(one.network.links.map());
    let old = map.claim(TWO).unwrap();
    let new = AddressClaim { generation: 1, address: far.address().into() };
    let hello = |run, claim: &AddressClaim| {
        let (link, claim) = (LinkId { run, serial: 1 }, claim.clone());
        Hello::Peer { cluster: CLUSTER, from: TWO, to: ONE, link, claim }
    };
    let (mut original, _) = one.greet(hello(1, &old));
    assert_eq!(one.greet(hello(2, &new)).1, Greeting::Refused(Rejection::SavingAddress));
    until(|| one.turn().count(|it| matches!(it, Input::Relocated(TWO, it) if *it == new)) == 1);

    map.accept(TWO, new.clone());
    one.network.set_map(map.clone().into());
    original.expect_close(&mut one);
    let superseded = Greeting::Refused(Rejection::Superseded(new.address.clone()));
    assert_eq!(one.greet(hello(1, &old)).1, superseded);
    one.say(TWO, 1);
    assert_eq!(one.greet(hello(2, &new)).1, Greeting::Refused(Rejection::SavingAddress));
    assert!(far.tcp.accept().is_err(), "the new address was dialled before it was saved");

    let saved = Input::Disk(DiskEvent::MapSaved(map.into()));
    one.network.reactor.mailbox.post(Mail::Input(saved));
    assert!(matches!(one.turn().greet(hello(2, &new)).1, Greeting::Peer(_)));
}

/// A duplicate of a descriptor shares its socket, just as a forked child's copy does.
#[test]
fn a_dropped_listener_frees_its_port_though_a_child_shares_its_socket() {
    let listener = listener();
    let (address, _inherited) = (listener.address().to_owned(), listener.tcp.try_clone().unwrap());
    drop(listener);
    Listener::bind(&address).unwrap();
}

#[test]
fn garbage_from_a_peer_ends_the_link() {
    let mut one = Rig::first(&[""]);
    let (mut two, _) = one.greet_as_two(1, 1);
    two.send(&(0_u8, [0xff_u8; 20]));
    two.expect_close(&mut one);
    assert!(matches!(one.inputs[..], [Input::PeerLinked(TWO), Input::LinkBroken(TWO)]));
}

/// A listener that, as with a wrong MTU, is reached by no packet of over 600 bytes.
fn listener_that_loses_large_packets() -> Listener {
    const LOSE_LARGE: [SockFilter; 4] = [
        SockFilter::new(0x80, 0, 0, 0),        // Load the packet's length.
        SockFilter::new(0x25, 0, 1, 600),      // If it is greater,
        SockFilter::new(0x06, 0, 0, 0),        // keep none of the packet,
        SockFilter::new(0x06, 0, 0, u32::MAX), // and otherwise all.
    ];
    let listener = listener();
    listener.tcp.attach_filter(&LOSE_LARGE).unwrap();
    listener
}

/// Sends a large message, and repeats it whenever the link breaks, as the core would. Returns how many
/// times it was sent before it arrived.
fn send_large(from: &mut Rig, to: &mut Rig, peer: NodeId) -> usize {
    let (host, term, clock, reply) =
        (HostId(1), Term(1), Timestamp(1), Reply::Answer(heavy_answer()));
    let large = PeerMessage::FromHost(FromHost { host, id: RequestId(1), term, clock, reply });
    let mut sent = 0;
    from.inputs.clear();
    until(|| {
        if sent <= from.count(|input| matches!(input, Input::LinkBroken(_) | Input::PeerLost(_))) {
            from.network.send_to_peer(peer, &large, Instant::now());
            sent += 1;
        }
        from.turn();
        to.turn().inputs.iter().any(|input| matches!(input, Input::Peer(_, it) if *it == large))
    });
    sent
}

#[test]
fn large_messages_pass_on_a_path_that_loses_large_packets() {
    let (one, two) = (listener(), listener_that_loses_large_packets());
    let map = map_of(&[one.address(), two.address()]);
    let (mut one, mut two) = (Rig::new(ONE, one, &map), Rig::new(TWO, two, &map));
    assert!(send_large(&mut one, &mut two, TWO) > 1, "no packet was lost");
}

/// A wakeup has time for one stall, but each link has to find out for itself.
#[test]
#[should_panic(expected = "the message met a stall on each link")]
fn known_issue_a_message_that_crosses_two_such_links_meets_one_stall_at_most() {
    const THREE: NodeId = NodeId(3);
    let (one, [two, three]) = (listener(), [(); 2].map(|()| listener_that_loses_large_packets()));
    let map = map_of(&[one.address(), two.address(), three.address()]);
    let [mut one, mut two, mut three] =
        [(ONE, one), (TWO, two), (THREE, three)].map(|(id, it)| Rig::new(id, it, &map));
    let sent = [send_large(&mut one, &mut two, TWO), send_large(&mut two, &mut three, THREE)];
    assert!(sent.contains(&1), "the message met a stall on each link");
}

#[test]
fn packets_stay_small_for_long_only_if_large_ones_keep_stalling_the_link() {
    let mut spell = SmallSpell::after(None, Instant::now());
    assert_eq!(spell.length.as_secs(), 2);
    // Each stall comes this many seconds after the last spell began.
    for (stall, length) in [(1, 2), (3, 8), (1, 8), (9, 32), (33, 60), (61, 60), (80, 2)] {
        let now = spell.until - spell.length + Duration::from_secs(stall);
        spell = SmallSpell::after(Some(spell), now);
        assert_eq!(spell.length.as_secs(), length);
    }
}

#[test]
fn a_tls_handshake_passes_on_a_path_that_loses_large_packets() {
    let folder = tempfile::tempdir().unwrap();
    let (node, expiry) = (folder.path().join("node"), SystemTime::now() + 10 * PATIENCE);
    let authority = Authority::create(&folder.path().join("authority")).unwrap();
    authority.issue(&node, Role::Node, expiry).unwrap();
    let identity = Identity::read(&node).unwrap();

    let far = listener_that_loses_large_packets();
    let dialled = TcpStream::connect(far.address()).unwrap();
    let mut accepted = None;
    until(|| {
        accepted = far.tcp.accept().ok();
        accepted.is_some()
    });
    let mut reactor = Reactor::new().unwrap();
    let registry = reactor.registry().unwrap();
    let ends = [(dialled.into(), identity.dial()), (accepted.unwrap().0, identity.accept())];
    let mut ends = ends.map(|(socket, session): (Socket, _)| {
        socket.set_nonblocking(true).unwrap();
        let mut end =
            Connection::new(socket, &registry, Owner::Peer(TWO), Interest::READABLE).unwrap();
        end.set_session(Some(session));
        end
    });
    ends[0].queue_opening(&Hello::Worker);
    until(|| {
        for (_, event) in
            reactor.wait(Some(Instant::now() + Duration::from_millis(1)), None, false).unwrap()
        {
            ends.iter_mut().for_each(|end| end.note(event));
        }
        ends[0].receive_opening::<Greeting>().unwrap();
        ends[1].receive_opening::<Hello>().unwrap().is_some()
    });
}

#[test]
fn a_partition_is_outlasted_by_redialling_and_nothing_is_sent_twice() {
    /// A packet filter that keeps no byte of any packet.
    const DROP_ALL: [SockFilter; 1] = [SockFilter::new(0x06, 0, 0, 0)];
    let two = listener();
    let mut one = Rig::first(&[two.address()]);
    one.say(TWO, 1);
    let mut old = one.answer(&two, 1);
    assert_eq!(old.hear(&mut one), PeerMessage::Epoch(1));

    old.socket.attach_filter(&DROP_ALL).unwrap();
    two.tcp.attach_filter(&DROP_ALL).unwrap();
    one.say(TWO, 2);
    let (cut, mut sent) = (Instant::now(), 2);
    until(|| {
        sent += 1;
        one.say(TWO, sent);
        one.turn();
        cut.elapsed() > Duration::from_secs(2)
    });

    // The old connection stays cut, so only a new one can get through.
    two.tcp.detach_filter().unwrap();
    one.say(TWO, u64::MAX);
    let mut new = one.answer(&two, 2);
    let mut last = 2;
    while last < u64::MAX {
        let PeerMessage::Epoch(number) = new.hear(&mut one) else { panic!("not what was sent") };
        assert!(number > last);
        last = number;
    }
    assert_eq!(one.lost(), 0);
}

/// The peer's machine takes the hello and then falls silent. The dial's own clock stands still, because
/// its wait for a greeting grows to many seconds.
#[test]
fn a_dial_that_is_accepted_and_never_greeted_ends_once_the_peers_machine_is_silent() {
    const DROP_ALL: [SockFilter; 1] = [SockFilter::new(0x06, 0, 0, 0)];
    let two = listener();
    let mut one = Rig::first(&[two.address()]);
    let (now, mut accepted) = (Instant::now(), Vec::new());
    one.network.send_to_peer(TWO, &PeerMessage::Epoch(1), now);
    let mut awaits_greeting = || {
        one.network.wait(Some(Instant::now() + Duration::from_millis(1)), false).unwrap();
        one.network.links.poll(now, &mut one.inputs);
        one.network.links.has_said_hello(TWO)
    };
    until(|| {
        accepted.extend(two.tcp.accept().map(|(socket, _)| socket));
        awaits_greeting() && !accepted.is_empty()
    });
    accepted[0].attach_filter(&DROP_ALL).unwrap();
    until(|| !awaits_greeting());
}

#[test]
fn a_peer_that_is_only_slow_keeps_its_link() {
    let two = listener();
    let mut one = Rig::first(&[two.address()]);
    one.say(TWO, 0);
    let mut link = one.answer(&two, 1);
    for number in 1..=100 {
        one.say(TWO, number);
        one.turn();
        std::thread::sleep(Duration::from_millis(15));
    }
    for number in 0..=100 {
        assert_eq!(link.hear(&mut one), PeerMessage::Epoch(number));
    }
    assert_eq!((one.linked(), one.lost()), (1, 0));
}

#[test]
fn a_peer_that_reads_nothing_for_seconds_keeps_its_link() {
    const COUNT: u64 = 2_000_000;
    let [mut one, mut two] = pair();
    one.say(TWO, 0);
    until(|| {
        one.turn();
        two.turn().heard() == [0]
    });
    (1..=COUNT).for_each(|number| one.say(TWO, number));
    let began = Instant::now();
    until(|| one.turn().linked() > 1 || began.elapsed() > Duration::from_secs(3));
    assert_eq!(one.count(|input| matches!(input, Input::LinkBroken(_))), 0);
    until(|| {
        one.turn();
        two.inputs.clear();
        two.turn().heard().last() == Some(&COUNT)
    });
}

#[test]
fn what_a_peer_cannot_take_is_dropped_whole() {
    let [mut one, mut two] = pair();
    one.say(TWO, 0);
    until(|| {
        one.turn();
        two.turn().heard() == [0]
    });
    let large = PeerMessage::Map(map_of(&[&"x".repeat(limits::FRAME_BYTES / 4)]));
    for _ in 0..20 {
        one.network.send_to_peer(TWO, &large, Instant::now());
    }
    until(|| {
        one.say(TWO, 1);
        one.turn();
        two.turn().heard().contains(&1)
    });
    let arrived = two.count(|input| matches!(input, Input::Peer(_, message) if *message == large));
    assert!(arrived <= 8, "{arrived} were kept");
    assert!(arrived == 8 || one.linked() > 1, "only {arrived} came over an unbroken link");
}

#[test]
fn large_answers_let_other_messages_pass_and_go_once_however_often_they_are_asked_for() {
    WatchedPair::tell(|pair| {
        pair.one.say(TWO, 0);
        pair.until(|two| two.heard() == [0])?;
        let reply = Reply::Answer(heavy_answer());
        for id in (0..100).chain(1..=100).map(RequestId) {
            let (host, term, clock, reply) = (HostId(1), Term(1), Timestamp(1), reply.clone());
            let answer = PeerMessage::FromHost(FromHost { host, id, term, clock, reply });
            pair.one.network.send_to_peer(TWO, &answer, Instant::now());
        }
        pair.one.say(TWO, 1);
        let mut arrived = Vec::new();
        pair.two.inputs.clear();
        pair.until(|two| {
            arrived.extend(two.inputs.drain(..).map(|input| match input {
                Input::Peer(_, PeerMessage::FromHost(answer)) => Some(answer.id.0),
                _ => None,
            }));
            arrived.len() > 101 || arrived.first().is_some_and(Option::is_some)
        })?;
        assert!(arrived.into_iter().eq([None].into_iter().chain((0..=100).map(Some))));
        Some(())
    });
}

#[test]
fn a_message_larger_than_any_frame_arrives_even_if_it_had_to_wait_for_the_link() {
    let huge = PeerMessage::Map(map_of(&[&"x".repeat(limits::FRAME_BYTES + 1)]));
    WatchedPair::tell(|pair| {
        pair.one.network.send_to_peer(TWO, &huge, Instant::now());
        pair.one.say(TWO, 1);
        pair.until(|two| two.count(|input| matches!(input, Input::Peer(..))) == 2)?;
        let last = pair.two.inputs.last();
        assert!(matches!(last, Some(Input::Peer(_, message)) if *message == huge));
        Some(())
    });
}

#[test]
fn a_lost_frame_breaks_the_link_and_the_peer_is_not_taken_for_dead() {
    let mut one = Rig::first(&[""]);
    let (mut two, _) = one.greet_as_two(1, 1);
    two.send(&(0_u8, PeerMessage::Epoch(1)));
    two.send(&(2_u8, PeerMessage::Epoch(3)));
    two.expect_close(&mut one);
    assert_eq!((one.heard(), one.lost()), (vec![1], 0));
}

#[test]
fn dialling_ends_when_the_traffic_does() {
    let gone = listener().address().to_owned();
    let mut one = Rig::first(&[&gone]);
    one.say(TWO, 1);
    until(|| one.turn().network.next_timer().is_none());
}

#[test]
fn a_dial_that_ends_while_it_waits_for_a_greeting_reports_its_messages_as_lost() {
    // The kernel accepts for a peer that is paused, and no greeting comes.
    let paused = listener();
    let mut one = Rig::first(&[paused.address()]);
    one.say(TWO, 1);
    until(|| {
        one.turn();
        one.network.next_timer().is_none()
    });
    assert!(matches!(one.inputs[..], [Input::LinkBroken(TWO)]), "{:?}", one.inputs);
}

#[test]
fn a_peer_that_is_expected_is_dialled_with_nothing_to_send() {
    let listener = listener();
    let mut rig = Rig::first(&[listener.address()]);
    rig.network.expect_peer(TWO);
    rig.answer(&listener, 1);
}

#[test]
fn among_many_dials_each_is_repeated_a_tenth_as_often() {
    let listener = listener();
    // The other peers have no address, so their dials never end.
    let mut rig = Rig::first(&[&[listener.address()][..], &[""; 159]].concat());
    (3..162).for_each(|peer| rig.say(NodeId(peer), 1));
    let (began, mut dials) = (Instant::now(), 0);
    until(|| {
        rig.say(TWO, 1);
        rig.turn();
        dials += usize::from(listener.tcp.accept().is_ok());
        dials == 2
    });
    assert!(began.elapsed() >= Duration::from_millis(500));
}

/// Node 1 of 1,000, which has no route to any peer. Its dials `began` at one time, and were `tried` at another.
fn cut_off_from_a_thousand(began: Instant, tried: Instant) -> Rig {
    let mut rig = Rig::first(&["255.255.255.255:1"; 999]);
    (2..=1000).for_each(|it| rig.network.send_to_peer(NodeId(it), &PeerMessage::Epoch(1), began));
    poll_while_sending_to_all(&mut rig, 2, tried);
    assert!(rig.network.links.tries().eq([1; 999]));
    rig
}

fn poll_while_sending_to_all(rig: &mut Rig, first: u32, now: Instant) {
    let links = &mut rig.network.links;
    (first..=1000).for_each(|peer| links.send(NodeId(peer), &PeerMessage::Epoch(1), now));
    links.poll(now, &mut rig.inputs);
}

#[test]
fn of_a_thousand_dials_one_is_repeated_every_tenth_of_a_second() {
    let began = Instant::now() + 10 * PATIENCE;
    let mut rig = cut_off_from_a_thousand(began, began);
    for tenths in 1..=20 {
        let now = began + Duration::from_millis(100) * tenths;
        assert!(rig.network.links.next_timer(now).is_some_and(|at| at <= now), "it sleeps on");
        poll_while_sending_to_all(&mut rig, 2, now);
    }
    // None is repeated in its first 300 ms.
    assert_eq!(rig.network.links.tries().sum::<usize>(), 999 + 18);
}

/// The last peer is dialled just before the network is mended, so its dial is not overdue yet.
#[test]
fn a_dial_that_began_just_before_the_first_link_is_hurried_too() {
    // No dial falls due by itself, however slow this machine is.
    let (early, late) = (Instant::now() - Duration::from_secs(1), Instant::now() + 10 * PATIENCE);
    let mut rig = Rig::first(&["255.255.255.255:1"; 999]);
    let links = &mut rig.network.links;
    (2..1000).for_each(|it| links.send(NodeId(it), &PeerMessage::Epoch(1), early));
    poll_while_sending_to_all(&mut rig, 2, late);
    assert!(rig.network.links.tries().eq([1; 999]));
    let (_link, greeting) = rig.greet_as_two(1, 1);
    assert!(matches!(greeting, Greeting::Peer(_)));
    poll_while_sending_to_all(&mut rig, 3, late + Duration::from_millis(600));
    let waiting = rig.network.links.tries().filter(|&tries| tries < 2).count();
    assert_eq!(waiting, 0, "a link may come back only after seconds");
}

/// The node's parked calls have a second to wake once the network is mended.
#[test]
fn each_of_a_thousand_dials_is_repeated_within_a_second_of_the_first_link() {
    // No dial falls due by itself, however slow this machine is.
    let now = Instant::now();
    let mut rig = cut_off_from_a_thousand(now - Duration::from_secs(1), now + 10 * PATIENCE);
    let (_link, greeting) = rig.greet_as_two(1, 1);
    assert!(matches!(greeting, Greeting::Peer(_)));
    poll_while_sending_to_all(&mut rig, 3, Instant::now() + Duration::from_millis(600));
    let waiting = rig.network.links.tries().filter(|&tries| tries < 2).count();
    assert_eq!(waiting, 0, "some links may come back only after seconds");
}
