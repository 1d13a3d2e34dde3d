//! Each kind of variable against a sequential model, under concurrency.
//!
//! Every transaction also pushes what it did and saw onto a queue. A push reads nothing, so it
//! hides no missing conflict, and the queue's order is that of the commits. The model must then
//! give the same answers, one operation at a time.

use std::collections::{BTreeMap, VecDeque};
use std::fmt::Debug;

use fastrand::Rng;
use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tessel::{Attempt, TChan, TMVar, TMap, TQueue, TSem, Tessel, Tx};

use crate::support::on_one_host_and_two;

const TASKS: u64 = 6;
const TRANSACTIONS: usize = 40;

/// An operation by number, and two small arguments.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Op(u8, u8, u8);

/// What it returned, or none if it retried.
type Seen = Option<Vec<u8>>;

trait Subject: Sized {
    const OPS: u8;
    type Model: Default + Debug;

    async fn make(tessel: &Tessel) -> Self;
    async fn real(&self, tx: &Tx, op: Op) -> Attempt<Vec<u8>>;
    fn model(model: &mut Self::Model, op: Op) -> Seen;
}

async fn check<S: Subject>() {
    on_one_host_and_two(async |here, there| {
        let (subject, log) = (S::make(&here).await, there.queue().await.unwrap());
        let tessel = |task| if task % 2 == 0 { &here } else { &there };
        join_all((0..TASKS).map(|task| work(tessel(task), &subject, &log, task))).await;

        let (mut model, history) = (S::Model::default(), drain(&there, &log).await);
        assert_eq!(history.len(), TASKS as usize * TRANSACTIONS);
        for (op, seen) in history.into_iter().flatten() {
            assert_eq!(S::model(&mut model, op), seen, "{op:?}, leaving {model:?}");
        }
    })
    .await;
}

async fn work<S: Subject>(tessel: &Tessel, it: &S, log: &TQueue<Vec<(Op, Seen)>>, seed: u64) {
    let mut rng = Rng::with_seed(seed);
    for _ in 0..TRANSACTIONS {
        let count = rng.usize(1..4);
        let draw = |_| (Op(rng.u8(..S::OPS), rng.u8(..4), rng.u8(..)), rng.u8(..6) == 0);
        let ops: Vec<_> = (0..count).map(draw).collect();
        let body = async |tx: &Tx| {
            let mut record = Vec::new();
            for &(op, abandon) in &ops {
                let run = async |tx: &Tx| {
                    let seen = it.real(tx, op).await?;
                    tx.check(!abandon).map(|()| Some(seen))
                };
                let seen = tx.or_else(run, async |_| Ok(None)).await?;
                record.extend((!abandon).then_some((op, seen)));
            }
            log.push(tx, record).await
        };
        tessel.atomically(body).await.unwrap();
    }
}

async fn drain<T: serde::Serialize + DeserializeOwned>(
    tessel: &Tessel,
    queue: &TQueue<T>,
) -> Vec<T> {
    let body = async |tx: &Tx| {
        let mut items = Vec::new();
        for _ in 0..queue.len(tx).await? {
            items.push(queue.pop(tx).await?);
        }
        Ok(items)
    };
    tessel.atomically(body).await.unwrap()
}

fn nothing((): ()) -> Vec<u8> {
    Vec::new()
}

impl Subject for TMap<u8, u8> {
    const OPS: u8 = 6;
    type Model = BTreeMap<u8, u8>;

    async fn make(tessel: &Tessel) -> Self {
        tessel.tmap().await.unwrap()
    }

    async fn real(&self, tx: &Tx, Op(op, key, value): Op) -> Attempt<Vec<u8>> {
        Ok(match op {
            0 => Vec::from_iter(self.get(tx, key).await?),
            1 => Vec::from_iter(self.insert(tx, key, value).await?),
            2 => Vec::from_iter(self.remove(tx, key).await?),
            3 => vec![self.wait_for(tx, key).await?],
            4 => vec![self.len(tx).await? as u8],
            _ => flatten(&self.entries(tx).await?.into_iter().collect()),
        })
    }

    fn model(map: &mut Self::Model, Op(op, key, value): Op) -> Seen {
        Some(match op {
            0 => Vec::from_iter(map.get(&key).copied()),
            1 => Vec::from_iter(map.insert(key, value)),
            2 => Vec::from_iter(map.remove(&key)),
            3 => vec![*map.get(&key)?],
            4 => vec![map.len() as u8],
            _ => flatten(map),
        })
    }
}

fn flatten(map: &BTreeMap<u8, u8>) -> Vec<u8> {
    map.iter().flat_map(|(&key, &value)| [key, value]).collect()
}

impl Subject for TMVar<u8> {
    const OPS: u8 = 5;
    type Model = Option<u8>;

    async fn make(tessel: &Tessel) -> Self {
        tessel.mvar(None).await.unwrap()
    }

    async fn real(&self, tx: &Tx, Op(op, _, value): Op) -> Attempt<Vec<u8>> {
        Ok(match op {
            0 => nothing(self.put(tx, value).await?),
            1 => nothing(self.write(tx, value)?),
            2 => vec![self.take(tx).await?],
            3 => vec![self.read(tx).await?],
            _ => vec![self.is_empty(tx).await?.into()],
        })
    }

    fn model(held: &mut Self::Model, Op(op, _, value): Op) -> Seen {
        match op {
            0 if held.is_some() => return None,
            0 | 1 => *held = Some(value),
            2 => return Some(vec![held.take()?]),
            3 => return Some(vec![(*held)?]),
            _ => return Some(vec![held.is_none().into()]),
        }
        Some(Vec::new())
    }
}

impl Subject for TSem {
    const OPS: u8 = 4;
    type Model = u8;

    async fn make(tessel: &Tessel) -> Self {
        tessel.sem(0).await.unwrap()
    }

    async fn real(&self, tx: &Tx, Op(op, units, _): Op) -> Attempt<Vec<u8>> {
        Ok(match op {
            0 => nothing(self.signal(tx, units.into())?),
            1 => vec![self.available(tx).await? as u8],
            _ => nothing(self.wait(tx, units.into()).await?),
        })
    }

    fn model(free: &mut u8, Op(op, units, _): Op) -> Seen {
        match op {
            0 => *free += units,
            1 => return Some(vec![*free]),
            _ => *free = free.checked_sub(units)?,
        }
        Some(Vec::new())
    }
}

impl Subject for TQueue<u8> {
    const OPS: u8 = 5;
    type Model = VecDeque<u8>;

    async fn make(tessel: &Tessel) -> Self {
        tessel.bounded_queue(3).await.unwrap()
    }

    async fn real(&self, tx: &Tx, Op(op, _, item): Op) -> Attempt<Vec<u8>> {
        Ok(match op {
            0 => vec![self.pop(tx).await?],
            1 => vec![self.peek(tx).await?],
            2 => vec![self.len(tx).await? as u8],
            _ => nothing(self.push(tx, item).await?),
        })
    }

    fn model(items: &mut Self::Model, Op(op, _, item): Op) -> Seen {
        match op {
            0 => Some(vec![items.pop_front()?]),
            1 => Some(vec![*items.front()?]),
            2 => Some(vec![items.len() as u8]),
            _ => (items.len() < 3).then(|| items.push_back(item)).map(nothing),
        }
    }
}

/// Four readers of one channel, which are replaced now and then.
struct Readers(Vec<tessel::TVar<TChan<u8>>>);

impl Subject for Readers {
    const OPS: u8 = 10;
    type Model = [VecDeque<u8>; 4];

    async fn make(tessel: &Tessel) -> Self {
        let body = async |tx: &Tx| {
            let (chan, mut readers) = (tx.broadcast_chan()?, Vec::new());
            for _ in 0..4 {
                readers.push(tx.var(chan.dup(tx).await?)?);
            }
            Ok(Self(readers))
        };
        tessel.atomically(body).await.unwrap()
    }

    async fn real(&self, tx: &Tx, Op(op, which, item): Op) -> Attempt<Vec<u8>> {
        let (chan, other) = (self.0[which as usize].read(tx).await?, &self.0[item as usize % 4]);
        Ok(match op {
            0 | 1 => nothing(chan.write(tx, item).await?),
            2 => vec![chan.peek(tx).await?],
            3 => vec![chan.is_empty(tx).await?.into()],
            4 => nothing(other.write(tx, chan.dup(tx).await?)?),
            5 => nothing(other.write(tx, chan.fork(tx).await?)?),
            _ => vec![chan.read(tx).await?],
        })
    }

    fn model(unread: &mut Self::Model, Op(op, which, item): Op) -> Seen {
        let (which, other) = (which as usize, item as usize % 4);
        match op {
            0 | 1 => unread.iter_mut().for_each(|items| items.push_back(item)),
            2 => return Some(vec![*unread[which].front()?]),
            3 => return Some(vec![unread[which].is_empty().into()]),
            4 => unread[other].clear(),
            5 => unread[other] = unread[which].clone(),
            _ => return Some(vec![unread[which].pop_front()?]),
        }
        Some(Vec::new())
    }
}

#[tokio::test]
async fn a_map_is_a_map() {
    check::<TMap<u8, u8>>().await;
}

#[tokio::test]
async fn an_mvar_is_an_option() {
    check::<TMVar<u8>>().await;
}

#[tokio::test]
async fn a_semaphore_is_a_number() {
    check::<TSem>().await;
}

#[tokio::test]
async fn a_bounded_queue_is_a_queue() {
    check::<TQueue<u8>>().await;
}

#[tokio::test]
async fn a_channel_is_a_queue_for_each_reader() {
    check::<Readers>().await;
}
