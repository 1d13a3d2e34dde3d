//! More claims in one turn than its allowance covers.

use tessel_wire::jobs::{About, Job, JobKey, Question, Report, Run, TALLY};

use super::*;

/// Enough claims to use up the allowance, and to leave some spare jobs listed.
const CROWD: u64 = 200;

/// Job `n` has the index `n`, from 1 on.
fn with_jobs(count: u64) -> Bench {
    let mut b = Bench::new();
    b.speculative.mutation(Mutation::Create(BAG.var, Shape::Bag, Timestamp(1)));
    let head = Cell { version: Timestamp(count), content: Content::Count(count as i64) };
    b.speculative.mutation(Mutation::Cell(BAG, head));
    for index in 1..=count {
        b.speculative.mutation(Mutation::Item(BAG.var.at(index), Some(Value::default())));
    }
    b.wait_ms(1);
    b
}

/// Handles a request, and lets no time pass.
fn in_this_turn(b: &mut Bench, n: u64, request: Request) {
    let message = ToHost { host: HOST, id: RequestId(n), clock: Timestamp::NEVER, request };
    b.leader.handle(GATEWAY, message, &mut Step { speculative: &mut b.speculative, now: b.now });
}

fn claim(b: &mut Bench, n: u64, call: u64) {
    let question = Question { about: About::Next(Run::default()), own: Vec::new() };
    let asks = vec![Ask { key: BAG, want: Want::Jobs(question.into()), lock: Lock::None }];
    let read = Query::Read { asks, at: Timestamp::NEVER };
    in_this_turn(b, n, Request::Query(priority(call), read.into()));
}

fn job_of(b: &mut Bench, n: u64) -> Option<u64> {
    b.poll();
    let Found::Jobs(report) = b.count_read_by(n)? else { return None };
    let Report::Next(offers) = &**report else { return None };
    Some(offers[0].index)
}

#[test]
fn a_crowd_gets_the_jobs_in_order_and_a_repeated_claim_gets_its_own_again() {
    let mut b = with_jobs(1000);
    (1..=1000).for_each(|n| claim(&mut b, n, n));
    claim(&mut b, 1001, 500);
    assert!((1..=1000).all(|n| job_of(&mut b, n) == Some(n)));
    assert_eq!(job_of(&mut b, 1001), Some(500));
}

#[test]
fn a_claim_that_misses_a_released_job_gets_it_soon_afterwards() {
    let mut b = with_jobs(CROWD);
    (1..=CROWD + 1).for_each(|n| claim(&mut b, n, n));
    in_this_turn(&mut b, 0, Request::Leave(priority(100)));
    b.wait_ms(2 * timing::SWEEP_INTERVAL.as_millis() as u64);
    assert!(b.reply(CROWD + 1).is_some());
    assert_eq!(job_of(&mut b, CROWD + 1), Some(100));
}

#[test]
fn a_spare_job_that_has_been_taken_is_not_offered() {
    let next_job = || {
        let mut b = with_jobs(1000);
        (1..=CROWD).for_each(|n| claim(&mut b, n, n));
        let part = Part { writes: vec![Write::Take(BAG.var.at(CROWD + 1))], ..Part::default() };
        let (id, priority) = (TxId::new(Timestamp(900), SessionId(1), [HOST]), priority(900));
        let proposal = Proposal { id, priority, hosts: vec![HOST], part, members: Vec::new() };
        in_this_turn(&mut b, 900, Request::Commit(proposal.into()));
        claim(&mut b, 901, 901);
        job_of(&mut b, 901)
    };
    assert_eq!(next_job(), Some(CROWD + 2));
    assert_eq!(rules::SpareJobsAreCheckedAgain.broken_in(next_job), Some(CROWD + 1));
}

/// The index of a job that has a record.
const RECORD: u64 = JobKey::Generated.at(1);

/// Stores that job. With a priority of zero, it comes just after the plain job `after`.
fn write_record(b: &mut Bench, after: u64, priority: i32, version: u64) {
    let job = Job { bytes: &[0], priority, place: (Timestamp(after), 1), ..Job::default() };
    for (index, content) in [(TALLY, Content::Count(0)), (RECORD, Content::Value(job.to_value()))] {
        let cell = Cell { version: Timestamp(version), content };
        b.speculative.mutation(Mutation::Cell(BAG.var.at(index), cell));
    }
}

#[test]
fn a_claim_does_not_jump_to_a_later_job_that_its_call_has_locked() {
    for (lock, after) in [(Lock::Shared, 1000), (Lock::Exclusive, CROWD + 10)] {
        let mut b = with_jobs(1000);
        write_record(&mut b, after, 0, 1001);
        (1..=CROWD).for_each(|n| claim(&mut b, n, n));
        let asks = vec![Ask { key: BAG.var.at(RECORD), want: Want::Exact, lock }];
        let read = Query::Read { asks, at: Timestamp::NEVER };
        in_this_turn(&mut b, 899, Request::Query(priority(900), read.into()));
        claim(&mut b, 900, 900);
        assert_eq!(job_of(&mut b, 900), Some(CROWD + 1));
    }
}

#[test]
fn a_spare_job_whose_priority_is_lowered_loses_its_place() {
    let next_job = |lowered_to: Option<i32>| {
        let mut b = with_jobs(1000);
        write_record(&mut b, CROWD, 0, 1001);
        (1..=CROWD).for_each(|n| claim(&mut b, n, n));
        lowered_to.inspect(|&priority| write_record(&mut b, CROWD, priority, 1002));
        claim(&mut b, 900, 900);
        job_of(&mut b, 900)
    };
    assert_eq!([None, Some(-1)].map(next_job), [Some(RECORD), Some(CROWD + 1)]);
}
