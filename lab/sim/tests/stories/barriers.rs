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
