//! Measuring how busy this node is, and how much of that each host that it leads accounts for.
//!
//! The driver measures the event loop's CPU time. Timing each host would take a reading of the clock
//! for every request, so that time is shared out by the number of messages that each part has handled.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use tessel_base::Time;
use tessel_hosted::Work;
use tessel_io::Fullness;
use tessel_state::State;
use tessel_wire::HostId;
use tessel_wire::capacity::{Headroom, Resource};
use tessel_wire::placement::{HostLoad, Message, NodeLoad, Room, Size};

use super::Node;
use crate::timing;

#[derive(Default)]
pub struct LoadMeter {
    /// When the current window began, and what has been counted since.
    began: Time,
    cpu: Duration,
    pub inputs: u64,
    /// What each host had done when the window began.
    before: BTreeMap<HostId, Work>,
    /// The results of the last window: the busy share, and each host's share and commits a second.
    busy: f32,
    rates: BTreeMap<HostId, (f32, f32)>,
    /// The share of the time in which the loop has lately had work. Unlike its CPU time, that leaves out spinning.
    pub working_percent: u8,
    room_bytes: Option<i64>,
    room: Option<Room>,
}

impl LoadMeter {
    /// The part of the loop's work that the leader of `host` accounts for. The loop's CPU time includes spinning, and
    /// [`Self::working_percent`] includes stalls. Neither would go with a leadership, so the smaller figure is used.
    pub fn percent_for(&self, host: HostId) -> u8 {
        let (share, _) = self.rates.get(&host).copied().unwrap_or_default();
        let percent = f32::from(self.working_percent).min(100.0 * self.busy);
        (percent * share / self.busy.max(f32::EPSILON)) as u8
    }
}

fn size_of_replica(state: &State, stored: RangeInclusive<u64>) -> Size {
    let memory_bytes = state.heap().weight() as u64 + state.backlog().bytes();
    Size { memory_bytes, disk_bytes: memory_bytes.clamp(*stored.start(), *stored.end()) }
}

impl Node {
    /// Notes that the event loop has used this much more CPU time.
    pub fn note_cpu(&mut self, cpu: Duration) {
        self.load_meter.cpu += cpu;
        self.delay_meter.note_turn(cpu);
    }

    /// Notes the `share` of the time in which the event loop has lately had work.
    pub fn set_working_share(&mut self, share: f32) {
        self.load_meter.working_percent = (100.0 * share) as u8;
    }

    /// Whether the next poll will measure the load, and so needs a recent headroom.
    pub fn is_load_due(&self, now: Time) -> bool {
        now >= self.load_meter.began + timing::LOAD_WINDOW
    }

    /// Notes how much disk and memory the node has left. `stored` bounds the size of a host's next snapshot.
    pub fn note_headroom(
        &mut self,
        headroom: &[Headroom],
        stored: impl Fn(HostId) -> RangeInclusive<u64>,
    ) {
        let memory = headroom.iter().find(|it| it.resource == Resource::Memory);
        self.load_meter.room_bytes =
            memory.map(|it| it.spare_bytes() as i64 - it.reserve_bytes as i64);
        let states =
            self.replicas.iter().map(|(&host, it)| (host, it.replica.speculative().state()));
        let replicas =
            states.map(|(host, state)| (host, size_of_replica(state, stored(host)))).collect();
        self.load_meter.room = Some(Room { headroom: headroom.to_vec(), replicas });
    }

    /// This node's report of its room, if it has measured that.
    pub(super) fn room(&self) -> Option<Message> {
        self.load_meter.room.clone().map(Message::Room)
    }

    /// About how much memory the replicas' variables have given up, and not taken again.
    pub fn vacated_bytes(&self) -> u64 {
        let heaps = self.replicas.values().map(|it| it.replica.speculative().state().heap());
        heaps.map(|heap| heap.vacated_bytes() as u64).sum()
    }

    pub(super) fn measure_load(&mut self, now: Time) {
        if !self.is_load_due(now) {
            return;
        }
        let meter = &mut self.load_meter;
        let seconds = (now - std::mem::replace(&mut meter.began, now)).as_secs_f32();
        meter.busy = (std::mem::take(&mut meter.cpu).as_secs_f32() / seconds).min(1.0);
        let after = BTreeMap::from_iter(self.replicas.iter().map(|(&host, it)| (host, it.work())));
        let done = after.iter().map(|(&host, work)| {
            (host, work.since(meter.before.get(&host).copied().unwrap_or_default()))
        });
        let by_leaders: u64 = done.clone().map(|(_, work)| work.messages).sum();
        let each = meter.busy / (by_leaders + std::mem::take(&mut meter.inputs)).max(1) as f32;
        let rates = |work: Work| (each * work.messages as f32, work.commits as f32 / seconds);
        meter.rates = done.map(|(host, work)| (host, rates(work))).collect();
        meter.before = after;
    }

    /// The node's load over the last few seconds.
    pub fn load(&self) -> NodeLoad {
        let LoadMeter { busy, ref rates, room_bytes, .. } = self.load_meter;
        let hosts = self.replicas.iter().map(|(&host, hosted)| {
            let (leads, commits) = (hosted.has_leader(), hosted.work().commits);
            let (busy, commits_per_s) =
                rates.get(&host).copied().filter(|_| leads).unwrap_or_default();
            let bytes = hosted.replica.speculative().state().heap().weight() as u64;
            HostLoad { host, leads, commits, commits_per_s, busy, bytes }
        });
        // A node that is short of disk has no room either, but it is relieved only for want of memory.
        let is_short = self.shortages.own() != Fullness::Roomy;
        let room_bytes = room_bytes.into_iter().chain(is_short.then_some(0)).min();
        NodeLoad { busy, room_bytes, hosts: hosts.collect() }
    }
}
