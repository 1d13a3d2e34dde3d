//! Finding the session of this process that has made a variable. Only that session knows whether the
//! variable ever came to exist.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::RwLock;
use tessel_wire::VarId;
use tessel_worker::Worker;

use super::Link;
use crate::per_process::PerProcess;

/// A process's links, by the first maker of each.
#[derive(Default)]
pub(super) struct Makers(RwLock<BTreeMap<u64, Weak<Link>>>);

impl Makers {
    /// A forked child gets a list of its own, since a commit may have had its parent's locked.
    pub(super) fn of_this_process() -> &'static Self {
        static MAKERS: PerProcess<Makers> = PerProcess::new();
        MAKERS.get()
    }

    pub(super) fn add(&self, link: &Arc<Link>) {
        let (maker, mut links) = (link.worker.first_maker(), self.0.write());
        links.retain(|_, it| it.strong_count() > 0);
        links.insert(maker, Arc::downgrade(link));
    }

    /// The session that has made `var`, if any here has. Otherwise it may give another.
    pub(super) fn find(&self, var: VarId) -> Option<Worker> {
        let link = self.0.read().range(..=var.maker).next_back()?.1.upgrade()?;
        Some(link.worker.clone())
    }
}
