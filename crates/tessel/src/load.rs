//! Loading any number of entries into a map.
//!
//! A load takes its entries a **chunk** at a time, and gathers the next chunk while it stores one. A
//! chunk is divided into **ranges** of its keys' hashes. Threads store those side by side, each in
//! small transactions.
//!
//! - Equal keys are in one range, and chunks are stored in turn. So the last entry for a key wins.
//! - A load that fails names every commit of its own that may yet be applied.
//! - Each range lies within one part of a spread map, so a transaction involves only one host.

use std::borrow::Borrow;
use std::collections::HashMap;
use std::future::pending;
use std::num::NonZero;
use std::sync::Arc;
use std::{panic, thread};

use parking_lot::Mutex;
use serde::Serialize;
use tokio::runtime;
use tokio::sync::watch;

use crate::binding::{Branch, RecordLayout};
use crate::blocking::in_runtime;
use crate::key::Canonical;
use crate::key::marking::marked;
use crate::key::sorting::Collation;
use crate::kinds::spread::place_of;
use crate::{Attempt, Error, Failure, Handle, PartlyLoaded, Result, Tessel, Tx};

/// The first chunk is short, since nothing is known of the entries' sizes.
const FIRST_CHUNK: usize = 64;
/// The most entries in a chunk, and roughly the most bytes.
const CHUNK: (usize, usize) = (1 << 16, 6 << 20);
/// The same for a transaction, which holds up its host's other work for a few milliseconds.
const TRANSACTION: (usize, usize) = (1024, 512 << 10);
/// How many transactions run at once.
const THREADS: usize = 16;
/// What ends a transaction of [`Loader::add`].
const OCCUPIED: &str = "a key has an entry already";

/// A map of any kind, which [`Tessel::load`] can fill.
pub trait AnyMap: Handle {
    /// The type of its keys.
    type Key;
    /// The type of its values.
    type Value;
    /// Whether large inserts of different keys into one part may conflict.
    #[doc(hidden)]
    const INSERTS_CONFLICT: bool = false;

    /// Inserts these in order, and returns the value that each replaces. If it fails, it changes nothing.
    #[doc(hidden)]
    fn replace_many(
        &self,
        tx: &Tx,
        entries: &[(impl Serialize, impl Borrow<Self::Value>)],
    ) -> impl Future<Output = Attempt<Vec<Option<Self::Value>>>>;

    /// How many parts divide the keys' hashes evenly.
    #[doc(hidden)]
    fn part_count(&self, tx: &Tx) -> impl Future<Output = Attempt<usize>>;

    /// Its layout, if the prefixes of its keys choose their parts.
    #[doc(hidden)]
    fn partitions(&self, _: &Tx) -> impl Future<Output = Attempt<Option<Arc<RecordLayout>>>> {
        async { Ok(None) }
    }
}

impl Tx {
    /// The operation `insert_many`, for any kind of map.
    pub(crate) fn insert_many<M: AnyMap>(
        &self,
        map: &M,
        entries: &[(impl Serialize, impl Borrow<M::Value>)],
    ) -> impl Future<Output = Attempt<usize>> {
        let replacing = map.replace_many(self, entries);
        async { Ok(replacing.await?.iter().filter(|old| old.is_none()).count()) }
    }

    /// Runs `write`, and undoes what it has written if it fails.
    pub(crate) fn all_or_nothing<T>(&self, write: impl FnOnce() -> Attempt<T>) -> Attempt<T> {
        let branch = Branch::open(self);
        write().inspect_err(|_| _ = branch.abandon_failed())
    }
}

impl Tessel {
    /// Inserts any number of entries into a map, in many transactions, and returns how many there were.
    ///
    /// Now and then it tells `progress` how many of the first entries are on disk. **A load is not
    /// atomic.** If it fails or is dropped, those entries stay, and so may some later ones. It is safe to
    /// go on from that count. If a key comes twice, its last value wins.
    ///
    /// ```
    /// # #[tokio::main(flavor = "current_thread")]
    /// # async fn main() -> Result<(), Box<dyn std::error::Error>> {
    /// # let folder = tempfile::tempdir()?;
    /// # let tessel = tessel::Tessel::open(folder.path()).await?;
    /// let squares = tessel.spread_map::<u64, u64>().await?;
    /// let entries = (0..10_000).map(|n| (n, n * n));
    /// tessel.load(&squares, entries, |done| println!("{done} loaded")).await?;
    /// let some = tessel.atomically(async |tx| squares.get_many(tx, &[3, 10_000]).await).await?;
    /// assert_eq!(some, [Some(9), None]);
    /// # Ok(()) }
    /// ```
    pub async fn load<K, V>(
        &self,
        map: &(impl AnyMap<Key = K, Value = V> + Send + Sync + 'static),
        entries: impl IntoIterator<Item = (K, V)>,
        mut progress: impl FnMut(u64),
    ) -> Result<u64, PartlyLoaded>
    where
        K: Serialize + Send + Sync + 'static,
        V: Serialize + Send + Sync + 'static,
    {
        let (mut loaded, mut entries) = (0, entries.into_iter().fuse());
        let loader = Loader::new(self, map).await?;
        let mut chunk = Vec::from_iter(entries.by_ref().take(FIRST_CHUNK));
        while !chunk.is_empty() {
            let len = chunk.len() as u64;
            let (next_len, storing) =
                (next_chunk_len(&chunk), loader.clone().start(chunk, pending()));
            chunk = entries.by_ref().take(next_len).collect();
            storing.await.map_err(|failure| PartlyLoaded { loaded, ..failure })?;
            loaded += len;
            progress(loaded);
        }
        Ok(loaded)
    }
}

/// How many entries to gather after this chunk.
pub fn next_chunk_len(chunk: &[impl Serialize]) -> usize {
    how_many_fit(chunk, CHUNK).min(8 * chunk.len()).max(1)
}

/// How many entries like these are within a number of entries and of bytes, to judge by a sample.
fn how_many_fit(entries: &[impl Serialize], (most, bytes): (usize, usize)) -> usize {
    let sample = entries.iter().step_by(entries.len() / 32 + 1);
    let sizes =
        Vec::from_iter(sample.map(|it| rmp_serde::to_vec_named(it).map_or(0, |it| it.len())));
    let total = NonZero::new(sizes.iter().sum::<usize>());
    total.map_or(most, |total| (bytes * sizes.len() / total).clamp(1, most))
}

/// Stores chunks in one map.
#[derive(Clone)]
pub struct Loader<M> {
    tessel: Tessel,
    map: M,
    parts: usize,
    partitions: Option<Arc<RecordLayout>>,
    may_replace: bool,
}

impl<M> Loader<M>
where
    M: AnyMap + Send + Sync + 'static,
    M::Key: Serialize + Send + Sync + 'static,
    M::Value: Serialize + Send + Sync + 'static,
{
    /// Finds out how the map is divided.
    pub async fn new(tessel: &Tessel, map: &M) -> Result<Self> {
        let own = map.clone();
        let divide =
            async move |tx: &Tx| Ok((own.part_count(tx).await?, own.partitions(tx).await?));
        let (parts, partitions) = tessel.atomically(divide).await?;
        Ok(Self { tessel: tessel.clone(), map: map.clone(), parts, partitions, may_replace: true })
    }

    /// Stores `chunk` as far as it can without replacing an entry, and returns whether that was all of it. A binding
    /// must itself replace an entry, if it has to check that no field is dropped.
    pub async fn add(
        self,
        chunk: Vec<(M::Key, M::Value)>,
        stop: impl Future<Output = ()>,
    ) -> Result<bool, PartlyLoaded> {
        match (Self { may_replace: false, ..self }).start(chunk, stop).await {
            Err(PartlyLoaded { cause: Error::Invalid(why), .. }) if why == OCCUPIED => Ok(false),
            stored => stored.map(|()| true),
        }
    }

    /// Starts to store a chunk on other threads. They stop if the future is dropped, or once `stop` completes. The
    /// future then fails with [`Error::Cancelled`], and names the commits that they have left in doubt.
    pub fn start(
        self,
        chunk: Vec<(M::Key, M::Value)>,
        stop: impl Future<Output = ()>,
    ) -> impl Future<Output = Result<(), PartlyLoaded>> {
        let (wanted, _) = watch::channel(());
        let stopped = wanted.subscribe();
        let store = move || {
            let result = self.store_chunk(&chunk, &stopped);
            // The next chunk need not wait while this one is freed.
            tokio::task::spawn_blocking(move || drop(chunk));
            result
        };
        let mut storing = in_runtime(|| tokio::task::spawn_blocking(store));
        async move {
            let ended = tokio::select! {
                biased;
                ended = &mut storing => ended,
                () = stop => {
                    drop(wanted);
                    storing.await
                }
            };
            match ended.map_err(|failure| failure.try_into_panic()) {
                Ok(result) => result,
                Err(Ok(panic)) => panic::resume_unwind(panic),
                Err(Err(_runtime_ended)) => Err(Error::Closed.into()),
            }
        }
    }

    /// The hash by which a chunk is divided. Keys that find one entry must be stored in turn. So one that keeps the
    /// spelling it was given goes with the first that had any of its spellings, as `firsts` has them.
    fn hash_of(&self, key: &M::Key, firsts: &mut HashMap<u64, u64>) -> Result<u64> {
        let cluster = self.tessel.cluster();
        // All the spellings of a key have one part.
        if let Some(layout) = &self.partitions {
            let place =
                Canonical::in_cluster(cluster, &Collation::V0_4.spell(&marked(key)?))?.place;
            return Ok(layout.placed(&place.key, place.index));
        }
        let Canonical { place, others, .. } = Canonical::in_cluster(cluster, key)?;
        if others.first() != Some(&place.key) {
            return Ok(place.index);
        }
        let hashes = others.iter().map(|it| Ok(Canonical::in_cluster(cluster, it)?.place.index));
        let hashes = hashes.collect::<Result<Vec<_>>>()?;
        let first = hashes.iter().find_map(|it| firsts.get(it)).copied().unwrap_or(place.index);
        for hash in hashes {
            firsts.entry(hash).or_insert(first);
        }
        Ok(first)
    }

    fn store_chunk(
        &self,
        chunk: &[(M::Key, M::Value)],
        stop: &watch::Receiver<()>,
    ) -> Result<(), PartlyLoaded> {
        let batch_len = how_many_fit(chunk, TRANSACTION);
        let threads = chunk.len().div_ceil(batch_len).clamp(1, THREADS);
        let count =
            if M::INSERTS_CONFLICT { self.parts } else { threads.next_multiple_of(self.parts) };
        let mut ranges = vec![Vec::new(); count];
        let mut firsts = HashMap::new();
        for (key, value) in chunk {
            ranges[place_of(self.hash_of(key, &mut firsts)?, count)].push((key, value));
        }
        ranges.retain(|range| !range.is_empty());
        let (threads, ranges) = (ranges.len().min(THREADS), Mutex::new(ranges));
        let runtime = runtime::Handle::current();
        let work = || {
            let mut taken = std::iter::from_fn(|| ranges.lock().pop());
            taken
                .try_for_each(|range| runtime.block_on(self.store_range(&range, batch_len, stop)))
                .inspect_err(|_| ranges.lock().clear())
        };
        thread::scope(|scope| {
            // If no more threads can be started, this one does their work.
            let spawn = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
            let others = Vec::from_iter((1..threads).map_while(spawn));
            let own = work();
            let joined = others.into_iter().map(|it| it.join());
            joined
                .map(|it| it.unwrap_or_else(|panic| panic::resume_unwind(panic)))
                .fold(own, together)
        })
    }

    async fn store_range(
        &self,
        mut range: &[(&M::Key, &M::Value)],
        mut most: usize,
        stop: &watch::Receiver<()>,
    ) -> Result<(), PartlyLoaded> {
        while !range.is_empty() {
            let (batch, rest) = range.split_at(range.len().div_ceil(range.len().div_ceil(most)));
            let insert = async |tx: &Tx| {
                let replaced = self.map.replace_many(tx, batch).await?;
                match self.may_replace || replaced.iter().all(Option::is_none) {
                    true => Ok(()),
                    false => Err(Error::Invalid(OCCUPIED.into()).into()),
                }
            };
            let stopped = async { _ = stop.clone().changed().await };
            match self.tessel.atomically_until(stopped, insert).await {
                Ok(()) => range = rest,
                Err(Failure::NotApplied(Error::TooLarge { .. })) if batch.len() > 1 => {
                    most = batch.len() / 2
                }
                Err(Failure::NotApplied(error)) => return Err(error.into()),
                Err(Failure::InDoubt(id)) => {
                    let cause =
                        if stop.has_changed().is_err() { Error::Cancelled } else { Error::Closed };
                    return Err(PartlyLoaded { in_doubt: vec![id], ..cause.into() });
                }
            }
        }
        Ok(())
    }
}

/// The outcome of two threads' work. If either is in doubt, so is that, and for the same cause.
fn together(
    one: Result<(), PartlyLoaded>,
    other: Result<(), PartlyLoaded>,
) -> Result<(), PartlyLoaded> {
    match (one, other) {
        (Err(one), Err(mut other)) if !other.in_doubt.is_empty() => {
            other.in_doubt.extend(one.in_doubt);
            Err(other)
        }
        (one, other) => one.and(other),
    }
}
