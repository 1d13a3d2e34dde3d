//! Paused workers, slow links and silent nodes.

use tessel_wire::host::Decision;

use super::*;

#[test]
fn a_paused_or_dead_worker_soon_loses_its_lock() {
    for fault in [Fault::PauseWorker(1), Fault::KillWorker(1)] {
        tell(|world| {
            let holder = world.call(1, [Read(A), Sleep(ms(50)), Append(A)]);
            world.run_for(ms(10));
            world.complete(0, [Set(A)])?;
            world.run_until("a rerun", |world| the_call(world, holder).attempts.len() == 2)?;
            world.inflict(fault.clone());
            let call = world.complete(2, [Append(A)])?;
            let call = the_call(world, call);
            assert!(call.ended() - call.began < ms(120), "{call:?}");
            Ok(())
        });
    }
}

/// Worker 0 writes `A` flat out, while `hinder` is done again and again to a call of worker 1.
fn commits_though(world: &mut World, steps: &[Step], hinder: impl Fn(&mut World)) -> Verdict {
    let over = world.now() + ms(8000);
    world.repeat(0, [Set(A), Sleep(ms(10))], ms(8000));
    let call = world.call(1, steps);
    while the_call(world, call).end.is_none() {
        assert!(world.now() < over, "it starved until the load was over");
        hinder(world);
    }
    assert!(the_call(world, call).attempts.len() <= 8);
    world.run_for(over - world.now());
    Ok(())
}

#[test]
fn a_worker_that_seldom_gets_to_run_keeps_its_lock_for_longer_each_time() {
    tell(|world| {
        commits_though(world, &[Read(A), Sleep(ms(30)), Append(A)], |world| {
            world.run_for(ms(5));
            world.inflict(Fault::PauseWorker(1));
            world.run_for(ms(300));
            world.inflict(Fault::ResumeWorker(1));
        })
    });
}

#[test]
fn a_call_behind_a_slow_link_keeps_its_lock_for_longer_each_time() {
    for steps in [vec![Append(A)], vec![Append(A), Append(C)]] {
        tell(|world| {
            world.hold(|it| it.from == NodeId(2) && it.to == ONE && it.request().is_some());
            commits_though(world, &steps, |world| {
                world.run_for(ms(300));
                std::mem::take(world.held()).into_iter().for_each(|packet| world.pass(packet));
            })
        });
    }
}

/// The call's hosts wait longer before they fence it, but not before they check whether it has
/// committed.
#[test]
fn a_slow_call_whose_node_dies_before_its_decision_still_wakes_others_in_time() {
    [ms(400), ms(1000)].into_iter().for_each(slow_call_dies_before_its_decision);
}

/// The call's worker is paused three times, for `pause` each time.
fn slow_call_dies_before_its_decision(pause: Duration) {
    tell(|world| {
        let parked = world.call(1, [AwaitChange(B)]);
        // The aborts of the earlier attempts must get through, or no later attempt could read B.
        world.hold(|it| {
            it.from == NodeId(3)
                && matches!(it.request(), Some(Request::Decide(_, Decision::Commit(_))))
        });
        world.repeat(0, [Set(A), Sleep(ms(10))], ms(8000));
        let slow = world.call(2, [Read(A), Sleep(ms(30)), Append(A), Append(B)]);
        for attempt in 2..=4 {
            world.run_until("a rerun", |world| the_call(world, slow).attempts.len() == attempt)?;
            world.inflict(Fault::PauseWorker(2));
            world.run_for(pause);
            world.inflict(Fault::ResumeWorker(2));
        }
        world.run_until("its commit", |world| the_call(world, slow).end.is_some())?;
        world.inflict(Fault::KillWorker(2));
        world.inflict(Fault::PowerOff(NodeId(3)));
        let committed = world.now();
        world.run_until("the wake", |world| the_call(world, parked).end.is_some())?;
        let took = world.now() - committed;
        assert!(!world.held().is_empty(), "the decision was never held");
        assert!(took < ms(1000), "the wake took {took:?}");
        Ok(())
    });
}

/// For two seconds every abort that the call's node sends is lost, though it still answers pings.
/// The call often gets past its first attempt even so, and must once aborts arrive again.
#[test]
fn a_call_commits_though_the_aborts_of_its_earlier_attempts_are_lost() {
    const SEEDS: u64 = 16;
    let reruns_meanwhile = |&seed: &u64| {
        let mut world = World::ready(3, 3, seed).unwrap();
        let parked = world.call(1, [AwaitChange(B)]);
        world.hold(|it| {
            it.from == NodeId(3)
                && matches!(it.request(), Some(Request::Decide(_, Decision::Refused)))
        });
        world.repeat(0, [Set(A), Sleep(ms(10))], ms(4000));
        let slow = world.call(2, [Read(A), Sleep(ms(30)), Append(A), Append(B)]);
        world.run_for(ms(2000));
        let has_rerun = the_call(&world, slow).attempts.len() > 1;
        assert!(!std::mem::take(world.held()).is_empty(), "seed {seed}: no abort was lost");
        world.release();
        world.run_for(ms(2000));
        for call in [slow, parked] {
            let end = the_call(&world, call).end;
            assert!(matches!(end, Some((_, End::Done))), "seed {seed}: {end:?}");
        }
        has_rerun
    };
    let prompt = (0..SEEDS).filter(reruns_meanwhile).count() as u64;
    assert!(prompt >= SEEDS / 2, "the call reran meanwhile in only {prompt} seeds");
}

#[test]
fn a_call_that_cannot_hear_a_host_soon_loses_its_locks() {
    let [two, three] = [NodeId(2), NodeId(3)];
    for cut in [Fault::Cut(vec![three], vec![two]), Fault::Cut(vec![ONE, three], vec![two])] {
        tell(|world| {
            let holder = world.call(1, [Read(A), Sleep(ms(50)), Read(B), Read(C), Append(A)]);
            world.run_for(ms(10));
            world.complete(0, [Set(A), Set(B)])?;
            world.run_until("a rerun", |world| the_call(world, holder).attempts.len() == 2)?;
            world.inflict(cut.clone());
            world.inflict_after(ms(3000), Fault::Heal);
            let call = world.complete(0, [Append(A)])?;
            let call = the_call(world, call);
            assert!(call.ended() - call.began < ms(400), "{call:?}");
            Ok(())
        });
    }
}

#[test]
fn marks_do_not_wait_for_the_link_between_two_participants() {
    tell(|world| {
        world.complete(0, [Read(B)])?;
        world.hold(|packet| {
            packet.from == NodeId(2) && packet.to == ONE && packet.reply().is_some()
        });
        world.call(0, [Set(A), Set(B)]);
        world.run_for(ms(20));
        world.inflict(Fault::Cut(vec![ONE], vec![NodeId(2)]));
        world.inflict(Fault::Cut(vec![NodeId(2)], vec![ONE]));
        world.inflict_after(ms(3000), Fault::Heal);
        let call = world.complete(2, [Append(B)])?;
        let call = the_call(world, call);
        assert!(call.ended() - call.began < ms(600), "{call:?}");
        Ok(())
    });
}

#[test]
fn outcomes_and_fences_do_not_pile_up_behind_a_paused_worker() {
    tell(|world| {
        world.call(1, [Set(A), Set(B)]);
        world.run_until("its commit to leave", |world| !world.history().commits.is_empty())?;
        world.inflict(Fault::PauseWorker(1));
        world.repeat(2, [Set(A), Set(B), Sleep(ms(5))], ms(2000));
        for _ in 0..10 {
            world.run_for(ms(200));
            world.inflict(Fault::Disconnect(2));
        }
        world.run_for(ms(20_000));
        let replicas =
            world.nodes().into_iter().flat_map(|id| world.node(id).unwrap().status().copies);
        assert!(replicas.map(|replica| replica.outcomes).max() <= Some(1));
        Ok(())
    });
}

#[test]
fn a_doubt_is_resolved_by_another_worker_much_later_and_twice() {
    tell(|world| {
        world.complete(0, [Read(B)])?;
        world.hold(|packet| packet.reply().is_some());
        let call = world.call_with(0, [Set(A), Set(B)], Patience::Deadline(ms(50)));
        world.run_for(ms(60));
        let Some((_, End::InDoubt(id))) = the_call(world, call).end else {
            panic!("it is not in doubt")
        };
        world.mend();
        for worker in [1, 2] {
            world.run_for(ms(60_000));
            world.nodes().into_iter().for_each(|node| world.inflict(Fault::PowerOff(node)));
            world.settle()?;
            world.resolve(worker, id);
        }
        world
            .run_until("both answers", |world| world.history().commits[&id].verdicts.len() >= 2)?;
        assert!(world.history().commits[&id].timestamp().is_some());
        Ok(())
    });
}

#[test]
fn a_crowd_wakes_in_time_though_the_host_dies_right_after_the_commit() {
    for fault in [Fault::Kill(ONE), Fault::PowerOff(ONE), Fault::Pause(ONE), Fault::Isolate(ONE)] {
        tell(|world| {
            let bag = Items::Bag(world.create(0, [Create(HostId(1), Shape::Bag)])?[0]);
            for worker in [1, 2].repeat(40) {
                world.call(worker, [AwaitChange(A)]);
                world.call(worker, [AwaitChange(A), Retry]);
                world.call(worker, [Pop(bag)]);
            }
            world.run_for(ms(1500));
            world.complete(2, [Set(A), Put(bag), Set(B)])?;
            world.inflict(fault.clone());
            world.run_for(ms(2000));
            Ok(())
        });
    }
}

#[test]
fn a_long_park_sleeps_through_restarts_and_wakes_for_a_change() {
    tell(|world| {
        let parked = world.call(1, [AwaitChange(A)]);
        for node in world.nodes() {
            world.run_for(ms(70_000));
            world.inflict(Fault::Kill(node));
            world.inflict_after(ms(1000), Fault::Restart(node, Comeback::Empty));
        }
        world.run_for(ms(70_000));
        world.complete(0, [Rewrite(A), Set(B)])?;
        world.run_for(ms(1000));
        assert_eq!(the_call(world, parked).attempts.len(), 1);
        world.complete(0, [Set(A)])?;
        world.run_for(ms(1000));
        assert_eq!(the_call(world, parked).attempts[1].reason, Reason::Woken);
        Ok(())
    });
}

/// The interim leader's own gateway runs the recovery, and has never had a reason to learn who
/// leads.
#[test]
fn a_stand_in_drops_an_aborted_prepare_while_the_home_stays_silent() {
    tell(|world| {
        world.hold(|packet| match packet.request() {
            Some(Request::Commit(proposal) | Request::Prepare(proposal)) => {
                proposal.part.writes.len() == 2
            }
            request => packet.from == NodeId(3) && matches!(request, Some(Request::Decide(..))),
        });
        world.call(2, [Set(A), Set(B), Set(B.var.at(1))]);
        world.run_for(ms(20));
        world.inflict(Fault::KillWorker(2));
        world.inflict(Fault::Pause(ONE));
        world.run_for(ms(1000));
        let interim_leader = world.node(world.leader(HostId(1)).unwrap()).unwrap();
        assert!(interim_leader.status().copies.iter().all(|replica| replica.undecided == 0));
        Ok(())
    });
}

#[test]
fn a_body_sees_the_lost_commits_of_only_one_of_two_cut_off_leaders() {
    const A2: Key = VarId::root(HostId(1)).at(1);
    // With a slow clock, a leader takes seconds to notice.
    let strand = |world: &mut World, node| {
        world.inflict(Fault::Skew(node, Duration::ZERO, 100));
        world.inflict(Fault::Isolate(node));
    };
    tell(|world| {
        world.complete(0, [Set(A)])?;
        strand(world, ONE);
        world.run_for(ms(600));
        world.complete(1, [Set(A)])?;
        strand(world, NodeId(2));
        for key in [A, A2] {
            world.call(1, [Set(key)]);
            world.run_for(ms(100));
        }
        world.call(1, [ReadMany(vec![A, A2])]);
        // The first leader's timestamps run past its timestamp bound, and in among the second's.
        for _ in 0..40 {
            world.call(0, [Set(A)]);
            world.run_for(ms(30));
        }
        world.inflict(Fault::Heal);
        world.inflict(Fault::Isolate(NodeId(2)));
        world.complete(2, [Set(A)]).map(drop)
    });
}

#[test]
fn a_fence_is_swept_by_a_later_leader_that_no_one_speaks_to() {
    let outcomes = |world: &World| {
        let replica = world.node(NodeId(3)).and_then(|node| node.state(HostId(2)));
        replica.expect("node 3 has a replica of host 2").state().outcomes().count()
    };
    tell(|world| {
        world.inflict(Fault::SkewWorker(0, Duration::from_secs(86_400)));
        world.hold(|packet| {
            matches!(packet.request(), Some(Request::Commit(_) | Request::Prepare(_)))
        });
        world.call_with(0, [Set(B)], Patience::Deadline(ms(20)));
        world.run_until("a fence", |world| outcomes(world) > 0)?;
        world.run_for(ms(2000));
        world.inflict(Fault::Kill(NodeId(2)));
        world.run_for(ms(1000));
        world.inflict(Fault::Restart(NodeId(2), Comeback::Intact));
        world.run_until("the fence to go", |world| outcomes(world) == 0)
    });
}

#[test]
fn a_silent_leader_is_seldom_probed_and_its_successor_answers_unasked() -> Verdict {
    let mut world = World::ready(5, 5, 0)?;
    let has_no_replica = |node: &NodeId| world.map().holders(HostId(1)).all(|it| it != *node);
    let stranger = world.nodes().into_iter().find(has_no_replica).expect("two nodes have none");
    let is_probe = move |packet: &Packet| {
        let is_for_host =
            matches!(&packet.message, PeerMessage::ToHost(it) if it.host == HostId(1));
        packet.from == stranger && is_for_host && packet.request() == Some(&Request::Probe)
    };
    world.inflict(Fault::PowerOff(ONE));
    world.hold(is_probe);
    let call = world.call(stranger.0 as usize - 1, [Set(A)]);
    world.run_for(ms(200));
    let probes = std::mem::take(world.held());
    assert_eq!(probes.len(), 2 * 3, "each replica is asked twice");
    // No election is over yet, and no later probe arrives.
    probes.into_iter().for_each(|probe| world.pass(probe));
    world.run_for(ms(400));
    assert!(matches!(the_call(&world, call).end, Some((_, End::Done))));
    Ok(())
}

#[test]
fn a_node_that_is_cut_off_from_many_hosts_says_little_and_is_soon_back() -> Verdict {
    const NODES: u32 = 40;
    let mut world = World::ready(NODES as usize, 1, 0)?;
    let everywhere: Vec<_> = (1..=NODES).map(|host| VarId::root(HostId(host)).at(0)).collect();
    world.hold(|packet| packet.from == ONE && packet.request().is_some());
    let call = world.call(0, [ReadMany(everywhere)]);
    world.run_for(ms(2000));
    world.held().clear();
    world.run_for(ms(1000));
    let sent = std::mem::take(world.held()).len();
    assert!(sent < 100, "{sent} requests in a second");
    world.release();
    world.run_for(ms(200));
    assert!(matches!(the_call(&world, call).end, Some((_, End::Done))));
    Ok(())
}

#[test]
fn with_one_node_dead_the_others_come_back_from_clean_stops_with_any_disk() {
    for comeback in [Comeback::Intact, Comeback::Old, Comeback::Empty] {
        tell(|world| {
            world.inflict(Fault::Kill(NodeId(3)));
            for node in [NodeId(2), ONE, ONE] {
                world.inflict(Fault::BackUp(node));
                world.complete(0, [Append(A), Append(B), Append(C)])?;
                // A commit that only the stopped node and the dead one had would be reason to wait.
                world.run_for(ms(200));
                world.inflict(Fault::Retire(node));
                world.run_until("the node to exit", |world| world.node(node).is_none())?;
                world.inflict(Fault::Restart(node, comeback));
                let is_led = |world: &World| {
                    world.map().hosts.keys().all(|&host| world.leader(host).is_some())
                };
                world.run_for(ms(1000));
                if comeback == Comeback::Empty {
                    world.stop_predecessors(node);
                }
                world.run_until("every host to be led", is_led)?;
            }
            world.complete(0, [Append(A), Append(B), Append(C)]).map(drop)
        });
    }
}

/// The hosts need no timeout to find that the gateway has gone, since its connections close.
#[test]
fn a_commit_whose_gateway_is_killed_before_its_decision_holds_up_readers_only_briefly() {
    tell(|world| {
        world.hold(|it| it.from == NodeId(3) && matches!(it.request(), Some(Request::Decide(..))));
        world.complete(2, [Set(A), Set(B)])?;
        world.inflict(Fault::KillWorker(2));
        world.inflict(Fault::Kill(NodeId(3)));
        let killed = world.now();
        world.complete(0, [Read(A)])?;
        assert!(!world.held().is_empty(), "the decision was never held");
        assert!(world.now() - killed < ms(45), "the read took {:?}", world.now() - killed);
        Ok(())
    });
}
