//! A typed listing gives a key only if that key would find the same entry.
//!
//! A key is read as leniently as a value, but is found by its stored form. So a key that lacks a newer field, say, is
//! read as one that is stored elsewhere. To use it would miss the entry, make a second one, or change another's.
//!
//! Every client lists the stored keys, reads them as its type, and has the pairs checked here. A stored key must be
//! one of the forms that its map looks for, and no form that the map looks for sooner may have an entry.

use std::any::type_name;
use std::collections::HashSet;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tessel_wire::ClusterId;

use super::marking::{Marked, marked};
use super::sorting::Collation;
use super::{Canonical, Form, Mark, Places, compared_as, in_form, is_same};
use crate::kinds::map::stored_keys_in;
use crate::kinds::record_map::slot::Slot;
use crate::{AnyHandle, Attempt, Dynamic, Error, Id, Kind, Result, Tx, value};

/// How much of its map a listing has.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    /// Every entry, so checking it needs no further read.
    Whole,
    /// A page or a range.
    Part,
}

impl Tx {
    /// Reads the stored keys of a listing of `map` as the program's type, and checks them.
    pub(crate) async fn typed_keys<K: Serialize + DeserializeOwned, V>(
        &self,
        map: &AnyHandle,
        entries: Vec<(Dynamic, V)>,
        extent: Extent,
    ) -> Attempt<Vec<(K, V)>> {
        let cluster = self.welcome.cluster;
        let (mut typed, mut listed) = (Vec::with_capacity(entries.len()), Vec::new());
        for (stored, value) in entries {
            if type_name::<K>() == type_name::<Dynamic>() {
                typed.push((K::deserialize(stored)?, value));
                continue;
            }
            let bytes = value::encode(&stored, cluster)?;
            let key: K = self.holding_handles(&bytes, || value::decode(&bytes, map.id()))?;
            let own = value::pack(&Marked::<_, true>(&key));
            if own.as_deref() != Ok(bytes.bytes()) {
                listed.push((stored, marked(&key)?));
            }
            typed.push((key, value));
        }
        Box::pin(check(self, map, listed, extent, type_name::<K>())).await.map(|()| typed)
    }
}

/// Checks the stored keys of a listing, each with the marked key that was read from it as the type `expected`.
pub async fn check(
    tx: &Tx,
    map: &AnyHandle,
    listed: Vec<(Dynamic, Dynamic)>,
    extent: Extent,
    expected: &'static str,
) -> Attempt<()> {
    let (cluster, id) = (tx.welcome.cluster, tx.admit(map)?);
    let (tables, collation) = match id.kind {
        Kind::OrderedMap => {
            let layout = tx.whole_layout_of(map).await?;
            (Some((layout.records, layout.tables.clone())), Some(layout.orders[0].collation))
        }
        _ => (None, None),
    };
    let (mut doubted, mut keys) = (Vec::new(), Vec::new());
    for (stored, key) in &listed {
        let key = collation.map_or_else(|| key.clone(), |it| it.spell(key));
        match tried_before(cluster, id.kind, stored, &key)? {
            None => return Err(refusal(id, expected, stored, None).into()),
            Some(rivals) if rivals.is_empty() => {}
            Some(rivals) => {
                doubted.push((stored, rivals));
                keys.push(key);
            }
        }
    }
    if doubted.is_empty() {
        return Ok(());
    }
    let found = match (extent, id.kind) {
        (Extent::Whole, _) => {
            let bytes = |key: &Dynamic| compared_as(cluster, key, Form::Canonical).ok();
            let all = Vec::from_iter(listed.iter().filter_map(|(stored, _)| bytes(stored)));
            let all: HashSet<_> = all.iter().map(|it| it.bytes()).collect();
            let is_listed = |key: &&Dynamic| bytes(key).is_some_and(|it| all.contains(it.bytes()));
            doubted.iter().map(|(_, rivals)| rivals.iter().find(is_listed).cloned()).collect()
        }
        (_, Kind::Map) => stored_keys_in(tx, &[id], &keys).await?,
        (_, Kind::SpreadMap) => stored_keys_in(tx, &tx.parts_of(map).await?, &keys).await?,
        _ => {
            let tables = match tables {
                Some(tables) => tables,
                None => (id, tx.layout_of(map).await?),
            };
            let slots = Slot::all(tx, tables, &keys).await?;
            slots.iter().map(|slot| Some(slot.key().place.key.clone())).collect()
        }
    };
    for ((stored, rivals), found) in doubted.iter().zip(found) {
        if let Some(other) =
            found.filter(|it| rivals.iter().any(|rival| is_same(cluster, rival, it)))
        {
            return Err(refusal(id, expected, stored, Some(&other)).into());
        }
    }
    Ok(())
}

/// As [`check`], for a key that the feed gives of the variable `id`. The feed cannot see the map's other entries.
pub fn check_in_feed(
    cluster: ClusterId,
    id: Id,
    (stored, key): (&Dynamic, &Dynamic),
    expected: &'static str,
) -> Result<()> {
    let keys = match id.kind {
        // A change of the whole variable has nil for its key.
        _ if stored.is_nil() => return Ok(()),
        Kind::Map | Kind::SpreadMap | Kind::RecordMap => vec![key.clone()],
        Kind::OrderedMap => [Collation::V0_4, Collation::V0_3].map(|it| it.spell(key)).into(),
        _ => return Ok(()),
    };
    for key in keys {
        if tried_before(cluster, id.kind, stored, &key)?.is_some() {
            return Ok(());
        }
    }
    Err(refusal(id, expected, stored, None))
}

/// The forms of a marked key that this kind of map looks for before `stored`, unless it never looks for that.
fn tried_before(
    cluster: ClusterId,
    kind: Kind,
    stored: &Dynamic,
    key: &Dynamic,
) -> Result<Option<Vec<Dynamic>>> {
    // Such a key has other forms only in data from before release 0.2. Most keys end here, and cost no read.
    if !Mark::is_in(key) && is_same(cluster, stored, &in_form(cluster, key, Form::Canonical)?) {
        return Ok(Some(Vec::new()));
    }
    let mut forms = Vec::new();
    if matches!(kind, Kind::Map | Kind::SpreadMap) {
        let Places { earlier, canonical, .. } = Places::in_cluster(cluster, key)?;
        forms.extend(earlier.into_iter().chain([canonical]).map(|it| it.key));
    } else {
        let Canonical { others, place, .. } = Canonical::in_cluster(cluster, key)?;
        for other in others {
            forms.push(Canonical::in_cluster(cluster, &other)?.place.key);
        }
        forms.push(place.key);
    }
    let at = forms.iter().position(|form| is_same(cluster, stored, form));
    let at =
        at.or_else(|| forms.iter().position(|it| is_same(cluster, stored, &paired(it, false))));
    Ok(at.map(|at| forms.into_iter().take(at).collect()))
}

/// `key` as Python gives it back. A map that is itself the key of a map is a tuple of pairs there.
fn paired(key: &Dynamic, is_in_key: bool) -> Dynamic {
    match key {
        Dynamic::Array(items) => items.iter().map(|it| paired(it, is_in_key)).collect(),
        Dynamic::Map(entries) => {
            let pairs =
                entries.iter().map(|(name, it)| (paired(name, true), paired(it, is_in_key)));
            match is_in_key {
                true => pairs.map(|(name, it)| Dynamic::Array(vec![name, it])).collect(),
                false => Dynamic::Map(pairs.collect()),
            }
        }
        other => other.clone(),
    }
}

fn refusal(id: Id, expected: &'static str, stored: &Dynamic, other: Option<&Dynamic>) -> Error {
    let finds = other.map_or("miss its entry".into(), |it| format!("find the entry of {it}"));
    let reason = format!(
        "the stored key {stored} is read as a key that would {finds}; list the map through a handle with no \
         type, and convert that entry by removing it there and inserting it with its type"
    );
    Error::WrongType { id, expected, reason }
}
