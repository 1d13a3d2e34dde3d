//! `tessel get`, `set`, `names` and `resolve`. Each step is one ordinary transaction.

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use tessel::{
    Abort, AnyHandle, Attempt, DoubtId, Dynamic, Error, Id, Kind, Outcome, TCopied, TCounter, TVar,
    Tessel, Tx, binding,
};
use tessel_wire::{HostId, VarId};

use crate::client::Client;
use crate::identify::{Identity, identify, root_of_copy};
use crate::json::from_json;
use crate::output::{say, table};
use crate::path::{Path, Root, Step};
use crate::place::{Place, is_array, nothing_at};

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
    fn path(&self) -> Result<Path, String> {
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
        self.walk(tessel, tx).await?.0
    }

    /// The last variable that the path passes, and the steps after that. They may lead to nothing.
    pub async fn last_variable(&self, tessel: &Tessel, tx: &Tx) -> Attempt<(AnyHandle, Vec<Step>)> {
        Ok(self.walk(tessel, tx).await?.1)
    }

    async fn walk(
        &self,
        tessel: &Tessel,
        tx: &Tx,
    ) -> Attempt<(Attempt<Place>, (AnyHandle, Vec<Step>))> {
        let (start, steps) = match self.start(tessel, tx).await? {
            Some(start) => (start, self.path()?.steps),
            // A name that looks like a path, or like a broken one, needs no quotes.
            None => match (look_up(tx, &self.name).await?, self.path()) {
                (Some(start), _) => (start, self.index_step().into_iter().collect()),
                (None, Ok(Path { root: Root::Name(name), .. })) => {
                    return Err(Error::NotFound(name).into());
                }
                (None, path) => return Err(Abort::new(path.err().unwrap_or_default())),
            },
        };
        let (mut place, mut last) = (Place::Variable(start.clone()), (start, steps.clone()));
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

    /// The variable that the path starts with, if there is one.
    async fn start(&self, tessel: &Tessel, tx: &Tx) -> Attempt<Option<AnyHandle>> {
        let id = match self.path().map(|path| path.root) {
            Ok(Root::Id(id)) => Some(id),
            Ok(Root::Name(name)) => {
                // A name may itself have space around it.
                let as_typed = self.name.split('[').next().filter(|it| it.trim() == name);
                for name in as_typed.filter(|it| *it != name).into_iter().chain([&*name]) {
                    if let Some(handle) = look_up(tx, name).await? {
                        return Ok(Some(handle));
                    }
                }
                self.completed.clone().transpose()?
            }
            Err(_) => None,
        };
        Ok(id.map(|id| binding::adopt(tessel, id)))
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
pub struct Set {
    #[command(flatten)]
    target: Target,
    /// JSON as `get` prints it, such as 7 or '"text"'. {"$ref": "ID"} is a reference, and
    /// {"$bytes": "HEX"} is bytes
    #[arg(allow_negative_numbers = true, value_parser = parse_json)]
    value: Value,
    #[command(flatten)]
    client: Client,
}

impl Set {
    pub fn run(mut self) -> Result<()> {
        self.target.complete(&self.client);
        self.check_typed_id()?;
        let id = self.client.transact(async |tessel, tx| self.apply(tessel, tx).await)?;
        self.target.print(&Sight { id, value: self.value }, self.client.json)
    }

    /// Fails if the id is that of a cell which only looks like a variable or a counter.
    fn check_typed_id(&self) -> Result<()> {
        let is_whole = self.target.path().is_ok_and(|path| path.steps.is_empty());
        if let Some(typed) = self.target.typed_id().filter(|_| is_whole)
            && matches!(typed.kind(), Kind::Var | Kind::Counter)
            && let Some(Identity { id, part_of, is_named }) =
                identify(typed.variable(), &self.client)?
        {
            if let Some(whole) = part_of.filter(|it| !is_array(it.kind)) {
                bail!(
                    "{id} is a part of {}, which is a {}, and cannot be set alone",
                    whole.path,
                    whole.kind
                );
            }
            if !is_named && let Some(root) = root_of_copy(id.variable(), &self.client)? {
                bail!("{id} is a part of {root}, and cannot be set alone");
            }
            let is_plain = matches!(id.kind(), Kind::Var | Kind::MVar | Kind::Counter | Kind::Sem);
            ensure!(
                is_plain
                    || matches!(id.kind(), Kind::VarArray | Kind::CounterArray)
                    || id.variable().is_inborn(),
                "{typed} is of another kind; its id is {id}"
            );
        }
        Ok(())
    }

    async fn apply(&self, tessel: &Tessel, tx: &Tx) -> Attempt<Id> {
        let value = from_json(tessel, &self.value)?;
        match (tx.catch(async |tx| self.target.find(tessel, tx).await).await?, self.target.path()) {
            (Ok(Place::Variable(handle)), _) => {
                assign(tx, &handle, value).await.map(|()| handle.id())
            }
            (Ok(Place::Part(id, _)), _) => {
                Err(Abort::new(format!("only a variable can be set, and this is a part of {id}")))
            }
            (Err(Error::NotFound(_)), Ok(Path { root: Root::Name(name), steps }))
                if steps.is_empty() =>
            {
                let var = tx.var(value)?;
                tx.register(&name, &var).await.map(|()| var.id())
            }
            (Err(error), _) => Err(error.into()),
        }
    }
}

async fn assign(tx: &Tx, handle: &AnyHandle, value: Dynamic) -> Attempt<()> {
    let id = handle.id();
    if id.variable().host == HostId::DIRECTORY || id.variable() == VarId::names(id.variable().host)
    {
        return Err(Abort::new(format!("{id} is the cluster's own record, and cannot be set")));
    }
    match (handle.kind(), value.as_i64()) {
        (Kind::Var, _) => handle.cast::<TVar<Dynamic>>()?.write(tx, value),
        (Kind::Copied, _) => handle.cast::<TCopied<Dynamic>>()?.write(tx, value).await,
        (Kind::Counter, Some(count @ 0..)) => {
            let counter = handle.cast::<TCounter>()?;
            let change = count - counter.get(tx).await?;
            if change < 0 { counter.take(tx, -change).await } else { counter.add(tx, change) }
        }
        (Kind::Counter, _) => Err(Abort::new("a counter holds a whole number, zero or more")),
        (kind, _) if is_array(kind) => {
            Err(Abort::new("an array is set one element at a time; choose one, as in stock[7]"))
        }
        (kind, _) => Err(Abort::new(format!("a {kind} cannot be set, only a variable or counter"))),
    }
}

fn parse_json(text: &str) -> Result<Value, String> {
    let json = serde_json::from_str(text).map_err(|error| {
        format!("it is not JSON ({error}); text needs quotes, as in '\"text\"'")
    })?;
    crate::json::check(text, &json).map(|()| json).map_err(|error| error.to_string())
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
