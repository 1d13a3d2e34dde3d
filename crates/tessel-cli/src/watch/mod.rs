//! `tessel watch`. It takes each new value from the feed, since a transaction that parks sees only the latest.
//!
//! It prints every value, or stops with an error. With `--latest` it parks instead, and may skip some.

mod members;
mod mirror;

use std::time::Duration;

use anyhow::{Result, anyhow};
use tessel::feed::{Feed, Options};
use tessel::{AnyHandle, Attempt, Error, Kind, Tessel, Tx, binding};
use tessel_wire::Timestamp;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use self::members::{Listing, Members};
use self::mirror::Route;
use crate::client::Client;
use crate::output::note;
use crate::place::Place;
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

impl Watch {
    pub fn run(mut self) -> Result<()> {
        self.target.complete(&self.client);
        self.client.with_cluster(async |tessel| {
            let _held = self.target.typed_id().map(|id| binding::adopt(tessel, id));
            let look = async |tx: &Tx| {
                let sight = self.target.look(tessel, tx, self.limit).await?;
                let route = Route::of(&self.target, tessel, tx).await?;
                Ok((sight, route, self.version_of_name(tessel, tx).await?))
            };
            let (sight, route, named) = tessel.atomically_within(self.client.timeout, look).await?;
            match self.latest {
                true => self.print_latest(tessel, sight).await,
                false => self.print_every(tessel, route, named).await,
            }
        })
    }

    /// The version of the name that the path starts with, if it does. The feed does not follow names.
    async fn version_of_name(&self, tessel: &Tessel, tx: &Tx) -> Attempt<Option<Timestamp>> {
        match self.target.start(tessel, tx).await?.name {
            Some(name) => binding::version_of_name(tx, &name).await,
            None => Ok(None),
        }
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

    async fn print_every(
        &self,
        tessel: &Tessel,
        route: Option<Route>,
        named: Option<Timestamp>,
    ) -> Result<()> {
        let route =
            route.ok_or_else(|| refusal("the feed does not have what `get` shows of this"))?;
        let open = tessel.feed_with(Options { of: route.variables(), ..Options::default() });
        let feed = timeout(self.client.timeout, open)
            .await
            .map_err(|_| refusal(SILENT))?
            .map_err(refusal)?;
        let followed = self.follow(tessel, &feed, &route.variables(), named).await;
        _ = timeout(self.client.probe_timeout(), feed.close()).await;
        followed
    }

    /// Takes a snapshot, and has the feed go on from it.
    async fn copy(
        &self,
        tessel: &Tessel,
        feed: &Feed,
        followed: &[AnyHandle],
    ) -> Result<(Sight, Route)> {
        let (sight, route, listing, position) = tessel
            .snapshot(async |tx| {
                let sight = self.target.look(tessel, tx, self.limit).await?;
                let route = Route::of(&self.target, tessel, tx).await?;
                let route = route.filter(|it| it.variables() == followed);
                let listing = match route.as_ref().filter(|it| it.end.is_of_collection()) {
                    Some(it) => Some(Listing::of(tx, &it.end.variable, self.limit).await?),
                    None => None,
                };
                Ok((sight, route, listing, tx.position().await?))
            })
            .await?;
        feed.seek(position).await?;
        let mut route = route.ok_or_else(|| anyhow!(MOVED))?;
        route.end.members = listing.map(|it| Members::new(it, tessel)).transpose()?;
        Ok((sight, route))
    }

    async fn follow(
        &self,
        tessel: &Tessel,
        feed: &Feed,
        followed: &[AnyHandle],
        named: Option<Timestamp>,
    ) -> Result<()> {
        let copied = timeout(self.client.timeout, self.copy(tessel, feed, followed)).await;
        let (sight, mut route) = copied.map_err(|_| refusal(SILENT))?.map_err(refusal)?;
        let mut printed = Printed::default();
        self.print(sight, &mut printed)?;
        let (stirring, mut stirred) = watch::channel(Instant::now());
        let (variable, layout) = (route.end.variable.clone(), route.end.layout.clone());
        let obstacle = async |tx: &Tx| {
            if self.target.last_variable(tessel, tx).await?.0 != variable
                || self.version_of_name(tessel, tx).await? != named
            {
                return Ok(Some(MOVED));
            }
            let Some(layout) = &layout else { return Ok(None) };
            Ok((binding::read(tx, variable.id().key()).await? != *layout).then_some(REBUILT))
        };
        let mut stopped = std::pin::pin!(self.await_obstacle(tessel, &obstacle, &stirring));
        while !self.is_done(&printed) {
            let rests =
                route.end.members.is_some() && stirred.borrow_and_update().elapsed() > ALERT;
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
                transaction.changes.iter().try_for_each(|it| route.apply(it, tessel))?;
                self.print(route.sight().ok_or_else(|| refusal(MOVED))?, &mut printed)?;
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
