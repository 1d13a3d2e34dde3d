//! The queue through which a busy client's requests reach the task that serves it.
//!
//! A transaction's state is large, and moving it between two processors' caches costs more than
//! running it. So while a client has many jobs, a request that may wait is passed as plain bytes,
//! and the client's task parses and runs it. While the client has few jobs, that handoff would
//! only add latency.
//!
//! Requests that may wait start in the order that they were submitted, whichever way they go.

use std::mem;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::completions::frame;
use super::transaction::may_wait;

/// A client with more jobs than this is busy.
const BUSY_JOBS: usize = 16;
/// A frame can hold no larger request.
const MAX_REQUEST_BYTES: usize = u32::MAX as usize;

#[derive(Default)]
pub struct Inbox {
    queue: Mutex<Queue>,
    filled: Notify,
}

#[derive(Default)]
struct Queue {
    frames: Vec<u8>,
    /// Whether requests are to be queued. It stays true until every queued request has started.
    is_open: bool,
}

impl Inbox {
    /// Queues a request, or returns false if its caller is to run it.
    pub fn offer(&self, token: u64, request: &[u8]) -> bool {
        if request.len() > MAX_REQUEST_BYTES || !verb_of(request).is_some_and(may_wait) {
            return false;
        }
        let mut queue = self.queue.lock();
        if !queue.is_open {
            return false;
        }
        let was_empty = queue.frames.is_empty();
        frame(&mut queue.frames, token, request);
        drop(queue);
        if was_empty {
            self.filled.notify_one();
        }
        true
    }

    /// Waits until there may be requests.
    pub async fn wait(&self) {
        self.filled.notified().await;
    }

    /// Takes the queued requests.
    pub fn take(&self) -> Vec<u8> {
        mem::take(&mut self.queue.lock().frames)
    }

    /// Opens or closes the queue to suit the number of jobs. Every request that was taken must have
    /// started.
    pub fn adjust(&self, jobs: usize) {
        let mut queue = self.queue.lock();
        queue.is_open = jobs > BUSY_JOBS || !queue.frames.is_empty();
    }

    /// Shuts the queue, and takes what is left in it.
    pub fn close(&self) -> Vec<u8> {
        mem::take(&mut *self.queue.lock()).frames
    }
}

pub fn verb_of(mut request: &[u8]) -> Option<&str> {
    rmp::decode::read_array_len(&mut request).ok()?;
    let length = rmp::decode::read_str_len(&mut request).ok()?;
    str::from_utf8(request.get(..length as usize)?).ok()
}
