//! Stories in which a node is replaced while its first process lives, or cannot save its map.

use tessel_core::rules::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Verdict};
use tessel_sim::{Comeback, Fault, Order, Packet, World, catching, ms};
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::Message;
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
        story_needs(Rule::EarlierRunsAreIgnored, |world| {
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
        assert!(!Rule::RunsAreSavedFirst.broken_in(is_refused));
    }
}

/// Node 2 loses its disk, and the original answers it. Only node 3 knows better, and it cannot tell
/// the original itself.
#[test]
fn a_peer_that_lost_its_disk_learns_of_the_replacement_from_the_other() {
    story_needs(Rule::AnswersCarryAllRuns, |world| {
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
    story_needs(Rule::UnmappedReplicasAreKept, |world| {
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
        let verdict = Rule::DepartureIsSavedTwice.broken_in(|| story(seed));
        verdict.is_err_and(|it| it.evidence.contains("waited in vain for a leader"))
    };
    assert!((0..16).any(is_stuck), "the rule made no difference");
}

/// Host 2 is moving from nodes 2, 3 and 4 to nodes 2, 3 and 1. The newcomer has been answered by all
/// three, but is not yet in the log, when node 3 is replaced. So the replacement does not wait for it.
/// `let_in` ends the delay of the newcomer's answers to the leader.
fn newcomer_needs(rule: Rule, meanwhile: fn(&mut World), let_in: fn(&mut World)) {
    let (host, four) = (HostId(2), NodeId(4));
    let key = VarId::root(host).at(0);
    let story = || {
        let world = &mut World::ready(4, 4, 1)?;
        assert_eq!(world.map().hosts[&host], [TWO, THREE, four]);
        world.complete(1, [Set(key)])?;
        // The leader adds no learner that has not answered it.
        world.hold(move |packet| match packet.message {
            PeerMessage::Replica(of, Message::Answer { .. }) => {
                (of, packet.from, packet.to) == (host, ONE, TWO)
            }
            _ => false,
        });
        world.inflict(Fault::Order(Order::Stand(four, Standing::Drained)));
        world.run_for(ms(3000));
        meanwhile(world);
        cut_between(world, ONE, &[THREE]);
        world.inflict(Fault::Replace(THREE, Comeback::Intact));
        world.run_for(ms(2000));
        assert!(world.has_twin(THREE));
        let_in(world);
        world.run_for(ms(3000));
        assert_eq!(world.map().hosts[&host], [TWO, THREE, ONE]);

        // The replacement and node 2 commit a write that the newcomer lacks.
        world.inflict(Fault::Isolate(ONE));
        world.complete(1, [Set(key)])?;

        // The original wakes, and the message that would make it exit is late.
        world.inflict(Fault::Heal);
        world.hold(|packet| matches!(packet.message, PeerMessage::Runs(..)));
        cut_between(world, ONE, &[TWO, four]);
        cut_between(world, THREE, &[TWO, four]);
        world.inflict(Fault::Swap(THREE));
        let reader = world.start_worker(ONE);
        world.call(reader, [Read(key)]);
        world.run_for(ms(3000));
        world.release();
        world.judge(Fences::MayStay)
    };
    catching(story).unwrap();
    let verdict = rule.broken_in(|| catching(story));
    assert!(verdict.is_err_and(|it| matches!(it.promise, Promise::Saved | Promise::InOrder)));
}

#[test]
fn a_newcomer_makes_no_majority_with_the_original() {
    newcomer_needs(Rule::LaterRunsTakeLinksDown, |_| {}, World::release);
}

/// The newcomer hears of the replacement in no answer, and its own answers date from before that.
#[test]
fn a_newcomer_that_asks_no_more_questions_is_told_of_the_replacement() {
    fn is_question(packet: &Packet) -> bool {
        matches!(packet.message, PeerMessage::Replica(_, Message::Ask { .. }))
    }
    let meanwhile = |world: &mut World| {
        world.hold(|packet| is_question(packet) && [packet.from, packet.to].contains(&ONE));
    };
    let let_in = |world: &mut World| {
        world.held().retain(|packet| !is_question(packet));
        world.release();
        world.hold(|packet| is_question(packet) && packet.from == ONE);
    };
    newcomer_needs(Rule::NewcomersAreBriefed, meanwhile, let_in);
}
