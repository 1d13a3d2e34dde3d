//! Every kind of alteration, with a failover at each change of its layout, among writers that remember anything.
//!
//! A leader shows a commit before it is durable. So to lose one is to let workers remember what it would have stored,
//! and then not to store it. That needs no timing. Each change is lost once in this way, and then made. After both,
//! a worker writes by each layout that it could have been shown, and by the orders of each with the tables of every
//! other, as one of release 0.5 may. A reader who remembers nothing must then find every write in every order.

use std::collections::BTreeMap;
use std::sync::Arc;

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tessel_wire::Freeze;

use super::super::whole::WholeLayout;
use super::*;
use crate::{HostId, Range, Schema};

type Key = (u8, u8);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Lot {
    day: u16,
    size: u16,
    count: u16,
}

struct Trial {
    run: Run,
    map: TOrderedMap<Key, Lot>,
    model: BTreeMap<Key, Lot>,
    dice: Rng,
    /// All that a worker may have been shown.
    orders: Vec<OrderedLayout>,
    tables: Vec<RecordLayout>,
    held: Vec<AnyHandle>,
}

impl Trial {
    async fn new(t: &Tessel, seed: u64) -> Self {
        let map = t.ordered_map(&Schema::new().index("day", &["day"])).await.unwrap();
        let run = Run::new(t.clone(), map.erase(), mpsc::unbounded_channel().0);
        let Found { layout, tables, .. } = run.find().await.unwrap();
        let (orders, tables, dice) = (vec![layout], vec![tables], Rng::with_seed(seed));
        let mut trial =
            Self { run, map, model: BTreeMap::new(), dice, orders, tables, held: Vec::new() };
        for n in 0..6 {
            trial.write((n / 2, n), Some(Lot { day: n.into(), size: n.into(), count: 1 })).await;
        }
        trial
    }

    async fn write(&mut self, key: Key, lot: Option<Lot>) {
        let write = async |tx: &Tx| match lot {
            Some(lot) => self.map.insert(tx, key, lot).await,
            None => self.map.remove(tx, key).await,
        };
        let replaced = match lot {
            Some(lot) => self.model.insert(key, lot),
            None => self.model.remove(&key),
        };
        assert_eq!(self.run.tessel.atomically(write).await.unwrap(), replaced, "a write was lost");
    }

    /// Has the worker remember only this of the map.
    async fn remember(&self, layout: Option<WholeLayout>) {
        let (t, var, layout) = (&self.run.tessel, self.run.root(), layout.map(Arc::new));
        let forget = async |tx: &Tx| {
            tx.core.end_layout_generation(tx.core.layout_generation()?.expect("it has not rerun"));
            Ok(())
        };
        t.atomically(forget).await.unwrap();
        let Some(layout) = layout else { return };
        let learn = async |tx: &Tx| {
            let mark = [(); 2].map(|()| Value::from(&crate::link::random().to_be_bytes()[..]));
            let (known, generation) = (&tx.directories.orders, tx.core.layout_generation()?);
            Ok(known.remember(tx, var, generation, mark, |_| Ok(layout.clone()))?)
        };
        assert_eq!(t.atomically(learn).await.unwrap(), layout);
    }

    /// Makes each kind of change by each memory. One that moves no entry meets no tree, and so only an epoch stops it.
    async fn write_by_every_memory(&mut self) {
        for ordered in self.orders.clone() {
            for tables in self.tables.clone() {
                for change in 0..4 {
                    let (ordered, tables) = (ordered.clone(), tables.clone().into());
                    self.remember(Some(WholeLayout { ordered, tables })).await;
                    let (&key, &old) = self.dice.choice(&self.model).expect("some records stay");
                    let (new_key, number) =
                        ((self.dice.u8(..3), self.dice.u8(..)), self.dice.u16(..));
                    match change {
                        0 => self.write(key, Some(Lot { size: number, ..old })).await,
                        1 => self.write(key, Some(Lot { day: number, ..old })).await,
                        2 => self.write(new_key, Some(old)).await,
                        _ if self.model.len() > 4 => self.write(key, None).await,
                        _ => {}
                    }
                }
            }
        }
        self.check().await;
    }

    async fn check(&self) {
        self.remember(None).await;
        for order in self.run.find().await.unwrap().layout.orders {
            let mut wanted = Vec::from_iter(self.model.clone());
            wanted.sort_by_key(|(_, lot)| match &order.name[..] {
                "" => 0,
                "day" => lot.day,
                _ => lot.size,
            });
            let range = if order.name.is_empty() { Range::all() } else { Range::by(&order.name) };
            let found =
                self.run.tessel.atomically(async |tx| self.map.range(tx, range.clone()).await);
            assert_eq!(found.await.unwrap(), wanted, "the order `{}` is wrong", order.name);
        }
    }

    fn show(&mut self, switch: &Switch) {
        self.orders.push(switch.layout.clone());
        self.tables.push(switch.tables.clone());
        self.tables.dedup();
    }

    /// The last commit of a switch is shown and lost, and its freeze lapses.
    async fn lose(&mut self, switch: &Switch<'_>) {
        assert_eq!(self.run.freeze(switch).await.unwrap(), Ok(true));
        for key in switch.freezer.vars.iter().map(|var| Freeze::key(var.host)) {
            let thaw = async |tx: &Tx| {
                let record =
                    Freeze::stored_in(&tx.core.read(key).await?).expect("it has been written");
                Ok(tx.core.write(
                    key,
                    Freeze { frozen: Vec::new(), forward: None, ..record }.to_value(),
                )?)
            };
            self.run.commit(thaw).await.unwrap();
        }
        self.show(switch);
        self.write_by_every_memory().await;
    }

    /// Carries out an alteration, or cancels it after so many changes of the layout.
    async fn alter(&mut self, alteration: &Alteration, cancels_after: usize) {
        for step in 0.. {
            let found = self.run.find().await.unwrap();
            for is_lost in [true, false] {
                let switch = match &found.layout.pending {
                    None if step > 0 => return,
                    None => Switch::beginning(
                        &found,
                        &alteration.plan(&found.layout, &found.tables).unwrap(),
                    ),
                    Some(_) if step == cancels_after => Switch::cancelling(&found),
                    Some(pending) => {
                        let next = self.run.prepare_next(&found, pending).await;
                        let Ok((held, switch)) = next else { panic!("a step failed") };
                        self.held.extend(held);
                        switch
                    }
                };
                if is_lost {
                    self.lose(&switch).await;
                } else {
                    assert!(self.run.switch(&switch).await.unwrap());
                    self.show(&switch);
                    self.write_by_every_memory().await;
                }
            }
        }
    }
}

/// Tries an alteration, and the cancelling of it, each on a map that has never been altered.
async fn survives(alteration: impl Fn(HostId) -> Alteration) {
    let folder = tempfile::tempdir().unwrap();
    let t = Tessel::open(folder.path()).await.unwrap();
    let alteration = alteration(t.new_host().await.unwrap());
    for seed in 0..std::env::var("SEEDS").map_or(1, |it| it.parse().unwrap()) {
        for cancels_after in [usize::MAX, 2] {
            Trial::new(&t, seed).await.alter(&alteration, cancels_after).await;
        }
    }
}

#[tokio::test]
async fn adding_an_index() {
    survives(|_| Alteration::new().add_index("size", &["size"])).await;
}

#[tokio::test]
async fn dropping_an_index() {
    survives(|_| Alteration::new().drop_index("day")).await;
}

#[tokio::test]
async fn rebuilding_an_index() {
    survives(|_| Alteration::new().rebuild_index("day")).await;
}

#[tokio::test]
async fn making_a_counter() {
    survives(|_| Alteration::new().counter("count")).await;
}

#[tokio::test]
async fn moving_to_another_host_with_a_new_index() {
    survives(|other| Alteration::new().spread_over(&[other]).add_index("size", &["size"])).await;
}

#[tokio::test]
async fn spreading_and_partitioning() {
    survives(|other| Alteration::new().spread_over(&[HostId(1), other]).partition_by(1)).await;
}
