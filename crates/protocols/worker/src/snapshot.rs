//! Attempts that read a cut, and not the live state.
//!
//! Such an attempt has the same operations and the same view as any other. But its answers come from
//! images, which never change, so they need no validity intervals and no confirmation.
//!
//! A program may keep a handle from a snapshot at once. So a read returns only when its references are [kept](Reader::keep).

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use tessel_wire::snapshot::{Contents, Page, Scan, Scope};
use tessel_wire::{Found, HostId, Key, Term, Timestamp, VarId, Want, limits, worker::Reason};

use super::changes::Changes;
use super::locks::Locks;
use super::reader::{Reader, inapt};
use super::tx::State;
use super::view::{Sighting, View};
use super::{Error, Stop, Tx, Worker, rules};

/// A snapshot forgets what it has read once that comes to this many bytes, so it has no limit of size.
const REMEMBERED_BYTES: usize = limits::TRANSACTION_BYTES;

/// Where an attempt's answers come from.
#[derive(Clone, Default)]
pub enum Source {
    #[default]
    Leaders,
    /// The cut on which a [slow call](crate::call) is being rerun.
    Rerun(Arc<Reader>),
    /// A snapshot that the program has asked for.
    Snapshot(Arc<Reader>),
}

/// One state of the whole cluster. It ends when this is dropped.
pub struct Snapshot(Tx);

impl Worker {
    /// Takes a snapshot that has every commit which returned before this call, and lasts for `life`.
    pub async fn snapshot(&self, life: Duration) -> Result<Snapshot, Error> {
        crate::call::refuse_nesting()?;
        let home = self.ready().await?.home;
        let reader = Reader::open(self, Scope::CLUSTER, life).await?;
        let locks = Locks::new(self.drive(|session, now| session.names.priority(now)));
        let tx = Tx::new(self.clone(), Reason::First, home, locks, None, false);
        tx.read_from(Source::Snapshot(reader.into()));
        Ok(Snapshot(tx))
    }
}

impl Snapshot {
    /// The handle through which it is read.
    pub fn tx(&self) -> &Tx {
        &self.0
    }

    /// Ends the snapshot. It fails if an operation has stopped it.
    pub fn finish(self) -> Result<(), Error> {
        match self.0.stopped() {
            Some(Stop::Error(error)) => Err(error),
            Some(_) => {
                let why = "a snapshot never changes, so nothing in it can retry or wait";
                Err(Error::Refused(why.into()))
            }
            None => Ok(()),
        }
    }
}

impl Drop for Snapshot {
    fn drop(&mut self) {
        self.0.clone().end();
    }
}

impl Tx {
    /// Whether this is a [`Snapshot`]'s.
    pub fn is_snapshot(&self) -> bool {
        self.snapshot_reader().is_ok()
    }

    /// Whether the attempt reads a cut, for a snapshot or for a slow call.
    pub fn is_on_cut(&self) -> bool {
        self.with(|state| Ok(!matches!(state.source, Source::Leaders))) == Ok(true)
    }

    /// What a snapshot has of an array, table, bag or queue, from this key on.
    pub async fn scan(&self, from: impl Into<Scan>) -> Result<Page, Stop> {
        let (reader, scan) = (self.snapshot_reader()?, from.into());
        let page = reader.page(scan).await?;
        if let Contents::Values(values) = &page.contents {
            let vars = values.iter().flat_map(|it| it.refs());
            keep(&reader, vars.map(|&var| (scan.from.host(), var)).collect()).await?;
        }
        self.with(|_| Ok(page))
    }

    /// A snapshot has exactly the transactions that the feed has up to this position.
    pub async fn position(&self) -> Result<tessel_wire::feed::Position, Stop> {
        let why = "only a snapshot has a position in the feed, and not a transaction";
        let reader = self.snapshot_reader().map_err(|_| Error::Refused(why.into()))?;
        Ok(reader.position().await?)
    }

    /// Asks now for the pages that [`Self::scan`] is soon to be called for.
    pub fn scan_ahead(&self, from: impl IntoIterator<Item = impl Into<Scan>>) -> Result<(), Stop> {
        let reader = self.snapshot_reader()?;
        from.into_iter().for_each(|from| reader.read_ahead(from.into()));
        Ok(())
    }

    pub(super) fn read_from(&self, source: Source) {
        _ = self.with(|state| {
            (state.source, state.attempt.forwards) = (source, Default::default());
            (state.attempt.may_presume, state.attempt.may_defer) = (false, false);
            Ok(())
        });
    }

    /// Brings the answers to all these questions into the view.
    pub(super) async fn learn_from_cut(
        &self,
        source: Source,
        wants: Vec<(Key, Want)>,
    ) -> Result<(), Stop> {
        let found = match source {
            Source::Leaders => unreachable!("that is no cut"),
            Source::Snapshot(reader) => {
                let (mut found, mut all) = (reader.look_up(wants).await?, Vec::new());
                self.follow_forwards(&reader, &mut found).await?;
                for (key, _, seen) in &found {
                    all.extend(
                        refs(&seen.found).iter().map(|&var| (self.locate(*key).host(), var)),
                    );
                }
                keep(&reader, all).await?;
                found
            }
            Source::Rerun(reader) => {
                // What the cut lacks may have been made since, so only a leader can call it missing.
                let look_up = async {
                    let mut found = reader.look_up(wants).await?;
                    self.follow_forwards(&reader, &mut found).await.map(|()| found)
                };
                let found = match look_up.await {
                    Ok(found) if found.iter().all(|it| it.2.found != Found::Missing) => found,
                    _ => return self.with(|_| Err(Stop::Conflict)),
                };
                for (key, _, seen) in found.iter().filter(|it| !refs(&it.2.found).is_empty()) {
                    self.hold_obtained(&[key.var]);
                    self.hold_obtained(&refs(&seen.found));
                    // The view will not tell which image a forwarded element's references came from.
                    let cell = self.locate(*key);
                    if cell != *key {
                        reader
                            .keep(refs(&seen.found).iter().map(|&var| (cell.host(), var)).collect())
                            .await?;
                    }
                }
                found
            }
        };
        self.with(|state| {
            for (key, want, seen) in found {
                if seen.found == Found::WrongKind {
                    return Err(Error::WrongKind(key).into());
                }
                state.remembered_bytes += seen.weight();
                let (until, term) = (Timestamp::LIMIT, Term(0));
                let new = Sighting { key, want, seen, until, term, round: 0, is_confirmed: true };
                if !new.is_apt() {
                    return Err(inapt().into());
                }
                state.attempt.view.admit(new)?;
            }
            match state.source {
                Source::Snapshot(_) => Ok(()),
                _ => state.check_reads_fit(),
            }
        })
    }

    pub(super) fn snapshot_reader(&self) -> Result<Arc<Reader>, Stop> {
        self.with(|state| match &state.source {
            Source::Snapshot(reader) => Ok(reader.clone()),
            _ => {
                Err(Error::Refused("only a snapshot can scan, and not a transaction".into()).into())
            }
        })
    }
}

impl State {
    /// Runs before each operation that may read.
    pub(super) fn prepare_snapshot_read(&mut self) -> Result<(), Error> {
        let Source::Snapshot(reader) = &self.source else { return Ok(()) };
        if self.remembered_bytes > REMEMBERED_BYTES {
            (self.attempt.view, self.remembered_bytes) = (View::default(), 0);
        }
        reader.life_left().map(drop)
    }

    /// Fails if an attempt that reads a cut has just written.
    pub(super) fn refuse_writes_to_cut(&mut self) -> Result<(), Stop> {
        match self.source {
            Source::Leaders => Ok(()),
            _ if self.attempt.changes.is_empty() => Ok(()),
            Source::Rerun(_) => {
                self.note(Stop::Conflict);
                Err(Stop::Conflict)
            }
            Source::Snapshot(_) => {
                self.attempt.changes = Changes::default();
                let why = "a snapshot can only be read; make changes with `atomically`";
                Err(Error::Refused(why.into()).into())
            }
        }
    }
}

async fn keep(reader: &Reader, refs: Vec<(HostId, VarId)>) -> Result<(), Error> {
    if rules::SnapshotsAdoptAsTheyRead.kept() { reader.keep(refs).await } else { Ok(()) }
}

fn refs(found: &Found) -> Cow<'_, [VarId]> {
    match found {
        Found::Value(value) | Found::Item { value, .. } => value.refs().into(),
        Found::Jobs(report) => report.values().flat_map(|job| job.refs()).copied().collect(),
        Found::Listing(listing) => listing.items.iter().flat_map(|it| it.refs()).copied().collect(),
        _ => Cow::default(),
    }
}
