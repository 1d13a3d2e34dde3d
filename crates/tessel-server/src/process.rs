//! Looking for the processes of the workers that a node suspects are gone.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tessel_io::Input;
pub use tessel_process::Machine;
use tessel_store::{Folder, StoreError};
use tessel_wire::reclaim::Holder;

use crate::mailbox::{Mail, Mailbox};

/// Looks at the machine, and records its current boot in the folder.
pub fn machine_of(folder: &Folder) -> Result<Machine, StoreError> {
    Machine::here(|hardware, boot| folder.record_boot(hardware, boot))
}

/// Looks for processes on a thread of its own, since a read of `/proc` may wait for one of them.
pub struct ProcessChecker {
    machine: Machine,
    mailbox: Arc<Mailbox>,
    busy: Option<JoinHandle<()>>,
}

impl ProcessChecker {
    pub fn new(machine: Machine, mailbox: Arc<Mailbox>) -> Self {
        Self { machine, mailbox, busy: None }
    }

    /// Reports which of the `suspects` are gone. If the checker is still busy it skips them, and
    /// the next collection suspects them again.
    pub fn examine(&mut self, suspects: Vec<Holder>) {
        if suspects.is_empty() || self.busy.as_ref().is_some_and(|it| !it.is_finished()) {
            return;
        }
        let (machine, mailbox) = (self.machine.clone(), self.mailbox.clone());
        let examine = move || {
            let gone = suspects.iter().filter(|suspect| machine.has_lost(suspect));
            gone.for_each(|holder| mailbox.post(Mail::Input(Input::Dead(holder.session))));
        };
        self.busy = thread::Builder::new().name("tessel-coroner".into()).spawn(examine).ok();
    }
}
