//! Keeping the variables that a client has handles on.
//!
//! A handle can outlast the connection that it came through, be inherited by a forked child, or
//! arrive in a pickle. So each is held by every connection that the process has to its cluster:
//! a new handle by those that are open, and a new connection takes up the handles that are alive.
//!
//! A forked child has no connection at first. Its parent's connections keep its handles until it
//! releases the locks that it inherited: see [`Fork`].
//!
//! Python uses the list only under the GIL, so no fork finds it locked.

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
    holders: Vec<Weak<Holder>>,
    holds: Vec<Weak<Hold>>,
    /// The forks that are under way, each with the thread that is making it.
    forks: Vec<(ThreadId, Fork)>,
    /// This process's shares of its ancestors' locks.
    inherited: Vec<Arc<LivenessLock>>,
}

/// Keeps one variable.
pub struct Hold {
    handle: AnyHandle,
    /// The handle as each connection holds it. Entries of ended connections are dropped when the
    /// next is added.
    copies: Mutex<Vec<(Weak<Holder>, AnyHandle)>>,
}

impl Hold {
    /// Keeps the variable of `handle` until the result is dropped.
    pub fn new(handle: AnyHandle) -> Arc<Self> {
        let hold = Arc::new(Self { handle, copies: Mutex::default() });
        let mut all = ALL.lock();
        all.holders.iter().filter_map(Weak::upgrade).for_each(|holder| hold.add(&holder));
        list(&mut all.holds, &hold);
        hold
    }

    fn add(&self, holder: &Arc<Holder>) {
        let mut copies = self.copies.lock();
        copies.retain(|(holder, _)| holder.strong_count() > 0);
        copies.extend(holder.hold(&self.handle).map(|copy| (Arc::downgrade(holder), copy)));
    }
}

/// Has a new connection hold every handle, for as long as the result lasts.
pub fn enlist(holder: Holder) -> Arc<Holder> {
    let (holder, mut all) = (Arc::new(holder), ALL.lock());
    all.holds.iter().filter_map(Weak::upgrade).for_each(|hold| hold.add(&holder));
    all.forks.iter_mut().for_each(|(_, fork)| fork.cover(&holder));
    list(&mut all.holders, &holder);
    holder
}

/// Has every connection keep its variables for the child that this thread is about to fork.
pub fn before_fork() {
    let (mut fork, mut all) = (Fork::begin(), ALL.lock());
    all.holders.iter().filter_map(Weak::upgrade).for_each(|holder| fork.cover(&holder));
    all.forks.push((thread::current().id(), fork));
}

/// The parent calls this after the fork, whether or not that succeeded.
pub fn after_fork() {
    ALL.lock().forks.retain(|(thread, _)| *thread != thread::current().id());
}

/// Forgets the connections, which are the parent's, but keeps this process's shares of their locks.
pub fn disown() {
    let All { holders, forks, inherited, .. } = &mut *ALL.lock();
    inherited.extend(holders.drain(..).filter_map(|holder| holder.upgrade()?.liveness().cloned()));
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
