//! `tessel get`, `set`, `watch`, `names` and `resolve`. Each step is one ordinary transaction.

use std::time::Duration;

use std::time::SystemTime;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tessel::{
    Abort, AnyHandle, Attempt, DoubtId, Dynamic, Error, Id, Kind, Lease, Outcome, TArray, TBag,
    TBoundedBag, TCounter, TMVar, TMap, TQueue, TSem, TSpreadArray, TSpreadMap, TTimer, TVar,
    TWorkQueue, Tessel, Tx,
};

use crate::client::Client;
use crate::json::{from_json, to_json};
use crate::output::{note, say, table};

/// How many of an array's elements stand for the whole.
const SHOWN_ELEMENTS: usize = 10;

#[derive(clap::Args)]
struct Target {
    /// A registered name, or an id such as var:1.9f3a61c0.7
    #[arg(value_name = "NAME|ID")]
    name: String,
    /// One element of an array
    #[arg(long, short)]
    index: Option<u64>,
}

impl Target {
    async fn find(&self, tessel: &Tessel, tx: &Tx) -> Attempt<AnyHandle> {
        let whole = match self.name.parse::<Id>() {
            Ok(id) => tessel.handle(id)?,
            Err(_) => tx.lookup(&self.name).await?,
        };
        Ok(match (self.index, whole.kind()) {
            (None, _) => whole,
            (Some(at), Kind::CounterArray) => whole.cast::<TArray<TCounter>>()?.at(at)?.erase(),
            (Some(at), Kind::VarArray) => whole.cast::<TArray<TVar<Dynamic>>>()?.at(at)?.erase(),
            (Some(at), Kind::SpreadCounterArray) => {
                whole.cast::<TSpreadArray<TCounter>>()?.at(tx, at).await?.erase()
            }
            (Some(at), Kind::SpreadVarArray) => {
                whole.cast::<TSpreadArray<TVar<Dynamic>>>()?.at(tx, at).await?.erase()
            }
            (Some(_), kind) => return Err(Abort::new(format!("a {kind} has no --index"))),
        })
    }

    async fn look(&self, tessel: &Tessel, tx: &Tx) -> Attempt<Sight> {
        let handle = self.find(tessel, tx).await?;
        Ok(Sight { id: handle.id(), value: content(tx, &handle).await? })
    }

    fn print(&self, sight: &Sight, json: bool) -> Result<()> {
        let Sight { id, value } = sight;
        let (name, kind, id) = (&self.name, id.kind().to_string(), id.to_string());
        let whole = json!({ "name": name, "id": id, "kind": kind, "value": value });
        Ok(say(if json { &whole } else { value })?)
    }
}

/// A variable, and what it held.
#[derive(PartialEq)]
struct Sight {
    id: Id,
    value: Value,
}

async fn content(tx: &Tx, handle: &AnyHandle) -> Attempt<Value> {
    Ok(match handle.kind() {
        Kind::Counter => json!(handle.cast::<TCounter>()?.get(tx).await?),
        Kind::Bag => json!({ "length": handle.cast::<TBag<Dynamic>>()?.len(tx).await? }),
        Kind::Queue => {
            let queue = handle.cast::<TQueue<Dynamic>>()?;
            match queue.len(tx).await? {
                0 => json!({ "length": 0 }),
                length => json!({ "length": length, "front": to_json(&queue.peek(tx).await?) }),
            }
        }
        Kind::VarArray => {
            let array = handle.cast::<TArray<TVar<Dynamic>>>()?;
            let first =
                tx.read_many(&array.iter().take(SHOWN_ELEMENTS).collect::<Vec<_>>()).await?;
            json!({ "length": array.len(), "first": first.iter().map(to_json).collect::<Value>() })
        }
        Kind::CounterArray => {
            let array = handle.cast::<TArray<TCounter>>()?;
            let first =
                tx.read_many(&array.iter().take(SHOWN_ELEMENTS).collect::<Vec<_>>()).await?;
            json!({ "length": array.len(), "first": first })
        }
        Kind::Map => json!({ "length": handle.cast::<TMap<Dynamic, Dynamic>>()?.len(tx).await? }),
        Kind::MVar => {
            let mvar = handle.cast::<TMVar<Dynamic>>()?;
            match mvar.is_empty(tx).await? {
                true => json!({ "full": false }),
                false => json!({ "full": true, "value": to_json(&mvar.read(tx).await?) }),
            }
        }
        Kind::BoundedBag => {
            json!({ "length": handle.cast::<TBoundedBag<Dynamic>>()?.len(tx).await? })
        }
        Kind::WorkQueue => {
            let jobs = handle.cast::<TWorkQueue<Dynamic>>()?;
            let dead = jobs.dead_letters::<Dynamic>();
            let (ready, dead_letters) = (jobs.len(tx).await?, dead.len(tx).await?);
            json!({ "ready": ready, "dead_letters": dead_letters, "dead_letters_id": dead.id().to_string() })
        }
        Kind::Timer => json!({ "due_unix_ms": unix_ms(handle.cast::<TTimer>()?.due(tx).await?) }),
        Kind::Lease => {
            json!({ "expires_unix_ms": unix_ms(handle.cast::<Lease>()?.expires(tx).await?) })
        }
        Kind::SpreadMap => {
            json!({ "length": handle.cast::<TSpreadMap<Dynamic, Dynamic>>()?.len(tx).await? })
        }
        Kind::SpreadVarArray => {
            json!({ "length": handle.cast::<TSpreadArray<TVar<Dynamic>>>()?.len() })
        }
        Kind::SpreadCounterArray => {
            json!({ "length": handle.cast::<TSpreadArray<TCounter>>()?.len() })
        }
        Kind::Chan => json!({}),
        Kind::Sem => json!(handle.cast::<TSem>()?.available(tx).await?),
        _ => to_json(&handle.cast::<TVar<Dynamic>>()?.read(tx).await?),
    })
}

fn unix_ms(time: Option<SystemTime>) -> Option<u64> {
    Some(time?.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_millis() as u64)
}

#[derive(clap::Args)]
pub struct Get {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    client: Client,
}

impl Get {
    pub fn run(self) -> Result<()> {
        let sight = self.client.transact(async |tessel, tx| self.target.look(tessel, tx).await)?;
        self.target.print(&sight, self.client.json)
    }
}

#[derive(clap::Args)]
pub struct Set {
    #[command(flatten)]
    target: Target,
    /// JSON, such as 7 or '"text"'. {"$ref": "ID"} is a reference, and {"$bytes": "HEX"} is bytes
    #[arg(allow_negative_numbers = true, value_parser = parse_json)]
    value: Value,
    #[command(flatten)]
    client: Client,
}

impl Set {
    pub fn run(self) -> Result<()> {
        let id = self.client.transact(async |tessel, tx| self.apply(tessel, tx).await)?;
        self.target.print(&Sight { id, value: self.value }, self.client.json)
    }

    async fn apply(&self, tessel: &Tessel, tx: &Tx) -> Attempt<Id> {
        let value = from_json(tessel, &self.value)?;
        match tx.catch(async |tx| self.target.find(tessel, tx).await).await? {
            Ok(handle) => assign(tx, &handle, value).await.map(|()| handle.id()),
            Err(Error::NotFound(name)) if self.target.index.is_none() => {
                let var = tx.var(value)?;
                tx.register(&name, &var).await.map(|()| var.id())
            }
            Err(error) => Err(error.into()),
        }
    }
}

async fn assign(tx: &Tx, handle: &AnyHandle, value: Dynamic) -> Attempt<()> {
    match (handle.kind(), value.as_i64()) {
        (Kind::Var, _) => handle.cast::<TVar<Dynamic>>()?.write(tx, value),
        (Kind::Counter, Some(count @ 0..)) => {
            let counter = handle.cast::<TCounter>()?;
            let change = count - counter.get(tx).await?;
            if change < 0 { counter.take(tx, -change).await } else { counter.add(tx, change) }
        }
        (Kind::Counter, _) => Err(Abort::new("a counter holds a whole number, zero or more")),
        (
            Kind::VarArray | Kind::CounterArray | Kind::SpreadVarArray | Kind::SpreadCounterArray,
            _,
        ) => Err(Abort::new("an array is set one element at a time; choose one with --index")),
        (kind, _) => Err(Abort::new(format!("a {kind} cannot be set, only a variable or counter"))),
    }
}

fn parse_json(text: &str) -> Result<Value, String> {
    serde_json::from_str(text)
        .map_err(|error| format!("it is not JSON ({error}); text needs quotes, as in '\"text\"'"))
}

#[derive(clap::Args)]
pub struct Watch {
    #[command(flatten)]
    target: Target,
    /// Stop after printing this many values, the first of which is the present one
    #[arg(long, short = 'n')]
    count: Option<u64>,
    #[command(flatten)]
    client: Client,
}

impl Watch {
    pub fn run(self) -> Result<()> {
        self.client.with_cluster(async |tessel| {
            let _held = self.target.name.parse().ok().map(|id| tessel.handle(id));
            let look = async |tx: &Tx| self.target.look(tessel, tx).await;
            let mut last = tessel.atomically_within(self.client.timeout, look).await?;
            self.target.print(&last, self.client.json)?;
            for _ in 1..self.count.unwrap_or(u64::MAX) {
                last = self.next_change(tessel, &last).await?;
                self.target.print(&last, self.client.json)?;
            }
            Ok(())
        })
    }

    /// Parks on the name as well as the variable, so it follows a name that is given to another.
    async fn next_change(&self, tessel: &Tessel, last: &Sight) -> Result<Sight> {
        loop {
            let change = tessel.atomically(async |tx| {
                let sight = self.target.look(tessel, tx).await?;
                tx.check(sight != *last).map(|()| sight)
            });
            match change.await {
                Err(error @ (Error::Unreachable(_) | Error::Disconnected)) => {
                    note(format_args!("still watching, but {error}"));
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
                result => return Ok(result?),
            }
        }
    }
}

#[derive(clap::Args)]
pub struct Names {
    /// Only the names that start with this
    prefix: Option<String>,
    #[command(flatten)]
    client: Client,
}

impl Names {
    pub fn run(self) -> Result<()> {
        let prefix = self.prefix.as_deref().unwrap_or_default();
        let names = self.client.transact(async |_, tx| tx.names(prefix).await)?;
        if !self.client.json {
            let row = |(name, handle): &(String, AnyHandle)| format!("{name}\t{}", handle.id());
            return Ok(table(names.iter().map(row))?);
        }
        let names = names.iter().map(|(name, handle)| {
            json!({ "name": name, "id": handle.id().to_string(), "kind": handle.kind().to_string() })
        });
        Ok(say(json!({ "names": names.collect::<Value>() }))?)
    }
}

#[derive(clap::Args)]
pub struct Resolve {
    /// The id that came with `InDoubt`
    id: DoubtId,
    #[command(flatten)]
    client: Client,
}

impl Resolve {
    pub fn run(self) -> Result<()> {
        let outcome = self.client.with_cluster(async |tessel| {
            let outcome = tokio::time::timeout(self.client.timeout, tessel.resolve(&self.id)).await;
            Ok(outcome.ok().context("the outcome is still unknown; see `tessel status`")??)
        })?;
        let (name, committed, text) = match outcome {
            Outcome::Committed => ("committed", Some(true), "It committed."),
            Outcome::NotApplied => {
                ("not_applied", Some(false), "It was not applied, and never will be.")
            }
            Outcome::Forgotten => (
                "forgotten",
                None,
                "It is forgotten: its worker is gone, and it may or may not have committed.",
            ),
        };
        match self.client.json {
            true => {
                say(json!({ "id": self.id.to_string(), "committed": committed, "outcome": name }))
            }
            false => say(text),
        }?;
        // A script that only tests `committed` must not take this for a commit that was not applied.
        anyhow::ensure!(
            committed.is_some(),
            "ask sooner, or start the nodes with a higher --keep-outcomes"
        );
        Ok(())
    }
}
