//! Deferred takes and ordinary pops at the same queues, as at the depot of `tessel torture`.
//!
//! Round trips and flushes take as long as on a starved machine. So pops go one at a time, and more slowly than items come.

use std::time::Duration;

use fastrand::Rng;
use tessel_sim::Step::*;
use tessel_sim::check::residue::Fences;
use tessel_sim::deferred::Deferred;
use tessel_sim::history::{Call, End};
use tessel_sim::{Hardware, Step, World, ms, rules};
use tessel_wire::worker::Reason;
use tessel_wire::{HostId, Key, Shape, VarId};
use tessel_worker::{Items, Store};

const NODES: u32 = 6;
const QUEUE: Shape = Shape::Queue { capacity: None };

fn slow_world(workers: usize, seed: u64) -> World {
    let plain = Hardware::plain(NODES as usize, workers);
    World::ready_on(Hardware { latency: ms(15), flush: ms(10), ..plain }, seed).unwrap()
}

fn take(sources: &[Items], stores: &[Store]) -> Step {
    Later(Deferred::Take(sources.into(), stores.into()))
}

/// The median time of deferred takes that come to a queue at which sixty pops are in line.
fn take_beside_a_line() -> Duration {
    let world = &mut slow_world(6, 0);
    let queue = Items::Queue(world.create(0, [Create(HostId(1), QUEUE)]).unwrap()[0]);
    world.complete(0, vec![Put(queue); 100]).unwrap();
    let cell = |at| VarId::root(HostId(2)).at(at as u64);
    (0..60).for_each(|at| _ = world.call(at % 6, [Pop(queue), Append(cell(at))]));
    let takes = Vec::from_iter((60..75).map(|at| {
        world.run_for(ms(50));
        world.call(at % 6, [take(&[queue], &[Store::Cell(cell(at))])])
    }));
    world.run_for(ms(20_000));
    world.judge(Fences::MayStay).unwrap();
    let calls = &world.history().calls;
    let mut times = Vec::from_iter(takes.iter().map(|&it| calls[it].ended() - calls[it].began));
    times.sort();
    times[times.len() / 2]
}

#[test]
fn a_deferred_take_does_not_join_a_line_of_pops() {
    let times = [take_beside_a_line(), rules::TakesPassTheLine.broken_in(take_beside_a_line)];
    assert!(times[0] < ms(1000) && times[1] > ms(2000), "{times:?}");
}

/// Five routine bags and queues on two hosts, a rush queue on a third, and two outboxes.
fn make_depot(world: &mut World) -> Vec<Items> {
    let (hosts, is_bag) = ([2, 2, 2, 3, 3, 1, 1, 3], |at: usize| at.is_multiple_of(3));
    let create = |at| Create(HostId(hosts[at]), if is_bag(at) { Shape::Bag } else { QUEUE });
    let vars = world.create(0, Vec::from_iter((0..8).map(create))).unwrap();
    (0..8)
        .map(|at| if is_bag(at) { Items::Bag(vars[at]) } else { Items::Queue(vars[at]) })
        .collect()
}

type Draw = fn(&[Items], Key, &mut Rng) -> Vec<Step>;

fn sending(depot: &[Items], hand: Key, dice: &mut Rng) -> Vec<Step> {
    let items = depot[dice.usize(..6)];
    let step = if dice.u8(..10) == 0 { Len(items) } else { Put(items) };
    [step].into_iter().chain(dice.bool().then_some(Set(hand))).collect()
}

fn picking(depot: &[Items], hand: Key, dice: &mut Rng) -> Vec<Step> {
    let rush = (dice.u8(..3) > 0).then_some(5);
    let routine = [[1, 0], [2, 1], [4, 3], [0, 2], [3, 1]][dice.usize(..5)];
    let sources = Vec::from_iter(rush.into_iter().chain(routine).map(|at| depot[at]));
    let (outbox, in_hand) = (depot[dice.usize(6..8)], Store::Cell(hand));
    let step = match dice.u8(..10) {
        0 => sources.iter().rev().fold(Retry, |rest, &it| OrElse(vec![Pop(it)], vec![rest])),
        1 => Append(hand),
        2..4 => OrElse(vec![take(&[outbox], &[in_hand])], vec![]),
        4 => take(&sources, &[in_hand, Store::Items(outbox, None)]),
        _ => take(&sources, &[in_hand]),
    };
    vec![if dice.u8(..4) > 0 { step } else { OrElse(vec![step], vec![]) }]
}

/// How often a call went for over two seconds from its start or a wakeup, with no end and no park.
fn standstills(Call { attempts, end, .. }: &Call) -> usize {
    let mut end = end.as_ref().filter(|it| it.1 == End::Done).map(|it| it.0);
    let runs = attempts.chunk_by(|_, next| next.reason != Reason::Woken).rev();
    runs.filter(|run| {
        let until = run[run.len() - 1].retried.or(end.replace(run[0].began));
        until.is_some_and(|until| until - run[0].began > ms(2000))
    })
    .count()
}

/// Each of 18 workers has a task that sends, and three that pick. Returns the calls' standstills.
fn run_depot(seed: u64) -> usize {
    let (world, dice) = (&mut slow_world(18, seed), &mut Rng::with_seed(seed));
    let (depot, end) = (make_depot(world), world.now() + ms(15_000));
    let mut tasks = [(None::<usize>, world.now()); 18 * 4];
    while world.now() < end {
        for (task, (call, rests_until)) in tasks.iter_mut().enumerate() {
            let (draw, rest) =
                if task % 4 == 0 { (sending as Draw, 80) } else { (picking as Draw, 20) };
            if call.take_if(|it| world.history().calls[*it].end.is_some()).is_some() {
                *rests_until = world.now() + ms(dice.u64(..rest));
            } else if call.is_none() && *rests_until <= world.now() {
                let hand = VarId::root(HostId(dice.u32(1..=NODES))).at(task as u64);
                *call = Some(world.call(task / 4, draw(&depot, hand, dice)));
            }
        }
        world.run_for(ms(2));
    }
    world.history().calls.iter().map(standstills).sum()
}

#[test]
fn deferred_takes_that_lose_seldom_form_a_line() {
    let count = || (0..3).map(run_depot).sum::<usize>();
    let counts = [count(), rules::LosersDeferAgain.broken_in(count)];
    assert!(2 * counts[0] < counts[1], "{counts:?} standstills");
}
