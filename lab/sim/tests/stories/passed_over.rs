//! Consumers that pass over a reserved item or job, and retry with the one that they get.

use tessel_sim::{Hardware, rules};
use tessel_wire::{Format, Value};
use tessel_worker::{JobOptions, Stop, Tx, WorkQueue};

use super::jobs::transact;
use super::*;

const HOUR: Duration = Duration::from_secs(3600);

/// It holds the numbers below 100, which a consumer that is alone gets in order.
#[derive(Clone, Copy)]
enum Source {
    Bag(Items),
    Jobs(WorkQueue),
}

impl Source {
    fn new(world: &mut World, is_bag: bool) -> Self {
        transact(world, async move |tx| {
            let (bag, queue) =
                (tx.create(B.host(), Shape::Bag)?, WorkQueue::create(tx, B.host(), 2)?);
            tx.write(A.var.at(100), Value::new(b"", vec![bag, queue.root]))?;
            for number in 0..100 {
                let item = Value::from(&[number][..]);
                let options = JobOptions { priority: -i32::from(number), ..JobOptions::default() };
                queue.submit(tx, &item, &options).await?;
                tx.put(Items::Bag(bag), item)?;
            }
            Ok(if is_bag { Self::Bag(Items::Bag(bag)) } else { Self::Jobs(queue) })
        })
    }

    async fn take(self, tx: &Tx, count: u8) -> Result<Vec<u8>, Stop> {
        let mut numbers = Vec::new();
        for _ in 0..count {
            numbers.push(match self {
                Self::Bag(bag) => tx.pop(bag).await?.bytes()[0],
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
    for (is_bag, is_killed) in [(false, false), (false, true), (true, false), (true, true)] {
        for (count, held) in [(1, ms(300)), (1, ms(30_000)), (2, ms(300)), (50, ms(300))] {
            let case = (is_bag, is_killed, count, held);
            let commits = || {
                let world = &mut World::ready(3, 3, 1).unwrap();
                let source = Source::new(world, is_bag);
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

#[test]
#[should_panic(expected = "it is still parked")]
fn known_issue_so_does_it_before_finalising() {
    let hardware = Hardware { format: Format::V0_3, ..Hardware::plain(3, 3) };
    let world = &mut World::ready_on(hardware, 1).unwrap();
    let source = Source::new(world, true);
    source.reserve_first(world, ms(330));
    let call = source.consume(world, 2, vec![0]);
    world.run_for(ms(30_000));
    let end = the_call(world, call).end.expect("it is still parked");
    assert_eq!(end.1, End::Done);
}

#[test]
fn consumers_that_pass_over_each_others_items_come_to_rest() {
    for (is_bag, count) in [(false, 1), (false, 3), (true, 1), (true, 3)] {
        let world = &mut World::ready(3, 3, 1).unwrap();
        let source = Source::new(world, is_bag);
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
    for (is_bag, consumers) in [(false, 1), (false, 8), (true, 1), (true, 8)] {
        let world = &mut World::ready(3, 3, 1).unwrap();
        let source = Source::new(world, is_bag);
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
