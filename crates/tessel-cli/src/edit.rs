//! `tessel set` and `tessel unset`. Each is one transaction, made of the library's own operations, so
//! indexes, counts and copies follow as they do for any program.

use anyhow::{Result, bail, ensure};
use serde_json::Value;
use tessel::{
    Abort, AnyHandle, Attempt, Dynamic, Error, Id, Kind, TCopied, TCounter, TMVar, TVar, Tessel,
    Tx, binding,
};
use tessel_wire::{HostId, Shape, VarId};

use crate::client::Client;
use crate::identify::{Identity, find_by_name, identify, may_be_in_channel, root_of_copy};
use crate::json::{from_json, to_json};
use crate::path::{Path, Root, Step};
use crate::place::{self, is_array, is_map, nothing_at, on_map};
use crate::variables::{Sight, Start, Target};

#[derive(clap::Args)]
pub struct Set {
    #[command(flatten)]
    subject: Subject,
    /// JSON as `get` prints it, such as 7 or '"text"'. {"$ref": "ID"} is a reference, and
    /// {"$bytes": "HEX"} is bytes
    #[arg(allow_negative_numbers = true, value_parser = parse_json)]
    value: Value,
    /// Make the name, or add the field, if it is new. A map's entry needs no such flag
    #[arg(long, conflicts_with = "old")]
    create: bool,
}

#[derive(clap::Args)]
pub struct Unset {
    #[command(flatten)]
    subject: Subject,
}

/// What is to be changed, and on what condition.
#[derive(clap::Args)]
struct Subject {
    #[command(flatten)]
    target: Target,
    /// Change nothing, and fail, unless `get` would print this
    #[arg(long = "if", value_name = "OLD", allow_negative_numbers = true, value_parser = parse_json)]
    old: Option<Value>,
    #[command(flatten)]
    client: Client,
    /// The map whose id the path starts with, if that may be one part of a larger map.
    #[arg(skip)]
    possible_part: Option<VarId>,
}

/// What to do at the end of a path.
enum Edit {
    Set { value: Dynamic, may_add: bool },
    Remove,
}

impl Set {
    pub fn run(mut self) -> Result<()> {
        self.subject.check_id()?;
        let Subject { target, client, .. } = &self.subject;
        let id = client.transact(async |tessel, tx| self.apply(tessel, tx).await)?;
        target.print(&Sight { id, value: self.value.clone() }, client.json)
    }

    async fn apply(&self, tessel: &Tessel, tx: &Tx) -> Attempt<Id> {
        let (value, target) = (from_json(tessel, &self.value)?, &self.subject.target);
        self.subject.check_old(tessel, tx).await?;
        let found = tx.catch(async |tx| target.last_variable(tessel, tx).await).await?;
        let (variable, steps) = match (found, target.path()) {
            (Err(missing @ Error::NotFound(_)), Ok(Path { root: Root::Name(name), steps }))
                if steps.is_empty() =>
            {
                if !self.create {
                    return Err(Abort::new(format!("{missing}; add --create to make it")));
                }
                let var = tx.var(value)?;
                return tx.register(&name, &var).await.map(|()| var.id());
            }
            (found, _) => found?,
        };
        let (variable, steps) = match binding::unheld(&value) {
            Some(_) if steps.is_empty() => self.place_for_reference(variable, tessel, tx).await?,
            _ => (variable, steps),
        };
        let edit = Edit::Set { value, may_add: self.create };
        self.subject.change(&variable, &steps, edit, tessel, tx).await.map(|_| variable.id())
    }

    /// Where a reference is to go, if the path leads to the whole of `last`. It replaces the handle that the last step
    /// finds, unless `last` holds a reference itself.
    async fn place_for_reference(
        &self,
        last: AnyHandle,
        tessel: &Tessel,
        tx: &Tx,
    ) -> Attempt<(AnyHandle, Vec<Step>)> {
        let mut start = self.subject.target.start(tessel, tx).await?;
        let Some(step @ (Step::Key(_) | Step::Hash(_))) = start.steps.pop() else {
            return Ok((last, Vec::new()));
        };
        let (holder, mut steps) = start.walk(tessel, tx).await?.1;
        if is_array(holder.kind()) || holder.kind() == Kind::WorkQueue {
            return Ok((last, Vec::new()));
        }
        if matches!(last.kind(), Kind::Var | Kind::Copied) {
            match place::stored(tx, last.id()).await? {
                Some(value) if binding::unheld(&value).is_some() => return Ok((last, Vec::new())),
                Some(Dynamic::Nil) => {
                    return Err(Abort::new(format!(
                        "{step} refers to {}, which holds null, and a reference could replace either; \
                         set that id, or else the whole value that holds {step}",
                        last.id()
                    )));
                }
                _ => {}
            }
        }
        steps.push(step);
        Ok((holder, steps))
    }
}

impl Unset {
    pub fn run(mut self) -> Result<()> {
        self.subject.check_id()?;
        let Subject { target, client, .. } = &self.subject;
        let removed = client.transact(async |tessel, tx| self.apply(tessel, tx).await)?;
        target.print(&removed, client.json)
    }

    /// The last step is not followed, so this removes a handle that is stored there and leaves its variable alone.
    async fn apply(&self, tessel: &Tessel, tx: &Tx) -> Attempt<Sight> {
        self.subject.check_old(tessel, tx).await?;
        let mut start = self.subject.target.start(tessel, tx).await?;
        let Some(last) = start.steps.pop() else {
            let Start { name: Some(name), .. } = start else {
                return Err(Abort::new(
                    "a variable is deleted once nothing refers to it; see `tessel why`",
                ));
            };
            let named = tx.unregister(&name).await?;
            return Ok(Sight { id: named.id(), value: to_json(&named.to_dynamic()) });
        };
        let (variable, mut steps) = start.walk(tessel, tx).await?.1;
        steps.push(last);
        let removed = self.subject.change(&variable, &steps, Edit::Remove, tessel, tx).await?;
        Ok(Sight { id: variable.id(), value: removed.as_ref().map_or(Value::Null, to_json) })
    }
}

impl Subject {
    /// Fails if the path starts with the id of a part of a larger variable, which must not change alone.
    fn check_id(&mut self) -> Result<()> {
        self.target.complete(&self.client);
        let Some(typed) = self.target.typed_id() else { return Ok(()) };
        let var = typed.variable();
        if matches!(typed.kind(), Kind::Var | Kind::MVar | Kind::VarArray) {
            ensure!(
                !may_be_in_channel(var, &self.client)?,
                "{var} may be a part of a channel, and cannot be set alone; set it by a name or a \
                 path that leads to it, or from a program"
            );
        }
        if matches!(typed.kind(), Kind::Map | Kind::RecordMap) {
            let is_whole =
                find_by_name(var, &self.client)?.is_some_and(|it| it.kind == typed.kind());
            self.possible_part = (!is_whole).then_some(var);
        } else if matches!(typed.kind(), Kind::Var | Kind::MVar | Kind::Counter)
            && let Some(Identity { id, part_of, is_named }) = identify(var, &self.client)?
        {
            if let Some(whole) = part_of.filter(|it| !is_array(it.kind)) {
                bail!(
                    "{id} is a part of {}, which is a {}, and cannot be set alone",
                    whole.path,
                    whole.kind
                );
            }
            if !is_named && let Some(root) = root_of_copy(var, &self.client)? {
                bail!("{id} is a part of {root}, and cannot be set alone");
            }
            let is_plain = matches!(id.kind(), Kind::Var | Kind::MVar | Kind::Counter | Kind::Sem);
            ensure!(
                is_plain
                    || matches!(id.kind(), Kind::VarArray | Kind::CounterArray)
                    || var.is_inborn(),
                "{typed} is of another kind; its id is {id}"
            );
        }
        Ok(())
    }

    async fn check_old(&self, tessel: &Tessel, tx: &Tx) -> Attempt<()> {
        let Some(old) = &self.old else { return Ok(()) };
        match self.target.look(tessel, tx, None).await?.value {
            value if value == *old => Ok(()),
            value => Err(Abort::new(format!(
                "it is {:.1000} and not {old}, so nothing was changed",
                value.to_string()
            ))),
        }
    }

    /// Edits what `steps` lead to within `variable`. Returns what was removed, if anything.
    async fn change(
        &self,
        variable: &AnyHandle,
        steps: &[Step],
        edit: Edit,
        tessel: &Tessel,
        tx: &Tx,
    ) -> Attempt<Option<Dynamic>> {
        let (id, var) = (variable.id(), variable.id().variable());
        if var.host == HostId::DIRECTORY || var == VarId::names(var.host) {
            return Err(Abort::new(format!("{id} is the cluster's own record, and cannot be set")));
        }
        match (id.kind(), steps, edit) {
            (_, [], Edit::Set { value, .. }) => assign(tx, variable, value).await.map(|()| None),
            (kind, ..) if is_map(kind) && self.possible_part == Some(var) => {
                Err(Abort::new(format!(
                    "{id} may be one part of a larger map; change it by a name or a path that leads to it, or from a program"
                )))
            }
            (kind, [first, rest @ ..], edit) if is_map(kind) => {
                let key = match (kind, first) {
                    (_, Step::Key(key)) => Some(from_json(tessel, key)?),
                    (Kind::Map | Kind::SpreadMap, &Step::Hash(hash @ Shape::TABLE_COUNTERS..)) => {
                        place::entry_at(tx, id, hash).await?.map(|(key, _)| key)
                    }
                    _ => None,
                };
                change_entry(
                    tx,
                    variable,
                    &key.ok_or_else(|| nothing_at(first))?,
                    (first, rest),
                    edit,
                    tessel,
                )
                .await
            }
            (kind @ (Kind::Var | Kind::MVar | Kind::Copied), [first, ..], edit) => {
                let mut value = place::stored(tx, id).await?.ok_or_else(|| nothing_at(first))?;
                let removed = edit.apply(&mut value, steps, tessel)?;
                match kind {
                    Kind::MVar => variable.cast::<TMVar<Dynamic>>()?.write(tx, value)?,
                    _ => assign(tx, variable, value).await?,
                }
                Ok(removed)
            }
            (kind, ..) => {
                Err(Abort::new(format!("nothing can be removed from a {kind} by a path")))
            }
        }
    }
}

/// Edits the entry that the step `first` leads to, or the part of it that `rest` leads to. The entry keeps its expiry.
async fn change_entry(
    tx: &Tx,
    map: &AnyHandle,
    key: &Dynamic,
    (first, rest): (&Step, &[Step]),
    edit: Edit,
    tessel: &Tessel,
) -> Attempt<Option<Dynamic>> {
    let (value, removed) = match (rest, edit) {
        ([], Edit::Remove) => {
            let removed = on_map!(map, |map| map.remove(tx, key).await?);
            return removed.map(Some).ok_or_else(|| nothing_at(first));
        }
        ([], Edit::Set { value, .. }) => (value, None),
        (_, edit) => {
            let value = on_map!(map, |map| map.get(tx, key).await?);
            let mut value = value.ok_or_else(|| nothing_at(first))?;
            let removed = edit.apply(&mut value, rest, tessel)?;
            (value, removed)
        }
    };
    let insert = async || on_map!(map, |map| map.insert(tx, key, value).await.map(drop));
    binding::keeping_expiry(tx, map, key, insert).await?;
    Ok(removed)
}

impl Edit {
    /// Edits the part of `whole` that one or more steps lead to. Returns what was removed, if anything.
    fn apply(
        self,
        whole: &mut Dynamic,
        steps: &[Step],
        tessel: &Tessel,
    ) -> Attempt<Option<Dynamic>> {
        let (last, earlier) = steps.split_last().expect("a part has a step");
        let holder = earlier.iter().try_fold(whole, |value, step| {
            place::part_mut(value, step).ok_or_else(|| nothing_at(step))
        })?;
        match (self, place::position(holder, last), holder, last) {
            (Self::Remove, Some(at), Dynamic::Array(items), _) => {
                return Ok(Some(items.remove(at)));
            }
            (Self::Remove, Some(at), Dynamic::Map(fields), _) => {
                return Ok(Some(fields.remove(at).1));
            }
            (Self::Set { value, .. }, Some(at), Dynamic::Array(items), _) => items[at] = value,
            (Self::Set { value, .. }, Some(at), Dynamic::Map(fields), _) => fields[at].1 = value,
            // A misspelt field would keep every program whose type lacks it from writing such records.
            (Self::Set { may_add: false, .. }, None, Dynamic::Map(_), Step::Key(_)) => {
                return Err(Abort::new(format!(
                    "{}; add --create to add that field",
                    nothing_at(last)
                )));
            }
            (Self::Set { value, .. }, None, Dynamic::Map(fields), Step::Key(name)) => {
                fields.push((from_json(tessel, name)?, value));
            }
            _ => return Err(nothing_at(last)),
        }
        Ok(None)
    }
}

async fn assign(tx: &Tx, handle: &AnyHandle, value: Dynamic) -> Attempt<()> {
    match (handle.kind(), value.as_i64()) {
        (Kind::Var, _) => handle.cast::<TVar<Dynamic>>()?.write(tx, value),
        (Kind::Copied, _) => handle.cast::<TCopied<Dynamic>>()?.write(tx, value).await,
        (Kind::Counter, Some(count @ 0..)) => {
            let counter = handle.cast::<TCounter>()?;
            let change = count - counter.get(tx).await?;
            if change < 0 { counter.take(tx, -change).await } else { counter.add(tx, change) }
        }
        (Kind::Counter, _) => Err(Abort::new("a counter holds a whole number, zero or more")),
        (kind, _) if is_array(kind) || is_map(kind) => Err(Abort::new(format!(
            "a {kind} cannot be set as a whole; choose one of its members, as in stock[7]"
        ))),
        (kind, _) => Err(Abort::new(format!("a {kind} cannot be set, only a variable or counter"))),
    }
}

fn parse_json(text: &str) -> Result<Value, String> {
    let json = serde_json::from_str(text).map_err(|error| {
        format!("it is not JSON ({error}); text needs quotes, as in '\"text\"'")
    })?;
    crate::json::check(text, &json).map(|()| json).map_err(|error| error.to_string())
}
