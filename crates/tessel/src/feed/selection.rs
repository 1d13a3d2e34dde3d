//! What a feed follows: from the handles that a program has chosen, to the variables that hosts know.
//!
//! Those change when a collection is spread anew or altered. So a reader [finds them](Selection::at) for the position at which
//! it starts, and again after each such **switch**.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tessel_wire::forward::Moved;
use tessel_wire::{Content, Freeze, VarId, feed as wire};
use tessel_worker::{Copied, Copies, WorkQueue, Worker};
use twox_hash::XxHash64;

use crate::kinds::respread::{can_be_respread, layout_in, read_layout};
use crate::{AnyHandle, Attempt, Error, Id, Kind, Result, Tessel, Tx};

/// How many chosen variables have their parts looked up side by side.
const SOUGHT_AT_ONCE: usize = 64;

/// How a stored variable belongs to a chosen one.
#[derive(Clone, Copy, Debug)]
pub(super) enum Role {
    /// It is the part at `place` among so many. An array's elements are dealt out among its parts.
    Part { place: u64, of: u64 },
    /// Only its cell at this index is chosen.
    Cell(u64),
}

impl Role {
    pub const WHOLE: Self = Self::Part { place: 0, of: 1 };
}

#[derive(Clone)]
pub(super) struct Selection {
    /// They keep the chosen variables alive.
    handles: BTreeMap<Id, AnyHandle>,
    roles: BTreeMap<VarId, Vec<(Id, Role)>>,
    /// The record map of each chosen ordered map.
    records: BTreeMap<Id, Id>,
    /// The variables that list the parts of the chosen collections.
    lists: BTreeSet<VarId>,
    pub has_everything: bool,
}

impl Selection {
    pub async fn of(tessel: &Tessel, handles: Vec<AnyHandle>, everything: bool) -> Result<Self> {
        let handles = BTreeMap::from_iter(handles.into_iter().map(|it| (it.id(), it)));
        let (mut roles, mut records) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (id, mut handle) in handles.clone() {
            if id.kind == Kind::OrderedMap {
                let map = handle.clone();
                handle = handle.part(
                    tessel
                        .atomically(async move |tx| tx.whole_layout_of(&map).await)
                        .await?
                        .records,
                );
                records.insert(id, handle.id());
            }
            for (var, role) in
                tessel.atomically(async move |tx| stored_in(tx, &handle).await).await?
            {
                roles.entry(var).or_default().push((id, role));
            }
        }
        let has_everything = everything || handles.is_empty();
        let lists = handles
            .keys()
            .chain(records.values())
            .filter(|id| can_be_respread(id.kind))
            .map(|id| id.var)
            .collect();
        Ok(Self { has_everything, handles, roles, records, lists })
    }

    /// The variables to ask the hosts for, or `None` for all.
    pub fn vars(&self) -> Option<BTreeSet<VarId>> {
        let parts = self.roles.keys().filter(|_| !self.lists.is_empty());
        let freezes =
            parts.flat_map(|part| [Freeze::key(part.host).var, wire::knows_epochs(part.host)]);
        let stored = self.roles.keys().chain(&self.lists).copied();
        (!self.has_everything).then(|| stored.chain(freezes).collect())
    }

    /// The same selection, with the parts that were in use at the second of these positions. The first is the
    /// consumer's saved position.
    pub async fn at(
        self,
        worker: Worker,
        name: String,
        range: [wire::Position; 2],
    ) -> Result<Self> {
        let (ids, mut placed, mut roles) =
            (Vec::from_iter(self.handles.keys().copied()), self, BTreeMap::new());
        for ids in ids.chunks(SOUGHT_AT_ONCE) {
            let found =
                try_join_all(ids.iter().map(|id| {
                    spread_in(&worker, *placed.records.get(id).unwrap_or(id), &name, range)
                }))
                .await;
            for (&id, found) in ids.iter().zip(found.map_err(Error::from_core)?) {
                if let Some((list, parts)) = found {
                    placed.lists.insert(list);
                    roles.insert(id, parts);
                }
            }
        }
        placed.roles.retain(|_, old| {
            old.retain(|(id, _)| !roles.contains_key(id));
            !old.is_empty()
        });
        for (id, parts) in roles {
            parts
                .into_iter()
                .for_each(|(var, role)| placed.roles.entry(var).or_default().push((id, role)));
        }
        Ok(placed)
    }

    /// Whether this transaction gives new parts to a chosen collection, or to the array of a chosen element.
    pub fn is_switch(&self, wire::Transaction { changes, .. }: &wire::Transaction) -> bool {
        use wire::Change::{Cell, Free, Other};
        let is_created =
            |var| changes.iter().any(|it| matches!(*it, Other(other, _) if other == var));
        changes.iter().any(|change| match *change {
            Cell { key, .. } => self.lists.contains(&key.var),
            // Nothing tells an element's array until its part has become a forward.
            Free(var, _) => self.roles.contains_key(&var) && is_created(var),
            _ => false,
        })
    }

    /// What a consumer is told of a `switch`. If it follows everything, it has been given the new parts as variables
    /// of their own. Those end here, since their later changes count as the chosen collection's.
    pub fn absorbed_by(&self, switch: wire::Transaction) -> wire::Transaction {
        let new_parts = |change: &wire::Change| {
            let wire::Change::Cell { key, new, .. } = change else { return None };
            let Content::Value(list) = &new.content else { return None };
            let id = self
                .handles
                .keys()
                .chain(self.records.values())
                .find(|id| id.var == key.var && can_be_respread(id.kind))?;
            Some(layout_in(id.kind, list)?.parts)
        };
        let end = |Id { kind, var, extent }| {
            let form = match kind {
                Kind::VarArray => wire::Form::VarArray { len: extent as u32 },
                Kind::CounterArray => wire::Form::CounterArray { len: extent as u32 },
                _ => wire::Form::Table,
            };
            wire::Change::Free(var, form)
        };
        let parts = switch.changes.iter().filter(|_| self.has_everything).filter_map(new_parts);
        wire::Transaction { changes: parts.flatten().map(end).collect(), ..switch }
    }

    /// Whether this is a switch that ends a freeze which the mover of release 0.3 began.
    pub fn is_switch_of_0_3(&self, transaction: &wire::Transaction) -> bool {
        let ends_such_a_freeze = |change: &wire::Change| {
            matches!(change, wire::Change::Cell { key, old: Content::Value(old), .. }
                if Freeze::is_of_0_3(*key, old))
        };
        self.is_switch(transaction) && transaction.changes.iter().any(ends_such_a_freeze)
    }

    /// The chosen variables that `var` belongs to.
    pub fn roles(&self, var: VarId) -> &[(Id, Role)] {
        self.roles.get(&var).map_or(&[], Vec::as_slice)
    }

    pub fn digest(&self) -> Digest {
        let ids = self.handles.keys().filter(|_| !self.has_everything);
        let chosen = ids.fold(0, |seed, id| XxHash64::oneshot(seed, id.to_string().as_bytes()));
        Digest { chosen: chosen as u32, stored: 0 }
    }
}

/// What a consumer records of the selection that it was made for.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Digest {
    /// It is equal for selections of the same variables.
    pub chosen: u32,
    /// Nothing compares this, but clients of 0.4 need the field.
    stored: u32,
}

/// The variable that lists the parts of `id`, and where `id` was stored at the end of `range`. It gives nothing
/// unless `id` is a spread collection, or an element of an array that has been spread anew.
async fn spread_in(
    worker: &Worker,
    id: Id,
    name: &str,
    range: [wire::Position; 2],
) -> Result<Option<(VarId, Vec<(VarId, Role)>)>, tessel_worker::Error> {
    let list = match id.kind {
        Kind::Var | Kind::Counter => worker.forward_of(id.var).await?,
        kind => can_be_respread(kind).then_some(id.var),
    };
    let Some(list) = list else { return Ok(None) };
    let Some(stored) = worker.value_at(name, list.head(), range).await? else { return Ok(None) };
    if list == id.var {
        return Ok(layout_in(id.kind, &stored).map(|layout| (list, as_parts(&layout.parts))));
    }
    let locate =
        |it: Moved| Some(it.locate(it.first.iter().position(|&var| var == id.var)?, id.extent));
    let cell = Moved::stored_in(&stored).and_then(locate).unwrap_or(id.key());
    Ok(Some((list, vec![(cell.var, Role::Cell(cell.index))])))
}

/// The variables that hold what a handle stands for.
async fn stored_in(tx: &Tx, handle: &AnyHandle) -> Attempt<Vec<(VarId, Role)>> {
    let id = tx.admit(handle)?;
    Ok(match id.kind {
        Kind::Var | Kind::Counter | Kind::MVar | Kind::Sem => vec![(id.var, Role::Cell(id.extent))],
        Kind::Copied => vec![(own_copy_of(tx, handle).await?, Role::Cell(0))],
        Kind::WorkQueue => vec![(WorkQueue { root: id.var, max_tries: 1 }.ready(), Role::WHOLE)],
        Kind::Chan => {
            let why = format!("a feed cannot follow the channel {id}; read a `dup` of it instead");
            return Err(Error::Invalid(why).into());
        }
        kind if can_be_respread(kind) => parts_of(tx, handle).await?,
        _ => vec![(id.var, Role::WHOLE)],
    })
}

/// The value of the copy that is beside a copied variable's root, which the variable has always had.
async fn own_copy_of(tx: &Tx, handle: &AnyHandle) -> Attempt<VarId> {
    let root = tx.admit(handle)?.var.head();
    let copies = Copies::listed_in(&tx.core.read(root).await?).ok_or(Error::Mislabelled(root))?;
    Ok(copies.own(Copied(root.var)).value.var)
}

/// It reads the list, since the one that the connection remembers may be out of date.
async fn parts_of(tx: &Tx, collection: &AnyHandle) -> Attempt<Vec<(VarId, Role)>> {
    Ok(as_parts(&read_layout(tx, collection).await?.parts))
}

fn as_parts(parts: &[Id]) -> Vec<(VarId, Role)> {
    let of = parts.len() as u64;
    parts.iter().zip(0..).map(|(part, place)| (part.var, Role::Part { place, of })).collect()
}
