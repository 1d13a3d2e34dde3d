//! `tessel watch`. It takes each new value from the feed, since a transaction that parks sees only the latest.
//!
//! It prints every value, or stops with an error. With `--latest` it parks instead, and may skip some.

mod members;

use std::time::Duration;

use anyhow::{Result, anyhow};
use serde_json::Value;
use tessel::feed::{Change, Feed, Op, Options};
use tessel::{AnyHandle, Attempt, Dynamic, Error, Kind, Tessel, Tx, binding};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::members::{Listing, Members, is_collection};
use crate::client::Client;
use crate::json::from_json;
use crate::output::note;
use crate::path::Step;
use crate::place::{self, Place};
use crate::variables::{Sight, Target};

const RETRY_AFTER: Duration = Duration::from_millis(500);
/// The feed of a collection is polled for this long after a change, and then only once in each `REST`.
const ALERT: Duration = Duration::from_millis(300);
const REST: Duration = Duration::from_secs(1);
const SILENT: &str = "some host did not answer";
const MOVED: &str = "the path has come to lead to another variable";
const REBUILT: &str = "the map is being altered or rebuilt";

#[derive(clap::Args)]
pub struct Watch {
    #[command(flatten)]
    target: Target,
    /// Stop after printing this many values, the first of which is the present one
    #[arg(long, short = 'n')]
    count: Option<u64>,
    /// Show at most this many members of a collection [default: 100, or 10 of an array]
    #[arg(long, short)]
    limit: Option<usize>,
    /// Print only the latest value after each wait, and so perhaps skip some. This works on anything
    /// that `tessel get` shows, such as a work queue, and while other hosts are down
    #[arg(long)]
    latest: bool,
    #[command(flatten)]
    client: Client,
}

/// What has been printed.
#[derive(Default)]
struct Printed {
    last: Option<Sight>,
    count: u64,
}

/// The stored value that the path ends in, as the feed has it so far. It is a variable's, or an entry's.
struct Mirror {
    variable: AnyHandle,
    /// What identifies the entry's key.
    key: Option<tessel_wire::Value>,
    value: Option<Dynamic>,
    /// The rest of the path, within the value.
    steps: Vec<Step>,
    /// If the path ends in a whole collection, these take the place of the value, once the feed is open.
    members: Option<Members>,
    /// The stored layout that the members are sorted by, if they are an ordered map's.
    layout: Option<tessel_wire::Value>,
}

impl Watch {
    pub fn run(mut self) -> Result<()> {
        self.target.complete(&self.client);
        self.client.with_cluster(async |tessel| {
            let _held = self.target.typed_id().map(|id| binding::adopt(tessel, id));
            let look = async |tx: &Tx| {
                let sight = self.target.look(tessel, tx, self.limit).await?;
                Ok((sight, Mirror::of(&self.target, tessel, tx).await?))
            };
            let (sight, mirror) = tessel.atomically_within(self.client.timeout, look).await?;
            match self.latest {
                true => self.print_latest(tessel, sight).await,
                false => self.print_every(tessel, mirror).await,
            }
        })
    }

    async fn print_latest(&self, tessel: &Tessel, first: Sight) -> Result<()> {
        let mut printed = Printed::default();
        self.print(first, &mut printed)?;
        while !self.is_done(&printed) {
            let change = async |tx: &Tx| {
                let sight = self.target.look(tessel, tx, self.limit).await?;
                tx.check(Some(&sight) != printed.last.as_ref()).map(|()| sight)
            };
            let sight = through_outages(async || tessel.atomically(&change).await).await?;
            self.print(sight, &mut printed)?;
        }
        Ok(())
    }

    async fn print_every(&self, tessel: &Tessel, mirror: Option<Mirror>) -> Result<()> {
        let variable = mirror
            .ok_or_else(|| refusal("the feed does not have what `get` shows of this"))?
            .variable;
        let open = tessel.feed_with(Options { of: vec![variable.clone()], ..Options::default() });
        let feed = timeout(self.client.timeout, open)
            .await
            .map_err(|_| refusal(SILENT))?
            .map_err(refusal)?;
        let followed = self.follow(tessel, &feed, variable).await;
        _ = timeout(self.client.probe_timeout(), feed.close()).await;
        followed
    }

    /// Takes a snapshot, and has the feed go on from it.
    async fn copy(
        &self,
        tessel: &Tessel,
        feed: &Feed,
        variable: &AnyHandle,
    ) -> Result<(Sight, Mirror)> {
        let (sight, mirror, listing, position) = tessel
            .snapshot(async |tx| {
                let sight = self.target.look(tessel, tx, self.limit).await?;
                let mirror = Mirror::of(&self.target, tessel, tx).await?;
                let mirror = mirror.filter(|it| it.variable == *variable);
                let listing = match mirror.as_ref().is_some_and(Mirror::is_of_collection) {
                    true => Some(Listing::of(tx, variable, self.limit).await?),
                    false => None,
                };
                Ok((sight, mirror, listing, tx.position().await?))
            })
            .await?;
        feed.seek(position).await?;
        let members = listing.map(|it| Members::new(it, tessel)).transpose()?;
        Ok((sight, Mirror { members, ..mirror.ok_or_else(|| anyhow!(MOVED))? }))
    }

    async fn follow(&self, tessel: &Tessel, feed: &Feed, variable: AnyHandle) -> Result<()> {
        let copied = timeout(self.client.timeout, self.copy(tessel, feed, &variable)).await;
        let (sight, mut mirror) = copied.map_err(|_| refusal(SILENT))?.map_err(refusal)?;
        let mut printed = Printed::default();
        self.print(sight, &mut printed)?;
        let (stirring, mut stirred) = watch::channel(Instant::now());
        let layout = mirror.layout.clone();
        let obstacle = async |tx: &Tx| {
            if self.target.last_variable(tessel, tx).await?.0 != variable {
                return Ok(Some(MOVED));
            }
            let Some(layout) = &layout else { return Ok(None) };
            Ok((binding::read(tx, variable.id().key()).await? != *layout).then_some(REBUILT))
        };
        let mut stopped = std::pin::pin!(self.await_obstacle(tessel, &obstacle, &stirring));
        while !self.is_done(&printed) {
            let rests = mirror.members.is_some() && stirred.borrow_and_update().elapsed() > ALERT;
            let poll = async {
                if rests {
                    _ = timeout(REST, stirred.changed()).await;
                }
                feed.poll().await
            };
            let transactions = tokio::select! {
                why = &mut stopped => return Err(why.map_or_else(Into::into, refusal)),
                transactions = poll => transactions.map_err(|why| match why {
                    Error::FeedLost(_) => refusal("the hosts no longer keep the changes that it has yet to print"),
                    other => other.into(),
                })?,
            };
            if transactions.is_empty() {
                continue;
            }
            stirring.send_replace(Instant::now());
            // Changes from after a move are not the path's, and those from after a rebuild sort otherwise.
            if let Some(why) = through_outages(async || tessel.atomically(&obstacle).await).await? {
                return Err(refusal(why));
            }
            for transaction in transactions {
                transaction.changes.into_iter().try_for_each(|it| mirror.apply(it, tessel))?;
                self.print(mirror.sight().ok_or_else(|| refusal(MOVED))?, &mut printed)?;
            }
        }
        Ok(())
    }

    /// Waits until `obstacle` gives a reason to stop. Meanwhile it tells `stirring` when the variable was last seen to
    /// change.
    async fn await_obstacle(
        &self,
        tessel: &Tessel,
        obstacle: impl AsyncFn(&Tx) -> Attempt<Option<&'static str>>,
        stirring: &watch::Sender<Instant>,
    ) -> tessel::Result<&'static str> {
        let reason = async |tx: &Tx| {
            stirring.send_replace(Instant::now());
            if let Some(why) = obstacle(tx).await? {
                return Ok(why);
            }
            let (last, steps) = self.target.last_variable(tessel, tx).await?;
            // This read lets `tessel why` and `status` list the watch among the variable's waiters.
            if last.kind() == Kind::Var || steps.is_empty() {
                Place::Variable(last).content(tx, self.limit).await?;
            }
            tx.retry()
        };
        match through_outages(async || tessel.atomically(&reason).await).await {
            // An id leads to the same variable for ever.
            Err(Error::EmptyRetry) => std::future::pending().await,
            why => why,
        }
    }

    fn print(&self, sight: Sight, printed: &mut Printed) -> Result<()> {
        if !self.is_done(printed) && printed.last.as_ref() != Some(&sight) {
            self.target.print(&sight, self.client.json)?;
            *printed = Printed { last: Some(sight), count: printed.count + 1 };
        }
        Ok(())
    }

    fn is_done(&self, printed: &Printed) -> bool {
        self.count.is_some_and(|count| printed.count >= count.max(1))
    }
}

fn refusal(why: impl std::fmt::Display) -> anyhow::Error {
    anyhow!(
        "not every change can be printed, since {why}; add `--latest` to skip some, or use `tessel feed`"
    )
}

async fn through_outages<T>(call: impl AsyncFn() -> tessel::Result<T>) -> tessel::Result<T> {
    loop {
        match call().await {
            Err(error @ (Error::Unreachable(_) | Error::Disconnected)) => {
                note(format_args!("still watching, but {error}"));
                sleep(RETRY_AFTER).await;
            }
            done => return done,
        }
    }
}

impl Mirror {
    /// Returns `None` if the target is of a kind whose summary the feed cannot give, such as a work queue.
    async fn of(target: &Target, tessel: &Tessel, tx: &Tx) -> Attempt<Option<Self>> {
        let (variable, mut steps) = target.last_variable(tessel, tx).await?;
        let (key, value) = match (variable.kind(), steps.first()) {
            (Kind::Var | Kind::MVar | Kind::Copied, _) if !variable.id().variable().is_inborn() => {
                (None, place::stored(tx, variable.id()).await?)
            }
            (Kind::Counter | Kind::Sem, _) => {
                let count = Place::Variable(variable.clone()).content(tx, None).await?;
                (None, count.as_i64().map(Dynamic::from))
            }
            (
                Kind::Map | Kind::SpreadMap | Kind::RecordMap | Kind::OrderedMap,
                Some(Step::Key(key)),
            ) => {
                let key = identity_of(&from_json(tessel, key)?, tessel)?;
                let entry =
                    Place::Variable(variable.clone()).step(&steps.remove(0), tessel, tx).await?;
                let Some(Place::Part(_, value)) = entry else { return Ok(None) };
                (Some(key), Some(value))
            }
            (kind, None) if is_collection(kind) && !variable.id().variable().is_inborn() => {
                (None, None)
            }
            _ => return Ok(None),
        };
        let layout = match (variable.kind(), &key) {
            (Kind::OrderedMap, None) => Some(binding::read(tx, variable.id().key()).await?),
            _ => None,
        };
        Ok(Some(Self { variable, key, value, steps, members: None, layout }))
    }

    fn is_of_collection(&self) -> bool {
        self.key.is_none() && is_collection(self.variable.kind())
    }

    fn apply(&mut self, change: Change, tessel: &Tessel) -> tessel::Result<()> {
        if let Some(members) = &mut self.members {
            return members.apply(&change, tessel);
        }
        if self.key.is_some() && self.key != Some(identity_of(&change.key, tessel)?) {
            return Ok(());
        }
        match (change.field, &mut self.value) {
            (Some(name), Some(Dynamic::Map(fields))) => {
                let field = fields.iter_mut().find(|it| it.0.as_str() == Some(&name));
                field.into_iter().for_each(|it| it.1 = change.value.clone());
            }
            _ => self.value = (change.op == Op::Set).then_some(change.value),
        }
        Ok(())
    }

    /// What `get` would show, with null for what is missing. Returns `None` if the path now leads elsewhere.
    fn sight(&self) -> Option<Sight> {
        let id = self.variable.id();
        if let Some(members) = &self.members {
            return Some(Sight { id, value: members.summary() });
        }
        if self.key.is_none() && self.steps.is_empty() {
            return Some(Sight { id, value: place::shown(id.kind(), self.value.as_ref()) });
        }
        match self.value.clone().and_then(|it| self.steps.iter().try_fold(it, place::part)) {
            Some(part) if binding::unheld(&part).is_some() => None,
            part => {
                Some(Sight { id, value: part.as_ref().map_or(Value::Null, crate::json::to_json) })
            }
        }
    }
}

fn identity_of(key: &Dynamic, tessel: &Tessel) -> tessel::Result<tessel_wire::Value> {
    Ok(binding::Placing::of(tessel.cluster(), key)?.identity)
}
