//! Frames over one non-blocking socket, in as few system calls as can be.
//!
//! - A short read has emptied the socket and a short write has filled it, so neither is followed by
//!   a call that could only return `WouldBlock`.
//! - The connection asks for writable events only while it is short of room. A Unix socket would
//!   otherwise wake the loop each time the other side read.
//! - Bytes are read into the caller's buffer, and only an unfinished frame is kept.
//! - With TLS, frames wait unencrypted until a flush, so that they share a record.
//! - With a shared-memory channel, the frames go through that, and the socket only shows when the other side has gone.

use std::io::{self, ErrorKind, Read};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use mio::Interest;
use mio::event::Event;
use rustix::io::Errno;
use rustix::net::SendFlags;
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Socket, TcpKeepalive};
use tessel_shm::{Bell, Moved, NodeEnd};
use tessel_tls::{Session, TlsError};
use tessel_wire::frame::{self, FrameError};
use tessel_wire::{Format, Role, handshake};

use crate::reactor::{Owner, Registry};

/// The most memory that an empty send buffer keeps.
const SPARE_BYTES: usize = 4096;
/// The same for a link between nodes, which under load sends more than that in every turn.
const LINK_SPARE_BYTES: usize = 32 << 10;
/// The most that a TLS handshake and a hello may take together.
const OPENING_BYTES: usize = 64 << 10;

/// With its headers, a packet of this many bytes fits the 576 that every IPv4 host must accept.
const SMALL_PACKET_BYTES: usize = 512;

/// Why a connection is of no more use.
#[derive(Debug, thiserror::Error)]
pub enum Broken {
    #[error("the other side closed the connection")]
    Closed,
    #[error(transparent)]
    Garbled(#[from] FrameError),
    #[error(transparent)]
    Untrusted(#[from] TlsError),
    #[error(transparent)]
    Failed(io::Error),
}

impl From<io::Error> for Broken {
    fn from(error: io::Error) -> Self {
        use ErrorKind::*;
        match error.kind() {
            ConnectionReset | ConnectionRefused | BrokenPipe => Self::Closed,
            _ => Self::Failed(error),
        }
    }
}

pub struct Connection {
    socket: Socket,
    registry: Registry,
    owner: Owner,
    interest: Interest,
    readable: bool,
    writable: bool,
    hung_up: bool,
    /// The start of a frame.
    partial: Vec<u8>,
    outbox: Vec<u8>,
    /// How much of the outbox the kernel has taken.
    sent: usize,
    /// How much was read up to the end of the hello or greeting.
    opening_bytes: usize,
    /// See [`Self::format`].
    format: Format,
    session: Option<Box<Session>>,
    /// Frames that TLS has yet to encrypt into the outbox.
    unsealed: Vec<u8>,
    shm: Option<NodeEnd>,
    /// Whether the other end of the shared-memory channel needs to be woken.
    alert: bool,
    /// The most memory that its empty send buffer keeps.
    spare_bytes: usize,
    keeps_packets_small: bool,
}

impl Connection {
    pub fn new(
        socket: Socket,
        registry: &Registry,
        owner: Owner,
        interest: Interest,
    ) -> io::Result<Self> {
        registry.add(&socket, owner, interest)?;
        Ok(Self {
            socket,
            registry: registry.clone(),
            owner,
            interest,
            readable: false,
            writable: true,
            hung_up: false,
            partial: Vec::new(),
            outbox: Vec::new(),
            sent: 0,
            opening_bytes: 0,
            format: Format::OLDEST,
            session: None,
            unsealed: Vec::new(),
            shm: None,
            alert: false,
            spare_bytes: SPARE_BYTES,
            keeps_packets_small: false,
        })
    }

    /// Chooses between TLS and plaintext, before anything is sent. A TLS handshake goes in small
    /// packets, so that a link can be made on a path that loses large ones.
    pub fn set_session(&mut self, session: Option<Session>) {
        self.keeps_packets_small = session.is_some();
        self.session = session.map(Box::new);
    }

    /// Keeps a larger send buffer, as suits a link between nodes.
    pub fn keep_large_buffer(&mut self) {
        self.spare_bytes = LINK_SPARE_BYTES;
    }

    /// Chooses whether to send only packets that any path carries. Each then costs a system call.
    pub fn keep_packets_small(&mut self, is_wanted: bool) {
        self.keeps_packets_small = is_wanted;
    }

    /// Moves to shared memory, before any frame is sent.
    pub fn set_shm(&mut self, shm: NodeEnd) {
        self.shm = Some(shm);
    }

    /// Notes that the other end of the shared-memory channel has written something, or made room.
    pub fn note_call(&mut self) {
        (self.readable, self.writable) = (true, true);
        if !tessel_base::is_off(4) { self.shm.iter().for_each(|shm| shm.requests.prefetch()); }
    }

    /// The bell to ring for what has been read and written, if the other side is waiting for it.
    pub fn take_alert(&mut self) -> Option<Bell> {
        self.shm.as_ref().filter(|_| mem::take(&mut self.alert)).map(|shm| shm.bell.clone())
    }

    /// The role that the other side has proved. Without TLS, the acceptor lets in only those who
    /// are trusted with everything: the node's own user, or anyone if the node has no certificate.
    pub fn role(&self) -> Option<Role> {
        self.session.as_deref().map_or(Some(Role::Node), Session::role)
    }

    /// The other side's certificate, if it has shown one.
    pub fn certificate(&self) -> Option<&[u8]> {
        Some(self.session.as_deref()?.certificate()?)
    }

    pub fn socket(&self) -> &Socket {
        &self.socket
    }

    /// Sends the connection's events to `owner` from now on, starting with an event for any input
    /// that is waiting.
    pub fn hand_to(&mut self, owner: Owner) -> io::Result<()> {
        self.owner = owner;
        self.registry.change(&self.socket, owner, self.interest)
    }

    /// Has the kernel notice, within half a minute, if the other side's machine is gone.
    pub fn keep_alive(&self) -> io::Result<()> {
        let (idle, interval) = (Duration::from_secs(10), Duration::from_secs(5));
        let probes = TcpKeepalive::new().with_time(idle).with_interval(interval).with_retries(4);
        self.socket.set_tcp_keepalive(&probes)
    }

    /// Takes in a readiness event. An event that was meant for an earlier socket of the same owner
    /// does no harm.
    pub fn note(&mut self, event: &Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
        self.writable |= event.is_writable() || self.hung_up;
    }

    pub fn has_hung_up(&self) -> bool {
        self.hung_up
    }

    /// How many bytes have arrived of a frame that is not yet whole.
    pub fn unfinished(&self) -> usize {
        self.partial.len()
    }

    pub fn can_receive(&self) -> bool {
        self.readable
    }

    pub fn can_flush(&self) -> bool {
        self.writable && self.unsent() > 0
    }

    pub fn unsent(&self) -> usize {
        self.outbox.len() - self.sent + self.unsealed.len()
    }

    /// Reads once, up to the size of `buffer`, and delivers every message that is then whole.
    pub fn receive<T: DeserializeOwned>(
        &mut self,
        buffer: &mut [u8],
        limit: usize,
        mut deliver: impl FnMut(T),
    ) -> Result<(), Broken> {
        self.receive_raw(buffer, limit, |body| frame::decode(body).map(&mut deliver))
    }

    /// As [`Self::receive`], but delivers the body of each frame without decoding it.
    pub fn receive_raw(
        &mut self,
        buffer: &mut [u8],
        limit: usize,
        mut deliver: impl FnMut(&[u8]) -> Result<(), FrameError>,
    ) -> Result<(), Broken> {
        let mut take_all = |mut input: &[u8]| {
            while let Some(body) = frame::take_raw(&mut input, limit)? {
                deliver(body)?;
            }
            Ok::<_, FrameError>(input.len())
        };
        let fresh = self.read(buffer)?;
        if self.partial.is_empty() && self.session.is_none() {
            let left = take_all(fresh)?;
            self.partial = fresh[fresh.len() - left..].to_vec();
        } else {
            self.keep(fresh)?;
            let left = take_all(&self.partial)?;
            if left < self.partial.len() {
                self.partial = self.partial.split_off(self.partial.len() - left);
            }
        }
        Ok(())
    }

    /// Reads the other side's hello or greeting, and leaves what follows to [`Self::receive`].
    pub fn receive_opening<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Broken> {
        let mut buffer = [0; SPARE_BYTES];
        self.flush()?;
        while self.readable {
            let wanted = match self.session {
                Some(_) => buffer.len(),
                None => handshake::missing(&self.partial).min(buffer.len()),
            };
            let fresh = self.read(&mut buffer[..wanted])?;
            self.opening_bytes += fresh.len();
            if self.opening_bytes > OPENING_BYTES {
                return Err(Broken::Closed);
            }
            let kept = self.keep(fresh);
            // Send the handshake's next step, or the alert that says why it failed.
            let flushed = self.flush();
            kept.and(flushed)?;
            let mut rest = &*self.partial;
            if let Some((opening, format)) =
                handshake::take_with_format(&mut rest, handshake::HELLO_BYTES)?
            {
                (self.format, self.keeps_packets_small) = (format, false);
                self.partial = rest.to_vec();
                self.readable |= !self.partial.is_empty();
                return Ok(Some(opening));
            }
        }
        Ok(None)
    }

    /// The newest format that the other side knows, once its hello or greeting has been read.
    pub fn format(&self) -> Format {
        self.format
    }

    fn keep(&mut self, fresh: &[u8]) -> Result<(), Broken> {
        let Some(session) = &mut self.session else {
            self.partial.extend_from_slice(fresh);
            return Ok(());
        };
        let opened = session.open(fresh, &mut self.partial);
        session.seal(&[], &mut self.outbox);
        Ok(opened?)
    }

    /// Discards unread input. Closing a socket that has some resets it, which can destroy what was
    /// last sent.
    pub fn discard_input(&mut self) {
        _ = self.read(&mut [0; SPARE_BYTES]);
    }

    fn read<'a>(&mut self, buffer: &'a mut [u8]) -> Result<&'a [u8], Broken> {
        match self.read_raw(buffer) {
            Ok(fresh) if fresh.is_empty() => Err(Broken::Closed),
            Ok(fresh) => {
                // If the end of the stream arrived with the data, it causes no further event.
                self.readable = fresh.end == buffer.len() || self.hung_up;
                Ok(&buffer[fresh])
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                (self.readable, self.hung_up) = (false, false);
                Ok(&[])
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Returns where in `buffer` the new bytes are.
    fn read_raw(&mut self, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        let Some(shm) = &mut self.shm else { return Ok(0..(&self.socket).read(buffer)?) };
        let Moved { bytes, alert } = shm.requests.read(buffer);
        self.alert |= alert;
        if bytes > 0 || self.hung_up { Ok(0..bytes) } else { Err(ErrorKind::WouldBlock.into()) }
    }

    fn write_raw(&mut self) -> io::Result<usize> {
        let unsent = &self.outbox[self.sent..];
        let Some(shm) = &mut self.shm else {
            return match self.keeps_packets_small {
                true => send_in_small_packets(&self.socket, unsent),
                false => send(&self.socket, unsent, SendFlags::empty()),
            };
        };
        let Moved { bytes, alert } = shm.responses.write(unsent);
        self.alert |= alert;
        // A worker that has gone will never make room.
        if bytes < unsent.len() && self.hung_up {
            Err(ErrorKind::BrokenPipe.into())
        } else {
            Ok(bytes)
        }
    }

    /// Where to append frames, for the next flush.
    pub fn outbox(&mut self) -> &mut Vec<u8> {
        if !tessel_base::is_off(4) { self.shm.iter().for_each(|shm| shm.responses.prefetch()); }
        if self.session.is_some() { &mut self.unsealed } else { &mut self.outbox }
    }

    pub fn queue_opening(&mut self, opening: &impl Serialize) {
        handshake::put(opening, self.outbox());
    }

    /// Writes once, if there is something to write and there may be room.
    pub fn flush(&mut self) -> Result<(), Broken> {
        if !self.can_flush() {
            return Ok(());
        }
        let spare_bytes = self.spare_bytes;
        if let Some(session) = &mut self.session {
            session.seal(&self.unsealed, &mut self.outbox);
            self.unsealed.clear();
            self.unsealed.shrink_to(spare_bytes);
        }
        self.sent += self.write_raw()?;
        if self.sent >= self.unsent() {
            self.outbox.drain(..self.sent);
            self.sent = 0;
        }
        self.writable = self.outbox.is_empty();
        if self.writable {
            self.outbox.shrink_to(spare_bytes);
        }
        let interest = if self.writable || self.shm.is_some() {
            Interest::READABLE
        } else {
            Interest::READABLE | Interest::WRITABLE
        };
        if interest != self.interest {
            self.interest = interest;
            self.hand_to(self.owner)?;
        }
        Ok(())
    }
}

/// Returns how many bytes the socket had room for.
fn send(socket: &Socket, bytes: &[u8], flags: SendFlags) -> io::Result<usize> {
    match rustix::net::send(socket, bytes, flags | SendFlags::NOSIGNAL) {
        Err(Errno::AGAIN) => Ok(0),
        sent => Ok(sent?),
    }
}

/// Each piece is marked as the end of a record, so the kernel joins it to no other, even to resend it.
fn send_in_small_packets(socket: &Socket, bytes: &[u8]) -> io::Result<usize> {
    let mut total = 0;
    for piece in bytes.chunks(SMALL_PACKET_BYTES) {
        let sent = send(socket, piece, SendFlags::EOR)?;
        total += sent;
        if sent < piece.len() {
            break;
        }
    }
    Ok(total)
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.registry.remove(&self.socket);
    }
}
