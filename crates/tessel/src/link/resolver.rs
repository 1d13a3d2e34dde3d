//! Connecting to a name, which may have several addresses and be slow to look up.
//!
//! A name's last addresses are dialled at once, while it is looked up again on a thread of its own.
//! Each address gets a head start, and the first node to greet the worker wins (compare RFC 8305).

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout_at};

use super::dial::HEAD_START;
use super::socket::{Connection, OnStep};
use super::spread::{is_of_this_machine, spread};

/// How soon after one lookup a name that is being dialled is looked up again.
const REFRESH: Duration = Duration::from_millis(200);

type LookUp = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

/// See the [module](self). Clones share what they know.
#[derive(Clone)]
pub(super) struct Resolver {
    names: Arc<Mutex<HashMap<String, watch::Sender<Name>>>>,
    look_up: Arc<LookUp>,
}

#[derive(Default)]
struct Name {
    /// From the last lookup that succeeded.
    found: Vec<SocketAddr>,
    failure: Option<io::Error>,
    is_being_looked_up: bool,
    looked_up: Option<Instant>,
    /// The address of the latest connection, and the one to try last.
    used: Option<SocketAddr>,
    suspect: Option<SocketAddr>,
}

impl Default for Resolver {
    fn default() -> Self {
        let look_up = Arc::new(|name: &str| {
            let mut found = Vec::from_iter(name.to_socket_addrs()?);
            spread(&mut found, |&address| is_of_this_machine(address));
            Ok(found)
        });
        Self { names: Arc::default(), look_up }
    }
}

impl Resolver {
    pub(super) async fn connect(&self, address: &str) -> io::Result<Connection> {
        self.connect_in_steps(address, &|| {}).await
    }

    pub(super) async fn connect_in_steps(
        &self,
        address: &str,
        on_step: OnStep<'_>,
    ) -> io::Result<Connection> {
        match address.parse() {
            Ok(literal) => Connection::to(literal, on_step).await,
            Err(_) => self.race(address, |found| Connection::to(found, on_step)).await,
        }
    }

    /// Looks up the names that have no address yet, so that a failover need not wait for that.
    pub(super) fn prepare(&self, addresses: &[String]) {
        for name in addresses.iter().filter(|it| it.parse::<SocketAddr>().is_err()) {
            let known = self.entry(name);
            if known.borrow().found.is_empty() {
                self.refresh(name, &known);
            }
        }
    }

    /// What `address` stands for. It waits until the `deadline` for a lookup that has [begun](Self::prepare).
    pub(super) async fn found_by(
        &self,
        address: &str,
        deadline: tokio::time::Instant,
    ) -> Vec<SocketAddr> {
        if let Ok(literal) = address.parse() {
            return vec![literal];
        }
        let mut known = self.entry(address).subscribe();
        _ = timeout_at(deadline, known.wait_for(|name| !name.is_being_looked_up)).await;
        known.borrow().found.clone()
    }

    /// Has the address of the latest connection to `name` tried last from now on.
    pub(super) fn suspect(&self, name: &str) {
        self.entry(name).send_modify(|name| name.suspect = name.used);
    }

    async fn race<T, F>(&self, name: &str, dial: impl Fn(SocketAddr) -> F) -> io::Result<T>
    where
        F: Future<Output = io::Result<T>>,
    {
        let known = self.entry(name);
        let (mut changes, mut dials) = (known.subscribe(), FuturesUnordered::new());
        let (mut tried, mut failure) = (Vec::new(), None::<io::Error>);
        loop {
            self.refresh(name, &known);
            let next = changes.borrow_and_update().untried(&tried);
            if next.is_none()
                && dials.is_empty()
                && let Some(error) = failure.take().or_else(|| known.borrow().why_empty())
            {
                return Err(error);
            }
            tried.extend(next);
            dials.extend(next.map(|address| {
                let dialling = dial(address);
                async move { (address, dialling.await) }
            }));
            tokio::select! {
                Some((address, result)) = dials.next() => match result {
                    Ok(connection) => {
                        known.send_modify(|name| name.used = Some(address));
                        return Ok(connection);
                    }
                    // Any other error says more than that nothing listens at one of the addresses.
                    Err(error) => {
                        failure.take_if(|it| it.kind() == ErrorKind::ConnectionRefused);
                        failure.get_or_insert(error);
                    }
                },
                _ = changes.changed(), if next.is_none() => {}
                () = sleep(HEAD_START) => {}
            }
        }
    }

    fn entry(&self, name: &str) -> watch::Sender<Name> {
        self.names.lock().entry(name.into()).or_default().clone()
    }

    /// Starts a lookup, unless one is running or has just ended.
    fn refresh(&self, name: &str, known: &watch::Sender<Name>) {
        let begin = |name: &mut Name| {
            name.looked_up.is_none_or(|at| at.elapsed() >= REFRESH)
                && !std::mem::replace(&mut name.is_being_looked_up, true)
        };
        if !known.send_if_modified(begin) {
            return;
        }
        let (name, shared, look_up) = (name.to_owned(), known.clone(), self.look_up.clone());
        let spawned = thread::Builder::new().name("tessel-lookup".into()).spawn(move || {
            let result = look_up(&name);
            shared.send_modify(|name| name.end_lookup(result));
        });
        if let Err(error) = spawned {
            known.send_modify(|name| name.end_lookup(Err(error)));
        }
    }
}

impl Name {
    /// IPv4 comes first, since a node that listens on a name prefers it.
    fn untried(&self, tried: &[SocketAddr]) -> Option<SocketAddr> {
        let untried = self.found.iter().copied().filter(|it| !tried.contains(it));
        untried.min_by_key(|&it| (Some(it) == self.suspect, it.is_ipv6()))
    }

    /// Why the name has no address, unless it has one or soon may.
    fn why_empty(&self) -> Option<io::Error> {
        (self.found.is_empty() && !self.is_being_looked_up).then(|| match &self.failure {
            Some(error) => io::Error::new(error.kind(), error.to_string()),
            None => io::Error::new(ErrorKind::NotFound, "the name has no address"),
        })
    }

    fn end_lookup(&mut self, result: io::Result<Vec<SocketAddr>>) {
        (self.is_being_looked_up, self.looked_up) = (false, Some(Instant::now()));
        self.failure = result.map(|found| self.found = found).err();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// A resolver each of whose lookups waits for the test to give it some ports.
    fn scripted() -> (Resolver, mpsc::Sender<&'static [u16]>) {
        let (answer, answers) = mpsc::channel::<&[u16]>();
        let answers = Mutex::new(answers);
        let look_up = Arc::new(move |_: &str| {
            let ports = answers.lock().recv().map_err(io::Error::other)?;
            Ok(ports.iter().map(|&port| ([127, 0, 0, 1], port).into()).collect())
        });
        (Resolver { look_up, ..Resolver::default() }, answer)
    }

    /// The port that is reached, if the node at port 1 is silent.
    async fn reach(resolver: &Resolver) -> io::Result<u16> {
        let dial = |address: SocketAddr| async move {
            if address.port() == 1 { std::future::pending().await } else { Ok(address.port()) }
        };
        tokio::time::timeout(Duration::from_secs(60), resolver.race("a:1", dial)).await.unwrap()
    }

    #[tokio::test]
    async fn a_silent_or_suspect_address_is_passed_over_and_no_later_lookup_is_waited_for() {
        let (resolver, answer) = scripted();
        answer.send(&[1, 2, 3]).unwrap();
        assert_eq!(reach(&resolver).await.unwrap(), 2);
        sleep(2 * REFRESH).await;
        resolver.suspect("a:1");
        assert_eq!(reach(&resolver).await.unwrap(), 3);
        drop(answer);
        assert_eq!(reach(&resolver).await.unwrap(), 3);
    }

    #[tokio::test]
    async fn a_new_address_is_dialled_while_the_old_one_is_silent() {
        let (resolver, answer) = scripted();
        [&[1], &[4]].into_iter().for_each(|ports| answer.send(ports).unwrap());
        assert_eq!(reach(&resolver).await.unwrap(), 4);
    }

    #[tokio::test]
    async fn a_name_that_is_not_found_is_an_error() {
        let (resolver, _) = scripted();
        assert!(reach(&resolver).await.is_err());
    }
}
