//! Keeping the variables that a client has handles on.
//!
//! A handle keeps its variable from the moment that it exists until it is dropped, whatever its
//! connection is doing. It can outlast that connection, be inherited by a forked child, or arrive in
//! a pickle. So a variable is not kept by one connection, but by the process's one [`Hold`] on it.
//!
//! - Every handle on the variable shares that hold, and so does every request that has such a handle
//!   among its [arguments](crate::Arguments).
//! - A new hold is taken by the open connections to its cluster, or else by those that have been
//!   closed. A new connection takes every hold that is alive.
//! - A connection that has been closed keeps its holds, until another is sure to keep them.
//! - A forked child has no connection at first. Its parent's connections to a cluster keep its handles
//!   until it releases the locks that it inherited for that cluster: see [`Fork`].
//!
//! Python uses the list only under the GIL, so no fork finds it locked.

use std::mem;
use std::panic::AssertUnwindSafe;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use tessel::binding::{self, Fork, Holder, LivenessLock, Variable};
use tessel::{AnyHandle, ClusterId, Dynamic};

static ALL: Mutex<All> = Mutex::new(All {
    holders: Vec::new(),
    holds: FxHashMap::with_hasher(FxBuildHasher),
    forks: Vec::new(),
    inherited: Vec::new(),
});

struct All {
    /// The open connections, and those that have been closed but still hold something.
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
}

/// A copy of a handle from each connection that holds its variable.
type Copies = Vec<(Arc<Keeper>, AnyHandle)>;

struct Keeper {
    holder: Holder,
    is_open: AtomicBool,
}

/// Has a connection hold every handle that is made, for as long as this lasts.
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
        all.holds.values().filter_map(Weak::upgrade).for_each(|hold| hold.drop_spare_copies());
    }
}

impl Hold {
    /// The process's hold on the variable of `handle`.
    fn on(handle: &AnyHandle) -> Arc<Self> {
        let (variable, mut all) = (binding::variable(handle), ALL.lock());
        if let Some(hold) = all.holds.get(&variable).and_then(Weak::upgrade) {
            return hold;
        }
        let hold = Arc::new(Self { handle: handle.clone(), copies: Default::default() });
        let keepers = || all.holders.iter().filter_map(Weak::upgrade);
        // A closed connection may be the only one that is sure of a work queue.
        let takes_it = |it: &Arc<Keeper>| it.is_open() || it.holder.holds_work_queue_of(handle);
        keepers().filter(takes_it).for_each(|keeper| hold.add(&keeper));
        if hold.copies.lock().is_empty() {
            keepers().for_each(|keeper| hold.add(&keeper));
        }
        list(&mut all.holds, variable, &hold);
        hold
    }

    fn add(&self, keeper: &Arc<Keeper>) {
        let copy = keeper.holder.hold(&self.handle);
        self.copies.lock().extend(copy.map(|copy| (keeper.clone(), copy)));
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
    binding::kept_by(handle, Hold::on(handle))
}

/// As [`keep`], for a handle that came from outside the process, such as in a pickle.
pub fn adopt(handle: &AnyHandle) -> AnyHandle {
    let hold = Hold::on(handle);
    hold.copies.lock().iter().for_each(|(keeper, _)| keeper.holder.adopt(handle));
    binding::kept_by(handle, hold)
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

/// Has a new connection hold every handle.
pub fn enlist(holder: Holder) -> Enlisted {
    let (keeper, mut all) = (Arc::new(Keeper { holder, is_open: true.into() }), ALL.lock());
    all.holds.values().filter_map(Weak::upgrade).for_each(|hold| hold.add(&keeper));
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
