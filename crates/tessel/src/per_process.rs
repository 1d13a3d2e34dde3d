//! Global state that a forked child does not share with its parent.
//!
//! A child inherits every lock as it was at the fork, but none of the threads that would free one. So it
//! leaves its parent's value alone, and starts with a new one.

use std::process;
use std::sync::OnceLock;

/// One `T` for each process. Those of its ancestors come first in the list.
pub(crate) struct PerProcess<T>(OnceLock<Box<Entry<T>>>);

struct Entry<T> {
    process: u32,
    value: OnceLock<T>,
    later: PerProcess<T>,
}

impl<T> PerProcess<T> {
    pub(crate) const fn new() -> Self {
        Self(OnceLock::new())
    }

    /// This process's value, if it has made one. It writes nothing, so a child of `vfork` may call it.
    pub(crate) fn if_made(&self) -> Option<&T> {
        self.own_entry().ok()?.value.get()
    }

    /// This process's value.
    pub(crate) fn get(&self) -> &T
    where
        T: Default,
    {
        let entry = self.own_entry().unwrap_or_else(|end| {
            // It is made beforehand, so that there is hardly a moment at which the list is locked.
            let new = Entry { process: process::id(), value: OnceLock::new(), later: Self::new() };
            let new = Box::new(new);
            end.0.get_or_init(|| new)
        });
        entry.value.get_or_init(T::default)
    }

    /// The last entry if that is this process's, or else the end of the list.
    fn own_entry(&self) -> Result<&Entry<T>, &Self> {
        let (mut last, mut end) = (None, self);
        while let Some(entry) = end.0.get() {
            (last, end) = (Some(&**entry), &entry.later);
        }
        last.filter(|it| it.process == process::id()).ok_or(end)
    }
}
