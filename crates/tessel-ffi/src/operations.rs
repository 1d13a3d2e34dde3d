//! Every operation on every kind of variable, by name and on dynamic values.
//!
//! The names are those of the library's methods. A new kind of variable needs a line in [`create`],
//! a line in [`apply`] and a function for its verbs. Nothing else in this crate changes.

use std::time::Duration;

use futures_util::future::join;
use rmpv::ext::{from_value, to_value};
use tessel::{
    AnyHandle, Attempt, DoubtId, Dynamic, Error, Handle, Kind, Outcome, TArray, TBag, TChan,
    TCounter, TMVar, TMap, TQueue, TSem, TVar, Tessel, Tx,
};

use crate::{Arguments, ErrorKind, Fault};

/// Makes a variable.
pub fn create(tx: &Tx, kind: &str, mut args: Arguments) -> Attempt<AnyHandle> {
    Ok(match kind {
        "var" => tx.var(args.value())?.erase(),
        "counter" => tx.counter(args.number()?)?.erase(),
        "bag" => tx.bag::<Dynamic>()?.erase(),
        "queue" => tx.queue::<Dynamic>()?.erase(),
        "bounded_queue" => tx.bounded_queue::<Dynamic>(args.number()?)?.erase(),
        "array" => tx.array(args.number()?, args.value())?.erase(),
        "counters" => tx.counters(args.number()?, args.number()?)?.erase(),
        "map" => tx.tmap::<Dynamic, Dynamic>()?.erase(),
        "mvar" => tx.mvar(args.if_given())?.erase(),
        "chan" => tx.chan::<Dynamic>()?.erase(),
        "broadcast_chan" => tx.broadcast_chan::<Dynamic>()?.erase(),
        "sem" => tx.sem(args.number()?)?.erase(),
        _ => return unknown(kind),
    })
}

/// The operations that finish when they are first polled, so a client need not await them.
pub const NEVER_WAIT: [&str; 5] =
    ["var.write", "counter.add", "bag.put", "mvar.write", "sem.signal"];

/// Acts on a variable.
pub async fn apply(tx: &Tx, target: &AnyHandle, verb: &str, args: Arguments) -> Attempt<Dynamic> {
    match target.kind() {
        Kind::Var => var(tx, target.cast()?, verb, args).await,
        Kind::Counter => counter(tx, target.cast()?, verb, args).await,
        Kind::Bag => bag(tx, target.cast()?, verb, args).await,
        Kind::Queue => queue(tx, target.cast()?, verb, args).await,
        Kind::MVar => mvar(tx, target.cast()?, verb, args).await,
        Kind::Sem => sem(tx, target.cast()?, verb, args).await,
        // These futures are large, and would make every task so.
        Kind::Map => Box::pin(map(tx, target.cast()?, verb, args)).await,
        Kind::Chan => Box::pin(chan(tx, target.cast()?, verb, args)).await,
        _ => unknown(verb),
    }
}

async fn var(tx: &Tx, var: TVar<Dynamic>, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "read" => var.read(tx).await,
        "write" => var.write(tx, args.value()).map(nil),
        _ => unknown(verb),
    }
}

async fn counter(tx: &Tx, it: TCounter, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "add" => it.add(tx, args.number()?).map(nil),
        "take" => it.take(tx, args.number()?).await.map(nil),
        "deduct" => it.deduct(tx, args.number()?).await.map(nil),
        "get" => it.get(tx).await.map(Into::into),
        _ => unknown(verb),
    }
}

async fn bag(tx: &Tx, bag: TBag<Dynamic>, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "put" => bag.put(tx, args.value()).map(nil),
        "take" => bag.take(tx).await,
        "len" => bag.len(tx).await.map(Into::into),
        _ => unknown(verb),
    }
}

async fn queue(tx: &Tx, it: TQueue<Dynamic>, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "push" => it.push(tx, args.value()).await.map(nil),
        "pop" => it.pop(tx).await,
        "peek" => it.peek(tx).await,
        "len" => it.len(tx).await.map(Into::into),
        _ => unknown(verb),
    }
}

async fn mvar(tx: &Tx, mvar: TMVar<Dynamic>, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "put" => mvar.put(tx, args.value()).await.map(nil),
        "write" => mvar.write(tx, args.value()).map(nil),
        "take" => mvar.take(tx).await,
        "read" => mvar.read(tx).await,
        "is_empty" => mvar.is_empty(tx).await.map(Into::into),
        _ => unknown(verb),
    }
}

async fn sem(tx: &Tx, sem: TSem, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "wait" => sem.wait(tx, args.number()?).await.map(nil),
        "signal" => sem.signal(tx, args.number()?).map(nil),
        "available" => sem.available(tx).await.map(Into::into),
        _ => unknown(verb),
    }
}

async fn chan(tx: &Tx, chan: TChan<Dynamic>, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "write" => chan.write(tx, args.value()).await.map(nil),
        "read" => chan.read(tx).await,
        "peek" => chan.peek(tx).await,
        "is_empty" => chan.is_empty(tx).await.map(Into::into),
        "dup" => Ok(chan.dup(tx).await?.erase().to_dynamic()),
        "fork" => Ok(chan.fork(tx).await?.erase().to_dynamic()),
        _ => unknown(verb),
    }
}

/// A value that may be absent comes back as a list of one or none, since it may itself be nil.
async fn map(
    tx: &Tx,
    map: TMap<Dynamic, Dynamic>,
    verb: &str,
    mut args: Arguments,
) -> Attempt<Dynamic> {
    Ok(match verb {
        "get" => map.get(tx, args.value()).await?.into_iter().collect(),
        "wait_for" => map.wait_for(tx, args.value()).await?,
        "insert" => map.insert(tx, args.value(), args.value()).await?.into_iter().collect(),
        "remove" => map.remove(tx, args.value()).await?.into_iter().collect(),
        "len" => map.len(tx).await?.into(),
        "entries" => pairs(map.entries(tx).await?),
        "page" => {
            let from: Option<_> = from_value(args.value())
                .map_err(|_| Error::Invalid("that is not a cursor that `page` returned".into()))?;
            let (entries, next) = map.page(tx, from.unwrap_or_default()).await?;
            Dynamic::Array(vec![pairs(entries), to_value(next)?])
        }
        _ => return unknown(verb),
    })
}

/// Acts on a name.
pub async fn name(tx: &Tx, verb: &str, name: &str, target: Option<AnyHandle>) -> Attempt<Dynamic> {
    let dynamic = |handle: AnyHandle| handle.to_dynamic();
    Ok(match (verb, target) {
        ("register", Some(target)) => tx.register(name, &target).await.map(nil)?,
        ("replace", Some(target)) => tx.replace(name, &target).await?.map_or(Dynamic::Nil, dynamic),
        ("unregister", _) => dynamic(tx.unregister(name).await?),
        ("lookup", _) => dynamic(tx.lookup(name).await?),
        ("wait_for", _) => dynamic(tx.wait_for(name).await?),
        ("names", _) => {
            let names = tx.names(name).await?.into_iter();
            Dynamic::Map(names.map(|(name, handle)| (name.into(), dynamic(handle))).collect())
        }
        _ => return unknown(verb),
    })
}

/// Reads any mix of variables and counters in one round.
pub async fn read_many(tx: &Tx, cells: &[AnyHandle]) -> Attempt<Dynamic> {
    if cells.iter().any(|cell| cell.kind() == Kind::Counter) {
        // This future is twice as large, and would make every read so.
        return Box::pin(read_mixed(tx, cells)).await;
    }
    let vars: Vec<TVar<Dynamic>> = cast_all(cells.iter())?;
    Ok(tx.read_many(&vars).await?.into())
}

async fn read_mixed(tx: &Tx, cells: &[AnyHandle]) -> Attempt<Dynamic> {
    let is_counter = |cell: &&AnyHandle| cell.kind() == Kind::Counter;
    let counters: Vec<TCounter> = cast_all(cells.iter().filter(is_counter))?;
    let vars: Vec<TVar<Dynamic>> = cast_all(cells.iter().filter(|cell| !is_counter(cell)))?;
    // If one read fails, the other still finishes, so the body may carry on without them.
    let (counts, values) = join(tx.read_many(&counters), tx.read_many(&vars)).await;
    let (mut counts, mut values) = (counts?.into_iter().map(Dynamic::from), values?.into_iter());
    let next = |cell| if is_counter(&cell) { counts.next() } else { values.next() };
    Ok(cells.iter().filter_map(next).collect())
}

/// The hosts that variables can be made on.
pub async fn hosts(tessel: &Tessel) -> Result<Dynamic, Error> {
    Ok(tessel.hosts().await?.iter().map(|host| Dynamic::from(host.0)).collect())
}

/// Whether a commit that was left in doubt was applied. A forgotten outcome is an error, since a
/// third value would pass for false.
pub async fn resolve(tessel: &Tessel, id: &DoubtId) -> Result<bool, Fault> {
    match tessel.resolve(id).await? {
        Outcome::Committed => Ok(true),
        Outcome::NotApplied => Ok(false),
        Outcome::Forgotten => {
            let message = format!("the cluster no longer knows whether {id} committed");
            Err(Fault::new(ErrorKind::Forgotten, message))
        }
    }
}

/// A reference as text, which keeps its variable for `life`.
pub async fn export(tessel: &Tessel, handle: &AnyHandle, life: Duration) -> Result<String, Error> {
    if life.is_zero() {
        return Err(Error::Invalid("an export must last for some time".into()));
    }
    tessel.export(handle, life).await
}

/// An array's length, or a bounded queue's capacity.
pub fn size(handle: &AnyHandle) -> Result<Option<u64>, Error> {
    Ok(match handle.kind() {
        Kind::Queue => handle.cast::<TQueue<Dynamic>>()?.capacity(),
        Kind::CounterArray => Some(handle.cast::<TArray<TCounter>>()?.len()),
        Kind::VarArray => Some(handle.cast::<TArray<TVar<Dynamic>>>()?.len()),
        _ => None,
    })
}

/// A handle on one element of an array.
pub fn element(array: &AnyHandle, index: u64) -> Result<AnyHandle, Error> {
    Ok(match array.kind() {
        Kind::CounterArray => array.cast::<TArray<TCounter>>()?.at(index)?.erase(),
        _ => array.cast::<TArray<TVar<Dynamic>>>()?.at(index)?.erase(),
    })
}

fn cast_all<'a, H: Handle>(handles: impl Iterator<Item = &'a AnyHandle>) -> Result<Vec<H>, Error> {
    handles.map(AnyHandle::cast).collect()
}

fn pairs(entries: Vec<(Dynamic, Dynamic)>) -> Dynamic {
    entries.into_iter().map(|(key, value)| Dynamic::Array(vec![key, value])).collect()
}

fn nil((): ()) -> Dynamic {
    Dynamic::Nil
}

fn unknown<T>(verb: &str) -> Attempt<T> {
    Err(Error::Invalid(format!("there is no operation `{verb}` for this kind of variable")).into())
}
