//! References that move while a collection is under way.

use crate::*;

/// Whether it asks a gateway for roots in a collection that has read two hosts or more.
fn asks_for_roots(request: &reclaim::Request) -> bool {
    matches!(request, reclaim::Request::Roots(_, hosts) if hosts.len() >= 2)
}

/// Leaves worker 1 with the only handle on a variable of host 1, which refers to one of host 2. Returns
/// the first, once host 1's collector has taken both snapshots and has asked every gateway but that worker's.
fn collect_while_only_worker_1_holds(world: &mut World) -> Verdict<VarId> {
    let outer = make(world, 0, 1)?;
    make(world, 0, 2)?;
    transact(world, 0, [Tie(1, 0), Pass(0, B), Discard(0), Discard(1)])?;
    transact(world, 1, [Grab(B)])?;
    world.run_for(MINUTE);
    // Worker 1 is enrolled only at host 2, so host 1 does not know that its new suspect is held.
    transact(world, 0, [Grab(B), Set(B)])?;
    transact(world, 0, [Pass(0, A), Discard(0)])?;
    transact(world, 0, [Set(A)])?;
    report_drops(world, 0);
    hold_next(world, |packet| is_request(packet, Party::Gateway(TWO), asks_for_roots));
    Ok(outer)
}

/// Worker 1 drops its handle, and only then is its gateway asked.
fn drop_and_finish(world: &mut World) -> Verdict {
    transact(world, 1, [Discard(0)])?;
    report_drops(world, 1);
    world.release();
    world.run_for(MINUTE);
    Ok(())
}

/// A reference moves from a worker that is yet to be asked to a host that has taken its snapshot.
#[test]
fn barrier_records_commits() {
    needs(rules::BarrierRecordsCommits, 2, |world| {
        collect_while_only_worker_1_holds(world)?;
        transact(world, 1, [Pass(0, B)])?;
        drop_and_finish(world)
    });
}

/// A worker that has been asked already reads a variable by its id, while another still holds it.
#[test]
fn barrier_records_reads() {
    needs(rules::BarrierRecordsReads, 2, |world| {
        let outer = collect_while_only_worker_1_holds(world)?;
        transact(world, 0, [Grab(outer.head())])?;
        drop_and_finish(world)
    });
}

/// A child inherits the handle, and has enrolled by the time that its parent is asked.
#[test]
fn barrier_records_adoptions() {
    needs(rules::BarrierRecordsAdoptions, 2, |world| {
        collect_while_only_worker_1_holds(world)?;
        world.fork_worker(1, ms(1));
        world.run_for(ms(20));
        drop_and_finish(world)
    });
}

/// The answer to a read is on its way for so long that what it refers to is deleted.
fn slow_answer(world: &mut World, steps: Vec<Step>) -> Verdict {
    plant(world, 1, 2, B)?;
    world.call(0, steps);
    world.hold(|packet| matches!(packet.reply(), Some(Reply::Answer(_))));
    world.run_for(ms(20));
    world.inflict(Fault::PauseWorker(0));
    world.release();
    transact(world, 1, [Set(B)])?;
    world.run_for(2 * MINUTE);
    Ok(())
}

#[test]
fn refs_are_confirmed() {
    needs(rules::RefsAreConfirmed, 2, |world| slow_answer(world, vec![Grab(B)]));
}

/// The attempt is bound to rerun, but its body would first see a reference that leads nowhere.
#[test]
fn missing_since_sweep() {
    needs(rules::MissingSinceSweep, 2, |world| slow_answer(world, vec![Follow(B)]));
}

/// The only reference is in a commit that its host has not heard the outcome of.
#[test]
fn undecided_are_roots() {
    needs(rules::UndecidedAreRoots, 2, |world| {
        make(world, 0, 1)?;
        world.hold(|packet| {
            matches!(packet.request(), Some(Request::Decide(..) | Request::QueryAndFence(_)))
        });
        transact(world, 0, [Pass(0, B), Set(A), Discard(0)])?;
        world.run_for(2 * MINUTE);
        Ok(())
    });
}

/// Two of node 1's questions for its own host come back to it late, by way of node 2: one from an earlier
/// collection and one from this. Each takes a new snapshot, whose barrier has missed a read.
#[test]
fn one_snapshot_per_host() {
    needs(rules::OneSnapshotPerHost, 2, |world| {
        let collection = Rc::new(Cell::new(0));
        let noted = collection.clone();
        world.hold(move |packet| {
            if let Some(&reclaim::Request::Examine((HostId(1), number), _)) = packet.collecting() {
                noted.set(number);
            }
            false
        });
        let outer = collect_while_only_worker_1_holds(world)?;
        transact(world, 0, [Grab(outer.head())])?;
        for number in [collection.get() - 1, collection.get()] {
            let request = reclaim::Request::Examine((HostId(1), number), Default::default());
            let body = Body::Request(Party::Host(HostId(1)), request.into());
            let mut late = world.held()[0].clone();
            (late.from, late.to) = (TWO, ONE);
            late.message =
                PeerMessage::Reclaim(reclaim::Message { origin: ONE, id: RequestId(number), body });
            world.pass(late);
            world.run_for(ms(20));
        }
        drop_and_finish(world)
    });
}

/// Host 3's leader is cut off from its followers, and its clock is too slow for it to notice. The next
/// leader stores a reference, while the old one still answers another host's collector.
#[test]
fn validation_proves_lead() {
    needs(rules::ValidationProvesLead, 5, |world| {
        let replicas = world.map().hosts[&HostId(3)].clone();
        let followers: Vec<_> = replicas.iter().copied().filter(|&node| node != THREE).collect();
        let outsider = world.nodes().into_iter().find(|node| !replicas.contains(node));
        let key = VarId::root(HostId(outsider.expect("there are five nodes").0)).at(0);
        let worker = world.start_worker(followers[0]);
        make(world, worker, key.host().0)?;
        transact(world, worker, [Pass(0, key), Pass(0, VarId::root(HostId(3)).at(0))])?;
        transact(world, worker, [Set(VarId::root(HostId(3)).at(0))])?;
        world.run_for(MINUTE);
        world.inflict(Fault::Skew(THREE, ms(0), 10));
        world.inflict(Fault::Cut(vec![THREE], followers.clone()));
        world.inflict(Fault::Cut(followers, vec![THREE]));
        transact(world, worker, [Pass(0, VarId::root(HostId(3)).at(0)), Set(key), Discard(0)])?;
        report_drops(world, worker);
        world.run_for(MINUTE);
        Ok(())
    });
}

/// A chain runs from node 1 to node 2 and back twice over, and each question about it is slow.
#[test]
fn a_chain_that_is_read_slowly_is_kept() {
    holds(2, |world| {
        for host in [2, 1, 2, 1, 2] {
            make(world, 0, host)?;
        }
        let ties = (0..4).map(|nth| Tie(nth + 1, nth));
        let steps: Vec<_> = ties.chain([Pass(0, A)]).chain((0..5).map(Discard)).collect();
        transact(world, 0, steps)?;
        world.hold(|packet| packet.collecting().is_some());
        for _ in 0..2400 {
            world.run_for(ms(25));
            std::mem::take(world.held()).into_iter().for_each(|packet| world.pass(packet));
        }
        Ok(())
    });
}
