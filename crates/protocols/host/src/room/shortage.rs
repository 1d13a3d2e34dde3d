//! Refusing the parts that would make a host larger, while its nodes are nearly full.
//!
//! - During a shortage, no part adds to the host's [data](crate::room::growth).
//! - A claim, or a longer number or status, adds no data but takes some bytes. The host's **overdraft** is their
//!   sum, less what has been freed since. It has a limit, which the reserve covers.
//! - A backlog can be drained even beyond that limit. A lease's holder may take any step, and there is a
//!   **ration** of claims. Finishes refill it at once. Otherwise it refills so slowly that jobs which are only
//!   put off or failed add a few megabytes a day.
//! - The leader's own commits are never refused. Each ends something that a worker's commit began.
//!
//! A refusal is like any other, so no safety rule rests on this.

use std::time::Duration;

use tessel_base::Time;
use tessel_wire::capacity::Shortage;
use tessel_wire::host::Proposal;
use tessel_wire::{HostId, Refusal};

use crate::Step;
use crate::participant::Participant;
use crate::room::growth::Growth;
use crate::timers::firing;

/// The overdraft may be this large, or one part in [`OVERDRAFT_SHARE`] of the host if that is more.
const OVERDRAFT_BYTES: usize = 4 << 20;
const OVERDRAFT_SHARE: usize = 5;
/// A leader that takes over in a shortage gets one part in this many of that, since the last may have used it up.
const SUCCESSORS_SHARE: usize = 16;
/// The ration gains one claim in this time, and holds at most [`RATION`].
const CLAIM_INTERVAL: Duration = Duration::from_secs(1);
const RATION: u32 = 1000;
/// A part with many claims may overdraw the ration. It holds up the next for no longer than this.
const LONGEST_WAIT: Duration = Duration::from_secs(10);

/// What a leader knows of the room that its host has.
#[derive(Clone, Copy, Debug, Default)]
pub struct Room {
    shortage: Option<Shortage>,
    backlog_bytes: u64,
    /// Whether the host has had room in this term.
    had_room: bool,
    overdraft_bytes: usize,
    /// When the ration will be whole again.
    refilled_at: Time,
}

impl Room {
    /// The most that the host may keep for the feed.
    pub fn backlog_bytes(&self) -> u64 {
        self.shortage.map_or(u64::MAX, |_| self.backlog_bytes)
    }

    /// `backlog_bytes` counts only if there is a shortage.
    pub fn set_shortage(&mut self, shortage: Option<Shortage>, backlog_bytes: u64) {
        match shortage {
            Some(_) => (self.shortage, self.backlog_bytes) = (shortage, backlog_bytes),
            None => *self = Self { had_room: true, ..Self::default() },
        }
    }

    pub(crate) fn note_accepted(&mut self, growth: Growth, step: &Step) {
        let leases = growth.leases.unwrap_or(0);
        let time = CLAIM_INTERVAL * leases.unsigned_abs() as u32;
        if leases > 0 && !self.covers(growth, step) {
            let latest = step.now + CLAIM_INTERVAL * RATION + LONGEST_WAIT;
            self.refilled_at = latest.min(self.refilled_at.max(step.now) + time);
        } else if leases < 0 && growth.data < 0 {
            // Each finish allows two claims, so that consumers soon work side by side again.
            self.refilled_at.0 = self.refilled_at.0.saturating_sub(2 * time.as_micros() as u64);
        }
        self.overdraft_bytes = self.overdraft_bytes.saturating_add_signed(growth.bytes);
    }

    fn allows(&self, growth: Growth, step: &Step) -> bool {
        let has_ration = self.refilled_at < step.now + CLAIM_INTERVAL * RATION;
        growth.data <= 0
            && (growth.leases.is_some_and(|it| it <= 0 || has_ration) || self.covers(growth, step))
    }

    /// Whether the overdraft has room for a part.
    fn covers(&self, growth: Growth, step: &Step) -> bool {
        let share = if self.had_room { 1 } else { SUCCESSORS_SHARE };
        let wanted = self.overdraft_bytes.saturating_add_signed(growth.bytes) * share;
        growth.bytes <= 0
            || wanted <= OVERDRAFT_BYTES
            || wanted <= step.state().heap().weight() / OVERDRAFT_SHARE
    }
}

impl Participant {
    /// Measures an otherwise valid part during a shortage, and refuses it if there is no room. The directory
    /// may always grow, since an operator needs it to add nodes.
    pub(crate) fn check_growth(&self, proposal: &Proposal, step: &Step) -> Result<Growth, Refusal> {
        let is_exempt = self.host == HostId::DIRECTORY || proposal.id.session == firing::LEADER;
        let Some(shortage) = self.room.shortage.filter(|_| !is_exempt) else {
            return Ok(Growth::default());
        };
        let growth = self.measure(proposal, step);
        if self.room.allows(growth, step) { Ok(growth) } else { Err(Refusal::Full(shortage)) }
    }
}
