//! Takes a consistent snapshot of a whole running cluster, for a backup. This is called a **cut**.
//!
//! Each leader keeps an **image** (a clone) of its state, and then admits no commit until every
//! host has its image. The images are therefore what a crash of all hosts at one instant would have
//! left. Their undecided transactions are settled as after a crash: a transaction is in the backup
//! if every participant's image has its yes.
//!
//! - No commit is admitted between one host's image and another's. So the images include every
//!   commit that was acknowledged before the first image, and every transaction that an included
//!   one depends on.
//! - No outcome is forgotten in that time either. So if an image has no record of a transaction,
//!   the transaction is not in the backup.
//! - An image counts only once its leader is known to have led throughout the cut, and all of the
//!   image is durable.
//!
//! Nothing here is logged or repeated. If any pause expires, the backup starts again.

mod images;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use tessel_wire::backup::{Order, Report};
use tessel_wire::{HostId, Term, TxId};

pub(crate) use self::images::Images;

/// How a backup reaches the leaders of a cluster's hosts.
pub trait Leaders {
    /// Why a cut failed.
    type Error: From<Spoilt>;

    /// Gives all the orders, and then waits for their reports, which it returns in the same order.
    fn order(&mut self, orders: Vec<(HostId, Order)>) -> Result<Vec<Report>, Self::Error>;

    /// Has the host confirm a transaction that has read nothing, and returns the term in which it
    /// did.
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

/// Makes a cut. Each of `hosts` is left with its part of one state, to be read with
/// [`Order::Next`].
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
    let settle = find_out(hosts, &undecided, leaders)?;
    Ok(expect_done(hosts, &leaders.order(everyone(settle))?)?)
}

/// Returns the order that settles the undecided transactions. It leaves out those that some
/// participant's image lacks.
fn find_out<L: Leaders>(
    hosts: &[HostId],
    undecided: &BTreeMap<TxId, Vec<HostId>>,
    leaders: &mut L,
) -> Result<Order, L::Error> {
    if let Some(&stranger) = undecided.values().flatten().find(|host| !hosts.contains(host)) {
        return Err(Spoilt::Joined(stranger).into());
    }
    let find = |&host| {
        let shared = undecided.iter().filter(|(_, participants)| participants.contains(&host));
        (host, Order::Find(shared.map(|(&id, _)| id).collect()))
    };
    let (mut out, mut returns) = (BTreeSet::new(), BTreeMap::new());
    for (&host, report) in hosts.iter().zip(leaders.order(hosts.iter().map(find).collect())?) {
        match report {
            Report::Lacks(ids) => out.extend(ids),
            Report::Found(ids, found) => {
                out.extend(ids);
                returns.extend(found);
            }
            _ => return Err(Spoilt::Lapsed(host).into()),
        }
    }
    let (out, returns) = (Vec::from_iter(out), Vec::from_iter(returns));
    Ok(if returns.is_empty() { Order::Settle(out) } else { Order::SettleWith(out, returns) })
}

fn expect_done(hosts: &[HostId], reports: &[Report]) -> Result<(), Spoilt> {
    let failed = hosts.iter().zip(reports).find(|(_, report)| **report != Report::Done);
    failed.map_or(Ok(()), |(&host, _)| Err(Spoilt::Lapsed(host)))
}
