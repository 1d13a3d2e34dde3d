//! The order in which a worker tries the addresses that it is given.
//!
//! A node on its own machine is the cheapest to use. Any other will do as well as the next, so workers that
//! share one list choose among those at random.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};

use super::random;

/// Puts this machine's addresses first, in the order that they have, and shuffles the others.
pub(super) fn spread<T>(addresses: &mut [T], is_here: impl Fn(&T) -> bool) {
    addresses.sort_by_cached_key(|address| (!is_here(address)).then(random));
}

/// The kernel routes to one of its own addresses from that very address. Asking for a route sends nothing.
pub(super) fn is_of_this_machine(address: SocketAddr) -> bool {
    let ip = address.ip().to_canonical();
    let source = || {
        let socket = match ip.is_ipv4() {
            true => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))?,
            false => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
        };
        socket.connect((ip, address.port()))?;
        socket.local_addr()
    };
    ip.is_loopback() || ip.is_unspecified() || source().is_ok_and(|it| it.ip() == ip)
}

#[test]
fn this_machines_addresses_keep_their_order_and_any_other_may_come_next() {
    let order = |_| {
        let mut addresses = ["a", "here 2", "b", "here 1", "c"];
        spread(&mut addresses, |it| it.starts_with("here"));
        addresses
    };
    let orders = std::collections::BTreeSet::from_iter((0..1000).map(order));
    assert!(orders.iter().all(|it| it[..2] == ["here 2", "here 1"]));
    assert_eq!(orders.len(), 6);
}
