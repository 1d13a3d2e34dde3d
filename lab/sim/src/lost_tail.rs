//! An override that loses data: one host goes back to a random moment of its load.
//!
//! The history of such a run keeps no promise, so it is played in a cluster of its own, and only what survives is judged:
//!
//! - Every worker reads the same value of a copied variable beside every host, before a write and after one.
//! - A variable that was read through a name after the override is not deleted while a name leads to it.
//! - Nor is one whose handle a worker got in the lost entries, whether that worker is idle, parked, busy or paused.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use tessel_wire::worker::Request;
use tessel_wire::{Content, HostId, Key, NodeId, Shape, Value, VarId};
use tessel_worker::{Copied, Error, Hold, Stop, Tx};

use crate::dice::{Dice, ms};
use crate::verdict::{Promise, Verdict};
use crate::work::Context;
use crate::world::{Comeback, Fault, Hardware, Order, World};

/// How many names each host has for the variables that are moved about.
const SHELVES: u64 = 6;
/// The name for the variables of the [`Bystanders`], and the cell that they read and write.
const TRINKETS: u64 = SHELVES + 2;
const PLAIN: u64 = SHELVES + 3;

/// The machines for such a run, with the speeds of these.
pub fn hardware(like: &Hardware, dice: &mut Dice) -> Hardware {
    let (nodes, &Hardware { latency, flush, log_limit, pace, format, .. }) =
        (dice.pick(&[5, 7, 7]), like);
    Hardware { latency, flush, log_limit, pace, format, ..Hardware::plain(nodes, nodes) }
}

#[derive(Clone)]
struct Load {
    hosts: Vec<HostId>,
    settings: Vec<Copied>,
}

pub fn play(world: &mut World, dice: &mut Dice) -> Verdict {
    world.expect_spreads();
    world.await_homes()?;
    let load = Load::create(world, dice)?;
    let host = dice.pick(&load.hosts);
    let [gone, old @ ..] = &world.map().hosts[&host].clone()[..] else {
        unreachable!("a host has replicas")
    };
    let trinkets = Bystanders::make_trinkets(world, host)?;
    let [kept, lost] = [dice.span(ms(30), ms(150)), dice.span(ms(1), ms(100))];
    // Some of the load is still under way when the nodes die.
    load.start(world, kept + lost + ms(20), true, dice);
    world.run_for(kept);
    old.iter().for_each(|&node| world.inflict(Fault::BackUp(node)));
    let bystanders = Bystanders::start(world, host, &trinkets, dice);
    world.run_for(lost);
    let mut down = world.nodes();
    let is_spared = |node: &NodeId| node == gone || old.contains(node) || *node == bystanders.node;
    down.retain(|node| !is_spared(node) && dice.chance(0.4));
    old.iter().chain(&down).chain([gone]).for_each(|&node| world.inflict(Fault::Kill(node)));
    world.run_for(dice.span(ms(10), ms(2000)));
    old.iter().for_each(|&node| world.inflict(Fault::Restart(node, Comeback::OldAnyway)));
    world.run_for(ms(1000));
    give_override(world, *gone);
    // The hosts that were down hear of the override only later.
    world.run_for(dice.span(ms(1), ms(3000)));
    down.iter().for_each(|&node| world.inflict(Fault::Restart(node, Comeback::Intact)));
    world.run_for(ms(1000));
    give_override(world, *gone);
    world.run_until("every host to be led", |world| {
        world.map().hosts.keys().all(|&host| world.leader(host).is_some())
    })?;
    world
        .run_until("the load to end", |it| it.history().calls.iter().all(|it| it.end.is_some()))?;
    world.run_for(ms(3000));

    let survivors = load.on_shelves(world)?.0;
    // A move from this host may have been undone here alone, so only the other name may keep its variable.
    complete(world, 0, async move |tx| {
        (0..SHELVES).try_for_each(|number| tx.write(shelf(host, number), Value::default()))
    })?;
    complete(world, 0, async move |tx| tx.write(shelf(host, TRINKETS), Value::default()))?;
    load.start(world, dice.span(ms(1), ms(30)), false, dice);
    load.copies_agree(world, dice)?;
    world.run_for(world.pace().0 * 3);
    // Nothing that is older than the override is deleted until this has been done.
    for _ in 0..2 {
        world.inflict(Fault::Order(Order::Finalise));
        world.run_for(ms(100));
    }
    world.inflict(Fault::Order(Order::GoneAnyway(*gone)));
    world.run_for(world.pace().0 * 8);
    let missing = load.on_shelves(world)?.1;
    match missing.intersection(&survivors).next().copied().or(bystanders.first_loss(world)) {
        Some(var) => {
            Promise::Reclaimed.broken(format!("{var} outlived an override, and was deleted"))
        }
        None => Ok(()),
    }
}

fn give_override(world: &mut World, gone: NodeId) {
    for host in Vec::from_iter(world.map().hosts.keys().copied()) {
        world.tell_nodes(&Request::Override { host, gone });
    }
}

fn shelf(host: HostId, number: u64) -> Key {
    VarId::root(host).at(number)
}

/// Reads a variable in a transaction that writes to `host`.
async fn read_beside(tx: &Tx, var: Copied, host: HostId, is_first: bool) -> Result<Value, Stop> {
    let beside = shelf(host, SHELVES);
    if !is_first {
        tx.read(beside).await?;
    }
    let value = var.read(tx).await?;
    tx.write(beside, value.clone()).map(|()| value)
}

async fn call<T>(context: &Context, body: impl AsyncFn(&Tx) -> Result<T, Stop>) -> Option<T> {
    context.call_with_timer_events(async |tx: &Tx, _: &_| body(tx).await, ms(20_000)).await
}

fn complete<T: 'static>(
    world: &mut World,
    worker: usize,
    body: impl AsyncFn(&Tx) -> Result<T, Stop> + 'static,
) -> Verdict<T> {
    let ended = Rc::new(RefCell::new(None));
    let result = ended.clone();
    world.spawn(worker, async move |context| _ = result.replace(Some(call(&context, body).await)));
    world.run_until("a call to end", |_| ended.borrow().is_some())?;
    let last = || format!("a call failed: {:?}", world.history().calls.last());
    ended.take().flatten().map_or_else(|| Promise::Progress.broken(last()), Ok)
}

/// Workers that start in the part of a host's log that is lost, use only that host, and never read or store a handle.
struct Bystanders {
    node: NodeId,
    holds: Vec<(VarId, Vec<Hold>)>,
}

impl Bystanders {
    /// Makes a variable for each.
    fn make_trinkets(world: &mut World, host: HostId) -> Verdict<Vec<VarId>> {
        let trinkets = complete(world, 0, async move |tx| {
            let all = (0..4).map(|_| tx.create(host, Shape::One(Content::Count(0))));
            let all = all.collect::<Result<Vec<_>, _>>()?;
            tx.write(shelf(host, TRINKETS), Value::new(b"", all.clone())).map(|()| all)
        });
        world.run_for(ms(500));
        trinkets
    }

    fn start(world: &mut World, host: HostId, trinkets: &[VarId], dice: &mut Dice) -> Self {
        let mut nodes = world.nodes();
        nodes.retain(|node| !world.map().hosts[&host].contains(node));
        let (node, plain) = (dice.pick(&nodes), shelf(host, PLAIN));
        let workers @ [_idle, parked, busy, paused] = [(); 4].map(|()| world.start_worker(node));
        let mut holds = Vec::new();
        for (worker, &var) in workers.into_iter().zip(trinkets) {
            world.keep_in_place(worker);
            holds.push((var, world.adopt(worker, &[var])));
        }
        // These calls are left out of the history, in which every call must end.
        world.spawn(parked, async move |context| {
            let body = async |tx: &Tx| tx.read(plain).await.and(Err::<(), _>(tx.retry()));
            _ = context.worker.atomically(body, pending()).await;
        });
        world.spawn(busy, async move |context| {
            loop {
                let body = async |tx: &Tx| tx.write(plain.var.at(PLAIN + 1), b"busy"[..].into());
                _ = context.worker.atomically(body, pending()).await;
                context.sleep(ms(300)).await;
            }
        });
        world.inflict_after(ms(25), Fault::PauseWorker(paused));
        Self { node, holds }
    }

    fn first_loss(&self, world: &World) -> Option<VarId> {
        self.holds.iter().map(|it| it.0).find(|var| world.history().freed.contains_key(var))
    }
}

impl Load {
    fn create(world: &mut World, dice: &mut Dice) -> Verdict<Self> {
        let hosts = Vec::from_iter(world.map().hosts.keys().copied().skip(1));
        let mut settings = Vec::new();
        for &home in &hosts {
            let mut others = dice.some_of(&hosts);
            others.truncate(dice.below(4));
            settings.push(complete(world, 0, async move |tx| {
                let var = Copied::create(tx, home, &others, &b"first"[..].into())?;
                tx.write(shelf(home, SHELVES + 1), Value::new(b"", vec![var.0])).map(|()| var)
            })?);
        }
        // The followers that are to be rolled back must have all this on their disks.
        world.run_for(ms(500));
        Ok(Self { hosts, settings })
    }

    /// Has every worker make random calls. A write would make unequal copies equal, so none `writes` after the override.
    fn start(&self, world: &mut World, length: Duration, writes: bool, dice: &mut Dice) {
        let end = world.now() + length;
        for worker in world.workers() {
            let (load, mut dice) = (self.clone(), dice.fork());
            world.spawn(worker, async move |context| {
                while context.now() < end {
                    load.make_call(&context, writes, &mut dice).await;
                    context.sleep(dice.span(ms(1), ms(10))).await;
                }
            });
        }
    }

    async fn make_call(&self, context: &Context, writes: bool, dice: &mut Dice) {
        let [from, to] =
            [(); 2].map(|()| shelf(dice.pick(&self.hosts), dice.within(1..=SHELVES) - 1));
        let (var, is_first) = (dice.pick(&self.settings), dice.chance(0.5));
        let (value, choice) = (Value::from(&dice.seed().to_le_bytes()[..]), dice.below(8));
        let body = async |tx: &Tx| match choice {
            0 if writes => var.write(tx, value.clone()).await.map(drop),
            0..3 => read_beside(tx, var, to.host(), is_first).await.map(drop),
            3..6 => {
                let item = tx.create(to.host(), Shape::One(Content::Value(value.clone())))?;
                tx.write(to, Value::new(b"", vec![item]))
            }
            _ => {
                let item = tx.read(from).await?;
                tx.write(from, Value::default())?;
                tx.write(to, item)
            }
        };
        call(context, body).await;
    }

    /// The variables that names lead to: those that exist, and those that are missing.
    fn on_shelves(&self, world: &mut World) -> Verdict<(BTreeSet<VarId>, BTreeSet<VarId>)> {
        let hosts = self.hosts.clone();
        let shelves = Vec::from_iter(
            hosts.into_iter().flat_map(|host| (0..SHELVES).map(move |number| shelf(host, number))),
        );
        complete(world, 0, async move |tx| {
            let (mut found, mut missing) = (BTreeSet::new(), BTreeSet::new());
            for &shelf in &shelves {
                for &var in tx.read(shelf).await?.refs() {
                    match tx.read(var.head()).await {
                        Err(Stop::Error(Error::NotFound(_))) => missing.insert(var),
                        read => read.map(|_| found.insert(var))?,
                    };
                }
            }
            Ok((found, missing))
        })
    }

    fn copies_agree(&self, world: &mut World, dice: &mut Dice) -> Verdict {
        for &var in &self.settings {
            let newcomer = world.start_worker(dice.pick(&Vec::from_iter(
                world.nodes().into_iter().filter(|&node| world.node(node).is_some()),
            )));
            let mut right = complete(world, newcomer, async move |tx| {
                read_beside(tx, var, var.0.host, false).await
            })?;
            for is_written in [false, true] {
                if is_written {
                    right = b"last"[..].into();
                    complete(world, newcomer, async move |tx| {
                        var.write(tx, b"last"[..].into()).await
                    })?;
                }
                for &host in &self.hosts {
                    let (worker, is_first) = (dice.below(self.hosts.len()), dice.chance(0.5));
                    let read = async move |tx: &Tx| read_beside(tx, var, host, is_first).await;
                    let read = complete(world, worker, read)?;
                    if read != right {
                        return Promise::InOrder.broken(format!(
                            "after an override, worker {worker} read {read:?} in {var:?} beside host {host}, and not {right:?}"
                        ));
                    }
                }
            }
        }
        Ok(())
    }
}
