//! The leader of a host.
