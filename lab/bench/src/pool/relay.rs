//! Both ends of the connection between place 0 and each other machine.
//!
//! Every time on the connection is on place 0's clock. The **relay** on each other machine keeps
//! measuring its clock's offset by round trips, and converts the times in orders and records.
//!
//! A relay's first message, after its hello, is the address of its [`Probe`].

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tessel::Tessel;
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::bare_commit::Probe;
use super::link::{receive, send};
use super::local::LocalPool;
use super::meeting;
use super::meeting::Hello;
use crate::clock::{Micros, Offset, now};
use crate::options::Common;
use crate::plan::{Order, Plan};
use crate::record::{Record, RecordSender, WAITING_BATCHES};
use crate::testbed::Endpoint;

/// How often a relay compares clocks at first, and in a small fleet.
const MIN_PERIOD: Duration = Duration::from_millis(100);
const MAX_PERIOD: Duration = Duration::from_millis(2_500);
/// In a large fleet, the mean time between any two relays' reports. Place 0 also has nodes and
/// workers of its own to run.
const REPORT_GAP: Duration = Duration::from_millis(10);
/// A machine that says nothing for this long has lost its power or its network.
const SILENCE: Duration = Duration::from_secs(60);
/// The longest that bare commits are timed for. A shorter run times them for its own length.
const BARE_SECONDS: u32 = 10;

#[derive(Serialize, Deserialize)]
enum Up {
    Ping(Micros),
    Records(Vec<Record>),
}

#[derive(Serialize, Deserialize)]
enum Down {
    Pong { sent: Micros, theirs: Micros },
    TimeBareCommits { machines: Vec<SocketAddr>, delay: Micros, seconds: u32 },
    Assign { plan: Plan, first_endpoint: usize },
    Order(Order),
}

/// How often each relay sends its records and compares clocks.
pub fn relay_period(machines: usize) -> Duration {
    (REPORT_GAP * machines as u32).clamp(MIN_PERIOD, MAX_PERIOD)
}

/// Place 0's end of the connections. Dropping it ends the relays.
#[derive(Default)]
pub struct Places {
    places: BTreeMap<usize, Place>,
    tasks: JoinSet<()>,
    /// Place 0's probe and the addresses of all, once bare commits have been timed on the idle machines.
    probes: Option<(Probe, Vec<SocketAddr>)>,
}

struct Place {
    endpoints: Vec<Endpoint>,
    link: Arc<Mutex<OwnedWriteHalf>>,
    probe: oneshot::Receiver<SocketAddr>,
}

impl Places {
    /// Waits for every other place to connect.
    pub async fn gather(common: &Common, tessel: &Tessel, sender: &RecordSender) -> Result<Self> {
        let mut this = Self::default();
        meeting::gather(common, tessel, |hello, stream| this.admit(hello, stream, sender)).await?;
        Ok(this)
    }

    fn admit(
        &mut self,
        Hello { place, endpoints }: Hello,
        stream: TcpStream,
        sender: &RecordSender,
    ) {
        let (from, to) = stream.into_split();
        let link = Arc::new(Mutex::new(to));
        let (listening, probe) = oneshot::channel();
        self.places.insert(place, Place { endpoints, link: link.clone(), probe });
        let sender = sender.clone();
        self.tasks.spawn(async move {
            let Err(error) = attend(from, &link, listening, &sender).await;
            let failure = format!("lost place {place}, and its workers' last records: {error}");
            drop(sender.send(vec![Record::Failed(failure)]).await);
        });
    }

    pub fn endpoints(&self) -> impl Iterator<Item = &Endpoint> {
        self.places.values().flat_map(|place| &place.endpoints)
    }

    pub fn of_each_endpoint(&self) -> impl Iterator<Item = usize> {
        self.places.iter().flat_map(|(&number, place)| place.endpoints.iter().map(move |_| number))
    }

    /// Has every machine make bare commits at once. Returns the times of all, or why some are missing.
    pub async fn time_bare_commits(
        &mut self,
        common: &Common,
        records: &mut mpsc::Receiver<Vec<Record>>,
    ) -> Result<Result<Vec<Micros>, String>> {
        let first = self.places.values().next().context("there is no other machine")?;
        let own_address = first.link.lock().await.local_addr()?.ip();
        let probe = Probe::listen(own_address, &common.parent_dir())?;
        let (mut machines, seconds) = (vec![probe.address()?], common.seconds.min(BARE_SECONDS));
        for (number, place) in &mut self.places {
            machines
                .push((&mut place.probe).await.with_context(|| format!("lost place {number}"))?);
        }
        self.tell_all(&Down::TimeBareCommits { machines: machines.clone(), delay: 0, seconds })
            .await?;
        let own = probe.time(machines.clone(), 0, 0, seconds);
        let mut parts = Vec::new();
        while parts.len() < self.places.len() {
            for record in records.recv().await.context("every machine has gone")? {
                match record {
                    Record::BareCommits(_, part) => parts.push(part),
                    Record::Failed(failure) => bail!(failure),
                    _ => {}
                }
            }
        }
        parts.push(own.await.map_err(|error| format!("{error:#}")));
        let times = parts.into_iter().collect::<Result<Vec<_>, _>>().map(|parts| parts.concat());
        self.probes = times.is_ok().then_some((probe, machines));
        Ok(times)
    }

    /// Has every machine make bare commits again, after `delay`. Returns how many machines will send
    /// a record of theirs.
    pub async fn repeat_bare_commits(
        &self,
        delay: Micros,
        seconds: u32,
        sender: &RecordSender,
    ) -> Result<usize> {
        let Some((probe, machines)) = &self.probes else { return Ok(0) };
        self.tell_all(&Down::TimeBareCommits { machines: machines.clone(), delay, seconds })
            .await?;
        record_bare_commits(0, probe.time(machines.clone(), 0, delay, seconds), sender);
        Ok(machines.len())
    }

    /// Has each place start its workers. Their endpoints' indexes in the configuration start at
    /// `first_endpoint`.
    pub async fn assign(&self, plan: &Plan, mut first_endpoint: usize) -> Result<()> {
        for place in self.places.values() {
            let assign = Down::Assign { plan: plan.clone(), first_endpoint };
            send(&mut *place.link.lock().await, &assign).await?;
            first_endpoint += place.endpoints.len();
        }
        Ok(())
    }

    pub async fn order(&self, order: &Order) -> Result<()> {
        self.tell_all(&Down::Order(order.clone())).await
    }

    async fn tell_all(&self, down: &Down) -> Result<()> {
        for place in self.places.values() {
            send(&mut *place.link.lock().await, down).await?;
        }
        Ok(())
    }
}

fn record_bare_commits(
    place: usize,
    timing: impl Future<Output = Result<Vec<Micros>>> + Send + 'static,
    sender: &RecordSender,
) {
    let sender = sender.clone();
    tokio::spawn(async move {
        let times = timing.await.map_err(|error| format!("{error:#}"));
        sender.send(vec![Record::BareCommits(place, times)]).await
    });
}

async fn attend(
    mut from: OwnedReadHalf,
    link: &Mutex<OwnedWriteHalf>,
    listening: oneshot::Sender<SocketAddr>,
    sender: &RecordSender,
) -> Result<std::convert::Infallible> {
    _ = listening.send(timeout(SILENCE, receive(&mut from)).await??);
    loop {
        match timeout(SILENCE, receive(&mut from)).await?? {
            Up::Ping(sent) => {
                send(&mut *link.lock().await, &Down::Pong { sent, theirs: now() }).await?;
            }
            Up::Records(records) => sender.send(records).await?,
        }
    }
}

/// Runs this machine's workers for place 0, and returns when place 0 has its result.
pub async fn relay(common: &Common) -> Result<()> {
    let (endpoints, stream) = meeting::join(common).await?;
    let (mut from, mut to) = stream.into_split();
    let probe = Probe::listen(to.local_addr()?.ip(), &common.parent_dir())?;
    send(&mut to, &probe.address()?).await?;

    let offset = RefCell::new(Offset::default());
    let (sender, records) = mpsc::channel(WAITING_BATCHES);
    let (mut local_pool, mut has_stopped) = (LocalPool::default(), false);
    let obey = async {
        while let Ok(down) = timeout(SILENCE, receive(&mut from)).await? {
            match down {
                Down::Pong { sent, theirs } => offset.borrow_mut().add(sent, theirs, now()),
                Down::TimeBareCommits { machines, delay, seconds } => {
                    let timing = probe.time(machines, common.place, delay, seconds);
                    record_bare_commits(common.place, timing, &sender);
                }
                Down::Assign { plan, first_endpoint } => {
                    local_pool =
                        LocalPool::start(common, &plan, &endpoints, first_endpoint, None, &sender)
                            .await?;
                }
                Down::Order(mut order) => {
                    let ahead = offset.borrow().best().ahead;
                    match &mut order {
                        Order::Run(round) => {
                            round.span = round.span.start - ahead..round.span.end - ahead;
                        }
                        Order::Stop => has_stopped = true,
                        Order::Follow(_) => {}
                    }
                    local_pool.order(&order).await?;
                }
            }
        }
        anyhow::Ok(())
    };
    tokio::select! {
        obeyed = obey => obeyed?,
        _ = forward(records, &mut to, &offset, relay_period(common.machines)) => {}
    }
    ensure!(has_stopped, "place 0 gave up the run; its output says why");
    Ok(())
}

/// Sends records to place 0 until it closes the connection.
async fn forward(
    mut batches: mpsc::Receiver<Vec<Record>>,
    to: &mut OwnedWriteHalf,
    offset: &RefCell<Offset>,
    full_period: Duration,
) -> Result<()> {
    let mut period = MIN_PERIOD;
    loop {
        period = full_period.min(period * 5 / 4);
        // The ping is sent midway between two batches of records, when the connection is idle.
        send(to, &Up::Ping(now())).await?;
        sleep(period / 2).await;
        let best = offset.borrow().best();
        if best.took > 0 {
            let mut records = vec![Record::RoundTrip(best.took)];
            records.extend(std::iter::from_fn(|| batches.try_recv().ok()).flatten());
            records.iter_mut().for_each(|record| record.shift(best.ahead));
            send(to, &Up::Records(records)).await?;
        }
        sleep(period / 2).await;
    }
}
