//! A worker's end of the [shared memory](tessel_shm) that leads to a node on its machine.

use std::io::{self, ErrorKind, Write};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use socket2::Socket;
use tessel_shm::{Caller, Gauge, Reader, WorkerEnd, Writer};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::socket::{hung_up, watch};

/// The side that is read.
pub(super) struct ShmChannel {
    responses: Reader,
    outlet: Arc<Outlet>,
    bell: AsyncFd<Arc<OwnedFd>>,
    watchdog: AsyncFd<Arc<OwnedFd>>,
    /// Whether the last read stopped short of what there was.
    has_more: bool,
}

/// The side that any thread may write.
pub(super) struct Outlet {
    requests: Mutex<Writer>,
    caller: Caller,
    pub(super) responses: Gauge,
}

impl ShmChannel {
    pub(super) fn join(descriptors: Vec<OwnedFd>, seat: usize) -> io::Result<Self> {
        let WorkerEnd { requests, responses, caller, bell, watchdog } =
            WorkerEnd::join(descriptors, seat)?;
        let outlet =
            Outlet { requests: Mutex::new(requests), caller, responses: responses.gauge() };
        Ok(Self {
            responses,
            outlet: Arc::new(outlet),
            bell: watch(bell, Interest::READABLE)?,
            watchdog: watch(watchdog, Interest::READABLE)?,
            has_more: false,
        })
    }

    pub(super) fn outlet(&self) -> Arc<Outlet> {
        self.outlet.clone()
    }

    /// Ready if a read may find something, or if there is room to write again.
    #[inline(always)]
    pub(super) fn poll_input(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.has_more { Poll::Ready(Ok(())) } else { self.bell.poll_read_ready(cx).map_ok(drop) }
    }

    /// Returns how many bytes were read.
    #[inline(always)]
    pub(super) fn poll_read(
        &mut self,
        cx: &mut Context,
        room: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        self.responses.prefetch();
        if !self.has_more {
            ready!(self.bell.poll_read_ready(cx))?.clear_ready();
        }
        let moved = self.responses.read(room);
        if moved.alert {
            self.outlet.caller.call();
        }
        self.has_more = moved.bytes == room.len();
        Poll::Ready(Ok(moved.bytes))
    }

    /// Ready when the node has stalled, or with an error when it has gone. As on a socket, all that the
    /// node wrote is read before either is reported.
    pub(super) fn poll_stall(
        &mut self,
        cx: &mut Context,
        socket: &AsyncFd<Arc<Socket>>,
    ) -> Poll<io::Result<()>> {
        let (stalled, ended) = (self.watchdog.poll_read_ready(cx)?, has_ended(socket, cx)?);
        match stalled {
            Poll::Pending if !ended => Poll::Pending,
            _ if self.outlet.responses.has_unread() => {
                self.has_more = true;
                cx.waker().wake_by_ref();
                Poll::Pending
            }
            Poll::Ready(mut edge) if !ended => {
                edge.clear_ready();
                Poll::Ready(Ok(()))
            }
            _ => Poll::Ready(Err(hung_up())),
        }
    }
}

/// Nothing follows the greeting on a shared-memory channel's socket, so whatever can be read is its end.
fn has_ended(socket: &AsyncFd<Arc<Socket>>, cx: &mut Context) -> io::Result<bool> {
    while let Poll::Ready(mut ready) = socket.poll_read_ready(cx)? {
        if ready.try_io(|socket| socket.get_ref().peek(&mut [MaybeUninit::uninit()])).is_ok() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// When it would block, the shared-memory channel's bell rings once there is room.
impl Write for &Outlet {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let moved = self.requests.lock().write(bytes);
        if moved.alert {
            self.caller.call();
        }
        if moved.bytes == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(moved.bytes) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
