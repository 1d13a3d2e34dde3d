//! A blocking connection to a node.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use crate::{Identity, Session};

/// A blocking socket that leads to a node, through TLS if there is an identity to show.
pub struct Stream {
    socket: Socket,
    session: Option<Session>,
    unread: Vec<u8>,
}

impl Stream {
    /// The handshake takes place during the first read, so a refusal comes from that.
    pub fn new(socket: TcpStream, identity: Option<&Identity>) -> Self {
        Self { socket: Socket(socket), session: identity.map(Identity::dial), unread: Vec::new() }
    }

    /// The socket, to set its timeouts.
    pub fn socket(&self) -> &TcpStream {
        &self.socket.0
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            let count = self.socket.read(buffer)?;
            let Some(session) = self.session.as_mut().filter(|_| count > 0) else {
                return Ok(count);
            };
            session.open(&buffer[..count], &mut self.unread)?;
            self.write(&[]).map(drop)?;
        }
        let count = (&self.unread[..]).read(buffer)?;
        self.unread.drain(..count);
        Ok(count)
    }
}

impl Write for Stream {
    fn write(&mut self, plain: &[u8]) -> io::Result<usize> {
        let Some(session) = &mut self.session else { return self.socket.write(plain) };
        let mut sealed = Vec::new();
        session.seal(plain, &mut sealed);
        self.socket.write_all(&sealed).map(|()| plain.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A socket whose waits are neither ended nor made endless by signals.
///
/// Linux ends a wait that has a timeout at any signal, or if the process is stopped. The next wait
/// gets the whole timeout again.
struct Socket(TcpStream);

impl Socket {
    /// Repeats `call` while it is interrupted. The process may have been stopped for longer than its
    /// `timeout`, so only a call that began after that time shows that the node is silent.
    fn persist(
        &self,
        timeout: fn(&TcpStream) -> io::Result<Option<Duration>>,
        mut call: impl FnMut(&TcpStream) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let (began, mut is_late) = (Instant::now(), false);
        loop {
            match call(&self.0) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => return result,
            }
            if is_late {
                // The socket's own timeout gives the same error.
                return Err(ErrorKind::WouldBlock.into());
            }
            is_late = timeout(&self.0)?.is_some_and(|timeout| began.elapsed() >= timeout);
        }
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.persist(TcpStream::read_timeout, |mut socket| socket.read(buffer))
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.persist(TcpStream::write_timeout, |mut socket| socket.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
