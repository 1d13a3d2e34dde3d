//! `tessel watch`. It takes each new value from the feed, since a transaction that parks sees only the latest.

mod members;

use std::time::Duration;

use anyhow::Result;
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
}

impl Watch {
    pub fn run(mut self) -> Result<()> {
        self.target.complete(&self.client);
        self.client.with_cluster(async |tessel| {
            let _held = self.target.typed_id().map(|id| binding::adopt(tessel, id));
            let mut printed = Printed::default();
            while !self.is_done(&printed) {
                let Err(error) = self.watch(tessel, &mut printed).await else { continue };
                match error.downcast_ref() {
                    Some(Error::Unreachable(_) | Error::Disconnected) if printed.count > 0 => {
                        note(format_args!("still watching, but {error}"))
                    }
                    Some(Error::FeedLost(_)) => {
                        note(format_args!("Some changes may be missed, since {error}."))
                    }
                    _ => return Err(error),
                }
                sleep(RETRY_AFTER).await;
            }
            Ok(())
        })
    }

    /// Prints values until it is done, or the path leads to another variable.
    async fn watch(&self, tessel: &Tessel, printed: &mut Printed) -> Result<()> {
        let look = async |tx: &Tx| {
            Ok((
                self.target.look(tessel, tx, self.limit).await?,
                Mirror::of(&self.target, tessel, tx).await?,
            ))
        };
        let (sight, mirror) = match printed.count {
            0 => tessel.atomically_within(self.client.timeout, look).await?,
            _ => tessel.atomically(look).await?,
        };
        if let Some(Mirror { variable, .. }) = mirror {
            match self.open(tessel, variable).await {
                Ok((feed, sight, mirror)) => {
                    self.print(sight, printed)?;
                    let followed = self.follow(tessel, &feed, mirror, printed).await;
                    _ = timeout(self.client.probe_timeout(), feed.close()).await;
                    return followed;
                }
                Err(why) => note(format_args!("Some changes may be missed, since {why}.")),
            }
        }
        self.print(sight, printed)?;
        let last = printed.last.as_ref().map(|it| it.id);
        while !self.is_done(printed) {
            let change = tessel.atomically(async |tx| {
                let sight = self.target.look(tessel, tx, self.limit).await?;
                tx.check(Some(&sight) != printed.last.as_ref()).map(|()| sight)
            });
            match change.await? {
                sight if Some(sight.id) == last => self.print(sight, printed)?,
                _ => break,
            }
        }
        Ok(())
    }

    /// Opens a feed, and returns it with the state that it goes on from.
    async fn open(
        &self,
        tessel: &Tessel,
        variable: AnyHandle,
    ) -> Result<(Feed, Sight, Option<Mirror>)> {
        let open = async {
            let feed = tessel
                .feed_with(Options { of: vec![variable.clone()], ..Options::default() })
                .await?;
            let (sight, mirror, listing, position) = tessel
                .snapshot(async |tx| {
                    let sight = self.target.look(tessel, tx, self.limit).await?;
                    let mirror = Mirror::of(&self.target, tessel, tx).await?;
                    let mirror = mirror.filter(|it| it.variable == variable);
                    let listing = match mirror.as_ref().is_some_and(Mirror::is_of_collection) {
                        true => Some(Listing::of(tx, &variable, self.limit).await?),
                        false => None,
                    };
                    Ok((sight, mirror, listing, tx.position().await?))
                })
                .await?;
            feed.seek(position).await?;
            let members = listing.map(|it| Members::new(it, tessel)).transpose()?;
            Ok((feed, sight, mirror.map(|it| Mirror { members, ..it })))
        };
        timeout(self.client.timeout, open)
            .await
            .map_err(|_| anyhow::anyhow!("some host did not answer"))?
    }

    async fn follow(
        &self,
        tessel: &Tessel,
        feed: &Feed,
        mirror: Option<Mirror>,
        printed: &mut Printed,
    ) -> Result<()> {
        let Some(mut mirror) = mirror else { return Ok(()) };
        let (stirring, mut stirred) = watch::channel(Instant::now());
        let mut moved = std::pin::pin!(self.await_move(tessel, mirror.variable.clone(), &stirring));
        let mut end = None;
        while !self.is_done(printed) && end.is_none_or(|end| feed.position() < end) {
            let rests = mirror.members.is_some() && stirred.borrow_and_update().elapsed() > ALERT;
            let poll = async {
                if rests {
                    _ = timeout(REST, stirred.changed()).await;
                }
                feed.poll().await
            };
            tokio::select! {
                position = &mut moved, if end.is_none() => end = Some(position?),
                transactions = poll => for transaction in transactions? {
                    stirring.send_replace(Instant::now());
                    transaction.changes.into_iter().try_for_each(|it| mirror.apply(it, tessel))?;
                    mirror.sight().map(|sight| self.print(sight, printed)).transpose()?;
                },
            }
        }
        Ok(())
    }

    /// Waits until the path no longer ends in this variable, and returns a position from after then.
    /// Meanwhile it tells `stirring` when the variable was last seen to change.
    async fn await_move(
        &self,
        tessel: &Tessel,
        variable: AnyHandle,
        stirring: &watch::Sender<Instant>,
    ) -> Result<tessel::feed::Position> {
        let has_moved = async |tx: &Tx| {
            stirring.send_replace(Instant::now());
            let (last, steps) = self.target.last_variable(tessel, tx).await?;
            if last != variable {
                return Ok(());
            }
            // This read lets `tessel why` and `status` list the watch among the variable's waiters.
            if variable.kind() == Kind::Var || steps.is_empty() {
                Place::Variable(last).content(tx, self.limit).await?;
            }
            tx.retry()
        };
        loop {
            let moved = async {
                tessel.atomically(has_moved).await?;
                tessel.snapshot(async |tx| tx.position().await).await
            };
            match moved.await {
                Err(error @ (Error::Unreachable(_) | Error::Disconnected | Error::Snapshot(_))) => {
                    note(format_args!("still watching, but {error}"));
                    sleep(RETRY_AFTER).await;
                }
                // An id leads to the same variable for ever.
                Err(Error::EmptyRetry) => std::future::pending().await,
                position => return Ok(position?),
            }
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
        Ok(Some(Self { variable, key, value, steps, members: None }))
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
