//! Accepts connections and reads their hellos.
//!
//! A connection that has not sent its hello yet is a **stranger**. It can cost the node only one
//! small buffer and one descriptor, for a few seconds. No number of connections can take the
//! descriptors that the disk needs, and silent strangers are closed to make room for new ones. A
//! hello is accepted only from a role that is allowed to send it.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use mio::Interest;
use mio::event::Event;
use socket2::Socket;
use tessel_process::Peer;
use tessel_tls::{Identity, TlsError};
use tessel_wire::Role;
use tessel_wire::handshake::{Greeting, Hello, Rejection};
use x509_cert::Certificate;
use x509_cert::der::Decode;

use crate::connection::{Broken, Connection};
use crate::listener::Entrance;
use crate::reactor::{Owner, Registry};
use crate::{Listener, system};

/// How long a stranger has to say hello, or to take its answer.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);
/// How long to leave callers in the backlog when the system is out of descriptors or memory.
const PAUSE: Duration = Duration::from_millis(50);
const ACCEPTS_PER_TURN: usize = 32;
/// Descriptors kept back for the disk, and for dialling peers.
const RESERVED_FILES: u64 = 64;
/// With more strangers than this, the one that has waited longest is turned away.
const STRANGERS: usize = 4096;
/// How often, at most, a failed handshake is logged as a warning.
const WARN_EVERY: Duration = Duration::from_secs(10);

/// Whether a socket has taken a descriptor that is kept for the disk, and so must be closed.
/// Whatever accepts connections in a node's process asks this.
pub fn is_reserved(socket: &impl AsRawFd) -> bool {
    is_reserved_within(socket, system::file_limit())
}

/// The kernel hands out the lowest free descriptor, so a high one means that few are left.
fn is_reserved_within(socket: &impl AsRawFd, file_limit: u64) -> bool {
    socket.as_raw_fd() as u64 + RESERVED_FILES >= file_limit
}

/// A connection that has sent its hello.
pub struct Caller {
    pub connection: Connection,
    pub entrance: Entrance,
    pub role: Role,
}

impl Caller {
    /// Who this is, for the log: the role and subject of its certificate, and its address or process.
    pub fn describe(&self) -> String {
        let socket = self.connection.socket();
        let place = match socket.peer_addr().ok().and_then(|it| it.as_socket()) {
            Some(address) => address.to_string(),
            None => match Peer::of(socket).ok().and_then(|it| it.id) {
                Some(id) => format!("process {id} on this machine"),
                None => "a process in another container".into(),
            },
        };
        let Some(certificate) = self.connection.certificate() else { return place };
        let subject = Certificate::from_der(certificate)
            .map_or("with an unreadable name".into(), |it| {
                it.tbs_certificate().subject().to_string()
            });
        format!("{} {subject} at {place}", self.role)
    }
}

struct Stranger {
    caller: Caller,
    deadline: Instant,
    /// Whether the stranger has been answered, and is kept only until the answer is sent.
    leaving: bool,
}

pub struct Acceptor {
    listener: Option<Listener>,
    registry: Registry,
    file_limit: u64,
    /// When to accept next, if a listener may have connections waiting.
    accept_at: Option<Instant>,
    /// In order of arrival, and so of deadline.
    strangers: BTreeMap<u64, Stranger>,
    arrivals: u64,
    warned: Option<Instant>,
}

impl Drop for Acceptor {
    fn drop(&mut self) {
        let sockets = Entrance::ALL.into_iter().filter_map(|it| self.listener.as_ref()?.socket(it));
        sockets.for_each(|socket| self.registry.remove(socket));
    }
}

impl Acceptor {
    pub fn new(listener: Option<Listener>, registry: Registry) -> io::Result<Self> {
        for socket in Entrance::ALL.into_iter().filter_map(|it| listener.as_ref()?.socket(it)) {
            registry.add(socket, Owner::Listener, Interest::READABLE)?;
        }
        let file_limit = system::file_limit();
        let strangers = BTreeMap::new();
        Ok(Self {
            listener,
            registry,
            file_limit,
            accept_at: None,
            strangers,
            arrivals: 0,
            warned: None,
        })
    }

    pub fn unix_name(&self) -> Option<String> {
        self.listener.as_ref().map(|listener| listener.unix_name.clone())
    }

    pub fn identity(&self) -> Option<&'static Identity> {
        self.listener.as_ref()?.identity
    }

    /// Takes an event for a listener or a stranger, which may complete a hello.
    pub fn note(&mut self, owner: Owner, event: &Event) -> Option<(Hello, Caller)> {
        let Owner::Stranger(number) = owner else {
            self.accept_at.get_or_insert_with(Instant::now);
            return None;
        };
        let mut stranger = self.strangers.remove(&number)?;
        let connection = &mut stranger.caller.connection;
        connection.note(event);
        let stays = if stranger.leaving {
            connection.flush().is_ok() && connection.unsent() > 0
        } else {
            match connection.receive_opening() {
                Ok(Some(hello)) => return self.vet(hello, stranger.caller),
                Ok(None) => true,
                Err(Broken::Garbled(error)) => {
                    self.refuse(stranger.caller, Rejection::Invalid(error.to_string()));
                    return None;
                }
                Err(Broken::Untrusted(error)) => {
                    self.warn(&stranger.caller, &error);
                    if matches!(error, TlsError::Plaintext) {
                        stranger.caller.connection.set_session(None);
                        self.refuse(stranger.caller, Rejection::NeedsTls);
                    }
                    return None;
                }
                Err(_) => false,
            }
        };
        if stays {
            self.strangers.insert(number, stranger);
        }
        None
    }

    fn vet(&mut self, hello: Hello, caller: Caller) -> Option<(Hello, Caller)> {
        let Some(role) = caller.connection.role().filter(|&role| role >= hello.needs()) else {
            let rejection = Rejection::NeedsRole(hello.needs().max(Role::Worker));
            self.warn(&caller, &rejection);
            self.refuse(caller, rejection);
            return None;
        };
        if hello == Hello::Founder && caller.entrance == Entrance::SharedPort {
            let siblings = self.listener.as_ref()?.shared.as_ref()?.siblings.clone();
            self.dismiss(caller, &Greeting::Siblings(siblings));
            return None;
        }
        Some((hello, Caller { role, ..caller }))
    }

    fn warn(&mut self, caller: &Caller, why: &dyn Display) {
        if self.warned.is_none_or(|at| at.elapsed() > WARN_EVERY) {
            self.warned = Some(Instant::now());
            let from = caller.connection.socket().peer_addr().ok().and_then(|it| it.as_socket());
            tracing::warn!(?from, "refused a connection: {why}");
        }
    }

    /// How many descriptors workers may have. The rest are kept for peers, and for telling new
    /// workers that the node is full.
    pub fn room_for_workers(&self) -> usize {
        let spare = self.file_limit.saturating_sub(RESERVED_FILES) as usize;
        spare - spare / 8
    }

    /// Accepts a few callers, and turns away those that have been silent for too long.
    pub fn poll(&mut self, now: Instant) {
        if self.accept_at.is_some_and(|at| at <= now) {
            let accepted = Entrance::ALL.map(|entrance| self.accept(entrance));
            self.accept_at = match accepted.into_iter().collect::<io::Result<Vec<_>>>() {
                Ok(have_more) => have_more.contains(&true).then_some(now),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept connections for now");
                    Some(now + PAUSE)
                }
            };
        }
        let most = (self.file_limit as usize / 16).clamp(4 * ACCEPTS_PER_TURN, STRANGERS);
        while let is_crowded = self.strangers.len() > most
            && let Some(oldest) = self.strangers.first_entry()
            && (is_crowded || oldest.get().deadline <= now)
        {
            let stranger = oldest.remove();
            if !stranger.leaving {
                self.refuse(stranger.caller, Rejection::Silent);
            }
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        let deadline = self.strangers.values().next().map(|stranger| stranger.deadline);
        deadline.into_iter().chain(self.accept_at).min()
    }

    /// Accepts one connection. Returns whether that listener may have more waiting.
    fn accept(&mut self, entrance: Entrance) -> io::Result<bool> {
        for _ in 0..if system::fo('a') { 2 } else { ACCEPTS_PER_TURN } {
            let listening = self.listener.as_ref().and_then(|listener| listener.socket(entrance));
            let Some(listening) = listening else { return Ok(false) };
            match listening.accept() {
                Ok((socket, _)) => self.admit(socket, entrance)?,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// Lets in a worker from this process.
    pub fn attach(&mut self, stream: UnixStream) {
        if let Err(error) = self.admit(stream.into(), Entrance::Unix) {
            tracing::warn!(%error, "cannot attach a worker");
        }
    }

    fn admit(&mut self, socket: Socket, entrance: Entrance) -> io::Result<()> {
        socket.set_nonblocking(true)?;
        let rejection = if is_reserved_within(&socket, self.file_limit) {
            Some(Rejection::Full)
        } else if !entrance.is_tcp() && !Peer::of(&socket)?.is_own_user {
            Some(Rejection::OtherUser)
        } else {
            None
        };
        self.arrivals += 1;
        let owner = Owner::Stranger(self.arrivals);
        let mut connection = Connection::new(socket, &self.registry, owner, Interest::READABLE)?;
        if entrance.is_tcp() && rejection.is_none() {
            connection.set_session(self.identity().map(Identity::accept));
        }
        let caller = Caller { connection, entrance, role: Role::Worker };
        match rejection {
            Some(rejection) => self.refuse(caller, rejection),
            None => self.keep(caller, false),
        }
        Ok(())
    }

    /// Stores the connection that has just arrived.
    fn keep(&mut self, caller: Caller, leaving: bool) {
        let deadline = Instant::now() + HELLO_TIMEOUT;
        self.strangers.insert(self.arrivals, Stranger { caller, deadline, leaving });
    }

    pub fn refuse(&mut self, caller: Caller, rejection: Rejection) {
        tracing::debug!(%rejection, "turned a connection away");
        self.dismiss(caller, &Greeting::Refused(rejection));
    }

    /// Sends a greeting, and closes the connection once it has gone.
    pub fn dismiss(&mut self, mut caller: Caller, greeting: &Greeting) {
        let connection = &mut caller.connection;
        connection.discard_input();
        connection.queue_opening(greeting);
        if connection.flush().is_ok() && connection.unsent() > 0 {
            self.arrivals += 1;
            if connection.hand_to(Owner::Stranger(self.arrivals)).is_ok() {
                self.keep(caller, true);
            }
        }
    }
}
