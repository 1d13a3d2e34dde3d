//! Runs the conformance suite's expressions on the Rust library. `../README.md` defines them.
//!
//! It borrows only the table of operations and the names of errors from `tessel-ffi`.

#![allow(clippy::unit_arg, reason = "`nil(statement)` keeps each expression to one line")]

mod relist;

use std::cell::RefCell;
use std::collections::HashMap;
use std::time::Duration;

use futures_util::future::try_join_all;
use serde_json::{Value as Json, json};
use tessel::binding::Mark;
use tessel::{
    Abort, AnyHandle, AnyResult, Attempt, Delay, Dynamic, Error, Failure, HostId, Kind, Later,
    TBag, TCounter, TMVar, TMap, TVar, Tessel, Tx, binding,
};
use tessel_ffi::{Arguments, Fault, later, operations, reply};
use tokio::sync::mpsc;
use tokio::task::{LocalSet, spawn_local};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const NIL: Dynamic = Dynamic::Nil;

/// The record that `older` reads.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Stock {
    count: i64,
    parts: Vec<Stock>,
}

/// The record that `take_parcel` reads. `P` is its place for unknown fields, or has no field.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Parcel<P> {
    count: i64,
    weight: f32,
    tags: Vec<String>,
    seal: tessel::Bytes,
    parts: Vec<Self>,
    #[serde(flatten)]
    unknown: P,
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct NoPlace {}

#[derive(Clone)]
enum Taken {
    Narrow(Parcel<NoPlace>),
    Roomy(Parcel<std::collections::BTreeMap<String, Dynamic>>),
}

/// An error that a body raises itself.
#[derive(Debug, thiserror::Error)]
#[error("the body failed")]
struct Thrown;

#[derive(Default)]
struct Driver {
    tessel: Option<Tessel>,
    /// Each value, with holds on the handles in it.
    variables: HashMap<String, (Dynamic, Vec<AnyHandle>)>,
    stock: Stock,
    parcel: Option<Taken>,
    delays: Vec<Delay>,
    feeds: HashMap<String, tessel::feed::Feed>,
    /// A result is known by its number, as it is to a client of the ABI.
    results: HashMap<u64, Later<Dynamic>>,
    stock_result: Option<Later<Stock>>,
    notes: Vec<Dynamic>,
    kept_tx: Option<Tx>,
    commands: HashMap<u64, CancellationToken>,
}

thread_local! {
    static DRIVER: RefCell<Driver> = RefCell::default();
}

fn driver<T>(act: impl FnOnce(&mut Driver) -> T) -> T {
    DRIVER.with_borrow_mut(act)
}

fn tessel() -> Tessel {
    driver(|it| it.tessel.clone()).expect("the harness connects first")
}

async fn load(map: AnyHandle, count: usize, keys: usize, values: &[Dynamic]) -> Attempt<u64> {
    use tessel::{Kind, TMap, TOrderedMap, TRecordMap, TSpreadMap};
    let entries = (0..count).map(|i| (i % keys, values[i * values.len() / count].clone()));
    let (tessel, note) = (tessel(), |loaded: u64| driver(|it| it.notes.push(loaded.into())));
    Ok(match map.kind() {
        Kind::SpreadMap => tessel.load(&map.cast::<TSpreadMap<_, _>>()?, entries, note).await,
        Kind::RecordMap => tessel.load(&map.cast::<TRecordMap<_, _>>()?, entries, note).await,
        Kind::OrderedMap => tessel.load(&map.cast::<TOrderedMap<_, _>>()?, entries, note).await,
        _ => tessel.load(&map.cast::<TMap<_, _>>()?, entries, note).await,
    }?)
}

async fn feed(tx: Option<&Tx>, verb: &str, mut args: Arguments) -> Attempt<Dynamic> {
    let slot = args.text()?;
    let feed =
        || driver(|it| it.feeds.get(&slot).cloned()).ok_or(Error::Misuse("it is closed".into()));
    Ok(match verb {
        "open" => {
            let name = args.optional(Arguments::text)?;
            let of = args.value().as_array().unwrap().iter().flat_map(binding::unheld).collect();
            let feed = tessel()
                .feed_with(tessel::feed::Options { name, of, ..Default::default() })
                .await?;
            nil(driver(|it| it.feeds.insert(slot, feed)))
        }
        "read" => {
            let (count, mut all) = (args.number()?, Vec::<Dynamic>::new());
            let plain = |it: tessel::feed::Change| {
                let field = it.field.map_or(NIL, Dynamic::from);
                Dynamic::Array(vec![it.op.word().into(), it.key, field, it.value, it.old])
            };
            while all.len() < count {
                let next = feed()?.next().await?.into_iter();
                all.extend(next.map(|it| it.changes.into_iter().map(plain).collect::<Dynamic>()));
            }
            all.into()
        }
        "position" => feed()?.position().to_string().into(),
        "save" => nil(feed()?.save(args.text()?.parse()?).await?),
        "save_in" => nil(feed()?.save_in(tx.unwrap(), args.text()?.parse()?).await?),
        "seek" => nil(feed()?.seek(args.text()?.parse()?).await?),
        "close" => nil(driver(|it| it.feeds.remove(&slot)).unwrap().close().await?),
        _ => nil(tessel().drop_feed(&slot).await?),
    })
}

/// Where an expression is evaluated.
#[derive(Clone, Copy)]
struct Place<'a> {
    tx: Option<&'a Tx>,
    cancel: &'a CancellationToken,
    /// The handles that the command has created. A `Dynamic` keeps nothing, so without these a `let` of
    /// one would wait for its host, and block the thread that runs all the other commands.
    created: &'a RefCell<Vec<AnyHandle>>,
}

impl<'a> Place<'a> {
    fn tx(self) -> &'a Tx {
        self.tx.expect("this expression belongs in a transaction")
    }

    fn keep(self, number: Dynamic) -> Attempt<Dynamic> {
        let key = number.as_u64().unwrap();
        let result = binding::numbered_result(self.tx(), key)?;
        driver(|it| it.results.insert(key, result));
        Ok(number)
    }

    async fn eval_in(self, tx: &Tx, expression: &Json) -> Attempt<Dynamic> {
        Place { tx: Some(tx), ..self }.eval(expression).await
    }

    async fn eval(self, expression: &Json) -> Attempt<Dynamic> {
        match expression {
            Json::Array(call) => Box::pin(self.form(call[0].as_str().unwrap(), &call[1..])).await,
            literal => Ok(serde_json::from_value(literal.clone())?),
        }
    }

    /// The expressions that decide when their arguments are evaluated.
    async fn form(self, name: &str, args: &[Json]) -> Attempt<Dynamic> {
        match name {
            "atomically" => self.atomically(&args[0], args.get(1).and_then(Json::as_f64)).await,
            "snapshot" => {
                let seconds = args.get(1).and_then(Json::as_f64);
                let lifetime = seconds.map_or(tessel::SNAPSHOT_LIFETIME, Duration::from_secs_f64);
                Ok(tessel()
                    .snapshot_for(lifetime, async |s| self.eval_in(s, &args[0]).await)
                    .await?)
            }
            "other_code" => {
                Ok(tessel().atomically(async |tx| self.eval_in(tx, &args[0]).await).await?)
            }
            "named" => {
                let named = tessel().named(args[0].as_str().expect("a name is text"));
                Ok(named.atomically(async |tx| self.eval_in(tx, &args[1]).await).await?)
            }
            "or_else" => self.or_else(self.tx(), args).await,
            "catch" => {
                let body = async |tx: &Tx| self.eval_in(tx, &args[0]).await;
                match self.tx().catch(body).await? {
                    Ok(value) => Ok(value),
                    Err(Thrown) => self.eval(&args[1]).await,
                }
            }
            "try" => Ok(self.eval(&args[0]).await.unwrap_or_else(|it| describe(it).0.into())),
            "together" => Ok(try_join_all(args.iter().map(|arg| self.eval(arg))).await?.into()),
            "unawaited" => {
                let counter: TCounter =
                    binding::unheld(&self.eval(&args[0][1]).await?).unwrap().cast()?;
                match args[0][0].as_str() {
                    Some("counter.take") => drop(counter.take(self.tx(), 1)),
                    _ => drop(counter.deduct(self.tx(), 1)),
                }
                Ok(NIL)
            }
            "repeat" => {
                for i in 0..args[0].as_u64().unwrap() {
                    driver(|it| it.variables.insert("i".into(), (i.into(), Vec::new())));
                    self.eval(&args[1]).await?;
                }
                Ok(NIL)
            }
            "on" => {
                let host = HostId(self.eval(&args[0]).await?.as_u64().unwrap() as u32);
                self.eval_in(&self.tx().on(host), &args[1]).await
            }
            "with_kept_tx" => {
                self.eval_in(&driver(|it| it.kept_tx.take()).unwrap(), &args[0]).await
            }
            _ => {
                let mut values = Vec::new();
                for arg in args {
                    values.push(self.eval(arg).await?);
                }
                self.function(name, values).await
            }
        }
    }

    async fn atomically(self, body: &Json, timeout: Option<f64>) -> Attempt<Dynamic> {
        let (tessel, body) = (tessel(), async |tx: &Tx| self.eval_in(tx, body).await);
        Ok(match timeout.map(Duration::from_secs_f64) {
            Some(timeout) => tessel.atomically_within(timeout, body).await?,
            None => tessel.atomically_until(self.cancel.cancelled(), body).await?,
        })
    }

    async fn or_else(self, tx: &Tx, branches: &[Json]) -> Attempt<Dynamic> {
        let first = async |tx: &Tx| self.eval_in(tx, &branches[0]).await;
        match &branches[1..] {
            [] => first(tx).await,
            rest => tx.or_else(first, async |tx| Box::pin(self.or_else(tx, rest)).await).await,
        }
    }

    async fn function(self, name: &str, values: Vec<Dynamic>) -> Attempt<Dynamic> {
        let mut args = Arguments::from(values.clone());
        Ok(match name {
            "do" => values.last().cloned().unwrap_or(NIL),
            "list" | "schema" | "only" => values.into(),
            "map" => {
                Dynamic::Map(values.chunks(2).map(|it| (it[0].clone(), it[1].clone())).collect())
            }
            "int" => serde_json::from_str(&args.text()?)?,
            "bytes" => hex::decode(args.text()?)?.into(),
            "float" => args.text()?.parse::<f64>()?.into(),
            // This driver's values have no types, so it marks them as a client of the ABI does.
            "set" => marked(Mark::Set, values),
            "instant" => marked(Mark::Time, values),
            "decimal" => marked(Mark::Decimal, values),
            "get" => driver(|it| it.variables[values[0].as_str().unwrap()].0.clone()),
            "let" => {
                let (name, held) = (args.text()?, holds_in(&values[1]));
                driver(|it| it.variables.insert(name, (values[1].clone(), held)));
                values[1].clone()
            }
            "forget" | "release" => nil(driver(|it| it.variables.remove(&args.text().unwrap()))),
            "plus" => (args.number::<i64>()? + args.number::<i64>()?).into(),
            "equal" => (values[0] == values[1]).into(),
            "item" => args.value()[args.number::<usize>()?].clone(),
            "count" => values[0].as_array().unwrap().len().into(),
            "await_notes" => {
                while driver(|it| it.notes.len() as u64) < values[0].as_u64().unwrap() {
                    sleep(Duration::from_millis(5)).await;
                }
                NIL
            }
            "note" => nil(driver(|it| it.notes.push(args.value()))),
            "notes" => driver(|it| it.notes.clone()).into(),
            "reset" => {
                nil(driver(|it| (it.notes.clear(), it.variables.clear(), it.results.clear())))
            }
            "cancel" => nil(driver(|it| it.commands[&values[0].as_u64().unwrap()].cancel())),

            "use_identity" => nil(tessel::use_identity(args.text()?.as_ref())?),
            "connect" => {
                let tessel = Tessel::connect(args.rest(Arguments::text)?).await?;
                nil(driver(|it| it.tessel.replace(tessel)))
            }
            "close" => nil(driver(|it| it.tessel.take()).unwrap().close().await),
            "position" => self.tx().position().await?.to_string().into(),
            "hosts" => operations::hosts(&tessel()).await?,
            "new_host" => tessel().new_host().await?.0.into(),
            "resolve" => operations::resolve(&tessel(), &args.text()?.parse()?).await?.into(),
            "export" => tessel().export(&args.handle()?, args.seconds()?).await?.into(),
            "import" => tessel().import::<AnyHandle>(&args.text()?).await?.to_dynamic(),
            "host_of" => args.handle()?.host().0.into(),
            "at" => operations::element(&args.handle()?, args.number()?)?.to_dynamic(),
            "length" | "capacity" | "max_tries" => {
                operations::size(&args.handle()?)?.unwrap().into()
            }
            "delay" => {
                let delay = Delay::new(args.seconds()?);
                driver(|it| (it.delays.len().into(), it.delays.push(delay)).0)
            }
            "seconds" | "range" => args.value(),
            "after" => Dynamic::Array(vec!["after".into(), args.value()]),
            "at_time" => Dynamic::Array(vec!["at".into(), args.value()]),
            "dead_letters" => operations::dead_letters(&args.handle()?)?.to_dynamic(),

            "work-queue.claim" => {
                let claim = operations::apply(self.tx(), &args.handle()?, "claim", args).await?;
                let job = reply::decode_job(claim[2].as_slice().unwrap())?;
                Dynamic::Array(vec![claim[0].clone(), claim[1].clone(), job])
            }
            "claim_id" => {
                operations::apply(self.tx(), &args.handle()?, "claim", args).await?[3].clone()
            }
            "result_id" => {
                let result = driver(|it| it.results[&values[0].as_u64().unwrap()].untyped())?;
                result.job_id().unwrap().into()
            }
            "work-queue.submit" | "work-queue.job" | "work-queue.counts" | "work-queue.page" => {
                let (queue, verb) = (args.handle()?, name.trim_start_matches("work-queue."));
                let args = if verb == "submit" { with_delay(args) } else { args };
                plain_jobs(verb, operations::apply(self.tx(), &queue, verb, args).await?)
            }
            "only_claim" => {
                let queue: tessel::TWorkQueue<Dynamic> = args.handle()?.cast()?;
                let (duration, timeout) = (args.seconds()?, args.seconds()?);
                let body = async |tx: &Tx| queue.claim(tx, duration).await;
                let claim = tessel().atomically_within(timeout, body).await?;
                self.created.borrow_mut().push(claim.lease.erase());
                vec![claim.lease.erase().to_dynamic(), claim.tries.into(), claim.job.unwrap()]
                    .into()
            }
            "take_later" | "claim_later" => self.keep(later::take(self.tx(), name, args).await?)?,
            "add_later" => {
                self.keep(operations::apply(self.tx(), &args.handle()?, name, args).await?)?
            }
            "take_stock_later" => {
                let bag: TBag<Stock> = args.handle()?.cast()?;
                let stock = self.tx().take_later(&[&bag]).await?;
                let number = binding::number_result(&stock);
                driver(|it| it.stock_result = Some(stock));
                self.keep(number.into())?
            }
            "job_of" => args.value(),
            "result" | "untyped" => {
                plain(&driver(|it| it.results[&values[0].as_u64().unwrap()].untyped())?)?
            }
            "keep_result" => {
                let stock = driver(|it| it.stock_result.as_ref().unwrap().get())?;
                nil(driver(|it| it.stock = stock))
            }
            "resolved" => match tessel().resolve_with_results(&args.text()?.parse()?).await? {
                (tessel::Outcome::Committed, results) => {
                    results.iter().map(plain).collect::<Result<_, _>>()?
                }
                _ => NIL,
            },
            "fail" => Err(Thrown)?,
            "retry" => self.tx().retry()?,
            "check" => nil(self.tx().check(values[0].as_bool().unwrap())?),
            "attempt" => self.tx().attempt().into(),
            "reason" => format!("{:?}", self.tx().reason()).to_lowercase().into(),
            "keep_tx" => nil(driver(|it| it.kept_tx.replace(binding::share(self.tx())))),
            "after_commit" => {
                nil(self.tx().after_commit(move || driver(|it| it.notes.push(args.value()))))
            }
            "failing_action" => nil(self.tx().after_commit(|| panic!("the action failed"))),
            "increase" => {
                let (var, amount): (TVar<i64>, i64) = (args.handle()?.cast()?, args.number()?);
                nil(var.modify(self.tx(), |value| value + amount).await?)
            }
            "wrap" => {
                let var: TVar<Dynamic> = args.handle()?.cast()?;
                nil(var.modify(self.tx(), |value| Dynamic::Array(vec![value])).await?)
            }
            "drop_unknown_fields" => nil(self.tx().drop_unknown_fields()),
            "older" => {
                let mut stock = read_stock(self.tx(), args.handle()?).await?;
                stock.count += 1;
                nil(store_stock(self.tx(), args.handle()?, &stock).await?)
            }
            "take_parcel" => {
                let (from, tx) = (args.handle()?, self.tx());
                let taken = match values[1] == Dynamic::Boolean(true) {
                    true => Taken::Roomy(from.cast::<TBag<_>>()?.take(tx).await?),
                    false => Taken::Narrow(from.cast::<TBag<_>>()?.take(tx).await?),
                };
                nil(driver(|it| it.parcel = Some(taken)))
            }
            "put_parcel" => nil(match driver(|it| it.parcel.clone()).unwrap() {
                Taken::Narrow(it) => put_parcel(self.tx(), args.handle()?, it)?,
                Taken::Roomy(it) => put_parcel(self.tx(), args.handle()?, it)?,
            }),
            "keep_older" => {
                let stock = read_stock(self.tx(), args.handle()?).await?;
                nil(driver(|it| it.stock = stock))
            }
            "store_kept" => {
                let (to, mut stock) = (args.handle()?, driver(|it| it.stock.clone()));
                stock.count += args.number::<i64>()?;
                nil(store_stock(self.tx(), to, &stock).await?)
            }
            "wait_out" => {
                nil(driver(|it| it.delays[values[0].as_u64().unwrap() as usize]).wait(self.tx())?)
            }
            "read_vars" | "read_counters" => {
                operations::read_many(self.tx(), &args.rest(Arguments::handle)?).await?
            }
            "relist" => {
                let (map, keys, route) = (args.handle()?, args.text()?, args.text()?);
                Box::pin(relist::relist(self.tx(), map, &keys, &route)).await?
            }
            "scan" => {
                let (collection, mut items, mut position) = (args.handle()?, Vec::new(), NIL);
                loop {
                    let page =
                        operations::apply(self.tx(), &collection, "scan", vec![position].into())
                            .await?;
                    let Some(more) = page[0].as_array() else { break items.into() };
                    let [first, step] = [0, 1].map(|at| page[1][at].as_u64().unwrap());
                    items.extend(more.iter().cloned().zip(0..).map(|(item, nth)| {
                        use tessel::Kind::*;
                        match collection.kind() {
                            VarArray | CounterArray | SpreadVarArray | SpreadCounterArray => {
                                Dynamic::Array(vec![(first + nth * step).into(), item])
                            }
                            _ => item,
                        }
                    }));
                    position = page[1][2].clone();
                }
            }
            "get_many" => {
                let keys = vec![values[1..].to_vec().into()].into();
                let found = operations::apply(self.tx(), &args.handle()?, name, keys).await?;
                let mut all = vec![Dynamic::Array(Vec::new()); values.len() - 1];
                for it in found.as_array().unwrap() {
                    all[it[0].as_u64().unwrap() as usize] = vec![it[1].clone()].into();
                }
                all.into()
            }
            "insert_many" => {
                let pairs = values[1].as_array().unwrap();
                let lists = (0..2).map(|at| pairs.iter().map(|it| it[at].clone()).collect());
                let replaced =
                    operations::apply(self.tx(), &args.handle()?, name, lists.collect()).await?;
                (pairs.len() - replaced.as_array().unwrap().len()).into()
            }
            "load" => {
                nil(load(args.handle()?, args.number()?, args.number()?, &values[3..]).await?)
            }
            "alter" => {
                let limit = tessel_ffi::Limit::new(self.cancel, None);
                tessel_ffi::alter::alter(tessel(), args, limit).await?
            }
            "lookup_bag" => {
                self.tx().lookup::<TBag<Dynamic>>(&args.text()?).await?.erase().to_dynamic()
            }
            _ => match name.split_once('.').expect("there is no such expression") {
                ("feed", verb) => feed(self.tx, verb, args).await?,
                ("new", kind) => {
                    if kind.ends_with("ordered_map") {
                        let (schema, hosts) = values.split_last().unwrap();
                        let mut schema = schema.as_array().unwrap().clone();
                        schema.resize(4, NIL);
                        schema.insert(3, NIL); // The records have no type.
                        args = [hosts, &schema].concat().into();
                    }
                    let handle = operations::create(self.tx(), kind, args)?;
                    self.created.borrow_mut().push(handle.clone());
                    handle.to_dynamic()
                }
                ("name", verb) => {
                    let (name, target) = (args.text()?, args.optional(Arguments::handle)?);
                    operations::name(self.tx(), verb, &name, target).await?
                }
                ("ordered-map", verb) if values[0].is_array() => {
                    let mut options = values[1].as_map().unwrap().clone();
                    options.push(("only".into(), vec![values[0][1].clone()].into()));
                    args = vec![values[0][0].clone(), Dynamic::Map(options)].into();
                    operations::apply(self.tx(), &args.handle()?, verb, args).await?
                }
                (_, verb) => operations::apply(self.tx(), &args.handle()?, verb, args).await?,
            },
        })
    }
}

fn nil<T>(_: T) -> Dynamic {
    NIL
}

/// An item, or `[lease, tries, job]`.
fn plain(result: &AnyResult) -> Result<Dynamic, tessel::NoValue> {
    let item = result.get()?;
    Ok(match result.lease() {
        Some((lease, tries)) => vec![lease.erase().to_dynamic(), tries.into(), item].into(),
        None => item,
    })
}

fn holds_in(value: &Dynamic) -> Vec<AnyHandle> {
    match value {
        Dynamic::Array(items) => items.iter().flat_map(holds_in).collect(),
        Dynamic::Map(entries) => entries.iter().flat_map(|(_, value)| holds_in(value)).collect(),
        other => match AnyHandle::from_dynamic(other) {
            Err(Error::Invalid(_)) => Vec::new(),
            Err(Error::Misuse(_)) => vec![dead_letters_of_a_held_queue(other)],
            held => vec![held.expect("the handle can be held")],
        },
    }
}

/// With no connection, a handle cannot be made from a `Dynamic`. A Rust program has no need to, since
/// it gets dead letters from the handle on their queue.
fn dead_letters_of_a_held_queue(value: &Dynamic) -> AnyHandle {
    driver(|it| {
        let held = it.variables.values().flat_map(|(_, held)| held);
        let mut letters = held.filter_map(|queue| operations::dead_letters(queue).ok());
        letters.find(|it| it.to_dynamic() == *value).expect("the handle can be held")
    })
}

/// The kind of an error, and its message.
fn describe(abort: Abort) -> (String, String) {
    let Some(error) = binding::error_of(abort) else { return ("Retry".into(), String::new()) };
    let error = match error.downcast() {
        Ok(Failure::NotApplied(error)) | Err(error) => error,
        Ok(doubt) => Error::Aborted(doubt.into()),
    };
    let error = match error.downcast() {
        Ok(tessel::PartlyLoaded { cause, .. }) => {
            let (kind, message) = describe(cause.into());
            return (format!("PartlyLoaded by {kind}"), message);
        }
        Err(error) => error,
    };
    match error.downcast_ref() {
        Some(tessel::NoValue::Uncommitted) => return ("Misuse".into(), error.to_string()),
        Some(_) => return ("Undecodable".into(), error.to_string()),
        None => {}
    }
    let fault = match error.downcast() {
        Ok(Failure::NotApplied(error)) | Err(error @ Error::Aborted(_))
            if error.downcast_ref::<Thrown>().is_some() =>
        {
            return ("Thrown".into(), String::new());
        }
        Ok(failure) => Fault::from(failure),
        Err(error) => error.downcast().unwrap_or_else(Fault::from),
    };
    match fault.in_doubt()[..] {
        [] => (fault.kind.name(), fault.message),
        ref ids => (fault.kind.name(), ids.join(" ")),
    }
}

fn marked(mark: Mark, rest: Vec<Dynamic>) -> Dynamic {
    [mark.to_dynamic()].into_iter().chain(rest).collect()
}

async fn read_stock(tx: &Tx, from: AnyHandle) -> Attempt<Stock> {
    match from.kind() {
        Kind::Var => from.cast::<TVar<_>>()?.read(tx).await,
        Kind::Map => from.cast::<TMap<u8, _>>()?.wait_for(tx, 0).await,
        _ => from.cast::<TBag<_>>()?.take(tx).await,
    }
}

fn put_parcel<P>(tx: &Tx, to: AnyHandle, old: Parcel<P>) -> Attempt<()>
where
    P: serde::Serialize + serde::de::DeserializeOwned,
{
    to.cast::<TBag<Parcel<P>>>()?.put(tx, Parcel { count: old.count + 1, ..old })
}

async fn store_stock(tx: &Tx, to: AnyHandle, stock: &Stock) -> Attempt<()> {
    match to.kind() {
        Kind::Var => to.cast::<TVar<Stock>>()?.write(tx, stock),
        Kind::MVar => to.cast::<TMVar<Stock>>()?.write(tx, stock),
        Kind::Map => to.cast::<TMap<u8, Stock>>()?.insert(tx, 0, stock).await.map(drop),
        Kind::Bag => to.cast::<TBag<Stock>>()?.put(tx, stock),
        _ => to.cast::<TCounter>()?.add(tx, stock.count),
    }
}

fn render(value: &Dynamic) -> Json {
    let call = |name: &str, args: Vec<&Dynamic>| {
        Json::from_iter([json!(name)].into_iter().chain(args.into_iter().map(render)))
    };
    match value {
        Dynamic::Integer(number) => json!(["int", number.to_string()]),
        Dynamic::Binary(bytes) => json!(["bytes", hex::encode(bytes)]),
        Dynamic::Array(items) => call("list", items.iter().collect()),
        Dynamic::Map(entries) => call("map", entries.iter().flat_map(|(k, v)| [k, v]).collect()),
        Dynamic::Ext(..) => json!(["handle", binding::unheld(value).unwrap().id().to_string()]),
        other => json!(other),
    }
}

async fn run(id: u64, expression: Json, cancel: CancellationToken) {
    let place = Place { tx: None, cancel: &cancel, created: &RefCell::default() };
    match place.eval(&expression).await.map_err(describe) {
        Ok(value) => println!("{}", json!({"id": id, "value": render(&value)})),
        Err((kind, message)) => {
            println!("{}", json!({"id": id, "error": kind, "message": message}))
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (sender, mut lines) = mpsc::unbounded_channel();
    std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| sender.send(line)));
    let serve = async {
        while let Some(Ok(line)) = lines.recv().await {
            let (id, expression): (u64, Json) = serde_json::from_str(&line).unwrap();
            let cancel = driver(|it| it.commands.entry(id).or_default().clone());
            spawn_local(run(id, expression, cancel));
        }
    };
    LocalSet::new().run_until(serve).await;
    drop(DRIVER.take());
}

/// The arguments of `submit`, with its `due` option as the ABI takes it.
fn with_delay(mut args: Arguments) -> Arguments {
    let (job, mut options) = (args.value(), args.value().as_map().unwrap().clone());
    for (_, due) in options.iter_mut().filter(|(name, _)| name.as_str() == Some("due")) {
        *due = vec!["after".into(), due.clone()].into();
    }
    vec![job, options.into()].into()
}

fn plain_jobs(verb: &str, reply: Dynamic) -> Dynamic {
    let plain = |job: &Dynamic| {
        let mut parts = job.as_array().unwrap().clone();
        parts[2] = reply::decode_job(parts[2].as_slice().unwrap()).unwrap_or(NIL);
        parts[6] = (!parts[6][0].is_nil()).into();
        Dynamic::from(parts)
    };
    match verb {
        "job" => reply.as_array().unwrap().first().map_or(NIL, plain),
        "counts" => reply.as_array().unwrap()[..4].to_vec().into(),
        "page" => {
            vec![reply[0].as_array().unwrap().iter().map(plain).collect(), reply[1].clone()].into()
        }
        _ => reply,
    }
}
