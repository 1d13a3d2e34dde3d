//! Following a [path](crate::path) inside a transaction, and reading what it leads to as JSON.

use serde_json::{Value, json};
use tessel::{
    Abort, AnyHandle, Attempt, Cursor, Dynamic, Id, Kind, TArray, TBag, TCounter, TMap, TQueue,
    TSem, TVar, Tessel, Tx, binding,
};
use tessel_wire::{ClusterMap, Shape, frame};

use crate::inspector::entries_in;
use crate::json::{from_json, to_json};
use crate::path::Step;

/// How many of an array's elements stand for the whole, unless more are asked for.
const SHOWN_ELEMENTS: usize = 10;
/// The same for the entries of a map, and the items of a bag or queue.
const SHOWN_ITEMS: usize = 100;

type AnyMap = TMap<Dynamic, Dynamic>;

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

    pub async fn step(self, step: &Step, tessel: &Tessel, tx: &Tx) -> Attempt<Self> {
        let (id, absent) = (self.id(), || Abort::new(format!("there is nothing at {step}")));
        let value = match self {
            Self::Part(_, value) => part(value, step),
            Self::Variable(handle) => match (handle.kind(), step) {
                (Kind::VarArray | Kind::CounterArray, Step::Key(Value::Number(index))) => {
                    return element(&handle, index.as_u64().ok_or_else(absent)?)
                        .map(Self::Variable);
                }
                (Kind::Map, Step::Key(key)) => {
                    handle.cast::<AnyMap>()?.get(tx, from_json(tessel, key)?).await?
                }
                (Kind::Map, &Step::Hash(hash @ Shape::TABLE_COUNTERS..)) => {
                    let cell = binding::read(tx, id.variable().at(hash)).await?;
                    Some(entries_in(&cell).pop().map_or(Dynamic::Nil, |(_, value)| value))
                }
                (Kind::Var | Kind::MVar, Step::Follow) => {
                    stored(tx, id).await?.filter(|value| binding::unheld(value).is_some())
                }
                (Kind::Var | Kind::MVar, _) => stored(tx, id).await?.and_then(|it| part(it, step)),
                (kind, _) => return Err(Abort::new(format!("a {kind} has no {step}"))),
            },
        };
        let value = value.ok_or_else(absent)?;
        Ok(match binding::unheld(&value) {
            Some(handle) => Self::Variable(tessel.handle(handle.id())?),
            None => Self::Part(id, value),
        })
    }

    /// What is there. Of a collection it shows the length, and at most `limit` of the first members.
    pub async fn content(&self, tx: &Tx, limit: Option<usize>) -> Attempt<Value> {
        let handle = match self {
            Self::Variable(handle) => handle,
            Self::Part(_, value) => return Ok(to_json(value)),
        };
        let (elements, items) = (limit.unwrap_or(SHOWN_ELEMENTS), limit.unwrap_or(SHOWN_ITEMS));
        let (length, first) = match handle.kind() {
            Kind::VarArray => {
                let array = handle.cast::<TArray<TVar<Dynamic>>>()?;
                let first = tx.read_many(&array.iter().take(elements).collect::<Vec<_>>()).await?;
                (array.len(), first.iter().map(to_json).collect())
            }
            Kind::CounterArray => {
                let array = handle.cast::<TArray<TCounter>>()?;
                let first = tx.read_many(&array.iter().take(elements).collect::<Vec<_>>()).await?;
                (array.len(), json!(first))
            }
            Kind::Bag | Kind::Queue => {
                let first = binding::items(tx, handle, items).await?;
                let length = match handle.cast::<TBag<Dynamic>>() {
                    Ok(bag) => bag.len(tx).await?,
                    Err(_) => handle.cast::<TQueue<Dynamic>>()?.len(tx).await?,
                };
                (length, first.iter().map(to_json).collect())
            }
            Kind::Map => {
                let map = handle.cast::<AnyMap>()?;
                (map.len(tx).await?, entries(tx, &map, items).await?)
            }
            _ => return single(tx, handle).await,
        };
        Ok(json!({ "length": length, "first": first }))
    }
}

/// What a variable that is no collection holds.
async fn single(tx: &Tx, handle: &AnyHandle) -> Attempt<Value> {
    let id = handle.id();
    Ok(match handle.kind() {
        Kind::Counter => json!(handle.cast::<TCounter>()?.get(tx).await?),
        Kind::Sem => json!(handle.cast::<TSem>()?.available(tx).await?),
        Kind::Chan => json!({}),
        _ if id.key() == ClusterMap::KEY => match binding::read(tx, id.key()).await?.bytes() {
            // The map that the cluster was founded with is kept elsewhere.
            [] => Value::Null,
            bytes => json!(frame::decode::<ClusterMap>(bytes)?),
        },
        kind => match stored(tx, id).await? {
            // An id that was made from an outline calls a box a variable.
            None => json!({ "full": false }),
            Some(value) if kind == Kind::MVar => json!({ "full": true, "value": to_json(&value) }),
            Some(value) => to_json(&value),
        },
    })
}

/// The value of a variable or a box, unless it holds no bytes.
async fn stored(tx: &Tx, id: Id) -> Attempt<Option<Dynamic>> {
    let value = binding::read(tx, id.key()).await?;
    let decode = || binding::decode(&value).ok_or(format!("{id} does not hold MessagePack"));
    Ok((!value.bytes().is_empty()).then(decode).transpose()?)
}

async fn entries(tx: &Tx, map: &AnyMap, limit: usize) -> Attempt<Value> {
    let (mut entries, mut next) = (Vec::new(), Some(Cursor::default()));
    while let Some(cursor) = next.filter(|_| entries.len() < limit) {
        let page;
        (page, next) = map.page(tx, cursor).await?;
        entries.extend(page.iter().map(|(key, value)| json!([to_json(key), to_json(value)])));
    }
    entries.truncate(limit);
    Ok(entries.into())
}

fn element(array: &AnyHandle, index: u64) -> Attempt<AnyHandle> {
    Ok(match array.cast::<TArray<TCounter>>() {
        Ok(counters) => counters.at(index)?.erase(),
        Err(_) => array.cast::<TArray<TVar<Dynamic>>>()?.at(index)?.erase(),
    })
}

fn part(value: Dynamic, step: &Step) -> Option<Dynamic> {
    let Step::Key(key) = step else { return None };
    match value {
        Dynamic::Array(items) => items.into_iter().nth(key.as_u64()?.try_into().ok()?),
        Dynamic::Map(fields) => {
            fields.into_iter().find(|(name, _)| to_json(name) == *key).map(|(_, value)| value)
        }
        _ => None,
    }
}
