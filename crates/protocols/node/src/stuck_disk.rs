//! Noticing that this node's disk is **stuck**: it is full, or it has stopped finishing writes.
//!
//! Such a node still answers heartbeats, and on an idle host it lacks no entry. But it cannot answer a
//! replica that restarts, since it must first save that replica's run (`fencing.rs`). So it reports itself
//! (`suspects.rs`), and its neighbours then treat it as they do a silent node.
//!
//! It may still answer some questions, if they carry no new run or a few bytes are left. A leader takes a member back on its
//! answer, and may have missed the reports. So **a report goes ahead of each answer**.
//!
//! Only a write shows that a disk hangs. So an idle node logs a few bytes every [`timing::DISK_PROBE_INTERVAL`].

use tessel_base::Time;
use tessel_io::Fullness;
use tessel_io::disk::DiskEvent;
use tessel_wire::peer::PeerMessage;
use tessel_wire::replica::Message;

use super::{Effect, Node};
use crate::timing;

/// A disk is stuck once it has had work, and has finished none, at this many looks in a row. That takes
/// eight seconds, since a disk that has only a hiccup is likelier to be back than a node that stops meanwhile.
/// Looks are counted so that the node's own pause is not put down to its disk.
const STUCK_LOOKS: u32 = 27;
/// After this many, which take three seconds, no new host is put on the node.
const STALLED_LOOKS: u32 = 10;

/// See the [module](self).
#[derive(Default)]
pub struct DiskWatch {
    /// The looks since the log was last flushed, and since the runs were last saved, while more was to come.
    log_looks: u32,
    runs_looks: u32,
    next_probe: Option<Time>,
    is_stuck: bool,
}

impl DiskWatch {
    pub fn note(&mut self, event: &DiskEvent) {
        match event {
            DiskEvent::Flushed(..) => (self.log_looks, self.next_probe) = (0, None),
            DiskEvent::RunsSaved(_) => self.runs_looks = 0,
            _ => {}
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.is_stuck
    }

    pub fn is_stalled(&self) -> bool {
        self.log_looks.max(self.runs_looks) >= STALLED_LOOKS
    }
}

impl Node {
    /// If the disk is stuck, puts a report ahead of each answer among the effects from index `first` on.
    pub(super) fn warn_of_stuck_disk(&self, effects: &mut Vec<Effect>, first: usize) {
        let Some(report) = self.own_stuck_disk() else { return };
        for effect in effects.split_off(first) {
            if let Effect::Peer(to, PeerMessage::Replica(_, Message::Answer { .. })) = effect {
                effects.push(Effect::Peer(to, PeerMessage::Placement(report.clone())));
            }
            effects.push(effect);
        }
    }

    /// Call this once in each [`timing::REPORT_INTERVAL`].
    pub(super) fn look_at_disk(&mut self, now: Time) {
        let watch = &mut self.disk_watch;
        let is_logging = self.replicas.values().any(|hosted| hosted.replica.awaits_flush());
        watch.log_looks = if is_logging { watch.log_looks + 1 } else { 0 };
        watch.runs_looks = if self.fence.is_saving() { watch.runs_looks + 1 } else { 0 };
        if watch.next_probe.take_if(|at| *at <= now).is_some() && !is_logging {
            self.replicas.values_mut().any(|hosted| hosted.replica.probe_disk());
        }
        watch.next_probe.get_or_insert(now + timing::DISK_PROBE_INTERVAL);
        let is_hung = watch.log_looks.max(watch.runs_looks) >= STUCK_LOOKS;
        let is_stuck = is_hung || self.shortages.own() == Fullness::Exhausted;
        match (std::mem::replace(&mut watch.is_stuck, is_stuck), is_stuck) {
            (false, true) if is_hung => tracing::warn!("the disk has stopped finishing writes"),
            (true, false) => tracing::info!("the disk takes writes again"),
            _ => {}
        }
        if watch.log_looks == STUCK_LOOKS {
            // This write stays unfinished after the node has lost its replicas, and has nothing to log.
            self.save_runs();
        }
    }
}
