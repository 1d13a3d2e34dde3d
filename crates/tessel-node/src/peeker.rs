//! Reading a link so that TCP's acknowledgements ride on our own packets.
//!
//! Linux sends a bare acknowledgement when a read *empties* a socket of a second small segment, and
//! no option turns that off. So small messages are only peeked at, and taken out later, together.
//!
//! - Each byte is handed over once, and as soon as an ordinary read would have.
//! - Few segments go unacknowledged, since the peer stops sending at ten.

use std::io;
use std::ops::Range;

use rustix::net::{RecvFlags, recv};
use socket2::Socket;

/// What is left in the socket is copied again at each read, so there is never more than this.
const PEEK_BYTES: usize = 2048;
const PEEKS_UNANSWERED: u8 = 3;

#[derive(Default)]
pub struct Peeker {
    /// How much of what is in the socket has been handed over.
    peeked: usize,
    /// Peeks since we last sent anything, or emptied the socket.
    unanswered: u8,
    /// Large batches are acknowledged at once anyway.
    is_busy: bool,
}

impl Peeker {
    pub fn note_sent(&mut self) {
        self.unanswered = 0;
    }

    /// Returns where in `buffer` the new bytes are, which is `0..0` only at the stream's end. That
    /// shows only in an empty socket, so it is emptied once the peer `has_hung_up`.
    pub fn read(
        &mut self,
        socket: &Socket,
        buffer: &mut [u8],
        has_hung_up: bool,
    ) -> io::Result<Range<usize>> {
        if !(has_hung_up || self.is_busy || self.unanswered >= PEEKS_UNANSWERED) {
            let (count, _) = recv(socket, &mut buffer[..PEEK_BYTES], RecvFlags::PEEK)?;
            if count < PEEK_BYTES {
                self.unanswered += 1;
                return Ok(std::mem::replace(&mut self.peeked, count)..count);
            }
        }
        let (count, _) = recv(socket, buffer, RecvFlags::empty())?;
        let fresh = self.peeked..count;
        *self = Self { is_busy: fresh.len() >= PEEK_BYTES / 2, ..Self::default() };
        Ok(fresh)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use rustix::io::ioctl_fionread;

    use super::*;

    struct Rig {
        peer: TcpStream,
        socket: Socket,
        peeker: Peeker,
        buffer: Vec<u8>,
    }

    impl Rig {
        fn new() -> Self {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            peer.set_nodelay(true).unwrap();
            let socket = listener.accept().unwrap().0.into();
            Self { peer, socket, peeker: Peeker::default(), buffer: vec![0; 2 * PEEK_BYTES] }
        }

        /// Has `said` sent and heard. Returns how much is then left in the socket.
        fn pass(&mut self, said: &[u8]) -> u64 {
            let waiting = |socket| ioctl_fionread(socket).unwrap();
            let all = waiting(&self.socket) + said.len() as u64;
            self.peer.write_all(said).unwrap();
            while waiting(&self.socket) < all {}
            let mut heard = Vec::new();
            while heard.len() < said.len() {
                let fresh = self.peeker.read(&self.socket, &mut self.buffer, false).unwrap();
                heard.extend_from_slice(&self.buffer[fresh]);
            }
            assert_eq!(heard, said);
            waiting(&self.socket)
        }
    }

    #[test]
    fn every_byte_is_heard_once_and_then_the_end() {
        let mut rig = Rig::new();
        let sizes = [1, 1, 700, 700, 700, 5, PEEK_BYTES - 6, 1, 9, 5 * PEEK_BYTES, 3, 3, 3];
        for (turn, size) in sizes.into_iter().enumerate() {
            rig.pass(&Vec::from_iter((turn..turn + size).map(|byte| (byte % 251) as u8)));
            rig.peeker.note_sent();
        }
        drop(rig.peer);
        let mut read = || rig.peeker.read(&rig.socket, &mut rig.buffer, true).unwrap();
        assert_eq!([read(), read()], [6..6, 0..0]);
    }

    #[test]
    fn small_messages_stay_in_the_socket_unless_several_go_unanswered() {
        let mut rig = Rig::new();
        assert_eq!([(); 5].map(|()| rig.pass(b"x")), [1, 2, 3, 0, 1]);
        rig.peeker.note_sent();
        assert_eq!([(); 4].map(|()| rig.pass(b"x")), [2, 3, 4, 0]);
    }
}
