//! The safety rules of all the protocols that run here.

pub use tessel_base::rules::*;
pub use tessel_gateway::rules::*;
pub use tessel_host::rules::*;
pub use tessel_state::rules::*;

/// Each protocol's rules.
pub const ALL: &[&[Rule]] = &[
    tessel_base::rules::ALL,
    tessel_gateway::rules::ALL,
    tessel_host::rules::ALL,
    tessel_state::rules::ALL,
];
