//! The history of every job. It is assembled from the records of the workers that submitted,
//! claimed and picked the job, which may arrive in any order.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::late::LateWake;
use super::queue::{OVERFLOW, RUSH};
use crate::clock::{Micros, SECOND};
use crate::harness::Latency;
use crate::harness::ledger::{Ledger, Wait};
use crate::order;
use crate::order::{Commit, Occupancy, Stay};
use crate::record::{Call, Operation, Outcome, Park, QueueId, Serial};
use crate::report::{Check, Second};

/// A backlog this small can arise by chance.
const SLACK: i64 = 100;

#[derive(Default)]
pub struct Jobs {
    /// Indexed by the serial's worker, and then by its count.
    lives: Vec<Vec<Life>>,
    parks: Vec<Park>,
    submitted: u64,
    picked: u64,
}

#[derive(Clone, Default)]
struct Life {
    /// The queue that the job was put in, once the submit is acknowledged.
    queue: Option<QueueId>,
    claims: u8,
    picks: u8,
    /// How many of its leases lapsed, and how many claims followed those.
    lapses: u8,
    redeliveries: u8,
    /// How many picks were given up as the run ended. Each may not have learnt that its lease had lapsed.
    given_up: u8,
    /// When its submit was due.
    due: Micros,
    submit: Commit,
    /// When the call that first claimed it began.
    claim_began: Micros,
    claimer: u32,
    claim: Commit,
}

impl Life {
    fn stay(&self, item: Serial) -> Stay {
        Stay { item, put: self.submit, take: (self.claims > 0).then_some(self.claim) }
    }
}

impl Ledger for Jobs {
    fn enter(&mut self, call: &Call) -> Option<Wait> {
        let commit = Commit::from(call.timing);
        let serial = match call.operation {
            Operation::Pick(serial, _) if call.outcome == Outcome::Never => {
                self.life(serial).given_up += 1;
                return None;
            }
            _ if call.outcome == Outcome::Never => return None,
            Operation::Submit(serial, queue) => {
                self.submitted += 1;
                let life = self.life(serial);
                (life.queue, life.due, life.submit) = (Some(queue), call.timing.due, commit);
                serial
            }
            Operation::Claim(serial, _) => {
                let life = self.life(serial);
                (life.claims, life.claim) = (life.claims.saturating_add(1), commit);
                (life.claim_began, life.claimer) = (call.timing.due, call.worker);
                serial
            }
            Operation::ClaimAgain(serial, _) => {
                let life = self.life(serial);
                life.redeliveries = life.redeliveries.saturating_add(1);
                return None;
            }
            Operation::Pick(serial, _) => {
                self.picked += 1;
                let life = self.life(serial);
                life.picks = life.picks.saturating_add(1);
                return None;
            }
            _ => return None,
        };
        // The upper bound on the wait.
        let Life { queue, claims, submit, claim, .. } = *self.life(serial);
        let host = queue.filter(|_| claims > 0)?.host;
        Some(Wait { from: submit.sent, until: claim.ended, submitter: serial.worker, host })
    }

    fn enter_park(&mut self, park: Park) {
        self.parks.push(park);
    }

    fn enter_lapse(&mut self, job: Serial) {
        let life = self.life(job);
        life.lapses = life.lapses.saturating_add(1);
    }

    fn is_settled(&self) -> bool {
        self.picked >= self.submitted
    }

    fn unclaimed(&self) -> Vec<Micros> {
        let waiting = self.lives().filter(|(_, life)| life.queue.is_some() && life.claims == 0);
        waiting.map(|(_, life)| life.submit.sent).collect()
    }
}

impl Jobs {
    fn life(&mut self, serial: Serial) -> &mut Life {
        grown_to(grown_to(&mut self.lives, serial.worker), serial.count)
    }

    fn lives(&self) -> impl Iterator<Item = (Serial, &Life)> {
        (0..).zip(&self.lives).flat_map(|(worker, lives)| {
            (0..).zip(lives).map(move |(count, life)| (Serial { worker, count }, life))
        })
    }

    pub fn submitted(&self) -> u64 {
        self.submitted
    }

    pub fn redelivered(&self) -> u64 {
        self.lives().map(|(_, life)| u64::from(life.redeliveries)).sum()
    }

    /// How many jobs the checks can order by timestamps.
    pub fn with_timestamps(&self) -> usize {
        self.lives().filter_map(|(_, life)| life.submit.timestamp.and(life.claim.timestamp)).count()
    }

    /// Checks every job's history against what is `left` in the queues, which is the tries of each job there.
    pub fn check_once(&self, left: &[(Serial, u32)]) -> Check {
        let mut queued = FxHashMap::<_, Vec<_>>::default();
        left.iter().for_each(|&(job, tries)| queued.entry(job).or_default().push(tries));
        let mut faults = Vec::from_iter(self.lives().filter_map(|(serial, life)| {
            let Life { queue, claims, picks, lapses, redeliveries, given_up, .. } = *life;
            let (submits, tries) =
                (u8::from(queue.is_some()), queued.remove(&serial).unwrap_or_default());
            let is_right = match tries[..] {
                [] => {
                    claims == submits
                        && picks == submits
                        && (lapses..=lapses.saturating_add(given_up)).contains(&redeliveries)
                }
                [tries] => {
                    (submits, picks) == (1, 0)
                        && claims <= 1
                        && tries == u32::from(claims) + u32::from(redeliveries)
                }
                _ => false,
            };
            (!is_right).then(|| {
                format!(
                    "job {serial} had {submits} submits, {claims} claims and {picks} picks, \
                     was claimed {redeliveries} more times after {lapses} lapsed leases, \
                     and is left in a queue with these tries: {tries:?}"
                )
            })
        }));
        faults
            .extend(queued.keys().map(|job| format!("job {job} is in a queue, but had no submit")));
        Check::none_of(
            "every job was claimed once and picked once, or is still in its queue",
            faults,
        )
    }

    pub fn check_drained(&self) -> Check {
        let left =
            (!self.is_settled()).then(|| format!("{} were left", self.submitted - self.picked));
        Check::none_of("every job was picked before the run ended", left)
    }

    fn by_queue(&self) -> FxHashMap<QueueId, Vec<(Serial, &Life)>> {
        let mut queues = FxHashMap::<QueueId, Vec<_>>::default();
        for (item, life) in self.lives() {
            life.queue.inspect(|&queue| queues.entry(queue).or_default().push((item, life)));
        }
        queues
    }

    /// For each queue, the stays of its jobs.
    fn stays(&self) -> impl Iterator<Item = Vec<Stay>> {
        let queues = self.by_queue().into_values();
        queues.map(|lives| lives.into_iter().map(|(item, life)| life.stay(item)).collect())
    }

    /// The jobs that left their queue before an older one.
    pub fn overtakers(&self, clock_error: Micros) -> Vec<Serial> {
        self.stays().flat_map(|stays| order::overtakers(&stays, clock_error)).collect()
    }

    /// Checks that each queue was first in and first out, and held `capacity` jobs at most.
    pub fn check_queues(&self, capacity: u64, clock_error: Micros) -> [Check; 2] {
        let overtakers = self.overtakers(clock_error).into_iter();
        let peaks = self.stays().map(|stays| order::peak_length(&stays, clock_error));
        let overfull = peaks.filter(|peak| peak.cast_unsigned() > capacity);
        [
            Check::none_of(
                "jobs left each queue in the order that they came",
                overtakers.map(|job| format!("job {job} passed an older job")),
            ),
            Check::none_of(
                "no queue held more jobs than it has room for",
                overfull.map(|peak| format!("a queue held {peak}")),
            ),
        ]
    }

    /// Checks the order of work queues, whose claims may pass over the jobs that others are putting or using.
    ///
    /// A job counts as in use from when the call that claimed it began. `leeway` gives how many more jobs of a
    /// queue may be in use by claims that come to nothing, and for how long its host may not know of a submit.
    pub fn check_work_queues(
        &self,
        leeway: impl Fn(QueueId) -> (usize, Micros),
        clock_error: Micros,
    ) -> Check {
        let overtakers = self.by_queue().into_iter().flat_map(|(queue, lives)| {
            let (in_use, undecided) = leeway(queue);
            let stays = Vec::from_iter(lives.into_iter().map(|(item, life)| {
                let submit = Commit { ended: life.submit.ended + undecided, ..life.submit };
                Life { submit, claim: Commit { sent: life.claim_began, ..life.claim }, ..*life }
                    .stay(item)
            }));
            order::far_overtakers(&stays, in_use, clock_error)
        });
        Check::none_of(
            "jobs left each queue in the order that they came, but for those that others were using",
            overtakers.map(|job| format!("job {job} passed older jobs that were free")),
        )
    }

    /// Checks that no claim took a routine job while a rush job waited.
    ///
    /// A claim takes effect after its own call began, after its job's submit began, and before it
    /// is acknowledged. It is a fault only if one rush job was queued for all of that time: its
    /// submit was acknowledged earlier, and the commit that claimed it was sent later. So a history
    /// that is strictly serializable always passes. It is also a fault if the claim's timestamp is
    /// between those two commits'. Only each job's first claim is considered.
    pub fn check_rush_first(&self, clock_error: Micros) -> Check {
        let rushed = self.lives().filter(|(_, life)| life.queue == Some(RUSH));
        let stays: Vec<_> = rushed.map(|(item, life)| life.stay(item)).collect();
        let rush_queue = Occupancy::new(&stays, clock_error);
        let faults = self.lives().filter_map(|(job, life)| {
            life.queue.filter(|&queue| queue != RUSH && life.claims > 0)?;
            let claim = Commit { sent: life.claim_began.max(life.due), ..life.claim };
            let waiting = rush_queue.throughout(claim, claim)?;
            Some(format!("job {job} was claimed before rush job {waiting}"))
        });
        Check::none_of("no claim took a routine job while a rush job waited", faults)
    }

    /// For the rush jobs that were due in `window`, the time from then until their claims. A job
    /// that was never claimed counts as claimed `now`.
    pub fn rush_latency(&self, window: &Range<Micros>, now: Micros) -> Latency {
        let lives = self.lives().map(|(_, life)| life);
        let rushed = lives.filter(|life| life.queue == Some(RUSH) && window.contains(&life.due));
        rushed.map(|life| if life.claims > 0 { life.claim.ended } else { now } - life.due).collect()
    }

    /// Splits each park that overlaps `downtime`, since no wakeup is promised while its host cannot serve.
    pub fn leave_out_of_parks(&mut self, downtime: &Range<Micros>) {
        let overlaps = |park: &mut Park| park.since < downtime.end && downtime.start < park.until;
        for park in Vec::from_iter(self.parks.extract_if(.., overlaps)) {
            let parts =
                [Park { until: downtime.start, ..park }, Park { since: downtime.end, ..park }];
            self.parks.extend(parts.into_iter().filter(|part| part.since < part.until));
        }
    }

    /// Finds the parks that were woken late. Only time in which a job was certainly queued counts.
    /// A claim that stood until its job came has no rerun, so that job counts until the claim returns.
    pub fn late_wakes(&self, clock_error: Micros) -> Vec<LateWake> {
        let mut lingerers = FxHashMap::<QueueId, Vec<_>>::default();
        let mut served_late = FxHashMap::<u32, Vec<_>>::default();
        for (serial, life) in self.lives() {
            let has_stood = life.claim.sent < life.submit.ended;
            if has_stood && life.claim.ended > life.submit.ended + SECOND {
                let wait = life.submit.ended..life.claim.ended;
                served_late.entry(life.claimer).or_default().push((serial, wait));
            }
            let there =
                life.submit.ended..if life.claims > 0 { life.claim.sent } else { Micros::MAX };
            if let Some(queue) = life.queue.filter(|_| there.end > there.start + SECOND) {
                lingerers.entry(queue).or_default().push((serial, there));
            }
        }
        let late = |&park: &Park| {
            let queues = [park.queue, QueueId { index: OVERFLOW, ..park.queue }, RUSH];
            let jobs = queues.iter().filter_map(|queue| lingerers.get(queue)).flatten();
            let jobs = jobs.chain(served_late.get(&park.worker).into_iter().flatten());
            let wakes = jobs.map(|(job, there)| {
                let from = park.since.max(there.start);
                LateWake { park, job: *job, from, beside: park.until.min(there.end) - from }
            });
            wakes.max_by_key(|wake| wake.beside).filter(|wake| wake.beside > SECOND + clock_error)
        };
        self.parks.iter().filter_map(late).collect()
    }
}

fn grown_to<T: Default>(items: &mut Vec<T>, index: u32) -> &mut T {
    items.resize_with(items.len().max(index as usize + 1), T::default);
    &mut items[index as usize]
}

/// The backlog of jobs may grow by chance, and by the jobs that a closed loop keeps `in_flight`.
pub fn check_backlog(timeline: &[Second], in_flight: i64) -> Check {
    let backlog: Vec<_> = timeline.iter().map(|second| second.backlog).collect();
    let picked: u64 = timeline.iter().map(|second| second.jobs).sum();
    let allowed = in_flight + SLACK.max(picked as i64 / 100);
    check_growth("the backlog of jobs did not keep growing", &backlog, allowed)
}

/// Submits that wait make no jobs, so an open loop can fall behind while its queues stay short.
pub fn check_calls_waiting(waiting: &[i64], commits: u64) -> Check {
    let allowed = SLACK.max(commits as i64 / 100);
    check_growth("the backlog of calls did not keep growing", waiting, allowed)
}

/// A backlog counts as growing if its minimum rises from each third of the run to the next, by more
/// than `allowed` in total.
fn check_growth(claim: &'static str, backlog: &[i64], allowed: i64) -> Check {
    let floor = |third: usize| {
        backlog[backlog.len() * third / 3..backlog.len() * (third + 1) / 3].iter().min()
    };
    let fault = match [0, 1, 2].map(floor) {
        [Some(a), Some(b), Some(c)] if a < b && b < c && c - a > allowed => {
            Some(format!("it never fell below {a}, then {b}, then {c}"))
        }
        _ => None,
    };
    Check { is_of_backlog: true, ..Check::none_of(claim, fault) }
}

#[cfg(test)]
mod tests {
    use super::*;

    const JOB: Serial = Serial { worker: 1, count: 2 };
    const QUEUE: QueueId = QueueId { host: 0, index: 3 };
    const SUBMIT: Operation = Operation::Submit(JOB, QUEUE);
    const CLAIM: Operation = Operation::Claim(JOB, 0);
    const PICK: Operation = Operation::Pick(JOB, Vec::new());

    /// The operations are two seconds apart.
    fn after(operations: &[Operation]) -> Jobs {
        let mut jobs = Jobs::default();
        for (step, operation) in (0..).zip(operations) {
            jobs.enter(&Call::at(2 * step * SECOND, 0, operation.clone()));
        }
        jobs
    }

    #[test]
    fn a_job_that_is_lost_doubled_or_invented_is_a_fault() {
        assert!(after(&[CLAIM, PICK, SUBMIT]).check_once(&[]).ok());
        let wrong: [&[Operation]; 5] = [
            &[SUBMIT],
            &[SUBMIT, CLAIM],
            &[SUBMIT, CLAIM, CLAIM, PICK],
            &[SUBMIT, CLAIM, PICK, PICK],
            &[CLAIM, PICK],
        ];
        for operations in wrong {
            assert!(!after(operations).check_once(&[]).ok(), "{operations:?}");
        }
    }

    #[test]
    fn a_job_that_was_not_picked_must_be_in_its_queue_once_with_the_tries_that_were_seen() {
        let passes = |operations: &[Operation], left: &[_]| after(operations).check_once(left).ok();
        assert!(passes(&[SUBMIT], &[(JOB, 0)]) && passes(&[SUBMIT, CLAIM], &[(JOB, 1)]));
        assert!(!passes(&[SUBMIT], &[(JOB, 1)]), "a claim was applied, but not acknowledged");
        assert!(!passes(&[SUBMIT], &[(JOB, 0); 2]) && !passes(&[], &[(JOB, 0)]));
        assert!(!passes(&[SUBMIT, CLAIM, PICK], &[(JOB, 1)]));
        assert!(!after(&[SUBMIT]).check_drained().ok());
    }

    #[test]
    fn a_claim_may_pass_only_as_many_jobs_as_others_can_be_using() {
        let [second, third] = [3, 4].map(|count| Serial { count, ..JOB });
        let submits = [JOB, second, third].map(|job| Operation::Submit(job, QUEUE));
        let passes = |claims: [Serial; 3], leeway| {
            let jobs =
                after(&[submits.clone(), claims.map(|job| Operation::Claim(job, 0))].concat());
            jobs.check_work_queues(|_| leeway, 0).ok()
        };
        assert!(passes([JOB, second, third], (0, 0)));
        assert!(!passes([second, JOB, third], (0, 0)) && passes([second, third, JOB], (1, 0)));
        assert!(
            !passes([third, JOB, second], (1, 0)) && passes([third, JOB, second], (1, 2 * SECOND))
        );
    }

    #[test]
    fn a_job_must_come_again_exactly_when_its_lease_has_lapsed() {
        let again = Operation::ClaimAgain(JOB, 0);
        let mut jobs = after(&[SUBMIT, CLAIM, again, PICK]);
        for is_ok in [false, true, false] {
            assert_eq!(jobs.check_once(&[]).ok(), is_ok);
            jobs.enter_lapse(JOB);
        }
    }

    #[test]
    fn a_pick_that_was_given_up_may_have_lost_its_lease() {
        for (redeliveries, is_ok) in [(0, true), (1, true), (2, false)] {
            let again = vec![Operation::ClaimAgain(JOB, 0); redeliveries];
            let mut jobs = after(&[vec![SUBMIT, CLAIM, PICK], again].concat());
            jobs.enter(&Call { outcome: Outcome::Never, ..Call::at(0, 0, PICK) });
            assert_eq!(jobs.check_once(&[]).ok(), is_ok);
        }
    }

    #[test]
    fn a_job_out_of_order_or_a_queue_over_its_bound_is_a_fault() {
        let other = Serial { count: 3, ..JOB };
        let passes = |queue, claims: [Serial; 2], capacity| {
            let [first, second] = claims.map(|job| Operation::Claim(job, 0));
            let jobs = after(&[SUBMIT, Operation::Submit(other, queue), first, second]);
            jobs.check_queues(capacity, 0).map(|check| check.ok())
        };
        assert_eq!(passes(QUEUE, [JOB, other], 2), [true, true]);
        assert_eq!(passes(QUEUE, [other, JOB], 2), [false, true]);
        assert_eq!(passes(QUEUE, [JOB, other], 1), [true, false]);
        assert_eq!(passes(RUSH, [other, JOB], 1), [true, true], "they are in different queues");
    }

    /// Whether a history passes the check of rush jobs. Each call is given as when it began, when
    /// its commit was sent, and when it ended. A rush job is submitted from 10 to 20.
    fn rush_goes_first(
        [submit, claim]: [[Micros; 3]; 2],
        rush_claim: Option<[Micros; 3]>,
        clock_error: Micros,
    ) -> bool {
        let rush = Serial { count: 3, ..JOB };
        let calls = [
            (SUBMIT, Some(submit)),
            (CLAIM, Some(claim)),
            (Operation::Submit(rush, RUSH), Some([10, 10, 20])),
            (Operation::Claim(rush, 0), rush_claim),
        ];
        let mut jobs = Jobs::default();
        for (operation, times) in calls {
            let Some([due, sent, ended]) = times else { continue };
            let mut call = Call::at(due, 0, operation);
            (call.timing.sent, call.timing.ended) = (sent, ended);
            jobs.enter(&call);
        }
        jobs.check_rush_first(clock_error).ok()
    }

    #[test]
    fn claiming_a_routine_job_while_a_rush_job_waits_is_a_fault() {
        let late = Some([0, 50, 60]);
        assert!(!rush_goes_first([[0, 0, 5], [21, 30, 49]], late, 0));
        assert!(!rush_goes_first([[0, 0, 5], [21, 30, 99]], None, 0), "no one takes the rush job");
        assert!(!rush_goes_first([[21, 21, 25], [0, 0, 49]], late, 0), "the claim was parked");
    }

    #[test]
    fn a_routine_claim_that_overlaps_a_rush_jobs_submit_or_claim_is_no_fault() {
        let late = Some([0, 50, 60]);
        assert!(rush_goes_first([[0, 0, 5], [20, 30, 49]], late, 0));
        assert!(rush_goes_first([[20, 22, 25], [0, 30, 49]], late, 0));
        assert!(rush_goes_first([[0, 0, 5], [21, 30, 50]], late, 0));
        assert!(rush_goes_first([[0, 0, 5], [21, 30, 40]], late, 1), "the clocks may differ");
        assert!(rush_goes_first([[0, 0, 5], [25, 30, 49]], late, 1), "the clocks may differ");
    }

    #[test]
    fn a_claim_is_timed_from_its_job_whichever_record_comes_first() {
        let (submit, claim) = (Call::at(10, 1, SUBMIT), Call::at(25, 0, CLAIM));
        for [first, second] in [[&submit, &claim], [&claim, &submit]] {
            let mut jobs = Jobs::default();
            assert_eq!(jobs.enter(first), None);
            assert_eq!(
                jobs.enter(second),
                Some(Wait { from: 10, until: 25, submitter: 1, host: 0 })
            );
        }
    }

    #[test]
    fn parking_for_a_second_beside_a_job_is_a_fault() {
        let passes = |operations: &[Operation], index, since| {
            let mut jobs = after(operations);
            let queue = QueueId { index, ..QUEUE };
            jobs.enter_park(Park {
                worker: 0,
                queue,
                since,
                until: 9 * SECOND,
                without_core: None,
            });
            crate::dispatch::late::check(&jobs.late_wakes(0)).ok()
        };
        assert!(!passes(&[SUBMIT, CLAIM], 3, 0));
        assert!(!passes(&[SUBMIT], 3, 7 * SECOND), "the job is never claimed");
        assert!(!passes(&[Operation::Submit(JOB, QueueId { index: OVERFLOW, ..QUEUE })], 4, 0));
        assert!(!passes(&[Operation::Submit(JOB, RUSH)], 4, 0));
        assert!(passes(&[SUBMIT, CLAIM], 4, 0), "the job is in another's queue");
        assert!(passes(&[SUBMIT, CLAIM], 3, SECOND + 1), "another took the job in time");
    }

    #[test]
    fn downtime_excuses_only_its_own_part_of_a_park() {
        let passes = |downtime: Range<Micros>| {
            let mut jobs = after(&[SUBMIT]);
            let until = 9 * SECOND;
            jobs.enter_park(Park { worker: 0, queue: QUEUE, since: 0, until, without_core: None });
            jobs.leave_out_of_parks(&downtime);
            jobs.late_wakes(0).is_empty()
        };
        assert!(passes(SECOND..8 * SECOND));
        assert!(
            !passes(SECOND + 1..8 * SECOND) && !passes(SECOND..8 * SECOND - 1) && !passes(0..0)
        );
    }

    #[test]
    fn a_standing_claim_that_is_served_late_is_a_fault() {
        let passes = |ended| {
            let mut claim = Call::at(0, 0, CLAIM);
            claim.timing.ended = ended;
            let mut jobs = Jobs::default();
            jobs.enter(&claim);
            jobs.enter(&Call::at(SECOND, 1, SUBMIT));
            jobs.enter_park(Park {
                worker: 0,
                queue: QUEUE,
                since: 0,
                until: ended,
                without_core: None,
            });
            jobs.late_wakes(0).is_empty()
        };
        assert!(passes(2 * SECOND) && !passes(2 * SECOND + 1));
    }

    #[test]
    fn timestamps_order_the_calls_that_overlap_in_time() {
        let stamped = |operations: [&Operation; 4]| {
            let mut jobs = Jobs::default();
            for (timestamp, operation) in (1..).zip(operations) {
                let mut call = Call::at(0, 0, operation.clone());
                call.timing.timestamp = std::num::NonZeroU64::new(timestamp);
                jobs.enter(&call);
            }
            let [order, bound] = jobs.check_queues(1, 0);
            [order, bound, jobs.check_rush_first(0)].map(|check| check.ok())
        };
        let other = Serial { count: 3, ..JOB };
        let [behind, rush] = [QUEUE, RUSH].map(|queue| Operation::Submit(other, queue));
        let claim = Operation::Claim(other, 0);
        assert_eq!(stamped([&SUBMIT, &CLAIM, &behind, &claim]), [true; 3]);
        assert_eq!(stamped([&SUBMIT, &behind, &CLAIM, &claim]), [true, false, true]);
        assert_eq!(stamped([&SUBMIT, &behind, &claim, &CLAIM]), [false, false, true]);
        assert_eq!(stamped([&SUBMIT, &rush, &claim, &CLAIM]), [true; 3]);
        assert_eq!(stamped([&SUBMIT, &rush, &CLAIM, &claim]), [true, true, false]);
    }

    #[test]
    fn calls_that_fall_ever_further_behind_are_a_fault() {
        assert!(!check_calls_waiting(&[100, 200, 300], 1_000).ok());
        assert!(check_calls_waiting(&[1, 9_000, 2], 1_000).ok(), "it recovered");
    }

    #[test]
    fn a_backlog_that_keeps_growing_is_a_fault() {
        let passes = |backlogs: [i64; 6], in_flight| {
            let second = |backlog| Second { second: 0, tps: 0, jobs: 1_000, p99_ms: 0.0, backlog };
            check_backlog(&backlogs.map(second), in_flight).ok()
        };
        assert!(!passes([50, 100, 150, 200, 250, 300], 0));
        assert!(passes([50, 100, 150, 200, 250, 300], 512), "a closed loop is filling");
        assert!(passes([1, 2, 3, 9_000, 4, 5], 0), "it recovered");
    }
}
