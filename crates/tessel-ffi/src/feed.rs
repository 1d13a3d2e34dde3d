//! Feeds, by number and on dynamic values.
//!
//! These are the feed's requests in the C ABI, each with its arguments and then its reply.
//!
//! - `feed.open` timeout, name or nil, handles, bytes to keep or nil → a feed's number. `feed.drop` takes a name.
//! - `feed.next` timeout, feed → a list of `[position, time, changes]`. A change is `[id, op, key, field, value,
//!   old]`. Its key and values are binaries that hold replies.
//! - `feed.batch` timeout, feed, the number of the batch that the client has, the number to wait for → `[number,
//!   position before, position after, transactions]`. Use it in place of `feed.next` and `feed.position` if the
//!   client buffers. A batch is given again until the client says that it has it. The first is number 1, and a
//!   seek makes an empty one.
//! - `feed.position`, `feed.close` timeout, feed → a position, or nil. `feed.save` and `feed.seek` also take a
//!   position. `feed.position` may take how many replies of `feed.next` the client has returned, and then passes
//!   no other. After a seek in doubt, reading and `feed.position` fail until a seek succeeds, so drop any
//!   buffered batch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tessel::feed::{Change, Feed, Options, Position, Transaction};
use tessel::{Attempt, Dynamic, Error, Tessel, Tx, binding};

use crate::reply::{self, Reply};
use crate::{Arguments, Fault};

/// The feeds that one connection has open. Each keeps the connection open until this is cleared.
#[derive(Clone, Default)]
pub struct Feeds(Arc<Mutex<BTreeMap<u64, Arc<Open>>>>);

/// A feed, and the last batch that `feed.batch` fetched from it.
///
/// A client that hands out one transaction at a time may lose a reply to an interruption, and several
/// of its readers may ask at once. So a batch stays here until the client asks for the one after it.
struct Open {
    feed: Feed,
    /// Held from the start of a fetch or a seek until `batch` shows its result.
    turn: tokio::sync::Mutex<()>,
    batch: Mutex<Batch>,
    given: Mutex<Given>,
    /// Whether a seek has ended in doubt. It may have saved its position, but the reader has not moved.
    is_adrift: AtomicBool,
}

struct Batch {
    number: u64,
    /// The feed's positions before and after the transactions.
    span: [Position; 2],
    transactions: Vec<Dynamic>,
}

/// What `feed.next` has replied with. A reply may still be on its way when the client asks for its position.
struct Given {
    replies: u64,
    /// The position after all of those.
    after: Position,
    /// A position up to which the client has returned every transaction.
    returned: Position,
}

impl Open {
    fn new(feed: Feed) -> Self {
        let batch = Batch { number: 0, span: [feed.position(); 2], transactions: Vec::new() };
        let given = Given { replies: 0, after: feed.position(), returned: feed.position() }.into();
        Self { feed, given, turn: ().into(), batch: batch.into(), is_adrift: false.into() }
    }

    fn refuse_if_adrift(&self) -> Result<(), Error> {
        if self.is_adrift.load(Ordering::Relaxed) {
            return Err(Error::Misuse("this feed's last seek ended in doubt; seek again".into()));
        }
        Ok(())
    }

    async fn poll(&self) -> Result<Vec<Transaction>, Error> {
        self.refuse_if_adrift()?;
        let transactions = self.feed.poll().await?;
        let given = &mut *self.given.lock();
        given.replies += u64::from(!transactions.is_empty());
        given.after = self.feed.position();
        Ok(transactions)
    }

    /// The position of a client that has `returned` this many replies to its program.
    fn position(&self, returned: Option<u64>) -> Result<Position, Error> {
        self.refuse_if_adrift()?;
        let given = &mut *self.given.lock();
        if returned.is_none_or(|it| it >= given.replies) {
            given.returned = given.after;
        }
        Ok(given.returned)
    }

    /// Asks the hosts once, unless there is a batch after the one that the client `has`.
    async fn fetch(&self, has: u64) -> Result<(), Error> {
        let _turn = self.turn.lock().await;
        if self.batch.lock().number <= has {
            let transactions = self.poll().await?;
            let batch = &mut *self.batch.lock();
            if !transactions.is_empty() {
                (batch.number, batch.span[0]) = (batch.number + 1, batch.span[1]);
            }
            batch.span[1] = self.feed.position();
            batch.transactions = transactions.into_iter().map(transaction).collect();
        }
        Ok(())
    }

    /// A seek makes an empty batch, which replaces whatever the client has not handed out.
    async fn seek<E>(&self, seek: impl Future<Output = Result<(), E>>) -> Result<(), E> {
        let _turn = self.turn.lock().await;
        let if_dropped = scopeguard::guard((), |()| {
            _ = self.is_adrift.fetch_or(binding::is_in_doubt(), Ordering::Relaxed)
        });
        let sought = seek.await;
        scopeguard::ScopeGuard::into_inner(if_dropped);
        sought?;
        self.is_adrift.store(false, Ordering::Relaxed);
        let (batch, span) = (&mut *self.batch.lock(), [self.feed.position(); 2]);
        *batch = Batch { number: batch.number + 1, span, transactions: Vec::new() };
        let given = &mut *self.given.lock();
        [given.returned, given.after] = span;
        Ok(())
    }
}

impl Batch {
    fn to_dynamic(&self, has: u64) -> Dynamic {
        let [before, after] = self.span.map(|it| it.to_string().into());
        let new = if self.number > has { self.transactions.clone() } else { Vec::new() };
        Dynamic::Array(vec![self.number.into(), before, after, Dynamic::Array(new)])
    }
}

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
                Some(open) => open.feed.clone().close().map(done).boxed(),
                None => async { Ok(Dynamic::Nil) }.boxed(),
            },
            "feed.next" => {
                let (feeds, number) = (self.clone(), args.number()?);
                async move { feeds.next(number).await }.boxed()
            }
            "feed.batch" => {
                let (feeds, number, has) = (self.clone(), args.number()?, args.number()?);
                let wants = args.number()?;
                async move { feeds.batch(number, has, wants).await }.boxed()
            }
            "feed.position" => {
                let position =
                    self.get(args.number()?)?.position(args.optional(Arguments::number)?)?;
                async move { Ok(position.to_string().into()) }.boxed()
            }
            "feed.save" => {
                let (open, position) = self.with_position(args)?;
                async move { done(open.feed.save(position).await) }.boxed()
            }
            "feed.seek" => {
                let (open, position) = self.with_position(args)?;
                async move { done(open.seek(open.feed.seek(position)).await) }.boxed()
            }
            _ => return Err(Fault::misuse(format!("there is no request `{verb}`"))),
        })
    }

    /// Saves a feed's position as part of a transaction.
    pub async fn save_in(&self, tx: &Tx, args: Arguments) -> Attempt<Dynamic> {
        let (open, position) = self.with_position(args)?;
        open.feed.save_in(tx, position).await.map(|()| Dynamic::Nil)
    }

    /// Lets go of every feed.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Looks the feed up for each poll, so that closing it ends the wait.
    async fn next(&self, number: u64) -> Reply {
        loop {
            let open = self.get(number)?;
            let _turn = open.turn.lock().await;
            let transactions = open.poll().await?;
            if !transactions.is_empty() {
                return Ok(transactions.into_iter().map(transaction).collect());
            }
        }
    }

    /// Waits until the latest batch has at least the number that the client `wants`.
    async fn batch(&self, number: u64, has: u64, wants: u64) -> Reply {
        if wants > has.saturating_add(1) {
            return Err(Fault::misuse("`feed.batch` cannot skip a batch".to_owned()));
        }
        loop {
            let open = self.get(number)?;
            open.refuse_if_adrift()?;
            if let Some(batch) = Some(open.batch.lock()).filter(|it| it.number >= wants) {
                return Ok(batch.to_dynamic(has));
            }
            open.fetch(has).await?;
        }
    }

    fn add(&self, feed: Feed) -> u64 {
        let number = NEXT_NUMBER.fetch_add(1, Ordering::Relaxed);
        self.0.lock().insert(number, Arc::new(Open::new(feed)));
        number
    }

    fn get(&self, number: u64) -> Result<Arc<Open>, Error> {
        let why = "this feed has been closed, or was opened by another connection";
        self.0.lock().get(&number).cloned().ok_or_else(|| Error::Misuse(why.into()))
    }

    fn with_position(&self, mut args: Arguments) -> Result<(Arc<Open>, Position), Error> {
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
