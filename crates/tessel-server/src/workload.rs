//! How busy an event loop has lately been, and so whether it should spin, keep a pace or lend its replicas.

use std::time::{Duration, Instant};

/// A quiet node's work comes in bursts too, so the loop is judged over periods of this length.
const SPAN: Duration = Duration::from_millis(50);

/// A loop that keeps a pace begins a turn at most this often. Each turn costs packets, a flush and
/// wakeups however little it carries, and a crowd of workers needs that CPU time.
const PACE: Duration = Duration::from_micros(800);
/// A pace is worth keeping once inputs come so often that each turn has more than this many.
const INPUTS_PER_TURN: u32 = 8;
/// Such a loop also sleeps for at least this long after each turn. A worker of low priority that is queued on
/// the loop's core does not run until the loop sleeps.
const MIN_REST: Duration = Duration::from_micros(60);
/// A loop is **overloaded** once its turns take this long on average. Requests then wait longer for the loop
/// than they would for a loan.
const OVERLOADED_TURN: Duration = Duration::from_micros(1000);
/// The pace of a loop that lends. It stops lending once one thread could keep that pace.
const LENDING_PACE: Duration = Duration::from_micros(600);
/// The kernel lets a sleep last this much longer than was asked.
const TIMER_SLACK: Duration = Duration::from_micros(50);

/// See the [module](self).
pub struct Workload {
    span_began: Instant,
    waited: Duration,
    /// The CPU time that other threads have spent on its loans.
    lent: Duration,
    inputs: u32,
    turns: u32,
    pub turn_began: Instant,
    /// Whether the loop worked for over a third of the last period.
    pub is_busy: bool,
    /// Whether that period had enough inputs for a pace, or left the loop saturated. Its share of work alone
    /// would not do, since a pace lowers that.
    pub is_streaming: bool,
    /// Whether the turns of that period had more work than one thread should do.
    pub is_overloaded: bool,
    /// A moving average, over about half a second, of the periods' shares of work. Work that was lent counts too.
    pub share: f32,
}

impl Workload {
    pub fn new(now: Instant) -> Self {
        let (waited, lent, inputs, turns, is_busy, is_streaming, is_overloaded) =
            Default::default();
        let (span_began, turn_began) = (now, now);
        Self {
            span_began,
            waited,
            lent,
            inputs,
            turns,
            turn_began,
            is_busy,
            is_streaming,
            is_overloaded,
            share: 0.0,
        }
    }

    /// Notes that the loop has `waited` for loans that took `cpu` on other threads.
    pub fn note_loans(&mut self, waited: Duration, cpu: Duration) {
        self.waited += waited;
        self.lent += cpu;
    }

    /// When the next turn begins, if the loop is lending.
    pub fn next_turn(&self) -> Instant {
        self.turn_began + LENDING_PACE
    }

    pub fn note_inputs(&mut self, count: usize) {
        self.inputs = self.inputs.saturating_add(count as u32);
    }

    pub fn note_wait(&mut self, began: Instant, now: Instant) {
        self.waited += now - began;
        self.turn_began = now;
        self.turns += 1;
        let span = now - self.span_began;
        if span >= SPAN {
            let worked = span.saturating_sub(self.waited);
            let is_streaming = PACE * self.inputs > span * INPUTS_PER_TURN || 3 * worked > 2 * span;
            let most = if self.is_overloaded { LENDING_PACE } else { OVERLOADED_TURN };
            let is_overloaded = worked + self.lent > most * self.turns;
            let share =
                self.share + ((worked + self.lent).div_duration_f32(span) - self.share) / 10.0;
            *self = Self {
                is_busy: 3 * worked > span,
                is_streaming,
                is_overloaded,
                share,
                ..Self::new(now)
            };
        }
    }

    /// How long to rest so as to keep the [`PACE`]. Work that is due by the `deadline` waits only for [`MIN_REST`].
    pub fn rest(&self, now: Instant, deadline: Option<Instant>) -> Duration {
        let until = deadline.into_iter().fold(self.turn_began + PACE, Instant::min);
        until.saturating_duration_since(now + TIMER_SLACK).max(MIN_REST)
    }
}

#[test]
fn a_loop_is_busy_by_its_share_of_work_and_not_by_a_burst() {
    let mut now = Instant::now();
    let mut workload = Workload::new(now);
    let mut is_busy_after = |turns, work_us, wait_us| {
        for _ in 0..turns {
            let began = now + Duration::from_micros(work_us);
            now = began + Duration::from_micros(wait_us);
            workload.note_wait(began, now);
        }
        workload.is_busy
    };
    assert!(!is_busy_after(1_000, 50, 200));
    assert!(!is_busy_after(20, 50, 10));
    assert!(is_busy_after(1_000, 60, 60));
    assert!(!is_busy_after(1_000, 50, 200));
}

#[test]
fn a_pace_follows_the_rate_of_inputs_though_the_loop_mostly_rests() {
    let mut now = Instant::now();
    let mut workload = Workload::new(now);
    let mut is_streaming_after = |inputs_per_turn, work| {
        for _ in 0..200 {
            workload.note_inputs(inputs_per_turn);
            workload.note_wait(now + work, now + PACE);
            now += PACE;
        }
        workload.is_streaming
    };
    assert!(is_streaming_after(10, PACE / 10));
    assert!(!is_streaming_after(6, PACE / 2));
    assert!(is_streaming_after(1, PACE * 9 / 10));
}

#[test]
fn a_loop_that_keeps_a_pace_rests_after_every_turn() {
    let (turn, us) = (Instant::now(), Duration::from_micros);
    let workload = Workload::new(turn);
    assert_eq!(workload.rest(turn + us(100), None), PACE - us(100) - TIMER_SLACK);
    assert_eq!(workload.rest(turn + PACE, None), MIN_REST);
    assert_eq!(workload.rest(turn + us(100), Some(turn)), MIN_REST);
}

#[test]
fn a_loop_is_overloaded_by_long_turns_and_stays_so_while_its_loans_make_them_short() {
    let mut now = Instant::now();
    let mut workload = Workload::new(now);
    let mut is_overloaded_after = |own_us, lent_us| {
        let [own, lent] = [own_us, lent_us].map(Duration::from_micros);
        for _ in 0..400 {
            workload.note_loans(Duration::ZERO, lent);
            workload.note_wait(now + own, now + own.max(PACE));
            now += own.max(PACE);
        }
        workload.is_overloaded
    };
    assert!(!is_overloaded_after(790, 0));
    assert!(is_overloaded_after(1200, 0));
    assert!(is_overloaded_after(450, 340));
    assert!(!is_overloaded_after(300, 200));
}
