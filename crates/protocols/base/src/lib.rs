//! What every protocol needs: time, timeouts, the failure detector and the switch for safety rules.
//!
//! The crates in `crates/protocols` are state machines, with no socket, file, thread, clock or
//! unseeded randomness inside. A server drives them with real I/O, and the simulator with seeded
//! faults. `docs/architecture.md` follows a transaction through them.

mod boxed_map;
pub mod budget;
pub mod cache;
pub mod detector;
mod pace;
pub mod pieces;
pub mod rules;
mod time;
pub mod timing;

pub use self::budget::Haste;
pub use self::pace::Pace;
pub use self::rules::Rule;
pub use self::time::{Clock, MachineTime, Time, WallClock};
pub use boxed_map::BoxedMap;

/// One connection from a worker. The driver never uses a number twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnId(pub u64);

/// A node of a larger cluster than this rations the work that it would otherwise do for every peer.
pub const FEW_MEMBERS: usize = 16;

/// Whether $TRIAL_OFF has this bit: 1 the gateway's prefetches, 2 the hosts', 4 the rings', 8 the quick tempo, 16 shared reads.
#[inline]
pub fn is_off(bit: u32) -> bool {
    static OFF: std::sync::LazyLock<u32> =
        std::sync::LazyLock::new(|| std::env::var("TRIAL_OFF").map_or(0, |it| it.parse().unwrap()));
    *OFF & bit != 0
}
