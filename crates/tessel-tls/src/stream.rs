//! A blocking connection to a node.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use crate::{Identity, Session};

/// A blocking socket that leads to a node, through TLS if there is an identity to show.
pub struct Stream {
    socket: TcpStream,
    session: Option<Session>,
    unread: Vec<u8>,
}

impl Stream {
    /// The handshake takes place during the first read, so a refusal comes from that.
    pub fn new(socket: TcpStream, identity: Option<&Identity>) -> Self {
        Self { socket, session: identity.map(Identity::dial), unread: Vec::new() }
    }

    /// The socket, to set its timeouts.
    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            let count = match self.socket.read(buffer) {
                // Linux ends a read that has a timeout at any signal, or if the process is stopped.
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                read => read?,
            };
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
