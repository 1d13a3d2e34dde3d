//! Stories in which a replaced machine boots again, or a replacement is told not to wait for a peer.

use tessel_base::Rule;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::check::{Promise, Serial, Verdict, Violation, order};
use tessel_sim::{Comeback, Fault, World, catching, ms, rules};
use tessel_wire::peer::PeerMessage;
use tessel_wire::worker::Request;
use tessel_wire::{HostId, Key, NodeId, VarId};

const A: Key = VarId::root(HostId(1)).at(0);
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);
const THREE: NodeId = NodeId(3);
const ANY_DISK: [Comeback; 3] = [Comeback::Intact, Comeback::Old, Comeback::Empty];
const YEAR_MS: i64 = 365 * 86_400_000;

/// Three nodes, with worker `i` on node `i + 1`, that have committed one write.
fn tell(seed: u64, story: impl Fn(&mut World) -> Verdict) -> Verdict {
    catching(|| {
        let mut world = World::ready(3, 3, seed)?;
        world.complete(1, [Set(A)])?;
        story(&mut world)?;
        order::check(&world.history(), &Serial::replay(&world.history())?)?;
        world.judge(Fences::MayStay)
    })
}

fn holds(story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..8 {
        tell(seed, &story).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}

fn story_needs(rule: Rule, story: impl Fn(&mut World) -> Verdict) {
    holds(&story);
    let is_wrong = |seed| {
        let verdict = rule.broken_in(|| tell(seed, &story));
        verdict.is_err_and(|it| matches!(it.promise, Promise::Saved | Promise::InOrder))
    };
    assert!((0..8).any(is_wrong), "{rule:?} made no difference");
}

fn happen(world: &mut World, faults: impl IntoIterator<Item = Fault>, then_ms: u64) {
    faults.into_iter().for_each(|fault| world.inflict(fault));
    world.run_for(ms(then_ms));
}

fn restart(node: NodeId, comeback: Comeback) -> [Fault; 2] {
    [Fault::Kill(node), Fault::Restart(node, comeback)]
}

fn replace(world: &mut World, node: NodeId, comeback: Comeback) {
    happen(world, [Fault::ReplaceFolder(node, comeback)], 2000);
    assert!(world.has_twin(node) && world.is_healthy());
}

fn read_on(world: &mut World, node: NodeId) {
    let reader = world.start_worker(node);
    world.call(reader, [Read(A)]);
    world.run_for(ms(3000));
}

/// Nodes 1 and 3 freeze, and a copy of node 1 starts.
fn replace_beside_a_frozen_peer(world: &mut World) {
    world.run_for(ms(500));
    happen(world, [Fault::ReplaceFolder(ONE, Comeback::Intact), Fault::Isolate(THREE)], 500);
}

/// Node 2 tries a write. Then the original wakes beside node 3, which has never heard of another.
fn write_and_wake_the_original(world: &mut World) {
    world.call(1, [Set(A)]);
    world.run_for(ms(2000));
    happen(world, [Fault::Swap(ONE), Fault::Heal, Fault::Isolate(TWO)], 0);
    read_on(world, THREE);
}

#[test]
fn an_override_makes_no_second_majority_however_often_the_replacement_restarts() {
    for restarts in 0..3 {
        story_needs(rules::OverrideNeedsEndedRuns, |world| {
            replace_beside_a_frozen_peer(world);
            (0..restarts).for_each(|_| happen(world, restart(ONE, Comeback::Intact), 200));
            happen(world, [Fault::Override(ONE, THREE)], 1000);
            write_and_wake_the_original(world);
            Ok(())
        });
    }
}

/// Node 2 has restarted in place, so it takes the override. It alone is no majority.
#[test]
fn nor_does_an_override_on_the_replacements_peer() {
    holds(|world| {
        replace_beside_a_frozen_peer(world);
        happen(world, restart(TWO, Comeback::Intact), 500);
        happen(world, [Fault::Override(TWO, THREE), Fault::Override(ONE, THREE)], 1000);
        write_and_wake_the_original(world);
        Ok(())
    });
}

#[test]
fn the_word_that_the_original_has_stopped_lets_the_override_through_and_is_needed_once() {
    holds(|world| {
        replace_beside_a_frozen_peer(world);
        world.inflict(Fault::StopAndOverride(ONE, THREE));
        world.complete(1, [Set(A)])?;
        happen(world, restart(ONE, Comeback::Intact), 500);
        world.inflict(Fault::Override(ONE, THREE));
        world.complete(1, [Set(A)]).map(drop)
    });
}

/// The original is truly dead when the word is given, but no peer has heard of the copy. Its machine
/// then boots, and both peers answer it.
#[test]
fn the_word_does_not_count_while_the_originals_folder_could_still_rejoin() {
    story_needs(rules::StopNeedsAnAnswer, |world| {
        world.run_for(ms(500));
        happen(world, [Fault::ReplaceFolder(ONE, Comeback::Intact), Fault::Isolate(ONE)], 500);
        let stopped = world.node(ONE).unwrap().predecessors().iter().map(|it| it.id).collect();
        world.tell_node(ONE, &Request::Stopped(stopped));
        happen(world, [Fault::Override(ONE, THREE)], 100);
        happen(world, [Fault::BootOriginal(ONE), Fault::Heal], 2000);
        happen(world, [Fault::Isolate(THREE), Fault::Swap(ONE)], 1000);
        write_and_wake_the_original(world);
        Ok(())
    });
}

/// The original is still frozen, but every peer has answered its replacement.
#[test]
fn a_replacement_that_has_once_joined_restarts_with_a_plain_override() {
    for comeback in ANY_DISK {
        holds(|world| {
            replace(world, ONE, comeback);
            world.inflict(Fault::Isolate(THREE));
            happen(world, restart(ONE, Comeback::Intact), 500);
            world.inflict(Fault::Override(ONE, THREE));
            world.complete(1, [Set(A)])?;
            write_and_wake_the_original(world);
            Ok(())
        });
    }
}

/// Nodes 1 and 2 are replaced in turn, and their replacements commit a write that node 3 lacks.
fn replace_two_and_write(world: &mut World, comeback: Comeback) -> Verdict {
    [ONE, TWO].into_iter().for_each(|node| replace(world, node, comeback));
    world.inflict(Fault::Isolate(THREE));
    let writer = world.start_worker(ONE);
    world.complete(writer, [Set(A)]).map(drop)
}

fn boot_old_machines(world: &mut World) {
    happen(world, [Fault::BootOriginal(ONE), Fault::BootOriginal(TWO), Fault::Heal], 1000);
    read_on(world, THREE);
}

#[test]
fn old_machines_that_boot_do_not_evict_their_replacements() {
    for comeback in ANY_DISK {
        story_needs(rules::ReplacedFoldersAreRetired, |world| {
            replace_two_and_write(world, comeback)?;
            boot_old_machines(world);
            Ok(())
        });
    }
}

#[test]
fn nor_do_they_if_their_clocks_are_ahead_and_the_replacements_were_behind() {
    for comeback in ANY_DISK {
        story_needs(rules::ReplacedFoldersAreRetired, |world| {
            happen(world, [ONE, TWO].map(|node| Fault::SetWallClock(node, -YEAR_MS)), 0);
            replace_two_and_write(world, comeback)?;
            happen(world, [ONE, TWO].map(|node| Fault::SetWallClock(node, YEAR_MS)), 0);
            boot_old_machines(world);
            Ok(())
        });
    }
}

/// With an old or empty disk on node 3, only node 2's old folder knows that node 1's is retired.
#[test]
fn nor_do_they_if_the_third_node_has_forgotten_both_replacements() {
    for comeback in ANY_DISK {
        holds(|world| {
            replace_two_and_write(world, Comeback::Empty)?;
            happen(world, restart(THREE, comeback), 0);
            boot_old_machines(world);
            assert!(!world.has_twin(ONE), "node 1's old machine is still running");
            Ok(())
        });
    }
}

/// Each clone first starts where it hears no peer, and so does each original as it boots.
#[test]
fn clones_that_started_unheard_are_not_evicted_by_their_originals() {
    story_needs(rules::MovedDisksConfirmClaims, |world| {
        for node in [ONE, TWO] {
            happen(
                world,
                [Fault::Cut(vec![node], vec![ONE, TWO, THREE]), Fault::CloneDisk(node)],
                300,
            );
            happen(world, [Fault::Heal], 2000);
            assert!(world.has_twin(node) && world.is_healthy());
        }
        world.inflict(Fault::Isolate(THREE));
        let writer = world.start_worker(ONE);
        world.complete(writer, [Set(A)])?;
        world.inflict(Fault::Isolate(ONE));
        boot_old_machines(world);
        Ok(())
    });
}

#[test]
fn a_moved_disk_comes_back_from_a_crash_at_any_step_of_confirming_its_claim() {
    for lifetime_ms in 1..=12 {
        holds(|world| {
            happen(world, restart(ONE, Comeback::Moved), lifetime_ms);
            world.take_trace();
            happen(world, [Fault::PowerOff(ONE), Fault::Restart(ONE, Comeback::Intact)], 1000);
            assert!(world.is_healthy() && !world.take_trace().contains("SUPERSEDED"));
            Ok(())
        });
    }
}

/// The first replacement's clock is a year ahead, and only node 2 hears of it before it dies.
#[test]
fn a_replacement_that_dies_half_way_is_replaced_in_turn() {
    holds(|world| {
        happen(world, [Fault::SetWallClock(ONE, YEAR_MS), Fault::Isolate(THREE)], 0);
        happen(world, [Fault::ReplaceFolder(ONE, Comeback::Empty)], 300);
        happen(world, [Fault::SetWallClock(ONE, 0), Fault::Isolate(TWO)], 0);
        happen(world, restart(ONE, Comeback::Empty), 300);
        happen(world, [Fault::Heal], 2000);
        assert!(world.is_healthy());
        happen(world, [Fault::BootOriginal(ONE)], 1000);
        assert!(!world.has_twin(ONE));
        Ok(())
    });
}

/// A peer's message is changed so that it names a run that never was.
#[test]
fn an_exit_as_superseded_for_no_reason_is_noticed() {
    let verdict = tell(1, |world| {
        world.hold(|packet| matches!(packet.message, PeerMessage::Runs(..)) && packet.to == ONE);
        happen(world, restart(TWO, Comeback::Intact), 500);
        for packet in world.held() {
            let PeerMessage::Runs(runs, _) = &mut packet.message else { continue };
            runs.entry(ONE).and_modify(|run| run.generation += 1);
        }
        world.release();
        world.run_for(ms(100));
        Ok(())
    });
    assert!(verdict.is_err_and(|it| it.evidence.contains("superseded for no reason")));
}

/// Fails with words of its own only if a read missed a confirmed write.
fn assert_nothing_is_lost(verdict: Verdict) {
    let is_loss = |it: &Violation| matches!(it.promise, Promise::Saved | Promise::InOrder);
    assert!(!verdict.as_ref().is_err_and(is_loss), "a confirmed write was lost");
    verdict.unwrap();
}

/// Takes these nodes back to before a write that no other node has, and reads.
fn lose_a_write_in_place(world: &mut World, nodes: &[NodeId]) -> Verdict {
    happen(world, nodes.iter().copied().map(Fault::BackUp), 0);
    world.complete(0, [Set(A)])?;
    happen(world, nodes.iter().copied().map(Fault::Kill), 0);
    happen(world, nodes.iter().map(|&it| Fault::Restart(it, Comeback::OldAnyway)), 0);
    happen(world, [Fault::Heal], 5000);
    read_on(world, ONE);
    order::check(&world.history(), &Serial::replay(&world.history())?)
}

/// The disk is byte for byte that of a node which crashed just before the write.
#[test]
#[should_panic(expected = "a confirmed write was lost")]
fn known_issue_an_only_replica_does_not_serve_from_an_old_disk() {
    assert_nothing_is_lost(catching(|| lose_a_write_in_place(&mut World::ready(1, 1, 0)?, &[ONE])));
}

/// A flush that two disks have falsely reported leaves the same disks after a power cut.
#[test]
#[should_panic(expected = "a confirmed write was lost")]
fn known_issue_a_write_outlasts_a_majority_of_disks_that_go_back_in_place() {
    assert_nothing_is_lost(tell(0, |world| {
        happen(world, [Fault::Isolate(THREE)], 3000);
        lose_a_write_in_place(world, &[ONE, TWO])
    }));
}

#[test]
#[should_panic(expected = "a confirmed write was lost")]
fn known_issue_a_false_word_that_the_original_has_stopped_makes_no_second_majority() {
    assert_nothing_is_lost(tell(0, |world| {
        replace_beside_a_frozen_peer(world);
        let stopped = world.node(ONE).unwrap().predecessors().iter().map(|it| it.id).collect();
        world.tell_node(ONE, &Request::Stopped(stopped));
        happen(world, [Fault::Override(ONE, THREE)], 1000);
        write_and_wake_the_original(world);
        Ok(())
    }));
}
