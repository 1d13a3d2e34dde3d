//! The order in which jobs are claimed, beside undecided commits, failovers and clocks that leap.

use std::cell::Cell;
use std::rc::Rc;

use tessel_sim::rules;
use tessel_wire::deferred::Update;
use tessel_wire::host::{Decision, ToHost};
use tessel_wire::{Bounds, Due, Format, Value};
use tessel_worker::{JobOptions, Stop, Supply, Tx, WorkQueue};

use super::jobs::*;
use super::*;

type Options = Option<fn() -> JobOptions>;

const WITH_AND_WITHOUT_RECORDS: [Options; 2] = [None, Some(JobOptions::default)];

/// Submits a job, or puts it if there are no `options`.
async fn add(queue: WorkQueue, tx: &Tx, number: u8, options: Options) -> Result<(), Stop> {
    match options {
        Some(options) => queue.submit(tx, &job(number), &options()).await.map(drop),
        None => queue.put(tx, &job(number)),
    }
}

fn first_claim(world: &mut World, queue: WorkQueue) -> u8 {
    assert_eq!(counts(world, queue), [2, 0, 0, 0]);
    transact(world, async move |tx| queue.claim(tx, HOUR).await).job.bytes()[0]
}

/// Has `workers[0]` add a job and write `other`. Once that call has returned, `workers[1]` adds a second job.
fn add_in_turn(
    world: &mut World,
    workers: [usize; 2],
    (queue, other): (WorkQueue, Key),
    options: Options,
    meanwhile: impl FnOnce(&mut World),
) {
    let has_returned = Rc::new(Cell::new(false));
    let result = has_returned.clone();
    world.spawn(workers[0], async move |context| {
        let body =
            async |tx: &Tx, _: &_| tx.write(other, job(1)).and(add(queue, tx, 1, options).await);
        result.set(context.call_with_timer_events(body, ms(20_000)).await.is_some());
    });
    for _ in 0..1_500 {
        if !has_returned.get() {
            world.run_for(ms(1));
        }
    }
    let is_early = has_returned.get();
    if is_early {
        begin(world, workers[1], async move |tx| add(queue, tx, 2, options).await);
    }
    meanwhile(world);
    world.release();
    world.run_until("the first call", |_| has_returned.get()).unwrap();
    if !is_early {
        begin(world, workers[1], async move |tx| add(queue, tx, 2, options).await);
    }
    world.run_for(ms(5_000));
}

#[test]
fn jobs_keep_their_order_through_a_restart_that_loses_a_decision() {
    for format in [Format::OLDEST, Format::NEWEST] {
        for options in WITH_AND_WITHOUT_RECORDS.into_iter().chain([Some(in_group as _)]) {
            let (mut world, queue) = queue_in(format);
            world.complete(0, [Set(B), Set(C)]).unwrap();
            world.run_for(ms(100));
            hold_decisions(&mut world);
            add_in_turn(&mut world, [0, 0], (queue, C.var.at(101)), options, |world| {
                // A worker's receipt has the first timestamp, and could get to the hosts ahead of the recovery.
                world.inflict(Fault::PauseWorker(0));
                let nodes = world.nodes();
                nodes.iter().for_each(|&node| world.inflict(Fault::Kill(node)));
                nodes
                    .iter()
                    .for_each(|&node| world.inflict(Fault::Restart(node, Comeback::Intact)));
                world.held().clear();
                world.release();
                world.run_for(ms(5_000));
                world.inflict(Fault::ResumeWorker(0));
            });
            assert_eq!(first_claim(&mut world, queue), 1);
        }
    }
}

/// Nine nodes with a worker each, and a queue on host 1, whose replicas are on the first three.
fn queue_among_nine() -> (World, WorkQueue) {
    let mut world = World::ready(9, 9, 1).unwrap();
    let queue = transact(&mut world, async |tx| {
        let queue = WorkQueue::create(tx, A.host(), 2)?;
        tx.write(A.var.at(100), Value::new(b"", vec![queue.root])).map(|()| queue)
    });
    (world, queue)
}

/// Returns the queue, and a second one and a key on a host whose clock has just leapt. The queue's host gets no decision. If it `is_deaf`, it hears
/// nothing but commits from the nodes that know of the leap.
fn queue_beside_a_leap(is_deaf: bool) -> (World, [WorkQueue; 2], Key) {
    let (mut world, queue) = queue_among_nine();
    let other = VarId::root(HostId(5)).at(101);
    let second = transact_as(&mut world, 4, async move |tx| {
        let queue = WorkQueue::create(tx, other.host(), 2)?;
        tx.write(other.var.at(100), Value::new(b"", vec![queue.root])).map(|()| queue)
    });
    world.run_for(ms(2_000));
    transact_as(&mut world, 8, async move |tx| {
        tx.write(other, job(0)).and(tx.write(A.var.at(101), job(0)))
    });
    world.run_for(ms(100));
    world.hold(move |it| match it.request() {
        Some(Request::Decide(..)) => it.to.0 <= 3,
        Some(Request::Commit(_) | Request::Prepare(_)) => false,
        _ => is_deaf && it.to.0 <= 3 && it.from.0 > 3,
    });
    let leader = world.leader(other.host()).unwrap();
    for fault in [Fault::Pause(leader), Fault::Resume(leader)] {
        world.inflict(fault);
        world.run_for(ms(300));
    }
    (world, [queue, second], other)
}

fn first_claim_after_a_leap(options: Options, is_deaf: bool) -> u8 {
    let (mut world, [queue, _], other) = queue_beside_a_leap(is_deaf);
    add_in_turn(&mut world, [8, 0], (queue, other), options, |world| world.run_for(ms(20)));
    first_claim(&mut world, queue)
}

#[test]
fn jobs_keep_their_order_though_another_hosts_clock_leaps() {
    for (options, is_deaf) in
        WITH_AND_WITHOUT_RECORDS.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let first = || first_claim_after_a_leap(options, is_deaf);
        assert_eq!([first(), rules::SubmitsAwaitDecisions.broken_in(first)], [1, 2]);
    }
}

/// What a commit that submits a job does on its other host, besides a write.
#[derive(Clone, Copy)]
enum Besides {
    Nothing,
    Submit,
    /// That host is then the decider.
    Update,
}

/// The second job is submitted once a reader has seen the first's commit on its other host. The queue's host may change its leader in between.
fn first_claim_after_a_read(besides: Besides, fails_over: bool) -> u8 {
    let (mut world, [queue, second], other) = queue_beside_a_leap(true);
    begin(&mut world, 8, async move |tx| {
        match besides {
            Besides::Nothing => tx.write(other, job(1))?,
            Besides::Submit => tx.write(other, job(1)).and(second.put(tx, &job(1)))?,
            Besides::Update => {
                let (guard, range) = (Bounds::ANY, Bounds::ANY);
                tx.update_later(Update { key: other, path: vec![], amount: 1, guard, range })
                    .await?;
            }
        }
        queue.put(tx, &job(1))
    });
    let has_read = Rc::new(Cell::new(false));
    let result = has_read.clone();
    world.spawn(8, async move |context| {
        let read = async |tx: &Tx, _: &_| tx.read(other).await;
        result.set(context.call_with_timer_events(read, ms(20_000)).await == Some(job(1)));
    });
    world.run_for(ms(20));
    if !has_read.get() {
        world.release();
        world.run_until("the read", |_| has_read.get()).unwrap();
    }
    if fails_over {
        world.inflict(Fault::Kill(world.leader(A.host()).unwrap()));
    }
    begin(&mut world, usize::from(fails_over), async move |tx| queue.put(tx, &job(2)));
    world.run_for(ms(if fails_over { 600 } else { 20 }));
    world.release();
    world.run_for(ms(5_000));
    first_claim(&mut world, queue)
}

#[test]
fn a_job_stays_ahead_of_one_that_is_submitted_after_its_commit_was_read() {
    let first = || first_claim_after_a_read(Besides::Nothing, false);
    assert_eq!([first(), rules::PlacersAreToldFirst.broken_in(first)], [1, 2]);
}

#[test]
fn so_does_it_if_the_readers_host_got_a_job_too_or_decided() {
    for besides in [Besides::Submit, Besides::Update] {
        let first = || first_claim_after_a_read(besides, false);
        assert_eq!([first(), rules::JobsAwaitExposedSubmits.broken_in(first)], [1, 2]);
        assert_eq!(first_claim_after_a_read(besides, true), 1);
    }
}

#[test]
fn two_commits_that_submit_on_two_hosts_never_wait_for_each_other_for_good() {
    let (mut world, [queue, second], _) = queue_beside_a_leap(false);
    world.release();
    world.run_for(ms(2_000));
    // Each has voted at one host by the time that its other prepare arrives.
    world.hold(move |it| {
        let late = if it.from == NodeId(9) { queue } else { second }.root.host;
        matches!(it.request(), Some(Request::Prepare(it)) if it.part.writes[0].cell().host() == late)
    });
    for worker in [7, 8] {
        begin(&mut world, worker, async move |tx| {
            queue.put(tx, &job(worker as u8)).and(second.put(tx, &job(worker as u8)))
        });
    }
    world.run_for(ms(10));
    assert_eq!(world.held().len(), 2);
    world.release();
    world.run_for(ms(300));
    let began = world.now();
    let firsts = [queue, second].map(|it| first_claim(&mut world, it));
    assert_eq!(firsts[0], firsts[1]);
    assert!(world.now() - began < ms(100), "they were still undecided");
}

/// The first job's commit also writes to hosts 5 and 7, and gives host 5 a job.
/// The queue's node counts its votes again, and gets host 7's from
/// a new leader. Meanwhile host 5 has had the decision, and the second job's transaction has read its value there.
fn first_claim_after_a_recount(options: Options) -> u8 {
    let (mut world, queue) = queue_among_nine();
    let [seen, third] = [5, 7].map(|host| VarId::root(HostId(host)).at(101));
    for worker in [0, 3] {
        transact_as(&mut world, worker, async move |tx| {
            [seen, third, A.var.at(101)].into_iter().try_for_each(|key| tx.write(key, job(0)))
        });
    }
    world.run_for(ms(100));
    let second = transact_as(&mut world, 3, async move |tx| WorkQueue::create(tx, seen.host(), 2));
    let gateway = NodeId(4);
    let is_query = |it: &Packet| matches!(it.request(), Some(Request::QueryAndFence(_)));
    world.hold(move |it| it.from == gateway && matches!(it.request(), Some(Request::Decide(..))));
    world.hold(|it| matches!(it.message, PeerMessage::Envelope(_)));
    world.hold(move |it| is_query(it) && (it.from != ONE || it.to != NodeId(5)));
    begin(&mut world, 3, async move |tx| {
        second.put(tx, &job(1))?;
        tx.write(seen, job(1)).and(tx.write(third, job(1))).and(add(queue, tx, 1, options).await)
    });
    world.inflict(Fault::Cut(vec![ONE], vec![gateway]));
    world.run_for(ms(300));

    let decision = world.held().iter().position(|it| it.from == gateway && it.to == NodeId(5));
    let decision = world.held().remove(decision.expect("host 5's decision is held"));
    world.pass(decision);
    begin(&mut world, 0, async move |tx| {
        assert_eq!(tx.read(seen).await?, job(1));
        add(queue, tx, 2, options).await
    });
    world.inflict(Fault::PowerOff(NodeId(7)));
    for _ in 0..100 {
        world.run_for(ms(10));
        let recounts =
            Vec::from_iter(world.held().extract_if(.., |it| it.from == ONE && it.to.0 > 7));
        recounts.into_iter().for_each(|packet| world.pass(packet));
    }
    world.release();
    world.mend();
    world.run_for(ms(5_000));
    first_claim(&mut world, queue)
}

#[test]
fn a_job_stays_ahead_of_one_that_depends_on_its_commit() {
    for options in WITH_AND_WITHOUT_RECORDS {
        let first = || first_claim_after_a_recount(options);
        assert_eq!(first(), 1);
        // The second job would also wait for the first's decision.
        let with_and_without = || [first(), rules::VotesAreLogged.broken_in(first)];
        assert_eq!(rules::JobsAwaitExposedSubmits.broken_in(with_and_without), [1, 2]);
    }
}

/// Two commits each add five jobs, and write on a host of their own. Their decisions then give them timestamps that are
/// `gap` apart, and reach the queue's host in the order of `arrivals`. Returns the jobs as a lone consumer gets them.
fn claims_of_two_commits(options: [Options; 2], gap: u64, arrivals: [usize; 2]) -> Vec<u8> {
    let (mut world, queue) = queue_among_nine();
    world.hold(|it| it.to.0 <= 3 && matches!(it.request(), Some(Request::Decide(..))));
    for (nth, options) in (0..).zip(options) {
        begin(&mut world, 7 + usize::from(nth), async move |tx| {
            for number in 0..5 {
                add(queue, tx, 10 * nth + number, options).await?;
            }
            tx.write(VarId::root(HostId(5 + u32::from(nth))).at(101), job(1))
        });
        world.run_for(ms(10));
    }
    let mut decisions = std::mem::take(world.held());
    assert_eq!(decisions.len(), 2);
    // The other hosts' clocks could have given any timestamps that are above both votes.
    let mut timestamps = Vec::from_iter(decisions.iter_mut().map(|it| match &mut it.message {
        PeerMessage::ToHost(ToHost {
            request: Request::Decide(_, Decision::Commit(at)), ..
        }) => at,
        other => panic!("{other:?}"),
    }));
    let first = timestamps[0].0.max(timestamps[1].0) + 100_000;
    (timestamps[0].0, timestamps[1].0) = (first, first + gap);
    for nth in arrivals {
        world.pass(decisions[nth].clone());
        world.run_for(ms(2));
    }
    world.release();
    world.run_for(ms(1_000));
    let claim = async move |tx: &Tx| queue.claim(tx, HOUR).await;
    (0..10).map(|_| transact(&mut world, claim).job.bytes()[0]).collect()
}

const IN_TURN: [u8; 10] = [0, 1, 2, 3, 4, 10, 11, 12, 13, 14];

fn briefly_delayed() -> JobOptions {
    JobOptions { due: Some(Due::After(ms(100))), ..JobOptions::default() }
}

const WAYS_TO_ADD: [Options; 3] = [None, Some(JobOptions::default), Some(briefly_delayed)];

#[test]
fn no_job_lands_amid_those_of_an_earlier_commit() {
    for (later, arrivals) in WAYS_TO_ADD.into_iter().flat_map(|it| [(it, [0, 1]), (it, [1, 0])]) {
        assert_eq!(claims_of_two_commits([None, later], 2, arrivals), IN_TURN);
    }
    for (later, arrivals) in [(None, [0, 1]), (WAYS_TO_ADD[2], [1, 0])] {
        let claims = || claims_of_two_commits([None, later], 2, arrivals);
        assert_ne!(rules::IndexesAreNoPlaces.broken_in(claims), IN_TURN);
    }
}

#[test]
fn two_commits_with_one_timestamp_keep_their_jobs_together() {
    for options in WAYS_TO_ADD.into_iter().flat_map(|it| WAYS_TO_ADD.map(|other| [it, other])) {
        assert_eq!(claims_of_two_commits(options, 0, [0, 1]), IN_TURN);
    }
    let claims = || claims_of_two_commits([WAYS_TO_ADD[1]; 2], 0, [0, 1]);
    assert_ne!(rules::TiedCommitsStayWhole.broken_in(claims), IN_TURN);
}

#[test]
fn a_put_to_a_plain_bag_does_not_wait_for_its_decision() {
    let (mut world, _) = queue_in(Format::NEWEST);
    let bag = world.create(0, [Create(B.host(), Shape::Bag)]).unwrap()[0];
    hold_decisions(&mut world);
    let began = world.now();
    transact(&mut world, async move |tx| {
        tx.write(C.var.at(101), job(1))?;
        tx.put(Items::Bag(bag), job(1))
    });
    assert!(world.now() - began < ms(20));
}

/// A queue with fifty routine jobs, and then an urgent one named `x`.
fn queue_with_an_urgent_job() -> (World, WorkQueue) {
    let (mut world, queue) = queue_in(Format::NEWEST);
    transact(&mut world, async move |tx| {
        (0..50).try_for_each(|_| queue.put(tx, &job(0)))?;
        let options = JobOptions { id: Some("x".into()), priority: 9, ..JobOptions::default() };
        queue.submit(tx, &job(1), &options).await
    });
    (world, queue)
}

/// Claims a job, in a body that looks at it or in one that leaves the claim to the host.
fn claim(world: &mut World, queue: WorkQueue, is_deferred: bool) -> Value {
    let before = transact(world, async move |tx| queue.job(tx, "x").await);
    transact(world, async move |tx| match is_deferred {
        true => tx.take_later(vec![Supply::Jobs(queue, HOUR)]).await.map(drop),
        false => queue.claim(tx, HOUR).await.map(drop),
    });
    let after = transact(world, async move |tx| queue.job(tx, "x").await);
    job(u8::from(before != after))
}

#[test]
fn a_job_is_claimed_first_though_commits_across_hosts_keep_looking_it_up() {
    for is_deferred in [false, true] {
        let claims_before_it = || {
            let (mut world, queue) = queue_with_an_urgent_job();
            keep_looking_up(&mut world, queue);
            let mut next = || {
                world.run_for(ms(20));
                claim(&mut world, queue, is_deferred)
            };
            (0..50).take_while(|_| next() != job(1)).count()
        };
        assert_eq!(claims_before_it(), 0, "the urgent job was passed over");
        assert_ne!(rules::ClaimsAwaitReaders.broken_in(claims_before_it), 0);
    }
}

#[test]
fn a_claim_goes_on_to_another_job_once_its_best_jobs_reader_is_stuck() {
    for is_deferred in [false, true] {
        let (mut world, queue) = queue_with_an_urgent_job();
        hold_decisions(&mut world);
        transact(&mut world, async move |tx| {
            queue.job(tx, "x").await.and(tx.write(C.var.at(101), job(1)))
        });
        let began = world.now();
        assert_eq!(claim(&mut world, queue, is_deferred), job(0));
        assert!(world.now() - began < ms(500), "it took {:?}", world.now() - began);
    }
}
