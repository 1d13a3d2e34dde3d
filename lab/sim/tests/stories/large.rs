//! The largest legal values and transactions, on links of limited speed.

use tessel_base::{Pace, Rule, Time};
use tessel_sim::Hardware;
use tessel_sim::rules;
use tessel_wire::replica::{Body, Message};
use tessel_wire::{Term, limits, preload};

use super::*;

/// Three nodes, each with a worker, on links of this speed.
fn tell_at(mbit_per_second: u64, story: impl Fn(&mut World) -> Verdict) {
    let (mbit_per_second, pace) = (Some(mbit_per_second), Pace(ms(250)));
    let mut world = World::new(Hardware { mbit_per_second, pace, ..Hardware::plain(3, 3) }, 1);
    world.run_for(ms(1000));
    let verdict = story(&mut world).and_then(|()| world.judge(Fences::MustGo));
    verdict.unwrap_or_else(|violation| panic!("{:.2000}", violation.to_string()));
}

/// Writes the `nth` eight variables beside `first`, with values of the largest size and one that
/// brings the transaction to just under its limit.
pub fn largest(first: Key, nth: u64) -> Vec<Step> {
    let size = |place| limits::VALUE_BYTES - if place == 8 { 1000 } else { 0 };
    (1..=8).map(|place| Fill(first.var.at(8 * nth + place), size(place))).collect()
}

/// A wakeup takes under a second beside a large commit, whether its values are preloaded or its entry travels whole, as
/// one of short values does. In the second case it takes longer without `rule`.
#[track_caller]
fn wakeup_needs(rule: Rule, delay: impl Fn() -> Duration) {
    let whole = || rules::LargeValuesArePreloaded.broken_in(&delay);
    let delays = [delay(), whole()];
    assert!(delays.iter().all(|&it| it < ms(1000)), "{delays:?}");
    let without = rule.broken_in(whole);
    assert!(without > ms(1000), "{without:?}");
}

fn terms(world: &World) -> Vec<Term> {
    let replicas = world.nodes().into_iter().flat_map(|id| world.node(id).unwrap().status().copies);
    replicas.map(|hosted| hosted.replica.term).collect()
}

#[track_caller]
fn assert_done(world: &World, call: usize) {
    let end = the_call(world, call).end;
    assert!(matches!(end, Some((_, End::Done))), "{end:?}");
}

/// No lead moves and no other call runs, so a host has no reason to refuse a commit.
#[test]
fn the_largest_value_is_stored_on_each_host_of_a_new_cluster_at_the_first_attempt() {
    for seed in 0..4 {
        let mut world = World::ready(5, 1, seed).unwrap();
        for host in (1..=5).map(HostId) {
            let fill = Fill(VarId::root(host).at(0), limits::VALUE_BYTES);
            let call = world.complete(0, [fill]).unwrap();
            assert_done(&world, call);
            assert_eq!(the_call(&world, call).attempts.len(), 1, "seed {seed}, {host:?}");
        }
    }
}

#[test]
fn the_largest_transaction_crosses_a_slow_link_with_no_election() {
    // The host's own worker, another node's, and a transaction that has two hosts.
    for (worker, also) in [(0, A), (1, A), (2, B)] {
        tell_at(50, |world| {
            let before = terms(world);
            let large = world.call(worker, [largest(A, 0), vec![Set(also)]].concat());
            world.run_for(ms(500));
            let small = world.complete(0, [Set(C)])?;
            assert!(the_call(world, small).ended() < the_call(world, large).ended());
            world.settle()?;
            assert_done(world, large);
            assert_eq!(terms(world), before);
            Ok(())
        });
    }
}

#[test]
fn the_largest_transactions_may_all_be_decided_at_once() {
    tell_at(10_000, |world| {
        world.hold(|packet| {
            let request = packet.request();
            matches!(request, Some(Request::Decide(..) | Request::QueryAndFence(_)))
        });
        // Their writes come to more than a frame holds.
        for nth in 0..5 {
            let call = world.complete(2, [largest(A, nth), vec![Set(B.var.at(nth))]].concat())?;
            assert_done(world, call);
        }
        world.release();
        world.run_for(ms(10));
        world.complete(2, [Append(A)]).map(|call| assert_done(world, call))
    });
}

#[test]
fn a_wakeup_does_not_wait_behind_the_large_commits_of_many_gateways() {
    let (mbit_per_second, flag) = (Some(200), A.var.at(100));
    let mut world = World::new(Hardware { mbit_per_second, ..Hardware::plain(6, 6) }, 1);
    world.run_for(ms(1000));
    let parked = world.call(0, [AwaitChange(flag)]);
    world.run_for(ms(100));
    // The decision is logged only once the large commits have reached the host.
    world.hold(|it| matches!(it.request(), Some(Request::Decide(..) | Request::QueryAndFence(_))));
    (1..6).for_each(|worker| _ = world.call(worker, largest(A, worker as u64)));
    world.run_for(ms(250));
    let writer = world.complete(1, [Set(flag), Set(B)]).unwrap();
    world.run_for(ms(150));
    world.release();
    world.run_for(ms(4000));
    let took = the_call(&world, parked).ended() - the_call(&world, writer).ended();
    assert!(took < ms(1000), "{took:?}");
}

/// A small commit across hosts has returned, and its decision reaches a host just after a large
/// commit. The parked call's node then dies, and the host must log its new node as a subscriber.
#[test]
fn a_wakeup_does_not_wait_for_a_large_commit_to_cross_a_slow_link() {
    let delay_of_wakeup = |mbit_per_second| {
        let (mbit_per_second, flag) = (Some(mbit_per_second), A.var.at(100));
        let mut world = World::new(Hardware { mbit_per_second, ..Hardware::plain(5, 5) }, 1);
        world.run_for(ms(1000));
        world.complete(0, [Set(A)]).unwrap();
        let parked = world.call(2, [AwaitChange(flag)]);
        world.run_for(ms(100));
        world.hold(|it| {
            matches!(it.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
        });
        let writer = world.complete(4, [Set(flag), Set(B)]).unwrap();
        world.call(0, largest(A, 0));
        world.run_for(ms(20));
        world.inflict(Fault::Kill(NodeId(3)));
        world.release();
        world.run_for(ms(20_000));
        the_call(&world, parked).attempts[1].began - the_call(&world, writer).ended()
    };
    let took = delay_of_wakeup(1000).max(delay_of_wakeup(10));
    assert!(took < ms(1000), "the wakeup took {took:?}");
}

/// One follower has missed a large commit. The leader dies just after a small one, before its news
/// has left, and the next leader serves only once that follower has its whole log.
#[test]
#[should_panic(expected = "the wakeup waited for the large commit")]
fn known_issue_a_wakeup_after_a_failover_does_not_wait_for_a_large_commit() {
    let delay_of_wakeup = |mbit_per_second| {
        let (mbit_per_second, flag) = (Some(mbit_per_second), A.var.at(100));
        let mut world = World::new(Hardware { mbit_per_second, ..Hardware::plain(5, 5) }, 1);
        world.run_for(ms(1000));
        let parked = world.call(3, [AwaitChange(flag)]);
        world.run_for(ms(100));
        world.inflict(Fault::Cut(vec![ONE], vec![NodeId(3)]));
        world.complete(0, largest(A, 0)).unwrap();
        world.hold(|it| it.from == ONE && it.to == NodeId(4));
        let writer = world.complete(1, [Set(flag)]).unwrap();
        world.inflict(Fault::Kill(ONE));
        world.run_for(ms(20_000));
        the_call(&world, parked).attempts[1].began - the_call(&world, writer).ended()
    };
    assert!(delay_of_wakeup(1000) < ms(1000));
    let took = delay_of_wakeup(10);
    assert!(took < ms(1000), "the wakeup waited for the large commit, for {took:?}");
}

/// The link takes over a second to carry the decision, which logs the commit's writes again.
#[test]
fn decisions_go_ahead() {
    let delay_of_wakeup = || {
        let (mbit_per_second, flag) = (Some(50), A.var.at(1));
        let mut world = World::new(Hardware { mbit_per_second, ..Hardware::plain(3, 3) }, 1);
        world.run_for(ms(1000));
        let parked = world.call(2, [AwaitChange(flag)]);
        world.run_for(ms(100));
        let writer = world.complete(0, [largest(A, 0), vec![Set(B)]].concat()).unwrap();
        world.run_for(ms(4000));
        the_call(&world, parked).attempts[1].began - the_call(&world, writer).ended()
    };
    wakeup_needs(rules::DecisionsGoAhead, delay_of_wakeup);
}

/// A small commit across hosts is decided just behind a large entry, and only then is its key watched.
/// That is usual for a consumer, whose watch is set some time after it parks.
#[test]
fn new_watches_hear_of_decisions() {
    let delay_of_wakeup = |is_consumer| {
        let (mbit_per_second, flag) = (Some(50), A.var.at(100));
        let mut world = World::new(Hardware { mbit_per_second, ..Hardware::plain(3, 3) }, 1);
        world.run_for(ms(1000));
        let bag = Items::Bag(world.create(0, [Create(HostId(1), Shape::Bag)]).unwrap()[0]);
        let (wait, write) =
            if is_consumer { (Pop(bag), Put(bag)) } else { (AwaitChange(flag), Set(flag)) };
        world.hold(|it| {
            matches!(
                it.request(),
                Some(Request::Watch(_) | Request::Decide(..) | Request::QueryAndFence(_))
            )
        });
        let parked = world.call(2, [wait]);
        world.run_for(ms(50));
        let writer = world.complete(1, [write, Set(B)]).unwrap();
        world.call(0, largest(A, 0));
        world.run_for(ms(20));
        let is_watch = |it: &mut Packet| matches!(it.request(), Some(Request::Watch(_)));
        let watches = Vec::from_iter(world.held().extract_if(.., is_watch));
        world.release();
        world.run_for(ms(20));
        watches.into_iter().for_each(|watch| world.pass(watch));
        world.run_for(ms(6000));
        the_call(&world, parked).attempts[1].began - the_call(&world, writer).ended()
    };
    for is_consumer in [false, true] {
        wakeup_needs(rules::NewWatchesHearOfDecisions, || delay_of_wakeup(is_consumer));
    }
}

/// A call reads a change whose decision waits behind a large entry, and parks. The news of that change does
/// not wake it, and does not hide the next one.
#[test]
fn a_late_watcher_that_has_read_the_change_sleeps_until_the_next() {
    tell_at(50, |world| {
        let flag = A.var.at(100);
        world.hold(|it| {
            matches!(it.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
        });
        world.complete(1, [Set(flag), Set(B)])?;
        let large = world.call(0, largest(A, 0));
        world.run_for(ms(20));
        world.release();
        world.run_for(ms(20));
        let parked = world.call(2, [AwaitChange(flag)]);
        world.run_for(ms(200));
        assert!(the_call(world, large).end.is_none());
        assert!(world.node(NodeId(1)).unwrap().status().copies.iter().any(|it| {
            it.host == flag.host() && it.leader.as_ref().is_some_and(|leader| leader.watches == 1)
        }));
        world.run_for(ms(4000));
        assert_eq!(the_call(world, parked).attempts.len(), 1);
        world.complete(1, [Set(flag)])?;
        world.run_for(ms(1000));
        assert_done(world, parked);
        Ok(())
    });
}

/// A small commit's decision reaches a host just before a large commit, while the log's next entry is
/// still open.
#[test]
fn large_parts_start_an_entry() {
    let delay_of_wakeup = || {
        let (mbit_per_second, flag) = (Some(50), A.var.at(100));
        let mut world = World::new(Hardware { mbit_per_second, ..Hardware::plain(3, 3) }, 1);
        world.run_for(ms(1000));
        world.complete(0, [Set(A)]).unwrap();
        let parked = world.call(2, [AwaitChange(flag)]);
        world.run_for(ms(100));
        world.hold(|it| {
            matches!(it.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
        });
        let writer = world.complete(1, [Set(flag), Set(B)]).unwrap();
        // Two entries that are not yet durable keep the third open.
        for node in world.nodes() {
            world.inflict(Fault::StallDisk(node, ms(120)));
        }
        for nth in [101, 102] {
            world.call(0, [Set(A.var.at(nth))]);
            world.run_for(ms(10));
        }
        world.release();
        world.run_for(ms(5));
        world.call(0, largest(A, 0));
        world.run_for(ms(4000));
        the_call(&world, parked).attempts[1].began - the_call(&world, writer).ended()
    };
    wakeup_needs(rules::LargePartsStartAnEntry, delay_of_wakeup);
}

/// A watch arrives when its key's change is not yet durable, and has a large entry behind it,
/// which changes the key again.
#[test]
fn a_new_watch_waits_only_for_its_keys_first_change() {
    let delay_of_wakeup = || {
        let (mbit_per_second, flag) = (Some(50), A.var.at(1));
        let mut world = World::new(Hardware { mbit_per_second, ..Hardware::plain(3, 3) }, 1);
        world.run_for(ms(1000));
        // A session's first commit would wait for its enrolment to be logged.
        world.complete(0, [Set(A)]).unwrap();
        world.hold(|packet| matches!(packet.request(), Some(Request::Watch(_))));
        let parked = world.call(2, [AwaitChange(flag)]);
        world.run_for(ms(50));
        [ONE, NodeId(2)]
            .into_iter()
            .for_each(|node| world.inflict(Fault::StallDisk(node, ms(100))));
        let writer = world.call(0, [Set(flag)]);
        world.run_for(ms(10));
        world.call(0, largest(A, 0));
        world.run_for(ms(50));
        world.release();
        world.run_for(ms(4000));
        the_call(&world, parked).attempts[1].began - the_call(&world, writer).ended()
    };
    wakeup_needs(rules::DurableVersionsGoAhead, delay_of_wakeup);
}

/// A follower comes back without a large entry. An empty append reaches it just before that does.
#[test]
fn probe_is_sent_once() {
    fn body(packet: &Packet) -> Option<&Body> {
        let PeerMessage::Replica(HostId(1), Message::Linked { body, .. }) = &packet.message else {
            return None;
        };
        [packet.from, packet.to].contains(&NodeId(2)).then_some(body)
    }
    fn is_large(packet: &Packet) -> bool {
        let Some(Body::Append { entries, .. }) = body(packet) else { return false };
        entries.iter().any(|entry| entry.data.len() > limits::VALUE_BYTES)
    }
    let copies_resent = || {
        let mut world = World::ready(3, 3, 1).unwrap();
        world.run_for(ms(500));
        world.inflict(Fault::Kill(NodeId(2)));
        world.complete(0, largest(A, 0)).unwrap();
        world.hold(|it| is_large(it) || matches!(body(it), Some(Body::Appended { .. })));
        world.inflict(Fault::Restart(NodeId(2), Comeback::Intact));
        while !world.held().iter().any(is_large) {
            // The leader has yet to find where the follower's log ends.
            std::mem::take(world.held()).into_iter().for_each(|packet| world.pass(packet));
            world.step(Time::NEVER);
        }
        while world.held().iter().all(is_large) {
            world.step(Time::NEVER);
        }
        world.release();
        world.hold(is_large);
        world.run_for(ms(500));
        world.held().len()
    };
    assert_eq!(copies_resent(), 0);
    assert!(rules::ProbeIsSentOnce.broken_in(copies_resent) > 0);
}

fn term_if_large(packet: &Packet) -> Option<Term> {
    let PeerMessage::Replica(_, Message::Linked { term, body, .. }) = &packet.message else {
        return None;
    };
    let Body::Append { entries, .. } = body else {
        let Body::Preload(preload::Message::Append { entries, .. }) = body else { return None };
        let len = |run: &preload::Run| match run {
            preload::Run::Literal(bytes) => bytes.len(),
            preload::Run::InSlice(_, range) => range.len(),
        };
        let mut sizes = entries.iter().map(|(_, runs)| runs.iter().map(len).sum::<usize>());
        return sizes.any(|size| size > limits::VALUE_BYTES).then_some(*term);
    };
    entries.iter().any(|entry| entry.data.len() > limits::VALUE_BYTES).then_some(*term)
}

/// The machines are so slow that a node stands still for 1.5 s over each large entry: either the
/// leader as it sends the entry, or the followers as they take it in.
#[test]
fn elections_wait_for_large_entries() {
    let commits = |is_leader_slow: bool| {
        let mut world = World::ready(3, 3, 1).unwrap();
        world.run_for(ms(500));
        world.hold(|packet| term_if_large(packet).is_some());
        let call = world.call(2, [Fill(A, limits::VALUE_BYTES), Fill(A.var.at(1), 1000)]);
        let (limit, mut stalled_in) = (world.now() + ms(30_000), Term(0));
        while the_call(&world, call).end.is_none() && world.step(limit) {
            let Some(packet) = world.held().pop() else { continue };
            let term = term_if_large(&packet).unwrap();
            if std::mem::replace(&mut stalled_in, term) != term {
                let mut slow = world.nodes();
                slow.retain(|&node| (node == packet.from) == is_leader_slow);
                slow.iter().for_each(|&node| world.inflict(Fault::Pause(node)));
                world.run_for(ms(1500));
                slow.iter().for_each(|&node| world.inflict(Fault::Resume(node)));
                world.run_for(ms(20));
            }
            world.pass(packet);
        }
        matches!(the_call(&world, call).end, Some((_, End::Done)))
    };
    for is_leader_slow in [true, false] {
        assert!(commits(is_leader_slow));
        assert!(!rules::ElectionsWaitForLargeEntries.broken_in(|| commits(is_leader_slow)));
    }
}

/// A leader stands still for 1.5 s over one commit's entry, as it may if the entry has many keys.
/// Other entries are nearly as large, and cost it nothing.
#[test]
fn a_slow_entry_commits_beside_quick_ones_of_its_size() {
    let commits = |quick_bytes: usize, seed: u64| {
        let mut world = World::ready(3, 3, seed).unwrap();
        world.run_for(ms(500));
        for worker in 0..3 {
            let steps = [Fill(A.var.at(10 + worker as u64), quick_bytes), Sleep(ms(20))];
            world.repeat(worker, steps, ms(25_000));
        }
        world.hold(|packet| term_if_large(packet).is_some());
        let call = world.call(2, [Fill(A, limits::VALUE_BYTES), Fill(A.var.at(1), 1000)]);
        let (limit, mut stalled_in) = (world.now() + ms(25_000), Term(0));
        while the_call(&world, call).end.is_none() && world.step(limit) {
            let Some(packet) = world.held().pop() else { continue };
            let term = term_if_large(&packet).unwrap();
            if std::mem::replace(&mut stalled_in, term) != term {
                world.inflict(Fault::Pause(packet.from));
                world.run_for(ms(1500));
                world.inflict(Fault::Resume(packet.from));
                world.run_for(ms(20));
            }
            world.pass(packet);
        }
        matches!(the_call(&world, call).end, Some((_, End::Done)))
    };
    assert!((0..3).all(|seed| commits(limits::VALUE_BYTES / 4, seed)));
    let all_commit = (0..3).all(|seed| commits(limits::VALUE_BYTES * 15 / 16, seed));
    assert!(all_commit, "the slow entry went on deposing leaders");
}

/// Each leader in turn is paused with a large entry on its way, which the next leader commits.
/// The next pause comes `rest` after the last has ended.
fn pause_each_leader(rest: Duration) {
    let mut world = World::ready(3, 3, 1).unwrap();
    world.run_for(ms(500));
    for failover in 1..=7 {
        let leader = world.leader(A.host()).unwrap();
        let worker = leader.0 as usize % 3;
        world.hold(move |packet| packet.from == leader && term_if_large(packet).is_some());
        let call = world.call(worker, [Fill(A, limits::VALUE_BYTES), Fill(A.var.at(1), 1000)]);
        world.run_for(ms(50));
        assert!(!world.held().is_empty());
        world.inflict(Fault::Pause(leader));
        world.run_for(ms(1000));
        assert!(the_call(&world, call).end.is_some(), "failover {failover} took over a second");
        world.release();
        world.inflict(Fault::Resume(leader));
        world.run_for(rest);
    }
}

#[test]
fn failovers_stay_quick_while_large_entries_get_through() {
    [8000, 3000, 2000, 1500].map(ms).into_iter().for_each(pause_each_leader);
}

/// To the replicas, this looks just like one slow entry that deposes each leader.
#[test]
#[should_panic(expected = "took over a second")]
fn known_issue_failovers_stay_quick_though_each_new_leader_is_paused_at_once() {
    pause_each_leader(ms(300));
}

/// The restarted node takes hundreds of turns over its log, with no input between them.
#[test]
fn replaying_many_large_entries_is_not_taken_for_a_spin() {
    let hardware = Hardware { log_limit: 10_000, ..Hardware::plain(1, 1) };
    let mut world = World::ready_on(hardware, 1).unwrap();
    for size in 300_000..300_600 {
        world.complete(0, [Fill(A, size)]).unwrap();
    }
    world.inflict(Fault::Kill(ONE));
    world.inflict(Fault::Restart(ONE, Comeback::Intact));
    let call = world.complete(0, [Set(A)]).unwrap();
    assert_done(&world, call);
}

#[test]
fn wide_requests_that_arrive_together_are_served_in_turns_of_their_own() {
    const KEYS: u64 = 20_000;
    let mut world = World::ready(5, 5, 1).unwrap();
    let shape = Shape::Array { len: KEYS, fill: Content::Value(Default::default()) };
    let array = world.create(0, [Create(A.host(), shape)]).unwrap()[0];
    world.run_for(ms(500));
    let read = || [ReadMany((0..KEYS).map(|index| array.at(index)).collect())];
    world.hold(|it| matches!(it.request(), Some(Request::Query(_, it)) if it.asks().len() > 1));
    let calls = Vec::from_iter((1..5).map(|worker| world.call(worker, read())));
    world.run_for(ms(50));
    assert_eq!(world.held().len(), calls.len());
    world.inflict(Fault::Pause(ONE));
    world.release();
    world.run_for(ms(20));
    // The confirmations come one by one, and may rightly be answered together.
    world.hold(|it| matches!(it.request(), Some(Request::Query(..))));
    let messages = |world: &World| {
        let replicas = world.node(ONE).unwrap().status().copies;
        replicas.into_iter().find(|it| it.host == A.host()).unwrap().leader.unwrap().messages
    };
    let (mut before, limit) = (messages(&world), world.now() + ms(1000));
    world.inflict(Fault::Resume(ONE));
    while world.step(limit) {
        let handled = std::mem::replace(&mut before, messages(&world)).abs_diff(before);
        assert!(handled < calls.len() as u64, "one turn took {handled} requests and replies");
    }
    world.release();
    world.run_for(ms(1000));
    calls.into_iter().for_each(|call| assert_done(&world, call));
}

/// Reads that are cancelled cost their gateways nothing, so they can arrive faster than turns of the usual
/// length would serve them.
#[test]
fn only_so_many_requests_wait_for_a_later_turn() {
    for (keys, copies, excess) in [(20_000, 114, 10), (1, 90_000, 24_000)] {
        let mut world = World::ready(3, 3, 1).unwrap();
        let shape = Shape::Array { len: keys, fill: Content::Value(Default::default()) };
        let array = world.create(0, [Create(A.host(), shape)]).unwrap()[0];
        world.run_for(ms(500));
        world.hold(|it| matches!(it.request(), Some(Request::Query(..))));
        world.call(1, [ReadMany((0..keys).map(|index| array.at(index)).collect())]);
        world.run_for(ms(20));
        let read = world.held().remove(0);
        world.held().resize(copies, read);
        world.inflict(Fault::Pause(ONE));
        world.release();
        world.run_for(ms(20));
        let messages = |world: &World| {
            let replicas = world.node(ONE).unwrap().status().copies;
            replicas.into_iter().find(|it| it.host == A.host()).unwrap().leader.unwrap().messages
        };
        let (before, limit) = (messages(&world), world.now() + ms(1000));
        world.inflict(Fault::Resume(ONE));
        while messages(&world) == before && world.step(limit) {}
        // Each request is counted, and so is its reply.
        let served = (messages(&world) - before) / 2;
        assert!(served >= excess, "a turn served only {served} of {copies} requests");
    }
}

#[test]
fn a_commit_with_a_reference_may_take_longer_to_arrive_than_the_time_between_traces() {
    tell_at(50, |world| {
        let call = world.complete(1, [largest(A, 0), vec![Link(A, A.host())]].concat())?;
        assert_done(world, call);
        Ok(())
    });
}

#[test]
fn a_snapshot_of_the_largest_values_crosses_a_slow_link_with_no_election() {
    tell_at(50, |world| {
        for nth in 0..3 {
            world.complete(0, largest(A, nth))?;
        }
        world.inflict(Fault::Kill(NodeId(2)));
        world.run_for(ms(1000));
        let term = |world: &World| {
            let replicas = world.node(ONE).unwrap().status().copies;
            replicas.into_iter().find(|hosted| hosted.host == A.host()).unwrap().replica.term
        };
        let (before, began) = (term(world), world.now());
        world.inflict(Fault::Restart(NodeId(2), Comeback::Empty));
        world.settle()?;
        // The link needs 4 s for the snapshot, so little of it can have been sent twice.
        assert!((ms(4000)..ms(6000)).contains(&(world.now() - began)), "{:?}", world.now() - began);
        assert_eq!(term(world), before);
        Ok(())
    });
}

/// Every four seconds the call's machine is silent for a moment, as when a full link drops packets.
#[test]
fn the_oldest_call_commits_though_its_commit_takes_seconds_to_arrive() {
    let (mbit_per_second, pace) = (Some(10), Pace(ms(250)));
    let mut world = World::new(Hardware { mbit_per_second, pace, ..Hardware::plain(5, 5) }, 1);
    world.run_for(ms(1000));
    world.repeat(3, [Rewrite(A), Set(A), Sleep(ms(50))], ms(120_000));
    world.run_for(ms(100));
    let large = world.call(4, [&[Rewrite(A), Set(A)], &largest(A, 0)[..7]].concat());
    for _ in 0..25 {
        world.run_for(ms(3450));
        world.inflict(Fault::PauseWorker(4));
        world.inflict(Fault::Pause(NodeId(5)));
        world.run_for(ms(550));
        world.inflict(Fault::Resume(NodeId(5)));
        world.inflict(Fault::ResumeWorker(4));
    }
    let call = the_call(&world, large);
    assert!(call.attempts.len() <= 4, "the oldest call took {} attempts", call.attempts.len());
    assert_done(&world, large);
}

/// Every four seconds the link stands still for 450 ms. That is long enough for it to be replaced, so
/// the commit is lost on its way each time.
#[test]
#[should_panic(expected = "the oldest call starved")]
fn known_issue_the_oldest_call_commits_though_its_link_keeps_standing_still() {
    let (mbit_per_second, pace) = (Some(10), Pace(ms(250)));
    let mut world = World::new(Hardware { mbit_per_second, pace, ..Hardware::plain(5, 5) }, 1);
    world.run_for(ms(1000));
    world.repeat(3, [Rewrite(A), Set(A), Sleep(ms(50))], ms(120_000));
    world.run_for(ms(100));
    let large = world.call(4, [&[Rewrite(A), Set(A)], &largest(A, 0)[..7]].concat());
    for _ in 0..25 {
        world.run_for(ms(3550));
        world.hold(|packet| packet.from == NodeId(5) && packet.to == ONE);
        world.run_for(ms(450));
        world.release();
    }
    let call = the_call(&world, large);
    assert!(call.end.is_some(), "the oldest call starved, in {} attempts", call.attempts.len());
}

/// The commit needs six seconds to cross its node's link, which is cut for a moment more often than that.
#[test]
#[should_panic(expected = "the large call never ended")]
fn known_issue_a_large_commit_crosses_a_link_that_keeps_breaking() {
    let ends = |cut_every_ms: u64| {
        let mut world =
            World::new(Hardware { mbit_per_second: Some(10), ..Hardware::plain(5, 5) }, 1);
        world.run_for(ms(1000));
        let large = world.call(4, largest(A, 0));
        for _ in 0..60_000 / cut_every_ms {
            world.run_for(ms(cut_every_ms));
            world.inflict(Fault::Isolate(NodeId(5)));
            world.run_for(ms(500));
            world.inflict(Fault::Heal);
        }
        the_call(&world, large).end.is_some()
    };
    assert!(ends(20_000));
    assert!(ends(3000), "the large call never ended");
}

/// A call waits for a missing entry at a host whose log is full of large commits, or for a flag
/// elsewhere. Its worker has not used that host before, and the flag is set at once.
#[test]
fn a_wakeup_does_not_wait_for_its_calls_enrolment() {
    let delay_of_wakeup = || {
        let mbit_per_second = Some(50);
        let mut world = World::new(Hardware { mbit_per_second, ..Hardware::plain(6, 6) }, 1);
        world.run_for(ms(1000));
        let (entry, flag) = (VarId::names(HostId(1)).at(7), VarId::root(HostId(4)).at(0));
        world.complete(3, [Set(flag)]).unwrap();
        world.complete(0, [Set(A)]).unwrap();
        world.call(0, largest(A, 0));
        world.run_for(ms(50));
        let parked = world.call(4, [OrElse(vec![AwaitChange(entry)], vec![AwaitChange(flag)])]);
        world.run_for(ms(50));
        let writer = world.call(3, [Set(flag)]);
        world.run_for(ms(4000));
        the_call(&world, parked).attempts[1].began - the_call(&world, writer).ended()
    };
    wakeup_needs(rules::ParksAwaitNoEnrolment, delay_of_wakeup);
}
