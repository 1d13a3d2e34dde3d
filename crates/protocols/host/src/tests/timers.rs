//! A leader's timers. The simulator has the stories that need several replicas.

use super::*;

const TIMER: VarId = VarId { serial: 100, ..BAG.var };
const HOUR_MS: i64 = 3_600_000;

/// A leader that takes over an empty bag, and `count` timers that are due to fill it.
fn with_due_timers(bag: Shape, count: u32) -> (Bench, Vec<VarId>) {
    let mut b = Bench::new();
    let timers: Vec<_> = (0..count).map(|nth| VarId { serial: 100 + nth, ..BAG.var }).collect();
    let schedule = Due::At(WallTime(10_000)).into();
    let cell = Delivery { schedule, target: BAG.var, item: Value::default() }.to_cell();
    b.speculative.mutation(Mutation::Create(BAG.var, bag, Timestamp(1)));
    for &timer in &timers {
        b.speculative.mutation(Mutation::Create(timer, Shape::Timer(cell.clone()), Timestamp(1)));
    }
    b.leader =
        Leader::new(HOST, Term(2), 0, &mut Step { speculative: &mut b.speculative, now: b.now });
    b.poll();
    (b, timers)
}

fn items_in_bag(b: &Bench) -> usize {
    b.speculative.state().variable(BAG.var).unwrap().items().unwrap().items.len()
}

#[test]
fn a_timer_whose_cancellation_is_undecided_holds_up_no_other() {
    let (mut b, timers) = with_due_timers(Shape::Bag, 3);
    b.prepare(2, Write::Set(timers[0].head(), Value::default()));
    b.wait_ms(20);
    assert_eq!(items_in_bag(&b), 2);
    b.decide(2);
    assert_eq!((items_in_bag(&b), b.leader.status().waiting), (2, 0));
}

#[test]
fn one_firing_waits_at_a_full_target_however_many_timers_are_due() {
    let (mut b, _) = with_due_timers(Shape::BoundedBag { capacity: 2 }, 5000);
    b.wait_ms(50);
    assert_eq!((items_in_bag(&b), b.leader.status().waiting), (2, 1));
    assert!(b.leader.next_timer() > b.now);
}

#[test]
fn a_crowd_of_timers_fires_in_slices() {
    let (mut b, _) = with_due_timers(Shape::Bag, 5000);
    b.wait_ms(11);
    assert!((1..1000).contains(&items_in_bag(&b)));
    b.wait_ms(50);
    assert_eq!(items_in_bag(&b), 5000);
}

#[test]
fn a_mass_of_due_timers_does_not_delay_another_targets() {
    let (mut b, _) = with_due_timers(Shape::Bag, 50_000);
    let (target, timer) = (VarId { serial: 98, ..BAG.var }, VarId { serial: 99, ..BAG.var });
    let later =
        Delivery { schedule: Schedule::At(WallTime(10_001)), target, item: Value::default() };
    b.speculative.mutation(Mutation::Create(target, Shape::Bag, Timestamp(1)));
    b.speculative.mutation(Mutation::Create(timer, Shape::Timer(later.to_cell()), Timestamp(1)));
    b.wait_ms(12);
    assert!(b.speculative.state().timers().get(timer).is_none() && items_in_bag(&b) < 5000);
}

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn cell(schedule: Schedule) -> Value {
    Delivery { schedule, target: BAG.var, item: Value::default() }.to_cell()
}

/// A leader that has just started a span, and when it did so.
fn with_span(span: Span, length_ms: u64) -> (Bench, Time) {
    let (mut b, _) = with_due_timers(Shape::Bag, 1);
    b.wait_ms(20);
    b.prepare(2, Write::Set(TIMER.head(), cell(Schedule::Unstarted(span, ms(length_ms)))));
    let start = b.now;
    b.decide(2);
    (b, start)
}

/// Polls only when the leader asks, until the span is over. Returns the milliseconds since `start`.
fn fires_after_ms(b: &mut Bench, start: Time) -> u128 {
    b.poll();
    while items_in_bag(b) < 2 {
        b.now = b.now.max(b.leader.next_timer());
        assert!(b.now - start < Duration::from_secs(60), "the timer never fired");
        b.poll();
    }
    (b.now - start).as_millis()
}

/// Replaces the leader with one that has no estimate from its replicas.
fn fail_over(b: &mut Bench) {
    let term = Term(b.leader.term().0 + 1);
    b.leader =
        Leader::new(HOST, term, 0, &mut Step { speculative: &mut b.speculative, now: b.now });
    b.poll();
}

#[test]
fn a_span_lasts_its_time_however_the_wall_clock_steps() {
    for span in [Span::Delay, Span::Lease] {
        for step_ms in [0, 3, 1000, 3000, HOUR_MS, -400] {
            let (mut b, start) = with_span(span, 10_000);
            b.wait_ms(499);
            b.wall_ahead_ms = step_ms;
            assert_eq!(fires_after_ms(&mut b, start), 10_000, "a step of {step_ms} ms");
        }
    }
}

#[test]
fn a_failover_adds_its_own_length_and_little_more_to_a_lease() {
    for after_ms in [0, 100, 249, 5000, 9999] {
        let (mut b, start) = with_span(Span::Lease, 10_000);
        b.wait_ms(after_ms.min(9998));
        (b.now, b.wall_ahead_ms) = (b.now + ms(4000), HOUR_MS);
        fail_over(&mut b);
        let lasted_ms = fires_after_ms(&mut b, start);
        assert!((14_000..=14_250).contains(&lasted_ms), "{lasted_ms} after {after_ms}");
    }
}

/// The monotonic clock stands still meanwhile.
#[test]
fn a_delay_counts_the_time_for_which_its_machine_was_suspended_and_a_lease_does_not() {
    for (span, lasts_ms) in [(Span::Delay, 6000), (Span::Lease, 10_000)] {
        let (mut b, start) = with_span(span, 10_000);
        b.wait_ms(499);
        b.poll();
        b.suspended = ms(4000);
        assert_eq!(fires_after_ms(&mut b, start), lasts_ms);
    }
}

#[test]
fn new_leaders_log_time_often() {
    let has_fired = || {
        let (mut b, _) = with_span(Span::Lease, 1000);
        for _ in 0..40 {
            fail_over(&mut b);
            b.wait_ms(50);
        }
        items_in_bag(&b) == 2
    };
    assert!(has_fired());
    assert!(!rules::NewLeadersLogTimeOften.broken_in(has_fired));
}

#[test]
fn a_timer_that_is_armed_after_a_long_rest_is_not_late_by_that_rest_after_a_failover() {
    let (mut b, start) = with_span(Span::Delay, 100);
    fires_after_ms(&mut b, start);
    let (logged, head) = (b.speculative.state().time(), b.speculative.head());
    b.wait_ms(30_000);
    b.poll();
    assert_eq!((b.speculative.state().time(), b.speculative.head()), (logged, head));

    b.prepare(3, Write::Set(TIMER.head(), cell(Due::After(ms(100)).into())));
    b.decide(3);
    fail_over(&mut b);
    b.wait_ms(101);
    assert_eq!(items_in_bag(&b), 3);
}

#[test]
fn a_backup_has_what_is_left_of_a_span_and_another_host_goes_on_from_there() {
    for span in [Span::Delay, Span::Lease] {
        let (mut b, _) = with_span(span, 10_000);
        b.wait_ms(3999);
        b.poll();
        let stored = b.speculative.state().variable(TIMER).unwrap().timer().unwrap();
        let saved = b.leader.clocks().stop(stored);
        assert_eq!(Schedule::of(&saved), Some(Schedule::Unstarted(span, ms(6000))));

        let (mut b, _) = with_due_timers(Shape::Bag, 1);
        b.wait_ms(20);
        let restored = VarId { serial: 101, ..TIMER };
        b.speculative.mutation(Mutation::Create(restored, Shape::Timer(saved), Timestamp(1)));
        let start = b.now;
        b.wall_ahead_ms = HOUR_MS;
        fail_over(&mut b);
        assert_eq!(fires_after_ms(&mut b, start), 6000);
    }
}

#[test]
fn a_crowd_of_spans_that_format_0_2_stored_starts_again_in_slices_and_none_is_early() {
    let (mut b, _) = with_due_timers(Shape::Bag, 0);
    let old = cell(Schedule::ByWallClock { length: ms(3000), started: WallTime(2) });
    for serial in 100..5100 {
        let (timer, shape) = (VarId { serial, ..TIMER }, Shape::Timer(old.clone()));
        b.speculative.mutation(Mutation::Create(timer, shape, Timestamp(1)));
    }
    let old_ones = |b: &Bench| {
        let all = b.speculative.state().timers().of_target(BAG.var, None);
        all.filter(|it| it.clock == tessel_state::TimerClock::Unassigned).count()
    };
    b.wall_ahead_ms = HOUR_MS;
    fail_over(&mut b);
    assert!((4000..5000).contains(&old_ones(&b)));
    b.wait_ms(2900);
    assert_eq!((old_ones(&b), items_in_bag(&b)), (0, 0));
    b.wait_ms(200);
    assert_eq!(items_in_bag(&b), 5000);
}

#[test]
fn restored_delays_keep_their_order_though_a_cut_pauses_commits_while_they_start() {
    let (mut b, _) = with_due_timers(Shape::Bag, 0);
    let timers = Vec::from_iter((100..5100).map(|serial| VarId { serial, ..TIMER }));
    for timer in &timers {
        let left = ms(10_000) + Duration::from_micros(timer.serial.into());
        let shape = Shape::Timer(cell(Schedule::Unstarted(Span::Delay, left)));
        b.speculative.mutation(Mutation::Create(*timer, shape, Timestamp(1)));
    }
    fail_over(&mut b);
    let cut = crate::Owner::Backup(tessel_base::ConnId(1));
    assert!(b.leader.pause().remember(cut, b.now) && b.leader.pause().hold(cut, b.now));
    b.wait_ms(2);
    assert!(b.leader.pause().release(cut, b.now));
    b.wait_ms(200);

    let started = Vec::from_iter(b.speculative.state().timers().of_target(BAG.var, None));
    assert!(started.iter().all(|it| it.clock == tessel_state::TimerClock::Delays));
    assert!(started.iter().map(|it| it.timer).eq(timers), "they are due in another order");
}
