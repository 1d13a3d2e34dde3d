//! The two pauses that a backup asks of a leader: it stops forgetting outcomes,
//! and then it stops committing.
//!
//! Both pauses expire by themselves, so a backup that dies does not block the host for long. They
//! also end with the leader, so a backup that finds them in force knows that they were never
//! interrupted.

use tessel_base::{ConnId, Time};

use crate::rules;
use crate::timing;

#[derive(Clone, Debug, Default)]
pub struct Pause {
    owner: Option<ConnId>,
    forgetting_paused_until: Time,
    commits_paused_until: Time,
}

impl Pause {
    /// Pauses forgetting, unless another backup has. Returns whether it did.
    pub fn remember(&mut self, conn: ConnId, now: Time) -> bool {
        let is_free = now >= self.forgetting_paused_until || self.owner == Some(conn);
        if is_free {
            *self = Self {
                owner: Some(conn),
                forgetting_paused_until: now + timing::FORGET_PAUSE_TIMEOUT,
                ..Self::default()
            };
        }
        is_free
    }

    /// Pauses commits too, if forgetting will stay paused for as long. Returns whether it did.
    pub fn hold(&mut self, conn: ConnId, now: Time) -> bool {
        let may = self.owner == Some(conn)
            && now + timing::COMMIT_PAUSE_TIMEOUT < self.forgetting_paused_until;
        if may {
            self.commits_paused_until = now + timing::COMMIT_PAUSE_TIMEOUT;
        }
        may
    }

    /// Ends both pauses, and returns whether they had lasted until now.
    pub fn release(&mut self, conn: ConnId, now: Time) -> bool {
        self.owner == Some(conn) && now < std::mem::take(self).commits_paused_until
    }

    pub fn stops_forgetting(&self, now: Time) -> bool {
        now < self.forgetting_paused_until && rules::BackupKeepsRecords.kept()
    }

    pub(super) fn stops_commits(&self, now: Time) -> bool {
        now < self.commits_paused_until && rules::BackupHoldsCommits.kept()
    }
}
