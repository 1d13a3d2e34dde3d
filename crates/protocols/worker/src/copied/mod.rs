//! A variable with a copy on each host. It is built from values and counters.
//!
//! A copy is a value and a **stamp**, which marks the variable's changes. The *root* lists the copies. The one
//! beside the root is the variable's **own** copy, and the others have [disposable](VarId::is_disposable) ids.
//!
//! - In every state, all copies have the same value and the same stamp. A write changes them all, and
//!   reads the root, so it conflicts with the adding of a copy.
//! - A stamp rises exactly when the value changes. So any copy's stamp shows whether a value that a session
//!   has [cached](cache) is current. It rises by a random step, lest a new value get the stamp of one that an override lost.
//! - Every copy that exists is listed. A copy is made in the commit that lists it, and is unlisted only by a commit
//!   that finds it missing. So a reader may use an old list, or a part of one.
//! - A host may drop any copy but the own one, and [readers make it again](mending). After an override, which can break the
//!   rules above, every host drops those with disposable ids (`host/src/overrides.rs`).
//! - Earlier releases gave every copy an ordinary id, so no host would drop it. Such a copy is **outdated**. It is
//!   written for their readers, and is never read here.
//! - A copy's id follows from its root's and its host's. So a reader can find it while the root is away.
//!
//! A body that has asked no host anything yet is given the cached value, as an
//! [assumption](assumptions). Any other body reads the copy on a host that it has used.

mod assumptions;
mod cache;
mod mending;

use std::collections::BTreeSet;
use std::sync::Arc;

use tessel_wire::{Content, HostId, Key, Shape, Value, VarId, limits};

pub(crate) use self::assumptions::{Reading, Stamps};
pub(crate) use self::cache::Cache;
pub(crate) use self::mending::Chores;

use super::attempt::each;
use super::changes::Change;
use super::error::check_size;
use super::session::scramble;
use super::{Error, Stop, Tx, rules};

/// The most that one change adds to a stamp. That leaves room for a million million changes.
const MAX_STEP: u64 = 1 << 24;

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
    fn with_stamp(stamp: VarId) -> Self {
        let [stamp, value] = stamp.copy().map(VarId::head);
        Self { stamp, value }
    }

    /// Where the disposable copy that is made for `host` goes.
    fn disposable(var: Copied, host: HostId) -> Self {
        Self::with_stamp(VarId::disposable(host, Self::hash(var, host)))
    }

    /// The same for an own or outdated copy. No session has its maker, but by the chance that two sessions have the same.
    fn ordinary(var: Copied, host: HostId) -> Self {
        Self::with_stamp(VarId { host, maker: Self::hash(var, host).max(1), serial: 0 })
    }

    /// The root's host is left out, since a restore may change it.
    fn hash(var: Copied, host: HostId) -> u64 {
        scramble(scramble(var.0.maker) ^ (u64::from(var.0.serial) << 32 | u64::from(host.0)))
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

    /// The copy that `var` has always had beside its root. A restore that merges hosts may bring others there.
    pub fn own(&self, var: Copied) -> HostCopy {
        let is_own =
            |it: &&HostCopy| it.stamp.host() == var.0.host && !it.stamp.var.is_disposable();
        *self.0.iter().find(is_own).unwrap_or(&self.0[0])
    }

    /// The own copy, and the disposable ones on other hosts.
    fn readable(&self, var: Copied) -> Self {
        let own = self.own(var);
        let is_spare =
            |it: HostCopy| it.stamp.var.is_disposable() && it.stamp.host() != own.stamp.host();
        let is_outdated = |it| it != own && !is_spare(it) && rules::OutdatedCopiesAreNotRead.kept();
        self.without(is_outdated).unwrap_or_else(|| self.clone())
    }

    /// The copies on other hosts than the root's that have ordinary ids.
    fn outdated(&self, var: Copied) -> impl Iterator<Item = HostCopy> + use<> {
        let (all, own) = (Vec::from(self.all()), self.own(var));
        all.into_iter()
            .filter(move |it| it.stamp.host() != own.stamp.host() && !it.stamp.var.is_disposable())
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

    pub(crate) fn has_key(&self, key: Key) -> bool {
        self.on(key.host()).is_some_and(|copy| [copy.stamp, copy.value].contains(&key))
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
        let var = Self(tx.worker().session().names.variable(home));
        let others = others.into_iter().map(|host| HostCopy::disposable(var, host));
        let mut refs = Vec::new();
        for copy in others.chain([HostCopy::ordinary(var, home)]) {
            refs.extend(new_copy(tx, copy.ids(), 0, value)?);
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
        tx.read(self.copies(tx).await?.own(self).value).await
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
            None => self.copies(tx).await?.readable(self),
        };
        loop {
            let copy = tx.with(|state| {
                let is_read = |copy: &HostCopy| state.attempt.view.known(copy.value).is_some();
                let read = state.hosts_in_use().filter_map(|host| copies.on(host)).find(is_read);
                Ok(read.unwrap_or_else(|| copies.nearest(state.hosts_in_use(), tx.home())))
            })?;
            tx.note_reading(self, copies.clone())?;
            match (tx.read(copy.value).await, copies.without(|it| it == copy)) {
                (Err(Stop::Error(Error::NotFound(key))), Some(others)) => {
                    copies = tx.ignore_dropped(key).map(|()| others)?
                }
                (read, _) => return read.inspect(|it| tx.worker().copied().note_value(self, it)),
            }
        }
    }

    /// Sets every copy. Returns the cell of one whose old value the attempt has read.
    pub async fn write(self, tx: &Tx, value: Value) -> Result<Key, Stop> {
        let (copies, stamps) = self.copies_to_write(tx).await?;
        check_total(&value, copies.all().len())?;
        let own = copies.own(self).value;
        let step = 1 + (tx.worker().session().names.random() % MAX_STEP) as i64;
        tx.hold(value.refs());
        tx.run(|attempt| {
            stamps.iter().for_each(|&stamp| attempt.changes.change(stamp, Change::Add(0)));
            let stored = each(&stamps, |stamp| attempt.count(stamp))?;
            let highest = stored.iter().copied().fold(0, i64::max);
            // An override may have left an outdated copy behind the others, or ahead.
            let differ = stored.iter().any(|&it| it != highest) && rules::WritesLevelCopies.kept();
            let is_change = differ || attempt.read_stored(own)? != value;
            for (copy, stamp) in copies.all().iter().zip(stored) {
                attempt.write(copy.value, value.clone())?;
                let rise = if is_change { highest - stamp + step } else { 0 };
                attempt.changes.change(copy.stamp, Change::Add(rise));
            }
            Ok(())
        })
        .await?;
        tx.worker().copied().forget_value(self);
        Ok(own)
    }

    /// Reads the stamps and the own value, and unlists the copies that are missing. Returns the others, and their stamps.
    async fn copies_to_write(self, tx: &Tx) -> Result<(Copies, Vec<Key>), Stop> {
        loop {
            let copies = self.copies(tx).await?;
            // Because it reads the stamps, a rerun locks them exclusively, and so readers wait for it.
            let stamps = Vec::from_iter(copies.all().iter().map(|copy| copy.stamp));
            match tx.run(|attempt| attempt.require_known(copies.own(self).value, &stamps)).await {
                Ok(()) => return Ok((copies, stamps)),
                Err(stop) => self.unlist_if_missing(tx, &copies, stop)?,
            }
        }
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
