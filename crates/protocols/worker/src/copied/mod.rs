//! A variable with a copy on each host. It is built from values and counters, and hosts know nothing
//! of it.
//!
//! A copy is a value and a **stamp**, which marks the variable's changes. The *root* refers to all
//! the copies.
//!
//! - In every state, all copies have the same value and the same stamp. A write changes them all, and
//!   reads the root, so it conflicts with the adding of a copy.
//! - A stamp only rises, and does so exactly when the value changes. So any copy's stamp shows
//!   whether a value that a session has [cached](cache) is current.
//! - Only an override removes a copy. So a reader may use an old list of them, or a part of one.
//! - A copy's id follows from its root's and its host's. So a reader can find it while the root is away.
//!
//! A body that has asked no host anything yet is given the cached value, as an
//! [assumption](assumptions). Any other body reads the copy on a host that it has used.
//!
//! An operator's override may undo commits that a session remembers. So a stamp rises by a random step, lest
//! a new value get the stamp of a lost one. And a session that finds a copy missing fetches the list again.
//! An override may also leave the copies unequal. The next write of any value gives them all one new stamp. That write also
//! reaches the [`orphans`], which the root has forgotten.

mod assumptions;
mod cache;
mod orphans;

use std::collections::BTreeSet;
use std::sync::Arc;

use tessel_wire::{Content, HostId, Key, Shape, Value, VarId, limits};

pub(crate) use self::assumptions::{Reading, Stamps};
pub(crate) use self::cache::Cache;

use super::attempt::each;
use super::changes::Change;
use super::error::check_size;
use super::session::scramble;
use super::{Error, Stop, Tx, rules};

/// A variable with a copy on each host, named by its root.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Copied(pub VarId);

/// One host's copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HostCopy {
    /// The counter that rises with each of the variable's changes.
    pub stamp: Key,
    /// The cell that holds the value. Its id comes just after the stamp's.
    pub value: Key,
}

impl HostCopy {
    /// Where the copy that is made for `host` goes. Its maker is a hash, which no session has but by the
    /// chance that two sessions have the same. The root's host is left out, since a restore may change it.
    fn expected(var: Copied, host: HostId) -> Self {
        let place = u64::from(var.0.serial) << 32 | u64::from(host.0);
        let maker = scramble(scramble(var.0.maker) ^ place).max(1);
        let [stamp, value] = [0, 1].map(|serial| VarId { host, maker, serial }.head());
        Self { stamp, value }
    }

    fn ids(self) -> [VarId; 2] {
        [self.stamp.var, self.value.var]
    }
}

/// The copies that a root lists, in the order of their hosts. There is at least one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Copies(Arc<[HostCopy]>);

impl Copies {
    /// The copies that `root` lists, if it is the content of a root.
    pub fn listed_in(root: &Value) -> Option<Self> {
        let (pairs @ [_, ..], []) = root.refs().as_chunks::<2>() else { return None };
        let copy = |&[stamp, value]: &[VarId; 2]| {
            (value == VarId { serial: stamp.serial.wrapping_add(1), ..stamp })
                .then_some(HostCopy { stamp: stamp.head(), value: value.head() })
        };
        (root.bytes().is_empty() && root.refs().is_sorted()).then_some(())?;
        pairs.iter().map(copy).collect::<Option<_>>().map(Self)
    }

    /// Every copy.
    pub fn all(&self) -> &[HostCopy] {
        &self.0
    }

    fn on(&self, host: HostId) -> Option<HostCopy> {
        let at = self.0.partition_point(|copy| copy.stamp.host() < host);
        self.0.get(at).copied().filter(|copy| copy.stamp.host() == host)
    }

    /// The other copies, if some are left out and some are not.
    fn without(&self, is_left_out: impl Fn(HostCopy) -> bool) -> Option<Self> {
        let rest = Vec::from_iter(self.0.iter().copied().filter(|&copy| !is_left_out(copy)));
        (1..self.0.len()).contains(&rest.len()).then(|| Self(rest.into()))
    }

    fn has_stamp(&self, key: Key) -> bool {
        self.on(key.host()).is_some_and(|copy| copy.stamp == key)
    }

    /// The copy on the first of `hosts` that has one, or else on `home`, or else any.
    fn nearest(&self, hosts: impl IntoIterator<Item = HostId>, home: HostId) -> HostCopy {
        let near = hosts.into_iter().chain([home]).find_map(|host| self.on(host));
        near.unwrap_or(self.0[home.0 as usize % self.0.len()])
    }
}

impl Copied {
    /// The most copies. A write involves them all, and this leaves its request room for other hosts.
    pub const MAX_COPIES: usize = limits::HOSTS - 24;

    /// Makes a variable with its root on `home`, and a copy there and on each of `hosts`, as far as
    /// [`Self::MAX_COPIES`] allows.
    pub fn create(tx: &Tx, home: HostId, hosts: &[HostId], value: &Value) -> Result<Self, Stop> {
        check_size(value.weight(), limits::VALUE_BYTES)?;
        let mut others = Vec::from_iter(hosts.iter().copied().filter(|&host| host != home));
        others.sort_unstable();
        others.dedup();
        others.truncate(Self::MAX_COPIES - 1);
        check_total(value, others.len() + 1)?;
        let (var, mut refs) = (Self(tx.worker().session().names.variable(home)), Vec::new());
        for host in others.into_iter().chain([home]) {
            refs.extend(new_copy(tx, HostCopy::expected(var, host).ids(), 0, value)?);
        }
        tx.create_as(var.0, Shape::One(Content::Value(root_of(refs)))).map(|()| var)
    }

    /// The variable's value.
    pub async fn read(self, tx: &Tx) -> Result<Value, Stop> {
        if tx.is_on_cut() {
            return Box::pin(self.read_from_cut(tx)).await;
        }
        match tx.assume(self)? {
            Some(value) => Ok(value),
            None => Box::pin(self.read_from_hosts(tx)).await,
        }
    }

    /// The cache is neither used nor filled, since it may be older or newer than the cut.
    async fn read_from_cut(self, tx: &Tx) -> Result<Value, Stop> {
        tx.read(self.copies(tx).await?.nearest([self.0.host], tx.home()).value).await
    }

    /// Any copy will do, so it tries another if one cannot be reached.
    async fn read_from_hosts(self, tx: &Tx) -> Result<Value, Stop> {
        let mut tried = BTreeSet::new();
        loop {
            match self.read_nearest(tx).await {
                Err(Stop::Error(Error::Unreachable(Some(host))))
                    if tried.insert(host) && tx.worker().copied().avoid_copies(self, &tried) => {}
                read => return read,
            }
        }
    }

    async fn read_nearest(self, tx: &Tx) -> Result<Value, Stop> {
        let mut copies = match tx.cached_copies(self).await? {
            Some(copies) => match tx.assume_afresh(self, &copies).await? {
                Some(value) => return Ok(value),
                None => copies,
            },
            None => self.copies(tx).await?,
        };
        loop {
            let copy = tx.with(|state| {
                let is_read = |copy: &HostCopy| state.attempt.view.known(copy.value).is_some();
                let read = state.hosts_in_use().filter_map(|host| copies.on(host)).find(is_read);
                Ok(read.unwrap_or_else(|| copies.nearest(state.hosts_in_use(), tx.home())))
            })?;
            tx.note_reading(self, copies.clone())?;
            match (tx.read(copy.value).await, copies.without(|it| it == copy)) {
                // The root lists a copy that an override has lost.
                (Err(Stop::Error(Error::NotFound(_))), Some(others)) => copies = others,
                (read, _) => return read.inspect(|it| tx.worker().copied().note_value(self, it)),
            }
        }
    }

    /// Sets every copy. Returns the cell of one whose old value the attempt has read.
    pub async fn write(self, tx: &Tx, value: Value) -> Result<Key, Stop> {
        let (copies, mark) = self.copies_to_write(tx).await?;
        check_total(&value, copies.all().len())?;
        let near = copies.nearest([self.0.host], tx.home()).value;
        // Because it reads the stamps, a rerun locks them exclusively, and so readers wait for it.
        let stamps = Vec::from_iter(copies.all().iter().map(|copy| copy.stamp));
        let random = tx.worker().session().names.random();
        tx.hold(value.refs());
        tx.run(|attempt| {
            attempt.require_known(near, &stamps)?;
            stamps.iter().for_each(|&stamp| attempt.changes.change(stamp, Change::Add(0)));
            let stored = each(&stamps, |stamp| attempt.count(stamp))?;
            let highest = stored.iter().copied().fold(0, i64::max);
            let differ = stored.iter().any(|&it| it != highest) && rules::WritesLevelCopies.kept();
            let is_change = differ || attempt.read_stored(near)? != value;
            for (copy, stamp) in copies.all().iter().zip(stored) {
                attempt.write(copy.value, value.clone())?;
                let rise = if is_change { highest - stamp + mark.step(highest, random) } else { 0 };
                attempt.changes.change(copy.stamp, Change::Add(rise));
            }
            Ok(())
        })
        .await?;
        tx.worker().copied().forget_value(self);
        Ok(near)
    }

    /// Gives `host` a copy, unless it has one or there is no room for more. One that it has lost is only unlisted.
    pub(crate) async fn extend_to(self, tx: &Tx, host: HostId) -> Result<(), Stop> {
        let copies = self.copies(tx).await?;
        if let Some(copy) = copies.on(host) {
            let read = tx.count(copy.stamp).await;
            return read.map(drop).or_else(|stop| self.unlist_if_missing(tx, &copies, stop));
        } else if copies.all().len() >= Self::MAX_COPIES {
            return Ok(());
        }
        let source = copies.nearest([self.0.host], tx.home());
        let (stamp, value) = (tx.count(source.stamp).await?, tx.read(source.value).await?);
        check_total(&value, copies.all().len() + 1)?;
        let mut refs = Vec::from_iter(copies.all().iter().flat_map(|copy| copy.ids()));
        let mut ids = HostCopy::expected(self, host).ids();
        // A restore may have moved an earlier copy from this host, and another may merge the two hosts.
        if refs.iter().any(|it| it.maker == ids[0].maker) {
            ids = tx.worker().session().names.variables(host);
        }
        refs.extend(new_copy(tx, ids, stamp, &value)?);
        tx.write(self.0.head(), root_of(refs))
    }

    /// Reads the root, as a part of the transaction.
    async fn copies(self, tx: &Tx) -> Result<Copies, Stop> {
        let root = self.0.head();
        let copies = Copies::listed_in(&tx.read(root).await?).ok_or(Error::WrongKind(root))?;
        tx.with(|state| {
            state.attempt.view.leave_unwatched(root);
            Ok(copies)
        })
    }
}

fn new_copy(tx: &Tx, ids: [VarId; 2], stamp: i64, value: &Value) -> Result<[VarId; 2], Stop> {
    tx.create_as(ids[0], Shape::One(Content::Count(stamp)))?;
    tx.create_as(ids[1], Shape::One(Content::Value(value.clone())))?;
    Ok(ids)
}

fn root_of(mut refs: Vec<VarId>) -> Value {
    refs.sort_unstable();
    Value::new(&[], refs)
}

/// All the copies are written by one transaction, so together they must fit in one.
fn check_total(value: &Value, copies: usize) -> Result<(), Error> {
    let (size, limit) = (value.weight(), limits::TRANSACTION_BYTES);
    if size * copies <= limit {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{copies} copies of a value of {size} bytes are over the limit of {limit} bytes for one \
         transaction; keep a copied variable small"
    )))
}
