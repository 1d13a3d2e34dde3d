//! Stories in which a node is replaced while its first process lives, or cannot save its map.

use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Serial, Verdict, order};
use tessel_sim::rules;
use tessel_sim::{Comeback, Fault, Hardware, Order, Packet, World, catching, ms};
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::Message;
use tessel_wire::status::Role;
use tessel_wire::{HostId, Key, NodeId, Standing, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);

/// Three nodes, with worker `i` on node `i + 1`.
fn tell(seed: u64, story: impl Fn(&mut World) -> Verdict) -> Verdict {
    catching(|| {
        let mut world = World::ready(3, 3, seed)?;
        story(&mut world)?;
        world.judge(Fences::MayStay)
    })
}

/// What a crash leaves undone is drawn from the seed, so only some seeds need go wrong.
fn story_needs(rule: Rule, story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..16 {
        tell(seed, &story).unwrap_or_else(|it| panic!("with the rule on, seed {seed}: {it}"));
    }
    let is_wrong = |seed| {
        let verdict = rule.broken_in(|| tell(seed, &story));
        verdict.is_err_and(|it| matches!(it.promise, Promise::Saved | Promise::InOrder))
    };
    assert!((0..16).any(is_wrong), "{rule:?} made no difference");
}

fn cut_between(world: &mut World, node: NodeId, others: &[NodeId]) {
    world.inflict(Fault::Cut(vec![node], others.to_vec()));
    world.inflict(Fault::Cut(others.to_vec(), vec![node]));
}

fn restart(world: &mut World, node: NodeId, comeback: Comeback) {
    world.inflict(Fault::Kill(node));
    world.inflict(Fault::Restart(node, comeback));
}

/// Node 1 is replaced. The replacement and node 2 then commit a write that node 3 lacks.
fn replace_and_write(world: &mut World, comeback: Comeback) -> Verdict {
    world.complete(1, [Set(A)])?;
    world.inflict(Fault::Replace(ONE, comeback));
    world.run_for(ms(2000));
    assert!(world.has_twin(ONE) && world.is_healthy());
    world.inflict(Fault::Isolate(THREE));
    world.complete(1, [Set(A)]).map(drop)
}

/// Reads on `node` for a while, and then leaves only the replacement.
fn read_on(world: &mut World, node: NodeId) {
    let reader = world.start_worker(node);
    world.call(reader, [Read(A)]);
    world.run_for(ms(3000));
    world.inflict(Fault::Kill(ONE));
}

/// Node 3 restarts while the original is awake, and is answered by it. Node 2 keeps to the
/// replacement. Each pair then has a turn.
#[test]
fn an_original_that_wakes_makes_no_majority() {
    for comeback in [Comeback::Intact, Comeback::Old, Comeback::Empty] {
        story_needs(rules::EarlierRunsAreIgnored, |world| {
            world.complete(1, [Set(A)])?;
            world.inflict(Fault::Replace(ONE, comeback));
            world.run_for(ms(2000));
            world.inflict(Fault::Swap(ONE));
            cut_between(world, ONE, &[TWO]);
            restart(world, THREE, Comeback::Intact);
            world.run_for(ms(1000));

            world.inflict(Fault::Heal);
            world.inflict(Fault::Isolate(THREE));
            world.inflict(Fault::Swap(ONE));
            world.run_for(ms(1000));
            world.call(1, [Set(A)]);
            world.run_for(ms(1000));

            world.inflict(Fault::Heal);
            world.inflict(Fault::Isolate(TWO));
            world.inflict(Fault::Swap(ONE));
            read_on(world, THREE);
            Ok(())
        });
    }
}

/// Nodes 2 and 3 both restart, so only their disks know of the replacement. The original is the
/// only process that answers them as node 1.
#[test]
fn peers_that_restart_still_refuse_the_original() {
    for seed in 0..4 {
        let is_refused = || {
            let mut world = World::ready(3, 3, seed).unwrap();
            replace_and_write(&mut world, Comeback::Empty).unwrap();
            world.inflict(Fault::Swap(ONE));
            [TWO, THREE].into_iter().for_each(|node| restart(&mut world, node, Comeback::Intact));
            world.inflict(Fault::Heal);
            world.run_for(ms(1000));
            !world.has_twin(ONE)
        };
        assert!(is_refused());
        assert!(!rules::RunsAreSavedFirst.broken_in(is_refused));
    }
}

/// Node 2 loses its disk, and the original answers it. Only node 3 knows better, and it cannot tell
/// the original itself.
#[test]
fn a_peer_that_lost_its_disk_learns_of_the_replacement_from_the_other() {
    story_needs(rules::AnswersCarryAllRuns, |world| {
        replace_and_write(world, Comeback::Intact)?;
        world.inflict(Fault::Kill(TWO));
        world.inflict(Fault::Swap(ONE));
        world.inflict(Fault::Heal);
        cut_between(world, ONE, &[THREE]);
        world.inflict(Fault::Restart(TWO, Comeback::Empty));
        read_on(world, TWO);
        Ok(())
    });
}

/// Node 2 stops cleanly while it can reach only the original, and later returns with the disk of
/// that stop. To node 2 and the original, nothing has happened since but that node 3 has died.
#[test]
fn a_clean_stop_gives_the_original_no_way_to_vouch_for_a_peer() {
    for comeback in [Comeback::Old, Comeback::Empty] {
        let verdict = tell(1, |world| {
            world.complete(2, [Set(A)])?;
            cut_between(world, TWO, &[THREE]);
            world.inflict(Fault::Retire(TWO));
            world.run_until("node 2 to exit", |world| world.node(TWO).is_none())?;
            world.inflict(Fault::BackUp(TWO));
            world.inflict(Fault::Heal);
            world.inflict(Fault::Replace(ONE, Comeback::Intact));
            world.run_for(ms(3000));
            assert!(world.has_twin(ONE) && world.is_healthy());
            world.complete(2, [Set(A)])?;

            world.inflict(Fault::Isolate(THREE));
            world.inflict(Fault::Kill(TWO));
            world.inflict(Fault::Swap(ONE));
            world.inflict(Fault::Restart(TWO, comeback));
            read_on(world, TWO);
            Ok(())
        });
        verdict.unwrap();
    }
}

#[test]
fn an_original_exits_as_soon_as_it_reaches_a_peer() {
    let verdict = tell(1, |world| {
        replace_and_write(world, Comeback::Empty)?;
        world.inflict(Fault::Swap(ONE));
        world.run_for(ms(200));
        assert!(!world.has_twin(ONE));
        Ok(())
    });
    verdict.unwrap();
}

#[test]
fn a_node_with_an_empty_disk_and_a_clock_that_is_behind_outbids_its_earlier_run() {
    let verdict = tell(1, |world| {
        restart(world, ONE, Comeback::Intact);
        world.run_for(ms(1000));
        world.inflict(Fault::SetWallClock(ONE, -1_000_000_000));
        restart(world, ONE, Comeback::Empty);
        world.run_for(ms(900));
        assert!(world.is_healthy());
        world.complete(0, [Set(A)]).map(drop)
    });
    verdict.unwrap();
}

/// By its clock, the dead run started while the new one was waiting for its peers. Those that restart
/// meanwhile have never met the dead run.
#[test]
fn a_node_whose_clock_is_a_little_behind_is_not_superseded_by_its_dead_run() {
    for restarted in [&[][..], &[TWO], &[TWO, THREE]] {
        let mut world = World::ready(3, 3, 1).unwrap();
        restart(&mut world, ONE, Comeback::Intact);
        world.run_for(ms(1000));
        world.inflict(Fault::SetWallClock(ONE, -2000));
        world.inflict(Fault::Isolate(ONE));
        restart(&mut world, ONE, Comeback::Empty);
        world.run_for(ms(2000));
        restarted.iter().for_each(|&node| restart(&mut world, node, Comeback::Intact));
        world.take_trace();
        world.inflict(Fault::Heal);
        world.run_for(ms(500));
        assert!(!world.take_trace().contains("SUPERSEDED"), "a dead run superseded the node");
        world.complete(0, [Set(A)]).unwrap();
    }
}

/// Node 4 joins, and a write to its host is on the disks of both followers but not on its own. The
/// followers have not saved the map that has the host when all three lose power.
#[test]
fn a_replica_outlives_a_crash_before_its_host_is_in_the_saved_map() {
    story_needs(rules::UnmappedReplicasAreKept, |world| {
        let (four, key) = (NodeId(4), VarId::root(HostId(4)).at(0));
        for node in [ONE, TWO, THREE] {
            world.inflict(Fault::StallMap(node, ms(60_000)));
        }
        world.inflict(Fault::Order(Order::Join));
        world.run_for(ms(2000));
        world.complete(0, [Set(key)])?;
        world.run_for(ms(200));
        world.inflict(Fault::StallDisk(four, ms(5000)));
        world.complete(0, [Set(key)])?;
        let replicas = world.map().hosts[&HostId(4)].clone();
        replicas.iter().for_each(|&node| world.inflict(Fault::PowerOff(node)));
        Ok(())
    });
}

/// Node 1 leaves, and only the directory's leader can save its map. All the directory's replicas then
/// lose power, and the leader comes back with a disk from before the departure.
#[test]
fn a_dropped_node_is_not_awaited_after_a_power_cut_and_an_old_disk() {
    let story = |seed| {
        catching(|| {
            let world = &mut World::ready(4, 4, seed)?;
            let staying = [TWO, THREE, NodeId(4)];
            world.run_for(ms(100));
            for node in staying {
                world.inflict(Fault::BackUp(node));
            }
            staying[1..].iter().for_each(|&node| world.inflict(Fault::StallMap(node, ms(60_000))));
            world.inflict(Fault::Order(Order::Stand(ONE, Standing::Leaving)));
            world.run_for(ms(3000));
            if world.map().has_dismissed(ONE) {
                // The operator takes the machine away.
                world.inflict(Fault::Isolate(ONE));
            }
            staying.iter().for_each(|&node| world.inflict(Fault::PowerOff(node)));
            world.inflict(Fault::Restart(TWO, Comeback::Old));
            for &node in &staying[1..] {
                world.inflict(Fault::Restart(node, Comeback::Intact));
            }
            world.run_until("a leader", |world| world.leader(HostId::DIRECTORY).is_some())?;
            world.judge(Fences::MayStay)
        })
    };
    for seed in 0..16 {
        story(seed).unwrap_or_else(|it| panic!("with the rule on, seed {seed}: {it}"));
    }
    let is_stuck = |seed| {
        let verdict = rules::DepartureIsSavedTwice.broken_in(|| story(seed));
        verdict.is_err_and(|it| it.evidence.contains("waited in vain for a leader"))
    };
    assert!((0..16).any(is_stuck), "the rule made no difference");
}

const MOVING: HostId = HostId(2);
const B: Key = VarId::root(MOVING).at(0);
const FOUR: NodeId = NodeId(4);
const FIVE: NodeId = NodeId(5);

fn newcomer_needs(rule: Rule, story: impl Fn() -> Verdict) {
    catching(&story).unwrap();
    let verdict = rule.broken_in(|| catching(&story));
    assert!(verdict.is_err_and(|it| matches!(it.promise, Promise::Saved | Promise::InOrder)));
}

/// Host 2 is on nodes 2, 3 and 4 when `drained` are drained. Node 1 is to get a replica, and has been
/// answered by all three. But its own answers to the leader are held, so it is not yet in the log.
fn begin_move(nodes: usize, drained: &[NodeId]) -> Verdict<World> {
    let mut world = World::ready(nodes, nodes, 1)?;
    assert_eq!(world.map().hosts[&MOVING], [TWO, THREE, FOUR]);
    world.complete(1, [Set(B)])?;
    hold_newcomers_answers(&mut world);
    for &node in drained {
        world.inflict(Fault::Order(Order::Stand(node, Standing::Drained)));
        world.run_for(ms(1500));
    }
    world.run_for(ms(1500));
    Ok(world)
}

fn hold_newcomers_answers(world: &mut World) {
    world.hold(|packet| {
        matches!(packet.message, PeerMessage::Replica(MOVING, Message::Answer { .. }))
            && [ONE, FIVE].contains(&packet.from)
            && packet.to == TWO
    });
}

/// Whether `packet` is a question that could tell node 1 of a later run, by itself or by its answer.
fn could_tell_newcomer(packet: &Packet) -> bool {
    matches!(packet.message, PeerMessage::Replica(_, Message::Ask { .. }))
        && [packet.from, packet.to].contains(&ONE)
}

/// Lets the move go on. Node 1 can hear of a later run only if a replica of host 2 asks it afresh.
fn let_in_untold(world: &mut World) {
    world.held().retain(|packet| !could_tell_newcomer(packet));
    world.release();
    world.hold(|packet| {
        let is_asked =
            packet.to == ONE && matches!(packet.message, PeerMessage::Replica(MOVING, _));
        could_tell_newcomer(packet) && !is_asked
    });
}

/// The replacement of `twin` and one other replica commit a write that node 1 lacks. Then node 1 is left
/// with the original, and is asked to read.
fn read_beside_original(world: &mut World, twin: NodeId) -> Verdict {
    world.run_for(ms(3000));
    let replicas = world.map().hosts[&MOVING].clone();
    assert!(replicas.contains(&ONE) && replicas.contains(&twin), "{replicas:?}");
    assert!(world.has_twin(twin));
    world.inflict(Fault::Isolate(ONE));
    let other = replicas.into_iter().find(|it| ![ONE, twin].contains(it)).unwrap();
    let writer = world.start_worker(other);
    world.complete(writer, [Set(B)])?;

    // The original wakes, and the message that would make it exit is late.
    world.inflict(Fault::Heal);
    world.hold(|packet| matches!(packet.message, PeerMessage::Runs(..)));
    let others = Vec::from_iter(world.nodes().into_iter().filter(|it| ![ONE, twin].contains(it)));
    cut_between(world, ONE, &others);
    cut_between(world, twin, &others);
    world.inflict(Fault::Swap(twin));
    let reader = world.start_worker(ONE);
    world.call(reader, [Read(B)]);
    world.run_for(ms(3000));
    order::check(&world.history(), &Serial::replay(&world.history())?)?;
    world.release();
    world.judge(Fences::MayStay)
}

/// Replaces `node` with a process that cannot reach node 1, and does not wait for it.
fn replace_unseen(world: &mut World, node: NodeId) {
    cut_between(world, ONE, &[node]);
    world.inflict(Fault::Replace(node, Comeback::Intact));
    world.run_for(ms(2000));
}

#[test]
fn a_newcomer_makes_no_majority_with_the_original() {
    newcomer_needs(rules::LaterRunsTakeLinksDown, || {
        let world = &mut begin_move(4, &[FOUR])?;
        replace_unseen(world, THREE);
        world.release();
        read_beside_original(world, THREE)
    });
}

/// The newcomer hears of the replacement in no answer, and its own answers date from before that.
#[test]
fn a_newcomer_that_asks_no_more_questions_is_told_of_the_replacement() {
    newcomer_needs(rules::NewcomersAreBriefed, || {
        let world = &mut begin_move(4, &[FOUR])?;
        world.hold(could_tell_newcomer);
        replace_unseen(world, THREE);
        let_in_untold(world);
        read_beside_original(world, THREE)
    });
}

/// Nodes 1 and 5 are added together, as when a lone replica grows to three. They are linked with each
/// other, and no log names either of them when node 5 is replaced.
#[test]
fn a_newcomer_is_told_that_another_newcomer_was_replaced() {
    newcomer_needs(rules::NewcomersAreBriefed, || {
        let world = &mut begin_move(5, &[FOUR, THREE])?;
        world.hold(could_tell_newcomer);
        replace_unseen(world, FIVE);
        let_in_untold(world);
        read_beside_original(world, FIVE)
    });
}

/// The leader logs the newcomer, and loses that entry in a power cut. So neither of the answers to the
/// replacement names the newcomer, although node 4 has the entry by then, and goes on to commit it.
/// If the move can end without one more question to the newcomer, none gets through.
#[test]
fn a_newcomer_that_an_earlier_leader_added_is_told_of_the_replacement() {
    newcomer_needs(rules::NewcomersAreBriefed, || {
        let world = &mut begin_move(4, &[FOUR])?;
        world.hold(could_tell_newcomer);
        cut_between(world, THREE, &[TWO]);
        replace_unseen(world, THREE);
        cut_between(world, THREE, &[FOUR]);
        world.inflict(Fault::StallDisk(TWO, ms(400)));
        let_in_untold(world);
        world.run_for(ms(200));
        world.inflict(Fault::PowerOff(TWO));
        world.run_for(ms(300));

        // Node 2 returns, and links with the newcomer before it hears of the replacement.
        world.held().clear();
        world.release();
        hold_newcomers_answers(world);
        cut_between(world, TWO, &[FOUR]);
        world
            .hold(|packet| could_tell_newcomer(packet) && [packet.from, packet.to].contains(&FOUR));
        world.inflict(Fault::Restart(TWO, Comeback::Intact));
        world.run_for(ms(500));

        // It answers the replacement, and only then hears from node 4.
        world.hold(could_tell_newcomer);
        for cut_off in [&[TWO, THREE][..], &[THREE]] {
            world.inflict(Fault::Heal);
            cut_between(world, ONE, &[THREE]);
            cut_between(world, FOUR, cut_off);
            world.run_for(ms(1000));
        }
        world.inflict(Fault::Heal);
        cut_between(world, ONE, &[THREE]);
        let_in_untold(world);
        world.hold(could_tell_newcomer);
        world.run_for(ms(3000));
        if world.map().moves.contains_key(&MOVING) {
            let_in_untold(world);
        }
        read_beside_original(world, THREE)
    });
}

/// The leader's question to a voter is lost, on a link that stays up.
#[test]
fn a_move_goes_on_after_a_briefing_is_lost() {
    let verdict = catching(|| {
        let world = &mut begin_move(4, &[FOUR])?;
        world.release();
        world.hold(|packet| {
            matches!(packet.message, PeerMessage::Replica(MOVING, Message::Ask { .. }))
                && (packet.from, packet.to) == (TWO, THREE)
        });
        world.run_for(ms(2000));
        assert!(world.map().moves.contains_key(&MOVING));
        world.held().clear();
        world.release();
        world.run_until("the move to end", |world| world.map().moves.is_empty())?;
        world.judge(Fences::MayStay)
    });
    verdict.unwrap();
}

/// Gives an order, and waits until host 2 has arrived on nodes that `is_goal` accepts.
fn order_move(world: &mut World, orders: &[Order], is_goal: impl Fn(&[NodeId]) -> bool) -> Verdict {
    for &order in orders {
        world.inflict(Fault::Order(order));
        world.run_for(ms(300));
    }
    world.run_until("the move to end", |world| {
        !world.map().moves.contains_key(&MOVING) && is_goal(&world.map().hosts[&MOVING])
    })
}

fn drain(node: NodeId) -> Order {
    Order::Stand(node, Standing::Drained)
}

/// From now on, nodes hear of each other's runs only from the replicas of host 2.
fn hear_of_runs_from_one_host(world: &mut World) {
    world.hold(|packet| match packet.message {
        PeerMessage::Replica(host, Message::Ask { .. } | Message::Answer { .. }) => host != MOVING,
        PeerMessage::Runs(..) => true,
        _ => false,
    });
}

/// Replaces `twin`, lets the replacement join host 2, and pauses it. The original is cut off.
fn replace_and_sleep(world: &mut World, twin: NodeId) {
    world.inflict(Fault::Replace(twin, Comeback::Intact));
    world.run_for(ms(2000));
    assert!(world.has_twin(twin));
    world.inflict(Fault::Isolate(twin));
    world.inflict(Fault::Swap(twin));
}

/// Host 2, which no longer has a replica on `twin`, moves to three nodes that have never met the
/// replacement. Then it takes `twin` back. If the original is let in, it commits a write with one
/// replica, and the replacement wakes beside the other.
fn move_away_and_back(world: &mut World, twin: NodeId) -> Verdict {
    let old = world.map().hosts[&MOVING].clone();
    let orders = Vec::from_iter(old.iter().copied().map(drain));
    order_move(world, &orders, |new| new.iter().all(|it| !old.contains(it)))?;
    let new = world.map().hosts[&MOVING].clone();
    world.inflict(Fault::Heal);
    cut_between(world, twin, &old);
    world.run_for(ms(1000));
    order_move(world, &[Order::Undrain(twin), drain(new[2])], |it| it.contains(&twin))?;

    world.inflict(Fault::Isolate(new[1]));
    let writer = world.start_worker(new[0]);
    world.complete(writer, [Set(B)])?;
    world.inflict(Fault::Heal);
    cut_between(world, twin, &old);
    world.inflict(Fault::Isolate(new[0]));
    world.inflict(Fault::Swap(twin));
    let reader = world.start_worker(new[1]);
    world.call(reader, [Read(B)]);
    world.run_for(ms(3000));
    order::check(&world.history(), &Serial::replay(&world.history())?)?;
    world.release();
    world.judge(Fences::MayStay)
}

#[test]
fn a_host_that_has_moved_away_from_a_replaced_voter_still_refuses_the_original() {
    newcomer_needs(rules::RunsOutliveReplicas, || {
        // On five machines the directory would have five replicas, which tell each other of the replacement.
        let hardware = Hardware { layout: "abcdabc", ..Hardware::plain(7, 7) };
        let world = &mut World::ready_on(hardware, 1)?;
        world.complete(1, [Set(B)])?;
        hear_of_runs_from_one_host(world);
        replace_and_sleep(world, FOUR);
        order_move(world, &[drain(FOUR)], |it| !it.contains(&FOUR))?;
        move_away_and_back(world, FOUR)
    });
}

/// The replacement joins, but the move that was to add it is called off before it has a vote.
#[test]
fn a_host_that_has_moved_away_from_a_replaced_newcomer_still_refuses_the_original() {
    newcomer_needs(rules::RunsOutliveReplicas, || {
        let world = &mut World::ready(7, 7, 1)?;
        world.complete(1, [Set(B)])?;
        hear_of_runs_from_one_host(world);
        let newcomer = NodeId(7);
        world.hold(move |packet| {
            matches!(packet.message, PeerMessage::Replica(MOVING, Message::Answer { .. }))
                && (packet.from, packet.to) == (newcomer, TWO)
        });
        let others = [ONE, FIVE, NodeId(6)];
        for node in others.into_iter().chain([FOUR]) {
            world.inflict(Fault::Order(drain(node)));
            world.run_for(ms(1000));
        }
        assert_eq!(world.map().wanted(MOVING), [TWO, THREE, newcomer]);
        replace_and_sleep(world, newcomer);
        order_move(world, &[Order::Undrain(FOUR), drain(newcomer)], |it| it.contains(&FOUR))?;
        world.held().clear();
        world.release();
        hear_of_runs_from_one_host(world);
        order_move(world, &others.map(Order::Undrain), |_| true)?;
        move_away_and_back(world, newcomer)
    });
}

/// The learner waits for its vote, since node 3 cannot be briefed. Meanwhile one replica restarts, and
/// the move may be called off and ordered again.
#[test]
fn a_move_ends_whoever_restarts_during_the_briefing() {
    for node in [ONE, TWO, THREE, FOUR] {
        for comeback in [Comeback::Intact, Comeback::Old, Comeback::Empty] {
            for orders in [&[][..], &[Order::Undrain(FOUR), drain(ONE), drain(FOUR)], &[drain(ONE)]]
            {
                let verdict = catching(|| {
                    let world = &mut begin_move(5, &[FIVE, FOUR])?;
                    world.inflict(Fault::BackUp(node));
                    world.release();
                    world.hold(|packet| {
                        matches!(packet.message, PeerMessage::Replica(MOVING, Message::Ask { .. }))
                            && (packet.from, packet.to) == (TWO, THREE)
                    });
                    world.run_for(ms(1000));
                    world.complete(1, [Set(B)])?;
                    assert!(world.map().moves.contains_key(&MOVING));
                    for &order in orders.iter().chain(&[Order::Undrain(FIVE)]) {
                        world.inflict(Fault::Order(order));
                        world.run_for(ms(300));
                    }
                    restart(world, node, comeback);
                    world.run_for(ms(500));
                    world.held().clear();
                    world.release();
                    world.run_until("the moves to end", |world| world.map().moves.is_empty())?;
                    world.complete(1, [Read(B)])?;
                    world.judge(Fences::MayStay)
                });
                verdict.unwrap_or_else(|it| panic!("{node}, {comeback:?}, {orders:?}: {it}"));
            }
        }
    }
}

/// Twelve nodes with slow disks. For the next ten seconds, one of the nodes 7 to 10 restarts every 10 ms.
/// None of those shares a host with node 4.
fn beside_crash_loops() -> World {
    let hardware = Hardware { flush: ms(100), ..Hardware::plain(12, 1) };
    let mut world = World::ready_on(hardware, 1).unwrap();
    for (nth, node) in (0..1000).zip((7..=10).map(NodeId).cycle()) {
        world.inflict_after(ms(10 * nth), Fault::Kill(node));
        world.inflict_after(ms(10 * nth + 1), Fault::Restart(node, Comeback::Intact));
    }
    world.run_for(ms(1000));
    world
}

#[test]
fn a_node_starts_while_others_restart_faster_than_runs_are_saved() {
    let has_started = || {
        let world = &mut beside_crash_loops();
        restart(world, FOUR, Comeback::Intact);
        world.run_for(ms(3000));
        let copies = world.node(FOUR).unwrap().status().copies;
        copies.iter().all(|it| matches!(it.replica.role, Role::Follower | Role::Leader))
    };
    assert!(has_started());
    assert!(!rules::LaterRunsAreNotAwaited.broken_in(has_started));
}

#[test]
fn a_move_ends_while_other_nodes_keep_restarting() {
    let world = &mut beside_crash_loops();
    world.inflict(Fault::Order(drain(FOUR)));
    world.run_for(ms(8000));
    assert_eq!(world.map().wanted(MOVING), [TWO, THREE, ONE]);
    let has_moved = !world.map().hosts[&MOVING].contains(&FOUR);
    world.run_until("the moves to end", |world| world.map().moves.is_empty()).unwrap();
    assert!(has_moved, "a move waited for nodes that have no part in it");
}
