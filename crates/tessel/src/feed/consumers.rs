//! Consumers, and their saved positions.
//!
//! A saved position is in an ordinary variable that has a name, so any transaction can move it.

use std::future::pending;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tessel_wire::feed::{self as wire, Lapse, Terms};
use tessel_wire::{ClusterId, Value, limits};
use tessel_worker::Standing;

use super::Position;
use super::selection::Digest;
use crate::{Attempt, Error, Result, TVar, Tessel, Tx};

/// The name of a consumer's variable is this, and then the consumer's own.
pub(super) const PREFIX: &str = "tessel/feed/";

/// Every count from this on is stored in the same number of bytes, so a full host lets a consumer reopen.
const FIRST_OPENING: u32 = 1 << 16;

/// Why a consumer cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message says what its variant means")]
pub enum Loss {
    #[error("{0}; drop it, and start again from a snapshot")]
    Lapsed(Lapse),
    #[error(
        "the position is in the feed of cluster {0}; after a restore, drop the consumer and start again from a snapshot"
    )]
    OtherCluster(ClusterId),
    #[error("it has been opened again elsewhere, or dropped")]
    TakenOver,
    #[error("its saved position is {0}, and cannot go back")]
    Saved(Position),
    #[error(
        "it was made to follow other variables; open it with those, or drop it and start again from a snapshot"
    )]
    OtherVariables,
    #[error(
        "release 0.3 has spread a collection that it follows; drop it, and start again from a snapshot"
    )]
    Respread,
}

/// How a consumer is doing. See [`Tessel::feeds`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Consumer {
    /// Its name.
    pub name: String,
    /// Where it would resume. A temporary consumer saves nothing.
    pub position: Option<Position>,
    /// The age of the oldest change that is kept for it.
    pub lag: Duration,
    /// About how much memory those changes take, at the host that has the most.
    pub kept_bytes: u64,
    /// It is lost once that is more than this.
    pub keep_bytes: u64,
    /// Why it cannot go on, if it cannot.
    pub loss: Option<Loss>,
}

/// What a consumer's variable holds.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Saved {
    tessel_feed_position: Position,
    /// No change that the selection with this digest follows comes between the two positions. So a
    /// consumer whose variables seldom change does not fall behind the others' changes.
    quiet_until: Position,
    selection: Digest,
    /// It rises each time that the consumer is opened. Only the last opener may save.
    openings: u32,
}

impl Saved {
    /// The saved position, and the one to read on from.
    fn range(self, cluster: ClusterId) -> Result<[wire::Position; 2]> {
        let saved = self.tessel_feed_position;
        Ok([saved.within(cluster)?, self.quiet_until.max(saved).within(cluster)?])
    }
}

/// Whether this is what a consumer's variable holds. A feed leaves those out, since a consumer that
/// saved after each transaction would otherwise never come to an end.
pub(super) fn is_saved_position(value: &Value) -> bool {
    value.bytes().starts_with(b"\x84\xb4tessel_feed_position")
}

/// One opener's right to a consumer's variable.
#[derive(Clone)]
pub(super) struct Bookmark {
    var: TVar<Saved>,
    opening: u32,
}

impl Bookmark {
    /// Takes a consumer over, or makes it. Also returns its [range](Saved::range).
    pub async fn open(
        tessel: &Tessel,
        name: &str,
        terms: Terms,
        selection: Digest,
    ) -> Result<(Self, [wire::Position; 2])> {
        let path = path_of(name)?;
        let take = |start| {
            let path = path.clone();
            tessel.atomically(async move |tx: &Tx| Self::take(tx, &path, start, selection).await)
        };
        if let Some(opened) = take(None).await? {
            return Ok(opened);
        }
        let start = Position::new(tessel.cluster(), subscribe(tessel, name, terms).await?);
        match take(Some(start)).await {
            Ok(opened) => Ok(opened.expect("it makes a consumer that is missing")),
            Err(error) => Err(withdraw(tessel, name, error).await),
        }
    }

    async fn take(
        tx: &Tx,
        path: &str,
        start: Option<Position>,
        selection: Digest,
    ) -> Attempt<Option<(Self, [wire::Position; 2])>> {
        let var = match (find(tx, path).await?, start) {
            (Some(var), _) => var,
            (None, None) => return Ok(None),
            (None, Some(at)) => {
                let var = tx.var(Saved {
                    tessel_feed_position: at,
                    quiet_until: at,
                    selection,
                    openings: FIRST_OPENING,
                })?;
                tx.register(path, &var).await.map(|()| var)?
            }
        };
        let saved = reopen(tx, &var).await?;
        let range = saved.range(tx.welcome.cluster)?;
        if saved.selection.chosen != selection.chosen {
            return Err(Error::FeedLost(Loss::OtherVariables).into());
        }
        Ok(Some((Self { var, opening: saved.openings }, range)))
    }

    pub async fn save(&self, tessel: &Tessel, position: Position) -> Result<[wire::Position; 2]> {
        let bookmark = self.clone();
        tessel.atomically(async move |tx| bookmark.save_in(tx, position).await).await
    }

    pub async fn save_in(&self, tx: &Tx, position: Position) -> Attempt<[wire::Position; 2]> {
        let old = self.read(tx).await?;
        let new = Saved { tessel_feed_position: position, ..old };
        let range = new.range(tx.welcome.cluster)?;
        if position < old.tessel_feed_position {
            return Err(Error::FeedLost(Loss::Saved(old.tessel_feed_position)).into());
        }
        self.var.write(tx, new).map(|()| range)
    }

    /// Notes that the reader has returned nothing between two positions. Returns where the consumer
    /// would resume.
    pub async fn skip(
        &self,
        tessel: &Tessel,
        [from, to]: [wire::Position; 2],
    ) -> Result<wire::Position> {
        let (bookmark, cluster) = (self.clone(), tessel.cluster());
        let skip = async move |tx: &Tx| {
            let saved = bookmark.read(tx).await?;
            let [position, start] = saved.range(cluster)?;
            if position < from || to <= start {
                return Ok(start);
            }
            let quiet_until = Position::new(cluster, to);
            bookmark.var.write(tx, Saved { quiet_until, ..saved }).map(|()| to)
        };
        tessel.atomically(skip).await
    }

    async fn read(&self, tx: &Tx) -> Attempt<Saved> {
        let saved = self.var.read(tx).await?;
        if saved.openings != self.opening {
            return Err(Error::FeedLost(Loss::TakenOver).into());
        }
        Ok(saved)
    }
}

/// Has the hosts keep their changes for a new consumer, and returns where it starts.
pub(super) async fn subscribe(tessel: &Tessel, name: &str, terms: Terms) -> Result<wire::Position> {
    match tessel.link().worker.subscribe(name, terms).await.map_err(Error::from_core) {
        Err(error) => Err(withdraw(tessel, name, error).await),
        start => start,
    }
}

/// Has the hosts forget a consumer that `error` kept from being made, unless another opener has made it.
async fn withdraw(tessel: &Tessel, name: &str, error: Error) -> Error {
    let path = format!("{PREFIX}{name}");
    let is_made = async move |tx: &Tx| Ok(find(tx, &path).await?.is_some());
    // This must run even if the error is that the caller's limit has passed.
    if let Ok(false) = tessel.atomically_until(pending(), is_made).await {
        _ = tessel.link().worker.unsubscribe(name).await;
    }
    error
}

impl Tessel {
    /// Ends a consumer, if there is one with this name, so that the hosts keep nothing more for it.
    ///
    /// If the connection is closed just after the commit, [`feeds`](Self::feeds) still lists it. Drop it again.
    pub async fn drop_feed(&self, name: &str) -> Result<()> {
        let path = path_of(name)?;
        // If some host is down, this fails before anything has changed.
        self.link().worker.standings(&[]).await.map_err(Error::from_core)?;
        let unregister = async move |tx: &Tx| {
            let Some(var) = find(tx, &path).await? else { return Ok(()) };
            reopen(tx, &var).await?;
            tx.unregister(&path).await.map(drop)
        };
        self.atomically(unregister).await?;
        // From here on, an error would wrongly say that the consumer is still there.
        crate::limited::lift();
        while let Err(tessel_worker::Error::Unreachable(_)) =
            self.link().worker.unsubscribe(name).await
        {}
        Ok(())
    }

    /// Has a consumer start from now, as if it had been dropped and made again. It stores nothing new, so it
    /// works on a full host. It does nothing if there is no such consumer.
    #[doc(hidden)]
    pub async fn restart_feed(&self, name: &str, keep_bytes: Option<u64>) -> Result<()> {
        let path = path_of(name)?;
        let take = async move |tx: &Tx| {
            let Some(var) = find(tx, &path).await? else { return Ok(None) };
            Ok(Some(Bookmark { opening: reopen(tx, &var).await?.openings, var }))
        };
        let bookmark = self.atomically(take).await?;
        self.link().worker.unsubscribe(name).await.map_err(Error::from_core)?;
        let Some(bookmark) = bookmark else { return Ok(()) };
        let keep_bytes = keep_bytes.unwrap_or(limits::BACKLOG_BYTES);
        let start = subscribe(self, name, Terms { keep_bytes, is_temporary: false }).await?;
        let at = Position::new(self.cluster(), start);
        let restart = async move |tx: &Tx| {
            let old = bookmark.read(tx).await?;
            bookmark.var.write(tx, Saved { tessel_feed_position: at, quiet_until: at, ..old })
        };
        self.atomically(restart).await
    }

    /// Every consumer of the feed, in the order of their names.
    pub async fn feeds(&self) -> Result<Vec<Consumer>> {
        let (worker, mut positions, mut done) = (&self.link().worker, Vec::new(), Vec::new());
        let known = worker.consumers().await.map_err(Error::from_core)?;
        if known.is_empty() {
            return Ok(Vec::new());
        }
        for (name, consumer) in &known {
            let path = format!("{PREFIX}{name}");
            let read = async move |tx: &Tx| match find(tx, &path).await? {
                Some(var) => {
                    var.read(tx).await.map(|it| Some(it.quiet_until.max(it.tessel_feed_position)))
                }
                None => Ok(None),
            };
            let position = self.atomically(read).await?;
            let at = position.and_then(|it| it.within(self.cluster()).ok());
            done.push((name.clone(), at.map_or(consumer.done, wire::Position::done)));
            positions.push(position);
        }
        let standings = worker.standings(&done).await.map_err(Error::from_core)?;
        let all = known.into_iter().zip(positions).zip(standings);
        Ok(Vec::from_iter(all.map(|(((name, known), position), Standing { lag, lapse })| {
            Consumer {
                name,
                position,
                lag: Duration::from_micros(lag.age_us),
                kept_bytes: lag.bytes,
                keep_bytes: known.terms.keep_bytes,
                loss: lapse.map(Loss::Lapsed),
            }
        })))
    }
}

fn path_of(name: &str) -> Result<String> {
    wire::check_name(name).map_err(Error::Invalid)?;
    Ok(format!("{PREFIX}{name}"))
}

async fn find(tx: &Tx, path: &str) -> Attempt<Option<TVar<Saved>>> {
    Ok(tx.find(path).await?.map(|handle| handle.cast()).transpose()?)
}

/// Takes away the last opener's right to save.
async fn reopen(tx: &Tx, var: &TVar<Saved>) -> Attempt<Saved> {
    let old = var.read(tx).await?;
    let new = Saved { openings: old.openings.wrapping_add(1), ..old };
    var.write(tx, new).map(|()| new)
}
