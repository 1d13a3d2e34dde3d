//! How much was left of each delay and lease at the moment that is restored.
//!
//! Each goes by a clock of its host's, and the one for leases stands still in an outage. The feed has
//! readings of those clocks. Between two readings a clock keeps pace with the wall clock, until it stops.
//!
//! Release 0.3 recorded no readings. Its leases are not charged for a time in which nothing shows that
//! their host was up. A leader of that release may follow one that has recorded a reading, and may go on
//! from an earlier one. So a reading does not count for a later delay or lease whose start belies it.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use tessel_wire::feed::Transaction;
use tessel_wire::jobs::Job;
use tessel_wire::log::Mutation;
use tessel_wire::{
    Cell, Content, Delivery, HostId, HostTime, Schedule, Shape, Span, Timestamp, WallTime, expiry,
};

/// A follower that is running notes a checkpoint well within this time, unless some host is down.
const SILENCE_US: u64 = 1_500_000;
/// A leader that records readings lets its clocks fall less than this far behind the last one.
const BEHIND_US: u64 = 100_000;

/// What the feed has shown of the hosts' clocks since a base.
pub struct HostClocks {
    began: WallTime,
    checkpoint: WallTime,
    hosts: BTreeMap<HostId, History>,
}

#[derive(Default)]
struct History {
    readings: Vec<(WallTime, HostTime, Timestamp)>,
    heard: WallTime,
    /// The times in which the host may have been down, each with the stamp at its end.
    silences: Vec<([WallTime; 2], Timestamp)>,
}

impl HostClocks {
    pub fn new(began: WallTime, hosts: &[HostId]) -> Self {
        let hosts = hosts.iter().map(|&host| (host, History::default())).collect();
        Self { began, checkpoint: began, hosts }
    }

    pub fn add_transaction(&mut self, Transaction { position, time, changes }: &Transaction) {
        for change in changes {
            let history = self.hosts.entry(change.var().host).or_default();
            history.hear(self.checkpoint, *time, position.stamp);
            history.readings.extend(change.time().map(|reading| (*time, reading, position.stamp)));
        }
    }

    pub fn add_checkpoint(&mut self, time: WallTime, stamp: Timestamp) {
        self.hosts.values_mut().for_each(|it| it.hear(self.checkpoint, time, stamp));
        self.checkpoint = time;
    }

    /// The highest host that the base has, or that a transaction has changed.
    pub fn last_host(&self) -> Option<HostId> {
        self.hosts.keys().next_back().copied()
    }

    /// What the host's own wall clock showed at its last reading.
    pub fn last_shown(&self, host: HostId) -> WallTime {
        self.hosts.get(&host).and_then(|it| it.readings.last()).map_or(WallTime(0), |it| it.0)
    }

    /// What was left `at` some moment of a delay or lease, which a cell of this version holds.
    pub fn rest_of(
        &self,
        schedule: Schedule,
        (host, version): (HostId, Timestamp),
        at: WallTime,
    ) -> Schedule {
        let unknown = History::default();
        let history = self.hosts.get(&host).unwrap_or(&unknown);
        let left = |end_us: u64, now_us: u64| i128::from(end_us) - i128::from(now_us);
        let by_wall =
            |stood_us: u64| left(schedule.expected(self.began).0.saturating_add(stood_us), at.0);
        let (span, left_us) = match schedule {
            Schedule::Running { span, ends_us, .. } => (
                span,
                match history.clock(span, at).filter(|_| !history.is_belied(schedule, version, at))
                {
                    // A lease that has only just started may have no reading yet.
                    Some(now) if span == Span::Lease => left(ends_us, now).max(by_wall(0)),
                    Some(now) => left(ends_us, now),
                    None => by_wall(history.silent_us(span, version, at)),
                },
            ),
            Schedule::Unstarted(span, length) => {
                (span, left((WallTime(0) + length).0, history.counted_us(span, self.began, at)))
            }
            Schedule::At(_) | Schedule::ByWallClock { .. } => {
                return rest_by_wall_clock(schedule, at);
            }
        };
        match (span, left_us) {
            (Span::Delay, ..=0) => Schedule::overdue(at, -left_us as u64),
            _ => Schedule::Unstarted(span, Duration::from_micros(left_us.max(0) as u64)),
        }
    }
}

impl History {
    fn hear(&mut self, checkpoint: WallTime, time: WallTime, stamp: Timestamp) {
        let last = std::mem::replace(&mut self.heard, time).max(checkpoint);
        if time.0.saturating_sub(last.0) > SILENCE_US {
            self.silences.push(([last, time], stamp));
        }
    }

    /// For how long a clock may have stood still, between a stamp and a time.
    fn silent_us(&self, span: Span, after: Timestamp, until: WallTime) -> u64 {
        let silences = self.silences.iter().filter(|it| span == Span::Lease && it.1 > after);
        silences.map(|([from, to], _)| to.0.min(until.0).saturating_sub(from.0)).sum()
    }

    /// What a clock showed at a moment, if there is a reading from before then.
    fn clock(&self, span: Span, at: WallTime) -> Option<u64> {
        let last = self.readings.iter().rposition(|it| it.0 <= at)?;
        let (time, reading, _) = self.readings[last];
        let next = self.readings.get(last + 1).map_or(u64::MAX, |it| shown(it.1, span));
        Some(shown(reading, span).saturating_add(at.0 - time.0).min(next))
    }

    /// Whether a cell of this version shows that its clock had fallen behind the last reading before a moment.
    fn is_belied(&self, schedule: Schedule, version: Timestamp, at: WallTime) -> bool {
        let Schedule::Running { span, ends_us, expected } = schedule else { return false };
        self.readings.iter().rfind(|it| it.0 <= at).is_some_and(|&(time, reading, stamp)| {
            let by_reading = shown(reading, span).saturating_add(expected.0.saturating_sub(time.0));
            stamp < version && by_reading.saturating_sub(ends_us) > BEHIND_US
        })
    }

    /// How far a clock has advanced between the base and a moment.
    fn counted_us(&self, span: Span, began: WallTime, at: WallTime) -> u64 {
        let (unread_until, since) = match (self.readings.first(), self.clock(span, at)) {
            (Some(&(time, first, _)), Some(now)) => (time, now.saturating_sub(shown(first, span))),
            _ => (at, 0),
        };
        let silent_us = self.silent_us(span, Timestamp::NEVER, unread_until);
        unread_until.0.saturating_sub(began.0).saturating_sub(silent_us) + since
    }
}

fn shown(time: HostTime, span: Span) -> u64 {
    match span {
        Span::Delay => time.delays_us,
        Span::Lease => time.leases_us,
    }
}

/// Format 0.2 has the start of a delay or lease in a backup, and not what was left of it `at` that time.
pub fn rest_by_wall_clock(schedule: Schedule, at: WallTime) -> Schedule {
    let Schedule::ByWallClock { length, started } = schedule else { return schedule };
    let passed = Duration::from_micros(at.0.saturating_sub(started.0));
    Schedule::Unstarted(Span::Delay, length.saturating_sub(passed))
}

/// Applies [`rest_by_wall_clock`] to a part of a backup that was taken at this second since 1970.
pub fn stop_old_timers(part: Vec<Mutation>, taken_at: u64) -> Vec<Mutation> {
    let at = WallTime(0) + Duration::from_secs(taken_at);
    part.into_iter()
        .map(|it| reschedule_timer(it, |schedule, _| rest_by_wall_clock(schedule, at)))
        .collect()
}

/// Changes the schedule of each timer, job and entry in a state's mutations. `change` is also given its
/// host and its version.
pub fn reschedule(
    mutations: impl Iterator<Item = Mutation>,
    change: impl Fn(Schedule, (HostId, Timestamp)) -> Schedule,
) -> impl Iterator<Item = Mutation> {
    let (mut last_bag, mut last_table) = (None, None);
    mutations.map(move |mut mutation| {
        match &mut mutation {
            Mutation::Create(var, Shape::Bag, _) => last_bag = Some(*var),
            Mutation::Create(var, Shape::Table | Shape::RecordTable, _) => last_table = Some(*var),
            Mutation::Cell(key, Cell { version, content: Content::Value(value) }) => {
                // Only a timer waits for room, so an overdue job or entry just has no time left.
                let change =
                    |it| rest_by_wall_clock(change(it, (key.host(), *version)), WallTime(0));
                if Some(key.var) == last_bag
                    && let Some(mut job) = Job::of(value)
                    && let Some((end, _)) = job.stage.end()
                {
                    *end = change(*end);
                    *value = job.to_value();
                } else if Some(key.var) == last_table
                    && let Some(end) = expiry::of(value)
                    && let Some(changed) = expiry::with(value, Some(change(end)))
                {
                    *value = changed;
                }
            }
            _ => {}
        }
        reschedule_timer(mutation, &change)
    })
}

fn reschedule_timer(
    mutation: Mutation,
    change: impl Fn(Schedule, (HostId, Timestamp)) -> Schedule,
) -> Mutation {
    let Mutation::Create(var, Shape::Timer(ref cell), version) = mutation else { return mutation };
    let Some(delivery) = Delivery::of(cell) else { return mutation };
    let schedule = date_if_overdue(change(date_if_overdue(delivery.schedule), (var.host, version)));
    Mutation::Create(var, Shape::Timer(Delivery { schedule, ..delivery }.to_cell()), version)
}

/// An [overdue](Schedule::overdue) delay becomes the date on which it came due, and so keeps its turn. That date
/// is past, even if its host's wall clock was ahead.
fn date_if_overdue(schedule: Schedule) -> Schedule {
    match schedule {
        Schedule::ByWallClock { length: Duration::ZERO, started } => {
            Schedule::At(started.min(SystemTime::now().into()))
        }
        other => other,
    }
}

#[test]
fn an_overdue_delay_is_restored_as_the_past_date_on_which_it_came_due() {
    let (target, at) = (tessel_wire::VarId::root(HostId(1)), WallTime(1000));
    let timer = |schedule| {
        let cell = Delivery { schedule, target, item: Default::default() }.to_cell();
        vec![Mutation::Create(target, Shape::Timer(cell), Timestamp(2))]
    };
    let (clocks, date) = (HostClocks::new(WallTime(500), &[]), timer(Schedule::At(WallTime(700))));
    for schedule in [
        Schedule::overdue(at, 300),
        Schedule::Unstarted(Span::Delay, Duration::from_micros(200)),
        Schedule::Running { span: Span::Delay, ends_us: 9, expected: WallTime(700) },
    ] {
        let rest_of = |schedule, cell| clocks.rest_of(schedule, cell, at);
        assert_eq!(Vec::from_iter(reschedule(timer(schedule).into_iter(), rest_of)), date);
    }
    assert_eq!(stop_old_timers(timer(Schedule::overdue(at, 300)), 0), date);
    let by_a_wrong_clock = date_if_overdue(Schedule::overdue(WallTime(u64::MAX), 300));
    assert!(by_a_wrong_clock.expected(at) <= SystemTime::now().into());
}

#[test]
fn a_span_of_format_0_2_goes_on_with_what_it_had_left_in_the_backup() {
    let timer = |schedule| {
        let target = tessel_wire::VarId::root(HostId(1));
        let cell = Delivery { schedule, target, item: Default::default() }.to_cell();
        vec![Mutation::Create(target, Shape::Timer(cell), Timestamp(2))]
    };
    let seconds = Duration::from_secs;
    let old =
        timer(Schedule::ByWallClock { length: seconds(60), started: WallTime(0) + seconds(100) });
    assert_eq!(stop_old_timers(old, 110), timer(Schedule::Unstarted(Span::Delay, seconds(50))));
}

#[test]
fn a_reading_does_not_count_for_a_later_span_that_belies_it() {
    use tessel_wire::feed::{Change, Position};

    let (host, us) = (HostId(1), |seconds: u64| seconds * 1_000_000);
    let mut clocks = HostClocks::new(WallTime(us(100)), &[host]);
    let reading = HostTime { delays_us: us(5), leases_us: us(5), ..HostTime::default() };
    let (position, changes) = (Position::after(Timestamp(7)), vec![Change::of_time(host, reading)]);
    clocks.add_transaction(&Transaction { position, time: WallTime(us(100)), changes });
    for span in [Span::Delay, Span::Lease] {
        let schedule = Schedule::Running { span, ends_us: us(30), expected: WallTime(us(155)) };
        let rest =
            |version, at| clocks.rest_of(schedule, (host, Timestamp(version)), WallTime(us(at)));
        let left = Schedule::Unstarted(span, Duration::from_secs(23));
        // A leader of release 0.3 went on from the reading 30 seconds after it, and started the span.
        assert_eq!(rest(8, 132), left);
        // The wall clock was put back by 30 seconds between a delay's start and the reading.
        if span == Span::Delay {
            assert_eq!(rest(6, 102), left);
        }
    }
}

/// A folder of release 0.3 has no readings, and nothing is heard in it from 101 s until 111 s.
#[test]
fn a_silence_is_not_charged_to_a_lease_from_before_it() {
    let (host, time) = (HostId(1), |seconds: u64| WallTime(seconds * 1_000_000));
    let mut clocks = HostClocks::new(time(100), &[host]);
    for (seconds, stamp) in [(101, 5), (111, 8), (112, 9)] {
        clocks.add_checkpoint(time(seconds), Timestamp(stamp));
    }
    for (span, version, left) in [(Span::Lease, 5, 28), (Span::Lease, 8, 18), (Span::Delay, 5, 18)]
    {
        let schedule = Schedule::Running { span, ends_us: 0, expected: time(130) };
        let rest = clocks.rest_of(schedule, (host, Timestamp(version)), time(112));
        assert_eq!(rest, Schedule::Unstarted(span, Duration::from_secs(left)));
    }
}
