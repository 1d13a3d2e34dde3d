//! The ids that a worker generates. None needs a message, and none is ever generated twice.

use rustc_hash::FxHashMap;
use tessel_base::{Clock, Time};
use tessel_wire::jobs::JobKey;
use tessel_wire::{HostId, Priority, Secret, SessionId, Timestamp, TxId, VarId};

/// How many variables a [`Block`](tessel_wire::Block) has.
const RUN: u64 = u64::BITS as u64;

pub struct Names {
    pub session: SessionId,
    pub secret: Secret,
    pub maker: u64,
    /// Each host's variables are numbered in runs, so that they fill their blocks. No two hosts get
    /// the same number, since a restore may merge them.
    next_numbers: FxHashMap<HostId, u64>,
    numbers_taken: u64,
    job_numbers_taken: u64,
    draws: u64,
    /// Follows every timestamp that the session hears of.
    pub clock: Clock,
}

impl Names {
    pub fn new(seed: u64) -> Self {
        // The session id and the maker are public, so neither may reveal the secret.
        let secret = Secret(seed);
        let (session, maker) = (secret.session(), scramble(secret.session().0));
        Self {
            session,
            secret,
            maker,
            next_numbers: FxHashMap::default(),
            numbers_taken: 0,
            job_numbers_taken: 0,
            draws: 0,
            clock: Clock::default(),
        }
    }

    #[inline(always)]
    pub fn priority(&mut self, now: Time) -> Priority {
        Priority { drawn: self.clock.draw(now), session: self.session }
    }

    #[inline(always)]
    pub fn commit(
        &mut self,
        after: Timestamp,
        hosts: impl Iterator<Item = HostId>,
        now: Time,
    ) -> TxId {
        self.clock.observe(after, now);
        TxId::new(self.clock.draw(now), self.session, hosts)
    }

    /// The first of `count` numbers in a row, for jobs and leases. Each session starts at a random number. In
    /// the unlikely case that two reach the same one while it is in use, the host refuses the second.
    pub fn job_numbers(&mut self, count: u64) -> u64 {
        self.job_numbers_taken += count;
        JobKey::DRAWN + self.maker % (JobKey::DRAWN / 2) + self.job_numbers_taken - count
    }

    /// The next of a random sequence that is the session's own.
    pub fn random(&mut self) -> u64 {
        self.draws += 1;
        scramble(self.maker.wrapping_add(self.draws))
    }

    /// Ids that differ only in their serials, which are consecutive.
    pub fn variables<const N: usize>(&mut self, host: HostId) -> [VarId; N] {
        loop {
            let vars: [_; N] = std::array::from_fn(|_| self.variable(host));
            if vars.is_sorted_by(|a, b| a.serial.checked_add(1) == Some(b.serial)) {
                return vars;
            }
        }
    }

    pub fn variable(&mut self, host: HostId) -> VarId {
        let number = self.next_numbers.entry(host).or_default();
        if number.is_multiple_of(RUN) {
            *number = self.numbers_taken;
            self.numbers_taken += RUN;
        }
        let made = std::mem::replace(number, *number + 1);
        // Maker 0 is reserved for the variables that every host starts with.
        let maker = self.maker.wrapping_add(made >> u32::BITS).max(1);
        VarId { host, maker, serial: made as u32 }
    }
}

/// A one-to-one mix of the bits (SplitMix64's).
pub fn scramble(seed: u64) -> u64 {
    let mixed = seed.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ (mixed >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ (mixed >> 31)
}

#[test]
fn numbers_fill_blocks_and_no_two_hosts_share_one() {
    use std::collections::BTreeSet;
    let mut names = Names::new(1);
    let vars = Vec::from_iter((0..8 * RUN as u32).map(|nth| names.variable(HostId(nth % 4))));
    assert_eq!(BTreeSet::from_iter(vars.iter().map(|var| var.serial)).len(), vars.len());
    assert_eq!(BTreeSet::from_iter(vars.iter().map(|&var| tessel_wire::Block::of(var).0)).len(), 8);
    for _ in 0..RUN {
        let [first, _, last] = [HostId(0), HostId(1)].map(|host| names.variables(host))[0];
        assert_eq!(first.serial + 2, last.serial);
    }
}
