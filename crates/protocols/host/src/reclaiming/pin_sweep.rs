//! Dropping the [pins](super::purge) that sessions have left behind when they ended.
//!
//! Only a session that is enrolled here may set a pin. So a pass over the pins, in the background, drops those
//! of any other session. There is a pass after each session's end, and at the start of each term, since the last leader
//! may not have finished one. A pin that stays for a while only takes room.

use tessel_base::{Allowance, Time};
use tessel_wire::log::Mutation;
use tessel_wire::{Key, Priority};

use crate::Step;

/// See the [module](self).
#[derive(Clone, Debug, Default)]
pub struct PinSweep {
    /// The pin that the current pass goes on from.
    next: Option<(Key, Priority)>,
    /// Whether another pass is to follow.
    is_wanted: bool,
    allowance: Allowance,
}

impl PinSweep {
    /// Notes that some pins may be of sessions that have ended.
    pub fn want(&mut self, step: &Step) {
        self.is_wanted |= !step.state().pins().is_empty();
    }

    pub fn next_timer(&self) -> Time {
        if self.next.is_some() || self.is_wanted {
            self.allowance.next_slice()
        } else {
            Time::NEVER
        }
    }

    pub fn poll(&mut self, step: &mut Step) {
        if self.next.is_none() && std::mem::take(&mut self.is_wanted) {
            self.next = step.state().pins().get_min().map(|(pin, _)| *pin);
        }
        let Some(first) = self.next else { return };
        let (state, mut left_behind) = (step.state(), Vec::new());
        let mut rest = state.pins().range(first..).map(|(pin, _)| *pin).peekable();
        while let Some((key, call)) = rest.next_if(|_| self.allowance.take_in_background(step.now))
        {
            if !state.holders().contains_key(&call.session) {
                left_behind.push(Mutation::Pin(key, call, None));
            }
        }
        self.next = rest.next();
        left_behind.into_iter().for_each(|it| step.speculative.mutation(it));
    }
}
