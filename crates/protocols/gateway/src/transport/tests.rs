//! A transport on its own, and the replies of one host's replicas.

use tessel_wire::host::Proposal;
use tessel_wire::{Part, SessionId, Value, VarId, Write, limits};

use super::*;

const HOST: HostId = HostId(1);
const HOME: NodeId = NodeId(1);
const OTHER: NodeId = NodeId(2);

fn transport() -> Transport {
    let map = ClusterMap { hosts: [(HOST, vec![HOME, OTHER])].into(), ..ClusterMap::default() };
    Transport::new(NodeId(9), map.into(), 0)
}

fn hear(transport: &mut Transport, from: NodeId, term: u64, id: RequestId, reply: Reply) {
    let message = FromHost { host: HOST, id, term: Term(term), clock: Timestamp(1), reply };
    transport.handle(from, message, Time(0));
}

/// Where each request that has left since the last call went, and its id.
fn sent(transport: &mut Transport) -> Vec<(NodeId, RequestId)> {
    let request = |Outgoing { to, message, .. }| match message {
        PeerMessage::ToHost(message) => Some((to, message.id)),
        _ => None,
    };
    transport.out.drain(..).filter_map(request).collect()
}

#[test]
fn a_watch_that_a_deposed_leader_answers_is_still_set_at_the_next() {
    let mut transport = transport();
    let id = transport.ask(HOST, Request::Watch(Vec::new()), Purpose::Watch, Time(0));
    hear(&mut transport, OTHER, 3, RequestId::default(), Reply::Serving);
    hear(&mut transport, HOME, 2, id, Reply::Versions(Vec::new()));
    assert_eq!(sent(&mut transport), [(HOME, id), (OTHER, id)]);

    // The link to the new leader loses it, so it is sent again only if it is still unanswered.
    transport.handle_broken_link(OTHER, false, Time(0));
    hear(&mut transport, OTHER, 3, RequestId::default(), Reply::Serving);
    assert_eq!(sent(&mut transport), [(OTHER, id)]);
}

#[test]
fn a_request_that_its_link_had_no_room_for_is_sent_again_after_a_pause() {
    let mut transport = transport();
    let id = transport.ask(HOST, Request::Watch(Vec::new()), Purpose::Watch, Time(0));
    hear(&mut transport, HOME, 2, id, Reply::Serving);
    assert_eq!(sent(&mut transport), [(HOME, id)]);
    transport.poll(&mut Detector::default(), Time(0) + timing::SWEEP_INTERVAL);
    assert_eq!(sent(&mut transport), [(HOME, id)]);
}

#[test]
fn large_commits_that_a_broken_link_lost_do_not_hold_back_later_ones() {
    let mut transport = transport();
    let commit = |transport: &mut Transport| {
        let value = Value::from(&vec![0; limits::VALUE_BYTES][..]);
        let writes = vec![Write::Set(VarId::root(HOST).head(), value); 8];
        let id = TxId::new(Timestamp(1), SessionId(1), [HOST]);
        let part = Part { writes, ..Part::default() };
        let (priority, hosts, members) = (Priority::default(), vec![HOST], Vec::new());
        let request = Request::Commit(Proposal { id, priority, hosts, part, members }.into());
        transport.ask(HOST, request, Purpose::Vote(id), Time(0))
    };
    let ids = [(); 3].map(|()| commit(&mut transport));
    assert_eq!(sent(&mut transport), [(HOME, ids[0]), (HOME, ids[1])]);

    // Their calls give up, so no reply will ever name them.
    ids[..2].iter().for_each(|&id| transport.cancel(id));
    transport.handle_broken_link(HOME, false, Time(0));
    hear(&mut transport, HOME, 2, RequestId::default(), Reply::Serving);
    assert_eq!(sent(&mut transport), [(HOME, ids[2])]);
}

/// After an override, a host may go through the same terms again.
#[test]
fn a_leader_that_is_found_after_a_long_search_counts_as_new_whatever_its_term() {
    let (mut transport, mut detector) = (transport(), Detector::new(NodeId(9)));
    hear(&mut transport, HOME, 2, RequestId::default(), Reply::Serving);
    transport.handle_broken_link(HOME, true, Time(0));
    transport.sound_out(HOST, Time(0));
    transport.poll(&mut detector, Time(0));
    let (id, term, clock, reply) = (RequestId::default(), Term(2), Timestamp(1), Reply::Serving);
    let later = Time(0) + 2 * timing::LOST_AFTER;
    transport.handle(OTHER, FromHost { host: HOST, id, term, clock, reply }, later);
    assert!(matches!(transport.next_event(), Some(Event::NewTerm(HOST))));
}

/// The detector of a node among 1,000, which has heard from the nodes up to this one at time 1.
fn having_heard(last: u32) -> Detector {
    use tessel_wire::peer::{Echo, Timing};

    let mut detector = Detector::new(NodeId(999));
    detector.set_patient(true, 1000);
    for peer in (1..=last).map(NodeId) {
        detector.stamp(peer, Time(0));
        let echo = Some(Echo { sent_us: 0, held_us: 0 });
        let pong = Timing { sent_us: None, echo, is_ping: false, is_contended: false };
        detector.handle(peer, pong, Time(1));
    }
    detector
}

/// Polls for most of a second, in which no replica answers a request that has this `purpose`.
fn wait_in_vain(transport: &mut Transport, detector: &mut Detector, purpose: Purpose) {
    transport.ask(HOST, Request::Watch(Vec::new()), purpose, Time(2));
    (1..90).for_each(|sweep| transport.poll(detector, Time(2) + timing::SWEEP_INTERVAL * sweep));
}

#[test]
fn the_first_request_to_a_node_that_has_been_heard_from_is_awaited_patiently() {
    for (last_heard, is_pinged) in [(0, true), (HOME.0, false)] {
        let (mut transport, mut detector) = (transport(), having_heard(last_heard));
        wait_in_vain(&mut transport, &mut detector, Purpose::Introduction(HOST));
        assert_eq!(detector.take_due().contains(&HOME), is_pinged);
    }
}

#[test]
fn a_node_that_is_in_touch_tells_waiting_workers_of_a_lost_host_only_for_a_wakeups_sake() {
    let (ordinary, urgent) = (Purpose::Introduction(HOST), Purpose::Watch);
    for (peers, purpose, is_told) in
        [(16, ordinary, true), (17, ordinary, false), (17, urgent, true)]
    {
        let (mut transport, mut detector) = (transport(), having_heard(peers));
        transport.handle_broken_link(HOME, true, Time(2));
        transport.route(HOST).leader = None;
        wait_in_vain(&mut transport, &mut detector, purpose);
        let (mut check, conn) = (CutOffCheck::default(), tessel_base::ConnId(1));
        let hints = [0, 1].map(|second| {
            let (waiting, now) = ([(conn, (RequestId(1), 0))], Time(second * 1_000_000));
            check.hints(|_| std::iter::empty(), waiting.into_iter(), &transport, now)
        });
        assert!(matches!(transport.out_of_reach(), [(HOST, _)]));
        assert_eq!(hints.concat() == [(HOST, conn)], is_told, "{peers} peers");
    }
}
