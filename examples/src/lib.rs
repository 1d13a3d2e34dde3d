//! The guide, so that `cargo test` runs the Rust in it.
#![doc = include_str!("../../docs/guide.md")]
