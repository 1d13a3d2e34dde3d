//! A program takes a handle that nothing has kept, as from the feed, while its variable is being deleted.

use super::*;

/// Has `worker` take a handle on `var`, read it, and keep the handle. The result says whether it has read it.
fn revive(world: &mut World, worker: usize, var: VarId) -> Rc<Cell<bool>> {
    let has_read = Rc::new(Cell::new(false));
    let told = has_read.clone();
    world.spawn(worker, async move |context| {
        let _handle = context.worker.hold(var);
        let read = async |tx: &tessel_worker::Tx, _: &_| tx.read(var.head()).await;
        told.set(context.call_with_timer_events(read, PROMISED).await.is_some());
        context.sleep(600 * MINUTE).await;
    });
    has_read
}

fn has_unfinished_deletions(world: &World) -> bool {
    world.map().hosts.keys().any(|&host| {
        let state = world.leader(host).and_then(|id| world.node(id)?.state(host));
        *state.expect("it is led").state().dooms() != Default::default()
    })
}

/// A cycle across hosts 1 and 2 is garbage. When the first packet that `at` picks is on its way, there is a `fault`, and
/// worker 2 revives the variable at the collector's peer. Returns whether it read that, and where the two variables end up.
fn revive_cycle(at: fn(&Packet) -> bool, fault: fn(&mut World, NodeId)) -> (bool, [Residence; 2]) {
    let world = &mut World::ready(3, 3, 0).unwrap();
    let cycle = litter(world, 0, [1, 2]).unwrap();
    hold_next(world, at);
    let peer = world.held()[0].to;
    fault(world, peer);
    let has_read = revive(world, 2, cycle[peer.0 as usize - 1]);
    world.run_for(ms(2000));
    std::mem::take(world.held()).into_iter().for_each(|it| world.pass(it));
    world.run_for(MINUTE);
    world.held().clear();
    world.release();
    world.run_for(2 * MINUTE);
    assert!(!has_unfinished_deletions(world));
    (has_read.get(), cycle.map(|var| world.residence(var)))
}

fn is_doom(packet: &Packet) -> bool {
    matches!(packet.collecting(), Some(reclaim::Request::Doom(..)))
}

fn is_deletion(packet: &Packet) -> bool {
    matches!(packet.collecting(), Some(reclaim::Request::Sweep(reclaim::Sweep::Free(..))))
}

fn is_torn((has_read, residences): (bool, [Residence; 2])) -> bool {
    has_read && residences.contains(&Residence::Gone)
}

#[test]
fn garbage_that_a_call_has_read_stays_with_all_that_it_refers_to() {
    let story = || revive_cycle(is_doom, |_, _| {});
    assert_eq!(story(), (true, [Residence::Live; 2]));
    assert_eq!(rules::RevivedGarbageStays.broken_in(story), (true, [Residence::Gone; 2]));
}

#[test]
fn no_call_reads_garbage_whose_deletion_is_on_its_way() {
    let story = || revive_cycle(is_deletion, |_, _| {});
    assert_eq!(story(), (false, [Residence::Gone; 2]));
    assert_eq!(rules::DoomedVariablesWait.broken_in(story), (true, [Residence::Gone; 2]));
}

#[test]
fn a_deletion_that_a_failover_interrupts_is_finished() {
    let story = || {
        revive_cycle(is_deletion, |world, peer| {
            world.held().clear();
            world.inflict(Fault::Kill(peer));
            world.release();
        })
    };
    assert_eq!(story(), (false, [Residence::Gone; 2]));
}

#[test]
fn so_is_one_whose_collector_dies() {
    let story = || {
        revive_cycle(is_deletion, |world, _| {
            let collector = world.held().remove(0).from;
            world.inflict(Fault::Kill(collector));
        })
    };
    assert_eq!(story(), (false, [Residence::Gone; 2]));
    assert!(is_torn(rules::SentencesAreCarriedOut.broken_in(story)));
}

#[test]
fn garbage_can_be_revived_if_its_collector_dies_before_the_sentence() {
    let result = revive_cycle(is_doom, |world, _| {
        let doom = world.held().remove(0);
        let collector = doom.from;
        world.hold(tells_of_revivals);
        world.pass(doom);
        world.run_for(ms(100));
        world.inflict(Fault::Kill(collector));
    });
    assert_eq!(result, (true, [Residence::Live; 2]));
}

fn tells_of_revivals(packet: &Packet) -> bool {
    matches!(&packet.message, PeerMessage::Reclaim(reclaim::Message { body: Body::Reply(Some(it)), .. })
        if matches!(**it, reclaim::Reply::Revived(_)))
}

#[test]
fn revived_garbage_stays_though_its_collector_never_hears_of_that() {
    let story = || revive_cycle(is_doom, |world, _| world.hold(tells_of_revivals));
    assert_eq!(story(), (true, [Residence::Live; 2]));
    assert!(is_torn(rules::LostDoomsAreRevivals.broken_in(story)));
}

/// Makes random garbage. Its collectors' messages are then lost, repeated and reordered, while nodes crash and a worker
/// revives variables. Returns whether the worker read any, and whether any of those leads to one that has gone.
fn revive_at_random(seed: u64) -> (bool, bool) {
    const VARS: usize = 4;
    let (world, mut rng) = (&mut World::ready(3, 3, seed).unwrap(), fastrand::Rng::with_seed(seed));
    let vars = [(); VARS].map(|()| make(world, 0, rng.u32(1..=3)).unwrap());
    let next = [(); VARS].map(|()| rng.usize(..VARS));
    let ties = (0..VARS).map(|it| Tie(next[it], it));
    transact(world, 0, Vec::from_iter(ties.chain((0..VARS).map(Discard)))).unwrap();

    world.hold(|it| {
        use reclaim::Request::*;
        tells_of_revivals(it)
            || matches!(
                it.collecting(),
                Some(Doom(..) | Reprieve(..) | Sweep(_) | Fate(..) | HasDooms(_))
            )
    });
    let (mut revivals, mut late, end) = (Vec::new(), Vec::new(), world.now() + 2 * MINUTE);
    while world.now() < end {
        world.run_for(ms(50));
        let Some(packet) = world.held().pop() else { continue };
        if rng.u32(..6) == 0 {
            let node = NodeId(rng.u32(1..=3));
            world.inflict(Fault::Kill(node));
            world.run_for(ms(rng.u64(..2000)));
            world.inflict(Fault::Restart(node, Comeback::Intact));
        }
        if rng.u32(..3) == 0 {
            let index = rng.usize(..VARS);
            revivals.push((index, revive(world, 2, vars[index])));
            world.run_for(ms(rng.u64(..100)));
        }
        late.extend(rng.bool().then(|| packet.clone()));
        let repeat = (!late.is_empty() && rng.bool()).then(|| late.remove(rng.usize(..late.len())));
        (rng.u32(..3) > 0)
            .then_some(packet)
            .into_iter()
            .chain(repeat)
            .for_each(|it| world.pass(it));
    }
    world.release();
    world.run_for(2 * MINUTE);
    assert!(!has_unfinished_deletions(world), "seed {seed}");

    let read = Vec::from_iter(revivals.iter().filter(|it| it.1.get()).map(|it| it.0));
    let reached = |&first| std::iter::successors(Some(first), |&it| Some(next[it])).take(VARS);
    let is_gone = |index: usize| world.residence(vars[index]) == Residence::Gone;
    (!read.is_empty(), read.iter().flat_map(reached).any(is_gone))
}

#[test]
fn whatever_fails_no_variable_that_a_call_has_read_leads_to_a_deleted_one() {
    let runs = Vec::from_iter((0..40).map(revive_at_random));
    assert_eq!(runs.iter().position(|&(_, is_torn)| is_torn), None);
    assert!(runs.iter().any(|&(has_read, _)| has_read));
    for rule in [rules::LostDoomsAreRevivals, rules::SentencesAreCarriedOut] {
        assert!(rule.broken_in(|| (0..400).any(|seed| revive_at_random(seed).1)));
    }
}
