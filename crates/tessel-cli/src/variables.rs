//! `tessel get`, `names` and `resolve`. Each step is one ordinary transaction.

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tessel::{Abort, AnyHandle, Attempt, DoubtId, Error, Id, Outcome, Tessel, Tx, binding};

use crate::client::Client;
use crate::identify::identify;
use crate::output::{say, table};
use crate::path::{Path, Root, Step};
use crate::place::{Place, nothing_at};

#[derive(clap::Args)]
pub struct Target {
    /// A registered name, an id such as var:1.9f3a61c0.7, or a path from either, such as
    /// 'stock[7]' or 'users[ann][email]'
    #[arg(value_name = "NAME|ID|PATH")]
    pub name: String,
    /// One element of an array
    #[arg(long, short)]
    index: Option<u64>,
    /// If the path starts with an id that has no kind, that variable, or why it was not found.
    #[arg(skip)]
    completed: Option<Result<Id, String>>,
}

impl Target {
    pub fn path(&self) -> Result<Path, String> {
        let mut path: Path = self.name.parse()?;
        path.steps.extend(self.index_step());
        Ok(path)
    }

    fn index_step(&self) -> Option<Step> {
        self.index.map(|index| Step::Key(index.into()))
    }

    /// Finds the kind of an id that is given without one.
    pub fn complete(&mut self, client: &Client) {
        let Ok(Path { root: Root::Name(text), .. }) = self.path() else { return };
        let Ok(var) = format!("var:{text}").parse().map(Id::variable) else { return };
        self.completed = match identify(var, client) {
            // Text such as 1.2.3 may be meant as a name. A real id has a long random number.
            Ok(None) => {
                (var.maker > u32::MAX.into()).then(|| Err(format!("there is no variable {var}")))
            }
            Ok(Some(identity)) => Some(Ok(identity.id)),
            Err(why) => Some(Err(format!("{why:#}"))),
        };
    }

    /// The id that the path starts with, if it does not start with a name.
    pub fn typed_id(&self) -> Option<Id> {
        match self.path() {
            Ok(Path { root: Root::Id(id), .. }) => Some(id),
            _ => self.completed.clone()?.ok(),
        }
    }

    pub async fn find(&self, tessel: &Tessel, tx: &Tx) -> Attempt<Place> {
        self.start(tessel, tx).await?.walk(tessel, tx).await?.0
    }

    /// The last variable that the path passes, and the steps after that. They may lead to nothing.
    pub async fn last_variable(&self, tessel: &Tessel, tx: &Tx) -> Attempt<(AnyHandle, Vec<Step>)> {
        Ok(self.start(tessel, tx).await?.walk(tessel, tx).await?.1)
    }

    pub async fn start(&self, tessel: &Tessel, tx: &Tx) -> Attempt<Start> {
        let path = self.path();
        if let Ok(Path { root, steps }) = path.clone() {
            let id = match root {
                Root::Id(id) => Some(id),
                Root::Name(name) => {
                    // A name may itself have space around it.
                    let as_typed = self.name.split('[').next().filter(|it| it.trim() == name);
                    for name in as_typed.filter(|it| *it != name).into_iter().chain([&*name]) {
                        if let Some(variable) = look_up(tx, name).await? {
                            return Ok(Start { name: Some(name.into()), variable, steps });
                        }
                    }
                    self.completed.clone().transpose()?
                }
            };
            if let Some(id) = id {
                return Ok(Start { name: None, variable: binding::adopt(tessel, id), steps });
            }
        }
        // A name that looks like a path, or like a broken one, needs no quotes.
        match (look_up(tx, &self.name).await?, path) {
            (Some(variable), _) => {
                let steps = self.index_step().into_iter().collect();
                Ok(Start { name: Some(self.name.clone()), variable, steps })
            }
            (None, Ok(Path { root: Root::Name(name), .. })) => Err(Error::NotFound(name).into()),
            (None, path) => Err(Abort::new(path.err().unwrap_or_default())),
        }
    }

    pub async fn look(&self, tessel: &Tessel, tx: &Tx, limit: Option<usize>) -> Attempt<Sight> {
        let place = self.find(tessel, tx).await?;
        Ok(Sight { id: place.id(), value: place.content(tx, limit).await? })
    }

    pub fn print(&self, sight: &Sight, json: bool) -> Result<()> {
        let Sight { id, value } = sight;
        let (name, kind, id) = (&self.name, id.kind().to_string(), id.to_string());
        let whole = json!({ "name": name, "id": id, "kind": kind, "value": value });
        Ok(say(if json { &whole } else { value })?)
    }
}

/// The variable that a path starts with, and the steps from there.
pub struct Start {
    /// The name by which it was found, unless its id was given.
    pub name: Option<String>,
    pub variable: AnyHandle,
    pub steps: Vec<Step>,
}

impl Start {
    /// Where the steps lead, and then what [`Target::last_variable`] gives.
    pub async fn walk(
        self,
        tessel: &Tessel,
        tx: &Tx,
    ) -> Attempt<(Attempt<Place>, (AnyHandle, Vec<Step>))> {
        let Self { variable, steps, .. } = self;
        let (mut place, mut last) = (Place::Variable(variable.clone()), (variable, steps.clone()));
        for (nth, step) in steps.iter().enumerate() {
            let Some(next) = place.step(step, tessel, tx).await? else {
                return Ok((Err(nothing_at(step)), last));
            };
            if let Place::Variable(handle) = &next {
                last = (handle.clone(), steps[nth + 1..].to_vec());
            }
            place = next;
        }
        Ok((Ok(place), last))
    }
}

async fn look_up(tx: &Tx, name: &str) -> Attempt<Option<AnyHandle>> {
    match tx.catch(async |tx| tx.lookup(name).await).await? {
        Err(Error::NotFound(_)) => Ok(None),
        found => Ok(Some(found?)),
    }
}

/// A variable, and the value that was last seen in it.
#[derive(PartialEq)]
pub struct Sight {
    pub id: Id,
    pub value: Value,
}

#[derive(clap::Args)]
pub struct Get {
    #[command(flatten)]
    target: Target,
    /// Show at most this many members of a collection [default: 100, or 10 of an array]
    #[arg(long, short)]
    limit: Option<usize>,
    #[command(flatten)]
    client: Client,
}

impl Get {
    pub fn run(mut self) -> Result<()> {
        self.target.complete(&self.client);
        let sight = self
            .client
            .transact(async |tessel, tx| self.target.look(tessel, tx, self.limit).await)?;
        self.target.print(&sight, self.client.json)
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
            let row = |(name, handle): &(String, AnyHandle)| {
                format!("{}\t{}", crate::output::one_line(name), handle.id())
            };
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
