//! Making a link to one peer, for as long as there is traffic for it.
//!
//! TCP waits a second before it repeats a lost SYN, and a cluster cannot wait so long after a
//! partition heals. So a dial starts a fresh connect every tenth of a second. It also keeps its
//! oldest one going, for a peer that is merely far away.
//!
//! So many connects would swamp a network that is only congested. So the intervals follow the round
//! trips that the core measures, many dials share the rate of a few, and the wait for a greeting
//! backs off. However many dials there are, one of them connects every tenth of a second, and the
//! first to succeed hurries the rest. So a node soon notices that its network is back.
//!
//! Messages are held here, and none is written before the peer's greeting. Giving up a dial in
//! favour of the peer's own therefore loses nothing.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::Interest;
use mio::event::Event;
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, TcpKeepalive, Type};
use tessel_base::FEW_MEMBERS;
use tessel_tls::Identity;
use tessel_wire::handshake::{Greeting, Hello, LinkId, Rejection};
use tessel_wire::peer::PeerMessage;
use tessel_wire::{AddressClaim, Format, NodeId};

use super::addresses::Addresses;
use crate::connection::{Broken, Connection};
use crate::reactor::{Owner, Registry};

const CONNECT_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// How long a connect may take, or a greeting. A busy peer is slow to greet. Faults of the network
/// show sooner, after [`STALL`].
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a message waits for a link, and how long dialling continues after the last message.
const HOLD: Duration = Duration::from_secs(1);
/// How long a retransmission may go unacknowledged before a link is given up. It is the peer's
/// kernel that acknowledges, so a peer that is only busy does not trip this. Nor does it once its
/// [buffer is full](super::closed_window).
const STALL: Duration = Duration::from_millis(300);
/// Or this long for each member, if that is longer. A machine that stands still stalls all its links at once,
/// and must then shake hands with every member again.
const STALL_PER_MEMBER: Duration = Duration::from_millis(3);
/// How often the kernel checks on a peer that has yet to greet. If its machine has lost power and come
/// back, only a packet from here draws the reset.
const KEEPALIVE: Duration = Duration::from_secs(1);
/// Beyond this many dials at once, each connects less often in proportion.
const DIALS_AT_FULL_PACE: usize = 16;
/// Dials that are hurried all connect within this long.
const HURRY_WITHIN: Duration = Duration::from_millis(500);
/// How often the wait for a greeting may double.
const MAX_DOUBLINGS: u32 = 4;

/// What all of a node's dials share.
pub struct Dialler {
    pub me: NodeId,
    pub addresses: Addresses,
    pub registry: Registry,
    pub identity: Option<&'static Identity>,
    pub last_link: LinkId,
    /// The failure detector's timeout, as a multiple of its minimum.
    pub slowdown: u32,
    /// How many dials are under way.
    pub dials: usize,
}

impl Dialler {
    /// Has the kernel end `connection` if it stalls.
    pub fn watch(&self, connection: &Connection) -> io::Result<()> {
        connection.socket().set_tcp_user_timeout(Some(self.stall_limit()))
    }

    pub fn stall_limit(&self) -> Duration {
        (STALL * self.slowdown).max(STALL_PER_MEMBER * self.addresses.map.members.len() as u32)
    }

    fn claim(&self) -> AddressClaim {
        self.addresses.map.claim(self.me).unwrap_or_default()
    }

    fn pause(&self, least: Duration) -> Duration {
        least * self.slowdown.max(self.dials.div_ceil(DIALS_AT_FULL_PACE) as u32)
    }

    pub fn next_link(&mut self) -> LinkId {
        self.last_link.serial += 1;
        self.last_link
    }

    fn connect(&self, peer: NodeId, address: SocketAddr) -> io::Result<Connection> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        // The source port that this socket gets may be one that a stopped node is about to listen
        // on again.
        socket.set_reuse_address(true)?;
        if let Err(error) = socket.connect(&address.into())
            && error.raw_os_error() != Some(rustix::io::Errno::INPROGRESS.raw_os_error())
        {
            return Err(error);
        }
        Connection::new(socket, &self.registry, Owner::Peer(peer), Interest::WRITABLE)
    }
}

/// Brings forward the connects of dials that are too many to go at full pace. Together, these two ways
/// of doing so little more than double the rate of connects.
pub struct Pacer {
    scout_at: Instant,
    hurry_at: Instant,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self { scout_at: now, hurry_at: now }
    }

    pub fn next_timer(&self, dials: &Dials) -> Option<Instant> {
        (dials.len() > DIALS_AT_FULL_PACE).then_some(self.scout_at)
    }

    /// Makes the next dial due at once, if it is time to try the network again. Returns its peer.
    pub fn scout(&mut self, dials: &mut Dials, dialler: &Dialler, now: Instant) -> Option<NodeId> {
        self.next_timer(dials).filter(|&at| at <= now)?;
        self.scout_at = now + CONNECT_EVERY * dialler.slowdown;
        // A peer that has just been reached is not cut off, and may be too busy for another connect.
        let is_overdue = |dial: &&mut Dial| !dial.has_connected && dial.began + STALL <= now;
        let dial = dials.values_mut().filter(is_overdue).min_by_key(|dial| dial.due)?;
        dial.due = now;
        Some(dial.peer)
    }

    /// Takes in a dial that has `ended` in a link. If it had been failing, the network may be back, and
    /// the other `dials` are hurried. Returns whether they were.
    pub fn hurry(
        &mut self,
        ended: &Dial,
        dials: &mut Dials,
        dialler: &Dialler,
        now: Instant,
    ) -> bool {
        if dials.len() <= DIALS_AT_FULL_PACE || now < self.hurry_at || now < ended.began + STALL {
            return false;
        }
        self.hurry_at = now + dialler.pause(CONNECT_EVERY);
        let apart = HURRY_WITHIN * dialler.slowdown / dials.len() as u32;
        for (dial, place) in dials.values_mut().filter(|dial| !dial.has_said_hello()).zip(0..) {
            dial.due = dial.due.min((now + apart * place).max(dial.began + STALL));
        }
        true
    }
}

pub type Dials = FxHashMap<NodeId, Dial>;

pub enum Progress {
    Pending,
    Linked(Box<Connection>, LinkId),
    /// The peer is not there, and messages for it were dropped. Dialling goes on.
    Refused,
    /// Messages for the peer have waited too long, and were dropped. Dialling goes on.
    Dropped,
    /// The peer says that the cluster requires this format, which this build does not know.
    Outdated(Format),
    /// There has been no traffic for a while.
    Unwanted,
}

pub struct Dial {
    peer: NodeId,
    /// The connects under way, each with its deadline. There are at most two: the oldest and the
    /// newest.
    connecting: Vec<(Connection, Instant)>,
    /// A connection that has sent its hello. While there is one, `connecting` is empty.
    awaiting_greeting: Option<Connection>,
    /// This node's claim, as the latest hello gave it.
    claim: AddressClaim,
    /// Whether a connect has succeeded since the latest was started.
    has_connected: bool,
    began: Instant,
    /// How many connects this dial has started.
    pub tries: usize,
    /// How many hellos this dial has sent.
    hellos: u32,
    /// When to connect again.
    pub due: Instant,
    pub held: Vec<PeerMessage>,
    held_until: Instant,
    wanted_until: Instant,
}

impl Dial {
    pub fn new(peer: NodeId, now: Instant) -> Self {
        Self {
            peer,
            connecting: Vec::new(),
            awaiting_greeting: None,
            claim: AddressClaim::default(),
            has_connected: false,
            began: now,
            tries: 0,
            hellos: 0,
            due: now,
            held: Vec::new(),
            held_until: now,
            wanted_until: now + HOLD,
        }
    }

    /// Where to put a message until there is a link.
    pub fn hold(&mut self, now: Instant) -> &mut Vec<PeerMessage> {
        self.wanted_until = now + HOLD;
        if self.held.is_empty() {
            self.held_until = now + HOLD;
        }
        &mut self.held
    }

    /// Whether the peer may already have taken this dial for the link.
    pub fn has_said_hello(&self) -> bool {
        self.awaiting_greeting.is_some()
    }

    pub fn note(&mut self, event: &Event) {
        if let Some(connection) = &mut self.awaiting_greeting {
            connection.note(event);
        }
    }

    /// Notes that the peer's name has been looked up, so the dial may now be able to connect.
    pub fn resolved(&mut self, now: Instant) {
        if self.tries == 0 {
            self.due = now;
        }
    }

    pub fn advance(&mut self, dialler: &mut Dialler, now: Instant) -> Progress {
        let progress = self.step(dialler, now).unwrap_or_else(|why| {
            tracing::debug!(peer = %self.peer, %why, "could not link");
            self.rest(dialler, now);
            let is_refused = !matches!(why, Broken::Failed(_));
            if is_refused && dialler.addresses.map.members.len() > FEW_MEMBERS {
                // Hundreds of peers may be down, so only another message earns another try.
                self.wanted_until = now;
            }
            if !is_refused || self.held.is_empty() {
                return Progress::Pending;
            }
            self.held = Vec::new();
            Progress::Refused
        });
        let is_stale = match progress {
            Progress::Pending => self.held_until <= now && self.awaiting_greeting.is_none(),
            Progress::Unwanted => true,
            _ => false,
        };
        if is_stale && !self.held.is_empty() {
            self.held = Vec::new();
            return Progress::Dropped;
        }
        progress
    }

    fn step(&mut self, dialler: &mut Dialler, now: Instant) -> Result<Progress, Broken> {
        if let Some(connection) = self.take_connected()? {
            self.has_connected = true;
            self.send_hello(connection, dialler)?;
            self.due = now + CONNECT_TIMEOUT * (1 << self.hellos.min(MAX_DOUBLINGS));
            self.hellos += 1;
        }
        if let Some(connection) = &mut self.awaiting_greeting {
            let required = dialler.addresses.map.formats.required;
            match connection.receive_opening()? {
                None => {}
                Some(Greeting::Peer(link)) if connection.format() >= required => {
                    connection.socket().set_keepalive(false)?;
                    let connection = self.awaiting_greeting.take().expect("it greeted");
                    return Ok(Progress::Linked(connection.into(), link));
                }
                Some(Greeting::Refused(Rejection::Outdated(required))) => {
                    return Ok(Progress::Outdated(required));
                }
                // The peer's own dial is on its way.
                Some(Greeting::Refused(Rejection::Duplicate)) => self.rest(dialler, now),
                Some(Greeting::Refused(Rejection::SavingAddress)) => self.rest(dialler, now),
                Some(Greeting::Refused(Rejection::Superseded(address))) => {
                    // If this node has confirmed its claim since the hello, the later claim that the peer
                    // knows of may be its own. Any other is later still, and the next hello is refused too.
                    if self.claim == dialler.claim() {
                        dialler.addresses.give_way(address);
                    }
                    self.rest(dialler, now);
                }
                Some(greeting) => {
                    tracing::debug!(peer = %self.peer, ?greeting, "not the peer that was dialled");
                    return Err(Broken::Closed);
                }
            }
        }
        if self.due <= now {
            if self.wanted_until <= now {
                return Ok(Progress::Unwanted);
            }
            self.connect(dialler, now)?;
        }
        Ok(Progress::Pending)
    }

    fn connect(&mut self, dialler: &mut Dialler, now: Instant) -> io::Result<()> {
        (self.awaiting_greeting, self.has_connected) = (None, false);
        self.due = now + dialler.pause(CONNECT_EVERY);
        self.connecting.retain(|(_, deadline)| now < *deadline);
        self.connecting.truncate(1);
        if let Some(address) = dialler.addresses.pick(self.peer, self.tries, now) {
            self.tries += 1;
            let deadline = now + dialler.pause(CONNECT_TIMEOUT);
            self.connecting.push((dialler.connect(self.peer, address)?, deadline));
        }
        Ok(())
    }

    fn take_connected(&mut self) -> Result<Option<Connection>, Broken> {
        for (index, (connection, _)) in self.connecting.iter().enumerate() {
            let socket = connection.socket();
            if let Some(error) = socket.take_error()? {
                return Err(error.into());
            }
            let Ok(remote) = socket.peer_addr() else { continue };
            // A connect to a closed port on this machine can be given that same port as its source,
            // and so connect to itself.
            if remote == socket.local_addr()? {
                return Err(Broken::Closed);
            }
            return Ok(self.connecting.drain(..).nth(index).map(|(connection, _)| connection));
        }
        Ok(None)
    }

    fn send_hello(
        &mut self,
        mut connection: Connection,
        dialler: &mut Dialler,
    ) -> Result<(), Broken> {
        dialler.watch(&connection)?;
        let probes = TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE);
        connection.socket().set_tcp_keepalive(&probes)?;
        connection.set_session(dialler.identity.map(Identity::dial));
        let (cluster, link) = (dialler.addresses.map.cluster, dialler.next_link());
        let (from, to) = (dialler.me, self.peer);
        let claim = dialler.claim();
        self.claim.clone_from(&claim);
        connection.queue_opening(&Hello::Peer { cluster, from, to, link, claim });
        connection.flush()?;
        self.awaiting_greeting = Some(connection);
        Ok(())
    }

    /// Gives up the connects that are under way, and pauses before the next.
    pub fn rest(&mut self, dialler: &Dialler, now: Instant) {
        self.connecting.clear();
        self.awaiting_greeting = None;
        self.due = now + dialler.pause(RETRY_AFTER);
    }
}

/// A node of a large cluster has been cut off from all its peers. Its parked calls have a second to
/// wake once just one of those links is mended.
#[test]
#[should_panic(expected = "a link may come back after")]
fn known_issue_each_of_a_thousand_dials_is_repeated_within_a_second() {
    let reactor = crate::reactor::Reactor::new().unwrap();
    let dialler = Dialler {
        me: NodeId(1),
        addresses: Addresses::new(super::tests::map_of(&[""]), reactor.mailbox.clone()),
        registry: reactor.registry().unwrap(),
        identity: None,
        last_link: LinkId { run: 1, serial: 0 },
        slowdown: 1,
        dials: 999,
    };
    let pause = dialler.pause(CONNECT_EVERY);
    assert!(pause < Duration::from_secs(1), "a link may come back after {pause:?}");
}
