//! What a host does as time passes: it fires timers, and removes expired entries.
//!
//! [`clocks`] measures the time. [`firing`] and [`expiry`] make the commits, which the kernel validates like any
//! other. [`schedule`], [`due`] and [`due_expiries`] only choose the moment.

pub mod clocks;
mod due;
mod due_expiries;
mod expiry;
pub mod firing;
pub mod schedule;
