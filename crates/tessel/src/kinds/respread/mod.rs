//! Giving a spread collection new parts on other hosts, while programs use it.
//!
//! 1. The old parts are copied from snapshots, again and again while that brings the copy closer.
//! 2. Their hosts [freeze](Freeze) them. Calls that would change them wait, and the last changes are copied.
//! 3. One commit lists the new parts in the collection's own variable, and deletes the old ones. Workers
//!    then find those missing, and read the list again.
//!
//! Nothing refers to the new parts before that commit, and a freeze lapses by itself. So a mover that
//! fails leaves only garbage, and a backup has the collection either wholly as before or wholly as after.

mod copy;

use std::convert::Infallible;
use std::time::{Duration, Instant};

use tessel_wire::{Content, Freeze, HostId, Shape, Value};
use tokio::time::sleep;

use self::copy::Copier;
use super::record_map::layout::RecordLayout;
use crate::{AnyHandle, Attempt, Error, Id, Kind, Result, Tessel, Tx};

/// The parts are frozen once a pass has found no more changes than this, or has not halved them.
const FEW_CHANGES: u64 = 10_000;
const RENEW_EVERY: Duration = Duration::from_secs(1);
/// How many deleted parts a host remembers, so that it can wake the calls that were parked on them.
const DELETIONS_KEPT: usize = 256;
const FILL_SAMPLES: u64 = 7;

/// What spreading a collection anew has taken.
#[derive(Clone, Copy, Debug)]
pub struct Respread {
    /// How many cells were written, some of them more than once.
    pub copied: u64,
    /// For how long the calls that change the collection had to wait.
    pub frozen: Duration,
}

/// The parts that a spread collection has now.
pub async fn parts_of_spread(tessel: &Tessel, collection: &AnyHandle) -> Result<Vec<Id>> {
    Ok(tessel.atomically(async |tx| read_layout(tx, collection).await).await?.parts)
}

/// Moves a spread collection's content into one new part on each of `hosts`. After an error it is as it was.
pub async fn respread(
    tessel: &Tessel,
    collection: &AnyHandle,
    hosts: &[HostId],
) -> Result<Respread> {
    tessel.require_upgrade("spread a collection anew").await?;
    // A commit on one host is shown before it is durable, and workers would remember what they saw.
    if hosts.iter().all(|&host| host == collection.id().var.host) {
        return Err(Error::Invalid("a collection is spread anew over at least two hosts".into()));
    }
    let old = tessel.atomically(async |tx| read_layout(tx, collection).await).await?;
    let create = async |tx: &Tx| create_parts(tx, collection.id(), old.parts[0], hosts).await;
    let (new, fill) = tessel.atomically(create).await?;
    let copier = Copier::new(tessel, collection.id(), &old.parts, &new, fill);
    let (mut copied, mut before) = (0, u64::MAX);
    loop {
        let changes = copier.pass().await?;
        copied += changes;
        if changes <= FEW_CHANGES || changes > std::mem::replace(&mut before, changes) / 2 {
            break;
        }
    }
    let mover = Mover { tessel, collection, old: &old, new: &new, token: crate::link::random() };
    let began = Instant::now();
    let changes = mover.finish(&copier).await?;
    Ok(Respread { copied: copied + changes, frozen: began.elapsed() })
}

/// A collection's parts. It has counter fields only if it is a record map.
pub(crate) async fn read_layout(tx: &Tx, collection: &AnyHandle) -> Attempt<RecordLayout> {
    let id = tx.admit(collection)?;
    let layout = match id.kind {
        Kind::RecordMap => RecordLayout::stored_in(&tx.core.read(id.var.head()).await?),
        Kind::SpreadMap | Kind::SpreadVarArray | Kind::SpreadCounterArray => {
            let parts: Vec<AnyHandle> = tx.decode(&tx.core.read(id.var.head()).await?, id)?;
            let parts = Vec::from_iter(parts.iter().map(AnyHandle::id));
            (!parts.is_empty()).then_some(RecordLayout { parts, counters: Vec::new() })
        }
        _ => {
            let why = format!("{id} is not a spread map, a spread array or a record map");
            return Err(Error::Invalid(why).into());
        }
    };
    Ok(layout.ok_or(Error::Mislabelled(id.var.head()))?)
}

/// Makes the new parts. If they are arrays, it also returns what their elements hold.
async fn create_parts(
    tx: &Tx,
    whole: Id,
    first: Id,
    hosts: &[HostId],
) -> Attempt<(Vec<AnyHandle>, Option<Content>)> {
    let fill = match whole.kind {
        Kind::SpreadMap | Kind::RecordMap => None,
        _ if first.extent == 0 => {
            return Err(Error::Invalid(format!("{whole} has no elements")).into());
        }
        kind => Some(choose_fill(tx, kind, first).await?),
    };
    let part = |(place, &host): (u64, &HostId)| {
        let len = whole.extent.saturating_sub(place).div_ceil(hosts.len() as u64);
        let table = if whole.kind == Kind::RecordMap { Shape::RecordTable } else { Shape::Table };
        let shape = fill.clone().map_or(table, |fill| Shape::Array { len, fill });
        tx.on(host).create(first.kind, len, shape)
    };
    Ok(((0..).zip(hosts).map(part).collect::<Attempt<_>>()?, fill))
}

/// The commonest content in a sample of a part's elements, since elements that hold the fill take no room.
/// It has no handle, because an array keeps what its fill refers to even when no element does.
async fn choose_fill(tx: &Tx, whole: Kind, part: Id) -> Attempt<Content> {
    let indexes = (0..part.extent).step_by(part.extent.div_ceil(FILL_SAMPLES) as usize);
    let mut sample = Vec::new();
    for key in indexes.map(|index| part.var.at(index)) {
        sample.push(match whole {
            Kind::SpreadVarArray => Content::Value(tx.core.read(key).await?),
            _ => Content::Count(tx.core.count(key).await?),
        });
    }
    sample.retain(|it| it.refs().is_empty());
    match sample.iter().max_by_key(|&it| sample.iter().filter(|&other| other == it).count()) {
        Some(commonest) => Ok(commonest.clone()),
        None => Ok(Content::Value(tx.encode(&())?)),
    }
}

struct Mover<'a> {
    tessel: &'a Tessel,
    collection: &'a AnyHandle,
    old: &'a RecordLayout,
    new: &'a [AnyHandle],
    token: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Freeze,
    Renew,
    Replace,
}

impl Mover<'_> {
    /// Returns how many cells it has copied.
    async fn finish(&self, copier: &Copier<'_>) -> Result<u64> {
        self.commit(Stage::Freeze).await?;
        // This commits only once every host has the freeze, and has decided the commits from before it.
        self.commit(Stage::Renew).await?;
        let changes = tokio::select! {
            changes = copier.pass() => changes?,
            Err(error) = self.keep_renewing() => return Err(error),
        };
        self.commit(Stage::Replace).await.map(|()| changes)
    }

    async fn keep_renewing(&self) -> Result<Infallible> {
        loop {
            sleep(RENEW_EVERY).await;
            self.commit(Stage::Renew).await?;
        }
    }

    async fn commit(&self, stage: Stage) -> Result<()> {
        // The new parts' hosts learn from this write how long their copies have been true.
        let new = self.new.iter().map(AnyHandle::id).filter(|_| stage == Stage::Replace);
        let parts = self.old.parts.iter().copied().chain(new);
        let mut keys = Vec::from_iter(parts.map(|part| Freeze::key(part.var.host)));
        keys.sort();
        keys.dedup();
        let body = async |tx: &Tx| {
            for (&key, stored) in keys.iter().zip(tx.core.read_many(&keys).await?) {
                let mut record = Freeze::stored_in(&stored).unwrap_or_default();
                self.advance(&mut record, key.host(), stage)?;
                tx.core.write(key, record.to_value())?;
            }
            if read_layout(tx, self.collection).await? != *self.old {
                return Err(Error::Invalid("it has been spread anew meanwhile".into()).into());
            }
            if stage == Stage::Replace {
                tx.core.write(self.collection.id().var.head(), self.new_layout(tx)?)?;
            }
            Ok(())
        };
        self.tessel.atomically(body).await
    }

    fn advance(&self, record: &mut Freeze, host: HostId, stage: Stage) -> Result<()> {
        let own = self.old.parts.iter().map(|part| part.var).filter(|var| var.host == host);
        let own = Vec::from_iter(own);
        let fail = |why| Err(Error::Invalid(format!("{why}, so nothing was changed; try again")));
        record.writes += 1;
        match stage {
            _ if own.is_empty() => {}
            Stage::Freeze if !record.frozen.is_empty() => {
                return fail("another collection is being spread");
            }
            Stage::Freeze => (record.frozen, record.token) = (own, self.token),
            _ if record.frozen != own || record.token != self.token => {
                return fail("a host did not hear from this process in time");
            }
            Stage::Renew => {}
            Stage::Replace => {
                record.deleted.drain(..record.deleted.len().saturating_sub(DELETIONS_KEPT));
                record.deleted.append(&mut record.frozen);
            }
        }
        Ok(())
    }

    fn new_layout(&self, tx: &Tx) -> Result<Value> {
        match self.collection.kind() {
            Kind::RecordMap => tx.encode(&(self.new.to_vec(), self.old.counters.clone())),
            _ => tx.encode(&self.new.to_vec()),
        }
    }
}
