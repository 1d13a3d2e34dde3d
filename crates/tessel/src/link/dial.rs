//! Choosing a node to connect to.
//!
//! A dead node refuses at once, but a paused node accepts and says nothing, and an overloaded node
//! is merely slow. So no dial is cut short. The next address is dialled too when one first fails or has
//! had its head start, and the first node to answer wins. All of a dead node's workers dial at once, so no
//! further dial begins during a head start. That counts from the dial's last step, since a worker in such a crowd
//! may itself wait that long for a core. A machine that does not answer at all is
//! dialled afresh a few times a second, so that a worker is back soon after a silent outage ends.

use std::collections::HashSet;
use std::io;
use std::sync::Weak;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tessel_process::with_advice;
use tessel_wire::HostId;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::detour::dial_reaching;
use super::random;
use super::resolver::Resolver;
use super::socket::{Connection, OnStep};
use super::spread::{is_of_this_machine, spread};
use crate::own_node::Node;
use crate::{Error, Result};

/// The head start on the first connection, when using the preferred node matters more than speed.
const FIRST_HEAD_START: Duration = Duration::from_secs(1);
/// The head start after a connection is lost. A parked transaction has a second to be woken in.
pub(super) const HEAD_START: Duration = tessel_base::timing::HEAD_START;
/// A first connection gives up once every address has failed and this much time has passed.
const FIRST_TIMEOUT: Duration = Duration::from_secs(2);
/// How often, at most, a worker that has had to move tries its first node again.
const RETURN_EVERY: Duration = Duration::from_secs(2);
/// The longest wait for a TCP handshake before another is started beside it.
const CONNECT_AFRESH_AFTER: Duration = Duration::from_millis(400);
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);

/// One `host:port` or several: a string, with commas between them, or a list of strings.
pub trait Addresses {
    /// Each address. Those of the program's own machine are tried first, in this order, and then the others at random.
    fn to_list(&self) -> Vec<String>;
}

impl Addresses for str {
    fn to_list(&self) -> Vec<String> {
        self.split(',').map(str::trim).filter(|each| !each.is_empty()).map(Into::into).collect()
    }
}

impl Addresses for String {
    fn to_list(&self) -> Vec<String> {
        self.as_str().to_list()
    }
}

impl Addresses for std::net::SocketAddr {
    fn to_list(&self) -> Vec<String> {
        vec![self.to_string()]
    }
}

impl<A: Addresses> Addresses for [A] {
    fn to_list(&self) -> Vec<String> {
        self.iter().flat_map(A::to_list).collect()
    }
}

impl<A: Addresses, const N: usize> Addresses for [A; N] {
    fn to_list(&self) -> Vec<String> {
        self.as_slice().to_list()
    }
}

impl<A: Addresses> Addresses for Vec<A> {
    fn to_list(&self) -> Vec<String> {
        self.as_slice().to_list()
    }
}

impl<A: Addresses + ?Sized> Addresses for &A {
    fn to_list(&self) -> Vec<String> {
        (**self).to_list()
    }
}

/// The nodes through which a worker can reach its cluster, best first.
#[derive(Clone, Default)]
pub(crate) struct Routes {
    /// The node inside this process, which is used for as long as it runs.
    own: Weak<Node>,
    own_address: Option<String>,
    given: Vec<String>,
    pub(super) resolver: Resolver,
}

/// A connection, and the address that led to it.
pub(super) type Dialled = (Connection, Option<String>);

impl Routes {
    /// The `given` addresses, [spread](super::spread). A name that is slow to look up counts as another machine's.
    pub(crate) async fn through(given: Vec<String>) -> Self {
        let (resolver, mut ranked) = (Resolver::default(), Vec::new());
        if given.len() < 2 {
            return Self { given, ..Self::default() };
        }
        resolver.prepare(&given);
        let deadline = Instant::now() + FIRST_HEAD_START;
        for address in given {
            // Once there is an address to try first, no lookup is worth waiting for.
            let has_first = ranked.iter().any(|&(_, is_here)| is_here);
            let deadline = if has_first { Instant::now() } else { deadline };
            let found = resolver.found_by(&address, deadline).await;
            ranked.push((address, found.into_iter().any(is_of_this_machine)));
        }
        spread(&mut ranked, |&(_, is_here)| is_here);
        let given = ranked.into_iter().map(|(address, _)| address).collect();
        Self { given, resolver, ..Self::default() }
    }

    #[cfg(feature = "open")]
    pub(crate) fn inside(own: Weak<Node>, own_address: Option<String>) -> Self {
        Self { own, own_address, ..Self::default() }
    }

    /// The same routes, and then `fallbacks`.
    pub(crate) fn and(&self, fallbacks: &[String]) -> Self {
        Self { given: self.all(None, fallbacks), ..self.clone() }
    }

    pub(super) fn is_inside(&self) -> bool {
        self.own.strong_count() > 0
    }

    pub(super) async fn dial(&self) -> Result<Dialled> {
        match self.attach().await {
            Some(dialled) => Ok(dialled),
            None => {
                race(
                    &self.resolver,
                    &self.given,
                    FIRST_HEAD_START,
                    Some(Instant::now() + FIRST_TIMEOUT),
                )
                .await
            }
        }
    }

    /// Dials until it succeeds. The node that was `lost` is tried first, since a dead node refuses
    /// at once. It is tried last if it had `stalled`, or after connections that were `failures`. After
    /// several of those any address may go first, since several may lead to another cluster.
    pub(super) async fn redial(
        &self,
        fallbacks: &[String],
        lost: Option<String>,
        stalled: bool,
        failures: u32,
    ) -> Dialled {
        let mut addresses = self.all(lost.clone(), fallbacks);
        if failures > 2 {
            addresses.sort_by_cached_key(|_| random());
        }
        if let Some(suspect) = lost.filter(|_| stalled || failures > 0) {
            addresses.sort_by_key(|address| *address == suspect);
            self.resolver.suspect(&suspect);
        }
        loop {
            if let Some(dialled) = self.attach().await {
                return dialled;
            }
            match race(&self.resolver, &addresses, HEAD_START, None).await {
                Ok(dialled) => return dialled,
                Err(_) => sleep(backoff(u32::MAX)).await,
            }
        }
    }

    /// Looks up the names that a failover would need.
    pub(super) fn prepare(&self, fallbacks: &[String]) {
        self.resolver.prepare(&self.all(None, fallbacks));
    }

    /// Each known address once, in order of preference.
    pub(super) fn all(&self, first: Option<String>, fallbacks: &[String]) -> Vec<String> {
        // Spread a failed node's workers over its fallbacks, so that they do not all move to the
        // first.
        let (later, sooner) = fallbacks.split_at(random() as usize % fallbacks.len().max(1));
        let mut addresses = [first.as_slice(), &self.given, sooner, later].concat();
        let mut seen = HashSet::new();
        addresses.retain(|address| !address.is_empty() && seen.insert(address.clone()));
        addresses
    }

    async fn attach(&self) -> Option<Dialled> {
        let socket = self.own.upgrade()?.attach().ok()?;
        Some((Connection::over(socket.into()).await.ok()?, self.own_address.clone()))
    }
}

/// Waits until the node at `address` takes workers again, and reaches the host it had `lost`.
pub(super) async fn await_return(
    resolver: &Resolver,
    address: &str,
    lost: Option<HostId>,
) -> Connection {
    loop {
        sleep(jittered(2 * RETURN_EVERY)).await;
        let dialled = match lost {
            Some(host) => dial_reaching(resolver, address, host).await,
            None => dial_after(resolver, Duration::ZERO, address, &|| {}).await,
        };
        if let Ok(connection) = dialled {
            return connection;
        }
    }
}

async fn race(
    resolver: &Resolver,
    addresses: &[String],
    head_start: Duration,
    give_up: Option<Instant>,
) -> Result<Dialled> {
    let mut untried = 0..addresses.len();
    let mut errors: Vec<Option<io::Error>> = untried.clone().map(|_| None).collect();
    let last_step = &Mutex::new(Instant::now());
    let dial = |which: usize, failures: u32, pause: Duration| async move {
        // A node that keeps accepting and then refusing must not keep the others from being tried.
        let on_step = || {
            if failures == 0 {
                *last_step.lock() = Instant::now();
            }
        };
        (which, failures, dial_after(resolver, pause, &addresses[which], &on_step).await)
    };
    let (mut dials, mut next_at) = (FuturesUnordered::new(), Instant::now());
    loop {
        if next_at <= Instant::now() {
            dials.extend(untried.next().map(|which| dial(which, 0, Duration::ZERO)));
            next_at = Instant::now() + head_start;
        }
        let Ok(ended) = timeout_at(next_at, dials.next()).await else {
            next_at = next_at.max(*last_step.lock() + head_start);
            continue;
        };
        let (which, failures, result) = ended.ok_or(Error::NoAddress)?;
        match result {
            Ok(connection) => return Ok((connection, Some(addresses[which].clone()))),
            Err(error) => errors[which] = Some(error),
        }
        let mut pause = backoff(failures + 1);
        if failures == 0 && !untried.is_empty() {
            (next_at, pause) = (Instant::now(), HEAD_START);
        }
        if give_up.is_some_and(|at| at <= Instant::now()) && errors.iter().all(Option::is_some) {
            let mut reasons: Vec<_> = errors.iter().flatten().map(with_advice).collect();
            reasons.dedup();
            return Err(Error::Connect {
                address: addresses.join(", "),
                reason: reasons.join("; "),
            });
        }
        dials.push(dial(which, failures + 1, pause));
    }
}

async fn dial_after(
    resolver: &Resolver,
    pause: Duration,
    address: &str,
    on_step: OnStep<'_>,
) -> io::Result<Connection> {
    if !pause.is_zero() {
        sleep(pause).await;
    }
    let late = |_| io::Error::new(io::ErrorKind::TimedOut, "the node did not answer");
    timeout(DIAL_TIMEOUT, resolver.connect_in_steps(address, on_step)).await.map_err(late)?
}

/// Waits for `connect`, and meanwhile keeps starting it afresh. The kernel repeats a lost handshake
/// only after a second or more, which is too late for a parked transaction. The first try is never
/// given up, so a link of any latency still connects.
pub(super) async fn connect_afresh<F: Future>(connect: impl Fn() -> F) -> F::Output {
    let later = async {
        sleep(jittered(CONNECT_AFRESH_AFTER)).await;
        loop {
            if let Ok(result) = timeout(jittered(CONNECT_AFRESH_AFTER), connect()).await {
                return result;
            }
        }
    };
    tokio::select! {
        biased;
        result = connect() => result,
        result = later => result,
    }
}

/// Doubles with each failure, up to a fifth of a second.
pub(super) fn backoff(failures: u32) -> Duration {
    jittered(Duration::from_micros(6_250 << failures.min(5)))
}

/// From half of `most` to all of it, so that workers that lost the same node do not move in step.
pub(super) fn jittered(most: Duration) -> Duration {
    most / 2 + most * (random() % 1_000) as u32 / 2_000
}

/// Only one try is ever answered, and only once the third has begun.
#[tokio::test]
async fn a_handshake_that_is_lost_is_started_afresh_and_a_slow_one_is_not_given_up() {
    for answered in [3, 1] {
        let (tries, watcher) = tokio::sync::watch::channel(0);
        let connect = || {
            tries.send_modify(|count| *count += 1);
            let (nth, mut watcher) = (*tries.borrow(), watcher.clone());
            async move {
                watcher.wait_for(|&count| count >= 3 && nth == answered).await.unwrap();
                nth
            }
        };
        let connected = timeout(Duration::from_secs(120), connect_afresh(connect)).await;
        assert_eq!(connected, Ok(answered));
    }
}

#[tokio::test]
async fn a_dead_nodes_refusals_do_not_cut_short_the_head_start_of_a_slow_one() {
    use tokio::net::{TcpListener, TcpSocket};
    let dead = TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let slow = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let spare = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [dead.local_addr(), slow.local_addr(), spare.local_addr()];
    let (resolver, addresses) = (Resolver::default(), addresses.map(|it| it.unwrap().to_string()));
    let watch = async {
        let _ungreeted = slow.accept().await.unwrap();
        timeout(5 * HEAD_START, spare.accept()).await
    };
    tokio::select! {
        _ = race(&resolver, &addresses, Duration::from_secs(600), None) => panic!("the race ended"),
        accepted = watch => assert!(accepted.is_err(), "a third node was dialled"),
    }
}

/// The worker has no core from just after it begins to dial until the head start has passed.
#[tokio::test]
async fn a_workers_own_wait_for_a_core_is_no_part_of_a_head_start() {
    use tokio::net::TcpListener;
    let first = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let spare = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let addresses = [first.local_addr(), spare.local_addr()];
    let (resolver, addresses) = (Resolver::default(), addresses.map(|it| it.unwrap().to_string()));
    let watch = async {
        let _ungreeted = first.accept().unwrap();
        std::thread::sleep(HEAD_START * 3 / 2);
        let resumed = Instant::now();
        spare.accept().await.unwrap();
        resumed.elapsed()
    };
    tokio::select! {
        biased;
        _ = race(&resolver, &addresses, HEAD_START, None) => panic!("the race ended"),
        waited = watch => assert!(waited >= HEAD_START, "the next node was dialled after {waited:?}"),
    }
}
