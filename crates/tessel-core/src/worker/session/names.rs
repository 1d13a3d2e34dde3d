//! The ids that a worker generates. None needs a message, and none is ever generated twice.

use tessel_wire::{HostId, Priority, Secret, SessionId, Timestamp, TxId, VarId};

use crate::{Clock, Time};

pub struct Names {
    pub session: SessionId,
    pub secret: Secret,
    maker: u64,
    variables_made: u64,
    /// Follows every timestamp that the session hears of.
    pub clock: Clock,
}

impl Names {
    pub fn new(seed: u64) -> Self {
        // The session id and the maker are public, so neither may reveal the secret.
        let secret = Secret(seed);
        let (session, maker) = (secret.session(), scramble(secret.session().0));
        Self { session, secret, maker, variables_made: 0, clock: Clock::default() }
    }

    pub fn priority(&mut self, now: Time) -> Priority {
        Priority { drawn: self.clock.draw(now), session: self.session }
    }

    pub fn commit(
        &mut self,
        after: Timestamp,
        hosts: impl Iterator<Item = HostId>,
        now: Time,
    ) -> TxId {
        self.clock.observe(after, now);
        TxId::new(self.clock.draw(now), self.session, hosts)
    }

    /// Ids that differ only in their serials, which are consecutive.
    pub fn variables<const N: usize>(&mut self, host: HostId) -> [VarId; N] {
        loop {
            let vars: [_; N] = std::array::from_fn(|_| self.variable(host));
            if vars.is_sorted_by_key(|var| var.serial) {
                return vars;
            }
        }
    }

    pub fn variable(&mut self, host: HostId) -> VarId {
        self.variables_made += 1;
        // Maker 0 is reserved for the variables that every host starts with.
        let maker = self.maker.wrapping_add(self.variables_made >> u32::BITS).max(1);
        VarId { host, maker, serial: self.variables_made as u32 }
    }
}

/// A one-to-one mix of the bits (SplitMix64's).
fn scramble(seed: u64) -> u64 {
    let mixed = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}
