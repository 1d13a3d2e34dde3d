//! What a host does while its nodes are short of disk or memory.
//!
//! [`growth`] measures a part, [`shortage`] refuses one that adds data, and [`throttle`] slows writers.

pub mod growth;
#[cfg(test)]
mod growth_tests;
pub mod shortage;
pub mod throttle;
