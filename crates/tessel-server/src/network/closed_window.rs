//! Telling a peer that is slow to read from a path that loses packets.
//!
//! The kernel's timeout for a link that stalls also runs while the peer's receive window is closed.
//! Such a peer is only busy, and breaking its link would have every request repeated. So links that
//! have been written to are reviewed, and one with a closed window gets a long timeout meanwhile.

use std::time::Duration;

use socket2::Socket;

use crate::tcp_info::TcpInfo;

/// The kernel starts to count at its first probe, 200 ms or more after the window has closed.
pub const REVIEW_EVERY: Duration = Duration::from_millis(200);
pub const TIMEOUT: Duration = Duration::from_secs(30);

/// Where `tcpi_probes`, `tcpi_unacked`, `tcpi_notsent_bytes` and `tcpi_snd_wnd` are in Linux's
/// `tcp_info`.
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

pub fn delivery(socket: &Socket) -> Delivery {
    judge(&TcpInfo::of(socket))
}

/// Before Linux 5.4 the kernel leaves out the window. Only a socket with nothing in flight is then known to
/// be blocked by it.
fn judge(info: &TcpInfo) -> Delivery {
    let field = |at| info.field(at);
    let is_blocked =
        (info.length > WINDOW_BYTES && field(WINDOW_BYTES) == 0) || field(UNACKED) == 0;
    if is_blocked && field(UNSENT_BYTES) > field(WINDOW_BYTES) && info.bytes[PROBES] < 2 {
        Delivery::WindowClosed
    } else if field(UNSENT_BYTES) > 0 {
        Delivery::UnderWay
    } else {
        Delivery::Done
    }
}

#[test]
fn a_kernel_that_reports_no_window_does_not_make_lost_packets_look_like_a_closed_one() {
    let mut info = TcpInfo { bytes: [0; _], length: WINDOW_BYTES };
    info.bytes[UNSENT_BYTES] = 1;
    assert!(judge(&info) == Delivery::WindowClosed);
    info.bytes[UNACKED] = 1;
    assert!(judge(&info) == Delivery::UnderWay);
    info.length = info.bytes.len();
    assert!(judge(&info) == Delivery::WindowClosed);
}
