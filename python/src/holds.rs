//! Keeping the variables that Python has handles on.
//!
//! A handle can outlast the connection that it came through, be inherited by a forked child, or
//! arrive in a pickle. So each is held by every connection that the process has to its cluster:
//! a new handle by those that are open, and a new connection takes up the handles that are alive.
//!
//! The list is used only under the GIL, so no fork finds it locked.

use std::sync::{Arc, Mutex, Weak};

use tessel::AnyHandle;
use tessel::binding::Holder;

use crate::lock;

static ALL: Mutex<All> = Mutex::new(All { holders: Vec::new(), holds: Vec::new() });

struct All {
    holders: Vec<Weak<Holder>>,
    holds: Vec<Weak<Hold>>,
}

/// Keeps one variable.
pub struct Hold {
    handle: AnyHandle,
    /// A copy from each holder. One whose connection has ended is dropped at the next.
    copies: Mutex<Vec<(Weak<Holder>, AnyHandle)>>,
}

impl Hold {
    pub fn new(handle: AnyHandle) -> Arc<Self> {
        let hold = Arc::new(Self { handle, copies: Mutex::default() });
        let mut all = lock(&ALL);
        all.holders.iter().filter_map(Weak::upgrade).for_each(|holder| hold.add(&holder));
        list(&mut all.holds, &hold);
        hold
    }

    fn add(&self, holder: &Arc<Holder>) {
        let mut copies = lock(&self.copies);
        copies.retain(|(holder, _)| holder.strong_count() > 0);
        copies.extend(holder.hold(&self.handle).map(|copy| (Arc::downgrade(holder), copy)));
    }
}

/// Has a new connection hold every handle, for as long as the result lasts.
pub fn enlist(holder: Holder) -> Arc<Holder> {
    let (holder, mut all) = (Arc::new(holder), lock(&ALL));
    all.holds.iter().filter_map(Weak::upgrade).for_each(|hold| hold.add(&holder));
    list(&mut all.holders, &holder);
    holder
}

/// Forgets the connections, which are the parent's.
pub fn disown() {
    lock(&ALL).holders.clear();
}

/// The dead are cleared out whenever the list would have to grow.
fn list<T>(all: &mut Vec<Weak<T>>, new: &Arc<T>) {
    if all.len() == all.capacity() {
        all.retain(|old| old.strong_count() > 0);
        all.reserve(all.len());
    }
    all.push(Arc::downgrade(new));
}
