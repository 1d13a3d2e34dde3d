//! Renewing the [covers](cover_of) of this node's images, at whichever nodes lead their hosts.
//!
//! - A cover is counted from when it was asked for, so it ends here before it expires in the log.
//! - The readers' nodes renew it too, in case this one is cut off from the leader.
//! - A cover that outlasts its image's leases is not renewed, since it keeps garbage too.

use std::collections::BTreeMap;

use tessel_base::Time;
use tessel_wire::host::{Reply, Request};
use tessel_wire::snapshot::{CutId, cover_of};
use tessel_wire::{Answer, HostId, Priority, Query, RequestId, Term};

use super::post::Post;
use crate::timing;

#[derive(Default)]
pub struct Covers {
    all: BTreeMap<(HostId, CutId), Cover>,
    due: Time,
}

struct Cover {
    term: Term,
    /// When it was last asked for with success.
    since: Time,
    /// When the last lease of its image ends.
    needed_until: Time,
    /// The renewals that are unanswered, and when each was sent.
    asked: BTreeMap<RequestId, Time>,
}

impl Covers {
    /// Notes that the leader of `term` has just logged a cover.
    pub fn begin(&mut self, image: (HostId, CutId), term: Term, now: Time) {
        self.all.insert(
            image,
            Cover { term, since: now, needed_until: Time::NEVER, asked: BTreeMap::new() },
        );
    }

    /// Whether an image's cover was in force throughout, and was last renewed after `time`.
    pub fn is_renewed_after(&self, image: (HostId, CutId), time: Time) -> bool {
        self.all.get(&image).is_some_and(|cover| cover.since >= time)
    }

    /// Returns whether the reply was to a renewal.
    pub fn on_reply(&mut self, id: RequestId, reply: &Reply) -> bool {
        let mut covers = self.all.values_mut();
        let Some((sent, cover)) = covers.find_map(|it| Some((it.asked.remove(&id)?, it))) else {
            return false;
        };
        if let Reply::Answer(Answer::Holds { .. }) = reply {
            cover.since = sent;
            cover.asked.retain(|&other, _| other > id);
        }
        true
    }

    /// Notes how long each image is kept, and drops the covers whose images are gone.
    pub fn prune(&mut self, mut kept_until: impl FnMut(HostId, CutId) -> Option<Time>) {
        self.all.retain(|&(host, cut), cover| {
            kept_until(host, cut).map(|until| cover.needed_until = until).is_some()
        });
    }

    pub fn renew(&mut self, post: &mut Post) {
        let (life, now) = (post.gateway.holds().pace.snapshot_lease(), post.now);
        self.due = now + timing::HEARTBEAT.max(life / 60);
        for (&(host, _), cover) in &mut self.all {
            let last_asked = cover.asked.values().copied().fold(cover.since, Time::max);
            if now - last_asked >= life / 6
                && cover.since + life * 5 / 6 < cover.needed_until
                && let Some(id) = renew(host, cover.term, post)
            {
                cover.asked.insert(id, now);
            }
        }
    }

    pub fn next_timer(&self) -> Time {
        if self.all.is_empty() { Time::NEVER } else { self.due }
    }
}

/// Asks the leader of `host`, if one is known, to renew the cover of the images from `term`.
pub fn renew(host: HostId, term: Term, post: &mut Post) -> Option<RequestId> {
    post.gateway.map().hosts.get(&host)?;
    // The gateway does not see the reply, and so must find out for itself if the leader has changed.
    post.gateway.sound_out(host, post.now);
    let leader = post.gateway.sound_leader(host, post.now)?;
    let life_ms = post.gateway.holds().pace.snapshot_lease().as_millis() as u64;
    let export = Query::Export(cover_of(host, term), life_ms);
    Some(post.ask(leader, host, Request::Query(Priority::default(), export.into())))
}
