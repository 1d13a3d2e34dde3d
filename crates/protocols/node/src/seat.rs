//! Where a run is, in a form that shows when two runs cannot both be alive.
//!
//! A run's nonce holds digests of its [`Seat`], so whoever knows of the run knows those too. Two runs
//! **exclude** each other if each had its node's lock to itself on the same running machine, or if they ran
//! under different boots of the same hardware.
//!
//! Different seats share a digest once in four million times. So a member of a pair also tells the other its
//! whole seat, and the digests decide only for a run that has not.

use tessel_wire::{Run, Seat, Trail};

/// The bits of a nonce that hold each digest. The other fourteen are random.
const LOCK: u64 = 0x3f_ffff << 42;
const HARDWARE: u64 = 0x3f_ffff << 20;
const BOOT: u64 = 0x3f << 14;

/// The nonce for a run at `seat`. `random` must be drawn afresh.
pub fn nonce(seat: Seat, random: u64) -> u64 {
    let lock = seat.lock.map_or(0, |lock| digest(lock, LOCK));
    let both = |(hardware, boot)| digest(hardware, HARDWARE) | digest(boot, BOOT);
    lock | seat.boot.map_or(random & BOOT, both) | (random & !(LOCK | HARDWARE | BOOT))
}

/// A seat that has the digests of `run` for its ids.
fn digests(run: Run) -> Seat {
    let field = |bits: u64| Some(run.nonce & bits).filter(|&digest| digest != 0);
    Seat { lock: field(LOCK), boot: field(HARDWARE).map(|hardware| (hardware, run.nonce & BOOT)) }
}

/// Spreads `id` over the bits of `field`, by Fibonacci hashing. The result is never zero.
fn digest(id: u64, field: u64) -> u64 {
    let hash = id.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> field.count_zeros();
    hash.max(1) << field.trailing_zeros()
}

/// Whether `other` is over for as long as `run` is alive.
pub fn excludes(run: Run, other: Run, trail: &Trail) -> bool {
    let told = |run: Run| trail.seats.get(&run.nonce).copied();
    let (here, there) = told(run).zip(told(other)).unwrap_or((digests(run), digests(other)));
    let is_reboot = here.boot.zip(there.boot).is_some_and(|(a, b)| a.0 == b.0 && a.1 != b.1);
    is_reboot || (here.lock.is_some() && here.lock == there.lock)
}

#[test]
fn only_the_same_lock_or_another_boot_of_the_same_hardware_excludes_a_run() {
    let run = |(lock, boot), random| Run {
        claim: 0,
        generation: 0,
        nonce: nonce(Seat { lock, boot }, random),
    };
    let exclude = |one, other| excludes(run(one, 0), run(other, u64::MAX), &Trail::default());
    assert!(exclude((Some(1), None), (Some(1), None)));
    assert!(exclude((Some(1), Some((7, 1))), (Some(2), Some((7, 2)))));
    // Two containers on one machine, two machines, and a start beside a paused original.
    assert!(!exclude((Some(1), Some((7, 1))), (Some(2), Some((7, 1)))));
    assert!(!exclude((Some(1), Some((7, 1))), (Some(2), Some((8, 2)))));
    assert!(!exclude((None, None), (Some(1), None)) && !exclude((None, None), (None, None)));
}
