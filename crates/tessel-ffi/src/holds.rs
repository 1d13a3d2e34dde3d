//! Keeping the variables that a client has handles on.
//!
//! A handle keeps its variable from the moment that it exists until it is dropped, whatever its
//! connection is doing. It can outlast that connection, be inherited by a forked child, or arrive in
//! a pickle. So a variable is not kept by one connection, but by the process's one [`Hold`] on it.
//!
//! - Every handle on the variable shares that hold, and so does every request that has such a handle
//!   among its [arguments](crate::Arguments). So does that request's attempt, until it ends.
//! - Whenever a handle is made, each connection that is holding its variable takes the hold, since the
//!   handle may have come from there. Other connections spend nothing on it.
//!   That includes a closed one whose session lasts, since a call can deliver its results after the close.
//! - A spread array's element may come from a remembered directory, and so from no host. Its hold keeps the array's.
//! - If no open connection has a hold, the oldest open one takes it, as soon as there is one.
//! - A connection that has been closed keeps its holds, until another is sure to keep them.
//! - A forked child has no connection at first. Its parent's connections to a cluster keep its handles
//!   until it releases the locks that it inherited for that cluster: see [`Fork`]. Until then each of
//!   its new connections takes every hold, because any of them may release those locks.
//!
//! Python uses the list only under the GIL, so no fork finds it locked.

use std::mem;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tessel::binding::{self, Fork, Holder, LivenessLock, Variable};
use tessel::{AnyHandle, ClusterId, Dynamic, Tx};

static ALL: Mutex<All> = Mutex::new(All {
    holders: Vec::new(),
    holds: FxHashMap::with_hasher(FxBuildHasher),
    forks: Vec::new(),
    inherited: Vec::new(),
});

struct All {
    /// The open connections, and those that have been closed but whose sessions last.
    holders: Vec<Weak<Keeper>>,
    holds: FxHashMap<Variable, Weak<Hold>>,
    /// The forks that are under way, each with the thread that is making it.
    forks: Vec<(ThreadId, FxHashMap<ClusterId, Fork>)>,
    /// This process's shares of its ancestors' locks.
    inherited: Vec<(ClusterId, Arc<LivenessLock>)>,
}

/// Keeps one variable.
pub struct Hold {
    handle: AnyHandle,
    copies: AssertUnwindSafe<Mutex<Copies>>,
    /// The hold on the spread array that the variable is a part of, once an element has come from that.
    array: OnceLock<Arc<Hold>>,
}

/// A copy of a handle from each connection that holds its variable.
type Copies = Vec<(Arc<Keeper>, AnyHandle)>;

struct Keeper {
    holder: Holder,
    is_open: AtomicBool,
}

/// Lets a connection take holds, for as long as this lasts.
pub struct Enlisted(Arc<Keeper>);

impl Keeper {
    fn is_open(&self) -> bool {
        self.is_open.load(Ordering::Relaxed)
    }

    fn keep_for_child(&self, forks: &mut FxHashMap<ClusterId, Fork>) {
        forks.entry(self.holder.cluster()).or_insert_with(Fork::begin).cover(&self.holder);
    }
}

impl Drop for Enlisted {
    fn drop(&mut self) {
        let all = ALL.lock();
        self.0.is_open.store(false, Ordering::Relaxed);
        for hold in all.holds.values().filter_map(Weak::upgrade) {
            hold.pass_on(&all);
            hold.drop_spare_copies();
        }
    }
}

impl Enlisted {
    /// Has this connection take the hold of a handle that came from outside the process.
    pub fn adopt(&self, handle: &AnyHandle) {
        let hold = Hold::on(handle, false);
        let _all = ALL.lock();
        hold.add(&self.0);
        self.0.holder.adopt(handle);
    }
}

impl All {
    /// The connections to `cluster`, oldest first.
    fn keepers(&self, cluster: ClusterId) -> impl Iterator<Item = Arc<Keeper>> {
        let keepers = self.holders.iter().filter_map(Weak::upgrade);
        keepers.filter(move |it| it.holder.cluster() == cluster)
    }

    /// The hold on the variable of `handle`. If it is new, no connection has it yet.
    fn hold(&mut self, handle: &AnyHandle) -> Arc<Hold> {
        let variable = binding::variable(handle);
        self.holds.get(&variable).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (copies, array) = Default::default();
            let hold = Arc::new(Hold { handle: handle.clone(), copies, array });
            list(&mut self.holds, variable, &hold);
            hold
        })
    }
}

impl Hold {
    /// The process's hold on the variable of `handle`. A handle may come from no connection. Unless its caller
    /// will choose one, `any_may_enrol` it, so they all take it and the first call that uses it tells its host.
    fn on(handle: &AnyHandle, any_may_enrol: bool) -> Arc<Self> {
        let (variable, mut all) = (binding::variable(handle), ALL.lock());
        let hold = all.hold(handle);
        let keepers = || all.keepers(variable.0);
        keepers().filter(|it| it.holder.may_have_given(handle)).for_each(|it| hold.add(&it));
        if any_may_enrol && hold.copies.lock().is_empty() {
            keepers().filter(|it| it.is_open()).for_each(|it| hold.add(&it));
        }
        hold.pass_on(&all);
        if hold.copies.lock().is_empty() {
            keepers().for_each(|it| hold.add(&it));
        }
        hold
    }

    fn add(&self, keeper: &Arc<Keeper>) {
        let mut copies = self.copies.lock();
        if !copies.iter().any(|it| Arc::ptr_eq(&it.0, keeper)) {
            copies.extend(keeper.holder.hold(&self.handle).map(|copy| (keeper.clone(), copy)));
        }
    }

    fn has_open_copy(&self) -> bool {
        self.copies.lock().iter().any(|(keeper, _)| keeper.is_open())
    }

    /// Has the oldest open connection take this hold, unless an open one has it.
    fn pass_on(&self, all: &All) {
        if !self.has_open_copy() {
            let mut keepers = all.keepers(binding::variable(&self.handle).0);
            keepers.find(|it| it.is_open()).inspect(|heir| self.add(heir));
        }
    }

    /// Keeps the copies of open connections, and one that is sure. If none is sure, it keeps them all.
    /// It also keeps the copy by which any connection refuses to store a handle that leads nowhere.
    fn drop_spare_copies(&self) {
        let mut copies = self.copies.lock();
        let sure = copies.iter().map(|it| &it.0).filter(|it| it.holder.is_sure_of(&self.handle));
        if let Some(sure) = sure.min_by_key(|keeper| !keeper.is_open()).cloned() {
            copies.retain(|(keeper, _)| {
                keeper.is_open()
                    || Arc::ptr_eq(keeper, &sure)
                    || keeper.holder.has_uncommitted(&self.handle)
            });
        }
    }
}

/// The same handle, which keeps its variable until it and its clones are dropped. Something else must
/// be keeping the variable at this moment: an attempt, or another handle.
pub fn keep(handle: &AnyHandle) -> AnyHandle {
    binding::kept_by(handle, Hold::on(handle, true))
}

/// As [`keep`], for a handle that came from outside the process, such as in a pickle. Its
/// sender must keep the variable until a connection has [adopted](Enlisted::adopt) and enrolled it.
pub fn adopt(handle: &AnyHandle) -> AnyHandle {
    let hold = Hold::on(handle, false);
    hold.copies.lock().iter().for_each(|(keeper, _)| keeper.holder.adopt(handle));
    binding::kept_by(handle, hold)
}

/// Has the handles that are made of `element` keep its spread `array`, as they do in Rust. The first must be
/// made before `tx` ends.
pub(crate) fn keep_array_for(tx: &Tx, element: &AnyHandle, array: &AnyHandle) {
    let mut all = ALL.lock();
    let part = all.hold(element);
    part.array.get_or_init(|| all.hold(array));
    drop(all);
    binding::keep_for(tx, part);
}

/// Adds to `found` the process's holds on the handles in `value`.
pub(crate) fn find_in(value: &Dynamic, found: &mut Vec<Arc<Hold>>) {
    match value {
        Dynamic::Array(items) => items.iter().for_each(|item| find_in(item, found)),
        Dynamic::Map(entries) => {
            entries.iter().flat_map(|(key, item)| [key, item]).for_each(|it| find_in(it, found));
        }
        _ => found.extend(
            binding::unheld(value)
                .and_then(|handle| ALL.lock().holds.get(&binding::variable(&handle))?.upgrade()),
        ),
    }
}

/// Gives a new connection the holds that no other open one has.
pub fn enlist(holder: Holder) -> Enlisted {
    let (keeper, mut all) = (Arc::new(Keeper { holder, is_open: true.into() }), ALL.lock());
    keeper.holder.keep_with_session(Arc::new(AssertUnwindSafe(keeper.clone())));
    let has_ancestors = all.inherited.iter().any(|it| it.0 == keeper.holder.cluster());
    let holds = all.holds.values().filter_map(Weak::upgrade);
    holds.filter(|hold| has_ancestors || !hold.has_open_copy()).for_each(|hold| hold.add(&keeper));
    all.forks.iter_mut().for_each(|(_, forks)| keeper.keep_for_child(forks));
    all.holders.retain(|old| old.strong_count() > 0);
    all.holders.push(Arc::downgrade(&keeper));
    Enlisted(keeper)
}

/// Has every connection keep its variables for the child that this thread is about to fork.
pub fn before_fork() {
    let (mut forks, mut all) = (FxHashMap::default(), ALL.lock());
    all.holders.iter().filter_map(Weak::upgrade).for_each(|it| it.keep_for_child(&mut forks));
    all.forks.push((thread::current().id(), forks));
}

/// The parent calls this after the fork, whether or not that succeeded.
pub fn after_fork() {
    ALL.lock().forks.retain(|(thread, _)| *thread != thread::current().id());
}

/// Forgets the connections, which are the parent's, but keeps this process's shares of their locks.
pub fn disown() {
    let All { holders, holds, forks, inherited, .. } = &mut *ALL.lock();
    for keeper in holders.drain(..).filter_map(|it| it.upgrade()) {
        let holder = &keeper.holder;
        inherited.extend(holder.liveness().map(|lock| (holder.cluster(), lock.clone())));
    }
    // Another thread may have had a session locked at the fork.
    for hold in holds.values().filter_map(Weak::upgrade) {
        mem::forget(mem::take(&mut *hold.copies.lock()));
    }
    for (cluster, fork) in forks.drain(..).flat_map(|(_, forks)| forks) {
        inherited.extend(fork.liveness().map(|lock| (cluster, lock.clone())));
    }
}

/// Lets the ancestors' connections stop keeping variables for this process in the cluster where it has
/// `enrolled`, and in any where it has no handle.
pub fn release_ancestors(enrolled: ClusterId) {
    let All { holds, inherited, .. } = &mut *ALL.lock();
    let has_handles =
        |cluster| holds.iter().any(|(of, it)| of.0 == cluster && it.strong_count() > 0);
    let is_spare = |(cluster, _): &mut (_, _)| *cluster == enrolled || !has_handles(*cluster);
    inherited.extract_if(.., is_spare).for_each(|(_, lock)| lock.release());
}

/// Adds `new` to a table, and removes the dead entries whenever the table would have to grow.
fn list(all: &mut FxHashMap<Variable, Weak<Hold>>, variable: Variable, new: &Arc<Hold>) {
    if all.len() == all.capacity() {
        all.retain(|_, old| old.strong_count() > 0);
        all.reserve(all.len());
    }
    all.insert(variable, Arc::downgrade(new));
}
