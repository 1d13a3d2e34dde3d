//! Generated parts on every shape, whose measured growth is compared with the sizes of real snapshots.

use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use tessel_base::{MachineTime, Time};
use tessel_state::{SpeculativeState, State, Variable};
use tessel_wire::capacity::{Resource, Shortage};
use tessel_wire::host::Proposal;
use tessel_wire::jobs::{Ending, Job, JobKey, LeaseTerms, Stage, dead_letters_of, with_tries};
use tessel_wire::log::Mutation;
use tessel_wire::*;

use crate::Step;
use crate::participant::{CommitPolicy, KeyAccess};
use crate::participant::{Objection, Obstacle, Participant};
use crate::request::Commit;
use crate::room::growth::Growth;
use crate::timers::firing;

const HOST: HostId = HostId(1);
const SHORTAGE: Shortage = Shortage { node: NodeId(1), resource: Resource::Disk };
const WORKER: SessionId = SessionId(1);
const HOUR: Duration = Duration::from_secs(3600);

const fn var(serial: u32) -> VarId {
    VarId { host: HOST, maker: 1, serial: serial as _ }
}
const BAG: VarId = var(1);
const SINGLE: VarId = var(5);
const TIMER: VarId = var(6);
const VALUES: VarId = var(7);
const COUNTS: VarId = var(8);
const TABLE: VarId = var(9);
const JOBS: VarId = var(20);

fn bytes(len: usize) -> Value {
    Value::from(&vec![7; len][..])
}

fn armed(len: usize) -> Value {
    Delivery { schedule: Schedule::At(WallTime(1)), target: BAG, item: bytes(len) }.to_cell()
}

fn writing(writes: impl IntoIterator<Item = Write>) -> Part {
    Part { writes: writes.into_iter().collect(), ..Part::default() }
}

struct Unscheduled;

impl CommitPolicy for Unscheduled {
    fn refuses(&self, _: &[KeyAccess]) -> bool {
        false
    }

    fn check(&self, _: &KeyAccess) -> Result<(), Objection> {
        Ok(())
    }
}

/// A host that is short of room.
struct Host {
    speculative: SpeculativeState,
    participant: Participant,
    commits: u32,
    now: Time,
}

impl Host {
    fn new() -> Self {
        let mut state = State::founding(HOST);
        for (var, shape) in [
            (BAG, Shape::Bag),
            (SINGLE, Shape::One(Content::Value(bytes(1)))),
            (TIMER, Shape::Timer(armed(500))),
            (VALUES, Shape::Array { len: 999, fill: Content::Value(bytes(500)) }),
            (COUNTS, Shape::Array { len: 999, fill: Content::Count(5) }),
            (TABLE, Shape::Table),
            (jobs::root_of(JOBS), Shape::One(jobs::root_content(JOBS))),
            (JOBS, Shape::Bag),
            (dead_letters_of(JOBS), Shape::Queue { capacity: None }),
        ] {
            state.apply(Mutation::Create(var, shape, Timestamp(1)));
        }
        state.apply(Mutation::TimestampBound(Timestamp(1 << 50)));
        let mut speculative = SpeculativeState::new(state);
        let step = &mut Step { speculative: &mut speculative, now: Time(0) };
        let mut participant = Participant::new(HOST, Term(1), 0, step);
        participant.timer_clocks.advance(MachineTime::default(), Format::NEWEST);
        participant.room.set_shortage(Some(SHORTAGE), 0);
        Self { speculative, participant, commits: 0, now: Time(0) }
    }

    fn commit(&mut self, session: SessionId, part: Part) -> Result<Growth, Refusal> {
        self.commits += 1;
        let id = TxId::new(Timestamp(self.commits.into()), session, [HOST]);
        let (priority, hosts, members) = (Priority::default(), vec![HOST], Vec::new());
        let commit = Commit::new(Arc::new(Proposal { id, priority, hosts, part, members }), None);
        let step = &mut Step { speculative: &mut self.speculative, now: self.now };
        let valid = match self.participant.validate(&commit, &Unscheduled, step) {
            Ok(valid) => valid,
            Err(Obstacle::Refuse(refusal)) => return Err(refusal),
            Err(_) => unreachable!("nothing else uses the host"),
        };
        let growth = self.participant.measure(&commit.proposal, step);
        let timestamp = self.participant.accept(&valid, step);
        self.participant.apply_part(&commit.proposal, timestamp, &[], step);
        Ok(growth)
    }

    /// Stores these as if there had been room.
    fn store(&mut self, writes: impl IntoIterator<Item = Write>) {
        self.participant.room.set_shortage(None, 0);
        self.commit(WORKER, writing(writes)).unwrap();
        self.participant.room.set_shortage(Some(SHORTAGE), 0);
    }

    fn is_full_for(&mut self, part: Part) -> bool {
        let refusal = self.commit(WORKER, part).err();
        refusal.inspect(|it| assert_eq!(*it, Refusal::Full(SHORTAGE))).is_some()
    }

    fn snapshot_bytes(&self) -> isize {
        let all = self.speculative.state().clone().into_mutations();
        all.filter(|it| it.variable().is_some()).map(|it| frame::encode(&it).len() as isize).sum()
    }

    fn first_item(&self, var: VarId) -> Option<(Key, &Value)> {
        let (index, item) = self.speculative.state().variable(var)?.items()?.items.get_min()?;
        Some((var.at(*index), item))
    }

    /// The part that claims the next job under the lease with this number.
    fn claim(&self, lease: u64, max_tries: u32) -> Option<Part> {
        let terms = LeaseTerms { lease: JobKey::Lease.at(lease), duration: HOUR, max_tries };
        let bag = self.speculative.state().variable(JOBS).and_then(Variable::items)?;
        let index = bag.candidates(&[]).next()?.index;
        let (key, job, take) = match bag.items.get(&index) {
            Some(item) => {
                let take = Write::Take(JOBS.at(index));
                (JobKey::Generated.at(index), Job::of_item(index, item), Some(take))
            }
            None => (index, bag.jobs().job(index)?, None),
        };
        let record = job.claim(JOBS.at(key), terms).0;
        Some(writing(take.into_iter().chain([Write::Job(JOBS.at(key), record)])))
    }

    /// Some of these are invalid. `leases` counts the claims so far.
    fn random_part(&self, leases: &mut u64, rng: &mut Rng) -> Option<Part> {
        let len = [0, rng.usize(1..64), rng.usize(..3000)][rng.usize(..3)];
        let (text, new) = ("x".repeat(len), var(100 + self.commits));
        let (index, lease) = (rng.u64(..999), leases.saturating_sub(rng.u64(..3)));
        let create = |shape| Some(Part { creates: vec![(new, shape)], ..Part::default() });
        let delay = HOUR * rng.u32(..2);
        Some(writing([match rng.u8(..19) {
            0 => return create(Shape::One(Content::Value(bytes(len)))),
            1 => return create(Shape::Timer(armed(len))),
            2 => return create(Shape::Array { len: 9, fill: Content::Value(bytes(len)) }),
            3 => Write::Put([BAG, dead_letters_of(JOBS)][rng.usize(..2)], bytes(len)),
            4 => Write::Take(self.first_item([BAG, dead_letters_of(JOBS)][rng.usize(..2)])?.0),
            5 => Write::Set(SINGLE.head(), bytes(len)),
            6 => Write::Set(TIMER.head(), if len == 0 { bytes(0) } else { armed(len) }),
            7 => Write::Set(VALUES.at(index), bytes(len)),
            8 => Write::Add(COUNTS.at(index), if rng.bool() { 1 } else { -1 }),
            9 => Write::Set(TABLE.at(100 + index % 9), bytes(len)),
            10 => Write::Put(JOBS, with_tries(&bytes(len + 1), 0)),
            11 => {
                let (id, job) = (format!("{index:090}"), bytes(len + 1));
                let job = Job { id: &id, remember: delay, stage: Stage::Ready, ..Job::new(&job) };
                let job = job.ended().filter(|_| rng.bool()).unwrap_or(job);
                Write::Job(JOBS.at(JobKey::slots(&id)[0]), job.to_value())
            }
            12..=14 => return self.claim(*leases + 1, rng.u32(1..3)).inspect(|_| *leases += 1),
            15 => end(lease, Ending::Finish),
            16 => end(lease, Ending::Extend(HOUR)),
            17 => end(lease, Ending::PutOff(Schedule::Unstarted(Span::Delay, delay))),
            _ => end(lease, Ending::Fail { reason: &text, delay, doubles: rng.bool() }),
        }]))
    }
}

fn end(lease: u64, ending: Ending) -> Write {
    Write::Job(JOBS.at(JobKey::Lease.at(lease)), ending.to_value())
}

#[test]
fn measured_growth_is_what_a_snapshot_gains() {
    let mut applied = 0;
    for seed in 0..20 {
        let (mut host, mut rng) = (Host::new(), Rng::with_seed(seed));
        let mut leases = 0;
        for _ in 0..400 {
            let Some(part) = host.random_part(&mut leases, &mut rng) else { continue };
            let session = if rng.bool() { WORKER } else { firing::LEADER };
            let before = host.snapshot_bytes();
            let result = host.commit(session, part.clone());
            let gained = host.snapshot_bytes() - before;
            let growth = result.as_ref().copied().unwrap_or_default();
            // An array's neighbouring elements share a key, and a collection's version is stored twice.
            assert!((growth.bytes - gained).abs() <= 16, "{growth:?}, not {gained}: {part:?}");
            if session == WORKER {
                assert!(gained <= 200, "a short host gained {gained} bytes by {part:?}");
            } else {
                assert_ne!(result, Err(Refusal::Full(SHORTAGE)));
            }
            applied += usize::from(result.is_ok());
        }
    }
    assert!(applied > 3000, "only {applied} parts were valid");
}

#[test]
fn a_short_host_refuses_only_what_adds_to_its_data() {
    use Write::{Add, Put, Set, Take};
    let fail = |reason: &str| end(1, Ending::Fail { reason, delay: HOUR, doubles: true });
    let ended = Job { id: "id", remember: HOUR, ..Job::default() }.ended().unwrap().to_value();
    let stocked = || {
        let mut host = Host::new();
        host.store([Put(BAG, bytes(500)), Put(JOBS, with_tries(&bytes(9), 0))]);
        assert!(!host.is_full_for(host.claim(1, 9).unwrap()), "a claim");
        host
    };
    let item = stocked().first_item(BAG).unwrap().0;
    let disarm = || Set(TIMER.head(), bytes(0));
    for (what, is_refused, writes) in [
        ("a put", true, vec![Put(BAG, bytes(0))]),
        ("a longer value", true, vec![Set(SINGLE.head(), bytes(65))]),
        ("a new entry", true, vec![Set(TABLE.at(99), bytes(1))]),
        ("a first write of an element", true, vec![Set(VALUES.at(3), bytes(400))]),
        ("a first add to an element", true, vec![Add(COUNTS.at(3), 1)]),
        ("a larger item for a smaller", true, vec![Take(item), Put(BAG, bytes(501))]),
        ("a long reason", true, vec![fail(&"x".repeat(100))]),
        ("a remembered id", true, vec![Write::Job(JOBS.at(JobKey::slots("id")[0]), ended)]),
        ("a first take from an element", false, vec![Add(COUNTS.at(3), -1)]),
        ("a take", false, vec![Take(item)]),
        ("a timer that is armed again", false, vec![Set(TIMER.head(), armed(499))]),
        ("a firing", false, vec![Put(BAG, bytes(500)), disarm()]),
        (
            "a finish with a result",
            false,
            vec![Set(TABLE.at(99), bytes(9)), end(1, Ending::Finish)],
        ),
        ("a short reason", false, vec![fail("down")]),
        ("a longer small value", false, vec![Set(SINGLE.head(), bytes(9))]),
    ] {
        assert_eq!(stocked().is_full_for(writing(writes)), is_refused, "{what}");
    }
}

#[test]
fn a_dead_job_is_as_much_data_as_a_live_one() {
    let (mut host, job) = (Host::new(), || Write::Put(JOBS, with_tries(&bytes(200), 0)));
    host.store([job()]);
    let fail = Ending::Fail { reason: "down", delay: Duration::ZERO, doubles: true };
    assert!(!host.is_full_for(host.claim(1, 1).unwrap()));
    assert!(!host.is_full_for(writing([end(1, fail)])));
    let letter = host.first_item(dead_letters_of(JOBS)).unwrap().0;
    assert!(!host.is_full_for(writing([job(), Write::Take(letter)])));
}

#[test]
fn a_priority_adds_no_data_to_a_job_in_a_timer() {
    let delay = |len, priority| {
        let stage = Stage::Delayed { due: Schedule::At(WallTime(1)), is_out: false, dies: false };
        let delivery = Job { stage, priority, ..Job::new(&bytes(len)) }.to_delivery(JOBS);
        Write::Set(TIMER.head(), delivery.unwrap().to_cell())
    };
    let mut host = Host::new();
    host.store([delay(500, 0)]);
    assert!(!host.is_full_for(writing([delay(500, 3)])));
    assert!(host.is_full_for(writing([delay(501, 3)])));
}

#[test]
#[should_panic(expected = "the host still grows")]
fn known_issue_jobs_that_are_never_finished_stop_growing() {
    let mut host = Host::new();
    let jobs = writing(vec![Write::Put(JOBS, with_tries(&bytes(1), 0)); 1000]);
    (0..20).for_each(|_| _ = host.commit(firing::LEADER, jobs.clone()).unwrap());
    let mut leases = 1..;
    let [first, second] = [(); 2].map(|()| {
        host.now = host.now + HOUR;
        while let Some(lease) = leases.next()
            && !host.is_full_for(host.claim(lease, 9).expect("a job is left"))
        {
            let put_off = Ending::PutOff(Schedule::Unstarted(Span::Delay, HOUR));
            host.commit(WORKER, writing([end(lease, put_off)])).unwrap();
        }
        host.snapshot_bytes()
    });
    assert!(second <= first, "the host still grows");
}

#[test]
fn jobs_that_are_only_put_off_stop_claims_until_one_is_finished() {
    let mut host = Host::new();
    let jobs = writing(vec![Write::Put(JOBS, with_tries(&bytes(1), 0)); 1000]);
    (0..20).for_each(|_| _ = host.commit(firing::LEADER, jobs.clone()).unwrap());
    let mut leases = 1..;
    let mut work = |host: &mut Host, ending| {
        let lease = leases.next().unwrap();
        let is_claimed = !host.is_full_for(host.claim(lease, 9).expect("a job is left"));
        assert!(!is_claimed || !host.is_full_for(writing([end(lease, ending)])));
        is_claimed
    };
    while work(&mut host, Ending::PutOff(Schedule::Unstarted(Span::Delay, HOUR))) {}
    assert!(host.is_full_for(writing([Write::Add(COUNTS.at(3), -1)])));
    host.now = host.now + Duration::from_secs(2);
    assert!((0..2000).all(|_| work(&mut host, Ending::Finish)));
}

#[test]
#[should_panic(expected = "the new leader allows more growth")]
fn known_issue_a_failover_does_not_renew_the_overdraft() {
    let mut host = Host::new();
    let counts = Shape::Array { len: 1 << 20, fill: Content::Count(5) };
    host.speculative.mutation(Mutation::Create(var(30), counts, Timestamp(1)));
    let take = |index| writing([Write::Add(var(30).at(index), -1)]);
    let refused = (0..1 << 20).find(|&index| host.is_full_for(take(index))).unwrap();
    host.participant.room = Default::default();
    host.participant.room.set_shortage(Some(SHORTAGE), 0);
    assert!(host.is_full_for(take(refused)), "the new leader allows more growth");
}
