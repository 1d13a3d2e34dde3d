//! Feeds, by number and on dynamic values. `docs/abi.md` lists the requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tessel::feed::{Change, Feed, Options, Position, Transaction};
use tessel::{Attempt, Dynamic, Error, Tessel, Tx};

use crate::reply::{self, Reply};
use crate::{Arguments, Fault};

/// The feeds that one connection has open. Each keeps the connection open until this is cleared.
#[derive(Clone, Default)]
pub struct Feeds(Arc<Mutex<BTreeMap<u64, Feed>>>);

/// No two connections give a feed the same number.
static NEXT_NUMBER: AtomicU64 = AtomicU64::new(1);

impl Feeds {
    /// The work of a request outside a transaction, such as `feed.next`.
    pub fn ask(
        &self,
        tessel: Tessel,
        verb: &str,
        mut args: Arguments,
    ) -> Result<BoxFuture<'static, Reply>, Fault> {
        let done = |result: Result<(), Error>| Ok(result.map(|()| Dynamic::Nil)?);
        Ok(match verb {
            "feed.open" => {
                let (name, of) =
                    (args.optional(Arguments::text)?, args.list()?.rest(Arguments::handle)?);
                let keep_bytes = args.optional(Arguments::number)?;
                let (options, feeds) =
                    (Options { name, of, everything: false, keep_bytes }, self.clone());
                async move { Ok(feeds.add(tessel.feed_with(options).await?).into()) }.boxed()
            }
            "feed.drop" => {
                let name = args.text()?;
                async move { done(tessel.drop_feed(&name).await) }.boxed()
            }
            "feed.close" => match self.0.lock().remove(&args.number()?) {
                Some(feed) => feed.close().map(done).boxed(),
                None => async { Ok(Dynamic::Nil) }.boxed(),
            },
            "feed.next" => {
                let (feeds, number) = (self.clone(), args.number()?);
                async move { feeds.next(number).await }.boxed()
            }
            "feed.position" => {
                let position = self.get(args.number()?)?.position();
                async move { Ok(position.to_string().into()) }.boxed()
            }
            "feed.save" => {
                let (feed, position) = self.with_position(args)?;
                async move { done(feed.save(position).await) }.boxed()
            }
            "feed.seek" => {
                let (feed, position) = self.with_position(args)?;
                async move { done(feed.seek(position).await) }.boxed()
            }
            _ => return Err(Fault::misuse(format!("there is no request `{verb}`"))),
        })
    }

    /// Saves a feed's position as part of a transaction.
    pub async fn save_in(&self, tx: &Tx, args: Arguments) -> Attempt<Dynamic> {
        let (feed, position) = self.with_position(args)?;
        feed.save_in(tx, position).await.map(|()| Dynamic::Nil)
    }

    /// Lets go of every feed.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Looks the feed up for each poll, so that closing it ends the wait.
    async fn next(&self, number: u64) -> Reply {
        loop {
            let transactions = self.get(number)?.poll().await?;
            if !transactions.is_empty() {
                return Ok(transactions.into_iter().map(transaction).collect());
            }
        }
    }

    fn add(&self, feed: Feed) -> u64 {
        let number = NEXT_NUMBER.fetch_add(1, Ordering::Relaxed);
        self.0.lock().insert(number, feed);
        number
    }

    fn get(&self, number: u64) -> Result<Feed, Error> {
        let why = "this feed has been closed, or was opened by another connection";
        self.0.lock().get(&number).cloned().ok_or_else(|| Error::Misuse(why.into()))
    }

    fn with_position(&self, mut args: Arguments) -> Result<(Feed, Position), Error> {
        Ok((self.get(args.number()?)?, args.text()?.parse()?))
    }
}

/// A snapshot's position in the feed.
pub async fn position(tx: &Tx) -> Attempt<Dynamic> {
    Ok(tx.position().await?.to_string().into())
}

fn transaction(Transaction { position, time, changes, .. }: Transaction) -> Dynamic {
    let time = time.duration_since(std::time::UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    let changes = changes.into_iter().map(change).collect();
    Dynamic::Array(vec![position.to_string().into(), time.into(), changes])
}

/// The key and the values are encoded replies of their own. One that a client cannot decode then fails
/// only when the program asks for it, and takes no other change with it.
fn change(Change { variable, op, key, field, value, old, .. }: Change) -> Dynamic {
    let [key, value, old] = [key, value, old].map(|it| reply::encode(Ok(it)).into());
    let field = field.map_or(Dynamic::Nil, Dynamic::from);
    Dynamic::Array(vec![variable.to_string().into(), op.word().into(), key, field, value, old])
}
