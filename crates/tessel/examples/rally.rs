//! Two programs, each a node, hit a numbered ball back and forth. Kill either with `kill -9` and
//! start it again: the rally goes on, with no stroke lost or repeated.
//!
//! ```text
//! cargo run --example rally -- north /tmp/north
//! cargo run --example rally -- south /tmp/south ADDRESS    # the address that north prints
//! ```

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessel::{Attempt, Dynamic, Error, NodeOptions, TCounter, TQueue, TVar, Tx};

/// One player's variables, which live in that player's process.
#[derive(Clone, Serialize, Deserialize)]
pub struct Player {
    /// The ball, from when this player hits it until the other does.
    pub sent: TQueue<u64>,
    /// How often this player has hit it.
    pub strokes: TCounter,
    /// Any fields that a newer program adds.
    #[serde(flatten)]
    unknown: BTreeMap<String, Dynamic>,
}

impl Player {
    /// Parks until the player has entered.
    pub async fn called(tx: &Tx, name: &str) -> Attempt<Self> {
        tx.wait_for::<TVar<Self>>(name).await?.read(tx).await
    }

    /// Creates the player, and the ball if it `serves`, unless an earlier run did.
    async fn enter(tx: &Tx, name: &str, serves: bool) -> Attempt<Self> {
        let create = async |tx: &Tx| {
            let player =
                Self { sent: tx.queue()?, strokes: tx.counter(0)?, unknown: BTreeMap::new() };
            if serves {
                player.sent.push(tx, 0).await?;
            }
            tx.register(name, &tx.var(player.clone())?).await?;
            Ok(player)
        };
        tx.or_else(async |tx| Self::called(tx, name).await, create).await
    }

    /// Parks on the other's queue, and then changes both processes' variables at once.
    async fn hit(&self, tx: &Tx, other: &Self) -> Attempt<u64> {
        let ball = other.sent.pop(tx).await? + 1;
        self.sent.push(tx, ball).await?;
        self.strokes.add(tx, 1)?;
        Ok(ball)
    }
}

/// Plays for ever, resting for `pause` after each stroke.
#[tokio::main(flavor = "current_thread")]
pub async fn play(arguments: &[&str], pause: Duration) -> tessel::Result<()> {
    let [name @ ("north" | "south"), folder, seeds @ ..] = arguments else {
        return Err(Error::Invalid("usage: rally north|south FOLDER [SEED]".into()));
    };
    let other = if *name == "north" { "south" } else { "north" };

    let tessel = NodeOptions::new(folder).listen("127.0.0.1:0").join(seeds).open().await?;
    println!("listening on {}", tessel.address().unwrap_or_default());
    let me = tessel.atomically(async |tx| Player::enter(tx, name, other == "south").await).await?;
    let other = tessel.atomically(async |tx| Player::called(tx, other).await).await?;
    loop {
        match tessel.atomically(async |tx| me.hit(tx, &other).await).await {
            Ok(ball) => println!("stroke {ball}"),
            // An error means that nothing was applied, so it is safe to try again.
            Err(error @ Error::Unreachable(_)) => eprintln!("{error}"),
            Err(error) => return Err(error),
        }
        tokio::time::sleep(pause).await;
    }
}

fn main() {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    if let Err(error) = play(&arguments, Duration::from_millis(300)) {
        eprintln!("{error}");
        std::process::exit(1);
    }
}
