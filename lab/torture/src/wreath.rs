//! What the reclaiming workload makes, passes round and drops.
//!
//! A **wreath** is a few **knots** on different hosts, each referring to the next, and the last
//! often to the first. It has one owner at a time, which refers only to its first knot: a worker,
//! or a **hook** that a name leads to. So the journals tell when it became garbage.

use serde::{Deserialize, Serialize};
use tessel::{Attempt, Error, HostId, TBag, TQueue, TVar, Tx};

/// Enough that a wreath hangs through several collections before someone takes it down.
const HOOKS: usize = 64;

pub type Wreath = TVar<Knot>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Knot {
    next: Option<Wreath>,
}

/// Each holds one wreath at most.
#[derive(Clone, Serialize, Deserialize)]
pub enum Hook {
    Name(String),
    Var(TVar<Option<Wreath>>),
    Element(TVar<Option<Wreath>>),
    Bag(TBag<Wreath>),
    Queue(TQueue<Wreath>),
}

/// What a process did with a wreath, which is known by the id of its first knot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Deed {
    /// An attempt created these knots. It may never commit.
    Tied(Vec<String>),
    /// The process owns it.
    Held,
    /// The process is about to try to hang it on a hook.
    Offered,
    /// Its owner has let go of it.
    Dropped,
    /// Its owner followed it, and met these knots or this error.
    Walked(Result<Vec<String>, String>),
}

/// Creates a knot on each of `hosts`, and returns them in order.
pub fn tie(tx: &Tx, hosts: &[HostId], closed: bool) -> Attempt<Vec<Wreath>> {
    let knots = hosts.iter().map(|&host| tx.on(host).var(Knot { next: None }));
    let knots = knots.collect::<Attempt<Vec<_>>>()?;
    for (knot, next) in knots.iter().zip(knots[1..].iter().chain(knots.first().filter(|_| closed)))
    {
        knot.write(tx, Knot { next: Some(next.clone()) })?;
    }
    Ok(knots)
}

/// The ids of its knots, in order.
pub async fn walk(tx: &Tx, wreath: &Wreath) -> Attempt<Vec<String>> {
    let (mut ids, mut next) = (Vec::new(), Some(wreath.clone()));
    while let Some(knot) = next.filter(|knot| !ids.contains(&id(knot))) {
        ids.push(id(&knot));
        next = knot.read(tx).await?.next;
    }
    Ok(ids)
}

pub fn id(knot: &Wreath) -> String {
    knot.id().to_string()
}

impl Hook {
    /// Hooks of every kind, on every host. Their names start with `prefix`.
    pub fn create_all(tx: &Tx, hosts: &[HostId], prefix: &str) -> Attempt<Vec<Self>> {
        let create = |place: usize| {
            let tx = tx.on(hosts[place / 5 % hosts.len()]);
            Ok(match place % 5 {
                0 => Self::Name(format!("{prefix}/{place}")),
                1 => Self::Var(tx.var(None)?),
                2 => Self::Element(tx.array(1 << 20, None)?.at(place as u64 * 10_000)?),
                3 => Self::Bag(tx.bag()?),
                _ => Self::Queue(tx.queue()?),
            })
        };
        (0..HOOKS).map(create).collect()
    }

    /// Hangs `new` here in place of what was, which it returns without having looked inside.
    pub async fn swap(&self, tx: &Tx, new: Option<&Wreath>) -> Attempt<Option<Wreath>> {
        let nothing = async |_: &Tx| Ok(None);
        match self {
            Self::Name(name) => {
                let old = match new {
                    Some(new) => tx.replace(name, new).await?,
                    None => tx.catch::<_, Error>(async |tx| tx.unregister(name).await).await?.ok(),
                };
                Ok(old.map(|old| old.cast()).transpose()?)
            }
            Self::Var(var) | Self::Element(var) => {
                let old = var.read(tx).await?;
                var.write(tx, new.cloned()).map(|()| old)
            }
            Self::Bag(bag) => {
                let old = tx.or_else(async |tx| bag.take(tx).await.map(Some), nothing).await?;
                new.map_or(Ok(()), |new| bag.put(tx, new)).map(|()| old)
            }
            Self::Queue(queue) => {
                let old = tx.or_else(async |tx| queue.pop(tx).await.map(Some), nothing).await?;
                if let Some(new) = new {
                    queue.push(tx, new).await?;
                }
                Ok(old)
            }
        }
    }
}
