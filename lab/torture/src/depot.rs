//! The **depot** is where calls use the operations that a host runs at the commit, beside calls that
//! read and then write the same variables.
//!
//! Its containers follow the world's others, and are checked as they are. Each call also stores its
//! result in its task's **hand**, so the last reading learns the result of a killed task's last call.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use tessel::{Attempt, HostId, TArray, TCopied, TVar, Tessel, Tx};

use crate::retry::persist;
use crate::world::TALLIES;

/// The place of each container's host. The first is container 9.
pub const PLACES: [usize; 8] = [1, 1, 1, 2, 2, 0, 0, 2];
/// The queue that most takes try first.
pub const RUSH: usize = 14;
/// What a take tries after that. The last list is on two hosts.
pub const ROUTINE: [&[usize]; 5] = [&[10, 9], &[11, 10], &[13, 12], &[9, 11], &[12, 10]];
/// The containers into which takes move their items.
pub const OUTBOXES: [usize; 2] = [15, 16];
/// The most units that the tank holds.
pub const BRIM: i64 = 10;

/// An item's id in the depot, divided by this, leaves the container that it was first put in.
pub const ID_STEP: i64 = 32;

/// What every container holds.
#[derive(Clone, Serialize, Deserialize)]
pub struct Item {
    pub id: i64,
    /// A variable that holds the id, and that only this item refers to.
    pub label: Option<TVar<i64>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Tank {
    pub units: i64,
}

/// A result: an item's id, a sum, or a job with its tries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Got {
    pub number: i64,
    pub tries: Option<u32>,
}

/// Each task has two hands on every host: one for items, and one for numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Hand {
    pub process: usize,
    pub task: usize,
    pub place: usize,
    pub is_for_items: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Depot {
    /// A setting that counts its changes.
    pub copied: TCopied<i64>,
    pub tank: TVar<Tank>,
    /// How many times the tank has changed.
    pub pours: TVar<i64>,
    items: Vec<TArray<TVar<Option<Item>>>>,
    numbers: Vec<TArray<TVar<Option<i64>>>>,
}

impl Depot {
    pub fn create(tx: &Tx, hosts: &[HostId], processes: usize) -> Attempt<Self> {
        let (last, tasks) = (tx.on(hosts[hosts.len() - 1]), (processes * TALLIES) as u64);
        Ok(Self {
            copied: tx.copied(hosts, 0)?,
            tank: last.var(Tank { units: 0 })?,
            pours: last.var(0)?,
            items: hosts.iter().map(|&it| tx.on(it).array(tasks, None)).collect::<Attempt<_>>()?,
            numbers: hosts
                .iter()
                .map(|&it| tx.on(it).array(tasks, None))
                .collect::<Attempt<_>>()?,
        })
    }

    pub fn item_hand(
        &self,
        place: usize,
        process: usize,
        task: usize,
    ) -> tessel::Result<TVar<Option<Item>>> {
        self.items[place].at((process * TALLIES + task) as u64)
    }

    pub fn number_hand(
        &self,
        place: usize,
        process: usize,
        task: usize,
    ) -> tessel::Result<TVar<Option<i64>>> {
        self.numbers[place].at((process * TALLIES + task) as u64)
    }

    /// What is in each hand that is not empty.
    pub async fn read_hands(
        &self,
        tessel: &Tessel,
        processes: usize,
    ) -> tessel::Result<HashMap<Hand, i64>> {
        let mut hands = HashMap::new();
        for (place, (items, numbers)) in self.items.iter().zip(&self.numbers).enumerate() {
            let items: Vec<_> = items.iter().take(processes * TALLIES).collect();
            let numbers: Vec<_> = numbers.iter().take(processes * TALLIES).collect();
            let read =
                async |tx: &Tx| Ok((tx.read_many(&items).await?, tx.read_many(&numbers).await?));
            let (items, numbers) = persist(async || tessel.atomically(read).await).await?;
            for (at, (item, number)) in items.into_iter().zip(numbers).enumerate() {
                let hand = |is_for_items| Hand {
                    process: at / TALLIES,
                    task: at % TALLIES,
                    place,
                    is_for_items,
                };
                hands.extend(item.map(|item| (hand(true), item.id)));
                hands.extend(number.map(|number| (hand(false), number)));
            }
        }
        Ok(hands)
    }
}
