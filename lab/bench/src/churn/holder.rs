//! A **holder** is a process that creates **parcels** (groups of new variables) and sends them to
//! holders on other nodes. It keeps the parcels that it receives for a while.
//!
//! A holder reads every variable just before dropping it, when a variable that was reclaimed too
//! early is most likely to be noticed.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tessel::{Attempt, Error, HostId, TBag, TVar, Tessel, Tx};
use tessel_wire::VarId;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

use crate::arrivals::open_loop;
use crate::clock::{Micros, SECOND, now, until};
use crate::pool::{child, receive, send};

/// How many references travel together.
pub const PARCEL: usize = 16;
/// The fraction of parcels whose variables are each in a cycle across hosts, and the fraction that
/// are passed on to another holder.
const CYCLIC: f64 = 0.25;
const PASSED_ON: f64 = 0.25;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A holder's instructions. Inboxes and addresses are indexed by endpoint (a node and its host).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub inboxes: Vec<String>,
    pub addresses: Vec<String>,
    pub parcels_per_second: f64,
    pub longest_hold: Duration,
    pub end: Micros,
    pub seed: u64,
    pub number: u32,
    pub endpoint: usize,
}

/// A holder's message to the controller. A parcel is identified by its first variable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Note {
    Committed {
        due: Micros,
        ended: Micros,
        attempts: u32,
    },
    Took {
        parcel: VarId,
        hops: u32,
        at: Micros,
    },
    Passed {
        parcel: VarId,
        hops: u32,
    },
    Dropped {
        parcel: VarId,
        at: Micros,
    },
    /// A variable that the holder held was missing, or had the wrong value.
    Lost(String),
    Finished,
    Failed(String),
}

#[derive(Serialize, Deserialize)]
pub struct Parcel {
    secret: u64,
    hops: u32,
    tokens: Vec<TVar<Token>>,
}

#[derive(Serialize, Deserialize)]
struct Token {
    secret: u64,
    /// A variable on another host, which refers back to this one.
    partner: Option<TVar<Token>>,
}

struct Holder {
    assignment: Assignment,
    tessel: Tessel,
    inboxes: Vec<TBag<Parcel>>,
    rng: RefCell<SmallRng>,
    notes: mpsc::UnboundedSender<Note>,
}

pub fn main() -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(async {
        let (mut from, mut to) = child::own_link()?.into_split();
        let (assignment, (notes, mut outbox)) =
            (receive(&mut from).await?, mpsc::unbounded_channel());
        let work = async {
            let Err(error) = Holder::run(assignment, notes.clone()).await;
            _ = notes.send(Note::Failed(format!("{error:#}")));
            std::future::pending().await
        };
        let tell = async {
            while let Some(note) = outbox.recv().await {
                send(&mut to, &note).await?;
            }
            Ok(())
        };
        // The link closes when the controller has gone.
        tokio::select! {
            () = work => Ok(()),
            told = tell => told,
            _ = receive::<()>(&mut from) => Ok(()),
        }
    })
}

impl Holder {
    /// A holder stays connected when it has finished, so that only its death releases its inboxes.
    async fn run(
        assignment: Assignment,
        notes: mpsc::UnboundedSender<Note>,
    ) -> Result<std::convert::Infallible> {
        let tessel = Tessel::connect(assignment.addresses[assignment.endpoint].as_str()).await?;
        let inbox = |id: &String| Ok(tessel::binding::adopt(&tessel, id.parse()?).cast()?);
        let inboxes = assignment.inboxes.iter().map(inbox).collect::<Result<_>>()?;
        let mut rng =
            SmallRng::seed_from_u64(assignment.seed.rotate_left(32) ^ u64::from(assignment.number));
        let (span, rate, gaps) =
            (now()..assignment.end, assignment.parcels_per_second, SmallRng::from_rng(&mut rng));
        let holder = Self { assignment, tessel, inboxes, rng: rng.into(), notes };
        tokio::try_join!(
            open_loop(span, rate, 1, gaps, |due| holder.make(due)),
            holder.take_all()
        )?;
        holder.note(Note::Finished);
        std::future::pending().await
    }

    async fn make(&self, due: Micros) -> Result<()> {
        let home = self.host(self.assignment.endpoint);
        let (secret, cyclic) = self.draw(|rng| (rng.random(), rng.random_bool(CYCLIC)));
        let to = self.endpoint_apart_from(&[home]);
        let abroad = self.host(self.endpoint_apart_from(&[home, self.host(to)]));
        let token = |tx: &Tx| -> Attempt<_> {
            let token = tx.on(home).var(Token { secret, partner: None })?;
            if cyclic {
                let partner = tx.on(abroad).var(Token { secret, partner: Some(token.clone()) })?;
                token.write(tx, Token { secret, partner: Some(partner) })?;
            }
            Ok(token)
        };
        let post = async |tx: &Tx| {
            let tokens = (0..PARCEL).map(|_| token(tx)).collect::<Attempt<_>>()?;
            self.inboxes[to].put(tx, Parcel { secret, hops: 0, tokens })
        };
        Ok(self.call(Some(due), post).await?)
    }

    async fn take_all(&self) -> Result<()> {
        let (mut keeping, inbox) =
            (FuturesUnordered::new(), &self.inboxes[self.assignment.endpoint]);
        let take = || {
            Box::pin(timeout(
                until(self.assignment.end + SECOND),
                self.call(None, async |tx| inbox.take(tx).await),
            ))
        };
        let mut taking = take();
        loop {
            tokio::select! {
                Some(kept) = keeping.next() => kept?,
                taken = &mut taking => {
                    let Ok(parcel) = taken else { break };
                    keeping.push(self.keep(parcel?));
                    taking = take();
                }
            }
        }
        drop(taking);
        while keeping.next().await.transpose()?.is_some() {}
        Ok(())
    }

    async fn keep(&self, mut parcel: Parcel) -> Result<()> {
        let (name, hops) = (parcel.tokens[0].id().variable(), parcel.hops);
        self.note(Note::Took { parcel: name, hops, at: now() });
        let hold = self
            .draw(|rng| rng.random_range(Duration::from_secs(1)..=self.assignment.longest_hold));
        sleep(hold.min(until(self.assignment.end))).await;
        match self.call(Some(now()), async |tx| parcel.is_intact(tx).await).await {
            Ok(true) => {}
            Ok(false) => self.note(Note::Lost(format!("the parcel of {name} has other contents"))),
            Err(error @ Error::Missing(_)) => self.note(Note::Lost(error.to_string())),
            Err(error) => return Err(error.into()),
        }
        if now() < self.assignment.end && self.draw(|rng| rng.random_bool(PASSED_ON)) {
            parcel.hops += 1;
            let to = &self.inboxes
                [self.endpoint_apart_from(&[name.host, self.host(self.assignment.endpoint)])];
            self.call(Some(now()), async |tx| to.put(tx, &parcel)).await?;
            self.note(Note::Passed { parcel: name, hops });
        } else {
            self.note(Note::Dropped { parcel: name, at: now() });
        }
        Ok(())
    }

    /// Runs `body` until it commits. If `due` is `None`, latency counts from the last attempt.
    async fn call<T>(
        &self,
        due: Option<Micros>,
        body: impl AsyncFnOnce(&Tx) -> Attempt<T> + Clone,
    ) -> tessel::Result<T> {
        let (attempts, began) = (&Cell::new(0), &Cell::new(0));
        let counted = async move |tx: &Tx| {
            attempts.update(|count| {
                count + u32::from(count == 0 || tx.reason() != tessel::Reason::Woken)
            });
            began.set(now());
            body(tx).await
        };
        loop {
            match self.tessel.atomically(counted.clone()).await {
                Err(Error::Unreachable(_) | Error::Disconnected) => sleep(RETRY_PAUSE).await,
                result => {
                    let (due, attempts) = (due.unwrap_or(began.get()), attempts.get());
                    self.note(Note::Committed { due, ended: now(), attempts });
                    return result;
                }
            }
        }
    }

    fn host(&self, endpoint: usize) -> HostId {
        self.inboxes[endpoint].host()
    }

    fn endpoint_apart_from(&self, hosts: &[HostId]) -> usize {
        let endpoints =
            std::iter::repeat_with(|| self.draw(|rng| rng.random_range(0..self.inboxes.len())));
        endpoints
            .into_iter()
            .find(|&endpoint| !hosts.contains(&self.host(endpoint)))
            .expect("it is endless")
    }

    fn draw<T>(&self, choose: impl FnOnce(&mut SmallRng) -> T) -> T {
        choose(&mut self.rng.borrow_mut())
    }

    fn note(&self, note: Note) {
        _ = self.notes.send(note);
    }
}

impl Parcel {
    async fn is_intact(&self, tx: &Tx) -> Attempt<bool> {
        let tokens = tx.read_many(&self.tokens).await?;
        let partners = tx.read_many(tokens.iter().flat_map(|token| &token.partner)).await?;
        let lead_back =
            partners.iter().zip(&self.tokens).all(|(it, token)| it.partner.as_ref() == Some(token));
        Ok(lead_back && tokens.iter().chain(&partners).all(|token| token.secret == self.secret))
    }
}
