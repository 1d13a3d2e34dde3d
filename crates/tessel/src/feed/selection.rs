//! What a feed follows: from the handles that a program has chosen, to the variables that hosts know.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tessel_wire::{VarId, feed as wire, frame};
use tessel_worker::{Copies, WorkQueue};
use twox_hash::XxHash64;

use super::Loss;
use crate::kinds::respread::read_layout;
use crate::{AnyHandle, Attempt, Error, Id, Kind, Result, Tessel, Tx};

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

pub(super) struct Selection {
    /// They keep the chosen variables alive.
    handles: BTreeMap<Id, AnyHandle>,
    roles: BTreeMap<VarId, Vec<(Id, Role)>>,
    /// The variables that list the parts of the chosen collections.
    lists: BTreeSet<VarId>,
    /// For each copy that is followed, its variable's first copy, which release 0.3 followed instead.
    first_copies: BTreeMap<VarId, VarId>,
    pub has_everything: bool,
}

impl Selection {
    pub async fn of(tessel: &Tessel, handles: Vec<AnyHandle>, everything: bool) -> Result<Self> {
        let handles = BTreeMap::from_iter(handles.into_iter().map(|it| (it.id(), it)));
        let mut roles = BTreeMap::<_, Vec<_>>::new();
        let mut first_copies = BTreeMap::new();
        for (id, handle) in handles.clone() {
            if id.kind == Kind::Copied {
                let [own, first] =
                    tessel.atomically(async move |tx| copies_of(tx, &handle).await).await?;
                roles.entry(own).or_default().push((id, Role::Cell(0)));
                first_copies.insert(own, first);
                continue;
            }
            for (var, role) in
                tessel.atomically(async move |tx| stored_in(tx, &handle).await).await?
            {
                roles.entry(var).or_default().push((id, role));
            }
        }
        let lists = handles.keys().filter(|id| can_be_respread(id.kind)).map(|id| id.var).collect();
        let has_everything = everything || handles.is_empty();
        Ok(Self { has_everything, handles, roles, lists, first_copies })
    }

    /// The variables to ask the hosts for, or `None` for all.
    pub fn vars(&self) -> Option<BTreeSet<VarId>> {
        (!self.has_everything).then(|| self.roles.keys().chain(&self.lists).copied().collect())
    }

    /// Fails if this transaction has given a chosen collection new parts.
    pub fn outlasts(&self, transaction: &wire::Transaction) -> Result<()> {
        let is_switch = |it: &wire::Change| matches!(it, wire::Change::Cell { key, .. } if self.lists.contains(&key.var));
        match transaction.changes.iter().any(is_switch) {
            true => Err(Error::FeedLost(Loss::Respread)),
            false => Ok(()),
        }
    }

    /// Fails if a chosen collection has other parts by now.
    pub async fn check_parts(&self, tessel: &Tessel) -> Result<()> {
        let spread = self.handles.values().filter(|it| can_be_respread(it.kind()));
        let now = Self::of(tessel, spread.cloned().collect(), false).await?;
        match now.roles.keys().all(|var| self.roles.contains_key(var)) {
            true => Ok(()),
            false => Err(Error::FeedLost(Loss::Respread)),
        }
    }

    /// The chosen variables that `var` belongs to.
    pub fn roles(&self, var: VarId) -> &[(Id, Role)] {
        self.roles.get(&var).map_or(&[], Vec::as_slice)
    }

    pub fn digests(&self) -> Digests {
        let ids = self.handles.keys().filter(|_| !self.has_everything);
        let chosen = ids.fold(0, |seed, id| XxHash64::oneshot(seed, id.to_string().as_bytes()));
        let digest = |vars: Option<BTreeSet<VarId>>| Digest {
            chosen: chosen as u32,
            stored: XxHash64::oneshot(0, &frame::encode(&vars)) as u32,
        };
        let first_copy = |var| self.first_copies.get(&var).copied().unwrap_or(var);
        Digests {
            own: digest(self.vars()),
            of_0_3: digest(self.vars().map(|vars| vars.into_iter().map(first_copy).collect())),
            has_parts: !self.lists.is_empty(),
        }
    }
}

/// It is equal for selections that have the same changes.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Digest {
    chosen: u32,
    stored: u32,
}

/// What a selection is compared by, with the one that a consumer was made for.
#[derive(Clone, Copy)]
pub(super) struct Digests {
    pub own: Digest,
    of_0_3: Digest,
    has_parts: bool,
}

impl Digests {
    pub fn check(self, saved: Digest) -> Result<(), Loss> {
        if saved.chosen != self.own.chosen {
            Err(Loss::OtherVariables)
        } else if self.has_parts && ![self.own, self.of_0_3].contains(&saved) {
            Err(Loss::Respread)
        } else {
            Ok(())
        }
    }
}

fn can_be_respread(kind: Kind) -> bool {
    use Kind::*;
    matches!(kind, RecordMap | SpreadMap | SpreadVarArray | SpreadCounterArray)
}

/// The variables that hold what a handle stands for.
async fn stored_in(tx: &Tx, handle: &AnyHandle) -> Attempt<Vec<(VarId, Role)>> {
    let id = tx.admit(handle)?;
    Ok(match id.kind {
        Kind::Var | Kind::Counter | Kind::MVar | Kind::Sem => vec![(id.var, Role::Cell(id.extent))],
        Kind::WorkQueue => vec![(WorkQueue { root: id.var, max_tries: 1 }.ready(), Role::WHOLE)],
        Kind::Chan => {
            let why = format!("a feed cannot follow the channel {id}; read a `dup` of it instead");
            return Err(Error::Invalid(why).into());
        }
        Kind::OrderedMap => parts_of(tx, &handle.part(tx.orders_of(handle).await?.records)).await?,
        kind if can_be_respread(kind) => parts_of(tx, handle).await?,
        _ => vec![(id.var, Role::WHOLE)],
    })
}

/// The values of two of a variable's copies: the one beside its root, which it has always had, and the first.
async fn copies_of(tx: &Tx, copied: &AnyHandle) -> Attempt<[VarId; 2]> {
    let root = tx.admit(copied)?.var.head();
    let copies = Copies::listed_in(&tx.core.read(root).await?).ok_or(Error::Mislabelled(root))?;
    let (first, mut all) = (&copies.all()[0], copies.all().iter());
    Ok([all.find(|it| it.value.host() == root.host()).unwrap_or(first), first]
        .map(|it| it.value.var))
}

/// It reads the list, since the one that the connection remembers may be out of date.
async fn parts_of(tx: &Tx, collection: &AnyHandle) -> Attempt<Vec<(VarId, Role)>> {
    let parts = read_layout(tx, collection).await?.parts;
    let of = parts.len() as u64;
    Ok(parts.iter().zip(0..).map(|(part, place)| (part.var, Role::Part { place, of })).collect())
}
