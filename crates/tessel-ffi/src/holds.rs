//! Keeping the variables that a client has handles on.
//!
//! A handle can outlast the connection that it came through, be inherited by a forked child, or
//! arrive in a pickle. So each is held by every connection that the process has to its cluster:
//! a new handle by those that are open, and a new connection takes up the handles that are alive. A
//! connection that has been closed goes on holding a handle, unless another is sure to.
//!
//! A forked child has no connection at first. Its parent's connections keep its handles until it
//! releases the locks that it inherited: see [`Fork`].
//!
//! Python uses the list only under the GIL, so no fork finds it locked.

use std::mem;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, ThreadId};

use parking_lot::Mutex;
use tessel::AnyHandle;
use tessel::binding::{Fork, Holder, LivenessLock};

static ALL: Mutex<All> = Mutex::new(All {
    holders: Vec::new(),
    holds: Vec::new(),
    forks: Vec::new(),
    inherited: Vec::new(),
});

struct All {
    /// The open connections, and those that have been closed but still hold something.
    holders: Vec<Weak<Keeper>>,
    holds: Vec<Weak<Hold>>,
    /// The forks that are under way, each with the thread that is making it.
    forks: Vec<(ThreadId, Fork)>,
    /// This process's shares of its ancestors' locks.
    inherited: Vec<Arc<LivenessLock>>,
}

/// Keeps one variable.
pub struct Hold {
    handle: AnyHandle,
    /// A copy from each connection that holds it.
    copies: Mutex<Vec<(Arc<Keeper>, AnyHandle)>>,
}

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
}

impl Drop for Enlisted {
    fn drop(&mut self) {
        let all = ALL.lock();
        self.0.is_open.store(false, Ordering::Relaxed);
        all.holds.iter().filter_map(Weak::upgrade).for_each(|hold| hold.drop_spare_copies());
    }
}

impl Hold {
    /// Keeps the variable of `handle` until the result is dropped.
    pub fn new(handle: AnyHandle) -> Arc<Self> {
        let hold = Arc::new(Self { handle, copies: Mutex::default() });
        let mut all = ALL.lock();
        let open = all.holders.iter().filter_map(Weak::upgrade).filter(|it| it.is_open());
        open.for_each(|keeper| hold.add(&keeper));
        list(&mut all.holds, &hold);
        hold
    }

    fn add(&self, keeper: &Arc<Keeper>) {
        let copy = keeper.holder.hold(&self.handle);
        self.copies.lock().extend(copy.map(|copy| (keeper.clone(), copy)));
    }

    /// Keeps the copies of open connections, and one that is sure. If none is sure, it keeps them all.
    fn drop_spare_copies(&self) {
        let mut copies = self.copies.lock();
        let sure = copies.iter().map(|it| &it.0).filter(|it| it.holder.is_sure_of(&self.handle));
        if let Some(sure) = sure.min_by_key(|keeper| !keeper.is_open()).cloned() {
            copies.retain(|(keeper, _)| keeper.is_open() || Arc::ptr_eq(keeper, &sure));
        }
    }
}

/// Has a new connection hold every handle.
pub fn enlist(holder: Holder) -> Enlisted {
    let (keeper, mut all) = (Arc::new(Keeper { holder, is_open: true.into() }), ALL.lock());
    all.holds.iter().filter_map(Weak::upgrade).for_each(|hold| hold.add(&keeper));
    all.forks.iter_mut().for_each(|(_, fork)| fork.cover(&keeper.holder));
    list(&mut all.holders, &keeper);
    Enlisted(keeper)
}

/// Has every connection keep its variables for the child that this thread is about to fork.
pub fn before_fork() {
    let (mut fork, mut all) = (Fork::begin(), ALL.lock());
    all.holders.iter().filter_map(Weak::upgrade).for_each(|keeper| fork.cover(&keeper.holder));
    all.forks.push((thread::current().id(), fork));
}

/// The parent calls this after the fork, whether or not that succeeded.
pub fn after_fork() {
    ALL.lock().forks.retain(|(thread, _)| *thread != thread::current().id());
}

/// Forgets the connections, which are the parent's, but keeps this process's shares of their locks.
pub fn disown() {
    let All { holders, holds, forks, inherited } = &mut *ALL.lock();
    inherited.extend(holders.drain(..).filter_map(|it| it.upgrade()?.holder.liveness().cloned()));
    // Another thread may have had a session locked at the fork.
    for hold in holds.iter().filter_map(Weak::upgrade) {
        mem::forget(mem::take(&mut *hold.copies.lock()));
    }
    inherited.extend(forks.drain(..).filter_map(|(_, fork)| fork.liveness().cloned()));
}

/// Lets the ancestors' connections stop keeping variables for this process.
pub fn release_ancestors() {
    ALL.lock().inherited.drain(..).for_each(|lock| lock.release());
}

/// Adds `new` to a list, and removes the dead entries whenever the list would have to grow.
fn list<T>(all: &mut Vec<Weak<T>>, new: &Arc<T>) {
    if all.len() == all.capacity() {
        all.retain(|old| old.strong_count() > 0);
        all.reserve(all.len());
    }
    all.push(Arc::downgrade(new));
}
