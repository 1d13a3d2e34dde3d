//! No turn of a node grows with its load. Each load runs at two sizes, and their longest turns are compared.
//!
//! The turns are [counted](tessel_sim::meter) in a build of their own, so `scripts/limits` runs these tests.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use tessel_sim::Step::*;
use tessel_sim::{Fault, Hardware, World, meter, ms};
use tessel_state::State;
use tessel_wire::{Content, HostId, Key, NodeId, Shape, Value, VarId};
use tessel_worker::{Stop, Tx, WorkQueue};

const HOST: HostId = HostId(2);
const LEADER: NodeId = NodeId(2);
const HOUR: Duration = Duration::from_secs(3600);
/// The larger load is this many times the smaller.
const FACTOR: u64 = 4;

/// A load sets up a world of the given size, and returns the story that is measured.
type Load = fn(u64) -> Story;
type Story = Box<dyn FnOnce()>;

/// Fails, and shows the loop, if the larger load's longest turn is over `most` times the smaller's.
fn assert_growth_below(most: u64, size: u64, load: Load) {
    let [small, large] = [size, FACTOR * size].map(|size| meter::longest_turn(load(size)));
    let [short, long] = [&small, &large].map(|turn| turn.end - turn.start);
    let name = std::thread::current().name().unwrap_or_default().to_owned();
    println!("{name}: {short} blocks at {size}, and {long} at {}", FACTOR * size);
    if long > most * short {
        let stack = meter::stack_at(large.start.midpoint(large.end), load(FACTOR * size));
        let ours = stack.lines().skip(2).filter(|line| line.contains("tessel_")).take(12);
        let ours = Vec::from_iter(ours).join("\n");
        panic!("the longest turn grows with the load. Halfway through, it was in:\n{ours}");
    }
}

fn assert_bounded(size: u64, load: Load) {
    assert_growth_below(FACTOR - 1, size, load);
}

/// Three nodes, of which the first has worker 0 and the last has worker 2.
fn world() -> World {
    let hardware = Hardware { encodes: false, log_limit: usize::MAX, ..Hardware::plain(3, 3) };
    World::ready_on(hardware, 0).unwrap()
}

/// Starts calls that each count themselves in `done` if they commit.
fn start(
    world: &mut World,
    (worker, calls): (usize, u64),
    done: &Rc<Cell<u64>>,
    body: impl AsyncFn(&Tx) -> Result<(), Stop> + Clone + 'static,
) {
    for _ in 0..calls {
        let (done, body) = (done.clone(), body.clone());
        world.spawn(worker, async move |context| {
            let call = context.call_with_timer_events(async |tx: &Tx, _: &_| body(tx).await, HOUR);
            if call.await.is_some() {
                done.set(done.get() + 1);
            }
        });
    }
}

fn transact(world: &mut World, body: impl AsyncFn(&Tx) -> Result<(), Stop> + Clone + 'static) {
    let done = Rc::default();
    start(world, (2, 1), &done, body);
    world.run_until("the call to commit", |_| done.get() == 1).unwrap();
}

fn state(world: &World) -> &State {
    world.node(LEADER).and_then(|node| node.state(HOST)).unwrap().state()
}

fn parked(world: &World) -> u64 {
    let nodes = world.nodes().into_iter().filter_map(|id| world.node(id));
    nodes.map(|node| node.status().gateway.parked).sum()
}

fn watches_at_leader(world: &World) -> u64 {
    let Some(node) = world.leader(HOST).and_then(|id| world.node(id)) else { return 0 };
    let copy = node.status().copies.into_iter().find(|it| it.host == HOST);
    copy.and_then(|it| it.leader).map_or(0, |it| it.watches)
}

/// Parks `calls` of worker 0 on `width` elements each. A call's first is `stride` after that of the call before.
fn crowd(calls: u64, width: u64, stride: u64) -> (World, VarId) {
    let mut world = world();
    let shape = Shape::Array { len: calls * width, fill: Content::Value(Value::default()) };
    let array = world.create(2, [Create(HOST, shape)]).unwrap()[0];
    for call in 0..calls {
        let keys = Vec::from_iter((0..width).map(|at| array.at(call * stride + at)));
        world.call(0, [ReadMany(keys.clone()), AwaitChange(keys[0])]);
    }
    world.run_until("the calls to park", |world| parked(world) == calls).unwrap();
    world.run_for(ms(2000));
    (world, array)
}

/// One turn may answer all the claims that have come, so it may grow in proportion to them, but no faster.
#[test]
#[ignore = "scripts/limits runs it"]
fn jobs_arrive_for_parked_claims() {
    assert_growth_below(FACTOR * 3 / 2, 1000, |claims| claims_and_jobs(claims, claims));
}

#[test]
#[ignore = "scripts/limits runs it"]
fn too_few_jobs_arrive_for_parked_claims() {
    assert_growth_below(FACTOR * 3 / 2, 1000, |claims| claims_and_jobs(claims, claims / 2));
}

fn claims_and_jobs(claims: u64, jobs: u64) -> Story {
    let (mut world, made, done) = (world(), Rc::new(RefCell::new(None)), Rc::default());
    let result = made.clone();
    transact(&mut world, async move |tx| {
        let queue = *result.borrow_mut().insert(WorkQueue::create(tx, HOST, 3)?);
        tx.write(VarId::root(HOST).at(0), Value::new(b"", vec![queue.root]))
    });
    let queue = made.take().unwrap();
    start(&mut world, (0, claims), &done, async move |tx| queue.claim(tx, HOUR).await.map(drop));
    world.run_until("the claims to park", |world| parked(world) == claims).unwrap();
    Box::new(move || {
        transact(&mut world, async move |tx| {
            (0..jobs).try_for_each(|_| queue.put(tx, &Value::from(&[1][..])).map(drop))
        });
        world.run_until("every job to be claimed", |_| done.get() == jobs).unwrap();
        world.run_for(ms(1000));
    })
}

#[test]
#[ignore = "scripts/limits runs it"]
fn a_host_of_many_collections_gets_a_new_leader() {
    assert_bounded(10_000, |tables| {
        let mut world = world();
        for _ in 0..tables / 1000 {
            world.create(2, vec![Create(HOST, Shape::Table); 1000]).unwrap();
        }
        world.run_for(ms(60_000));
        Box::new(move || {
            world.inflict(Fault::Pause(LEADER));
            world.complete(0, [Set(VarId::root(HOST).at(0))]).unwrap();
        })
    });
}

#[test]
#[ignore = "scripts/limits runs it"]
fn idle_watches_are_swept() {
    assert_bounded(5000, |keys| {
        let (mut world, _) = crowd(keys / 100, 100, 100);
        Box::new(move || {
            world.run_for(ms(70_000));
            assert_eq!(watches_at_leader(&world), keys);
        })
    });
}

#[test]
#[ignore = "scripts/limits runs it"]
fn a_much_watched_host_gets_a_new_leader() {
    assert_bounded(20_000, |keys| {
        let (mut world, _) = crowd(keys / 100, 100, 100);
        Box::new(move || {
            world.inflict(Fault::Kill(LEADER));
            world.run_for(ms(1000));
            assert_eq!(watches_at_leader(&world), keys);
        })
    });
}

#[test]
#[ignore = "scripts/limits runs it"]
fn a_worker_with_many_parks_dies() {
    assert_bounded(1000, |calls| {
        let (mut world, _) = crowd(calls, 25, 0);
        Box::new(move || {
            world.inflict(Fault::KillWorker(0));
            world.run_for(ms(1000));
            assert_eq!((parked(&world), watches_at_leader(&world)), (0, 0));
        })
    });
}

#[test]
#[ignore = "scripts/limits runs it"]
fn a_worker_with_many_parks_on_missing_entries_dies() {
    assert_bounded(10_000, |keys| {
        let mut world = world();
        let table = world.create(2, [Create(HOST, Shape::Table)]).unwrap()[0];
        for first in (Shape::TABLE_COUNTERS..).step_by(100).take(keys as usize / 100) {
            let keys = Vec::from_iter((first..first + 100).map(|index| table.at(index)));
            world.call(0, [Make(HOST), ReadMany(keys.clone()), AwaitChange(keys[0])]);
        }
        let pins = |world: &World| state(world).pins().len() as u64;
        world.run_until("the keys to be pinned", |world| pins(world) == keys).unwrap();
        world.inflict(Fault::KillWorker(0));
        world.run_for(ms(100));
        assert_eq!(pins(&world), keys);
        Box::new(move || {
            world.run_for(ms(90_000));
            assert_eq!(pins(&world), 0);
        })
    });
}

/// A new leader logs a horizon for each worker that is enrolled at its host, in its first turn.
#[test]
#[ignore = "scripts/limits runs it"]
#[should_panic(expected = "the longest turn grows")]
fn known_issue_a_host_of_many_workers_gets_a_new_leader() {
    assert_bounded(500, |workers| {
        let mut world = world();
        for _ in 0..workers {
            let worker = world.start_worker(NodeId(1));
            world.call(worker, [Make(HOST)]);
        }
        world
            .run_until("the workers to enrol", |it| state(it).holders().len() as u64 >= workers)
            .unwrap();
        world.run_for(ms(100));
        Box::new(move || {
            world.inflict(Fault::Kill(LEADER));
            world.complete(2, [Set(VarId::root(HOST).at(0))]).unwrap();
        })
    });
}

fn write_to_a_crowd(calls: u64, width: u64) -> Story {
    let (mut world, array) = crowd(calls, width, 0);
    let key: Key = array.at(0);
    Box::new(move || {
        world.complete(2, [Set(key)]).unwrap();
        world.run_for(ms(1000));
        assert_eq!(parked(&world), 0);
    })
}

#[test]
#[ignore = "scripts/limits runs it"]
fn one_write_wakes_many_wide_parks() {
    assert_bounded(1000, |calls| write_to_a_crowd(calls, 25));
}

#[test]
#[ignore = "scripts/limits runs it"]
fn one_write_wakes_many_narrow_parks() {
    assert_bounded(10_000, |calls| write_to_a_crowd(calls, 1));
}

#[test]
#[ignore = "scripts/limits runs it"]
fn many_exports_run_out_together() {
    assert_bounded(10_000, |exports| {
        let mut world = world();
        for _ in 0..exports / 1000 {
            let shape = Shape::One(Content::Count(0));
            for var in world.create(2, vec![Create(HOST, shape); 1000]).unwrap() {
                world.export(2, var, ms(50_000));
            }
        }
        world.run_for(ms(45_000));
        let left = |world: &World| state(world).exports().len();
        assert_eq!(left(&world) as u64, exports);
        Box::new(move || {
            world.run_for(ms(45_000));
            assert_eq!(left(&world), 0);
        })
    });
}
