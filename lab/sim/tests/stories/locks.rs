//! A call keeps its lock and its position in the wait queue, however slow it is.

use super::*;

#[test]
fn a_long_transaction_commits_under_writes() {
    tell(|world| {
        let long =
            [Read(A), Sleep(ms(10)), Choose(B, vec![Read(C), Read(A)]), Sleep(ms(10)), Append(C)];
        let call = commits_under(world, &[Append(A), Set(B), Set(C)], ms(300), &long)?;
        assert!(call.attempts.len() <= 5, "{call:?}");
        Ok(())
    });
}

#[test]
fn a_slow_body_keeps_its_lock_for_longer_each_time() {
    tell(|world| {
        let slow = [Read(A), Sleep(ms(4500)), Append(A)];
        commits_under(world, &[Sleep(ms(100)), Set(A)], ms(20_000), &slow).map(drop)
    });
}

#[test]
fn a_call_keeps_its_place_in_a_long_line_when_its_worker_moves() {
    const THREE: NodeId = NodeId(3);
    for fault in [Fault::Kill(THREE), Fault::PowerOff(THREE), Fault::Pause(THREE)] {
        tell(|world| {
            // Two passes, so that every worker has heard the fastest clock.
            for worker in [0, 1, 2].repeat(2) {
                world.complete(worker, [Set(A)])?;
            }
            let slow = [Read(A), Sleep(ms(200)), Append(A)];
            let join = |world: &mut World, worker, count| {
                let calls: Vec<_> = (0..count).map(|_| world.call(worker, slow.clone())).collect();
                world.run_for(ms(300));
                calls
            };
            join(world, 0, 25);
            let mover = join(world, 2, 1)[0];
            let later = join(world, 1, 5);
            world.run_for(ms(500));
            world.inflict(fault.clone());
            world.run_for(ms(12_000));
            let ended = |call| the_call(world, call).ended();
            assert!(later.iter().all(|&call| ended(mover) < ended(call)), "after {fault:?}");
            Ok(())
        });
    }
}

#[test]
fn a_call_keeps_the_age_of_a_slow_first_attempt() {
    tell(|world| {
        for worker in [0, 1, 2].repeat(2) {
            world.complete(worker, [Set(A)])?;
        }
        occupy(world, 0, A, ms(900))?;
        let dawdle = (0..10).flat_map(|at| [Read(B.var.at(at)), Sleep(ms(60))]);
        let slow = world.call(2, Vec::from_iter(dawdle.chain([Append(A)])));
        world.run_for(ms(100));
        let later = world.call(1, [Append(A)]);
        world.run_for(ms(3000));
        assert!(the_call(world, slow).ended() < the_call(world, later).ended());
        Ok(())
    });
}

/// A pop's prepare is slow to become durable, so the queue still reads as full, but no commit may rely on that.
#[test]
fn a_call_that_relies_on_a_queue_being_full_waits_for_an_undecided_pop() {
    tell(|world| {
        let queue = world.create(0, [Create(HostId(2), Shape::Queue { capacity: Some(1) })])?[0];
        world.complete(0, [PutBounded(queue, 1), Read(C)])?;
        world.run_for(ms(20));
        for node in world.nodes() {
            world.inflict(Fault::StallDisk(node, ms(40)));
        }
        world.call(1, [Pop(Items::Queue(queue)), Set(A)]);
        world.run_for(ms(5));
        let call = world.complete(2, [OrElse(vec![PutBounded(queue, 1)], vec![]), Set(C)])?;
        assert!(the_call(world, call).attempts.len() <= 4, "{:?}", the_call(world, call));
        Ok(())
    });
}

/// A consumer pops, and then makes reads that are each a round trip of over 10 ms. A younger one waits meanwhile. Returns how long it does, and whether
/// the older one has committed at its first attempt.
fn wait_behind_reads(count: usize) -> (Duration, bool) {
    let hardware = tessel_sim::Hardware { latency: ms(7), ..tessel_sim::Hardware::plain(3, 3) };
    let world = &mut World::ready_on(hardware, 0).unwrap();
    let create = Create(B.host(), Shape::Queue { capacity: None });
    let queue = Items::Queue(world.create(0, [create]).unwrap()[0]);
    world.complete(0, vec![Put(queue); 2]).unwrap();
    let reads = (1..count as u64).map(|at| Read(B.var.at(at)));
    let older = world.call(0, Vec::from_iter([Pop(queue)].into_iter().chain(reads)));
    world.run_for(ms(100));
    let younger = world.complete(2, [Pop(queue)]).unwrap();
    world.run_for(ms(100));
    let (older, younger) = (the_call(world, older), the_call(world, younger));
    (younger.ended() - younger.began, older.end.is_some() && older.attempts.len() == 1)
}

#[test]
fn a_call_keeps_its_place_though_its_host_is_slow_to_answer() {
    let story = || wait_behind_reads(120).1;
    let rule = tessel_sim::rules::SlowAnswersAreNotCharged;
    assert_eq!([story(), rule.broken_in(story)], [true, false]);
}

#[test]
fn a_body_that_goes_on_reading_there_still_gives_way() {
    let (waited, has_kept_its_place) = wait_behind_reads(2000);
    assert!(waited < ms(4500) && !has_kept_its_place, "{waited:?}");
}
