//! Where a run is, in a form that shows when two runs cannot both be alive.
//!
//! A run's nonce holds digests of its [`Seat`], so whoever knows of the run knows those too. Two runs
//! **exclude** each other if each had its node's lock to itself on the same running machine, or if they ran
//! under different boots of the same hardware. Different seats share a digest once in four million times.

use tessel_wire::Run;

/// What the driver has found out about a run's machine. The default proves nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Seat {
    /// Identifies the running machine, if no other process on it has this node's lock.
    pub lock: Option<u64>,
    /// Identifies the hardware and its current boot, if the machine shows both.
    pub boot: Option<(u64, u64)>,
}

/// The bits of a nonce that hold each digest. The other fourteen are random.
const LOCK: u64 = 0x3f_ffff << 42;
const HARDWARE: u64 = 0x3f_ffff << 20;
const BOOT: u64 = 0x3f << 14;

impl Seat {
    /// The nonce for a run that is here. `random` must be drawn afresh.
    pub fn nonce(self, random: u64) -> u64 {
        let lock = self.lock.map_or(0, |lock| digest(lock, LOCK));
        let both = |(hardware, boot)| digest(hardware, HARDWARE) | digest(boot, BOOT);
        lock | self.boot.map_or(random & BOOT, both) | (random & !(LOCK | HARDWARE | BOOT))
    }
}

/// Spreads `id` over the bits of `field`, by Fibonacci hashing. The result is never zero.
fn digest(id: u64, field: u64) -> u64 {
    let hash = id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> field.count_zeros();
    hash.max(1) << field.trailing_zeros()
}

/// Whether `other` is over for as long as `run` is alive.
pub fn excludes(run: Run, other: Run) -> bool {
    let share = |field| run.nonce & field != 0 && run.nonce & field == other.nonce & field;
    share(LOCK) || (share(HARDWARE) && !share(BOOT))
}

#[test]
fn only_the_same_lock_or_another_boot_of_the_same_hardware_excludes_a_run() {
    let run = |(lock, boot), random| Run {
        claim: 0,
        generation: 0,
        nonce: Seat { lock, boot }.nonce(random),
    };
    let exclude = |one, other| excludes(run(one, 0), run(other, u64::MAX));
    assert!(exclude((Some(1), None), (Some(1), None)));
    assert!(exclude((Some(1), Some((7, 1))), (Some(2), Some((7, 2)))));
    // Two containers on one machine, two machines, and a start beside a paused original.
    assert!(!exclude((Some(1), Some((7, 1))), (Some(2), Some((7, 1)))));
    assert!(!exclude((Some(1), Some((7, 1))), (Some(2), Some((8, 2)))));
    assert!(!exclude((None, None), (Some(1), None)) && !exclude((None, None), (None, None)));
}
