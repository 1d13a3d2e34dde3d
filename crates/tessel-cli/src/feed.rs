//! `tessel feed`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde_json::{Value, json};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use tessel::feed::{Change, Consumer, Feed, Op, Options, Position, Transaction};
use tessel::{AnyHandle, Error, Id, Kind, Tessel, binding};
use tokio::time::timeout;

use crate::client::Client;
use crate::json::to_json;
use crate::moment;
use crate::output::{note, one_line, say, table};

/// How soon a command that follows the feed notices a signal, even in an outage.
pub const SIGNAL_CHECK: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Follow {
    /// The variables and collections to follow [default: everything]
    #[arg(value_name = "NAME|ID")]
    of: Vec<String>,
    /// Resume where this consumer stopped, and save its position as lines are printed
    #[arg(long, short, value_name = "NAME")]
    consumer: Option<String>,
    /// Move the consumer on to this position first
    #[arg(long, value_name = "POSITION", requires = "consumer")]
    after: Option<Position>,
    /// How much memory each host may use for what a new consumer has yet to read [default: 256MiB]
    #[arg(long, value_name = "SIZE")]
    keep: Option<ByteSize>,
    /// Stop once all that was committed before this command has been printed
    #[arg(long, requires = "consumer")]
    once: bool,
    /// List the consumers, and how far each is behind
    #[arg(long, conflicts_with_all = ["of", "consumer", "keep"])]
    list: bool,
    /// End a consumer, so that nothing more is kept for it
    #[arg(long, value_name = "NAME", conflicts_with_all = ["of", "consumer", "keep", "list"])]
    drop: Option<String>,
    #[command(flatten)]
    client: Client,
}

/// Whether the process has been told to stop. A second signal ends it at once.
pub struct Stop(Arc<AtomicBool>);

impl Stop {
    pub fn on_signals() -> Result<Self> {
        let flag = Arc::<AtomicBool>::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, flag.clone())?;
            signal_hook::flag::register(signal, flag.clone())?;
        }
        Ok(Self(flag))
    }

    /// Has a hangup ask too, unless the process ignores those, as under `nohup`. A terminal that closes may send two.
    pub fn or_hangup(self) -> Result<Self> {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
        let ignored = ignored.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        if ignored.is_some_and(|mask| mask & 1 << (SIGHUP - 1) == 0) {
            signal_hook::flag::register(SIGHUP, self.0.clone())?;
        }
        Ok(self)
    }

    pub fn is_asked(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Runs `work`, unless it is told to stop first.
    pub async fn unless<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        while !self.is_asked() {
            if let Ok(result) = timeout(SIGNAL_CHECK, &mut work).await {
                return Some(result);
            }
        }
        None
    }
}

impl Follow {
    pub fn run(self) -> Result<()> {
        self.client.with_cluster(async |tessel| {
            if self.list {
                return self.print_list(self.in_time(tessel.feeds()).await?);
            } else if let Some(name) = &self.drop {
                self.in_time(tessel.drop_feed(name)).await?;
                note(format_args!("Nothing is kept for {} now.", one_line(name)));
                return Ok(());
            }
            let chosen = self.in_time(self.chosen(tessel)).await?;
            let names = chosen.iter().map(|(name, handle)| (handle.id(), name.clone())).collect();
            let options = Options {
                name: self.consumer.clone(),
                of: chosen
                    .into_iter()
                    .map(|it| it.1)
                    .filter(|it| !self.of.is_empty() || has_parts(it))
                    .collect(),
                everything: self.of.is_empty(),
                keep_bytes: self.keep.map(|size| size.0),
            };
            let stop = Stop::on_signals()?;
            let feed = self.in_time(tessel.feed_with(options)).await?;
            let printed = self.print_feed(&feed, &names, &stop).await;
            _ = self.in_time(feed.close()).await;
            printed
        })
    }

    async fn in_time<T>(&self, work: impl Future<Output = tessel::Result<T>>) -> Result<T> {
        let result = timeout(self.client.timeout, work).await;
        Ok(result.context("some host did not answer in time; `tessel status` shows which")??)
    }

    /// The handles to follow, each with what it was called. For everything, that is every name.
    async fn chosen(&self, tessel: &Tessel) -> tessel::Result<Vec<(String, AnyHandle)>> {
        if self.of.is_empty() {
            return match tessel.names("").await {
                Err(Error::TooLarge { .. }) => Ok(Vec::new()),
                names => names,
            };
        }
        let mut chosen = Vec::new();
        for text in &self.of {
            let handle = match (tessel.lookup(text).await, text.parse::<Id>()) {
                (Err(Error::NotFound(_)), Ok(id)) => binding::adopt(tessel, id),
                (found, _) => found?,
            };
            chosen.push((text.clone(), handle));
        }
        Ok(chosen)
    }

    async fn print_feed(
        &self,
        feed: &Feed,
        names: &BTreeMap<Id, String>,
        stop: &Stop,
    ) -> Result<()> {
        if let Some(position) = self.after {
            self.in_time(feed.seek(position)).await?;
        }
        note(format_args!("Following from {}.", feed.position()));
        while let Some(transactions) = stop.unless(feed.poll()).await.transpose()? {
            if let Some(last) = transactions.last() {
                let lines = transactions.iter().map(|it| line(it, names).to_string());
                say(Vec::from_iter(lines).join("\n"))?;
                while self.consumer.is_some() && !is_saved(feed.save(last.position).await)? {}
            }
            if self.once && feed.complete_until().await > Some(UNIX_EPOCH) {
                break;
            }
        }
        Ok(())
    }

    fn print_list(&self, consumers: Vec<Consumer>) -> Result<()> {
        let mut rows = vec!["CONSUMER\tLAG\tKEPT\tLIMIT\tSTATE".to_owned()];
        for Consumer { name, position, lag, kept_bytes, keep_bytes, loss, .. } in consumers {
            let (lag, lost) = (lag.as_secs_f64(), loss.map(|why| why.to_string()));
            if self.client.json {
                say(json!({
                    "consumer": name, "position": position, "lag_seconds": lag,
                    "kept_bytes": kept_bytes, "keep_bytes": keep_bytes, "lost": lost,
                }))?;
            }
            let (kept, keep) = (ByteSize(kept_bytes), ByteSize(keep_bytes));
            rows.push(format!(
                "{name}\t{lag:.1} s\t{kept}\t{keep}\t{}",
                lost.as_deref().unwrap_or("ok")
            ));
        }
        if self.client.json { Ok(()) } else { Ok(table(rows)?) }
    }
}

/// Whether a position was saved, or else must be saved again once an outage is over.
pub fn is_saved(result: tessel::Result<()>) -> tessel::Result<bool> {
    match result {
        Err(Error::Unreachable(_) | Error::Disconnected) => Ok(false),
        other => other.map(|()| true),
    }
}

/// Whether a feed of everything would otherwise show the variable under other ids than its own.
fn has_parts(handle: &AnyHandle) -> bool {
    use Kind::*;
    !matches!(
        handle.kind(),
        Var | Counter | VarArray | CounterArray | Bag | BoundedBag | Queue | Map | Timer | Chan
    )
}

fn line(transaction: &Transaction, names: &BTreeMap<Id, String>) -> Value {
    let change = |Change { variable, op, key, field, value, old, .. }: &Change| {
        let has_key = !key.is_nil()
            || variable.kind().word().ends_with("map") && matches!(op, Op::Set | Op::Remove);
        let fields = [
            ("variable", Some(variable.to_string().into())),
            ("name", names.get(variable).map(|name| name.as_str().into())),
            ("op", Some(op.word().into())),
            ("key", has_key.then(|| to_json(key))),
            ("field", field.as_deref().map(Value::from)),
            ("value", (!matches!(op, Op::Remove | Op::Reclaim)).then(|| to_json(value))),
            ("old", matches!(op, Op::Set | Op::Remove).then(|| to_json(old))),
        ];
        Value::from_iter(fields.into_iter().filter_map(|(name, value)| Some((name, value?))))
    };
    Value::from_iter([
        ("position", transaction.position.to_string().into()),
        ("time", moment::print(transaction.time.into()).into()),
        ("changes", Value::from_iter(transaction.changes.iter().map(change))),
    ])
}
