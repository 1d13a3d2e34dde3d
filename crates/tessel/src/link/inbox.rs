//! Reading a connection's messages, and handing them to the worker.
//!
//! The runtime wakes the **inbox** when there is input, and the inbox reads it at once, inside that
//! wakeup. So the only task that a response makes run is the call that waits for it. Whatever one read
//! does not finish is left to the link's task, so that a flood cannot hold up the runtime's other input.

use std::convert::Infallible;
use std::future::poll_fn;
use std::hint::cold_path;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tessel_wire::RequestId;
use tessel_wire::worker::{Response, ToWorker};
use tokio::task::coop::unconstrained;

use super::socket::Connection;
use super::{Link, Routes};

struct Inbox {
    link: Arc<Link>,
    routes: Routes,
    /// The connection, or else why it has ended, until the task has learnt that.
    connection: Mutex<Option<io::Result<Connection>>>,
    task: AtomicWaker,
}

/// Serves a connection's input. Returns why the connection ended.
pub(super) async fn listen(
    link: &Arc<Link>,
    routes: &Routes,
    connection: Connection,
) -> io::Result<Infallible> {
    let connection = Mutex::new(Some(Ok(connection)));
    let inbox = Arc::new(Inbox {
        link: link.clone(),
        routes: routes.clone(),
        connection,
        task: AtomicWaker::new(),
    });
    // The runtime has the inbox as a waker, so this is what ends the reading and closes the connection.
    scopeguard::defer!(drop(inbox.connection.lock().take()));
    let waker = Waker::from(inbox.clone());
    unconstrained(poll_fn(|cx| {
        inbox.task.register(cx.waker());
        let mut slot = inbox.connection.lock();
        slot.take_if(|it| it.is_err()).transpose()?;
        let Some(Ok(connection)) = &mut *slot else { unreachable!("this future has ended") };
        // The greeting's read may have brought messages too.
        deliver(&inbox, connection)?;
        if connection.poll_stall(cx)?.is_ready() {
            link.then_flush(|| link.worker.stalled());
            cx.waker().wake_by_ref();
        }
        inbox.read(connection, &waker)?;
        Poll::Pending
    }))
    .await
}

impl Inbox {
    /// Reads once. Either `waker` is woken by the next input, or else the task is woken now.
    #[inline(always)]
    fn read(&self, connection: &mut Connection, waker: &Waker) -> io::Result<()> {
        let cx = &mut Context::from_waker(waker);
        let is_mid_message = connection.undecoded() > 0;
        if connection.poll_read(cx)?.is_ready() {
            if is_mid_message {
                cold_path();
                self.link.worker.receiving();
            }
            deliver(self, connection)?;
            if connection.poll_input(cx)?.is_ready() {
                cold_path();
                self.task.wake();
            }
        }
        Ok(())
    }
}

impl Wake for Inbox {
    fn wake(self: Arc<Self>) {
        if let Some(mut slot) = self.connection.try_lock()
            && let Some(Ok(connection)) = &mut *slot
        {
            match self.read(connection, &Waker::from(self.clone())) {
                Ok(()) => return,
                Err(error) => *slot = Some(Err(error)),
            }
        }
        self.task.wake();
    }
}

/// Hands the worker each whole message that has been read.
#[inline(always)]
fn deliver(Inbox { link, routes, .. }: &Inbox, connection: &mut Connection) -> io::Result<()> {
    link.then_flush(|| {
        while let Some(message) = connection.take::<ToWorker>()? {
            let whole = connection.pieces.receive(message).map_err(io::Error::other)?;
            match whole {
                Some(message) => hand_over(link, routes, message)?,
                None => link.worker.receiving(),
            }
            // Nothing waits long in shared memory, so it needs no pieces.
            if connection.shm().is_none()
                && let Some(bytes) = connection.pieces.take_acknowledgement()
            {
                link.worker.acknowledge_pieces(bytes);
            }
        }
        Ok(())
    })
}

#[inline(always)]
fn hand_over(link: &Link, routes: &Routes, message: ToWorker) -> io::Result<()> {
    #[cfg(next_format)]
    let message = unpack(message).map_err(io::Error::other)?;
    match &message.response {
        &Response::Unreachable(host) if message.id == RequestId::default() => {
            _ = link.unreachable.send((host, Vec::new()))
        }
        Response::OutOfReach(host, replicas) => {
            _ = link.unreachable.send((*host, replicas.clone()))
        }
        Response::Welcome(welcome) => routes.prepare(&welcome.fallbacks),
        Response::Fallbacks(fallbacks) => routes.prepare(fallbacks),
        _ => {}
    }
    link.worker.handle(message).map_err(io::Error::other)
}

#[cfg(next_format)]
fn unpack(message: ToWorker) -> Result<ToWorker, tessel_wire::frame::FrameError> {
    use tessel_wire::{frame, next};
    let Response::Packed(packed) = &message.response else { return Ok(message) };
    Ok(ToWorker { response: frame::decode(&next::unpack(packed)?)?, ..message })
}
