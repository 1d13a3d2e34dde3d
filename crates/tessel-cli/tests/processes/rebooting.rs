//! A node starts after a reboot, on a machine that shows no firmware id. It makes a tentative claim, and soon confirms it.

use std::io::Write;
use std::net::{TcpListener, TcpStream};

use tessel::NodeId;
use tessel_store::{LockIdentity, Mark};
use tessel_wire::AddressClaim;
use tessel_wire::handshake::{self, Greeting, Hello, Rejection};

use crate::broken_links::read_hello;
use crate::rig::{PATIENCE, Rig, eventually};

/// The next hello of node 1 that has come to `listener`, with its claim.
fn next_hello(listener: &TcpListener) -> Option<(TcpStream, AddressClaim)> {
    let (mut socket, _) = listener.accept().ok()?;
    match read_hello(&mut socket)?.0 {
        Hello::Peer { from: NodeId(1), claim, .. } => Some((socket, claim)),
        _ => None,
    }
}

fn refuse(mut socket: TcpStream, claim: AddressClaim) {
    let mut bytes = Vec::new();
    handshake::put(&Greeting::Refused(Rejection::Superseded(claim.address)), &mut bytes);
    // The node may have given this connection up for another.
    _ = socket.write_all(&bytes);
}

/// The test takes the place of node 4, which hears of the confirmed claim before it reads the hello with the tentative one.
#[test]
fn a_node_gives_way_only_when_its_present_claim_is_refused() {
    let mut rig = Rig::new(4);
    let (address, folder) = (rig.node(0).address().to_owned(), rig.node(0).dir().to_owned());
    let own_claim = || tessel_server::fetch_map(&address, PATIENCE).ok()?.claim(NodeId(1));
    let before = own_claim().unwrap();
    rig.node_mut(0).stop();
    let (machine, boot, lock): (String, u64, LockIdentity) =
        Mark::Site.read(&folder).unwrap().unwrap();
    Mark::Site.write(&folder, &(machine, !boot, lock)).unwrap();
    rig.node_mut(3).kill();
    let listener = eventually("its port is free", || TcpListener::bind(rig.node(3).address()).ok());
    listener.set_nonblocking(true).unwrap();

    // The claim stays tentative while no peer answers.
    [1, 2].into_iter().for_each(|index| rig.node(index).pause());
    rig.node_mut(0).restart().unwrap();
    let is_new = |(_, claim): &(TcpStream, AddressClaim)| *claim > before;
    let (socket, tentative) = eventually("it dials", || next_hello(&listener).filter(is_new));
    [1, 2].into_iter().for_each(|index| rig.node(index).resume());
    let confirmed = eventually("it confirms", || own_claim().filter(|it| *it > tentative));
    refuse(socket, tentative);

    let socket = eventually("it dials with the confirmed claim", || {
        assert_eq!(rig.node_mut(0).exit_status(), None, "it gave way to its own claim");
        let (socket, claim) = next_hello(&listener)?;
        if claim == confirmed {
            return Some(socket);
        }
        refuse(socket, claim);
        None
    });
    assert!(!Mark::Superseded.path(&folder).exists());

    refuse(socket, confirmed);
    eventually("it gives way", || {
        next_hello(&listener).into_iter().for_each(|(socket, claim)| refuse(socket, claim));
        rig.node_mut(0).exit_status()
    });
    assert!(Mark::Superseded.path(&folder).exists());
}
