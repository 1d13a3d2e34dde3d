//! A plain dictionary and sorted lists, and the programs that compare an ordered map with them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tessel::feed::{Feed, Op};
use tessel::{Attempt, Error, Range, TOrderedMap, Tessel, Tx};

pub type Key = (u32, u32);
pub type Lots = TOrderedMap<Key, Lot>;
pub type Model = BTreeMap<Key, Lot>;

/// Each index is named by its fields. The map always has the first.
pub const INDEXES: [&str; 5] = ["bin", "day", "serial", "bin,day", "due"];
pub const WRITERS: u32 = 12;
/// How many calls have been begun.
pub static CALLS: AtomicU32 = AtomicU32::new(0);
const SKUS: u32 = 150;
/// Times in ascending order. Those in other zones have aliases.
const TIMES: [&str; 3] =
    ["2031-05-01T01:00:00+09:00", "2031-05-01T10:00:00Z", "2031-05-01T23:00:00-05:00"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lot {
    bin: u32,
    /// It has few values, so a record often goes back to an entry that it has had.
    day: u32,
    /// It ascends, so its index has inboxes.
    serial: u32,
    due: String,
    count: i64,
    held: i64,
}

impl Lot {
    pub fn draw(dice: &mut Rng) -> Self {
        static SERIAL: AtomicU32 = AtomicU32::new(0);
        let (serial, due) = (SERIAL.fetch_add(1, Relaxed), TIMES[dice.usize(..3)].into());
        Self {
            bin: dice.u32(..40),
            day: dice.u32(..3),
            serial,
            due,
            count: dice.i64(0..4),
            held: 0,
        }
    }

    fn rank(&self, index: &str) -> Vec<u32> {
        let field = |name| match name {
            "bin" => self.bin,
            "day" => self.day,
            "serial" => self.serial,
            _ => TIMES.iter().position(|&it| it == self.due).unwrap() as u32,
        };
        index.split(',').map(field).collect()
    }
}

pub fn first_model(dice: &mut Rng) -> Model {
    let keys = (0..SKUS).flat_map(|sku| (0..WRITERS).map(move |writer| (sku, writer)));
    keys.map(|key| (key, Lot::draw(dice))).collect()
}

fn sorted(model: &Model, index: &str) -> Vec<(Key, Lot)> {
    let mut all = Vec::from_iter(model.clone());
    all.sort_by_key(|(key, lot)| (lot.rank(index), *key));
    all
}

/// Runs a transaction until no outage stops it.
pub async fn insist<T>(t: &Tessel, body: impl AsyncFn(&Tx) -> Attempt<T>) -> T {
    loop {
        CALLS.fetch_add(1, Relaxed);
        match t.atomically(async |tx| body(tx).await).await {
            Err(Error::Unreachable(_) | Error::Disconnected) => {
                tokio::time::sleep(Duration::from_millis(50)).await
            }
            result => return result.unwrap(),
        }
    }
}

/// A range, unless the map has no such index at the moment.
async fn range_by(tx: &Tx, lots: &Lots, range: Range) -> Attempt<Option<Vec<(Key, Lot)>>> {
    match tx.catch(async |tx| lots.range(tx, range).await).await? {
        Err(Error::Invalid(why)) if why.contains("has no index") || why.contains("being built") => {
            Ok(None)
        }
        found => Ok(Some(found?)),
    }
}

/// Compares every order with a scan, in one snapshot. Returns the records, and the indexes that answered.
pub async fn audit(t: &Tessel, lots: &Lots) -> Result<(Model, Vec<&'static str>), Error> {
    t.snapshot(async |tx| {
        let (mut scan, mut model, mut answered) = (tx.scan(lots), Model::new(), Vec::new());
        while let Some(page) = scan.next_page().await? {
            model.extend(page);
        }
        assert!(
            lots.entries(tx).await? == Vec::from_iter(model.clone()),
            "the keys' order is wrong"
        );
        assert_eq!(lots.len(tx).await?, model.len() as u64);
        for index in INDEXES {
            let Some(found) = range_by(tx, lots, Range::by(index)).await? else { continue };
            assert!(found == sorted(&model, index), "the index {index} is wrong");
            answered.push(index);
        }
        if let Some(found) = range_by(tx, lots, Range::by("due").prefix("2031-05-01T01")).await? {
            assert_eq!(found.len(), model.values().filter(|it| it.due == TIMES[0]).count());
        }
        assert_eq!(answered.first(), Some(&INDEXES[0]));
        Ok((model, answered))
    })
    .await
}

/// One program. Only it changes the keys that end with its number, so it knows every answer about them.
pub struct Writer {
    pub t: Tessel,
    pub lots: Lots,
    pub number: u32,
    pub model: Model,
    pub dice: Rng,
}

impl Writer {
    /// Some writers sleep through whole alterations.
    pub async fn run(mut self, is_over: Arc<AtomicBool>) -> Model {
        while !is_over.load(Relaxed) {
            self.step().await;
            let longest = if self.number.is_multiple_of(4) { 1500 } else { 3 };
            tokio::time::sleep(Duration::from_millis(self.dice.u64(..longest))).await;
        }
        self.model
    }

    fn key(&mut self) -> Key {
        let most = if self.dice.bool() { 3 } else { SKUS + 20 };
        (self.dice.u32(..most), self.number)
    }

    pub async fn step(&mut self) {
        let (key, other, mut new) = (self.key(), self.key(), Lot::draw(&mut self.dice));
        let Self { t, lots, model, dice, .. } = self;
        match (dice.u32(..10), model.get(&key).cloned()) {
            (0, _) => assert_eq!(
                insist(t, async |tx| lots.remove(tx, key).await).await,
                model.remove(&key)
            ),
            (1, Some(_)) => {
                insist(t, async |tx| lots.add(tx, key, "count", 2).await).await;
                model.get_mut(&key).unwrap().count += 2;
            }
            (9, Some(_)) => {
                let hold =
                    async |tx: &Tx| tx.catch(async |tx| lots.add(tx, key, "held", 1).await).await;
                match insist(t, hold).await {
                    Ok(()) => model.get_mut(&key).unwrap().held += 1,
                    Err(Error::Invalid(why)) if why.contains("not a counter field") => {}
                    Err(other) => panic!("{other}"),
                }
            }
            (2, Some(old)) => {
                let take = async |tx: &Tx| {
                    let deduct =
                        async |tx: &Tx| lots.deduct(tx, key, "count", 3).await.map(|()| true);
                    tx.or_else(deduct, async |_| Ok(false)).await
                };
                assert_eq!(insist(t, take).await, old.count >= 3);
                model.get_mut(&key).unwrap().count -= if old.count >= 3 { 3 } else { 0 };
            }
            (3, _) => assert_eq!(
                insist(t, async |tx| lots.get(tx, key).await).await.as_ref(),
                model.get(&key)
            ),
            (4, _) => {
                let both = [(key, new.clone()), (other, new)];
                insist(t, async |tx| lots.insert_many(tx, &both).await).await;
                model.extend(both);
            }
            (5, Some(old)) => self.look_around(&old).await,
            (choice, old) => {
                // A change of one field may edit no tree that an old layout has.
                if let (6..9, Some(old)) = (choice, old) {
                    new = Lot { day: new.day, held: dice.i64(0..9), ..old };
                }
                assert_eq!(
                    insist(t, async |tx| lots.insert(tx, key, &new).await).await,
                    model.insert(key, new)
                );
            }
        }
    }

    /// Reads those of one prefix, and the records that an index has beside this one.
    async fn look_around(&mut self, lot: &Lot) {
        let sku = self.key().0;
        let mut found =
            insist(&self.t, async |tx| self.lots.range(tx, Range::all().prefix((sku,))).await)
                .await;
        found.retain(|(key, _)| key.1 == self.number);
        assert_eq!(found.first().map(|it| &it.1), self.model.get(&(sku, self.number)));

        let index = ["bin", "serial", "bin,day"][self.dice.usize(..3)];
        let range = Range::by(index).equal(lot.rank(index));
        let found = insist(&self.t, async |tx| range_by(tx, &self.lots, range.clone()).await).await;
        assert!(found.is_some() || index != INDEXES[0]);
        let mut expected = sorted(&self.model, index);
        expected.retain(|(_, it)| it.rank(index) == lot.rank(index));
        if let Some(mut found) = found {
            found.retain(|(key, _)| key.1 == self.number);
            assert_eq!(found, expected, "by {index}");
        }
    }
}

/// Applies the feed to a model, until it has the key `last`.
pub async fn follow(feed: Feed, mut model: Model, last: Key) -> Model {
    while !model.contains_key(&last) {
        let transactions = match feed.next().await {
            Err(Error::Unreachable(_) | Error::Disconnected) => continue,
            other => other.unwrap(),
        };
        for change in transactions.into_iter().flat_map(|it| it.changes) {
            let key = change.key_as().unwrap();
            match (change.op, change.field.as_deref()) {
                (Op::Set, Some(field)) => {
                    let lot = model.get_mut(&key).unwrap();
                    let count = if field == "count" { &mut lot.count } else { &mut lot.held };
                    assert_eq!(
                        std::mem::replace(count, change.value_as().unwrap()),
                        change.old_as::<i64>().unwrap()
                    );
                }
                (Op::Set, None) => assert_eq!(
                    model.insert(key, change.value_as().unwrap()),
                    change.old_as().unwrap()
                ),
                (Op::Remove, None) => assert_eq!(model.remove(&key), change.old_as().unwrap()),
                _ => panic!("{change:?}"),
            }
        }
    }
    model
}
