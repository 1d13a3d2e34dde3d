//! The queue of replies that a client has yet to collect.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;

use parking_lot::Mutex;
use tokio::sync::Notify;

const TOKEN_BYTES: usize = 8;
const HEADER_BYTES: usize = TOKEN_BYTES + 4;
/// A queue that one large reply has stretched beyond this shrinks once it is empty.
const KEPT_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Completions {
    queue: Mutex<Queue>,
    changed: Notify,
}

#[derive(Default)]
struct Queue {
    /// Replies with their headers, as `tessel_next` delivers them.
    frames: Vec<u8>,
    /// Our end of the socket that an event loop watches.
    watcher: Option<UnixStream>,
    finished: bool,
}

/// Appends one request or reply and its header to `frames`.
pub fn frame(frames: &mut Vec<u8>, token: u64, message: &[u8]) {
    let length = u32::try_from(message.len()).expect("no message reaches 4 GiB");
    frames.reserve(HEADER_BYTES + message.len());
    frames.extend(token.to_le_bytes());
    frames.extend(length.to_le_bytes());
    frames.extend(message);
}

/// The token and the message of each frame.
pub fn unframe(mut frames: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    std::iter::from_fn(move || {
        let frame = frames.split_off(..frame_length(frames)?)?;
        Some((u64::from_le_bytes(*frame.first_chunk()?), &frame[HEADER_BYTES..]))
    })
}

impl Completions {
    /// Queues one reply. Returns false if it is too late for anyone to collect it.
    pub fn push(&self, token: u64, reply: &[u8]) -> bool {
        let mut frames = Vec::new();
        frame(&mut frames, token, reply);
        self.extend(&frames)
    }

    /// As [`Self::push`], for any number of replies that are already framed.
    pub fn extend(&self, frames: &[u8]) -> bool {
        let mut queue = self.queue.lock();
        if queue.finished {
            return false;
        }
        let starts_waiting = queue.frames.is_empty() && !frames.is_empty();
        queue.frames.extend(frames);
        if starts_waiting {
            queue.signal();
            drop(queue);
            self.changed.notify_waiters();
        }
        true
    }

    /// Marks the end of the replies.
    pub fn finish(&self) {
        let mut queue = self.queue.lock();
        (queue.finished, queue.watcher) = (true, None);
        drop(queue);
        self.changed.notify_waiters();
    }

    /// Whether there is a reply to take, or there will be no more.
    pub fn is_ready(&self) -> bool {
        let queue = self.queue.lock();
        !queue.frames.is_empty() || queue.finished
    }

    /// Waits until [`Self::is_ready`] has been true.
    pub async fn ready(&self) {
        let changed = self.changed.notified();
        if !self.is_ready() {
            changed.await;
        }
    }

    /// See `tessel_next`. Returns none after the last reply.
    pub fn take(&self, capacity: usize, write: impl FnOnce(&[u8])) -> Option<usize> {
        let mut queue = self.queue.lock();
        if queue.frames.is_empty() {
            return (!queue.finished).then_some(0);
        }
        let mut taken = 0;
        while let Some(length) = frame_length(&queue.frames[taken..]) {
            match taken + length {
                end if end <= capacity => taken = end,
                needed if taken == 0 => return Some(needed),
                _ => break,
            }
        }
        write(queue.frames.drain(..taken).as_slice());
        if queue.frames.is_empty() {
            queue.frames.shrink_to(KEPT_BYTES);
        }
        Some(taken)
    }

    /// See `tessel_descriptor`.
    pub fn watch(&self) -> io::Result<UnixStream> {
        let (ours, theirs) = UnixStream::pair()?;
        ours.set_nonblocking(true)?;
        let mut queue = self.queue.lock();
        queue.watcher = (!queue.finished).then_some(ours);
        if !queue.frames.is_empty() {
            queue.signal();
        }
        Ok(theirs)
    }
}

impl Queue {
    fn signal(&self) {
        // A socket that is full is readable already, and a closed one has no watcher to tell.
        _ = self.watcher.as_ref().map(|mut socket| socket.write(&[0]));
    }
}

/// The length of the first frame, with its header.
fn frame_length(frames: &[u8]) -> Option<usize> {
    let length = frames.get(TOKEN_BYTES..)?.first_chunk()?;
    Some(HEADER_BYTES + u32::from_le_bytes(*length) as usize)
}
