//! What Linux's `tcp_info` says of a connection. The C library's own definition stops short of some fields.

use std::os::fd::AsRawFd;
use std::time::Duration;

/// The size of `tcp_info` in Linux 5.4, where it ends with `tcpi_snd_wnd`.
pub const INFO_BYTES: usize = 232;
/// Where `tcpi_last_data_sent` is.
const LAST_SENT_MS: usize = 44;

/// The kernel has filled the first `length` of the `bytes`, and the rest are zeros.
pub struct TcpInfo {
    pub bytes: [u8; INFO_BYTES],
    pub length: usize,
}

impl TcpInfo {
    #[allow(unsafe_code)]
    pub fn of(socket: &impl AsRawFd) -> Self {
        let (mut bytes, mut length) = ([0_u8; INFO_BYTES], INFO_BYTES as libc::socklen_t);
        let (fd, to) = (socket.as_raw_fd(), bytes.as_mut_ptr().cast());
        // SAFETY: the kernel writes at most `length` bytes. If it fails, they all stay zero.
        unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, to, &mut length) };
        Self { bytes, length: length as usize }
    }

    pub fn field(&self, at: usize) -> u32 {
        u32::from_ne_bytes(std::array::from_fn(|byte| self.bytes[at + byte]))
    }
}

/// How long a connection that has just been accepted had waited for that in the kernel.
pub fn time_in_backlog(socket: &impl AsRawFd) -> Duration {
    Duration::from_millis(TcpInfo::of(socket).field(LAST_SENT_MS).into())
}
