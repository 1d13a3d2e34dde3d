//! The four threads that use a data folder. Each sleeps until it has work.
//!
//! One thread appends to the log, and saves the peers' runs when one has restarted. The second saves snapshots and dormant
//! variables, hashes states and drops large values. The third, the *maintainer*, does the log's
//! slow work ahead of need, and saves the map. The fourth reads dormant variables back.
//!
//! An order to discard a replica passes through the first three threads, and so comes after
//! whatever each had been given. The maintainer saves the map, the log drops the entries, and the
//! maintainer then deletes the snapshot.

use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, Weak};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tessel_io::disk::{CheckId, DiskEvent, DiskJob, Litter, Snapshot};
use tessel_state::{Bundle, Fetch, State};
use tessel_wire::activity::Histogram;
use tessel_wire::log::{Point, Record};
use tessel_wire::{ClusterMap, HostId, Predecessors, Runs};

use crate::dormant::SpillWriter;
use crate::error::{Doing, Result, StoreError, if_room};
use crate::file::OwnedDir;
use crate::folder::{Lock, PREDECESSORS, RUNS, save_map};
use crate::log::{Appender, Batch, Limit, Maintainer, Pacer, SharedLedger};
use crate::{DiskGauge, snapshot, space};

/// How long the log must be quiet before its seal is worth a flush of its own.
const IDLE: Duration = Duration::from_millis(200);
/// How soon a request for a snapshot is repeated.
const REMIND: Duration = Duration::from_millis(200);
/// How often a batch that waits for snapshots looks again.
const PACE_REST: Duration = Duration::from_millis(10);
/// The pause after a snapshot that did not fit, in which the log has the room to itself.
const UNSAVED_REST: Duration = Duration::from_millis(500);

type Notify = Box<dyn Fn(Result<DiskEvent>) + Send + Sync>;

enum Append {
    Records(HostId, u64, Vec<Record>),
    Runs(Runs),
    Discard(HostId),
}

/// A running data folder. Dropping it finishes the jobs submitted, then unlocks the folder.
///
/// Its queues never refuse a job: the core bounds how much it leaves unreported.
pub struct Store {
    // Fields drop in order: closing the queues ends the threads, and the lock outlasts them.
    appends: Arc<Sender<Vec<Append>>>,
    snapshots: Sender<Bulk>,
    chores: Sender<Chore>,
    fetches: Sender<(HostId, Fetch)>,
    ledger: SharedLedger,
    flush_ns: Arc<AtomicU64>,
    flushes: Arc<Mutex<Histogram>>,
    dir: OwnedDir,
    limit: Limit,
    _threads: [Joined; 4],
    _lock: Lock,
}

impl Drop for Store {
    fn drop(&mut self) {
        self.dir.set_waits_for_room(false);
    }
}

enum Bulk {
    Snapshot(HostId, Box<Snapshot>),
    Load(HostId),
    Dormant(Arc<Bundle>),
    Digest(HostId, CheckId, Box<State>),
    Litter(Litter),
    Discard(HostId),
}

enum Chore {
    /// The ledger has changed in a way that may make work.
    Look,
    Map(Arc<ClusterMap>),
    Predecessors(Predecessors),
    /// The first step of discarding a replica, and the last.
    Discard(HostId),
    Delete(HostId),
}

impl Store {
    /// The node's predecessors, as they are on the disk. They also show whether recovery found damage.
    pub fn predecessors(&self) -> Result<Predecessors> {
        Ok(crate::folder::load_predecessors(&self.dir)?.unwrap_or_default())
    }

    pub(crate) fn start(
        dir: OwnedDir,
        log: Appender,
        limit: Limit,
        lock: Lock,
        notify: Notify,
    ) -> Result<Self> {
        let ledger = log.ledger().clone();
        let maintainer = Maintainer::new(dir.clone(), ledger.clone(), limit);
        let pacer = Pacer::new(dir.path.clone(), ledger.clone(), limit);
        let (flush_ns, flushes) = (Arc::<AtomicU64>::default(), Arc::<Mutex<_>>::default());
        let shared = Arc::new(Shared {
            dir: dir.clone(),
            ledger: ledger.clone(),
            flush_ns: flush_ns.clone(),
            flushes: flushes.clone(),
            notify: Mutex::new(Some(notify)),
        });
        // Declared first so that, if a thread cannot be started, the queues close before the wait.
        let (appending, saving, keeping, fetching);
        let (appends, append_queue) = channel();
        let (snapshots, snapshot_queue) = channel();
        let (chores, chore_queue) = channel();
        let (fetches, fetch_queue) = channel();
        let (after_append, after_save) = (chores.clone(), chores.clone());
        let appends = Arc::new(appends);
        let (to_log, discards) = (Arc::downgrade(&appends), snapshots.clone());
        appending = shared.spawn("tessel-log", |shared| {
            shared.append(log, pacer, append_queue, discards, after_append)
        })?;
        saving =
            shared.spawn("tessel-snapshot", |shared| shared.save(snapshot_queue, after_save))?;
        keeping =
            shared.spawn("tessel-keeper", |shared| shared.keep(maintainer, chore_queue, to_log))?;
        fetching = shared.spawn("tessel-fetch", |shared| shared.fetch(fetch_queue))?;
        let threads = [appending, saving, keeping, fetching];
        dir.set_waits_for_room(true);
        Ok(Self {
            dir,
            limit,
            appends,
            snapshots,
            chores,
            fetches,
            ledger,
            flush_ns,
            flushes,
            _threads: threads,
            _lock: lock,
        })
    }

    /// A gauge of the room that is left on the disk.
    pub fn gauge(&self) -> DiskGauge {
        DiskGauge::new(self.dir.path.clone(), self.ledger.clone(), self.limit)
    }

    /// Bounds on how much of the disk the data of `host` takes.
    pub fn stored_bytes(&self, host: HostId) -> RangeInclusive<u64> {
        self.ledger.lock().stored_bytes(host)
    }

    /// How long the last append to the log took with its flush. Each measurement is returned only
    /// once.
    pub fn take_flush_time(&self) -> Option<Duration> {
        Some(Duration::from_nanos(self.flush_ns.swap(0, Ordering::Relaxed)))
            .filter(|it| !it.is_zero())
    }

    /// How long each batch of the log has taken to write and flush.
    pub fn flush_times(&self) -> Histogram {
        self.flushes.lock().expect("recording does not panic").clone()
    }

    /// Hands over jobs, without waiting for the disk. The appends among them share one flush.
    pub fn submit(&self, jobs: impl IntoIterator<Item = DiskJob>) {
        // A send fails only if its thread has stopped, and that has been reported.
        let (mut appends, mut discards) = (Vec::new(), Vec::new());
        for job in jobs {
            match job {
                DiskJob::Append { host, number, records } => {
                    appends.push(Append::Records(host, number, records))
                }
                DiskJob::Runs(runs) => appends.push(Append::Runs(runs)),
                DiskJob::Discard(host) => discards.push(Chore::Discard(host)),
                DiskJob::Snapshot(host, snapshot) => {
                    self.ledger.lock().begin_saving(host);
                    _ = self.snapshots.send(Bulk::Snapshot(host, snapshot));
                }
                DiskJob::Load(host) => _ = self.snapshots.send(Bulk::Load(host)),
                DiskJob::Spill(bundle) => _ = self.snapshots.send(Bulk::Dormant(bundle)),
                DiskJob::Fetch(host, fetch) => _ = self.fetches.send((host, fetch)),
                DiskJob::Digest(host, check, state) => {
                    _ = self.snapshots.send(Bulk::Digest(host, check, state))
                }
                DiskJob::Dispose(litter) => _ = self.snapshots.send(Bulk::Litter(litter)),
                DiskJob::Predecessors(all) => _ = self.chores.send(Chore::Predecessors(*all)),
                DiskJob::Map(map) => _ = self.chores.send(Chore::Map(map)),
            }
        }
        if !appends.is_empty() {
            _ = self.appends.send(appends);
        }
        discards.into_iter().for_each(|discard| _ = self.chores.send(discard));
    }
}

/// What the threads share.
struct Shared {
    dir: OwnedDir,
    ledger: SharedLedger,
    /// See [`Store::take_flush_time`].
    flush_ns: Arc<AtomicU64>,
    flushes: Arc<Mutex<Histogram>>,
    /// The callback for events. The first failure removes it.
    notify: Mutex<Option<Notify>>,
}

impl Shared {
    fn spawn(
        self: &Arc<Self>,
        name: &str,
        work: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<Joined> {
        let shared = self.clone();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            crate::descriptors::wait_on_this_thread(&shared.dir);
            if let Err(error) = work(&shared)
                && let Some(notify) = shared.notify.lock().expect("notify does not panic").take()
            {
                notify(Err(error));
            }
        });
        Ok(Joined(Some(thread.doing("start a thread for", &self.dir.path)?)))
    }

    fn report(&self, events: impl IntoIterator<Item = DiskEvent>) {
        if let Some(notify) = &*self.notify.lock().expect("notify does not panic") {
            events.into_iter().for_each(|event| notify(Ok(event)));
        }
    }

    fn has_failed(&self) -> bool {
        self.notify.lock().expect("notify does not panic").is_none()
    }

    fn append(
        &self,
        mut log: Appender,
        mut pacer: Pacer,
        queue: Receiver<Vec<Append>>,
        bulk: Sender<Bulk>,
        chores: Sender<Chore>,
    ) -> Result<()> {
        let (mut batch, mut numbers) = (Batch::new(), Vec::new());
        loop {
            let first = match batch.is_empty() {
                true => queue.recv_timeout(IDLE),
                false => Ok(Vec::new()),
            };
            let first = match first {
                Ok(appends) => Some(appends),
                Err(_) => log.settle().map(|()| queue.recv().ok())?,
            };
            let Some(first) = first.filter(|_| !self.has_failed()) else { return Ok(()) };
            for append in first.into_iter().chain(queue.try_iter().flatten()) {
                match append {
                    Append::Records(host, number, records) => {
                        batch.push((host, records));
                        numbers.retain(|&(other, _)| other != host);
                        numbers.push((host, number));
                    }
                    Append::Runs(runs) => {
                        self.dir.with_room(|| self.dir.save(RUNS, &runs))?;
                        self.report([DiskEvent::RunsSaved(runs)]);
                    }
                    // This may free the room that the batch is waiting for, so it goes first.
                    Append::Discard(host) => {
                        let own = batch.extract_if(.., |it| it.0 == host).flat_map(|it| it.1);
                        let ballots = own.filter(|it| matches!(it, Record::Ballot(_)));
                        let records = ballots.chain([Record::Restart(Point::default())]).collect();
                        log.append(&vec![(host, records)])?;
                        let own = numbers.extract_if(.., |it| it.0 == host);
                        self.report(own.map(|(_, number)| DiskEvent::Flushed(host, number)));
                        _ = bulk.send(Bulk::Discard(host));
                    }
                }
            }
            if batch.is_empty() {
                pacer.end_wait();
                continue;
            }
            if self.dir.waits_for_room() && !pacer.admits(&batch) {
                self.await_snapshots(batch[0].0, &mut log, &chores)?;
                continue;
            }
            let began = Instant::now();
            let needs_maintenance = log.append(&batch)?;
            let took = began.elapsed();
            self.flush_ns.store(took.as_nanos() as u64, Ordering::Relaxed);
            self.report(numbers.drain(..).map(|(host, number)| DiskEvent::Flushed(host, number)));
            self.flushes.lock().expect("recording does not panic").record(took.as_micros() as u64);
            batch.clear();
            pacer.end_wait();
            if needs_maintenance {
                _ = chores.send(Chore::Look);
            }
        }
    }

    /// Asks for all that would shorten the log, while a batch of this host waits, and then rests.
    fn await_snapshots(
        &self,
        host: HostId,
        log: &mut Appender,
        chores: &Sender<Chore>,
    ) -> Result<()> {
        log.leave_full_segment(host)?;
        let laggards = Vec::from_iter(self.ledger.lock().laggards());
        self.report(laggards.into_iter().map(DiskEvent::WantSnapshot));
        _ = chores.send(Chore::Look);
        thread::sleep(PACE_REST);
        Ok(())
    }

    fn save(&self, queue: Receiver<Bulk>, chores: Sender<Chore>) -> Result<()> {
        let mut spill_writer = SpillWriter::new(&self.dir.path);
        for job in queue.iter().take_while(|_| !self.has_failed()) {
            let (host, snapshot) = match job {
                Bulk::Snapshot(host, snapshot) => (host, *snapshot),
                Bulk::Discard(host) => {
                    _ = chores.send(Chore::Delete(host));
                    continue;
                }
                Bulk::Digest(host, check, state) => {
                    let digest = self.reading_dormant(|| state.into_digest())?;
                    self.report([DiskEvent::Digested(host, check, digest)]);
                    continue;
                }
                Bulk::Load(host) => {
                    let (snapshot, _) = snapshot::load(&self.dir, host)?;
                    self.report([DiskEvent::Loaded(host, snapshot.into())]);
                    continue;
                }
                Bulk::Litter(litter) => {
                    drop(litter);
                    continue;
                }
                Bulk::Dormant(bundle) => {
                    // Without room, its variables stay in memory.
                    if_room(spill_writer.spill(&bundle))?;
                    continue;
                }
            };
            let point = snapshot.point;
            let free_bytes = space::free_bytes(&self.dir.path).unwrap_or(0);
            self.ledger.lock().begin_writing(host, free_bytes);
            let on_chunk = |bytes| self.ledger.lock().note_written(bytes);
            let saved =
                self.reading_dormant(|| snapshot::save(&self.dir, host, snapshot, on_chunk))?;
            self.ledger.lock().end_writing();
            let Some(saved) = if_room(saved)? else {
                tracing::warn!(%host, "the disk has no room for a snapshot");
                thread::sleep(UNSAVED_REST);
                self.ledger.lock().give_up_saving(host);
                self.report([DiskEvent::Unsaved(host, point)]);
                continue;
            };
            self.ledger.lock().end_saving(host, saved);
            self.report([DiskEvent::Saved(host, saved.point)]);
            _ = chores.send(Chore::Look);
        }
        Ok(())
    }

    fn fetch(&self, queue: Receiver<(HostId, Fetch)>) -> Result<()> {
        for (host, fetch) in queue.iter().take_while(|_| !self.has_failed()) {
            self.report([DiskEvent::Fetched(host, self.reading_dormant(|| fetch.read())?)]);
        }
        Ok(())
    }

    /// Reading a dormant variable back panics if the disk has lost it.
    fn reading_dormant<T>(&self, work: impl FnOnce() -> T) -> Result<T> {
        catch_unwind(AssertUnwindSafe(work))
            .map_err(|_| StoreError::damaged(&self.dir.path, "a dormant variable is unreadable"))
    }

    fn keep(
        &self,
        mut maintainer: Maintainer,
        queue: Receiver<Chore>,
        log: Weak<Sender<Vec<Append>>>,
    ) -> Result<()> {
        while !self.has_failed() {
            maintainer.tidy()?;
            self.report(
                maintainer.snapshot_requests(REMIND).into_iter().map(DiskEvent::WantSnapshot),
            );
            let timeout = if maintainer.is_over_limit() { REMIND } else { Duration::MAX };
            let first = match queue.recv_timeout(timeout) {
                Ok(chore) => chore,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) if self.has_failed() => break,
                Err(RecvTimeoutError::Disconnected) => return maintainer.close(),
            };
            let (mut newest, mut discards) = (None, Vec::new());
            for chore in [first].into_iter().chain(queue.try_iter()) {
                match chore {
                    Chore::Look => {}
                    Chore::Predecessors(all) => {
                        self.dir.with_room(|| self.dir.save(PREDECESSORS, &all))?
                    }
                    Chore::Map(map) => newest = Some(map),
                    Chore::Discard(host) => discards.push(Append::Discard(host)),
                    Chore::Delete(host) => {
                        maintainer.discard(host)?;
                        self.report([DiskEvent::Discarded(host)]);
                    }
                }
            }
            if let Some(map) = newest {
                self.dir.with_room(|| save_map(&self.dir, &map))?;
                self.report([DiskEvent::MapSaved(map)]);
            }
            if let Some(log) = log.upgrade().filter(|_| !discards.is_empty()) {
                _ = log.send(discards);
            }
        }
        Ok(())
    }
}

/// A thread that is waited for when this is dropped.
struct Joined(Option<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        _ = self.0.take().map(JoinHandle::join);
    }
}
