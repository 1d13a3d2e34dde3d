//! The feed: every committed change, as whole transactions, in an order that replays to the true state.
//!
//! A **consumer** is a name with a saved [`Position`]. From the moment that it is first opened, the
//! hosts keep their changes for it, until it saves a later position. Writers never wait for it.
//!
//! ```
//! # #[tokio::main(flavor = "current_thread")]
//! # async fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let folder = tempfile::tempdir()?;
//! # let tessel = tessel::Tessel::open(folder.path()).await?;
//! let stock = tessel.tmap::<String, u32>().await?;
//! let feed = tessel.feed("reports", [stock.erase()]).await?;
//! tessel.atomically(async |tx| stock.insert(tx, "bolts", 40).await).await?;
//!
//! for transaction in feed.next().await? {
//!     let change = &transaction.changes[0];
//!     assert_eq!((change.key_as()?, change.value_as()?), ("bolts".to_owned(), 40));
//!     feed.save(transaction.position).await?;
//! }
//! # Ok(()) }
//! ```
//!
//! To start from a copy of what is there already, open the feed first. Then read a
//! [snapshot](Tessel::snapshot), and [`seek`](Feed::seek) to [its position](Tx::position).
//!
//! A [blocking](crate::blocking) program waits for a feed's methods with `block_on`.

mod changes;
mod consumers;
mod position;
mod selection;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tessel_wire::feed::{self as wire, Terms};
use tessel_wire::limits;
use tessel_worker::Follower;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

pub use self::changes::{Change, Op, Transaction};
use self::consumers::Bookmark;
pub use self::consumers::{Consumer, Loss};
pub use self::position::Position;
use self::selection::Selection;
use crate::blocking::in_runtime;
use crate::{AnyHandle, Attempt, Error, Result, Tessel, Tx};

/// The time between two polls of the hosts, unless they have a backlog. It is longer while nothing comes.
const BUSY_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_INTERVAL: Duration = Duration::from_millis(100);
/// How often the hosts are told that they may drop more.
const TRIM_INTERVAL: Duration = Duration::from_millis(500);
/// One call returns no further transaction once it has this many changes.
const CHANGES_AT_ONCE: usize = 8192;

/// How to open a feed. See [`Tessel::feed_with`].
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// The consumer's name. With none, the feed starts now and saves nothing. The hosts then forget it
    /// when it is closed, or has not been read for a minute.
    pub name: Option<String>,
    /// The variables and collections to follow. With none, the feed has everything.
    pub of: Vec<AnyHandle>,
    /// Whether the feed has everything else too.
    pub everything: bool,
    /// How much memory each host may use for the changes that a new consumer has yet to save. The
    /// default is 256 MiB.
    pub keep_bytes: Option<u64>,
}

/// A consumer that is open. Clones share it.
#[derive(Clone)]
pub struct Feed(Arc<Shared>);

struct Shared {
    tessel: Tessel,
    name: String,
    /// A temporary consumer has none.
    bookmark: Option<Bookmark>,
    reader: Mutex<Reader>,
    /// Every transaction up to here has been returned.
    position: parking_lot::Mutex<wire::Position>,
}

struct Reader {
    selection: Selection,
    /// Whether the selection and the follower have the parts that were in use at the follower's position.
    is_placed: bool,
    /// The search for those parts. It is kept here, so that calls which time out still get on with it.
    placing: Option<BoxFuture<'static, Result<Selection>>>,
    follower: Follower,
    ready: VecDeque<wire::Transaction>,
    /// The last transaction that was returned, or else the saved position that reading began with.
    returned: wire::Position,
    /// The hosts may drop what comes before this.
    saved: wire::Position,
    trim_at: Instant,
    poll_at: Instant,
    interval: Duration,
}

impl Reader {
    fn new(selection: Selection, follower: Follower, returned: wire::Position) -> Self {
        let (saved, now, ready) = (follower.position(), Instant::now(), VecDeque::new());
        let (trim_at, interval) = (now + TRIM_INTERVAL, BUSY_INTERVAL);
        Self {
            selection,
            is_placed: false,
            placing: None,
            follower,
            ready,
            returned,
            saved,
            trim_at,
            poll_at: now,
            interval,
        }
    }
}

impl Tessel {
    /// Opens the consumer with this name, to follow the changes `of` some variables and collections, or
    /// of everything if there are none. A new consumer starts now, and any other at its saved position.
    ///
    /// A consumer follows the same variables for as long as it exists. To open it with others fails with
    /// [`Error::FeedLost`], and leaves it as it was.
    ///
    /// Whoever had the consumer open before can save no more, and soon gets [`Error::FeedLost`].
    pub async fn feed(&self, name: &str, of: impl IntoIterator<Item = AnyHandle>) -> Result<Feed> {
        let (name, of) = (Some(name.to_owned()), of.into_iter().collect());
        self.feed_with(Options { name, of, ..Options::default() }).await
    }

    /// As [`feed`](Self::feed), with more choices.
    pub async fn feed_with(&self, options: Options) -> Result<Feed> {
        let selection = Selection::of(self, options.of, options.everything).await?;
        let keep_bytes = options.keep_bytes.unwrap_or(limits::BACKLOG_BYTES);
        let terms = Terms { keep_bytes, is_temporary: options.name.is_none() };
        let (name, bookmark, [saved, start]) = match options.name {
            Some(name) => {
                let (bookmark, range) =
                    Bookmark::open(self, &name, terms, selection.digest()).await?;
                (name, Some(bookmark), range)
            }
            None => {
                let name = format!("temporary-{:016x}", crate::link::random());
                let start = consumers::subscribe(self, &name, terms).await?;
                (name, None, [start; 2])
            }
        };
        let reader = Reader::new(selection, self.link().worker.follow(&name, None, start), saved);
        let (tessel, reader, position) = (self.clone(), reader.into(), start.into());
        Ok(Feed(Arc::new(Shared { tessel, name, bookmark, reader, position })))
    }
}

impl Tx {
    /// A [snapshot](Tessel::snapshot) has exactly the transactions that the feed has up to this position.
    pub fn position(&self) -> impl Future<Output = Attempt<Position>> {
        self.operation("`Tx::position`", async {
            Ok(Position::new(self.welcome.cluster, self.core.position().await?))
        })
    }
}

impl Feed {
    /// Waits for the next transactions, of which there is at least one. It waits through outages too, and
    /// is safe to drop.
    pub async fn next(&self) -> Result<Vec<Transaction>> {
        loop {
            let transactions = self.poll().await?;
            if !transactions.is_empty() {
                return Ok(transactions);
            }
        }
    }

    /// As [`next`](Self::next), but it asks the hosts at most once, and so may return none.
    pub async fn poll(&self) -> Result<Vec<Transaction>> {
        self.poll_as(|it, selection| changes::decode(it, selection, self.0.tessel.cluster())).await
    }

    /// As [`poll`](Self::poll), with the changes as hosts store them, and the position after them.
    #[doc(hidden)]
    pub async fn poll_stored(&self) -> Result<(Vec<wire::Transaction>, wire::Position)> {
        Ok((self.poll_as(|it, _| Some(it)).await?, *self.0.position.lock()))
    }

    /// Every transaction up to this position has been returned. It advances while nothing changes, too.
    pub fn position(&self) -> Position {
        Position::new(self.0.tessel.cluster(), *self.0.position.lock())
    }

    /// Every transaction from before this time has been returned, by the hosts' clocks.
    #[doc(hidden)]
    pub async fn complete_until(&self) -> Option<SystemTime> {
        let reader = self.0.reader.lock().await;
        reader.ready.is_empty().then(|| reader.follower.complete_until().into())
    }

    /// See [`Follower::take_skew`].
    #[doc(hidden)]
    pub async fn take_skew(&self) -> Duration {
        self.0.reader.lock().await.follower.take_skew()
    }

    /// The latest time that any host's clock shows, and how far the clocks are known to differ.
    #[doc(hidden)]
    pub async fn latest_wall_time(&self) -> Result<(tessel_wire::WallTime, Duration)> {
        self.0.tessel.link().worker.latest_wall_time().await.map_err(Error::from_core)
    }

    /// Records that the consumer is done with everything up to `position`. It resumes there when it is
    /// next opened. A saved position never goes back.
    pub async fn save(&self, position: Position) -> Result<()> {
        let bookmark = self.bookmark()?;
        self.check_given(position).await?;
        bookmark.save(&self.0.tessel, position).await.map(drop)
    }

    /// As [`save`](Self::save), as part of a transaction. So what the transaction does about the changes
    /// up to there is done exactly once.
    pub fn save_in(&self, tx: &Tx, position: Position) -> impl Future<Output = Attempt<()>> {
        tx.operation("`Feed::save_in`", async move {
            let bookmark = self.bookmark()?;
            self.check_given(position).await?;
            bookmark.save_in(tx, position).await.map(drop)
        })
    }

    /// Saves `position`, and goes on from there. Use it with a snapshot's position, or with one that is
    /// kept in another database, beside the changes that it covers. A position that the cluster has not
    /// given, or has lost, fails with [`Error::FeedLost`].
    pub async fn seek(&self, position: Position) -> Result<()> {
        let (Shared { tessel, name, .. }, mut reader) = (&*self.0, self.0.reader.lock().await);
        self.check_given(position).await?;
        let [saved, start] = match &self.0.bookmark {
            Some(bookmark) => bookmark.save(tessel, position).await?,
            None => [position.within(tessel.cluster())?; 2],
        };
        *reader = Reader::new(
            reader.selection.clone(),
            tessel.link().worker.follow(name, None, start),
            saved,
        );
        *self.0.position.lock() = start;
        Ok(())
    }

    /// Has the hosts forget a feed that has no name. A consumer that has one stays until it is
    /// [dropped](Tessel::drop_feed).
    pub async fn close(self) -> Result<()> {
        match self.0.bookmark {
            Some(_) => Ok(()),
            None => self
                .0
                .tessel
                .link()
                .worker
                .unsubscribe(&self.0.name)
                .await
                .map_err(Error::from_core),
        }
    }

    async fn check_given(&self, position: Position) -> Result<()> {
        let Shared { tessel, name, .. } = &*self.0;
        let at = position.within(tessel.cluster())?;
        if position <= self.position() {
            return Ok(());
        }
        tessel.link().worker.check_position(name, at).await.map_err(Error::from_core)
    }

    fn bookmark(&self) -> Result<&Bookmark> {
        let why = "a feed that has no name cannot save a position";
        self.0.bookmark.as_ref().ok_or_else(|| Error::Misuse(why.into()))
    }

    async fn poll_as<T>(
        &self,
        convert: impl Fn(wire::Transaction, &Selection) -> Option<T>,
    ) -> Result<Vec<T>> {
        let reader = &mut *self.0.reader.lock().await;
        if reader.ready.is_empty() {
            match self.fetch(reader).await {
                Ok(()) | Err(Error::Unreachable(_) | Error::Disconnected) => {}
                // Whoever has taken over may have had the hosts drop what this reader asks for.
                Err(error) => return Err(self.trim(reader).await.err().unwrap_or(error)),
            }
        }
        // The mover of release 0.3 lets entries expire in the new parts before the switch, and so unseen.
        if reader.ready.front().is_some_and(|it| reader.selection.is_switch_of_0_3(it)) {
            return Err(Error::FeedLost(Loss::Respread));
        }
        let mut converted = Vec::new();
        if let Some(switch) = reader.ready.pop_front_if(|it| reader.selection.is_switch(it)) {
            reader.follower =
                self.0.tessel.link().worker.follow(&self.0.name, None, switch.position);
            (reader.is_placed, reader.ready) = (false, VecDeque::new());
            let (position, gone) = (switch.position, reader.selection.absorbed_by(switch));
            converted
                .extend(convert(gone, &reader.selection).inspect(|_| reader.returned = position));
        }
        let selection = &reader.selection;
        let (mut changes, mut position) = (0, reader.follower.position());
        while changes < CHANGES_AT_ONCE
            && let Some(next) = reader.ready.pop_front_if(|it| !selection.is_switch(it))
        {
            (changes, position) = (changes + next.changes.len(), next.position);
            converted.extend(convert(next, selection).inspect(|_| reader.returned = position));
        }
        *self.0.position.lock() =
            if reader.ready.is_empty() { reader.follower.position() } else { position };
        Ok(converted)
    }

    async fn fetch(&self, reader: &mut Reader) -> Result<()> {
        in_runtime(|| sleep_until(reader.poll_at)).await;
        let began = Instant::now();
        reader.poll_at = began + reader.interval;
        if reader.trim_at <= began {
            reader.trim_at = began + TRIM_INTERVAL;
            self.trim(reader).await?;
        }
        if !reader.is_placed {
            let (Shared { tessel, name, .. }, position) = (&*self.0, reader.follower.position());
            let (worker, range) = (tessel.link().worker.clone(), [reader.saved, position]);
            let place = || reader.selection.clone().at(worker, name.clone(), range).boxed();
            let placed = reader.placing.get_or_insert_with(place).await;
            reader.placing = None;
            reader.selection = placed?;
            reader.follower = tessel.link().worker.follow(name, reader.selection.vars(), position);
            reader.is_placed = true;
        }
        reader.ready = reader.follower.poll(reader.saved).await.map_err(Error::from_core)?.into();
        reader.interval = match reader.ready.is_empty() {
            true => (reader.interval + BUSY_INTERVAL / 4).min(IDLE_INTERVAL),
            false => BUSY_INTERVAL,
        };
        if reader.follower.has_more() {
            reader.poll_at = began;
        }
        Ok(())
    }

    /// Finds out how much the hosts may drop.
    async fn trim(&self, reader: &mut Reader) -> Result<()> {
        let quiet = [reader.returned, reader.follower.position()];
        reader.saved = match &self.0.bookmark {
            Some(bookmark) => bookmark.skip(&self.0.tessel, quiet).await?,
            None => quiet[1],
        };
        Ok(())
    }
}

impl std::fmt::Debug for Feed {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.debug_struct("Feed").field("name", &self.0.name).finish_non_exhaustive()
    }
}
