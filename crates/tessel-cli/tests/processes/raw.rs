//! A client that sends whatever it is told to.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use tessel_tls::{Identity, Stream};
use tessel_wire::frame::{self, FrameError};
use tessel_wire::handshake::{self, Greeting, Hello};
use tessel_wire::limits::FRAME_BYTES;
use tessel_wire::worker::{FromWorker, Request, Response, ToWorker};
use tessel_wire::{RequestId, Secret, Timestamp};

use crate::rig::PATIENCE;

/// The secret of the session that [`Raw::worker`] belongs to.
pub const SECRET: Secret = Secret(7);

pub struct Raw {
    stream: Stream,
    input: Vec<u8>,
    sent: u64,
    /// The gateway's, as of its last message.
    pub clock: Timestamp,
}

impl Raw {
    /// Connects and sends `hello`. A refusal is an error.
    pub fn hail(address: &str, identity: Option<&Identity>, hello: Hello) -> io::Result<Self> {
        let socket = TcpStream::connect(address)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        let mut raw = Self {
            stream: Stream::new(socket, identity),
            input: Vec::new(),
            sent: 0,
            clock: Timestamp::NEVER,
        };
        let mut bytes = Vec::new();
        handshake::put(&hello, &mut bytes);
        raw.stream.write_all(&bytes)?;
        match raw.receive(handshake::take)? {
            Greeting::Refused(why) => Err(io::Error::other(why)),
            _ => Ok(raw),
        }
    }

    pub fn worker(address: &str, identity: Option<&Identity>) -> Self {
        let mut raw = Self::anonymous(address, identity);
        raw.send(Request::Identify(SECRET));
        raw
    }

    /// A worker that has not said which session it is.
    pub fn anonymous(address: &str, identity: Option<&Identity>) -> Self {
        let mut raw = Self::hail(address, identity, Hello::Worker).unwrap();
        assert!(matches!(raw.next().response, Response::Welcome(_)));
        raw
    }

    pub fn send(&mut self, request: Request) -> RequestId {
        self.sent += 1;
        self.send_as(RequestId(self.sent), request)
    }

    pub fn send_as(&mut self, id: RequestId, request: Request) -> RequestId {
        let mut bytes = Vec::new();
        frame::put(&FromWorker { id, request }, &mut bytes);
        self.stream.write_all(&bytes).unwrap();
        id
    }

    pub fn next(&mut self) -> ToWorker {
        let message: ToWorker = self.receive(frame::take).unwrap();
        self.clock = message.clock;
        message
    }

    /// Passes over the responses to earlier requests.
    pub fn ask(&mut self, request: Request) -> Response {
        let id = self.send(request);
        std::iter::repeat_with(|| self.next()).find(|message| message.id == id).unwrap().response
    }

    #[track_caller]
    pub fn is_refused(&mut self, request: Request, words: &str) {
        let response = self.ask(request);
        assert!(matches!(&response, Response::Invalid(why) if why.contains(words)), "{response:?}");
    }

    fn receive<T>(
        &mut self,
        take: fn(&mut &[u8], usize) -> Result<Option<T>, FrameError>,
    ) -> io::Result<T> {
        let mut chunk = vec![0; 64 << 10];
        loop {
            let mut rest = &self.input[..];
            if let Some(message) = take(&mut rest, FRAME_BYTES).map_err(io::Error::other)? {
                self.input = rest.to_vec();
                return Ok(message);
            }
            match self.stream.read(&mut chunk)? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => self.input.extend_from_slice(&chunk[..count]),
            }
        }
    }
}
