//! The **retry budget**, which limits the packets that a node causes because others are late or silent.
//!
//! An overloaded node looks like a failing one. If every node that waits for it pings it, probes its replicas
//! and looks for a way round to it, it and its neighbours never catch up. So all such checks draw on one
//! budget. A node earns a tenth of the useful packets that it sends, and a little as time passes.
//!
//! - All the members may spend what they have earned on the same node. So beyond a hundred, each earns less in proportion.
//! - Half of what it earns is reserved for [urgent](Haste::Urgent) checks, which may use the other half too.
//! - A check that is refused is asked for again at its owner's next sweep. The one that fell due first is
//!   granted first, so none waits for ever.

use std::time::Duration;

use crate::{Time, rules, timing};

/// The budget is counted in these parts of a packet.
const PARTS: i64 = 1000;
/// A node earns one packet for this many useful ones.
const USEFUL_PER_RETRY: i64 = 10;
/// That is so in a cluster of up to this many members.
const MEMBERS_AT_FULL_RATE: i64 = 100;
/// The most packets that each half of the budget can save up.
const MOST_SAVED: i64 = 128;

/// How soon a wait must find out that its peer has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    /// A wakeup may depend on the answer, or locks are held until it comes.
    Urgent,
    /// Only the calls that need the answer are delayed, but there is more reason for doubt than that delay.
    Ordinary,
    /// The answer is merely late.
    Patient,
    /// It is merely late, and every other node may be waiting for the same peer.
    OneOfMany,
}

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct RetryBudget {
    reserve: Account,
    common: Account,
    /// How long an idle node takes to earn a packet.
    interval: Duration,
    members: i64,
    earned_until: Time,
}

#[derive(Clone, Debug, Default)]
struct Account {
    /// What has been spent, and not yet earned again.
    debt: i64,
    /// When the oldest check that is waiting fell due, and when it was last asked for.
    first_in_line: Option<(Time, Time)>,
}

impl RetryBudget {
    /// Sets what time alone earns. All the `members` may be checking on the same node, so each of many gets
    /// little. It also gets less while the failure detector's `timeout` shows congestion.
    pub fn set_pace(&mut self, members: usize, timeout: Duration) {
        self.members = members as i64;
        let pairs = u32::try_from(members.pow(2)).unwrap_or(u32::MAX);
        let interval = timing::times(timing::RETRY_INTERVAL_PER_PAIR, pairs);
        self.interval = timing::stretch(interval.min(timing::MAX_RETRY_INTERVAL), timeout);
    }

    /// Notes that the node has sent this many useful packets.
    pub fn earn(&mut self, packets: u32) {
        let earned = i64::from(packets) * PARTS / USEFUL_PER_RETRY;
        self.add(earned * MEMBERS_AT_FULL_RATE / self.members.max(MEMBERS_AT_FULL_RATE));
    }

    /// Gives each half this many packets, for a check that has proved to be useful.
    pub fn refund(&mut self, packets: u32) {
        self.add(2 * i64::from(packets) * PARTS);
    }

    /// Whether a check that fell `due` then may go now. If so, this pays for the `packets` that it causes.
    pub fn take(&mut self, packets: u32, haste: Haste, due: Time, now: Time) -> bool {
        let elapsed = now - std::mem::replace(&mut self.earned_until, now);
        self.add((elapsed.as_micros() * PARTS as u128 / self.interval.as_micros().max(1)) as i64);
        let cost = i64::from(packets) * PARTS;
        haste == Haste::Urgent && self.reserve.take(cost, due, now)
            || self.common.take(cost, due, now)
            || !rules::SuspicionIsBudgeted.kept()
    }

    fn add(&mut self, parts: i64) {
        for account in [&mut self.reserve, &mut self.common] {
            account.debt = (account.debt - parts / 2).max(0);
        }
    }
}

impl Account {
    fn take(&mut self, cost: i64, due: Time, now: Time) -> bool {
        let is_waiting = |&(_, asked): &(Time, Time)| now - asked < timing::MIN_TIMEOUT;
        if self.first_in_line.filter(is_waiting).is_some_and(|(first, _)| first < due) {
            return false;
        }
        let has_enough = self.debt < MOST_SAVED * PARTS;
        self.first_in_line = (!has_enough).then_some((due, now));
        self.debt += if has_enough { cost } else { 0 };
        has_enough
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The budget of one node among many, which has spent all that ordinary checks may.
    fn spent() -> RetryBudget {
        let mut budget = RetryBudget::default();
        budget.set_pace(1000, timing::MIN_TIMEOUT);
        assert_eq!(granted(&mut budget, Haste::Ordinary), MOST_SAVED);
        budget
    }

    fn granted(budget: &mut RetryBudget, haste: Haste) -> i64 {
        (0..).take_while(|_| budget.take(1, haste, Time(0), Time(0))).count() as i64
    }

    #[test]
    fn ordinary_checks_cannot_use_up_the_share_of_urgent_ones() {
        assert_eq!(granted(&mut spent(), Haste::Urgent), MOST_SAVED);
    }

    #[test]
    fn useful_packets_earn_a_tenth_as_many_and_fewer_among_over_a_hundred_members() {
        for (members, earned) in [(3, 20), (100, 20), (1000, 2)] {
            let mut budget = spent();
            budget.set_pace(members, timing::MIN_TIMEOUT);
            granted(&mut budget, Haste::Urgent);
            budget.earn(200);
            assert_eq!(granted(&mut budget, Haste::Urgent), earned);
        }
    }

    #[test]
    fn a_check_that_is_always_asked_for_last_still_gets_its_turn() {
        let (mut budget, mut dues, mut turns) = (spent(), [Time(0); 3], [0; 3]);
        for now in (1..=6000).map(|sweep| Time(0) + timing::SWEEP_INTERVAL * sweep) {
            for (at, packets) in [2, 6, 14].into_iter().enumerate() {
                if budget.take(packets, Haste::Ordinary, dues[at], now) {
                    (dues[at], turns[at]) = (now, turns[at] + 1);
                }
            }
        }
        assert!(turns.iter().all(|count| (13..=15).contains(count)), "{turns:?}");
    }
}
