//! Following a [path](crate::path) inside a transaction, and reading what it leads to as JSON.

use std::time::{SystemTime, UNIX_EPOCH};

use futures_util::future::try_join_all;
use serde_json::{Value, json};
use tessel::{
    Abort, AnyHandle, Attempt, Cursor, Dynamic, Error, Id, JobCursor, JobState, Kind, Lease, Range,
    TArray, TBag, TBoundedBag, TCounter, TOrderedMap, TQueue, TSem, TSpreadArray, TTimer, TVar,
    TWorkQueue, Tessel, Tx, binding,
};
use tessel_wire::jobs::PAGE_JOBS;
use tessel_wire::{ClusterMap, Shape, frame};

use crate::inspector::{entries_in, parts_in, parts_of_work_queue};
use crate::json::{from_json, to_json};
use crate::path::{DEAD_LETTERS, Step};

/// How many of an array's elements are shown, unless more are asked for.
const SHOWN_ELEMENTS: usize = 10;
/// How many of a map's entries, or of a bag's or queue's items, are shown.
const SHOWN_ITEMS: usize = 100;
/// The field that says why an ordered map's entries, or an index's keys, are not shown in order.
pub const UNORDERED: &str = "unordered";

/// Evaluates `$work` with `$map` as a handle of its own kind of map. Every kind has the same methods.
macro_rules! on_map {
    ($handle:expr, |$map:ident| $work:expr) => {
        match $handle.kind() {
            Kind::RecordMap => on_map!(TRecordMap, $handle, $map, $work),
            Kind::OrderedMap => on_map!(TOrderedMap, $handle, $map, $work),
            Kind::SpreadMap => on_map!(TSpreadMap, $handle, $map, $work),
            _ => on_map!(TMap, $handle, $map, $work),
        }
    };
    ($kind:ident, $handle:expr, $map:ident, $work:expr) => {{
        let $map = $handle.cast::<tessel::$kind<Dynamic, Dynamic>>()?;
        $work
    }};
}
pub(crate) use on_map;

/// Where a path has led.
pub enum Place {
    Variable(AnyHandle),
    /// A map's entry or a part of a value, with the id of the variable that it is in.
    Part(Id, Dynamic),
}

impl Place {
    pub fn id(&self) -> Id {
        match self {
            Self::Variable(handle) => handle.id(),
            Self::Part(id, _) => *id,
        }
    }

    /// Returns `None` if there is [nothing](nothing_at) there.
    pub async fn step(self, step: &Step, tessel: &Tessel, tx: &Tx) -> Attempt<Option<Self>> {
        let id = self.id();
        let value = match self {
            Self::Part(_, value) => part(value, step),
            Self::Variable(handle) => match (handle.kind(), step) {
                (kind, Step::Key(Value::Number(index))) if is_array(kind) => {
                    let index = index.as_u64().ok_or_else(|| nothing_at(step))?;
                    return element(tx, &handle, index).await.map(|it| Some(Self::Variable(it)));
                }
                (Kind::WorkQueue, Step::Key(key)) if key == DEAD_LETTERS => {
                    return Ok(Some(Self::Variable(binding::adopt(
                        tessel,
                        parts_of_work_queue(id).1,
                    ))));
                }
                (kind, Step::Key(key)) if is_map(kind) => {
                    on_map!(handle, |map| map.get(tx, from_json(tessel, key)?).await?)
                }
                (Kind::Map | Kind::SpreadMap, &Step::Hash(hash @ Shape::TABLE_COUNTERS..)) => {
                    Some(entry_at(tx, id, hash).await?.map_or(Dynamic::Nil, |(_, value)| value))
                }
                (Kind::Var | Kind::MVar | Kind::Copied, Step::Follow) => {
                    stored(tx, id).await?.filter(|value| binding::unheld(value).is_some())
                }
                (Kind::Var | Kind::MVar | Kind::Copied, _) => {
                    stored(tx, id).await?.and_then(|it| part(it, step))
                }
                (kind, _) => return Err(Abort::new(format!("a {kind} has no {step}"))),
            },
        };
        Ok(value.map(|value| match binding::unheld(&value) {
            Some(handle) => Self::Variable(binding::adopt(tessel, handle.id())),
            None => Self::Part(id, value),
        }))
    }

    /// The content as JSON. For a collection, that is its length and at most `limit` of its first
    /// members.
    pub async fn content(&self, tx: &Tx, limit: Option<usize>) -> Attempt<Value> {
        let handle = match self {
            Self::Variable(handle) => handle,
            Self::Part(_, value) => return Ok(to_json(value)),
        };
        let most = shown_members(handle.kind(), limit);
        if handle.kind() == Kind::WorkQueue {
            return work_queue(tx, handle, most).await;
        }
        if handle.kind() == Kind::OrderedMap {
            return ordered_map(tx, handle, most).await;
        }
        let Some(length) = length(tx, handle).await? else { return single(tx, handle).await };
        let first = match handle.kind() {
            Kind::Map | Kind::SpreadMap | Kind::RecordMap => entries(tx, handle, most).await?,
            kind if is_array(kind) => {
                let read = async |index| single(tx, &element(tx, handle, index).await?).await;
                try_join_all((0..length).take(most).map(read)).await?.into()
            }
            _ => items(tx, handle, most).await?,
        };
        Ok(json!({ "length": length, "first": first }))
    }
}

pub fn nothing_at(step: &Step) -> Abort {
    Abort::new(match step {
        Step::Key(key @ (Value::Number(_) | Value::Bool(_) | Value::Null)) => {
            format!("there is nothing at {step}; a key that is text is written [\"{key}\"]")
        }
        _ => format!("there is nothing at {step}"),
    })
}

/// How many members of a collection are shown.
pub fn shown_members(kind: Kind, limit: Option<usize>) -> usize {
    limit.unwrap_or(if is_array(kind) { SHOWN_ELEMENTS } else { SHOWN_ITEMS })
}

pub fn is_map(kind: Kind) -> bool {
    matches!(kind, Kind::Map | Kind::SpreadMap | Kind::RecordMap | Kind::OrderedMap)
}

pub fn is_array(kind: Kind) -> bool {
    matches!(
        kind,
        Kind::VarArray | Kind::CounterArray | Kind::SpreadVarArray | Kind::SpreadCounterArray
    )
}

/// How many members it has, if it is a collection.
async fn length(tx: &Tx, handle: &AnyHandle) -> Attempt<Option<u64>> {
    Ok(Some(match handle.kind() {
        Kind::VarArray => handle.cast::<TArray<TVar<Dynamic>>>()?.len(),
        Kind::CounterArray => handle.cast::<TArray<TCounter>>()?.len(),
        Kind::SpreadVarArray => handle.cast::<TSpreadArray<TVar<Dynamic>>>()?.len(),
        Kind::SpreadCounterArray => handle.cast::<TSpreadArray<TCounter>>()?.len(),
        Kind::Bag => handle.cast::<TBag<Dynamic>>()?.len(tx).await?,
        Kind::BoundedBag => handle.cast::<TBoundedBag<Dynamic>>()?.len(tx).await?,
        Kind::Queue => handle.cast::<TQueue<Dynamic>>()?.len(tx).await?,
        kind if is_map(kind) => on_map!(handle, |map| map.len(tx).await?),
        _ => return Ok(None),
    }))
}

async fn items(tx: &Tx, handle: &AnyHandle, limit: usize) -> Attempt<Value> {
    Ok(binding::items(tx, handle, limit).await?.iter().map(to_json).collect())
}

async fn work_queue(tx: &Tx, handle: &AnyHandle, limit: usize) -> Attempt<Value> {
    let jobs = handle.cast::<TWorkQueue<Dynamic>>()?;
    let dead = jobs.dead_letters::<Dynamic>();
    Ok(json!({
        "ready": jobs.counts(tx).await?.ready,
        "first": ready_jobs(tx, &jobs, limit).await?,
        DEAD_LETTERS: dead.len(tx).await?,
        "dead_letters_id": dead.id().to_string(),
    }))
}

/// A map's first entries in the order of its keys, and the keys that come first in each index.
///
/// A map of release 0.3 may refuse an order. The reason is then shown in its place, and the entries come from a scan.
async fn ordered_map(tx: &Tx, handle: &AnyHandle, limit: usize) -> Attempt<Value> {
    let map = handle.cast::<TOrderedMap<Dynamic, Dynamic>>()?;
    let first_of = async |range: Range| match tx
        .catch(async |tx| map.range(tx, range.limit(limit)).await)
        .await?
    {
        Err(Error::Invalid(why)) => Attempt::Ok(Err(why)),
        first => Ok(Ok(first?)),
    };
    let mut shown = json!({ "length": map.len(tx).await? });
    match first_of(Range::all()).await? {
        Ok(first) => {
            shown["first"] =
                first.iter().map(|(key, it)| json!([to_json(key), to_json(it)])).collect();
        }
        Err(why) => {
            (shown["first"], shown[UNORDERED]) = (entries(tx, handle, limit).await?, why.into())
        }
    }
    let layout = binding::OrderedLayout::stored_in(&binding::read(tx, map.id().key()).await?);
    for index in layout.iter().flat_map(|it| &it.orders[1..]) {
        shown["indexes"][&index.name] = match first_of(Range::by(&index.name)).await? {
            Ok(first) => {
                let keys = Value::from_iter(first.iter().map(|(key, _)| to_json(key)));
                json!({ "fields": index.fields, "first_keys": keys })
            }
            Err(why) => json!({ "fields": index.fields, UNORDERED: why }),
        };
    }
    if let Some((layout, pending)) = layout.as_ref().and_then(|it| Some((it, it.pending.as_ref()?)))
    {
        let indexes = pending.new_orders(&layout.orders).filter(|it| !it.name.is_empty());
        let building =
            serde_json::Map::from_iter(indexes.map(|it| (it.name.clone(), json!(it.fields))));
        let step = if pending.is_published() { "checking" } else { "building" };
        shown["alteration"] = json!({ "step": step, "indexes": building });
    }
    Ok(shown)
}

async fn ready_jobs(tx: &Tx, queue: &TWorkQueue<Dynamic>, limit: usize) -> Attempt<Value> {
    let (mut first, mut next) = (Vec::new(), Some(JobCursor::default()));
    while let Some(from) = next.filter(|_| first.len() < limit) {
        let page;
        (page, next) =
            queue.page(tx, JobState::Ready, from, PAGE_JOBS.min(limit - first.len())).await?;
        first.extend(page.iter().map(|it| it.job.as_ref().map_or(Value::Null, to_json)));
    }
    Ok(first.into())
}

/// What a variable that is no collection holds.
async fn single(tx: &Tx, handle: &AnyHandle) -> Attempt<Value> {
    let id = handle.id();
    Ok(match handle.kind() {
        Kind::Counter => json!(handle.cast::<TCounter>()?.get(tx).await?),
        Kind::Sem => json!(handle.cast::<TSem>()?.available(tx).await?),
        Kind::Chan => json!({}),
        Kind::Timer => json!({ "due_unix_ms": unix_ms(handle.cast::<TTimer>()?.due(tx).await?) }),
        Kind::Lease => {
            json!({ "expires_unix_ms": unix_ms(handle.cast::<Lease>()?.expires(tx).await?) })
        }
        _ if id.key() == ClusterMap::KEY => match binding::read(tx, id.key()).await?.bytes() {
            // The map that the cluster was founded with is kept elsewhere.
            [] => Value::Null,
            bytes => json!(frame::decode::<ClusterMap>(bytes)?),
        },
        kind => shown(kind, stored(tx, id).await?.as_ref()),
    })
}

/// How the value of a variable or a box is shown.
pub fn shown(kind: Kind, value: Option<&Dynamic>) -> Value {
    match value {
        // An id that was made from an outline cannot tell an empty box from a variable.
        None => json!({ "full": false }),
        Some(value) if kind == Kind::MVar => json!({ "full": true, "value": to_json(value) }),
        Some(value) => to_json(value),
    }
}

/// The value of a variable or a box, unless it holds no bytes.
pub async fn stored(tx: &Tx, id: Id) -> Attempt<Option<Dynamic>> {
    let value = match id.kind() {
        Kind::Copied => binding::read_copied(tx, id.variable()).await?,
        _ => binding::read(tx, id.key()).await?,
    };
    let decode = || binding::decode(&value).ok_or(format!("{id} does not hold MessagePack"));
    Ok((!value.bytes().is_empty()).then(decode).transpose()?)
}

fn unix_ms(time: Option<SystemTime>) -> Option<u64> {
    Some(time?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64)
}

async fn entries(tx: &Tx, map: &AnyHandle, limit: usize) -> Attempt<Value> {
    let (mut entries, mut next) = (Vec::new(), Some(Cursor::default()));
    while let Some(cursor) = next.filter(|_| entries.len() < limit) {
        let page;
        (page, next) = on_map!(map, |map| map.page(tx, cursor).await?);
        entries.extend(page.iter().map(|(key, value)| json!([to_json(key), to_json(value)])));
    }
    entries.truncate(limit);
    Ok(entries.into())
}

/// The key and the value of the entry that is stored at `hash`.
pub async fn entry_at(tx: &Tx, map: Id, hash: u64) -> Attempt<Option<(Dynamic, Dynamic)>> {
    let table = match map.kind() {
        Kind::SpreadMap => {
            let parts = parts_in(&binding::read(tx, map.variable().head()).await?);
            *parts
                .get(binding::part_of_spread_map(hash, parts.len()))
                .ok_or("the map has no parts")?
        }
        _ => map,
    };
    let cell = binding::read(tx, table.variable().at(hash)).await?;
    Ok(entries_in(&cell).pop())
}

async fn element(tx: &Tx, array: &AnyHandle, index: u64) -> Attempt<AnyHandle> {
    Ok(match array.kind() {
        Kind::CounterArray => array.cast::<TArray<TCounter>>()?.at(index)?.erase(),
        Kind::VarArray => array.cast::<TArray<TVar<Dynamic>>>()?.at(index)?.erase(),
        Kind::SpreadCounterArray => {
            array.cast::<TSpreadArray<TCounter>>()?.at(tx, index).await?.erase()
        }
        _ => array.cast::<TSpreadArray<TVar<Dynamic>>>()?.at(tx, index).await?.erase(),
    })
}

pub fn part(mut value: Dynamic, step: &Step) -> Option<Dynamic> {
    part_mut(&mut value, step).map(|it| std::mem::replace(it, Dynamic::Nil))
}

pub fn part_mut<'a>(value: &'a mut Dynamic, step: &Step) -> Option<&'a mut Dynamic> {
    match (position(value, step)?, value) {
        (at, Dynamic::Array(items)) => items.get_mut(at),
        (at, Dynamic::Map(fields)) => Some(&mut fields[at].1),
        _ => None,
    }
}

/// Which of a list's items, or of a record's fields, a step leads to.
pub fn position(value: &Dynamic, step: &Step) -> Option<usize> {
    let Step::Key(key) = step else { return None };
    match value {
        Dynamic::Array(items) => key.as_u64()?.try_into().ok().filter(|&at| at < items.len()),
        Dynamic::Map(fields) => fields.iter().position(|(name, _)| to_json(name) == *key),
        _ => None,
    }
}
