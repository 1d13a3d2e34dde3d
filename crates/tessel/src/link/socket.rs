//! One connection to a node: making it, greeting the node, and reading its frames.

use std::future::poll_fn;
use std::hint::cold_path;
use std::io::{self, ErrorKind, Write};
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::net::{SendFlags, send};
use serde::de::DeserializeOwned;
use socket2::{Domain, SockAddr, Socket, TcpKeepalive, Type};
use tessel_base::pieces::responses::Incoming;
use tessel_tls::{Identity, Session};
use tessel_wire::frame::{self, FrameError};
use tessel_wire::handshake::{self, Greeting, Hello};
use tessel_wire::limits::FRAME_BYTES;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::net::TcpStream;

use super::KEPT_BYTES;
use super::shm::ShmChannel;

const FIRST_BYTES: usize = 4 << 10;
/// If this is set, a worker stays on TCP even on its node's machine, so its traffic can be encrypted
/// or captured. It is off because shared memory costs a fifth less CPU. Set it to test what a remote
/// worker would see. See journal/lanes.md.
const TCP_VARIABLE: &str = "TESSEL_TCP";
/// How often the kernel checks on a node that has yet to greet. If the node's machine has lost power and
/// come back, only a packet from here draws the reset.
const KEEPALIVE: Duration = Duration::from_secs(1);
/// If that machine acknowledges nothing for this long, it is dialled afresh. It is the node's kernel that
/// acknowledges, so a node that is only busy does not trip this.
const STALL: Duration = Duration::from_secs(2);

/// A TLS session. The inbox decrypts with it, and whichever thread flushes encrypts with it.
pub(super) type SharedSession = Arc<Mutex<Session>>;

/// Called whenever a dial has heard from the other end, and so has taken a step.
pub(super) type OnStep<'a> = &'a (dyn Fn() + Sync);

/// A socket whose node has accepted this worker.
pub(super) struct Connection {
    /// The socket is watched only for input. A Unix socket reports room to write whenever its peer
    /// reads, which would be a second wakeup in every round trip.
    socket: AsyncFd<Arc<Socket>>,
    session: Option<SharedSession>,
    /// If there is one, the frames come through it.
    shm: Option<ShmChannel>,
    /// Bytes `taken..filled` have been read and not yet decoded.
    buffer: Vec<u8>,
    taken: usize,
    filled: usize,
    /// The newest format that the node knows.
    pub(super) format: tessel_wire::Format,
    pub(super) pieces: Incoming,
}

impl Connection {
    /// Connects by TCP, and moves to the node's Unix socket if that is on this machine.
    pub(super) async fn to(address: SocketAddr, on_step: OnStep<'_>) -> io::Result<Self> {
        let identity = tessel_tls::identity().map_err(io::Error::other)?;
        let (tcp, unix_name) = loop {
            match Self::to_tcp(address, identity, on_step).await {
                Err(error) if error.kind() == ErrorKind::TimedOut => {}
                greeted => break greeted?,
            }
        };
        match unix_name.filter(|_| std::env::var_os(TCP_VARIABLE).is_none()) {
            Some(name) => Ok(Self::to_unix(&name).await.unwrap_or(tcp)),
            None => Ok(tcp),
        }
    }

    /// Takes over a socket that already leads to a node.
    pub(super) async fn over(socket: Socket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        Ok(Self::greet(socket, Hello::LocalWorker, None, &|| {}).await?.0)
    }

    async fn to_tcp(
        address: SocketAddr,
        identity: Option<&Identity>,
        on_step: OnStep<'_>,
    ) -> io::Result<(Self, Option<String>)> {
        let stream = super::dial::connect_afresh(|| TcpStream::connect(address)).await?;
        let socket = Socket::from(stream.into_std()?);
        socket.set_tcp_nodelay(true)?;
        let probes = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        socket.set_tcp_keepalive(&probes)?;
        socket.set_tcp_user_timeout(Some(STALL))?;
        let (connection, unix_name) = Self::greet(socket, Hello::Worker, identity, on_step).await?;
        on_step();
        // From here on, the session's pings show whether the node is there.
        connection.socket().set_keepalive(false)?;
        connection.socket().set_tcp_user_timeout(None)?;
        Ok((connection, unix_name))
    }

    async fn to_unix(name: &str) -> io::Result<Self> {
        let address = SockAddr::unix(format!("\0{name}"))?;
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        // When thousands start together the node's backlog fills, and there is nothing to wait on.
        while let Err(error) = socket.connect(&address) {
            if error.kind() != ErrorKind::WouldBlock {
                return Err(error);
            }
            tokio::time::sleep(super::dial::backoff(2)).await;
        }
        // Any user can listen under an abstract name. A node accepts only its own user, so a
        // listener that belongs to another user is not the node.
        if !tessel_process::Peer::of(&socket)?.is_own_user {
            return Err(ErrorKind::PermissionDenied.into());
        }
        Self::over(socket).await
    }

    /// Also returns the name of the node's Unix socket.
    async fn greet(
        socket: Socket,
        opening: Hello,
        identity: Option<&Identity>,
        on_step: OnStep<'_>,
    ) -> io::Result<(Self, Option<String>)> {
        let mut hello = Vec::new();
        handshake::put(&opening, &mut hello);
        let session = identity.map(|identity| Arc::new(Mutex::new(identity.dial())));
        let socket = watch(socket, Interest::READABLE)?;
        let (buffer, mut enclosed) = Default::default();
        let mut connection = Self {
            socket,
            session,
            shm: None,
            buffer,
            taken: 0,
            filled: 0,
            format: Default::default(),
            pieces: Incoming::default(),
        };
        loop {
            // After the first time, this sends only what the TLS handshake has to say.
            connection.write_opening(&std::mem::take(&mut hello))?;
            on_step();
            connection.read_socket(&mut enclosed).await?;
            let greeting = connection.decode(handshake::take_with_format)?;
            connection.format = greeting.as_ref().map_or(connection.format, |it| it.1);
            match greeting.map(|it| it.0) {
                None => {}
                Some(Greeting::Worker { socket }) => return Ok((connection, socket)),
                Some(Greeting::SharedMemory { seat }) => {
                    connection.shm = Some(ShmChannel::join(enclosed, seat)?);
                    return Ok((connection, None));
                }
                Some(Greeting::Refused(why)) => return Err(io::Error::other(why)),
                Some(_) => return Err(io::Error::other("the node did not greet a worker")),
            }
        }
    }

    /// A new connection has room for all of it.
    pub(super) fn write_opening(&self, plain: &[u8]) -> io::Result<()> {
        if let Some(shm) = &self.shm {
            return (&*shm.outlet()).write_all(plain);
        }
        let Some(session) = &self.session else { return Sender(self.socket()).write_all(plain) };
        let mut sealed = Vec::new();
        session.lock().seal(plain, &mut sealed);
        Sender(self.socket()).write_all(&sealed)
    }

    pub(super) fn session(&self) -> Option<SharedSession> {
        self.session.clone()
    }

    pub(super) fn socket(&self) -> &Arc<Socket> {
        self.socket.get_ref()
    }

    pub(super) fn shm(&self) -> Option<&ShmChannel> {
        self.shm.as_ref()
    }

    /// The next message, if all of it has been read.
    #[inline(always)]
    pub(super) fn take<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        self.decode(frame::take)
    }

    /// How many bytes have been read and not decoded.
    pub(super) fn undecoded(&self) -> usize {
        self.filled - self.taken
    }

    /// Waits for more bytes, or for other news of a shared-memory channel. It is safe to drop.
    pub(super) async fn read(&mut self) -> io::Result<()> {
        poll_fn(|cx| match self.poll_read(cx) {
            Poll::Pending => self.poll_stall(cx),
            read => read,
        })
        .await
    }

    /// Ready if [`Self::poll_read`] may be.
    #[inline(always)]
    pub(super) fn poll_input(&self, cx: &mut Context) -> Poll<io::Result<()>> {
        match &self.shm {
            Some(shm) => shm.poll_input(cx),
            None => self.socket.poll_read_ready(cx).map_ok(drop),
        }
    }

    /// Reads some bytes. There may be none, if the wakeup was only for room to write.
    #[inline(always)]
    pub(super) fn poll_read(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        self.make_room();
        let Some(shm) = &mut self.shm else { return self.poll_socket(cx, &mut Vec::new()) };
        shm.poll_read(cx, &mut self.buffer[self.filled..]).map_ok(|count| self.filled += count)
    }

    /// See [`ShmChannel::poll_stall`]. A socket does not show a stall.
    pub(super) fn poll_stall(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        self.shm.as_mut().map_or(Poll::Pending, |shm| shm.poll_stall(cx, &self.socket))
    }

    async fn read_socket(&mut self, enclosed: &mut Vec<OwnedFd>) -> io::Result<()> {
        self.make_room();
        poll_fn(|cx| self.poll_socket(cx, enclosed)).await
    }

    #[inline(never)]
    fn poll_socket(
        &mut self,
        cx: &mut Context,
        enclosed: &mut Vec<OwnedFd>,
    ) -> Poll<io::Result<()>> {
        let room = &mut self.buffer[self.filled..];
        loop {
            let mut ready = ready!(self.socket.poll_read_ready(cx))?;
            let Ok(count) = ready.try_io(|socket| tessel_shm::receive(socket, room, enclosed))
            else {
                continue;
            };
            let count = count?;
            if count == 0 {
                return Poll::Ready(Err(hung_up()));
            }
            // A short read has emptied the socket, so asking again would waste a system call.
            if count < room.len() {
                ready.clear_ready();
            }
            return Poll::Ready(self.accept(count));
        }
    }

    /// Adds the bytes that have just been read to the buffer. With TLS, it decrypts them first.
    fn accept(&mut self, mut count: usize) -> io::Result<()> {
        if let Some(session) = &self.session {
            let mut plain = Vec::new();
            session.lock().open(&self.buffer[self.filled..][..count], &mut plain)?;
            count = plain.len();
            self.buffer.resize(self.buffer.len().max(self.filled + count), 0);
            self.buffer[self.filled..][..count].copy_from_slice(&plain);
        }
        self.filled += count;
        Ok(())
    }

    #[inline(always)]
    fn decode<T>(
        &mut self,
        take: impl FnOnce(&mut &[u8], usize) -> Result<Option<T>, FrameError>,
    ) -> io::Result<Option<T>> {
        let mut input = &self.buffer[self.taken..self.filled];
        let message = take(&mut input, FRAME_BYTES).map_err(io::Error::other)?;
        self.taken = self.filled - input.len();
        Ok(message)
    }

    #[inline(always)]
    fn make_room(&mut self) {
        if self.taken == self.filled {
            (self.taken, self.filled) = (0, 0);
        } else if self.taken > 0 {
            cold_path();
            self.buffer.copy_within(self.taken..self.filled, 0);
            (self.taken, self.filled) = (0, self.filled - self.taken);
        }
        if self.filled == 0 && self.buffer.len() > KEPT_BYTES {
            cold_path();
            self.buffer = Vec::new();
        }
        if self.filled == self.buffer.len() {
            cold_path();
            self.buffer.resize(FIRST_BYTES.max(2 * self.filled), 0);
        }
    }
}

pub(super) fn hung_up() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the node hung up")
}

/// Registers a descriptor with the runtime for one direction only, which Tokio's own types cannot do.
#[allow(unsafe_code)]
pub(super) fn watch<T>(file: T, interest: Interest) -> io::Result<AsyncFd<Arc<T>>>
where
    T: AsRawFd + Into<OwnedFd>,
{
    // SAFETY: it owns its descriptor, and the `Arc` keeps that open and unchanged for as long as the
    // `AsyncFd` lives.
    Ok(unsafe { AsyncFd::register_with_interest(Arc::new(file), interest) }?)
}

/// Writes to a socket without raising SIGPIPE if the connection has ended. Rust programs ignore
/// that signal, but it would kill a Go or C program that has loaded this library.
pub(super) struct Sender<'a>(pub &'a Socket);

impl Write for Sender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(send(self.0, bytes, SendFlags::NOSIGNAL)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering};

    use socket2::{Domain, SockFilter, SockRef, Type};
    use tokio::net::TcpListener;

    use super::*;

    /// The node's machine takes the hello and then falls silent, as when it loses power.
    #[tokio::test]
    async fn a_dial_that_is_accepted_and_never_greeted_is_made_afresh() {
        const DROP_ALL: [SockFilter; 1] = [SockFilter::new(0x06, 0, 0, 0)];
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let node = async {
            let mut silent = Vec::new();
            while silent.len() < 2 {
                let (stream, _) = listener.accept().await.unwrap();
                // A spare handshake closes without a hello.
                if stream.peek(&mut [0]).await.is_ok_and(|count| count > 0) {
                    SockRef::from(&stream).attach_filter(&DROP_ALL).unwrap();
                    silent.push(stream);
                }
            }
        };
        tokio::select! {
            () = node => {}
            _ = Connection::to(address, &|| {}) => panic!("the dial ended"),
            () = tokio::time::sleep(Duration::from_secs(60)) => panic!("it was not made afresh"),
        }
    }

    #[test]
    fn writing_to_an_ended_connection_raises_no_signal() {
        let raised = Arc::new(AtomicBool::new(false));
        signal_hook::flag::register(signal_hook::consts::SIGPIPE, raised.clone()).unwrap();
        let (socket, _) = Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
        assert_eq!(Sender(&socket).write(b"x").unwrap_err().kind(), io::ErrorKind::BrokenPipe);
        assert!(!raised.load(Ordering::SeqCst));
    }
}
