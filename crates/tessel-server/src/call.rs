//! Short, blocking conversations with a node.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use tessel_process::with_advice;
use tessel_tls::Stream;
use tessel_wire::frame::{self, FrameError};
use tessel_wire::handshake::{self, Founding, Greeting, Hello, Rejection};
use tessel_wire::{ClusterMap, Format, limits};

use crate::system;

/// Why a node gave no answer, or not the one hoped for.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// Nothing listens there, or the connection broke.
    #[error("{}", with_advice(.0))]
    Unreachable(io::Error),
    /// The node is paused, overloaded or still reading its folder.
    #[error("the node did not answer in time")]
    Timeout,
    /// The node rejected the hello.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The program that answered is not a node of a compatible version.
    #[error(transparent)]
    Garbled(#[from] FrameError),
    /// The node's greeting does not match the hello.
    #[error("the node answered a different question")]
    Unexpected,
}

impl From<io::Error> for CallError {
    fn from(error: io::Error) -> Self {
        Self::Unreachable(error)
    }
}

/// Asks one node, once, for the newest map that it has seen.
pub fn fetch_map(address: &str, timeout: Duration) -> Result<Arc<ClusterMap>, CallError> {
    match Call::open(address, Hello::Map, timeout)? {
        (_, Greeting::Map(map)) => Ok(map),
        _ => Err(CallError::Unexpected),
    }
}

pub(crate) struct Call {
    stream: Stream,
    /// The newest format that the node knows.
    pub format: Format,
}

impl Call {
    /// Connects, and exchanges a hello for a greeting. `timeout` applies to each step. A refusal is
    /// an error.
    pub fn open(
        address: &str,
        hello: Hello,
        timeout: Duration,
    ) -> Result<(Self, Greeting), CallError> {
        let identity = tessel_tls::identity().map_err(io::Error::other)?;
        let stream = Stream::new(connect(address, timeout)?, identity);
        let mut call = Self { stream, format: Format::OLDEST };
        let mut bytes = Vec::new();
        handshake::put(&hello, &mut bytes);
        match call.exchange(&bytes, timeout, handshake::take_with_format)? {
            (Greeting::Refused(rejection), _) => Err(rejection.into()),
            (greeting, format) => Ok((Self { format, ..call }, greeting)),
        }
    }

    /// Sends a founding message, and returns once the node has it on its disk.
    pub fn grant(mut self, charter: &Founding, timeout: Duration) -> Result<(), CallError> {
        let mut bytes = Vec::new();
        frame::put(charter, &mut bytes);
        let verdict: Result<(), Rejection> = self.exchange(&bytes, timeout, frame::take)?;
        Ok(verdict?)
    }

    pub fn send(&mut self, bytes: &[u8], timeout: Duration) -> Result<(), CallError> {
        self.stream.socket().set_write_timeout(Some(timeout))?;
        Ok(self.stream.write_all(bytes)?)
    }

    fn exchange<T>(
        &mut self,
        request: &[u8],
        timeout: Duration,
        take: fn(&mut &[u8], usize) -> Result<Option<T>, FrameError>,
    ) -> Result<T, CallError> {
        self.stream.socket().set_read_timeout(Some(timeout))?;
        self.send(request, timeout)?;
        let (mut input, mut buffer) = (Vec::new(), [0; 4096]);
        loop {
            if let Some(answer) = take(&mut &*input, limits::FRAME_BYTES)? {
                return Ok(answer);
            }
            match self.stream.read(&mut buffer) {
                Ok(0) => return Err(io::Error::from(ErrorKind::ConnectionReset).into()),
                Ok(count) => input.extend_from_slice(&buffer[..count]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    return Err(CallError::Timeout);
                }
                Err(error) => return Err(error.into()),
            }
        }
    }
}

fn connect(address: &str, timeout: Duration) -> io::Result<TcpStream> {
    let found = system::resolve(address)?;
    let connect = |address| TcpStream::connect_timeout(address, timeout);
    let stream = found[1..].iter().fold(connect(&found[0]), |so_far, next| {
        so_far.or_else(|error| connect(next).map_err(|_| error))
    })?;
    // A connect to a closed port on this machine can be given that same port as its source, and so
    // connect to itself.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(ErrorKind::ConnectionRefused.into());
    }
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// Runs `work` on each item in its own thread, since each may wait long for its node.
pub fn in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let work = &work;
    thread::scope(|scope| {
        let threads: Vec<_> =
            items.into_iter().map(|item| scope.spawn(move || work(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("calls do not panic")).collect()
    })
}
