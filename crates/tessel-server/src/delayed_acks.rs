//! Makes TCP's acknowledgements travel with the next message, and not in packets of their own.
//!
//! Linux delays an acknowledgement by 40 ms, but sends it at once if a read empties the socket after
//! two small segments have come in a row. No socket option stops that, and a decision that is
//! followed by the next prepare is just such a pair. So a link only peeks at its input, and takes it
//! from the socket once a write has carried the acknowledgement.
//!
//! A sender stops when too many segments are unacknowledged. So only a few small ones are left in the
//! socket. Beyond those the input is taken at once, and the kernel acknowledges it as usual.

use std::io;
use std::ops::Range;

use rustix::net::{RecvFlags, recv};
use socket2::Socket;

/// The reads that may go unanswered. A congestion window of three segments is then never filled.
const MAX_READS: u32 = 2;
/// The most frames that may go unacknowledged. One read may find many segments, but no more
/// segments than frames. A new connection's congestion window is ten segments.
const MAX_FRAMES: usize = 8;
/// Each peek copies what is still in the socket again.
const MAX_BYTES: usize = 2048;

/// See the [module](self).
#[derive(Default)]
pub struct DelayedAcks {
    /// How many bytes have been read, but are still in the socket.
    left_bytes: usize,
    /// What has been read since the last write.
    reads: u32,
    frames: usize,
}

impl DelayedAcks {
    /// Reads into `buffer`, and returns where the new bytes are. There are none at the end of the stream.
    pub fn read(&mut self, socket: &Socket, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        let (count, _) = recv(socket, &mut *buffer, RecvFlags::PEEK)?;
        let fresh = std::mem::replace(&mut self.left_bytes, count)..count;
        if fresh.is_empty() && count > 0 {
            // The end of the stream, or an error, shows only once the socket is empty.
            self.take(socket, buffer)?;
            return self.read(socket, buffer);
        }
        self.reads += 1;
        Ok(fresh)
    }

    /// Call it after each read, with the number of frames that the read completed.
    pub fn finish_read(
        &mut self,
        socket: &Socket,
        frames: usize,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        self.frames += frames;
        if self.reads > MAX_READS || self.frames > MAX_FRAMES || self.left_bytes > MAX_BYTES {
            (self.reads, self.frames) = (0, 0);
            self.take(socket, buffer)?;
        }
        Ok(())
    }

    /// Call it after each write.
    pub fn finish_write(&mut self, socket: &Socket) -> io::Result<()> {
        if self.reads == 0 {
            // On a link that has been quiet, the kernel would acknowledge the answer as it arrived.
            socket.set_tcp_quickack(false)?;
        }
        (self.reads, self.frames) = (0, 0);
        if self.left_bytes > MAX_BYTES / 2 {
            self.empty(socket)?;
        }
        Ok(())
    }

    /// Removes from the socket what has been peeked. Closing a socket with input left would reset
    /// the connection.
    pub fn empty(&mut self, socket: &Socket) -> io::Result<()> {
        self.take(socket, &mut [0; MAX_BYTES])
    }

    /// The kernel copies nothing into `buffer`, but takes no more at a time than it would hold.
    fn take(&mut self, socket: &Socket, buffer: &mut [u8]) -> io::Result<()> {
        while self.left_bytes > 0 {
            let wanted = self.left_bytes.min(buffer.len());
            match recv(socket, &mut buffer[..wanted], RecvFlags::TRUNC)? {
                (0, _) => return Err(io::ErrorKind::ConnectionReset.into()),
                (taken, _) => self.left_bytes -= taken,
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{TcpListener, TcpStream};

    use super::*;

    struct Link {
        peer: TcpStream,
        socket: Socket,
        acks: DelayedAcks,
    }

    impl Link {
        fn new() -> Self {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            peer.set_nodelay(true).unwrap();
            Self { peer, socket: listener.accept().unwrap().0.into(), acks: DelayedAcks::default() }
        }

        /// Passes `bytes` as so many `frames`, and returns how many bytes are then in the socket.
        fn pass(&mut self, bytes: &[u8], frames: usize) -> u64 {
            let (mut buffer, before) = ([0; 2 * MAX_BYTES], self.in_socket());
            self.peer.write_all(bytes).unwrap();
            while self.in_socket() < before + bytes.len() as u64 {
                std::thread::yield_now();
            }
            let fresh = self.acks.read(&self.socket, &mut buffer).unwrap();
            assert_eq!(&buffer[fresh], bytes);
            self.acks.finish_read(&self.socket, frames, &mut buffer).unwrap();
            self.in_socket()
        }

        fn in_socket(&self) -> u64 {
            rustix::io::ioctl_fionread(&self.socket).unwrap()
        }
    }

    #[test]
    fn input_stays_in_the_socket_while_little_of_it_is_unanswered() {
        let mut link = Link::new();
        assert_eq!([b"a", b"b", b"c", b"d"].map(|byte| link.pass(byte, 1)), [1, 2, 0, 1]);
        link.acks.finish_write(&link.socket).unwrap();
        assert_eq!([b"e", b"f"].map(|byte| link.pass(byte, 1)), [2, 3]);
    }

    #[test]
    fn many_frames_or_bytes_are_taken_at_once() {
        let mut link = Link::new();
        assert_eq!(link.pass(b"many", MAX_FRAMES + 1), 0);
        assert_eq!(link.pass(&[7; MAX_BYTES + 1], 1), 0);
    }

    #[test]
    fn the_end_of_the_stream_shows_behind_input_that_was_left() {
        let mut link = Link::new();
        assert_eq!(link.pass(b"last", 1), 4);
        drop(link.peer);
        assert!(link.acks.read(&link.socket, &mut [0; 64]).unwrap().is_empty());
    }
}
