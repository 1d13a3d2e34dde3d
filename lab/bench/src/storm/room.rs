//! The storm's workers in one process: tasks, with one connection to each of their nodes.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tessel::{NodeId, TVar, Tessel};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::diary::Diary;
use super::sleeper;
use super::sleeper::{Board, Calls, Shared};
use crate::crew::{child, receive, reply};
use crate::site::Seat;
use crate::worker::NICENESS;

/// Who is to park, and on what.
#[derive(Clone, Serialize, Deserialize)]
pub struct Guests {
    pub board: String,
    /// Whether a worker that passes a gate also writes on its own host.
    pub commit: bool,
    pub workers: Vec<(u32, Seat)>,
}

/// What the conductor wants of every room. Each answers once it is so.
#[derive(Clone, Serialize, Deserialize)]
pub enum Wish {
    /// Every worker has passed the latest gate.
    Passed,
    /// They have been sent back to park.
    Resumed,
    /// Every worker is parked, and has taken its jobs. These are whom all jobs so far were for.
    Settled(Vec<u32>),
    /// Nothing but the news.
    Counted,
    Stopped,
}

/// The answer to a wish, from one room or from many together.
#[derive(Default, Serialize, Deserialize)]
pub struct News {
    pub calls: Calls,
    /// Empty until they have stopped.
    pub diary: Diary,
}

impl News {
    pub fn merge(&mut self, other: Self) {
        self.calls.add(other.calls);
        self.diary.merge(other.diary);
    }
}

pub struct Room {
    sleepers: JoinSet<Result<Diary>>,
    /// In order.
    numbers: Vec<u32>,
    shared: Arc<Shared>,
    connections: BTreeMap<NodeId, (Tessel, TVar<Board>)>,
}

impl Room {
    pub async fn fill(Guests { board, commit, workers }: Guests) -> Result<Self> {
        let mut connections = BTreeMap::new();
        for (_, seat) in &workers {
            if let Entry::Vacant(vacant) = connections.entry(seat.node) {
                let tessel = seat.connect().await?;
                let board: TVar<Board> = tessel.handle(board.parse()?)?.cast()?;
                vacant.insert((tessel, board));
            }
        }
        let (mut sleepers, shared) = (JoinSet::new(), Arc::<Shared>::default());
        for (number, seat) in &workers {
            let (tessel, board) = connections[&seat.node].clone();
            sleepers.spawn(sleeper::run(*number, tessel, board, commit, shared.clone()));
        }
        let numbers = workers.iter().map(|(number, _)| *number).collect();
        Ok(Self { sleepers, numbers, shared, connections })
    }

    /// A connection is enrolled at a host when its first call ends, which is no cost of a wake.
    async fn warm_up(self) -> Result<Self> {
        for (tessel, board) in self.connections.values() {
            tessel.atomically(async |tx| board.read(tx).await).await?;
        }
        Ok(self)
    }

    pub async fn grant(&mut self, wish: &Wish) -> Result<News> {
        let (workers, mut diary) = (self.numbers.len() as u32, Diary::default());
        match wish {
            Wish::Passed => self.wait("pass the gate", |shared| shared.passed() == workers).await?,
            Wish::Resumed => self.shared.resume(),
            Wish::Settled(offers) => {
                let jobs =
                    offers.iter().filter(|to| self.numbers.binary_search(to).is_ok()).count();
                self.wait("take their jobs and park", |shared| shared.is_idle(workers, jobs))
                    .await?;
            }
            Wish::Counted => {}
            Wish::Stopped => {
                self.shared.stop.cancel();
                while let Some(other) = self.sleepers.join_next().await {
                    diary.merge(other??);
                }
            }
        }
        Ok(News { calls: self.shared.calls(), diary })
    }

    /// A process with few workers is one of hundreds on its machine, and so looks less often.
    async fn wait(&mut self, to: &str, is_done: impl Fn(&Shared) -> bool) -> Result<()> {
        let period = Duration::from_millis(if self.numbers.len() < 100 { 200 } else { 10 });
        let done = async {
            while !is_done(&self.shared) {
                if let Some(ended) = self.sleepers.try_join_next() {
                    ended??;
                }
                sleep(period).await;
            }
            Ok(())
        };
        timeout(PATIENCE, done).await.with_context(|| format!("some workers failed to {to}"))?
    }
}

/// A room that is a process of its own. It ends when the link on its standard input does.
pub fn main() -> Result<()> {
    rustix::process::nice(NICENESS)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut link = child::own_link()?;
        let guests = receive(&mut link).await?;
        let mut room = match async { Room::fill(guests).await?.warm_up().await }.await {
            Ok(room) => room,
            Err(error) => return reply::<()>(&mut link, Err(error)).await,
        };
        reply(&mut link, Ok(())).await?;
        while let Ok(wish) = receive(&mut link).await {
            reply(&mut link, room.grant(&wish).await).await?;
        }
        Ok(())
    })
}

pub const PATIENCE: Duration = Duration::from_secs(60);
