//! The linked variables that the reclaiming workload creates, passes between workers and drops.
//!
//! A **chain** is a few variables (its **links**) on different hosts. Each refers to the next, and
//! the last often refers to the first. A chain has one owner at a time, which refers only to its
//! first link. The owner is a worker, or a named variable (a **root**). So the journals show when a
//! chain became garbage.

use serde::{Deserialize, Serialize};
use tessel::{Attempt, Error, HostId, TBag, TQueue, TVar, Tx};

/// There are enough roots that a chain stays in one for several collections before a worker takes
/// it.
const ROOTS: usize = 64;

pub type Chain = TVar<Link>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Link {
    next: Option<Chain>,
}

/// A named variable that holds at most one chain.
#[derive(Clone, Serialize, Deserialize)]
pub enum Root {
    Name(String),
    Var(TVar<Option<Chain>>),
    Element(TVar<Option<Chain>>),
    Bag(TBag<Chain>),
    Queue(TQueue<Chain>),
}

/// What a process did with a chain. A chain is identified by its first link's id.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Action {
    /// An attempt created these links. It may never commit.
    Built(Vec<String>),
    /// The process owns it.
    Held,
    /// The process is about to try to store it in a root.
    Offered,
    /// Its owner has dropped it.
    Dropped,
    /// Its owner followed its links, and found these ids or this error.
    Walked(Result<Vec<String>, String>),
}

/// Creates a link on each of `hosts`, and returns them in order.
pub fn build(tx: &Tx, hosts: &[HostId], closed: bool) -> Attempt<Vec<Chain>> {
    let links = hosts.iter().map(|&host| tx.on(host).var(Link { next: None }));
    let links = links.collect::<Attempt<Vec<_>>>()?;
    for (link, next) in links.iter().zip(links[1..].iter().chain(links.first().filter(|_| closed)))
    {
        link.write(tx, Link { next: Some(next.clone()) })?;
    }
    Ok(links)
}

/// The ids of its links, in order.
pub async fn walk(tx: &Tx, chain: &Chain) -> Attempt<Vec<String>> {
    let (mut ids, mut next) = (Vec::new(), Some(chain.clone()));
    while let Some(link) = next.filter(|link| !ids.contains(&id(link))) {
        ids.push(id(&link));
        next = link.read(tx).await?.next;
    }
    Ok(ids)
}

pub fn id(link: &Chain) -> String {
    link.id().to_string()
}

impl Root {
    /// Roots of every kind, on every host. Their names start with `prefix`.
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
        (0..ROOTS).map(create).collect()
    }

    /// Stores `new` in this root, and returns the previous chain without reading its links.
    pub async fn swap(&self, tx: &Tx, new: Option<&Chain>) -> Attempt<Option<Chain>> {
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
