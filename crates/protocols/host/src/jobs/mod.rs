//! A host's part in [work queues](tessel_wire::jobs).
//!
//! [`access`] says how their writes conflict, [`exposed`] when they must wait, and [`writes`] applies them, with room for their [`rivals`]. Those belong to the commit kernel's
//! trusted code. [`alarms`] only chooses when a delay or lease ends.

pub mod access;
pub mod alarms;
pub mod exposed;
pub mod rivals;
pub mod writes;
