//! Takes one consistent state of a running cluster, for a backup or a snapshot. This is a **cut**.
//!
//! Each leader keeps an **image** (a clone) of its state, and then admits no commit until every
//! host has its image. The images are therefore what a crash of all hosts at one instant would have
//! left. Their undecided transactions are settled as after a crash: a transaction is in the cut
//! if every participant's image has its yes.
//!
//! - No commit is admitted between one host's image and another's. So the images include every
//!   commit that was acknowledged before the first image, and every transaction that an included
//!   one depends on.
//! - No outcome is forgotten in that time either. So if an image has no record of a transaction,
//!   the transaction is not in the cut.
//! - An image counts only once its leader is known to have led throughout the cut, and all of the
//!   image is durable.
//! - A prepare in an image counts as having voted. A read that began after a snapshot had shown the
//!   transaction could otherwise pass its intents, and be ordered before it.
//! - A cut may leave hosts out, but no participant of a transaction that is undecided in an image.
//! - A cut's **stamp** is the highest clock that any host had in its pause, and every host's clock is
//!   raised to that before its commits resume. So the cut has exactly the transactions that the feed has
//!   up to that stamp. A cluster of format 0.2 makes its cuts without one.
//!
//! Nothing here is repeated. If any pause expires, the cut starts again.

mod held;
mod images;
mod pinned;
mod reading;
#[cfg(test)]
mod snapshot_tests;
mod snapshots;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::backup::{Order, Report};
use tessel_wire::{HostId, Term, Timestamp, TxId};

pub(crate) use self::held::HeldCommits;
pub use self::images::Images;

/// Why a cut must be tried again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Spoilt {
    /// A leader did not keep its pause from the first order to the last.
    #[error("host {0} changed its leader, was slow to answer, or is in another backup")]
    Lapsed(HostId),
    /// The cut leaves out a host.
    #[error("host {0} joined meanwhile")]
    Joined(HostId),
}

/// What to ask of every host next.
#[derive(Debug)]
pub enum Round {
    /// Give these orders, and pass their reports to [`Cutting::on_reports`].
    Orders(Vec<(HostId, Order)>),
    /// Have each host confirm a transaction that has read nothing. Pass the terms in which they did
    /// to [`Cutting::on_confirmed`].
    Confirm,
    /// Each host has its part of one state.
    Done,
}

/// A cut that is being made. It takes each round's answers in the order of its hosts.
#[derive(Debug)]
pub struct Cutting {
    hosts: Vec<HostId>,
    stage: Stage,
    terms: Vec<Term>,
    /// It is `None` if the cut is to have no stamp.
    stamp: Option<Timestamp>,
    undecided: BTreeMap<TxId, Vec<HostId>>,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Remembering,
    Holding,
    Releasing,
    Finding,
    Settling,
}

impl Cutting {
    pub fn start(hosts: Vec<HostId>, is_stamped: bool) -> (Self, Round) {
        let (terms, undecided) = Default::default();
        let stamp = is_stamped.then_some(Timestamp::NEVER);
        let mut cutting = Self { hosts, stage: Stage::Remembering, terms, stamp, undecided };
        let first = cutting.tell_all(Stage::Remembering, Order::Remember);
        (cutting, first)
    }

    pub fn on_reports(&mut self, reports: Vec<Report>) -> Result<Round, Spoilt> {
        let (mut out, mut returns) = (BTreeSet::new(), BTreeMap::new());
        for (&host, report) in self.hosts.iter().zip(reports) {
            match (self.stage, report) {
                (Stage::Holding, Report::Held(clock)) => self.stamp = self.stamp.max(Some(clock)),
                // The others are released at once. A host that did not hold fails its release too.
                (Stage::Holding, _) | (Stage::Remembering | Stage::Settling, Report::Done) => {}
                (Stage::Releasing, Report::Released(term, prepared)) => {
                    self.terms.push(term);
                    self.undecided.extend(prepared);
                }
                (Stage::Finding, Report::Lacks(ids)) => out.extend(ids),
                (Stage::Finding, Report::Found(ids, found)) => {
                    out.extend(ids);
                    returns.extend(found);
                }
                _ => return Err(Spoilt::Lapsed(host)),
            }
        }
        Ok(match self.stage {
            Stage::Remembering => self
                .tell_all(Stage::Holding, self.stamp.map_or(Order::Hold, |_| Order::HoldAndTell)),
            Stage::Holding => self
                .tell_all(Stage::Releasing, self.stamp.map_or(Order::Release, Order::ReleaseAbove)),
            Stage::Releasing if tessel_host::rules::CutProvesLead.kept() => Round::Confirm,
            Stage::Releasing => self.on_confirmed(&[])?,
            Stage::Finding => {
                let (out, returns) = (Vec::from_iter(out), Vec::from_iter(returns));
                let settle = if returns.is_empty() {
                    Order::Settle(out)
                } else {
                    Order::SettleWith(out, returns)
                };
                self.tell_all(Stage::Settling, settle)
            }
            Stage::Settling => Round::Done,
        })
    }

    /// The next round finds the undecided transactions that some participant's image lacks.
    pub fn on_confirmed(&mut self, terms: &[Term]) -> Result<Round, Spoilt> {
        if let Some(at) = self.terms.iter().zip(terms).position(|(held, now)| held != now) {
            return Err(Spoilt::Lapsed(self.hosts[at]));
        }
        let mut shared = BTreeMap::from_iter(self.hosts.iter().map(|&host| (host, Vec::new())));
        for (&id, participants) in &self.undecided {
            for host in participants {
                shared.get_mut(host).ok_or(Spoilt::Joined(*host))?.push(id);
            }
        }
        self.stage = Stage::Finding;
        let find = |host: &HostId| (*host, Order::Find(shared.remove(host).unwrap_or_default()));
        Ok(Round::Orders(self.hosts.iter().map(find).collect()))
    }

    /// The term in which each host took its image, once they have been released.
    pub fn terms(&self) -> &[Term] {
        &self.terms
    }

    /// The cut's stamp, once the hosts have been released. It is zero if the cut has none.
    pub fn stamp(&self) -> Timestamp {
        self.stamp.unwrap_or_default()
    }

    fn tell_all(&mut self, stage: Stage, order: Order) -> Round {
        self.stage = stage;
        Round::Orders(self.hosts.iter().map(|&host| (host, order.clone())).collect())
    }
}

/// How a caller that can wait, such as a backup, reaches the leaders of a cluster's hosts.
pub trait Leaders {
    /// Why a cut failed.
    type Error: From<Spoilt>;

    /// Gives all the orders, and then waits for their reports, which it returns in the same order.
    fn order(&mut self, orders: Vec<(HostId, Order)>) -> Result<Vec<Report>, Self::Error>;

    /// Has the host confirm a transaction that has read nothing, and returns the term in which it
    /// did.
    fn confirm(&mut self, host: HostId) -> Result<Term, Self::Error>;
}

/// Makes a cut. Each of `hosts` is left with its part of one state, to be read with
/// [`Order::Next`].
pub fn cut<L: Leaders>(hosts: &[HostId], leaders: &mut L) -> Result<(), L::Error> {
    run(hosts, false, leaders).map(drop)
}

/// As [`cut`], and returns the cut's stamp. The cluster must use format 0.3.
pub fn stamped_cut<L: Leaders>(hosts: &[HostId], leaders: &mut L) -> Result<Timestamp, L::Error> {
    run(hosts, true, leaders)
}

fn run<L: Leaders>(
    hosts: &[HostId],
    is_stamped: bool,
    leaders: &mut L,
) -> Result<Timestamp, L::Error> {
    let (mut cutting, mut round) = Cutting::start(hosts.to_vec(), is_stamped);
    loop {
        round = match round {
            Round::Orders(orders) => cutting.on_reports(leaders.order(orders)?)?,
            Round::Confirm => {
                let terms = hosts.iter().map(|&host| leaders.confirm(host));
                cutting.on_confirmed(&terms.collect::<Result<Vec<_>, _>>()?)?
            }
            Round::Done => return Ok(cutting.stamp()),
        }
    }
}
