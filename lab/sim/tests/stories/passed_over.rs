//! Consumers that pass over a reserved item or job, and retry with the one that they get.

use tessel_sim::rules;
use tessel_wire::Value;
use tessel_worker::{JobOptions, Stop, Tx, WorkQueue};

use super::jobs::transact;
use super::*;

const HOUR: Duration = Duration::from_secs(3600);

/// It holds the numbers below 100, which a consumer that is alone gets in order.
#[derive(Clone, Copy)]
enum Source {
    Items(Items),
    Jobs(WorkQueue),
}

/// Every kind that gives a consumer a later item while an earlier one is reserved.
#[derive(Clone, Copy, Debug)]
enum Kind {
    Bag,
    BoundedBag,
    WorkQueue,
}

const KINDS: [Kind; 3] = [Kind::Bag, Kind::BoundedBag, Kind::WorkQueue];

fn with_each_kind<T: Copy>(cases: [T; 2]) -> impl Iterator<Item = (Kind, T)> {
    KINDS.into_iter().flat_map(move |kind| cases.map(|case| (kind, case)))
}

impl Source {
    fn new(world: &mut World, kind: Kind) -> Self {
        match kind {
            Kind::Bag => Self::filled(world, Shape::Bag).0,
            Kind::BoundedBag => Self::filled(world, Shape::BoundedBag { capacity: 100 }).0,
            Kind::WorkQueue => Self::filled(world, Shape::Bag).1,
        }
    }

    /// A bag or queue of this shape, and a work queue.
    fn filled(world: &mut World, shape: Shape) -> (Self, Self) {
        let is_queue = matches!(shape, Shape::Queue { .. });
        transact(world, async move |tx| {
            let (bag, queue) =
                (tx.create(B.host(), shape.clone())?, WorkQueue::create(tx, B.host(), 2)?);
            let items = if is_queue { Items::Queue(bag) } else { Items::Bag(bag) };
            tx.write(A.var.at(100), Value::new(b"", vec![bag, queue.root]))?;
            for number in 0..100 {
                let item = Value::from(&[number][..]);
                let options = JobOptions { priority: -i32::from(number), ..JobOptions::default() };
                queue.submit(tx, &item, &options).await?;
                tx.put(items, item)?;
            }
            Ok((Self::Items(items), Self::Jobs(queue)))
        })
    }

    async fn take(self, tx: &Tx, count: u8) -> Result<Vec<u8>, Stop> {
        let mut numbers = Vec::new();
        for _ in 0..count {
            numbers.push(match self {
                Self::Items(items) => tx.pop(items).await?.bytes()[0],
                Self::Jobs(queue) => queue.claim(tx, HOUR).await?.job.bytes()[0],
            });
        }
        Ok(numbers)
    }

    /// Has worker 0 reserve the first number, in a call that times out after `span`.
    fn reserve_first(self, world: &mut World, span: Duration) {
        world.spawn(0, async move |context| {
            let body = async |tx: &Tx, _: &_| {
                self.take(tx, 1).await?;
                context.sleep(HOUR).await;
                Ok(())
            };
            context.call_with_timer_events(body, span).await;
        });
        world.run_for(ms(20));
    }

    /// Starts a call that retries unless it gets just the `wanted` numbers. Returns its place in the history.
    fn consume(self, world: &mut World, worker: usize, wanted: Vec<u8>) -> usize {
        let call = world.history().calls.len();
        world.spawn(worker, async move |context| {
            let body = async |tx: &Tx, _: &_| {
                let taken = self.take(tx, wanted.len() as u8).await?;
                context.sleep(ms(5)).await;
                if taken == wanted { Ok(()) } else { Err(tx.retry()) }
            };
            context.call_with_timer_events(body, HOUR).await;
        });
        world.run_for(ms(1));
        call
    }
}

#[test]
fn a_parked_consumer_gets_the_item_that_it_passed_over() {
    for (kind, is_killed) in with_each_kind([false, true]) {
        for (count, held) in [(1, ms(300)), (1, ms(30_000)), (2, ms(300)), (50, ms(300))] {
            let case = (kind, is_killed, count, held);
            let commits = || {
                let world = &mut World::ready(3, 3, 1).unwrap();
                let source = Source::new(world, kind);
                source.reserve_first(world, if is_killed { HOUR } else { held + ms(30) });
                let call = source.consume(world, 2, (0..count).collect());
                world.run_for(held);
                if is_killed {
                    world.inflict(Fault::KillWorker(0));
                }
                world.run_for(ms(1000));
                assert!(the_call(world, call).attempts.len() <= 2, "{case:?}");
                the_call(world, call).end.is_some_and(|(_, end)| end == End::Done)
            };
            let results = [commits(), rules::ParksPassOverNothing.broken_in(commits)];
            assert_eq!(results, [true, false], "{case:?}");
        }
    }
}

/// A queue reserves only its front, so a second consumer waits and passes over nothing.
#[test]
fn a_queues_consumer_gets_the_front_item_once_its_reserver_has_given_up() {
    for capacity in [None, Some(100)] {
        let world = &mut World::ready(3, 3, 1).unwrap();
        let (source, _) = Source::filled(world, Shape::Queue { capacity });
        source.reserve_first(world, ms(330));
        let call = source.consume(world, 2, vec![0]);
        world.run_for(ms(1300));
        assert_eq!(the_call(world, call).end.map(|it| it.1), Some(End::Done));
    }
}

#[test]
fn consumers_that_pass_over_each_others_items_come_to_rest() {
    for (kind, count) in with_each_kind([1, 3]) {
        let world = &mut World::ready(3, 3, 1).unwrap();
        let source = Source::new(world, kind);
        let calls = Vec::from_iter((0..20).map(|n| source.consume(world, n % 3, vec![100; count])));
        let mut attempts_after = |span| {
            world.run_for(span);
            Vec::from_iter(calls.iter().map(|&it| the_call(world, it).attempts.len()))
        };
        assert_eq!(attempts_after(ms(1000)), attempts_after(ms(30_000)));
        assert_eq!(transact(world, async move |tx| source.take(tx, 2).await), [0, 1]);
    }
}

/// Calls that are woken together are given different items. So they pass over the first, and rerun for it as conflicts.
#[test]
fn a_take_wakes_each_parked_consumer_once_and_reruns_a_lone_one_no_more() {
    for (kind, consumers) in with_each_kind([1, 8]) {
        let world = &mut World::ready(3, 3, 1).unwrap();
        let source = Source::new(world, kind);
        let calls = Vec::from_iter((0..consumers).map(|n| source.consume(world, n % 3, vec![100])));
        world.run_for(ms(5000));
        let taken = world.now();
        transact(world, async move |tx| source.take(tx, 1).await);
        world.run_for(ms(30_000));
        for call in calls {
            let attempts = the_call(world, call).attempts.into_iter();
            let reruns = Vec::from_iter(attempts.filter(|it| it.began >= taken));
            assert!((1..=consumers).contains(&reruns.len()), "{reruns:?}");
            assert!(reruns.iter().all(|it| it.began < taken + ms(1000)), "{reruns:?}");
            assert!(reruns[1..].iter().all(|it| it.reason == Reason::Conflict), "{reruns:?}");
        }
    }
}

/// Whether a take commits once the item that it passed over, after this many others, is free again.
fn gets_the_item_after(ahead: u16) -> bool {
    let world = &mut World::ready(3, 3, 1).unwrap();
    let bag = transact(world, async move |tx| {
        let bag = Items::Bag(tx.create(B.host(), Shape::Bag)?);
        (0..ahead + 2).try_for_each(|number| tx.put(bag, number.to_be_bytes()[..].into()))?;
        tx.write(A.var.at(100), Value::new(b"", vec![bag.var()])).map(|()| bag)
    });
    let last_of = async move |tx: &Tx, count: u16| -> Result<u16, Stop> {
        for _ in 1..count {
            tx.pop(bag).await?;
        }
        Ok(u16::from_be_bytes(tx.pop(bag).await?.bytes().try_into().unwrap()))
    };
    // Takes items, and keeps them by reading on, until the last one's number is cleared.
    let reserve = |world: &mut World, count| {
        let last = Rc::new(Cell::new(None));
        let kept = last.clone();
        world.spawn(0, async move |context| {
            let body = async |tx: &Tx, _: &_| {
                kept.set(Some(last_of(tx, count).await?));
                for index in (0..).take_while(|_| kept.get().is_some()) {
                    tx.read(B.var.at(index)).await?;
                    context.sleep(ms(10)).await;
                }
                Err::<(), _>(tessel_worker::Error::Invalid("it gives up".into()).into())
            };
            context.call_with_timer_events(body, HOUR).await;
        });
        world.run_until("the items to be taken", |_| last.get().is_some()).unwrap();
        last
    };
    let (early, late) = (reserve(world, ahead), reserve(world, 1));
    early.set(None);
    world.run_for(ms(50));
    let (call, wanted) = (world.history().calls.len(), late.get().unwrap());
    assert_eq!(wanted, ahead);
    let has_passed_over = Rc::new(Cell::new(false));
    let noted = has_passed_over.clone();
    world.spawn(1, async move |context| {
        let body = async |tx: &Tx, _: &_| {
            noted.set(last_of(tx, wanted + 1).await? != wanted);
            if noted.get() { Err(tx.retry()) } else { Ok(()) }
        };
        context.call_with_timer_events(body, HOUR).await;
    });
    world.run_until("the item to be passed over", |_| has_passed_over.get()).unwrap();
    late.set(None);
    world.run_for(ms(3000));
    the_call(world, call).end.is_some_and(|(_, end)| end == End::Done)
}

#[test]
#[should_panic(expected = "it stayed parked")]
fn known_issue_a_long_take_gets_the_late_item_that_it_passed_over() {
    assert!(gets_the_item_after(200));
    assert!(gets_the_item_after(1100), "it stayed parked");
}
