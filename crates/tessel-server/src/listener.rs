//! The sockets that a node listens on.

use std::io;
use std::net::{IpAddr, Ipv6Addr, Shutdown, SocketAddr, TcpStream, UdpSocket};
use std::num::NonZeroU16;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, SockAddr, Socket, Type};
use tessel_tls::Identity;

use crate::{NodeError, system};

/// Thousands of workers may connect at once. The kernel lowers this to its own limit.
const BACKLOG: i32 = 65_535;
const PROXY_TIMEOUT: Duration = Duration::from_secs(5);

/// A TCP port for workers and peers, and a Unix socket for the workers on this machine.
///
/// The Unix socket is in the abstract namespace, under a random name. It has no file, so a crash
/// leaves nothing behind, a copied folder does not include it, and no path can be too long.
#[derive(Debug)]
pub struct Listener {
    pub(crate) tcp: Listening,
    unix: Listening,
    pub(crate) unix_name: String,
    pub(crate) shared: Option<SharedPort>,
    pub(crate) identity: Option<&'static Identity>,
    local: SocketAddr,
    address: String,
    is_advertised: bool,
}

/// A socket that stops listening when it is dropped.
#[derive(Debug)]
pub(crate) struct Listening(Socket);

impl Deref for Listening {
    type Target = Socket;

    fn deref(&self) -> &Socket {
        &self.0
    }
}

impl Drop for Listening {
    fn drop(&mut self) {
        // Closing is not enough while a forked child shares the descriptor.
        _ = self.0.shutdown(Shutdown::Both);
    }
}

/// How a caller reaches a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Entrance {
    OwnPort,
    SharedPort,
    Unix,
}

impl Entrance {
    pub const ALL: [Self; 3] = [Self::OwnPort, Self::SharedPort, Self::Unix];

    pub fn is_tcp(self) -> bool {
        self != Self::Unix
    }
}

/// A port on which all the nodes of a machine listen. The kernel spreads its connections among the
/// nodes that are running (`SO_REUSEPORT`).
#[derive(Debug)]
pub(crate) struct SharedPort {
    pub socket: Listening,
    /// Each node's own address, this one's included.
    pub siblings: Vec<String>,
}

impl Listener {
    /// Listens on `host:port`. Port 0 picks a free one. Callers wait until the node starts.
    ///
    /// If this process has an [identity](tessel_tls::identity), callers must use TLS. If not, the
    /// address must be on loopback.
    pub fn bind(address: &str) -> Result<Self, NodeError> {
        Self::bind_with(address, false)
    }

    /// As [`bind`](Self::bind), but if `insecure` then any address will do without TLS.
    pub fn bind_with(address: &str, insecure: bool) -> Result<Self, NodeError> {
        let identity = tessel_tls::identity()?;
        identity.map_or(Ok(()), Identity::check_for_node)?;
        let failed = |error| NodeError::Listen(address.into(), Arc::new(error));
        let place = system::resolve(address).map_err(failed)?[0];
        if identity.is_none() && !insecure && !place.ip().to_canonical().is_loopback() {
            return Err(NodeError::Exposed(address.into()));
        }
        Ok(Self { identity, ..Self::open(address, place).map_err(failed)? })
    }

    fn open(address: &str, place: SocketAddr) -> io::Result<Self> {
        let tcp = listen(&place.into(), false)?;
        let local = tcp.local_addr()?.as_socket().expect("a TCP socket has an IP address");
        let host = match address.rsplit_once(':') {
            Some((host, _)) if !local.ip().is_unspecified() => host.to_owned(),
            _ => tessel_process::host_name(),
        };
        let unix_name = format!("tessel-{:016x}", system::random());
        let unix = listen(&SockAddr::unix(format!("\0{unix_name}"))?, false)?;
        Ok(Self {
            tcp,
            unix,
            unix_name,
            shared: None,
            identity: None,
            local,
            address: format!("{host}:{}", local.port()),
            is_advertised: false,
        })
    }

    pub(crate) fn socket(&self, entrance: Entrance) -> Option<&Socket> {
        match entrance {
            Entrance::OwnPort => Some(&self.tcp),
            Entrance::SharedPort => self.shared.as_ref().map(|shared| &*shared.socket),
            Entrance::Unix => Some(&self.unix),
        }
    }

    /// Makes others reach the node at `address`, which may be a proxy's.
    #[must_use]
    pub fn advertise(self, address: String) -> Self {
        Self { address, is_advertised: true, ..self }
    }

    /// Also listens on `port`, together with the other nodes of this machine, so that workers can be
    /// given one address for them all. `siblings` are the addresses of those nodes and of this one.
    pub fn share_port(self, port: u16, siblings: Vec<String>) -> Result<Self, NodeError> {
        let place = SocketAddr::new(self.local.ip(), port);
        let failed = |error| NodeError::Listen(place.to_string(), Arc::new(error));
        let socket = listen(&place.into(), true).map_err(failed)?;
        Ok(Self { shared: Some(SharedPort { socket, siblings }), ..self })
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

    /// Fails if the node's address is on loopback, and one of the `others` is not on this machine.
    /// There the same address would mean another node, or none.
    pub fn check_reachable_from(&self, others: &[String]) -> Result<(), NodeError> {
        if self.is_on_loopback()
            && let Some(other) = others.iter().find(|it| !it.is_empty() && !is_local(it))
        {
            let is_bound_there = self.local.ip().to_canonical().is_loopback();
            let own = if is_bound_there { self.local.to_string() } else { self.address.clone() };
            return Err(NodeError::OnLoopback { own, other: other.clone() });
        }
        Ok(())
    }

    /// Whether the address means loopback to every machine, or the socket is there and has no proxy.
    fn is_on_loopback(&self) -> bool {
        let host = self.address.rsplit_once(':').map_or("", |(host, _)| host);
        host.split('.').next() == Some("localhost")
            || ip_of(host).is_some_and(|ip| ip.is_loopback())
            || (self.local.ip().to_canonical().is_loopback() && !self.has_proxy())
    }

    /// Whether some other socket accepts calls at the advertised address.
    fn has_proxy(&self) -> bool {
        let accepts = |place: SocketAddr| {
            place != self.local && TcpStream::connect_timeout(&place, PROXY_TIMEOUT).is_ok()
        };
        self.is_advertised && system::resolve(&self.address).into_iter().flatten().any(accepts)
    }
}

/// Fails unless `address` names one host and one port, as an advertised address must.
pub fn check_advertised(address: &str) -> Result<(), NodeError> {
    let is_host =
        |host: &str| !host.is_empty() && ip_of(host).is_none_or(|ip| !ip.is_unspecified());
    match address.trim().rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<NonZeroU16>().is_ok() => Ok(()),
        _ => Err(NodeError::Undiallable(address.into())),
    }
}

fn ip_of(host: &str) -> Option<IpAddr> {
    host.trim_matches(['[', ']']).parse().ok().map(|ip: IpAddr| ip.to_canonical())
}

/// Whether the host in `address` shares this process's loopback. The kernel then has a route to it from that same
/// address. Binding alone would prove nothing, since `ip_nonlocal_bind` lets a socket be bound to any address.
pub(crate) fn is_local(address: &str) -> bool {
    // IPv4 refuses a route from an address that is not the machine's. IPv6 does not, but chooses the
    // destination as the source if it can. Connecting a datagram socket sends nothing.
    let source = |place: SocketAddr| {
        let own = if place.is_ipv4() { place.ip() } else { Ipv6Addr::UNSPECIFIED.into() };
        let socket = UdpSocket::bind((own, 0))?;
        socket.connect(place).and_then(|()| socket.local_addr())
    };
    system::resolve(address).into_iter().flatten().any(|place| {
        let ip = place.ip().to_canonical();
        ip.is_loopback()
            || ip.is_unspecified()
            || source(place).is_ok_and(|from| from.ip() == place.ip())
    })
}

fn listen(address: &SockAddr, is_shared: bool) -> io::Result<Listening> {
    let socket = Socket::new(address.domain(), Type::STREAM.nonblocking(), None)?;
    if address.domain() != Domain::UNIX {
        socket.set_reuse_address(true)?;
        socket.set_reuse_port(is_shared)?;
        // Accepted connections inherit this.
        socket.set_tcp_nodelay(true)?;
    }
    socket.bind(address)?;
    socket.listen(BACKLOG)?;
    Ok(Listening(socket))
}
