//! Workers that misbehave on their shared-memory channels, beside one that does not.

use socket2::SockAddr;
use tessel_base::ConnId;
use tessel_shm::WorkerEnd;

use super::workers::{ping, response};
use super::*;

struct Local {
    id: ConnId,
    shm: WorkerEnd,
    _socket: Socket,
}

impl Local {
    fn join(rig: &mut Rig) -> Self {
        let name = rig.network.acceptor.unix_name().unwrap();
        let socket = Socket::new(Domain::UNIX, Type::STREAM, None).unwrap();
        socket.connect(&SockAddr::unix(format!("\0{name}")).unwrap()).unwrap();
        let mut remote = Remote::new(socket);
        remote.open(&Hello::LocalWorker);
        let (mut bytes, mut descriptors) = ([0; 64], Vec::new());
        until(|| {
            rig.turn();
            tessel_shm::receive(&remote.socket, &mut bytes, &mut descriptors).is_ok()
        });
        let greeting = handshake::take(&mut &bytes[..], bytes.len()).unwrap();
        let Some(Greeting::SharedMemory { seat }) = greeting else { panic!("{greeting:?}") };
        let Some(Input::WorkerJoined(id, ..)) = rig.inputs.pop() else { panic!("no one joined") };
        Self { id, shm: WorkerEnd::join(descriptors, seat).unwrap(), _socket: remote.socket }
    }

    /// Returns how much there was room for.
    fn send(&mut self, bytes: &[u8]) -> usize {
        let moved = self.shm.requests.write(bytes);
        if moved.alert {
            self.shm.caller.call();
        }
        moved.bytes
    }

    /// It is served within two turns each way. On a slow machine, a turn may end after one worker.
    fn expect_service(&mut self, rig: &mut Rig) {
        self.send(&framed(&ping(7)));
        let is_own = |input: &Input| matches!(input, Input::Worker(id, _) if *id == self.id);
        let before = rig.count(is_own);
        assert_eq!(rig.turn().turn().count(is_own), before + 1);
        rig.network.send_to_worker(self.id, &response(1));
        rig.turn().turn();
        assert_eq!(self.shm.responses.read(&mut [0; 64]).bytes, framed(&response(1)).len());
    }
}

fn two_workers() -> (Rig, Local, Local) {
    let mut rig = Rig::first(&[]);
    let (rogue, bystander) = (Local::join(&mut rig), Local::join(&mut rig));
    (rig, rogue, bystander)
}

#[test]
fn one_that_floods_keeps_no_other_waiting() {
    let (mut rig, mut rogue, mut bystander) = two_workers();
    let flood = framed(&ping(2)).repeat(1 << 16);
    let mut rest = &flood[..];
    // A full ring takes the node several turns to read.
    while !rest.is_empty() || rig.network.workers.readers() > 0 {
        rest = &rest[rogue.send(rest)..];
        bystander.expect_service(&mut rig);
    }
    assert_eq!(rig.requests().into_iter().filter(|&it| *it == ping(2)).count(), 1 << 16);
}

#[test]
fn one_that_does_not_read_is_not_read_from_and_is_dropped_in_the_end() {
    let (mut rig, mut rogue, mut bystander) = two_workers();
    let large = response(8 << 20);
    rig.network.send_to_worker(rogue.id, &large);
    rogue.send(&framed(&ping(1)));
    bystander.expect_service(&mut rig);
    assert_eq!(rig.requests(), [&ping(7)]);
    assert_eq!(rig.network.workers.readers() + rig.network.workers.writers(), 0, "the loop spins");

    (0..20).for_each(|_| rig.network.send_to_worker(rogue.id, &large));
    bystander.expect_service(&mut rig);
    assert_eq!(rig.left(), 1);
}

#[test]
fn one_that_is_dropped_for_garbage_cannot_speak_for_the_next_in_its_seat() {
    let (mut rig, mut rogue, mut bystander) = two_workers();
    rogue.send(&framed(&[0xff_u8; 20]));
    until(|| rig.turn().left() == 1);
    let mut next = Local::join(&mut rig);
    rogue.send(&framed(&ping(1)));
    rogue.shm.caller.call();
    next.expect_service(&mut rig);
    bystander.expect_service(&mut rig);
    assert_eq!(rig.requests(), [&ping(7); 2]);
}

#[test]
fn one_that_dies_before_it_calls_is_heard_out() {
    let (mut rig, mut rogue, mut bystander) = two_workers();
    let half_said = [framed(&ping(1)), framed(&ping(2))[..3].to_vec()].concat();
    assert!(rogue.shm.requests.write(&half_said).alert);
    drop(rogue);
    until(|| rig.turn().left() == 1);
    assert_eq!(rig.requests(), [&ping(1)]);
    bystander.expect_service(&mut rig);
}
