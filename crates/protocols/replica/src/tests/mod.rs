//! Three replicas on a simulated clock, network and disk, checked after every millisecond.

mod any_two_disks;
mod coming_back;
mod disk;
mod fanning_out;
mod garbled;
mod group;
mod history;
mod lagging;
mod leading;
mod lost_majority;
mod moving;
mod recoveries;
mod seeded;
mod slow_machines;
mod strained;
mod tempo;

/// The home, and its two followers.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
