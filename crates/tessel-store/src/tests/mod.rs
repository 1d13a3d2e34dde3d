//! Tests that need to stand between the store and its flushes. Those in `tests/` use real ones.

pub mod disk;
mod power;
mod workload;
