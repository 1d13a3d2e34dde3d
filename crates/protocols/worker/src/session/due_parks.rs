//! The parks whose wakeups the gateway has put off, and has said so.
//!
//! A wakeup's second has room for that delay, or for leaving a node that has stalled, but not for both. So the
//! session ends such a park by itself if its wakeup is late.

use tessel_base::Time;
use tessel_wire::RequestId;
use tessel_wire::worker::{Reason, Response};

use super::Session;
use super::open::Stage;

impl Session {
    fn is_parked(&self, id: RequestId) -> bool {
        self.open.get(&id).is_some_and(|it| it.is_park() && !matches!(it.stage, Stage::Ended(_)))
    }

    /// Wakes the calls whose time has come, and forgets the parks at the front that have ended.
    pub(super) fn wake_overdue_parks(&mut self, now: Time) {
        while let Some(&(at, id)) = self.due_parks.first()
            && (at <= now || !self.is_parked(id))
        {
            self.due_parks.pop_first();
            if self.is_parked(id) {
                let open = self.cancel(id).expect("the park is open");
                self.open.insert(id, open);
                self.put_off.retain(|&(_, other)| other != id);
                self.advance(id, Stage::Ended(Ok(Response::Rerun(Reason::Woken, Vec::new()))), now);
            }
        }
    }
}
