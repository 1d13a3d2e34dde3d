//! Loopback ports that stay reserved for one cluster, even while its nodes are down.
//!
//! A launcher claims TCP port `p` by binding UDP port `p`. Every other launcher on the machine sees
//! the claim, it needs no file, and it ends with the process. Ports are drawn from below the range
//! that the kernel uses for outgoing connections, so none is taken by accident either.

use std::hash::{BuildHasher, RandomState};
use std::net::{Ipv4Addr, SocketAddr, TcpStream, UdpSocket};
use std::ops::Range;
use std::time::Duration;

use crate::{Error, retry_briefly};

/// The range ends where the kernel's range for outgoing connections usually starts.
const RANGE: Range<u16> = 10_000..32_768;
const OUTGOING_RANGE_FILE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// A port that no other launcher will choose while this lives.
#[derive(Debug)]
pub struct Claim {
    port: u16,
    _marker: UdpSocket,
}

impl Claim {
    /// Claims `count` free ports.
    pub fn any(count: usize) -> Result<Vec<Self>, Error> {
        // A random start makes it unlikely that we take the ports of a cluster that is stopped.
        let start = RandomState::new().hash_one(()) as usize % RANGE.len();
        let candidates = RANGE.cycle().skip(start).take(RANGE.len());
        let setting = std::fs::read_to_string(OUTGOING_RANGE_FILE).unwrap_or_default();
        let candidates = outgoing_last(candidates, &setting);
        let claims: Vec<_> = candidates.filter_map(Self::try_new).take(count).collect();
        if claims.len() < count { Err(Error::NoPorts(count)) } else { Ok(claims) }
    }

    /// Claims `port`, giving a process that was just killed a moment to let go of it.
    pub fn exactly(port: u16) -> Result<Self, Error> {
        retry_briefly(|| Self::try_new(port)).ok_or(Error::PortInUse(port))
    }

    fn try_new(port: u16) -> Option<Self> {
        let address = loopback(port);
        let marker = UdpSocket::bind(address).ok()?;
        // Listening would be a surer test, but a child that another thread is starting could
        // inherit the listener for a moment, and keep the node from its port.
        let refused = TcpStream::connect_timeout(&address, Duration::from_secs(1))
            .is_err_and(|error| error.kind() == std::io::ErrorKind::ConnectionRefused);
        refused.then_some(Self { port, _marker: marker })
    }

    /// The port's number.
    pub fn port(&self) -> u16 {
        self.port
    }

    /// `127.0.0.1:port`.
    pub fn address(&self) -> String {
        loopback(self.port).to_string()
    }
}

/// Moves to the end the ports that the kernel uses for outgoing connections, according to its `setting`.
fn outgoing_last(
    ports: impl Iterator<Item = u16> + Clone,
    setting: &str,
) -> impl Iterator<Item = u16> {
    let mut ends = setting.split_whitespace().map_while(|end| end.parse::<u16>().ok());
    let ends = ends.next().zip(ends.next());
    let is_outgoing = move |port: &u16| ends.is_some_and(|(low, high)| (low..=high).contains(port));
    ports.clone().filter(move |port| !is_outgoing(port)).chain(ports.filter(is_outgoing))
}

fn loopback(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_claimed_port_is_free_for_its_node_but_not_for_another_launcher() {
        let claim = Claim::any(1).unwrap().remove(0);
        assert!(RANGE.contains(&claim.port));
        assert!(Claim::try_new(claim.port).is_none());
        TcpListener::bind(claim.address()).unwrap();
    }

    #[test]
    fn the_kernels_ports_for_outgoing_connections_are_a_last_resort() {
        assert!(outgoing_last(1..7, "2\t4\n").eq([1, 5, 6, 2, 3, 4]));
        assert!(outgoing_last(1..7, "").eq(1..7));
    }

    #[test]
    fn a_port_that_something_listens_on_is_not_claimed() {
        let listener = TcpListener::bind(loopback(0)).unwrap();
        assert!(Claim::try_new(listener.local_addr().unwrap().port()).is_none());
    }
}
