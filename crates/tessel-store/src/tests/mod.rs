//! Tests that intercept the store's flushes. Those in `tests/` use real flushes.

pub mod disk;
mod power;
mod restarts;
mod workload;
