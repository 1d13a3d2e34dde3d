//! Who is at the other end of a Unix socket.

#![allow(unsafe_code)]

use std::io;
use std::num::NonZero;
use std::os::fd::{AsFd, AsRawFd};

/// The process at the other end of a Unix socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Peer {
    /// Whether it runs as this process's user.
    pub is_own_user: bool,
    /// Its id, unless it is outside this process's namespace of ids, as in another container.
    pub id: Option<NonZero<i32>>,
}

impl Peer {
    /// Asks the kernel. The `rustix` crate cannot be used, since it takes for granted that there is an id.
    pub fn of(socket: impl AsFd) -> io::Result<Self> {
        let mut found = libc::ucred { pid: 0, uid: 0, gid: 0 };
        let (socket, to) = (socket.as_fd().as_raw_fd(), (&raw mut found).cast());
        let mut size = size_of::<libc::ucred>() as libc::socklen_t;
        // SAFETY: the kernel writes at most `size` bytes, and any are valid there.
        match unsafe {
            libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, to, &mut size)
        } {
            0 => Ok(Self {
                is_own_user: found.uid == rustix::process::geteuid().as_raw(),
                id: NonZero::new(found.pid),
            }),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
