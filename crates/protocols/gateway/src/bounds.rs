//! Refusing a commit that would wait for a host in vain.
//!
//! A first attempt presumes that its deductions succeed. If one cannot, the rerun may take another branch, and
//! need no host that is down. So if a commit has to wait for such a host, the others are asked about its bounds.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::host::Request;
use tessel_wire::{
    Answer, Ask, Found, HostId, Lock, Part, Priority, Query, ReadCondition, RequestId, Timestamp,
    Want,
};

use crate::ids::Caller;
use crate::rules;
use crate::timing::{self, TokenBucket};
use crate::transport::{Purpose, Transport};

const BURST: u32 = 64;

/// See the [module](self).
#[derive(Clone, Debug)]
pub struct BoundsChecks {
    out: BTreeMap<Caller, Vec<RequestId>>,
    /// The questions pass no admission, so a flood that meets an outage must not ask one for each commit.
    allowance: TokenBucket,
}

impl Default for BoundsChecks {
    fn default() -> Self {
        let allowance = TokenBucket::new(timing::BOUNDS_CHECK_INTERVAL, BURST);
        Self { out: BTreeMap::new(), allowance }
    }
}

impl BoundsChecks {
    /// Asks about the bounds of a commit that has just arrived, if one of its hosts seems to be down.
    pub fn on_commit(
        &mut self,
        (caller, priority): (Caller, Priority),
        parts: &[(HostId, Part)],
        transport: &mut Transport,
        now: Time,
    ) {
        if parts.len() < 2
            || parts.iter().all(|&(host, _)| transport.is_sound(host, now))
            || !rules::VainCommitsDoNotWait.kept()
        {
            return;
        }
        for &(host, ref part) in parts {
            let asks = Vec::from_iter(part.conditions.iter().filter_map(|&condition| {
                let ReadCondition::Within(key, bounds) = condition else { return None };
                Some(Ask { key, want: Want::Within(bounds), lock: Lock::None })
            }));
            if !asks.is_empty() && transport.is_sound(host, now) && self.allowance.take(now) {
                let query = Query::Read { asks, at: Timestamp::NEVER }.into();
                let id = transport.ask(
                    host,
                    Request::Query(priority, query),
                    Purpose::Bounds(caller),
                    now,
                );
                self.out.entry(caller).or_default().push(id);
            }
        }
    }

    /// Whether this answer shows that the commit which `caller` still has open would be refused.
    pub fn is_vain(&self, caller: Caller, answer: &Answer) -> bool {
        let Answer::Read { seen, .. } = answer else { return false };
        self.out.contains_key(&caller) && seen.iter().any(|it| matches!(it.found, Found::Count(_)))
    }

    /// Withdraws the questions of a request that has ended.
    pub fn on_closed(&mut self, caller: Caller, transport: &mut Transport) {
        self.out.remove(&caller).into_iter().flatten().for_each(|id| transport.cancel(id));
    }
}
