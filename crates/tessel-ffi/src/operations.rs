//! Every operation on every kind of variable, by name and on dynamic values.
//!
//! The names are those of the library's methods. A new kind of variable needs a line in [`create`],
//! a line in [`apply`] and a function for its verbs. Nothing else in this crate changes.

use std::time::{Duration, SystemTime};

use futures_util::future::join;
use rmpv::ext::{from_value, to_value};
use tessel::{
    AnyHandle, AnyMap, Attempt, DoubtId, Dynamic, Error, Handle, Kind, Outcome, TArray, TBag,
    TBoundedBag, TChan, TCopied, TCounter, TMVar, TMap, TOrderedMap, TQueue, TRecordMap, TSem,
    TSpreadArray, TSpreadMap, TTimer, TVar, TWorkQueue, Tessel, Tx, binding,
};

use crate::bulk::found;
use crate::jobs::{lease, work_queue};
use crate::later::{self, Results};
use crate::{Arguments, ErrorKind, Fault, keys, ordered};

/// Makes a variable.
pub fn create(tx: &Tx, kind: &str, mut args: Arguments) -> Attempt<AnyHandle> {
    args.share_holds_with(tx);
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
        "bounded_bag" => tx.bounded_bag::<Dynamic>(args.number()?)?.erase(),
        "timer" => tx.timer()?.erase(),
        "work_queue" => tx.work_queue::<Dynamic>(args.number()?)?.erase(),
        "spread_map" => tx.spread_map::<Dynamic, Dynamic>(&hosts_or_all(tx, &mut args)?)?.erase(),
        "spread_array" => {
            tx.spread_array(&hosts_or_all(tx, &mut args)?, args.number()?, args.value())?.erase()
        }
        "spread_counters" => tx
            .spread_counters(&hosts_or_all(tx, &mut args)?, args.number()?, args.number()?)?
            .erase(),
        "copied" => tx.copied(&args.hosts()?, args.value())?.erase(),
        "record_map" => new_record_map(tx, &[tx.home()], args)?,
        "spread_record_map" => new_record_map(tx, &hosts_or_all(tx, &mut args)?, args)?,
        "ordered_map" => ordered::create(tx, &[tx.home()], args)?,
        "spread_ordered_map" => ordered::create(tx, &hosts_or_all(tx, &mut args)?, args)?,
        _ => return unknown(kind),
    })
}

/// The hosts that the next argument lists, or the cluster's choice if it is nil.
fn hosts_or_all(tx: &Tx, args: &mut Arguments) -> Attempt<std::sync::Arc<[tessel::HostId]>> {
    args.optional(Arguments::hosts)?.map_or_else(|| tx.spread_hosts(), |hosts| Ok(hosts.into()))
}

fn new_record_map(tx: &Tx, hosts: &[tessel::HostId], mut args: Arguments) -> Attempt<AnyHandle> {
    let counters = args.list()?.rest(Arguments::text)?;
    let counters = Vec::from_iter(counters.iter().map(String::as_str));
    ordered::check_fields(&counters, args)?;
    Ok(tx.spread_record_map::<Dynamic, Dynamic>(hosts, &counters)?.erase())
}

/// The operations that finish when they are first polled, so a client need not await them.
pub const NEVER_WAIT: [&str; 12] = [
    "var.reread",
    "var.write",
    "counter.add",
    "bag.put",
    "mvar.write",
    "sem.signal",
    "timer.arm",
    "work-queue.put",
    "bag.put_later",
    "bounded-bag.put_later",
    "queue.put_later",
    "work-queue.put_later",
];

/// The word that the requests on this kind start with. Kinds that have the same verbs share one.
pub fn prefix(kind: Kind) -> &'static str {
    match kind {
        Kind::SpreadMap | Kind::RecordMap | Kind::OrderedMap => Kind::Map.word(),
        Kind::SpreadVarArray | Kind::SpreadCounterArray => "spread-array",
        other => other.word(),
    }
}

/// Acts on a variable.
pub async fn apply(
    tx: &Tx,
    target: &AnyHandle,
    verb: &str,
    mut args: Arguments,
) -> Attempt<Dynamic> {
    args.share_holds_with(tx);
    if matches!(verb, "write_result" | "push_result" | "put_result") {
        return Box::pin(later::store(tx, target, args.number()?)).await;
    }
    if prefix(target.kind()) == Kind::Map.word() {
        if verb == "check_listed" {
            return Box::pin(keys::check_listed(tx, target, args)).await.map(nil);
        }
        if let both @ [_, ..] = &args.peek_mut().map_or_else(Vec::new, keys::take_rounded)[..] {
            Box::pin(keys::refuse_rounded(tx, target, both)).await?;
        }
    }
    match target.kind() {
        _ if verb == "scan" => Box::pin(crate::scan::scan(tx, target, args)).await,
        Kind::Var => var(tx, target.cast()?, verb, args).await,
        Kind::Counter => counter(tx, target.cast()?, verb, args).await,
        Kind::Bag => bag(tx, target.cast()?, verb, args).await,
        Kind::Queue => queue(tx, target.cast()?, verb, args).await,
        Kind::MVar => mvar(tx, target.cast()?, verb, args).await,
        Kind::Sem => sem(tx, target.cast()?, verb, args).await,
        // Box these futures. They are large, and would otherwise make every task as large.
        Kind::Map => Box::pin(map(tx, target.cast()?, verb, args)).await,
        Kind::SpreadMap => Box::pin(spread_map(tx, target.cast()?, verb, args)).await,
        Kind::SpreadVarArray | Kind::SpreadCounterArray => {
            Box::pin(spread_array(tx, target, verb, args)).await
        }
        Kind::Copied => Box::pin(copied(tx, target.cast()?, verb, args)).await,
        Kind::RecordMap => Box::pin(record_map(tx, target.cast()?, verb, args)).await,
        Kind::OrderedMap if ordered::VERBS.contains(&verb) => {
            Box::pin(ordered::read(tx, target.cast()?, verb, args)).await
        }
        Kind::OrderedMap => Box::pin(ordered_map(tx, target.cast()?, verb, args)).await,
        Kind::BoundedBag => Box::pin(bounded_bag(tx, target.cast()?, verb, args)).await,
        Kind::Timer => Box::pin(timer(tx, target.cast()?, verb, args)).await,
        Kind::WorkQueue => Box::pin(work_queue(tx, target.cast()?, verb, args)).await,
        Kind::Lease => Box::pin(lease(tx, target.cast()?, verb, args)).await,
        Kind::Chan => Box::pin(chan(tx, target.cast()?, verb, args)).await,
        _ => unknown(verb),
    }
}

/// Whether an operation returns what it removes or replaces.
pub fn takes(kind: Kind, verb: &str) -> bool {
    match kind {
        Kind::Bag | Kind::BoundedBag | Kind::MVar => verb == "take",
        Kind::Chan => verb == "read",
        _ => matches!(verb, "pop" | "insert" | "insert_many" | "remove"),
    }
}

/// As [`apply`]. An operation that [`takes`] can then be [undone](binding::give_back) by its `token`.
pub async fn apply_under(
    tx: &Tx,
    token: u64,
    target: &AnyHandle,
    verb: &str,
    args: Arguments,
) -> Attempt<Dynamic> {
    match takes(target.kind(), verb) {
        true => Box::pin(binding::take(tx, token, apply(tx, target, verb, args))).await,
        false => apply(tx, target, verb, args).await,
    }
}

async fn var(tx: &Tx, var: TVar<Dynamic>, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "read" => var.read(tx).await,
        "add_later" => Box::pin(later::add(tx, &var, args)).await,
        "reread" => binding::reread(tx, &var.erase()),
        "write" => var.write(tx, args.value()).map(nil),
        _ => unknown(verb),
    }
}

async fn copied(
    tx: &Tx,
    it: TCopied<Dynamic>,
    verb: &str,
    mut args: Arguments,
) -> Attempt<Dynamic> {
    match verb {
        "read" => it.read(tx).await,
        "write" => it.write(tx, args.value()).await.map(nil),
        "replace" => {
            let old = it.read(tx).await?;
            it.write(tx, args.value()).await.map(|()| old)
        }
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
        "put_later" => bag.put_later(tx, args.value(), args.due()?).map(handle),
        "take" => bag.take(tx).await,
        "len" => bag.len(tx).await.map(Into::into),
        _ => unknown(verb),
    }
}

async fn bounded_bag(
    tx: &Tx,
    bag: TBoundedBag<Dynamic>,
    verb: &str,
    mut args: Arguments,
) -> Attempt<Dynamic> {
    match verb {
        "put" => bag.put(tx, args.value()).await.map(nil),
        "put_later" => bag.put_later(tx, args.value(), args.due()?).map(handle),
        "take" => bag.take(tx).await,
        "len" => bag.len(tx).await.map(Into::into),
        _ => unknown(verb),
    }
}

async fn timer(tx: &Tx, timer: TTimer, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "arm" => {
            let (target, item, due) = (args.handle()?, args.value(), args.due()?);
            let armed = match target.kind() {
                Kind::Queue => timer.arm(tx, &target.cast::<TQueue<Dynamic>>()?, item, due),
                Kind::BoundedBag => {
                    timer.arm(tx, &target.cast::<TBoundedBag<Dynamic>>()?, item, due)
                }
                _ => timer.arm(tx, &target.cast::<TBag<Dynamic>>()?, item, due),
            };
            armed.map(nil)
        }
        "cancel" => timer.cancel(tx).await.map(Into::into),
        "reschedule" => timer.reschedule(tx, args.due()?).await.map(Into::into),
        "due" => timer.due(tx).await.map(time),
        _ => unknown(verb),
    }
}

async fn queue(tx: &Tx, it: TQueue<Dynamic>, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    match verb {
        "push" => it.push(tx, args.value()).await.map(nil),
        "put_later" => it.put_later(tx, args.value(), args.due()?).map(handle),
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
        "dup" => chan.dup(tx).await.map(handle),
        "fork" => chan.fork(tx).await.map(handle),
        _ => unknown(verb),
    }
}

/// Defines the verbs of a kind of map. A value that may be absent comes back as a list of one or
/// none, since it may itself be nil.
macro_rules! map_verbs {
    ($name:ident, $kind:ident $(, $expire:ident)?) => {
        async fn $name(
            tx: &Tx,
            map: $kind<Dynamic, Dynamic>,
            verb: &str,
            mut args: Arguments,
        ) -> Attempt<Dynamic> {
            Ok(match verb {
                "get" => map.get(tx, args.value()).await?.into_iter().collect(),
                "wait_for" => map.wait_for(tx, args.value()).await?,
                "insert" => map.insert(tx, args.value(), args.value()).await?.into_iter().collect(),
                "remove" => map.remove(tx, args.value()).await?.into_iter().collect(),
                "get_many" => found(map.get_many(tx, &args.values()?).await?),
                "insert_many" => found(map.replace_many(tx, &args.entries()?).await?),
                $(
                    "expire" => map.$expire(tx, args.value(), args.due()?).await?.into(),
                    "expires" => time(map.expires(tx, args.value()).await?),
                )?
                _ if verb.starts_with("expire") => {
                    let why = "the entries of an ordered map cannot expire; use a map or a record map";
                    return Err(Error::Invalid(why.into()).into());
                }
                "len" => map.len(tx).await?.into(),
                "entries" => pairs(map.entries(tx).await?),
                "page" => {
                    let from: Option<_> = from_value(args.value()).map_err(|_| {
                        Error::Invalid("that is not a cursor that `page` returned".into())
                    })?;
                    let (entries, next) = map.page(tx, from.unwrap_or_default()).await?;
                    Dynamic::Array(vec![pairs(entries), to_value(next)?])
                }
                _ => return unknown(verb),
            })
        }
    };
}

map_verbs!(map, TMap, expire);
map_verbs!(spread_map, TSpreadMap, expire);
map_verbs!(whole_records, TRecordMap, expire);
map_verbs!(whole_ordered, TOrderedMap);

/// Defines the verbs of a kind of map that may have counter fields.
macro_rules! field_verbs {
    ($name:ident, $kind:ident, $whole:ident) => {
        async fn $name(
            tx: &Tx,
            map: $kind<Dynamic, Dynamic>,
            verb: &str,
            mut args: Arguments,
        ) -> Attempt<Dynamic> {
            match verb {
                "add" => {
                    let (key, field, amount) = (args.value(), args.text()?, args.number()?);
                    let most = args.optional(Arguments::number)?.unwrap_or(i64::MAX);
                    map.add_within(tx, key, &field, amount, most).await.map(nil)
                }
                "take" => map.take(tx, args.value(), &args.text()?, args.number()?).await.map(nil),
                "deduct" => {
                    map.deduct(tx, args.value(), &args.text()?, args.number()?).await.map(nil)
                }
                "check_field" => {
                    let (key, field) = (args.value(), args.text()?);
                    let least = args.optional(Arguments::number)?.unwrap_or(i64::MIN);
                    let most = args.optional(Arguments::number)?.unwrap_or(i64::MAX);
                    map.check_field(tx, key, &field, least..=most).await.map(nil)
                }
                "field" => map.field(tx, args.value(), &args.text()?).await,
                "field_many" => {
                    map.field_many(tx, &args.values()?, &args.text()?).await.map(Dynamic::Array)
                }
                _ => $whole(tx, map, verb, args).await,
            }
        }
    };
}

field_verbs!(record_map, TRecordMap, whole_records);
field_verbs!(ordered_map, TOrderedMap, whole_ordered);

async fn spread_array(
    tx: &Tx,
    array: &AnyHandle,
    verb: &str,
    mut args: Arguments,
) -> Attempt<Dynamic> {
    let element = match (verb, array.cast::<TSpreadArray<TCounter>>()) {
        ("at", Ok(counters)) => counters.at(tx, args.number()?).await?.erase(),
        ("at", Err(_)) => {
            let vars: TSpreadArray<TVar<Dynamic>> = array.cast()?;
            vars.at(tx, args.number()?).await?.erase()
        }
        _ => return unknown(verb),
    };
    crate::holds::keep_array_for(tx, &element, array);
    Ok(element.to_dynamic())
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
        // Box this future. It is twice as large as the others, and would otherwise make every read
        // as large.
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

/// Whether a commit that was left in doubt was applied. A forgotten outcome is an error, because a
/// third value could be mistaken for false.
pub async fn resolve(tessel: &Tessel, id: &DoubtId) -> Result<bool, Fault> {
    was_applied(tessel.resolve(id).await?, id)
}

/// As [`resolve`], but gives the commit's results if it was applied. Their numbers are zero.
pub async fn resolve_with_results(tessel: &Tessel, id: &DoubtId) -> Result<Option<Results>, Fault> {
    let (outcome, results) = tessel.resolve_with_results(id).await?;
    Ok(was_applied(outcome, id)?.then(|| Results(results.into_iter().map(|it| (0, it)).collect())))
}

fn was_applied(outcome: Outcome, id: &DoubtId) -> Result<bool, Fault> {
    match outcome {
        Outcome::Committed => Ok(true),
        Outcome::NotApplied => Ok(false),
        Outcome::Forgotten => {
            let message = format!("the cluster no longer knows whether {id:?} committed");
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

/// An array's length, a bounded bag's or queue's capacity, or a work queue's number of tries.
pub fn size(handle: &AnyHandle) -> Result<Option<u64>, Error> {
    Ok(match handle.kind() {
        Kind::Queue => handle.cast::<TQueue<Dynamic>>()?.capacity(),
        Kind::CounterArray => Some(handle.cast::<TArray<TCounter>>()?.len()),
        Kind::VarArray => Some(handle.cast::<TArray<TVar<Dynamic>>>()?.len()),
        Kind::SpreadCounterArray => Some(handle.cast::<TSpreadArray<TCounter>>()?.len()),
        Kind::SpreadVarArray => Some(handle.cast::<TSpreadArray<TVar<Dynamic>>>()?.len()),
        Kind::BoundedBag => Some(handle.cast::<TBoundedBag<Dynamic>>()?.capacity()),
        Kind::WorkQueue => Some(handle.cast::<TWorkQueue<Dynamic>>()?.max_tries().into()),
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

/// A handle on the dead letters of a work queue.
pub fn dead_letters(queue: &AnyHandle) -> Result<AnyHandle, Error> {
    Ok(queue.cast::<TWorkQueue<Dynamic>>()?.dead_letters::<Dynamic>().erase())
}

fn cast_all<'a, H: Handle>(handles: impl Iterator<Item = &'a AnyHandle>) -> Result<Vec<H>, Error> {
    handles.map(AnyHandle::cast).collect()
}

fn pairs(entries: Vec<(Dynamic, Dynamic)>) -> Dynamic {
    entries.into_iter().map(|(key, value)| Dynamic::Array(vec![key, value])).collect()
}

pub(crate) fn handle(typed: impl Handle) -> Dynamic {
    typed.any().to_dynamic()
}

/// A time that may be absent is a list of one or none, in seconds since 1970.
pub(crate) fn time(time: Option<SystemTime>) -> Dynamic {
    let since_1970 = |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH);
    time.map(|time| since_1970(time).unwrap_or_default().as_secs_f64()).into_iter().collect()
}

pub(crate) fn nil((): ()) -> Dynamic {
    Dynamic::Nil
}

pub(crate) fn unknown<T>(verb: &str) -> Attempt<T> {
    Err(Error::Invalid(format!("there is no operation `{verb}` for this kind of variable")).into())
}
