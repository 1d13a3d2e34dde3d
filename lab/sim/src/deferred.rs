//! What deferred operations come to in the [model](crate::model), once their results are known.

use tessel_wire::deferred::{Returned, Update};
use tessel_wire::{Bounds, Key, Value};
use tessel_worker::{Items, Store};

use crate::model::{Act, Op};

/// The guard of every update. Each such number is stored as one byte.
pub const NUMBERS: Bounds = Bounds { min: 0, max: 9 };

/// One deferred operation.
#[derive(Clone, Debug)]
pub enum Deferred {
    /// Takes from the first of these that has an item, and stores the item in each of those.
    Take(Vec<Items>, Vec<Store>),
    /// Adds to the number in a variable.
    Add(Key, i64),
}

/// The update for a [`Deferred::Add`].
pub fn update(key: Key, amount: i64) -> Update {
    Update { key, path: Vec::new(), amount, guard: NUMBERS, range: Bounds::ANY }
}

impl Deferred {
    /// The keys that it would read, if it were run in place.
    pub fn keys(&self) -> Vec<Key> {
        match self {
            Self::Take(sources, _) => sources.iter().map(|it| it.var().head()).collect(),
            Self::Add(key, _) => vec![*key],
        }
    }

    /// The findings of which at least one is true of any state in which it would not retry.
    pub fn grounds(&self) -> Vec<Op> {
        match *self {
            Self::Take(..) => {
                self.keys().into_iter().map(|key| Op::On(key, Act::Stocked)).collect()
            }
            Self::Add(key, amount) => vec![Op::On(key, Act::Unguarded(amount))],
        }
    }

    /// What it has done if it gave `result`, or else has seen if it retried.
    pub fn ops(&self, result: Option<&Returned>) -> Vec<Op> {
        let mut ops = Vec::new();
        match (self, result) {
            (Self::Take(sources, stores), _) => {
                let source = result.and_then(|it| it.source);
                let passed = sources.iter().map(|it| it.var()).take_while(|&it| Some(it) != source);
                ops.extend(passed.map(|var| Op::On(var.head(), Act::Count(0))));
                let Some((Returned { value, .. }, source)) = result.zip(source) else { return ops };
                ops.push(Op::On(source.head(), Act::Pop(value.clone())));
                ops.extend(stores.iter().map(|store| match *store {
                    Store::Cell(key) => Op::On(key, Act::Write(value.clone())),
                    Store::Items(items, _) => Op::On(items.var().head(), Act::Put(value.clone())),
                }));
            }
            (&Self::Add(key, amount), Some(Returned { value, .. })) => {
                let sum = i64::from(value.bytes()[0]);
                assert!(NUMBERS.covers(Bounds::exactly(sum)), "{sum} is outside its guard");
                ops.push(Op::On(key, Act::Read(Value::from(&[(sum - amount) as u8][..]))));
                ops.push(Op::On(key, Act::Write(value.clone())));
            }
            (&Self::Add(key, amount), None) => ops.push(Op::On(key, Act::Guarded(amount))),
        }
        ops
    }
}
