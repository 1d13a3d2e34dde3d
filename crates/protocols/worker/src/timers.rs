//! Timers. Arming, moving and cancelling one are ordinary writes of its cell, so they compose under
//! `or_else` and `retry` like any others. Only firing is left to the host.

use tessel_wire::{Delivery, Schedule, Shape, Value, VarId};

use super::{Error, Stop, Tx};

impl Tx {
    /// Creates an armed timer on the host of its target.
    pub fn schedule(&self, delivery: &Delivery) -> Result<VarId, Stop> {
        self.create(delivery.target.host, Shape::Timer(delivery.to_cell()))
    }

    /// Arms a timer, in place of whatever it was armed to do.
    pub fn arm(&self, timer: VarId, delivery: &Delivery) -> Result<(), Stop> {
        if timer.host != delivery.target.host {
            let why =
                format!("timer {timer} and its target {} are on different hosts", delivery.target);
            return Err(Error::Invalid(why).into());
        }
        self.write(timer.head(), delivery.to_cell())
    }

    /// What a timer is armed to do, or `None` once it has fired or been cancelled.
    pub async fn pending(&self, timer: VarId) -> Result<Option<Delivery>, Stop> {
        Ok(Delivery::of(&self.read(timer.head()).await?))
    }

    /// Disarms a timer, and returns what it was armed to do.
    pub async fn cancel(&self, timer: VarId) -> Result<Option<Delivery>, Stop> {
        let Some(delivery) = self.pending(timer).await? else { return Ok(None) };
        self.write(timer.head(), Value::default())?;
        Ok(Some(delivery))
    }

    /// Changes when a timer is due. Returns whether it was still armed.
    pub async fn reschedule(&self, timer: VarId, due: impl Into<Schedule>) -> Result<bool, Stop> {
        let Some(delivery) = self.pending(timer).await? else { return Ok(false) };
        self.arm(timer, &Delivery { schedule: due.into(), ..delivery }).map(|()| true)
    }
}
