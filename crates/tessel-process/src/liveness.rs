//! Locks by which one process can tell that another, and all its forked children, are gone.
//!
//! A process id cannot show that. A child has its parent's handles from the instant of the fork,
//! and may be stopped before it can tell anyone its id. So the proof has to be something that the
//! kernel itself passes to the child.
//!
//! A liveness lock is an open file description lock (see `fcntl(2)`) on one byte of `/dev/zero`,
//! a file that every user can open and that needs no cleaning up. The lock is kept by a memory
//! mapping and not by a descriptor. `fork` copies the mapping, `exec` and exit remove it, and a
//! daemon that closes all its descriptors still has it.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::ptr;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicPtr, Ordering};

use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

const FILE: &str = "/dev/zero";

/// This process's share of a numbered lock. The lock is held until every process that has taken or
/// inherited a share has released it, exited or called `exec`.
#[derive(Debug)]
pub struct LivenessLock(AtomicPtr<c_void>);

impl LivenessLock {
    /// Takes the lock with this number, which should be drawn at random.
    pub fn take(number: u64) -> io::Result<Self> {
        Self::keep(lock(number)?, number)
    }

    fn keep(file: File, number: u64) -> io::Result<Self> {
        // SAFETY: the kernel chooses the address, so no other memory is replaced.
        let at =
            unsafe { mmap(ptr::null_mut(), 1, ProtFlags::empty(), MapFlags::PRIVATE, file, 0) };
        let lock = Self(AtomicPtr::new(at?));
        // The descriptor is closed by now. Check that the lock is still held, since some kernels
        // may not let a mapping keep it.
        if Self::is_free(number) { Err(io::ErrorKind::Unsupported.into()) } else { Ok(lock) }
    }

    /// Whether it is certain that no process that sees the same file holds this lock.
    pub fn is_free(number: u64) -> bool {
        let test = |file| control(&file, libc::F_OFD_GETLK, libc::F_WRLCK, number);
        File::open(FILE).and_then(test).is_ok_and(|kind| kind == libc::F_UNLCK)
    }

    /// Gives up this process's share. Dropping does the same.
    pub fn release(&self) {
        let at = self.0.swap(ptr::null_mut(), Ordering::Relaxed);
        if !at.is_null() {
            // SAFETY: it is exactly what was mapped, nothing refers into it, and this runs once.
            _ = unsafe { munmap(at, 1) };
        }
    }

    /// Identifies the file. Processes that find different files cannot see each other's locks.
    pub(crate) fn file_identity() -> Option<u64> {
        fs::metadata(FILE).ok().map(|file| file.dev().rotate_left(16) ^ file.ino().rotate_left(48))
    }
}

impl Drop for LivenessLock {
    fn drop(&mut self) {
        self.release();
    }
}

/// Has `hook` run if the process ends by C's `exit`, as it does on returning from `main`. Only the
/// first hook is kept.
///
/// It runs as a destructor of this library, and so after the program's `atexit` hooks and static
/// destructors, whenever those were registered.
pub fn at_exit(hook: fn()) {
    static HOOK: OnceLock<fn()> = OnceLock::new();
    extern "C" fn run() {
        HOOK.get().inspect(|hook| hook());
    }
    // SAFETY: the section holds pointers to such functions. Those with low numbers run last.
    #[unsafe(link_section = ".fini_array.00101")]
    #[used]
    static DESTRUCTOR: extern "C" fn() = run;
    _ = HOOK.set(hook);
}

fn lock(number: u64) -> io::Result<File> {
    let file = File::open(FILE)?;
    control(&file, libc::F_OFD_SETLK, libc::F_RDLCK, number).map(|_| file)
}

/// Runs a locking command on the byte that `number` names. Returns the kind of lock that it reports.
fn control(file: &File, command: i32, kind: i32, number: u64) -> io::Result<i32> {
    // SAFETY: it is a struct of integers, for which zero is valid.
    let mut range: libc::flock = unsafe { std::mem::zeroed() };
    (range.l_type, range.l_start, range.l_len) = (kind as _, (number >> 2) as _, 1);
    // SAFETY: both commands take a pointer to one `flock`, and do not keep it.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &raw mut range) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(range.l_type.into()),
    }
}
