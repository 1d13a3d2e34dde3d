//! Replicas that have no log, because they have lost it or have never had one.

use tessel_sim::{Order, rules};
use tessel_wire::Standing;
use tessel_wire::placement::Wish;
use tessel_wire::replica::{Body, Message};
use tessel_wire::worker::Request;

use super::*;

const JOINER: NodeId = NodeId(4);
const NEW: HostId = HostId(4);

/// The joiner's host has followers on A and B. Neither has been sent its first state when A loses its disk.
#[test]
fn one_lost_disk_mends_itself_beside_a_follower_that_has_never_had_a_log() {
    holds(&Hardware::plain(3, 1), |world| {
        let is_for_new_host = |it: &tessel_sim::Packet| {
            matches!(it.message, PeerMessage::Replica(NEW, _)) && it.body().is_some()
        };
        world.hold(is_for_new_host);
        happen(world, [Fault::Order(Order::Join)], 500);
        let [_, lost, blank] = world.map().hosts[&NEW][..] else { panic!("it has three replicas") };
        happen(world, restart(lost, Comeback::Empty), 0);
        world.held().clear();
        world.release();
        world.hold(move |packet| is_for_new_host(packet) && packet.to == blank);
        world.run_for(ms(2000));
        assert!(!world.needs_consent(lost) && world.leader(NEW).is_some());
        let replicas = world.node(lost).expect("it is up").status().copies;
        assert!(replicas.iter().all(|it| it.replica.term.0 < 1000), "it leapt as if two were lost");
        Ok(())
    });
}

/// Tells a story in which no override is given, and `host` follows none. It follows one if replicas may leap unasked.
fn follows_no_override(hardware: &Hardware, host: HostId, story: impl Fn(&mut World) -> Verdict) {
    let story = |world: &mut World| {
        story(world)?;
        world.run_until("every replica to be back", |world| world.is_healthy())?;
        world.run_for(ms(1000));
        let state = world.node(world.map().hosts[&host][0]).and_then(|it| it.state(host));
        let mark = state.expect("the home is up").state().version(Key::override_mark(host));
        assert!(mark.0 <= 1, "it has followed an override");
        Ok(())
    };
    holds(hardware, story);
    let verdict = rules::OnlyOverridesLeap.broken_in(|| tell(hardware, 0, story));
    assert!(verdict.is_err_and(|it| it.evidence.contains("it has followed an override")));
}

/// Both followers are still blank when one of them restarts, though the joiner has been elected.
#[test]
fn a_new_host_does_not_take_its_blank_followers_for_an_override() {
    follows_no_override(&Hardware::plain(3, 1), NEW, |world| {
        world.hold(|it| {
            matches!(it.message, PeerMessage::Replica(NEW, _))
                && matches!(it.body(), Some(Body::Append { .. } | Body::Chunk(_)))
        });
        happen(world, [Fault::Order(Order::Join)], 500);
        let follower = world.map().hosts[&NEW][1];
        happen(world, restart(follower, Comeback::Intact), 500);
        world.release();
        Ok(())
    });
}

#[test]
fn nor_does_a_host_of_five_that_has_lost_two_disks() {
    follows_no_override(&five::five(), HOST, |world| {
        world.empty_together(&[B, C]);
        happen(world, [B, C].map(|node| Fault::Restart(node, Comeback::Intact)), 1000);
        Ok(())
    });
}

/// Nothing passes to or from the joiner, except its order to found the followers.
fn join_unheard(world: &mut World) -> [NodeId; 3] {
    world.hold(|packet| [packet.from, packet.to].contains(&JOINER));
    happen(world, [Fault::Order(Order::Join)], 200);
    world.tell_nodes(&Request::Found(NEW));
    world.run_for(ms(200));
    world.map().hosts[&NEW].clone().try_into().expect("it has three replicas")
}

#[test]
fn founded_followers_serve_a_new_host_whose_joiner_died_before_it_spoke() {
    holds(&Hardware::plain(3, 1), |world| {
        join_unheard(world);
        world.inflict(Fault::PowerOff(JOINER));
        world.held().clear();
        world.run_for(ms(6000));
        assert!(world.leader(NEW).is_some());
        Ok(())
    });
}

/// The joiner and one follower have a write. That follower goes back to before the joiner spoke.
#[test]
fn they_wait_for_a_joiner_that_either_has_heard() {
    needs(rules::OnlyUnstartedJoinersAreSkipped, &Hardware::plain(3, 1), |world| {
        let ([_, old, behind], key) = (join_unheard(world), VarId::root(NEW).at(0));
        world.inflict(Fault::BackUp(old));
        world.release();
        world.run_for(ms(1000));
        regroup(world, &[behind]);
        attempt(world, JOINER, Set(key), 500);
        regroup(world, &[JOINER]);
        happen(world, restart(old, Comeback::OldAnyway), 6500);
        attempt(world, behind, Read(key), 1000);
        Ok(())
    });
}

#[test]
#[should_panic(expected = "the new host waits for its dead joiner")]
fn known_issue_they_serve_though_the_joiner_spoke_to_one_before_it_died() {
    let world = &mut World::ready_on(Hardware::plain(3, 1), 0).unwrap();
    let [_, first, _] = join_unheard(world);
    let held = std::mem::take(world.held());
    held.into_iter().filter(|packet| packet.to == first).for_each(|packet| world.pass(packet));
    world.run_for(ms(100));
    happen(world, [Fault::PowerOff(JOINER)], 7000);
    assert!(world.leader(NEW).is_some(), "the new host waits for its dead joiner");
}

/// A follower and a node with no replica are both being rebuilt, when a drain moves the host to that node. Returns the two.
fn move_to_a_folder_that_is_being_rebuilt(world: &mut World) -> [NodeId; 2] {
    let [_, lost, leaver] = world.map().hosts[&HOST][..] else { panic!("it has three replicas") };
    let newcomer = world.nodes().into_iter().find(|it| !world.map().hosts[&HOST].contains(it));
    let both = [lost, newcomer.expect("there are four nodes")];
    world.hold(move |packet| {
        matches!(packet.message, PeerMessage::Replica(_, Message::Answer { .. }))
            && both.contains(&packet.to)
    });
    both.into_iter().for_each(|node| world.restart_on_copy(node));
    happen(world, [Fault::Order(Order::Stand(leaver, Standing::Drained))], 2000);
    assert!(world.map().wanted(HOST).contains(&both[1]));
    world.held().clear();
    world.release();
    world.run_for(ms(10_000));
    both
}

#[test]
fn a_host_that_has_lost_one_disk_needs_no_operator_to_move_to_another_that_is_being_rebuilt() {
    let story = |world: &mut World| {
        let both = move_to_a_folder_that_is_being_rebuilt(world);
        for node in both {
            let ReplicaStatus { role, term, .. } = replica(world, node);
            assert_eq!(role, Role::Follower, "it takes no part");
            assert!(term.0 < 1000, "it leapt");
        }
        // The hosts that were on both nodes have lost two disks.
        both.into_iter().for_each(|node| world.consent(node));
        write(world, A)
    };
    let hardware = Hardware::plain(4, 1);
    holds(&hardware, story);
    let verdict = rules::SteadyLeaderAdmitsLostLogs.broken_in(|| tell(&hardware, 0, story));
    assert!(verdict.is_err_and(|it| it.evidence.contains("it takes no part")));
}

/// Whether the host serves once both folders have caught up in it, but not in their other hosts, and have then come back so.
fn serves_after(comeback: impl Fn(&mut World, NodeId)) -> bool {
    let world = &mut World::ready_on(Hardware::plain(4, 1), 0).unwrap();
    let both = move_to_a_folder_that_is_being_rebuilt(world);
    assert!(both.iter().all(|&node| replica(world, node).role == Role::Follower));
    both.into_iter().for_each(|node| comeback(world, node));
    world.run_for(ms(10_000));
    let waits = |node| replica(world, node).role == Role::Waiting(vec![Role::OPERATOR]);
    assert_eq!(both.map(waits), [world.leader(HOST).is_none(); 2]);
    world.leader(HOST).is_some()
}

#[test]
fn nor_if_both_then_restart() {
    for comeback in [Comeback::Intact, Comeback::Rebooted] {
        let serves = || serves_after(|world, node| happen(world, restart(node, comeback), 0));
        assert!(serves() && !rules::HostsAreRebuiltOneByOne.broken_in(serves));
    }
}

#[test]
fn but_it_does_if_both_then_start_on_copies_again() {
    assert!(!serves_after(|world, node| world.restart_on_copy(node)));
}

/// Its folder is still being rebuilt, when the new host is given a replica there.
#[test]
fn a_host_is_made_though_a_folder_is_being_rebuilt() {
    holds(&Hardware::plain(3, 1), |world| {
        world.hold(|packet| is_for(packet, C));
        world.restart_on_copy(C);
        world.run_for(ms(1000));
        world.wish(Wish::Own(1));
        world.run_until("the new host to be led", |world| {
            world.map().hosts.contains_key(&NEW) && world.leader(NEW).is_some()
        })?;
        world.release();
        Ok(())
    });
}
