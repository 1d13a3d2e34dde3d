//! Planning how a spread collection gets new parts. [`tessel_worker::respread`] carries the plan out.

use serde::de::IgnoredAny;
use tessel_wire::{Content, HostId, Key, Shape, Value};
pub use tessel_worker::respread::Respread;
use tessel_worker::respread::{Cells, Parts, Plan};

use super::record_map::layout::RecordLayout;
use super::spread::{Directory, place_of};
use crate::key::{Places, has_one_form};
use crate::{AnyHandle, Attempt, Dynamic, Error, Id, Kind, Result, Tessel, Tx, value};

const FILL_SAMPLES: u64 = 7;

/// The parts that a spread collection has now.
pub async fn parts_of_spread(tessel: &Tessel, collection: &AnyHandle) -> Result<Vec<Id>> {
    Ok(tessel.atomically(async |tx| read_layout(tx, collection).await).await?.parts)
}

/// Moves a spread collection's content into one new part on each of `hosts`. After an error it is as it was.
pub async fn respread(
    tessel: &Tessel,
    collection: &AnyHandle,
    hosts: &[HostId],
) -> Result<Respread> {
    // A commit on one host is shown before it is durable, and workers would remember what they saw.
    if hosts.iter().all(|&host| host == collection.id().var.host) {
        return Err(Error::Invalid("a collection is spread anew over at least two hosts".into()));
    }
    let whole = collection.id();
    let create = async |tx: &Tx| {
        let (old, list) =
            (read_layout(tx, collection).await?, tx.core.read(whole.var.head()).await?);
        let epoch = old.parts[0].var.at(Shape::EPOCH);
        if old.prefix_len > 0 || (whole.kind == Kind::RecordMap && tx.core.count(epoch).await? != 0)
        {
            return Err(Error::Invalid(format!("{whole} is part of an ordered map")).into());
        }
        Ok((create_parts(tx, whole, old.parts[0], hosts).await?, old, list))
    };
    let ((new, fill), old, old_list) = tessel.atomically(create).await?;
    let (cluster, mut listed) =
        (tessel.cluster(), Vec::from_iter(new.iter().map(AnyHandle::to_dynamic)));
    let place = |cell, entry: &Value| match hash_of(tessel, whole.kind, cell, entry) {
        Ok(hash) => Ok(place_of(hash, hosts.len())),
        Err(error) => Err(tessel_worker::Error::Invalid(error.to_string())),
    };
    let mut cells = Cells::Entries { has_counts: whole.kind == Kind::RecordMap, place: &place };
    if let Some(fill) = fill {
        let mut old_listed: Vec<Dynamic> = value::decode(&old_list, whole)?;
        let first = old_listed.pop_if(|last| last.is_array());
        let forward = first.is_none().then(|| value::encode(collection, cluster)).transpose()?;
        listed.push(first.unwrap_or(old_listed.into()));
        cells = Cells::Elements { fill, forward };
    }
    let list = match whole.kind {
        Kind::RecordMap => value::encode(&(listed, &old.counters), cluster)?,
        _ => value::encode(&listed, cluster)?,
    };
    let old = Parts { vars: old.parts.iter().map(|it| it.var).collect(), list: old_list };
    let new = Parts { vars: new.iter().map(|it| it.id().var).collect(), list };
    let plan = Plan { whole: whole.var, old, new, cells };
    plan.run(&tessel.link().worker, tokio::time::sleep).await.map_err(Error::from_core)
}

/// The hash that chooses a part for the entry in `cell`. Earlier versions had two for some keys.
fn hash_of(tessel: &Tessel, map: Kind, cell: Key, entry: &Value) -> Result<u64> {
    if map == Kind::RecordMap {
        return Ok(RecordLayout::first_hash_at(cell.index));
    }
    let entries: Vec<(Dynamic, IgnoredAny)> = value::parse(entry).unwrap_or_default();
    let (key, _) = entries.first().ok_or(Error::Mislabelled(cell))?;
    if has_one_form(key) {
        return Ok(cell.index);
    }
    let Places { earlier, earlier_spread, .. } = Places::in_cluster(tessel.cluster(), key)?;
    Ok(if earlier.iter().any(|it| it.index == cell.index) { earlier_spread[0] } else { cell.index })
}

/// A collection's parts. It has counter fields only if it is a record map.
pub(crate) async fn read_layout(tx: &Tx, collection: &AnyHandle) -> Attempt<RecordLayout> {
    let id = tx.admit(collection)?;
    if id.kind == Kind::OrderedMap {
        return Err(Error::Invalid(format!(
            "{id} is an ordered map, so run `tessel alter` with --spread"
        ))
        .into());
    }
    if !can_be_respread(id.kind) {
        let why = format!("{id} is not a spread map, a spread array or a record map");
        return Err(Error::Invalid(why).into());
    }
    let layout = layout_in(id.kind, &tx.core.read(id.var.head()).await?);
    Ok(layout.ok_or(Error::Mislabelled(id.var.head()))?)
}

pub(crate) fn can_be_respread(kind: Kind) -> bool {
    use Kind::*;
    matches!(kind, RecordMap | SpreadMap | SpreadVarArray | SpreadCounterArray)
}

/// The layout in the variable of such a collection.
pub(crate) fn layout_in(kind: Kind, stored: &Value) -> Option<RecordLayout> {
    if kind == Kind::RecordMap {
        return RecordLayout::stored_in(stored);
    }
    let parts = Directory::stored_in(stored)?.parts.to_vec();
    Some(RecordLayout { parts, counters: Vec::new(), prefix_len: 0 })
}

/// Makes the new parts. If they are arrays, it also returns what their elements hold.
async fn create_parts(
    tx: &Tx,
    whole: Id,
    first: Id,
    hosts: &[HostId],
) -> Attempt<(Vec<AnyHandle>, Option<Content>)> {
    let fill = match whole.kind {
        Kind::SpreadMap | Kind::RecordMap => None,
        _ if first.extent == 0 => {
            return Err(Error::Invalid(format!("{whole} has no elements")).into());
        }
        kind => Some(choose_fill(tx, kind, first).await?),
    };
    let part = |(place, &host): (u64, &HostId)| {
        let len = whole.extent.saturating_sub(place).div_ceil(hosts.len() as u64);
        let table = if whole.kind == Kind::RecordMap { Shape::RecordTable } else { Shape::Table };
        let shape = fill.clone().map_or(table, |fill| Shape::Array { len, fill });
        tx.on(host).create(first.kind, len, shape)
    };
    Ok(((0..).zip(hosts).map(part).collect::<Attempt<_>>()?, fill))
}

/// The commonest content in a sample of a part's elements, since elements that hold the fill take no room.
/// It has no handle, because a node of release 0.3 keeps what a fill refers to even when no element does.
async fn choose_fill(tx: &Tx, whole: Kind, part: Id) -> Attempt<Content> {
    let indexes = (0..part.extent).step_by(part.extent.div_ceil(FILL_SAMPLES) as usize);
    let mut sample = Vec::new();
    for key in indexes.map(|index| part.var.at(index)) {
        sample.push(match whole {
            Kind::SpreadVarArray => Content::Value(tx.core.read(key).await?),
            _ => Content::Count(tx.core.count(key).await?),
        });
    }
    sample.retain(|it| it.refs().is_empty());
    match sample.iter().max_by_key(|&it| sample.iter().filter(|&other| other == it).count()) {
        Some(commonest) => Ok(commonest.clone()),
        None => Ok(Content::Value(tx.encode(&())?)),
    }
}
