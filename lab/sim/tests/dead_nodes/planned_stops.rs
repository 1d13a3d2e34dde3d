//! A whole cluster is stopped cleanly, and comes back on machines that have rebooted, or on clones of them.

use tessel_sim::rules;
use tessel_wire::replica::Body;
use tessel_wire::worker::Request;

use super::five::{D, E, five};
use super::pairs::{pair_up, three, wake_the_original};
use super::*;

/// Stops `nodes` in turn, with `gap_ms` between the signals, and waits until all have exited.
fn shut_down(world: &mut World, nodes: &[NodeId], gap_ms: u64) -> Verdict {
    world.stay_stopped = true;
    nodes.iter().for_each(|&node| happen(world, [Fault::Retire(node)], gap_ms));
    world.run_until("all to exit", |world| nodes.iter().all(|&it| world.node(it).is_none()))
}

/// Stops a cluster and starts it again, twice. The orders and the gaps differ with the seed.
fn comes_back_unaided(hardware: &Hardware, seeds: impl Iterator<Item = u64>) {
    for seed in seeds {
        let verdict = tell(hardware, seed, |world| {
            let mut dice = fastrand::Rng::with_seed(seed);
            for _ in 0..2 {
                let mut nodes = world.nodes();
                dice.shuffle(&mut nodes);
                for &node in &nodes {
                    let longest = dice.choice([1, 20, 200, 1500, 1500, 7000]).unwrap();
                    world.stay_stopped = true;
                    happen(world, [Fault::Retire(node)], dice.u64(..longest));
                }
                shut_down(world, &nodes, 0)?;
                dice.shuffle(&mut nodes);
                for &node in &nodes {
                    let comeback = dice.choice([Comeback::Rebooted, Comeback::Moved]).unwrap();
                    let longest = dice.choice([1, 200, 7000]).unwrap();
                    happen(world, [Fault::Restart(node, comeback)], dice.u64(..longest));
                }
                world.run_until("every replica to be back", |world| world.is_healthy())?;
                write(world, nodes[0])?;
            }
            Ok(())
        });
        verdict.unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    }
}

#[test]
fn three_nodes_come_back_unaided_in_any_order_and_at_any_pace() {
    comes_back_unaided(&three(), 0..60);
}

/// Stops and reboots `nodes` while the third member of a pair is catching up.
fn reboot_beside_a_learner(nodes: &[NodeId]) {
    holds(&three(), |world| {
        pair_up(world)?;
        write(world, A)?;
        world.hold(|it| is_for(it, C) && matches!(it.body(), Some(Body::Append { .. })));
        happen(world, [Fault::Restart(C, Comeback::Intact)], 1500);
        shut_down(world, nodes, 7000)?;
        world.held().clear();
        world.release();
        nodes.iter().for_each(|&node| world.inflict(Fault::Restart(node, Comeback::Rebooted)));
        world.run_until("every replica to be back", |world| world.is_healthy())?;
        write(world, A)
    });
}

#[test]
fn so_does_a_pair_whose_third_member_is_catching_up() {
    reboot_beside_a_learner(&[B, A]);
}

#[test]
fn so_does_it_if_that_member_reboots_too() {
    reboot_beside_a_learner(&[B, A, C]);
}

#[test]
fn so_do_five_replicas() {
    comes_back_unaided(&five(), 0..20);
}

/// Kills D and E, and has them logged out by a clean restart of C.
fn leave_three_of_five(world: &mut World) {
    happen(world, [Fault::Kill(D), Fault::Kill(E), Fault::Retire(C)], 4000);
    assert_eq!(replica(world, A).voters, [A, B, C]);
}

#[test]
fn so_do_three_of_five_though_one_is_late_to_hear_from_the_rest() {
    holds(&five(), |world| {
        leave_three_of_five(world);
        shut_down(world, &[A, B, C], 0)?;
        world.hold(|packet| (packet.from, packet.to) == (E, C));
        happen(world, [A, B, C, D, E].map(|node| Fault::Restart(node, Comeback::Rebooted)), 3000);
        world.release();
        world.run_for(ms(1000));
        assert!(!world.needs_word(C), "the others have passed its mark");
        write(world, A)
    });
}

#[test]
fn so_does_a_cluster_that_begins_to_replace_the_first_nodes_to_stop() {
    comes_back_unaided(&Hardware::plain(6, 1), (0..20).chain([115, 178]));
}

#[test]
fn a_start_that_is_itself_stopped_before_the_third_is_back_needs_no_one_either() {
    holds(&three(), |world| {
        pair_up(world)?;
        for _ in 0..3 {
            shut_down(world, &[B, A], 500)?;
            happen(world, [A, B].map(|node| Fault::Restart(node, Comeback::Moved)), 1000);
        }
        happen(world, [Fault::Restart(C, Comeback::Empty)], 0);
        write(world, A)
    });
}

#[test]
fn a_pair_that_was_stopped_cleanly_starts_without_the_third_on_an_override() {
    holds(&three(), |world| {
        pair_up(world)?;
        shut_down(world, &[B, A], 500)?;
        happen(world, [A, B].map(|node| Fault::Restart(node, Comeback::Intact)), 1000);
        assert_eq!(replica(world, A).role, Role::Waiting(vec![C]));
        world.tell_nodes(&Request::Override { host: HOST, gone: C });
        write(world, A)
    });
}

#[test]
fn one_of_a_pair_that_reboots_beside_the_dead_third_needs_only_the_word() {
    holds(&three(), |world| {
        pair_up(world)?;
        shut_down(world, &[A], 0)?;
        happen(world, [Fault::Restart(A, Comeback::Rebooted)], 1000);
        assert!(world.needs_word(A) && !world.needs_consent(A));
        world.stop_predecessors(A);
        write(world, A)
    });
}

/// A stops, and a clone of its disk starts. The original starts in place when it next has its turn.
fn stop_and_clone(world: &mut World, third_returns: bool) -> Verdict {
    pair_up(world)?;
    shut_down(world, &[A], 0)?;
    happen(world, [Fault::BackUp(B), Fault::CloneDisk(A)], 0);
    assert!(world.has_twin(A));
    happen(world, third_returns.then_some(Fault::Restart(C, Comeback::Intact)), 2000);
    Ok(())
}

#[test]
fn an_original_does_not_go_on_with_an_old_disk_of_its_partner() {
    needs(rules::MarkedPairsNeedThird, &three(), |world| {
        stop_and_clone(world, true)?;
        write(world, B)?;
        happen(world, [Fault::Kill(C)], 0);
        wake_the_original(world);
        Ok(())
    });
}

#[test]
fn a_clone_does_not_join_before_the_third_has_heard_of_it() {
    needs(rules::RebootedPairsNeedThird, &three(), |world| {
        stop_and_clone(world, false)?;
        attempt(world, B, Set(KEY), 1000);
        happen(world, [Fault::Kill(B), Fault::Swap(A), Fault::Restart(C, Comeback::Intact)], 0);
        happen(world, [Fault::Restart(B, Comeback::Old)], 2000);
        attempt(world, B, Read(KEY), 1000);
        Ok(())
    });
}

/// The original starts on `comeback`, and goes on with B. A clone then starts from the disk of the clean stop.
fn clone_an_earlier_stop(world: &mut World, comeback: Comeback) -> Verdict {
    pair_up(world)?;
    happen(world, [Fault::BackUp(A)], 0);
    shut_down(world, &[A], 0)?;
    let image = world.image_of(A);
    happen(world, [Fault::Restart(A, comeback)], 2000);
    write(world, A)?;
    happen(world, [Fault::BackUp(B)], 100);
    world.clone_from_image(A, image);
    happen(world, [Fault::Restart(C, Comeback::Intact)], 2000);
    attempt(world, B, Set(KEY), 1000);
    happen(world, [Fault::Kill(C)], 0);
    wake_the_original(world);
    Ok(())
}

#[test]
fn nor_does_it_join_once_the_original_has_gone_on() {
    needs(rules::PassedMarksProveNothing, &three(), |it| {
        clone_an_earlier_stop(it, Comeback::Intact)
    });
}

#[test]
fn nor_if_the_original_went_on_from_before_its_mark() {
    needs(rules::PairsSkipATerm, &three(), |it| clone_an_earlier_stop(it, Comeback::Old));
}

/// C hears nothing of the election that ends the original's mark, so only B can tell the clone of it.
#[test]
fn among_three_of_five_one_partner_shows_that_a_mark_has_been_passed() {
    let story = |world: &mut World| {
        leave_three_of_five(world);
        shut_down(world, &[A], 0)?;
        let image = world.image_of(A);
        world.hold(|packet| is_for(packet, C));
        happen(world, [Fault::Restart(A, Comeback::Intact)], 2000);
        assert!(replica(world, C).term < replica(world, B).term);
        world.clone_from_image(A, image);
        happen(world, [D, E].map(|node| Fault::Restart(node, Comeback::Intact)), 3000);
        assert_eq!(replica(world, A).role, Role::Waiting(vec![A]), "the clone has joined");
        world.held().clear();
        world.release();
        Ok(())
    };
    holds(&five(), story);
    let verdict = rules::PassedMarksProveNothing.broken_in(|| tell(&five(), 0, story));
    assert!(verdict.is_err_and(|it| it.evidence.contains("the clone has joined")));
}
