//! Serving the consumers of the [feed](tessel_wire::feed), and bounding what is kept for them.
//!
//! - The backlog has every part that a consumer which has not lapsed may need. Such a part was applied
//!   above the consumer's `done`.
//! - It also has every entry that an open reader has yet to read, and no [page](pages) skips one.
//! - No commit waits for a consumer. One that falls too far behind lapses, and is told so.
//! - A host that joins a cluster accepts no part until it has been **introduced**. The directory then
//!   gives it the consumers, and a clock above every closed mark that the directory gave without
//!   listing the host. So no consumer can have passed the new host's first change.

mod given;
pub mod pages;
mod timer_readings;

use std::collections::{BTreeMap, BTreeSet};

use tessel_base::Time;
use tessel_state::{Backlog, State};
use tessel_wire::feed::{Consumer, Edit, Entry, Found, Lag, Lapse, Status, Terms, Want};
use tessel_wire::host::Reply;
use tessel_wire::log::Mutation;
use tessel_wire::{ClusterMap, Content, HostId, Timestamp, VarId, feed, frame, limits};

use crate::request::Asker;
use crate::{Leader, Output, Step, rules, timing};

/// The backlog gets about this many closed marks for each page.
const MARKS_PER_PAGE: usize = 8;
/// The most entries that one turn drops.
const TRIM_SLICE: u64 = 1 << 13;

/// What a leader knows of the feed, besides what is logged.
#[derive(Clone, Debug, Default)]
pub struct Feed {
    /// Whether the host was added after its cluster was founded.
    is_latecomer: bool,
    ask_directory_at: Time,
    /// The first entry that some consumer needs. It is `None` if the consumers have changed since.
    needed_from: Option<u64>,
    /// The weight that the backlog had after its last closed mark, less what has been trimmed since.
    marked_bytes: u64,
    /// When each temporary consumer is dropped, unless it is heard from.
    expiries: BTreeMap<String, Time>,
    /// At the directory, the hosts in the map that has this version.
    listed: (Timestamp, Vec<HostId>),
    /// The consumers whose records of [`given`] positions this leader has begun, and that have not read since.
    unread: BTreeSet<String>,
    timer_readings: timer_readings::Recorded,
    due: Option<Time>,
}

impl Feed {
    pub fn next_timer(&self) -> Time {
        self.due.unwrap_or(Time::NEVER)
    }

    fn wake_by(&mut self, time: Time) {
        self.due = Some(self.next_timer().min(time));
    }
}

impl Leader {
    /// Notes that the host was added after its cluster was founded. Call it before any request.
    pub fn set_latecomer(&mut self) {
        self.feed.is_latecomer = true;
    }

    /// Has every consumer lapse, since an override may have lost changes that they were given.
    pub fn lapse_consumers(&mut self, step: &mut Step) {
        let lapse = Some(Lapse::Overridden(self.participant.host()));
        for (name, consumer) in step.state().backlog().consumers().clone() {
            self.set_consumer(name, Some(Consumer { lapse, ..consumer }), step);
        }
    }

    /// Whether the host must be introduced before it accepts anything. A host that has variables
    /// without that joined in format 0.2, and so before any consumer began.
    #[inline]
    pub(crate) fn is_newborn(&self, state: &State) -> bool {
        self.needs_introduction(state)
            && state.heap().live_count() + state.heap().dormant_count()
                <= VarId::inborn(self.participant.host()).len()
    }

    #[inline]
    fn needs_introduction(&self, state: &State) -> bool {
        self.feed.is_latecomer && state.born().is_none()
    }

    /// Takes in the directory's answer to an [`Output::Introduce`].
    pub(crate) fn on_introduced(&mut self, directory: feed::Reply, step: &mut Step) {
        let Found::Status(Status { consumers, .. }) = directory.found else { return };
        if self.is_newborn(step.state()) {
            // Until the directory lists a host, no new consumer would come to it. It lists none while
            // the cluster has its first map, and so no host but those that it was founded with.
            if !directory.hosts.is_empty() && !directory.hosts.contains(&self.participant.host()) {
                return;
            }
            self.participant.raise_clock(directory.clock, step);
            for (name, consumer) in consumers {
                self.set_consumer(name.clone(), Some(consumer), step);
                self.give(&name, step);
            }
            step.speculative.mutation(Mutation::Born(Some(directory.clock)));
        } else if self.needs_introduction(step.state()) {
            step.speculative.mutation(Mutation::Born(Some(Timestamp::NEVER)));
        }
    }

    pub(crate) fn serve_feed(&mut self, asker: Asker, request: &feed::Request, step: &mut Step) {
        if self.is_newborn(step.state()) {
            return self.reply(asker, Reply::Busy);
        }
        // A position that is refused must not move the clock.
        let is_given = self.has_given(&request.want, step.state().backlog());
        if is_given {
            self.participant.raise_clock(request.at, step);
        }
        if !matches!(request.want, Want::Status(_)) {
            self.participant.catch_up_clock(step);
        }
        let (clock, wall) = (self.participant.last_timestamp(), self.clocks().readings().wall);
        let found = match &request.want {
            _ if !is_given => Found::Lapsed(Lapse::NeverGiven(self.participant.host())),
            Want::Check(..) => Found::Done,
            Want::Give(Some(name)) => {
                self.give(name, step);
                Found::Done
            }
            Want::Give(None) => {
                self.give_cut(request.at, step);
                Found::Done
            }
            Want::Subscribe(name, terms) => self.subscribe(name, *terms, clock, step),
            Want::Unsubscribe(name) => {
                self.set_consumer(name.clone(), None, step);
                Found::Done
            }
            Want::Keep(name, done) => {
                self.keep(name, *done, step).map_or(Found::Done, Found::Lapsed)
            }
            Want::Read { .. } => Found::Lapsed(Lapse::NeverGiven(self.participant.host())),
            Want::ReadOn { name, done, from, vars, .. } => match self.keep(name, *done, step) {
                Some(lapse) => Found::Lapsed(lapse),
                None => {
                    self.give(name, step);
                    self.page(*done, *from, vars.as_deref(), step)
                }
            },
            Want::Status(stamps) => {
                let backlog = step.state().backlog();
                Found::Status(Status {
                    consumers: backlog.consumers().clone().into_iter().collect(),
                    born: step.state().born().unwrap_or_default(),
                    lags: stamps.iter().map(|&done| lag(backlog, done, wall.0)).collect(),
                })
            }
        };
        let reply = feed::Reply { clock, wall, hosts: self.listed_hosts(step.state()), found };
        self.participant.reply_about_feed(asker, reply, step);
    }

    fn subscribe(&mut self, name: &str, terms: Terms, clock: Timestamp, step: &mut Step) -> Found {
        let consumers = step.state().backlog().consumers();
        let done = match consumers.get(name) {
            Some(Consumer { done, lapse: None, .. }) => *done,
            None if consumers.len() >= limits::CONSUMERS => return Found::TooMany,
            _ => clock,
        };
        self.feed.expiries.remove(name);
        self.set_consumer(name.into(), Some(Consumer { done, terms, lapse: None }), step);
        Found::Done
    }

    /// Notes how far a consumer has come. Returns why it cannot go on from there, if it cannot.
    fn keep(&mut self, name: &str, done: Timestamp, step: &mut Step) -> Option<Lapse> {
        let host = self.participant.host();
        self.feed.expiries.remove(name);
        match step.state().backlog().consumers().get(name).copied() {
            None => Some(Lapse::Dropped(host)),
            Some(Consumer { lapse: Some(lapse), .. }) => Some(lapse),
            Some(known) if done < known.done => Some(Lapse::Passed(host)),
            Some(known) => {
                self.set_consumer(name.into(), Some(Consumer { done, ..known }), step);
                None
            }
        }
    }

    fn set_consumer(&mut self, name: String, consumer: Option<Consumer>, step: &mut Step) {
        if step.state().backlog().consumers().get(&name) != consumer.as_ref() {
            self.feed.needed_from = None;
            self.feed.wake_by(step.now);
            step.edit_backlog(Edit::Consumer((name, consumer).into()));
        }
    }

    /// A claim that has a guard gets a reading from the moment of its look, which may be past.
    fn closed_mark(&self, step: &Step) -> Timestamp {
        let looks = self.claims.looks_out().filter(|_| rules::MarksAwaitLooks.kept());
        looks.fold(self.participant.closed_mark(step), Timestamp::min)
    }

    fn listed_hosts(&mut self, state: &State) -> Vec<HostId> {
        if let Some(cell) = state.cell(ClusterMap::KEY)
            && cell.version != self.feed.listed.0
            && let Content::Value(value) = &cell.content
            && let Ok(map) = frame::decode::<ClusterMap>(value.bytes())
        {
            self.feed.listed = (cell.version, map.hosts.into_keys().collect());
        }
        self.feed.listed.1.clone()
    }

    #[inline]
    pub(crate) fn poll_feed(&mut self, step: &mut Step, out: &mut Vec<Output>) {
        self.feed.due = None;
        if self.needs_introduction(step.state()) {
            if self.feed.ask_directory_at <= step.now {
                self.feed.ask_directory_at = step.now + timing::INTRODUCTION_INTERVAL;
                out.push(Output::Introduce(self.participant.host()));
            }
            self.feed.wake_by(self.feed.ask_directory_at);
        }
        let backlog = step.state().backlog();
        if backlog.bytes() > 0 || !backlog.consumers().is_empty() {
            self.expire_consumers(step);
            self.give_to_old_consumers(step);
            self.record_timer_clocks(step);
            self.bound_backlog(step);
        }
    }

    fn expire_consumers(&mut self, step: &mut Step) {
        let (consumers, expiries) = (step.state().backlog().consumers(), &mut self.feed.expiries);
        expiries.retain(|name, _| consumers.get(name).is_some_and(|it| it.terms.is_temporary));
        for (name, _) in consumers.iter().filter(|(_, it)| it.terms.is_temporary) {
            if !expiries.contains_key(name) {
                expiries.insert(name.clone(), step.now + timing::TEMPORARY_CONSUMER_LIFETIME);
            }
        }
        let first = expiries.iter().min_by_key(|(_, until)| **until);
        match first.map(|(name, &until)| ((until <= step.now).then(|| name.clone()), until)) {
            Some((Some(silent), _)) => self.set_consumer(silent, None, step),
            Some((None, until)) => self.feed.wake_by(until),
            None => {}
        }
    }

    /// Drops some entries that no consumer needs, or else the consumer that needs too many.
    fn bound_backlog(&mut self, step: &mut Step) {
        let backlog = step.state().backlog();
        let live = backlog.consumers().iter().filter(|(_, it)| it.lapse.is_none());
        let last = live.min_by_key(|(_, it)| (it.done, it.terms.keep_bytes));
        let seek = || last.map_or(backlog.end(), |(_, it)| backlog.first_needed(it.done));
        let (needed_from, bytes) =
            (*self.feed.needed_from.get_or_insert_with(seek), backlog.bytes());
        let room = self.participant.room.backlog_bytes();
        if backlog.first() < needed_from {
            step.edit_backlog(Edit::Trim(needed_from.min(backlog.first() + TRIM_SLICE)));
            let trimmed = bytes - step.state().backlog().bytes();
            self.feed.marked_bytes = self.feed.marked_bytes.saturating_sub(trimmed);
            self.feed.wake_by(step.now + timing::TRIM_REST);
        } else if let Some((name, &it)) = last.filter(|it| bytes > it.1.terms.keep_bytes.min(room))
        {
            let lapse = Some(Lapse::Behind(self.participant.host()));
            self.set_consumer(name.clone(), Some(Consumer { lapse, ..it }), step);
        }
        let (backlog, gap) = (step.state().backlog(), pages::page_bytes() / MARKS_PER_PAGE);
        if backlog.is_recording() && backlog.bytes() >= self.feed.marked_bytes + gap as u64 {
            step.edit_backlog(Edit::Closed(self.closed_mark(step)));
            self.feed.marked_bytes = step.state().backlog().bytes();
        }
    }
}

fn lag(backlog: &Backlog, done: Timestamp, now_us: u64) -> Lag {
    let from = backlog.seek(done);
    let oldest = backlog.entries_from(from).find_map(|entry| match entry {
        Entry::Part(header) if header.accepted.reading > done => Some(header.accepted.wall.0),
        _ => None,
    });
    let mean_bytes = backlog.bytes().checked_div(backlog.end() - backlog.first()).unwrap_or(0);
    Lag {
        bytes: mean_bytes * (backlog.end() - from),
        age_us: oldest.map_or(0, |oldest| now_us.saturating_sub(oldest)),
    }
}
