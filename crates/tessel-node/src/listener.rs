//! The sockets that a node listens on.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use socket2::{Domain, SockAddr, Socket, Type};

use crate::{NodeError, system};

/// Thousands of workers may connect at once. The kernel lowers this to its own limit.
const BACKLOG: i32 = 65_535;

/// A TCP port for workers and peers, and a Unix socket for the workers on this machine.
///
/// The Unix socket is in the abstract namespace, under a random name. It has no file, so nothing is
/// left by a crash, copied with a folder, or too long a path.
#[derive(Debug)]
pub struct Listener {
    pub(crate) tcp: Socket,
    pub(crate) unix: Socket,
    pub(crate) unix_name: String,
    local: SocketAddr,
    address: String,
}

impl Listener {
    /// Listens on `host:port`. Port 0 picks a free one. Callers wait until the node starts.
    pub fn bind(address: &str) -> Result<Self, NodeError> {
        Self::open(address).map_err(|error| NodeError::Listen(address.into(), Arc::new(error)))
    }

    fn open(address: &str) -> io::Result<Self> {
        let tcp = listen(&system::resolve(address)?[0].into())?;
        // Accepted connections inherit this.
        tcp.set_tcp_nodelay(true)?;
        let local = tcp.local_addr()?.as_socket().expect("a TCP socket has an IP address");
        let host = match address.rsplit_once(':') {
            Some((host, _)) if !local.ip().is_unspecified() => host.to_owned(),
            _ => system::host_name(),
        };
        let unix_name = format!("tessel-{:016x}", system::random());
        let unix = listen(&SockAddr::unix(format!("\0{unix_name}"))?)?;
        Ok(Self { tcp, unix, unix_name, local, address: format!("{host}:{}", local.port()) })
    }

    /// Has others reach the node at `address`, which may be a proxy's.
    #[must_use]
    pub fn advertise(self, address: String) -> Self {
        Self { address, ..self }
    }

    /// Where others reach the node. Unless another was advertised it is the address that was bound,
    /// with the real port, and with this machine's name in place of a wildcard.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// Where the TCP socket is bound.
    pub fn local_addr(&self) -> SocketAddr {
        self.local
    }
}

fn listen(address: &SockAddr) -> io::Result<Socket> {
    let socket = Socket::new(address.domain(), Type::STREAM.nonblocking(), None)?;
    if address.domain() != Domain::UNIX {
        socket.set_reuse_address(true)?;
    }
    socket.bind(address)?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}
