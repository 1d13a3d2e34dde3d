//! How other threads reach the event loop. A post costs a system call only if the loop is asleep.

use std::mem;
use std::net::SocketAddr;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard};

use mio::Waker;
use tessel_io::Input;
use tessel_wire::{ClusterMap, NodeId};

use crate::NodeError;
use crate::reactor::Callers;

pub enum Mail {
    Input(Input),
    /// Frames from a node in this process.
    Frames(NodeId, Vec<u8>),
    /// The node's end of a connection from a worker in this process.
    Attach(UnixStream),
    /// The addresses that a peer's name resolved to. It is empty if the lookup failed.
    Resolved(NodeId, Vec<SocketAddr>),
    /// A seed's map.
    Seeded(Arc<ClusterMap>),
    Stop(NodeError),
}

/// The event loop's queue of mail. It needs no bound, because mail either answers the loop's own
/// requests or comes from the node's owner.
pub struct Mailbox {
    inner: Mutex<Inner>,
    waker: Waker,
}

#[derive(Default)]
struct Inner {
    mail: Vec<Mail>,
    asleep: bool,
    closed: bool,
}

impl Mailbox {
    pub fn new(waker: Waker) -> Self {
        Self { inner: Mutex::default(), waker }
    }

    /// Drops the mail if the loop has ended.
    pub fn post(&self, mail: Mail) {
        let mut inner = self.lock();
        if inner.closed {
            return;
        }
        inner.mail.push(mail);
        if mem::take(&mut inner.asleep) {
            drop(inner);
            self.waker.wake().expect("an eventfd can be written");
        }
    }

    pub fn collect(&self) -> Vec<Mail> {
        mem::take(&mut self.lock().mail)
    }

    pub fn close(&self) {
        *self.lock() = Inner { closed: true, ..Inner::default() };
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.inner.lock().expect("nothing panics under this lock")
    }
}

impl Callers for Mailbox {
    fn have_called(&self) -> bool {
        !self.lock().mail.is_empty()
    }

    fn may_sleep(&self) -> bool {
        let mut inner = self.lock();
        inner.asleep = inner.mail.is_empty();
        inner.asleep
    }

    fn awake(&self) {
        self.lock().asleep = false;
    }
}
