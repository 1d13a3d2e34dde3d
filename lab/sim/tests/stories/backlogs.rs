//! A backlog of calls that wait for one thing must not hold up the calls that need something else.

use super::*;

fn on_nodes(nodes: usize, story: impl Fn(&mut World) -> Verdict) {
    for seed in 0..4 {
        let verdict = World::ready(nodes, 0, seed).and_then(|mut world| {
            story(&mut world)?;
            world.judge(Fences::MustGo)
        });
        verdict.unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
}

fn array(world: &mut World, worker: usize, host: HostId) -> Verdict<VarId> {
    let shape = Shape::Array { len: 1000, fill: Content::Count(0) };
    Ok(world.create(worker, [Create(host, shape)])?[0])
}

#[test]
fn commits_that_wait_for_a_stalled_disk_do_not_stop_their_whole_gateway() {
    on_nodes(5, |world| {
        let [busy, other] = [0; 2].map(|_| world.start_worker(NodeId(3)));
        let (to, from) = (array(world, busy, HostId(1))?, array(world, busy, HostId(2))?);
        world.complete(other, [Set(C)])?;
        world.inflict(Fault::StallDisk(ONE, ms(4000)));
        (0..200).for_each(|at| _ = world.call(busy, [Add(to.at(at), 1), Add(from.at(at), 1)]));
        world.run_for(ms(1200));
        assert!(ends_within(world, ms(100), other, &[Append(C)]));
        Ok(())
    });
}

/// The calls' own gateway has no request for the host that is down, and so knows of no outage.
#[test]
fn calls_that_wait_for_an_undecided_commit_do_not_take_all_their_workers_credits() {
    on_nodes(7, |world| {
        let (first, down) = (world.map().hosts[&HostId(1)].clone(), HostId(4));
        let replicas = world.map().hosts[&down].clone();
        let is_spared = |node: &NodeId| !replicas.contains(node);
        let gateway = world.nodes().into_iter().rfind(is_spared).expect("some node is spared");
        let [writer, worker] = [first[0], gateway].map(|node| world.start_worker(node));
        let (far, near) = (VarId::root(down).at(0), A.var.at(1));
        world.complete(writer, [Set(A)])?;
        world.complete(worker, [Set(near)])?;
        let lost = replicas.iter().filter(|node| !first.contains(node)).take(2);
        lost.for_each(|&node| world.inflict(Fault::Pause(node)));
        world.call(writer, [Set(A), Set(far)]);
        world.run_for(ms(20));
        (0..500).for_each(|_| _ = world.call(worker, [Set(A)]));
        world.run_for(ms(4000));
        assert!(ends_within(world, ms(1000), worker, &[Append(near)]));
        Ok(())
    });
}

#[test]
fn the_abandoned_places_of_a_restarted_node_do_not_each_hold_up_a_queue() {
    tell(|world| {
        let holder = occupy(world, 0, A, ms(900))?;
        (0..40).for_each(|_| _ = world.call(2, [Append(A)]));
        world.run_for(ms(200));
        world.inflict(Fault::KillWorker(2));
        world.inflict(Fault::Kill(NodeId(3)));
        world.inflict(Fault::Restart(NodeId(3), Comeback::Intact));
        let call = world.complete(1, [Append(A)])?;
        let took = the_call(world, call).ended() - the_call(world, holder).ended();
        assert!(took < ms(120), "{took:?}");
        Ok(())
    });
}
