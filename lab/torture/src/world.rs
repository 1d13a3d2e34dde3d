//! The **world** is the set of variables that a run works on, spread over all hosts.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tessel::{Attempt, HostId, TArray, TBag, TCounter, TQueue, TRecordMap, TVar, Tessel, Tx};

use crate::chain::Root;
use crate::clock::{Nanos, SECOND};
use crate::depot::{self, Depot, Item};
use crate::dock::Dock;
use crate::retry::persist;
use crate::timer_group::{TIMER_GROUPS, TimerGroup};

/// Each list is used for one period (an **era**) and then abandoned, which keeps lists short and
/// their history easy to check.
pub const ERA: Nanos = SECOND / 2;
pub const LISTS_PER_HOST: u64 = 2;

/// Money moves only inside a branch, whose accounts are on different hosts. The last branch's
/// accounts are counter fields in a record map.
pub const BRANCHES: usize = 7;
pub const BRANCH_ACCOUNTS: usize = 3;
pub const ACCOUNTS: usize = BRANCHES * BRANCH_ACCOUNTS;
pub const OPENING_BALANCE: i64 = 100;

/// A bag, a queue and a bounded queue, in that order, on each of a few hosts.
pub const PLAIN_CONTAINERS: usize = 9;
/// The depot's containers follow, with their kinds in the same order.
pub const CONTAINERS: usize = PLAIN_CONTAINERS + depot::PLACES.len();
pub const CAPACITY: u64 = 6;

/// One of each kind of variable.
pub const TRIGGERS_PER_HOST: usize = 4;

/// How many tasks with a role one process runs. Its timer task comes after them.
pub const TASKS: usize = 26;
pub const TIMER_TASK: usize = TASKS;
pub const TALLIES: usize = TIMER_TASK + 1;

pub fn is_bag(container: usize) -> bool {
    container.is_multiple_of(3)
}

pub fn is_bounded(container: usize) -> bool {
    container % 3 == 2
}

#[derive(Clone, Serialize, Deserialize)]
pub struct World {
    /// When the first era began.
    pub born: Nanos,
    pub eras: u64,
    pub hosts: Vec<HostId>,
    lists: Vec<TArray<TVar<Vec<i64>>>>,
    pub accounts: Vec<Cell>,
    pub containers: Vec<Cell>,
    /// Triggers are variables that waiters park on. Their counts only rise, and seldom, so a wakeup
    /// without a cause stands out.
    pub triggers: Vec<Cell>,
    pub hot: Cell,
    /// Transfers and the calls at the hot variable and the dock all read this, which seldom changes.
    pub setting: Cell,
    pub dock: Dock,
    pub depot: Depot,
    /// On each host, a counter for each task, which counts its commits.
    pub tallies: Vec<TArray<TCounter>>,
    pub roots: Vec<Root>,
    pub timer_groups: Vec<TimerGroup>,
}

/// A variable of any kind, seen as a number: its value, or how many items it holds.
#[derive(Clone, Serialize, Deserialize)]
pub enum Cell {
    Var(TVar<i64>),
    Counter(TCounter),
    Bag(TBag<Item>),
    Queue(TQueue<Item>),
    Field(TRecordMap<u64, Account>, u64),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Account {
    balance: i64,
}

impl World {
    /// Creates enough variables for `seconds` of load by `processes` processes.
    pub async fn create(
        tx: &Tx,
        name: &str,
        hosts: &[HostId],
        born: Nanos,
        seconds: u64,
        processes: usize,
    ) -> Attempt<Self> {
        let on = |place: usize| tx.on(hosts[place % hosts.len()]);
        let eras = seconds * SECOND / ERA;
        let (records, first_record) = (
            tx.spread_record_map::<u64, Account>(hosts, &["balance"])?,
            ACCOUNTS - BRANCH_ACCOUNTS,
        );
        for key in first_record..ACCOUNTS {
            records.insert(tx, key as u64, Account { balance: OPENING_BALANCE }).await?;
        }
        let account = |place: usize| match (place / BRANCH_ACCOUNTS % 3, place % 2) {
            _ if place >= first_record => Ok(Cell::Field(records.clone(), place as u64)),
            (0, _) | (1, 0) => on(place).var(OPENING_BALANCE).map(Cell::Var),
            _ => on(place).counter(OPENING_BALANCE).map(Cell::Counter),
        };
        let container = |nth: usize| {
            let tx = on(nth.checked_sub(PLAIN_CONTAINERS).map_or(nth, |it| depot::PLACES[it]));
            match (is_bag(nth), is_bounded(nth)) {
                (true, _) => tx.bag().map(Cell::Bag),
                (_, true) => tx.bounded_queue(CAPACITY).map(Cell::Queue),
                _ => tx.queue().map(Cell::Queue),
            }
        };
        let trigger = |place| match (on(place / TRIGGERS_PER_HOST), place % TRIGGERS_PER_HOST) {
            (tx, 0) => tx.var(0).map(Cell::Var),
            (tx, 1) => tx.counter(0).map(Cell::Counter),
            (tx, 2) => tx.bag().map(Cell::Bag),
            (tx, _) => tx.queue().map(Cell::Queue),
        };
        Ok(Self {
            born,
            eras,
            hosts: hosts.to_vec(),
            lists: each(hosts.len(), |place| on(place).array(eras * LISTS_PER_HOST, Vec::new()))?,
            accounts: each(ACCOUNTS, account)?,
            containers: each(CONTAINERS, container)?,
            triggers: each(hosts.len() * TRIGGERS_PER_HOST, trigger)?,
            hot: Cell::Var(on(0).var(0)?),
            setting: Cell::Var(on(0).var(0)?),
            dock: Dock::create(tx, on(1).home(), on(2).home())?,
            depot: Depot::create(tx, hosts, processes)?,
            tallies: each(hosts.len(), |place| {
                on(place).counters((processes * TALLIES) as u64, 0)
            })?,
            roots: Root::create_all(tx, hosts, name)?,
            timer_groups: each(TIMER_GROUPS, |place| {
                TimerGroup::create(tx, on(place).home(), on(place + 1).home())
            })?,
        })
    }

    /// The keys of an era. Key `k` is on the host at place `k % hosts`.
    pub fn keys(&self, era: u64) -> std::ops::Range<u64> {
        let count = self.hosts.len() as u64 * LISTS_PER_HOST;
        era * count..(era + 1) * count
    }

    pub fn list(&self, key: u64) -> tessel::Result<TVar<Vec<i64>>> {
        let hosts = self.hosts.len() as u64;
        self.lists[(key % hosts) as usize].at(key / hosts)
    }

    /// Each task's count of its commits, by process and task.
    pub async fn read_tallies(
        &self,
        tessel: &Tessel,
        processes: usize,
    ) -> anyhow::Result<HashMap<(usize, usize), i64>> {
        let mut counts = HashMap::new();
        for tallies in &self.tallies {
            let used: Vec<TCounter> = tallies.iter().take(processes * TALLIES).collect();
            let read = async || tessel.atomically(async |tx| tx.read_many(&used).await).await;
            for (place, count) in persist(read).await?.into_iter().enumerate() {
                *counts.entry((place / TALLIES, place % TALLIES)).or_default() += count;
            }
        }
        Ok(counts)
    }

    /// A task's tally on the host of `cell`, so that tallying adds no host to a transaction.
    pub fn tally(&self, cell: &Cell, process: usize, task: usize) -> tessel::Result<TCounter> {
        let place = self.hosts.iter().position(|&host| host == cell.host()).expect("one of ours");
        self.tallies[place].at((process * TALLIES + task) as u64)
    }
}

fn each<T>(count: usize, make: impl FnMut(usize) -> Attempt<T>) -> Attempt<Vec<T>> {
    (0..count).map(make).collect()
}

impl Cell {
    fn host(&self) -> HostId {
        match self {
            Self::Var(var) => var.host(),
            Self::Counter(counter) => counter.host(),
            Self::Bag(bag) => bag.host(),
            Self::Queue(queue) => queue.host(),
            Self::Field(records, _) => records.host(),
        }
    }

    pub async fn count(&self, tx: &Tx) -> Attempt<i64> {
        match self {
            Self::Var(var) => var.read(tx).await,
            Self::Counter(counter) => counter.get(tx).await,
            Self::Bag(bag) => Ok(bag.len(tx).await?.cast_signed()),
            Self::Queue(queue) => Ok(queue.len(tx).await?.cast_signed()),
            Self::Field(records, key) if key.is_multiple_of(2) => {
                records.field(tx, *key, "balance").await
            }
            Self::Field(records, key) => Ok(records.wait_for(tx, *key).await?.balance),
        }
    }

    /// Adds an amount to a number, or an item to a container.
    pub async fn add(&self, tx: &Tx, what: i64) -> Attempt<()> {
        match self {
            Self::Var(var) => var.modify(tx, |value| value + what).await,
            Self::Counter(counter) => counter.add(tx, what),
            Self::Field(records, key) => records.add(tx, *key, "balance", what).await,
            Self::Bag(_) | Self::Queue(_) => self.put(tx, &Item { id: what, label: None }).await,
        }
    }

    pub async fn put(&self, tx: &Tx, item: &Item) -> Attempt<()> {
        match self {
            Self::Bag(bag) => bag.put(tx, item),
            Self::Queue(queue) => queue.push(tx, item).await,
            _ => unreachable!("a container is a bag or a queue"),
        }
    }

    /// Takes `amount` from a number, or one item from a container, and returns it. Retries if short.
    pub async fn take(&self, tx: &Tx, amount: i64) -> Attempt<i64> {
        match self {
            Self::Var(var) => {
                let value = var.read(tx).await?;
                tx.check(value >= amount)?;
                var.write(tx, value - amount).map(|()| amount)
            }
            Self::Counter(counter) => counter.take(tx, amount).await.map(|()| amount),
            Self::Bag(bag) => Ok(bag.take(tx).await?.id),
            Self::Queue(queue) => Ok(queue.pop(tx).await?.id),
            Self::Field(records, key) => {
                records.take(tx, *key, "balance", amount).await.map(|()| amount)
            }
        }
    }
}
