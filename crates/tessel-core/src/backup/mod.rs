//! One state of a whole running cluster, for a backup.
//!
//! Each leader keeps an **image** of its state, and from then admits no commit until every host
//! has its image. The images are thus what a crash of all hosts at one instant would have left,
//! and what is undecided in them is settled as after a crash: a transaction is in if every
//! participant's image has its yes.
//!
//! - Nothing is admitted between one host's image and another's. So the images have everything
//!   acknowledged before the first, and with each transaction all that came before it.
//! - Nothing is forgotten then, either. So a missing record means that the transaction is out.
//! - An image counts only once its leader is known to have led throughout, and to have logged it.
//!
//! Nothing here is logged or repeated. If anything lapses, the backup starts again.

mod images;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::backup::{Order, Report};
use tessel_wire::{HostId, Term, TxId};

pub(crate) use self::images::Images;

/// The way to the leaders of a cluster's hosts.
pub trait Leaders {
    /// Why a cut failed.
    type Error: From<Spoilt>;

    /// Gives all the orders, and then waits for their reports, which it returns in the same order.
    fn order(&mut self, orders: Vec<(HostId, Order)>) -> Result<Vec<Report>, Self::Error>;

    /// The term in which the host confirms a transaction that has read nothing.
    fn confirm(&mut self, host: HostId) -> Result<Term, Self::Error>;
}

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

/// Leaves each of `hosts` with its part of one state, to be read with [`Order::Next`].
pub fn cut<L: Leaders>(hosts: &[HostId], leaders: &mut L) -> Result<(), L::Error> {
    let everyone = |order: Order| hosts.iter().map(|&host| (host, order.clone())).collect();
    expect_done(hosts, &leaders.order(everyone(Order::Remember))?)?;
    let held = leaders.order(everyone(Order::Hold))?;
    let released = leaders.order(everyone(Order::Release))?;
    expect_done(hosts, &held)?;

    let mut undecided = BTreeMap::new();
    for (&host, report) in hosts.iter().zip(released) {
        match report {
            Report::Released(term, prepared) if leaders.confirm(host)? == term => {
                undecided.extend(prepared)
            }
            _ => return Err(Spoilt::Lapsed(host).into()),
        }
    }
    let out = find_out(hosts, &undecided, leaders)?;
    Ok(expect_done(hosts, &leaders.order(everyone(Order::Settle(out)))?)?)
}

/// The undecided transactions that some participant's image lacks.
fn find_out<L: Leaders>(
    hosts: &[HostId],
    undecided: &BTreeMap<TxId, Vec<HostId>>,
    leaders: &mut L,
) -> Result<Vec<TxId>, L::Error> {
    if let Some(&stranger) = undecided.values().flatten().find(|host| !hosts.contains(host)) {
        return Err(Spoilt::Joined(stranger).into());
    }
    let find = |&host| {
        let shared = undecided.iter().filter(|(_, participants)| participants.contains(&host));
        (host, Order::Find(shared.map(|(&id, _)| id).collect()))
    };
    let mut out = BTreeSet::new();
    for (&host, report) in hosts.iter().zip(leaders.order(hosts.iter().map(find).collect())?) {
        let Report::Lacks(ids) = report else { return Err(Spoilt::Lapsed(host).into()) };
        out.extend(ids);
    }
    Ok(out.into_iter().collect())
}

fn expect_done(hosts: &[HostId], reports: &[Report]) -> Result<(), Spoilt> {
    let failed = hosts.iter().zip(reports).find(|(_, report)| **report != Report::Done);
    failed.map_or(Ok(()), |(&host, _)| Err(Spoilt::Lapsed(host)))
}
