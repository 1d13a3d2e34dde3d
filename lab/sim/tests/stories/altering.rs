//! The steps of an alteration, amid generated writes and faults. The library does not run in the simulator, so a
//! few cells stand for a map, and each epoch has new twins for them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::pending;
use std::rc::Rc;

use fastrand::Rng;
use rayon::prelude::*;
use tessel_sim::{Comeback, Fault, World, ms, rules, us};
use tessel_wire::{Content, HostId, Key, NodeId, SessionId, Shape, Value, VarId};
use tessel_worker::{Error, Failure, SNAPSHOT_LIFETIME, Stop, Tx, Worker};

use super::epochs::two_tables_in;
use super::jobs::transact;

const RECORDS: u64 = 12;
const ALTERATIONS: u8 = 3;
const WORKERS: usize = 3;

struct Map {
    tables: [VarId; 2],
    /// It holds the epoch.
    layout: VarId,
    remembered: RefCell<BTreeMap<(SessionId, u64), u8>>,
    is_over: Cell<bool>,
    has_wrong_twin: Cell<bool>,
}

impl Map {
    /// A record is its own twin at epoch zero.
    fn twin(&self, record: u64, epoch: u8) -> Key {
        self.tables[record as usize % 2].at(3 << 62 | u64::from(epoch) << 8 | record)
    }

    async fn epoch(&self, tx: &Tx) -> Result<u8, Stop> {
        let session = tx.priority().session;
        let key = tx.layout_generation()?.map(|generation| (session, generation));
        if let Some(epoch) = key.and_then(|key| self.remembered.borrow().get(&key).copied()) {
            return Ok(epoch);
        }
        let epoch = tx.read_layout(self.layout).await?.bytes()[0];
        let remembered = &mut *self.remembered.borrow_mut();
        let Some(key) = key else {
            let outdated = remembered.iter().filter(|it| it.0.0 == session && *it.1 != epoch);
            outdated.for_each(|it| tx.end_layout_generation(it.0.1));
            return Ok(epoch);
        };
        Ok(*remembered.entry(key).or_insert(epoch))
    }

    async fn write(&self, tx: &Tx, records: &[u64], mark: u64) -> Result<(), Stop> {
        let epoch = self.epoch(tx).await?;
        for &record in records {
            let cell = self.twin(record, 0);
            tx.read(cell).await?;
            if epoch != 0 {
                tx.name_epoch(cell.var, epoch.into())?;
                tx.write(self.twin(record, epoch), mark.to_be_bytes()[..].into())?;
            }
            tx.write(cell, mark.to_be_bytes()[..].into())?;
        }
        Ok(())
    }

    async fn unequal(&self, tx: &Tx, epoch: u8) -> Result<Vec<u64>, Stop> {
        let cells = (0..RECORDS).flat_map(|record| [0, epoch].map(|it| self.twin(record, it)));
        let values = tx.read_many(&Vec::from_iter(cells)).await?;
        Ok((0..)
            .zip(values.chunks(2))
            .filter(|(_, both)| both[0] != both[1])
            .map(|it| it.0)
            .collect())
    }

    async fn alter(&self, worker: &Worker, epoch: u8, pause: impl AsyncFn()) {
        let publish = async |tx: &Tx| {
            for table in self.tables {
                tx.set_epoch(table, epoch.into()).await?;
            }
            tx.write(self.layout.head(), Value::from(&[epoch][..]))
        };
        insist(worker, publish, &pause).await;
        for table in self.tables {
            insist(worker, async |tx| tx.drain_writers(table, epoch.into()), &pause).await;
        }
        let suspects = loop {
            if let Ok(snapshot) = worker.snapshot(SNAPSHOT_LIFETIME).await
                && let Ok(suspects) = self.unequal(snapshot.tx(), epoch).await
            {
                break suspects;
            }
            pause().await;
        };
        for record in suspects {
            let mend = async |tx: &Tx| {
                let twin = self.twin(record, epoch);
                tx.name_epoch(twin.var, epoch.into())?;
                tx.write(twin, tx.read(self.twin(record, 0)).await?)
            };
            insist(worker, mend, &pause).await;
        }
        for _ in 0..3 {
            let wrong = insist(worker, async |tx| self.unequal(tx, epoch).await, &pause).await;
            self.has_wrong_twin.update(|has| has || !wrong.is_empty());
            pause().await;
        }
    }
}

/// Runs a transaction until no outage stops it. No change of epoch may give it an error.
async fn insist<T>(
    worker: &Worker,
    body: impl AsyncFn(&Tx) -> Result<T, Stop>,
    pause: &impl AsyncFn(),
) -> T {
    loop {
        match worker.atomically(async |tx| body(tx).await, pending()).await.result {
            Ok(result) => return result,
            Err(
                Failure::Error(Error::Unreachable(_))
                | Failure::Body(Stop::Error(Error::Unreachable(_))),
            ) => pause().await,
            Err(other) => panic!("{other:?}"),
        }
    }
}

/// Whether every twin was right after each alteration.
fn is_exact(seed: u64) -> bool {
    let (mut world, tables) = two_tables_in(World::ready(3, WORKERS, seed).unwrap());
    let mut dice = Rng::with_seed(seed);
    let host = HostId(dice.u32(1..=3));
    let layout = transact(&mut world, async move |tx| {
        let layout = tx.create(host, Shape::One(Content::Value([0][..].into())))?;
        let names = VarId::root(HostId(1)).head();
        let kept = [tx.read(names).await?.refs(), &[layout]].concat();
        tx.write(names, Value::new(b"", kept)).map(|()| layout)
    });
    let (remembered, is_over, has_wrong_twin) = Default::default();
    let map = Rc::new(Map { tables, layout, remembered, is_over, has_wrong_twin });
    for task in 0..4 * WORKERS {
        let (map, mut dice) = (map.clone(), dice.fork());
        world.spawn(task % WORKERS, async move |context| {
            while !map.is_over.get() {
                let (records, mark) =
                    (Vec::from_iter((0..dice.u8(1..3)).map(|_| dice.u64(..RECORDS))), dice.u64(..));
                let pause = async || context.sleep(ms(50)).await;
                insist(&context.worker, async |tx| map.write(tx, &records, mark).await, &pause)
                    .await;
                context.sleep(us(dice.u64(1..40_000))).await;
            }
        });
    }
    let own = map.clone();
    world.spawn(0, async move |context| {
        for epoch in 1..=ALTERATIONS {
            context.sleep(ms(50)).await;
            own.alter(&context.worker, epoch, async || context.sleep(ms(20)).await).await;
        }
        own.is_over.set(true);
    });
    for _ in 0..dice.u8(..3) {
        world.run_for(us(dice.u64(..300_000)));
        let node = NodeId(dice.u32(1..=3));
        world.inflict(Fault::Kill(node));
        world.run_for(ms(dice.u64(..1500)));
        world.inflict(Fault::Restart(node, Comeback::Intact));
        world.run_until("the node to be back", World::is_healthy).unwrap();
    }
    world.run_until("the alterations", |_| map.is_over.get()).unwrap();
    !map.has_wrong_twin.get()
}

#[test]
fn twins_are_exact_after_each_alteration_whichever_node_is_killed() {
    let seeds = std::env::var("SEEDS").map_or(100, |it| it.parse().unwrap());
    assert_eq!((0..seeds).into_par_iter().find_any(|&seed| !is_exact(seed)), None);
    assert!((0..100).any(|seed| !rules::WritersNameTheirEpoch.broken_in(|| is_exact(seed))));
}
