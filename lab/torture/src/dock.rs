//! The **dock** is one queue that many tasks push onto at once, with two counters on another host.
//!
//! Pushes only add to the counters, so nothing but the queue orders them, and the queue's host
//! decides their commits. A body that looks at both hosts would show half of such a commit.

use std::cell::{RefCell, RefMut};

use serde::{Deserialize, Serialize};
use tessel::{Attempt, HostId, TCounter, TQueue, TVar, Tx};

/// The most parcels that one call lists or unloads.
pub const HANDFUL: usize = 32;

#[derive(Clone, Serialize, Deserialize)]
pub struct Dock {
    queue: TQueue<Parcel>,
    /// How many parcels have left the queue.
    unloaded: TVar<usize>,
    /// How many parcels the queue has.
    pub count: TCounter,
    /// The sum of their ids.
    weight: TCounter,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    pub id: i64,
    /// The setting that its push read.
    pub setting: i64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum DockCall {
    Ship {
        id: i64,
    },
    Unload,
    /// Looks at the queue and at the counters, and changes nothing.
    Inspect {
        queue_first: bool,
    },
}

/// What a body saw of the dock, as far as it got.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct View {
    pub unloaded: Option<usize>,
    pub length: Option<usize>,
    /// The first parcels, up to a handful.
    pub front: Option<Vec<Parcel>>,
    pub count: Option<i64>,
    pub weight: Option<i64>,
}

pub fn weight_of(parcels: &[Parcel]) -> i64 {
    parcels.iter().map(|parcel| parcel.id).sum()
}

impl Dock {
    pub fn create(tx: &Tx, of_queue: HostId, of_counters: HostId) -> Attempt<Self> {
        Ok(Self {
            queue: tx.on(of_queue).queue()?,
            unloaded: tx.on(of_queue).var(0)?,
            count: tx.on(of_counters).counter(0)?,
            weight: tx.on(of_counters).counter(0)?,
        })
    }

    pub async fn ship(&self, tx: &Tx, parcel: Parcel) -> Attempt<()> {
        self.queue.push(tx, parcel).await?;
        self.count.add(tx, 1)?;
        self.weight.add(tx, parcel.id)
    }

    pub async fn unload<'a>(&self, tx: &Tx, view: impl Fn() -> RefMut<'a, View>) -> Attempt<()> {
        let (unloaded, parcels) = (self.unloaded.read(tx).await?, self.pop_some(tx).await?);
        *view() =
            View { unloaded: Some(unloaded), front: Some(parcels.clone()), ..View::default() };
        if parcels.is_empty() {
            return Ok(());
        }
        self.unloaded.write(tx, unloaded + parcels.len())?;
        self.count.take(tx, parcels.len() as i64).await?;
        self.weight.take(tx, weight_of(&parcels)).await
    }

    /// Notes each answer as it comes, since the next read may end the attempt.
    pub async fn inspect<'a>(
        &self,
        tx: &Tx,
        queue_first: bool,
        view: impl Fn() -> RefMut<'a, View>,
    ) -> Attempt<()> {
        for at_queue in [queue_first, !queue_first] {
            if at_queue {
                view().length = Some(self.queue.len(tx).await? as usize);
                view().front = Some(self.list_some(tx).await?);
                view().unloaded = Some(self.unloaded.read(tx).await?);
            } else {
                view().count = Some(self.count.get(tx).await?);
                view().weight = Some(self.weight.get(tx).await?);
            }
        }
        Ok(())
    }

    async fn pop_some(&self, tx: &Tx) -> Attempt<Vec<Parcel>> {
        let mut parcels = Vec::new();
        while parcels.len() < HANDFUL {
            let pop = async |tx: &Tx| self.queue.pop(tx).await.map(Some);
            let Some(parcel) = tx.or_else(pop, async |_| Ok(None)).await? else { break };
            parcels.push(parcel);
        }
        Ok(parcels)
    }

    /// Pops in a branch that is then undone.
    async fn list_some(&self, tx: &Tx) -> Attempt<Vec<Parcel>> {
        let parcels = RefCell::new(Vec::new());
        let list = async |tx: &Tx| {
            parcels.replace(self.pop_some(tx).await?);
            tx.retry()
        };
        tx.or_else(list, async |_| Ok(parcels.take())).await
    }
}
