//! Telling a peer that is slow to read from a path that loses packets.
//!
//! The kernel's timeout for a link that stalls also runs while the peer's receive window is closed.
//! Such a peer is only busy, and breaking its link would have every request repeated. So links that
//! have been written to are reviewed, and one with a closed window gets a long timeout meanwhile.

use std::os::fd::AsRawFd;
use std::time::Duration;

use socket2::Socket;

/// The kernel starts to count at its first probe, 200 ms or more after the window has closed.
pub const REVIEW_EVERY: Duration = Duration::from_millis(200);
pub const TIMEOUT: Duration = Duration::from_secs(30);

/// Where `tcpi_probes`, `tcpi_unacked`, `tcpi_notsent_bytes` and `tcpi_snd_wnd` are in Linux's
/// `tcp_info`. The C library's own definition stops short of the last two.
const PROBES: usize = 3;
const UNACKED: usize = 24;
const UNSENT_BYTES: usize = 144;
const WINDOW_BYTES: usize = 228;

/// What has become of the bytes that were written to a socket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    Done,
    UnderWay,
    /// They wait only for room in the peer's buffer, and the peer's kernel answers probes.
    WindowClosed,
}

#[allow(unsafe_code)]
pub fn delivery(socket: &Socket) -> Delivery {
    let mut info = [0_u8; WINDOW_BYTES + size_of::<u32>()];
    let (fd, mut length) = (socket.as_raw_fd(), info.len() as libc::socklen_t);
    // SAFETY: the kernel writes at most `length` bytes. If it fails, the zeros say that nothing waits.
    unsafe {
        libc::getsockopt(
            fd,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            info.as_mut_ptr().cast(),
            &mut length,
        )
    };
    let field = |at: usize| u32::from_ne_bytes(std::array::from_fn(|byte| info[at + byte]));
    let is_blocked = field(WINDOW_BYTES) == 0 || field(UNACKED) == 0;
    if is_blocked && field(UNSENT_BYTES) > field(WINDOW_BYTES) && info[PROBES] < 2 {
        Delivery::WindowClosed
    } else if field(UNSENT_BYTES) > 0 {
        Delivery::UnderWay
    } else {
        Delivery::Done
    }
}
