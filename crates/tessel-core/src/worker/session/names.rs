//! The ids that a worker makes up. None needs a message, and none is ever made twice.

use tessel_wire::{HostId, SessionId, Stamp, Ticket, TxId, VarId};

use crate::{Clock, Time};

pub struct Names {
    pub session: SessionId,
    maker: u64,
    variables_made: u64,
    /// Follows every stamp that the session hears of.
    pub clock: Clock,
}

impl Names {
    pub fn new(seed: u64) -> Self {
        let (session, maker) = (SessionId(scramble(seed)), scramble(scramble(seed)));
        Self { session, maker, variables_made: 0, clock: Clock::default() }
    }

    pub fn ticket(&mut self, now: Time) -> Ticket {
        Ticket { drawn: self.clock.draw(now), session: self.session }
    }

    pub fn commit(&mut self, after: Stamp, now: Time) -> TxId {
        self.clock.observe(after, now);
        TxId { born: self.clock.draw(now), session: self.session }
    }

    pub fn variable(&mut self, host: HostId) -> VarId {
        self.variables_made += 1;
        // Maker 0 is kept for the arrays that hosts are born with.
        let maker = self.maker.wrapping_add(self.variables_made >> u32::BITS).max(1);
        VarId { host, maker, serial: self.variables_made as u32 }
    }
}

/// A one-to-one mix of the bits (SplitMix64's), so that seeds close together give unrelated ids.
fn scramble(seed: u64) -> u64 {
    let mixed = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}
