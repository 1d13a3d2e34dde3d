//! The operating system's count of how long a thread has been ready to run, and waiting for a core.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

/// One thread's count. The file stays open, so a reading is one system call.
pub struct RunQueue(Option<File>);

impl RunQueue {
    /// The count of the calling thread.
    pub fn of_this_thread() -> Self {
        Self(File::open("/proc/thread-self/schedstat").ok())
    }

    /// The total wait since the thread began. Not every kernel keeps the count.
    pub fn waited(&self) -> Option<Duration> {
        let mut line = [0; 64];
        let len = self.0.as_ref()?.read_at(&mut line, 0).ok()?;
        let ns = str::from_utf8(&line[..len]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(Duration::from_nanos(ns))
    }
}
