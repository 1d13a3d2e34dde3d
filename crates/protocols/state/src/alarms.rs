//! What a host's work queues and tables will do by themselves. It is derived from the variables, and never logged.

use imbl::OrdSet;
use tessel_wire::jobs::TALLY;
use tessel_wire::{Cell, Content, VarId, expiry};

use super::{Deadline, TimerClock, Variable};

/// What one variable has yet to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Pending {
    /// Its first deadline on each clock.
    deadlines: [Option<u64>; TimerClock::ALL.len()],
    /// Whether it will add to its dead letters.
    pub has_dying: bool,
}

impl Pending {
    pub fn of(variable: &Variable) -> Self {
        match (variable.map(), variable.jobs().map(|it| it.order())) {
            (Some(table), _) => Self { deadlines: table.alarms(), has_dying: false },
            (_, Some(jobs)) => Self { deadlines: jobs.alarms(), has_dying: jobs.has_dying() },
            _ => Self::default(),
        }
    }

    /// A dormant work queue is woken for its deadlines only while it has jobs that are leased or dying. All
    /// other deadlines can wait until someone looks, since their clocks run on meanwhile.
    pub fn while_dormant(variable: &Variable) -> Option<Self> {
        let jobs = variable.jobs()?.order();
        (jobs.has_dying() || jobs.counts().leased > 0).then(|| Self::of(variable))
    }

    /// Whether it may change if `new` is written at `index`.
    pub fn may_change(variable: &Variable, index: u64, new: &Cell) -> bool {
        let Content::Value(value) = &new.content else { return false };
        match variable.map() {
            Some(table) => table.has_expiries() || expiry::of(value).is_some(),
            None => index > TALLY && variable.jobs().is_some(),
        }
    }
}

/// What is [`Pending`] in all of a host's variables.
#[derive(Clone, Debug, Default)]
pub struct Alarms {
    pub deadlines: OrdSet<Deadline>,
    /// The bags that have dying jobs.
    pub dying: OrdSet<VarId>,
}

impl Alarms {
    pub fn replace(&mut self, timer: VarId, old: Pending, new: Pending) {
        for clock in TimerClock::ALL {
            let deadline = |at_us| Deadline { at_us, timer, ..Deadline::earliest(clock) };
            let [old, new] = [old, new].map(|it| it.deadlines[clock as usize].map(deadline));
            if old != new {
                old.inspect(|it| _ = self.deadlines.remove(it));
                self.deadlines.extend(new);
            }
        }
        match (old.has_dying, new.has_dying) {
            (false, true) => _ = self.dying.insert(timer),
            (true, false) => _ = self.dying.remove(&timer),
            _ => {}
        }
    }
}
