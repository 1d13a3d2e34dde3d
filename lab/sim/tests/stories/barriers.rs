//! A read barrier holds votes only while that is of use to its reader, and claims seldom meet an undecided job.

use tessel_sim::rules;
use tessel_worker::{Supply, Tx, WorkQueue};

use super::jobs::{HOUR, begin, job, transact};
use super::*;

fn work_queue(world: &mut World) -> WorkQueue {
    transact(world, async |tx| WorkQueue::create(tx, B.host(), 2))
}

/// Starts a submit that also writes on another host, and returns its call.
fn submit(world: &mut World, queue: WorkQueue, number: u8) -> usize {
    let call = world.history().calls.len();
    begin(world, 0, async move |tx: &Tx| {
        tx.write(C.var.at(100 + u64::from(number)), job(number))?;
        queue.put(tx, &job(number))
    });
    call
}

fn hold_decisions(world: &mut World) {
    world.hold(|packet| matches!(packet.request(), Some(Request::Decide(..))));
}

/// Two claims meet an undecided submit, and each may raise a barrier. One gets the job, and the other waits for the next.
#[test]
fn a_claim_that_waits_for_a_job_holds_up_no_submit() {
    let is_prompt = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let queue = work_queue(world);
        submit(world, queue, 1);
        transact(world, async move |tx| queue.claim(tx, HOUR).await);
        hold_decisions(world);
        submit(world, queue, 2);
        for worker in [1, 2] {
            begin(world, worker, async move |tx| {
                queue.claim(tx, HOUR).await?;
                std::future::pending::<Result<(), _>>().await
            });
        }
        world.release();
        world.run_for(ms(2));
        let next = submit(world, queue, 3);
        the_call(world, next).end.is_some()
    };
    let with_barriers = || [is_prompt(), rules::QueuedReadersHoldNoVotes.broken_in(is_prompt)];
    assert!(is_prompt());
    assert_eq!(rules::NewClaimsRaiseNoBarrier.broken_in(with_barriers), [true, false]);
}

/// The claim meets a submit whose decision is late.
#[test]
fn a_claim_that_waits_for_one_submit_holds_up_no_other() {
    let is_prompt = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let queue = work_queue(world);
        submit(world, queue, 1);
        transact(world, async move |tx| queue.claim(tx, HOUR).await);
        let first = Cell::new(None);
        world.hold(move |packet| match packet.request() {
            Some(&Request::Decide(id, _)) => {
                first.set(first.get().or(Some(id)));
                first.get() == Some(id)
            }
            _ => false,
        });
        submit(world, queue, 2);
        begin(world, 1, async move |tx| queue.claim(tx, HOUR).await);
        let next = submit(world, queue, 3);
        the_call(world, next).end.is_some()
    };
    assert_eq!([is_prompt(), rules::NewClaimsRaiseNoBarrier.broken_in(is_prompt)], [true, false]);
}

/// The counter always has intents, and rivals keep taking the items.
#[test]
fn a_consumer_that_reads_a_busy_counter_is_not_starved() {
    tell(|world| {
        let shapes = [Shape::One(Content::Count(0)), Shape::Bag];
        let vars = world.create(0, shapes.map(|shape| Create(B.host(), shape)))?;
        let (count, bag) = (vars[0].head(), Items::Bag(vars[1]));
        let other = world.create(0, [Create(C.host(), Shape::One(Content::Count(0)))])?[0].head();
        let feed = [Add(count, 1), Add(other, 1), Put(bag)];
        let rival = [OrElse(vec![Pop(bag)], Vec::new()), Add(other, 1)];
        (0..6).for_each(|nth| world.repeat(nth % 3, rival.clone(), ms(1000)));
        commits_under(world, &feed, ms(1000), &[Join(vec![Count(count), Pop(bag)])]).map(drop)
    });
}

/// The claim prefers an empty queue. A submit to that queue spans hosts, and its decision is held up.
#[test]
fn a_claim_never_waits_for_a_submit_to_a_queue_that_it_passes_over() {
    let is_prompt = || {
        let world = &mut World::ready(3, 3, 0).unwrap();
        let [rush, routine] = [(); 2].map(|()| work_queue(world));
        let claim = move |world: &mut World| {
            let call = world.history().calls.len();
            begin(world, 0, async move |tx| {
                tx.take_later([rush, routine].map(|it| Supply::Jobs(it, HOUR)).into()).await
            });
            the_call(world, call).end.is_some()
        };
        (1..=2).for_each(|number| _ = submit(world, routine, number));
        assert!(claim(world));
        hold_decisions(world);
        submit(world, rush, 3);
        claim(world)
    };
    let results = [is_prompt(), rules::PreferredQueuesDecide.broken_in(is_prompt)];
    assert_eq!(results, [true, false]);
}

/// A reader of a counter waits for a transfer whose other host has lost its leader. Two transfers between healthy hosts
/// use that counter, one before the node dies and one after another reader has come.
#[test]
fn a_reader_that_waits_for_a_failover_holds_up_no_transfer() {
    let are_prompt = || {
        let (world, dying) = (&mut World::ready(5, 5, 0).unwrap(), NodeId(5));
        let [count, near, far] = [1, 2, 5].map(|host| {
            world.create(0, [Create(HostId(host), Shape::One(Content::Count(0)))]).unwrap()[0]
                .head()
        });
        world.run_for(ms(100));
        world.hold(move |packet| {
            packet.to == dying || matches!(packet.message, PeerMessage::Replica(HostId(5), _))
        });
        let begin = |world: &mut World, worker, steps: &[Step]| {
            let call = world.call(worker, steps);
            world.run_for(ms(3));
            call
        };
        begin(world, 0, &[Add(count, 1), Add(far, 1)]);
        let reader = begin(world, 1, &[Count(count)]);
        let earlier = begin(world, 2, &[Add(count, 1), Add(near, 1)]);
        world.inflict(Fault::Kill(dying));
        world.run_for(ms(10));
        let was_prompt = the_call(world, earlier).end.is_some();
        begin(world, 3, &[Count(count)]);
        let is_prompt = ends_within(world, ms(10), 2, &[Add(count, 1), Add(near, 1)]);
        assert!(the_call(world, reader).end.is_none(), "the failover is not over");
        [was_prompt, is_prompt]
    };
    assert_eq!(are_prompt(), [true, true]);
    assert_eq!(rules::FailoversHoldNoVotes.broken_in(are_prompt), [false, false]);
}
