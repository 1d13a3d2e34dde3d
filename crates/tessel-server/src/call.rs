//! Short, blocking conversations with a node.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use tessel_process::with_advice;
use tessel_tls::Stream;
use tessel_wire::frame::{self, FrameError};
use tessel_wire::handshake::{self, Founding, Greeting, Hello, Rejection};
use tessel_wire::{ClusterMap, Format, limits};

use crate::system;

/// How long one of a name's addresses has to answer before the next is tried too.
const HEAD_START: Duration = Duration::from_millis(100);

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
    first_to_answer(system::resolve(address)?, move |address| {
        match Call::open(&address.to_string(), Hello::Map, timeout)? {
            (_, Greeting::Map(map)) => Ok(map),
            _ => Err(CallError::Unexpected),
        }
    })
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

    /// Sends a part of a restore. A candidate that refuses it says why, and hangs up.
    pub fn stock(&mut self, bytes: &[u8], timeout: Duration) -> Result<(), CallError> {
        self.send(bytes, timeout).map_err(|broken| {
            match self.exchange::<Result<(), Rejection>>(&[], Duration::from_secs(1), frame::take) {
                Ok(Err(rejection)) => rejection.into(),
                _ => broken,
            }
        })
    }

    fn send(&mut self, bytes: &[u8], timeout: Duration) -> Result<(), CallError> {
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

pub(crate) fn connect(address: &str, timeout: Duration) -> io::Result<TcpStream> {
    let connect = move |address| TcpStream::connect_timeout(&address, timeout);
    let stream = first_to_answer(system::resolve(address)?, connect)?;
    // A connect to a closed port on this machine can be given that same port as its source, and so
    // connect to itself.
    if stream.local_addr()? == stream.peer_addr()? {
        return Err(ErrorKind::ConnectionRefused.into());
    }
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// Tries all of a name's addresses, each with a head start over the next. Returns the first
/// success, or else the first address's error.
fn first_to_answer<T: Send + 'static, E: From<io::Error> + Send + 'static>(
    addresses: Vec<SocketAddr>,
    ask: impl Fn(SocketAddr) -> Result<T, E> + Copy + Send + 'static,
) -> Result<T, E> {
    if let [only] = addresses[..] {
        return ask(only);
    }
    let ((report, reports), mut errors) = (mpsc::channel(), BTreeMap::new());
    let mut note = |(place, result): (usize, Result<T, E>)| {
        result.map_err(|error| errors.insert(place, error)).ok()
    };
    for (place, address) in addresses.into_iter().enumerate() {
        let report = report.clone();
        thread::Builder::new().spawn(move || _ = report.send((place, ask(address))))?;
        if let Some(answer) = reports.recv_timeout(HEAD_START).ok().and_then(&mut note) {
            return Ok(answer);
        }
    }
    drop(report);
    let answer = reports.iter().find_map(note);
    answer.ok_or_else(|| errors.into_values().next().expect("a name has an address"))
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

#[test]
fn a_silent_address_does_not_keep_the_others_from_being_tried() {
    let addresses = |ports: &[u16]| ports.iter().map(|&it| ([127, 0, 0, 1], it).into()).collect();
    let ask = |address: SocketAddr| match address.port() {
        1 => {
            thread::sleep(Duration::from_secs(60));
            Ok(1)
        }
        port @ (2 | 3) => Err(io::Error::other(port.to_string())),
        port => Ok(port),
    };
    assert_eq!(first_to_answer(addresses(&[1, 2, 4]), ask).unwrap(), 4);
    assert_eq!(first_to_answer(addresses(&[3, 2]), ask).unwrap_err().to_string(), "3");
}
