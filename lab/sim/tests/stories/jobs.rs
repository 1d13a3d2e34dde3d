//! Work queues: the leases that a call presumes, and the jobs and leases that format 0.2 stored.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use tessel_sim::check::jobs::{FIRST_JOB, FOR_EVER, JobEvent, replay};
use tessel_sim::{Hardware, rules};
use tessel_wire::jobs::{Cursor, Listed, State, with_tries};
use tessel_wire::reclaim::Residence;
use tessel_wire::{Delivery, Due, Format, Timestamp, Value};
use tessel_worker::{JobOptions, Lease, Stop, Tx, WorkQueue};

use super::*;

pub const HOUR: Duration = Duration::from_secs(3600);

pub fn transact<T: 'static>(
    world: &mut World,
    body: impl AsyncFn(&Tx) -> Result<T, Stop> + 'static,
) -> T {
    transact_as(world, 0, body)
}

pub fn transact_as<T: 'static>(
    world: &mut World,
    worker: usize,
    body: impl AsyncFn(&Tx) -> Result<T, Stop> + 'static,
) -> T {
    let ended = Rc::new(RefCell::new(None));
    let result = ended.clone();
    world.spawn(worker, async move |context| {
        let call =
            context.call_with_timer_events(async |tx: &Tx, _: &_| body(tx).await, ms(20_000));
        result.replace(Some(call.await));
    });
    world.run_until("the call to end", |_| ended.borrow().is_some()).unwrap();
    let end = || world.history().calls.last().and_then(|call| call.end.clone());
    ended.take().unwrap().unwrap_or_else(|| panic!("the last call ended with {:?}", end()))
}

/// Starts a call, and gives it time to commit. One that places a job does not return while decisions are held.
pub fn begin<T>(
    world: &mut World,
    worker: usize,
    body: impl AsyncFn(&Tx) -> Result<T, Stop> + 'static,
) {
    world.spawn(worker, async move |context| {
        context
            .call_with_timer_events(async |tx: &Tx, _: &_| body(tx).await.map(drop), ms(20_000))
            .await;
    });
    world.run_for(ms(8));
}

pub fn queue_in(format: Format) -> (World, WorkQueue) {
    let mut world = World::ready_on(Hardware { format, ..Hardware::plain(3, 1) }, 1).unwrap();
    let queue = transact(&mut world, async |tx| {
        let queue = WorkQueue::create(tx, B.host(), 2)?;
        tx.write(A.var.at(100), Value::new(b"", vec![queue.root])).map(|()| queue)
    });
    (world, queue)
}

pub fn job(number: u8) -> Value {
    Value::from(&[number][..])
}

pub fn counts(world: &mut World, queue: WorkQueue) -> [u64; 4] {
    let it = transact(world, async move |tx| queue.counts(tx).await);
    [it.ready, it.delayed, it.leased, it.dead]
}

/// Claims a job as a client of format 0.2 did. Its lease ends in the dead letters if it `is_last_try`.
fn claim_as_0_2(world: &mut World, queue: WorkQueue, is_last_try: bool) -> (u8, Lease) {
    transact(world, async move |tx| {
        let number = tx.pop(Items::Bag(queue.ready())).await?.bytes()[0];
        let (target, item) = match is_last_try {
            true => (queue.dead_letters(), job(number)),
            false => (queue.ready(), with_tries(&job(number), 1)),
        };
        let var = tx.schedule(&Delivery { schedule: Due::After(HOUR).into(), target, item })?;
        Ok((number, Lease { var, index: 0 }))
    })
}

#[test]
fn a_body_whose_finish_has_succeeded_never_sees_the_job_done_already() {
    let sees_both = || {
        let ((mut world, queue), done) = (queue_in(Format::NEWEST), B.var.at(101));
        transact(&mut world, async move |tx| queue.put(tx, &job(1)));
        let lease = transact(&mut world, async move |tx| queue.claim(tx, HOUR).await).lease;
        transact(&mut world, async move |tx| lease.finish(tx).await.and(tx.write(done, job(1))));
        let saw_both = Rc::new(Cell::new(false));
        let witness = saw_both.clone();
        transact(&mut world, async move |tx| {
            if lease.finish(tx).await.is_ok() && tx.read(done).await? == job(1) {
                witness.set(true);
            }
            Ok(())
        });
        saw_both.get()
    };
    assert_eq!([sees_both(), rules::PresumedLeasesAreChecked.broken_in(sees_both)], [false, true]);
}

/// Leaves a name for nothing but the dead letters, and a job on its last try if it `is_dying`.
fn abandon_with_a_lease(world: &mut World, queue: WorkQueue, length: Duration, is_dying: bool) {
    let queue = WorkQueue { max_tries: if is_dying { 1 } else { 2 }, ..queue };
    transact(world, async move |tx| {
        queue.put(tx, &job(1))?;
        queue.claim(tx, length).await?;
        tx.write(A.var.at(100), Value::new(b"", vec![queue.dead_letters()]))
    });
}

#[test]
fn dead_letters_keep_their_queue_until_its_dying_jobs_have_reached_them() {
    let letters = || {
        let (mut world, queue) = queue_in(Format::NEWEST);
        abandon_with_a_lease(&mut world, queue, HOUR / 10, true);
        world.run_for(HOUR / 5);
        assert_eq!(world.residence(queue.ready()), Residence::Gone);
        transact(&mut world, async move |tx| tx.len(Items::Queue(queue.dead_letters())).await)
    };
    assert_eq!([letters(), rules::LettersKeepDyingJobs.broken_in(letters)], [1, 0]);
}

#[test]
fn a_lease_keeps_no_queue_whose_dead_letters_no_one_can_reach() {
    let (mut world, queue) = queue_in(Format::NEWEST);
    abandon_with_a_lease(&mut world, queue, FOR_EVER, true);
    world.run_for(HOUR / 12);
    assert_eq!(world.residence(queue.ready()), Residence::Live);
    transact(&mut world, async |tx| tx.write(A.var.at(100), job(0)));
    world.run_for(HOUR / 12);
    assert_eq!(world.residence(queue.ready()), Residence::Gone);
}

#[test]
fn a_lease_runs_while_only_a_paused_worker_has_its_queue() {
    for (is_dying, meanwhile, expected) in
        [(false, Residence::Dormant, [1, 0, 0, 0]), (true, Residence::Live, [0, 0, 0, 1])]
    {
        let (mut world, queue) = queue_in(Format::NEWEST);
        let _holds = world.adopt(0, &[queue.root]);
        abandon_with_a_lease(&mut world, queue, HOUR / 6, is_dying);
        world.inflict(Fault::PauseWorker(0));
        world.run_for(HOUR / 12);
        assert_eq!(world.residence(queue.ready()), meanwhile);
        world.run_for(HOUR / 6);
        assert_eq!(world.residence(queue.ready()), Residence::Dormant);
        world.inflict(Fault::ResumeWorker(0));
        assert_eq!(counts(&mut world, queue), expected);
    }
}

#[test]
fn no_step_of_a_lease_logs_or_stores_its_job_again() {
    let ((mut world, queue), large) = (queue_in(Format::NEWEST), 20_000);
    let queue = WorkQueue { max_tries: 1, ..queue };
    let leases = [(); 4].map(|()| {
        transact(&mut world, async move |tx| {
            queue.put(tx, &Value::from(&vec![1; large][..]))?;
            Ok(queue.claim(tx, HOUR).await?.lease)
        })
    });
    world.run_for(ms(1000));
    let largest = Rc::new(Cell::new(0));
    let witness = largest.clone();
    world.hold(move |packet| {
        witness.set(witness.get().max(tessel_wire::frame::encode(&packet.message).len()));
        false
    });
    transact(&mut world, async move |tx| {
        leases[0].extend(tx, ms(10)).await?;
        leases[1].put_off(tx, ms(10).into()).await?;
        leases[2].put_back(tx, ms(10)).await?;
        leases[3].fail(tx, "jammed", HOUR).await?;
        tx.write(A.var.at(101), job(1))
    });
    world.run_for(ms(1000));
    assert_eq!(counts(&mut world, queue), [1, 0, 0, 3]);
    assert!(largest.get() < large, "a job was logged again");
    let state = world.node(ONE).unwrap().state(B.host()).unwrap().settled_state();
    let stored: usize = state.into_mutations().map(|it| tessel_wire::frame::encoded_len(&it)).sum();
    assert_eq!(stored / large, leases.len(), "a job is stored twice");
}

#[test]
fn a_rerun_extends_the_leases_of_more_jobs_than_a_transaction_can_hold() {
    let ((mut world, queue), flag) = (queue_in(Format::NEWEST), A.var.at(101));
    let leases = [(); 10].map(|()| {
        transact(&mut world, async move |tx| {
            queue.put(tx, &Value::from(&vec![1; 900_000][..]))?;
            Ok(queue.claim(tx, HOUR).await?.lease)
        })
    });
    let outcome = Rc::new(Cell::new(None));
    let result = outcome.clone();
    world.spawn(0, async move |context| {
        let body = async |tx: &Tx, _: &_| {
            tx.read(flag).await?;
            context.sleep(ms(50)).await;
            for lease in leases {
                lease.extend(tx, HOUR).await?;
            }
            Ok(())
        };
        result.set(Some(context.call_with_timer_events(body, ms(20_000)).await));
    });
    world.run_for(ms(20));
    transact(&mut world, async move |tx| tx.write(flag, job(1)));
    world.run_until("the call to end", |_| outcome.get().is_some()).unwrap();
    assert_eq!(outcome.get(), Some(Some(())));
}

#[test]
fn a_lease_that_format_0_2_stored_has_the_steps_of_a_new_one() {
    let (mut world, queue) = queue_in(Format::NEWEST);
    transact(&mut world, async move |tx| {
        [3, 2, 1].iter().try_for_each(|&it| queue.put(tx, &job(it)))
    });
    let ((first, put_off), (second, failed)) =
        (claim_as_0_2(&mut world, queue, false), claim_as_0_2(&mut world, queue, true));
    let [ready, delayed, leased, dead] = counts(&mut world, queue);
    assert_eq!(([first, second], [ready, delayed + leased, dead]), ([3, 2], [1, 2, 0]));
    transact(&mut world, async move |tx| {
        put_off.put_off(tx, HOUR.into()).await?;
        failed.fail(tx, "jammed", HOUR).await
    });
    assert_eq!(counts(&mut world, queue), [1, 1, 0, 1]);
    for (state, expected) in
        [(State::Delayed, (job(3), None)), (State::Dead, (job(2), Some("jammed".into())))]
    {
        let (mut page, _) = transact(&mut world, async move |tx| {
            queue.page(tx, state, Cursor::Start, 9, Default::default()).await
        });
        assert_eq!(page.pop().map(|it| (it.job, it.reason)), Some(expected));
    }
}

#[test]
#[should_panic(expected = "it counts as delayed")]
fn known_issue_a_job_that_release_0_2_leased_for_its_last_try_counts_as_leased() {
    let (mut world, queue) = queue_in(Format::NEWEST);
    transact(&mut world, async move |tx| queue.put(tx, &job(1)));
    claim_as_0_2(&mut world, queue, true);
    assert_eq!(counts(&mut world, queue), [0, 0, 1, 0], "it counts as delayed");
}

#[test]
fn jobs_with_no_record_are_listed_and_changed_by_their_ids() {
    let (mut world, queue) = queue_in(Format::NEWEST);
    transact(&mut world, async move |tx| {
        (0..3).try_for_each(|number| queue.put(tx, &job(number)))?;
        queue.put_later(tx, &job(3), HOUR.into())?;
        tx.put(Items::Queue(queue.dead_letters()), job(4))
    });
    let (_, lease) = claim_as_0_2(&mut world, queue, false);
    assert_eq!(counts(&mut world, queue), [2, 1, 1, 1]);
    let [ready, delayed, leased, dead] = State::LISTED.map(|state| {
        let (mut page, _) = transact(&mut world, async move |tx| {
            queue.page(tx, state, Cursor::Start, 9, Default::default()).await
        });
        page.pop().unwrap().id
    });
    let expected = [(job(3), delayed.clone()), (job(2), ready.clone())];
    let changed = transact(&mut world, async move |tx| {
        Ok([
            queue.set_priority(tx, &ready, 1).await?,
            queue.set_priority(tx, &delayed, 2).await?,
            queue.reschedule(tx, &delayed, Duration::ZERO.into()).await?,
            queue.cancel(tx, &leased).await?,
            queue.revive(tx, &dead).await?,
            lease.expires(tx).await?.is_none(),
        ])
    });
    assert_eq!((changed, counts(&mut world, queue)), ([true; 6], [4, 0, 0, 0]));
    let claims = [(); 4]
        .map(|()| transact(&mut world, async move |tx| queue.claim(tx, HOUR).await))
        .map(|it| (it.job, it.id));
    assert_eq!((&claims[..2], &claims[2].0, &claims[3].0), (&expected[..], &job(1), &job(4)));
}

#[test]
fn a_job_keeps_its_id_however_it_leaves_its_timer() {
    let (mut world, queue) = queue_in(Format::NEWEST);
    transact(&mut world, async move |tx| {
        (0..5).try_for_each(|number| queue.put(tx, &job(number)))?;
        let (schedule, target) = (Due::After(ms(500)).into(), queue.dead_letters());
        tx.schedule(&Delivery { schedule, target, item: job(5) })
    });
    let leases = [false, true, false, true, false].map(|it| claim_as_0_2(&mut world, queue, it).1);
    let ids = async move |tx: &Tx| {
        let mut ids = BTreeMap::new();
        for state in State::LISTED {
            let (page, _) = queue.page(tx, state, Cursor::Start, 9, Default::default()).await?;
            ids.extend(page.into_iter().map(|it| (it.job.bytes()[0], it.id)));
        }
        Ok(ids)
    };
    let before = transact(&mut world, ids);
    transact(&mut world, async move |tx| {
        leases[0].extend(tx, ms(1)).await?;
        leases[1].extend(tx, ms(1)).await?;
        leases[2].put_back(tx, ms(1)).await?;
        leases[3].fail(tx, "jammed", HOUR).await?;
        leases[4].put_off(tx, HOUR.into()).await
    });
    world.run_for(ms(1000));
    assert_eq!((counts(&mut world, queue), transact(&mut world, ids)), ([2, 1, 0, 3], before));
}

/// A question for each claim would carry all the claims before it.
#[test]
fn a_thousand_claims_in_one_transaction_ask_a_few_questions() {
    for (groups, limit, finishes) in [(0, 1, false), (7, 1000, false), (0, 1, true), (1, 1, true)] {
        let (mut world, queue) = queue_in(Format::NEWEST);
        let submit = async move |tx: &Tx, number: u32| {
            let group = number.checked_rem(groups).map(|it| it.to_string());
            let options = JobOptions { group, limit, ..Default::default() };
            queue.submit(tx, &job(number as u8), &options).await
        };
        transact(&mut world, async move |tx| {
            for number in 0..1000 {
                submit(tx, number).await?;
            }
            Ok(())
        });
        let questions = count_questions(&mut world);
        transact(&mut world, async move |tx| {
            for number in 0..1000 {
                let claim = queue.claim(tx, HOUR).await?;
                assert_eq!(claim.job, job(number as u8));
                if finishes {
                    claim.lease.finish(tx).await.and(submit(tx, number).await)?;
                }
            }
            Ok(())
        });
        assert!((10..30).contains(&questions.get()), "{questions:?}");
    }
}

fn count_questions(world: &mut World) -> Rc<Cell<u32>> {
    let questions = Rc::new(Cell::new(0));
    let counted = questions.clone();
    world.hold(move |it| {
        counted.update(|sum| sum + u32::from(matches!(it.request(), Some(Request::Query(..)))));
        false
    });
    questions
}

pub fn hold_decisions(world: &mut World) {
    world.hold(|it| matches!(it.request(), Some(Request::Decide(..) | Request::QueryAndFence(_))));
}

#[test]
fn a_job_whose_decision_comes_late_keeps_the_place_of_its_commit() {
    let order = |has_options: bool| {
        let (mut world, queue) = queue_in(Format::NEWEST);
        counts(&mut world, queue);
        hold_decisions(&mut world);
        for number in [1, 2] {
            begin(&mut world, 0, async move |tx| {
                if number == 1 {
                    tx.write(A.var.at(101), job(1))?;
                }
                match has_options {
                    true => queue.submit(tx, &job(number), &JobOptions::default()).await.map(drop),
                    false => queue.put(tx, &job(number)),
                }
            });
        }
        world.release();
        world.run_for(ms(100));
        [(); 2].map(|()| {
            transact(&mut world, async move |tx| queue.claim(tx, HOUR).await).job.bytes()[0]
        })
    };
    for has_options in [false, true] {
        assert_eq!(order(has_options), [1, 2]);
        assert_eq!(rules::JobsArePlacedByTimestamp.broken_in(|| order(has_options)), [2, 1]);
    }
}

/// The first job's prepare reaches the queue's host before the second job, but its other host only after. It is
/// decided during the backup.
#[test]
fn a_backup_has_undecided_jobs_with_the_ids_and_the_order_that_the_leader_gives_them() {
    let agrees = |is_overtaken: bool, has_options: bool| {
        let (mut world, queue) = queue_in(Format::NEWEST);
        let add = async move |tx: &Tx, number| match has_options {
            true => queue.submit(tx, &job(number), &JobOptions::default()).await.map(drop),
            false => queue.put(tx, &job(number)),
        };
        counts(&mut world, queue);
        let is_decision = |it: &Packet| matches!(it.request(), Some(Request::Decide(..)));
        let far = world.leader(C.host()).filter(|_| is_overtaken);
        world.hold(move |it| {
            is_decision(it)
                || (Some(it.to) == far
                    && matches!(it.request(), Some(Request::Commit(..) | Request::Prepare(..))))
        });
        world.spawn(0, async move |context| {
            let put = async |tx: &Tx, _: &_| tx.write(C.var.at(101), job(1)).and(add(tx, 1).await);
            context.call_with_timer_events(put, ms(20_000)).await;
        });
        world.run_for(ms(5));
        transact(&mut world, async move |tx| add(tx, 2).await);
        if is_overtaken {
            world.release();
            world.hold(is_decision);
            world.run_for(ms(5));
        }
        // Each of the three hosts has been told to remember, to hold and to release by then.
        let mut requests = 0..;
        let backup =
            world.back_up(|world| _ = (requests.next() == Some(10)).then(|| world.release()));
        world.run_for(ms(100));
        let order = |state: &tessel_state::State| {
            let bag = state.variable(queue.ready()).unwrap().items().unwrap();
            Vec::from_iter(bag.candidates(&[]).map(|it| it.index))
        };
        let live = order(world.node(ONE).unwrap().state(B.host()).unwrap().state());
        live.len() == 2 && live == order(&backup.unwrap().hosts[&B.host()])
    };
    for has_options in [false, true] {
        assert!(agrees(false, has_options) && agrees(true, has_options));
        assert!(!rules::ImagesFollowPlacings.broken_in(|| agrees(true, has_options)));
    }
}

/// Each bit of `shape` makes one of four jobs wait for its decision, or gives it options. Three commit before
/// the cut, and the fourth may overtake them afterwards.
#[test]
fn a_snapshot_lists_undecided_jobs_as_the_leader_does() {
    let agrees = |shape: u8| {
        let (mut world, queue) = queue_in(Format::NEWEST);
        let ready = async move |tx: &Tx| {
            Ok(queue.page(tx, State::Ready, Cursor::Start, 9, Default::default()).await?.0)
        };
        let add = |world: &mut World, number: u8| {
            begin(world, 0, async move |tx| {
                if shape >> number & 1 == 1 {
                    tx.write(A.var.at(101 + u64::from(number)), job(1))?;
                }
                match shape >> (4 + number) & 1 {
                    1 => queue.submit(tx, &job(number), &JobOptions::default()).await.map(drop),
                    _ => queue.put(tx, &job(number)),
                }
            })
        };
        hold_decisions(&mut world);
        (0..3).for_each(|number| add(&mut world, number));
        let listed = Rc::new(RefCell::new(None));
        let result = listed.clone();
        world.spawn(0, async move |context| {
            let snapshot = context.worker.snapshot(HOUR).await.unwrap();
            result.replace(ready(snapshot.tx()).await.ok());
        });
        world.run_for(ms(30));
        add(&mut world, 3);
        world.release();
        world.run_until("the snapshot", |_| listed.borrow().is_some()).unwrap();
        let mut live = transact(&mut world, ready);
        live.retain(|it| it.job != job(3));
        listed.take() == Some(live)
    };
    assert_eq!((0..=u8::MAX).find(|&shape| !agrees(shape)), None);
    assert!(!rules::ImagesFollowPlacings.broken_in(|| agrees(1)));
}

#[test]
fn a_dead_letter_whose_decision_comes_late_keeps_the_place_of_its_commit() {
    let (mut world, queue) = queue_in(Format::NEWEST);
    let queue = WorkQueue { max_tries: 1, ..queue };
    let [first, second] = [1, 2].map(|number| {
        transact(&mut world, async move |tx| queue.put(tx, &job(number)));
        transact(&mut world, async move |tx| queue.claim(tx, HOUR).await).lease
    });
    hold_decisions(&mut world);
    begin(&mut world, 0, async move |tx| {
        first.fail(tx, "", HOUR).await.and(tx.write(A.var.at(101), job(1)))
    });
    world.spawn(0, async move |context| {
        let fail = async |tx: &Tx, _: &_| second.fail(tx, "", HOUR).await;
        context.call_with_timer_events(fail, ms(20_000)).await;
    });
    world.run_for(ms(100));
    world.release();
    world.run_for(ms(100));
    let letters = Items::Queue(queue.dead_letters());
    let popped = [(); 2].map(|()| transact(&mut world, async move |tx| tx.pop(letters).await));
    assert_eq!(popped, [job(1), job(2)]);
}

async fn submit_to_group(queue: WorkQueue, tx: &Tx, number: u8, priority: i32) -> Result<(), Stop> {
    queue.submit(tx, &job(number), &JobOptions { priority, ..in_group() }).await.map(drop)
}

pub fn in_group() -> JobOptions {
    JobOptions { group: Some("aisle".into()), ..Default::default() }
}

#[test]
fn a_job_that_is_given_the_priority_that_it_has_is_not_written() {
    let (mut world, queue) = queue_in(Format::NEWEST);
    transact(&mut world, async move |tx| {
        queue.put(tx, &job(1)).and(queue.put_later(tx, &job(2), HOUR.into()))
    });
    transact(&mut world, async move |tx| submit_to_group(queue, tx, 3, 5).await);
    let commits = world.history().commits.len();
    let changed = transact(&mut world, async move |tx| {
        let mut changed = 0;
        for state in [State::Ready, State::Delayed] {
            for job in queue.page(tx, state, Cursor::Start, 10, Default::default()).await?.0 {
                changed += usize::from(queue.set_priority(tx, &job.id, job.priority).await?);
            }
        }
        Ok(changed)
    });
    assert_eq!((changed, world.history().commits.len()), (3, commits));
}

#[test]
fn a_delay_that_is_given_a_priority_still_ignores_the_wall_clock() {
    let (mut world, queue) = queue_in(Format::NEWEST);
    let [_, timer] = [1, 2].map(|number| {
        transact(&mut world, async move |tx| queue.put_later(tx, &job(number), ms(10_000).into()))
    });
    world.run_for(ms(5_000));
    let id = Listed::Timer(timer).id();
    assert!(transact(&mut world, async move |tx| queue.set_priority(tx, &id, 5).await));
    world.nodes().into_iter().for_each(|it| world.inflict(Fault::SetWallClock(it, 3_600_000)));
    world.run_for(ms(4_000));
    assert_eq!(counts(&mut world, queue), [0, 2, 0, 0], "the delay went by the wall clock");
    world.run_for(ms(2_000));
    assert_eq!(counts(&mut world, queue), [2, 0, 0, 0], "the delay began again");
    assert_eq!(transact(&mut world, async move |tx| queue.claim(tx, HOUR).await).job, job(2));
}

/// What a claim gets, if it starts while decisions are held and they then arrive.
fn claimed_across_release(mut world: World, queue: WorkQueue) -> Option<u8> {
    let claimed = Rc::new(Cell::new(None));
    let result = claimed.clone();
    world.spawn(0, async move |context| {
        let claim = async |tx: &Tx, _: &_| queue.claim(tx, HOUR).await;
        let claim = context.call_with_timer_events(claim, ms(20_000)).await;
        result.set(claim.map(|it| it.job.bytes()[0]));
    });
    world.run_for(ms(100));
    world.release();
    world.run_for(ms(1_000));
    claimed.get()
}

#[test]
fn a_job_does_not_overtake_an_undecided_one_of_its_group() {
    let first = || {
        let (mut world, queue) = queue_in(Format::NEWEST);
        let delayed = JobOptions { id: Some("first".into()), due: Some(HOUR.into()), ..in_group() };
        transact(&mut world, async move |tx| queue.submit(tx, &job(1), &delayed).await);
        hold_decisions(&mut world);
        begin(&mut world, 0, async move |tx| {
            tx.write(A.var.at(101), job(1))?;
            queue.reschedule(tx, "first", Duration::ZERO.into()).await
        });
        transact(&mut world, async move |tx| submit_to_group(queue, tx, 2, 0).await);
        claimed_across_release(world, queue)
    };
    assert_eq!([first(), rules::GroupsAwaitEarlierJobs.broken_in(first)], [Some(1), Some(2)]);
}

#[test]
fn an_undecided_claim_keeps_its_place_in_its_group() {
    let second = || {
        let (mut world, queue) = queue_in(Format::NEWEST);
        transact(&mut world, async move |tx| submit_to_group(queue, tx, 1, 0).await);
        hold_decisions(&mut world);
        transact(&mut world, async move |tx| {
            tx.write(A.var.at(101), job(1))?;
            queue.claim(tx, HOUR).await
        });
        transact(&mut world, async move |tx| submit_to_group(queue, tx, 2, 1).await);
        claimed_across_release(world, queue)
    };
    assert_eq!([second(), rules::GroupsUseEscrow.broken_in(second)], [None, Some(2)]);
}

/// The rerun prefetches the counts, but not the head of the dead letters, since it had asked for an item there.
#[test]
fn a_reruns_counts_agree_with_a_head_that_changed_after_its_prefetch() {
    let ((mut world, queue), flag) = (queue_in(Format::NEWEST), B.var.at(101));
    let letters = Items::Queue(queue.dead_letters());
    let (pauses, seen) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(None)));
    let (paused, witness) = (pauses.clone(), seen.clone());
    world.spawn(0, async move |context| {
        let body = async |tx: &Tx, _: &_| {
            if tx.read(flag).await? != job(1) {
                tx.or_else(tx.pop(letters), async { Ok(job(0)) }).await?;
                queue.counts(tx).await?;
            }
            paused.set(paused.get() + 1);
            context.sleep(ms(50)).await;
            if paused.get() > 1 {
                witness.set(Some((tx.len(letters).await?, queue.counts(tx).await?.dead)));
            }
            tx.write(flag, job(2))
        };
        context.call_with_timer_events(body, ms(20_000)).await;
    });
    world.run_until("the first attempt", |_| pauses.get() == 1).unwrap();
    transact(&mut world, async move |tx| tx.write(flag, job(1)));
    world.run_until("the rerun", |_| pauses.get() == 2).unwrap();
    transact(&mut world, async move |tx| tx.put(letters, job(3)));
    world.run_until("the counts", |_| seen.get().is_some()).unwrap();
    assert_eq!(seen.get(), Some((1, 1)));
}

#[test]
fn the_model_notices_a_group_that_is_out_of_order_or_over_its_limit() {
    let submit = |job| {
        let (name, priority, delay) = Default::default();
        JobEvent::Submitted { job, name, group: Some(0), priority, delay, is_new: true }
    };
    let claim = |&job: &u64| JobEvent::Claimed { job, tries: 1, lease: job, length: FOR_EVER };
    let [first, second] = [FIRST_JOB, FIRST_JOB + 2];
    let judge = |claimed: &[u64]| {
        let events = [first, second].map(submit).into_iter().chain(claimed.iter().map(claim));
        replay((1..).map(Timestamp).zip(events)).map_err(|it| it.to_string())
    };
    judge(&[first]).unwrap();
    assert!(judge(&[second]).unwrap_err().contains("an earlier job of its group was ready"));
    assert!(judge(&[first, second]).unwrap_err().contains("its group was at its limit"));
}

/// Starts commits across hosts that keep looking up the job "x" for three seconds. Returns a cell for how long it
/// takes them to find it ready.
pub fn keep_looking_up(world: &mut World, queue: WorkQueue) -> Rc<Cell<Option<Duration>>> {
    let (began, freed) = (world.now(), Rc::new(Cell::new(None)));
    for reader in 0..16 {
        let freed = freed.clone();
        world.spawn(0, async move |context| {
            while context.now() < began + ms(3000) {
                let look = async |tx: &Tx, _: &_| {
                    let found = queue.job(tx, "x").await?.unwrap();
                    let stamp = format!("{:?}", context.now());
                    tx.write(C.var.at(200 + reader), Value::from(stamp.as_bytes()))?;
                    Ok(found.state)
                };
                if context.call_with_timer_events(look, ms(20_000)).await == Some(State::Ready) {
                    freed.set(freed.get().or(Some(context.now() - began)));
                }
            }
        });
        world.run_for(Duration::from_micros(170));
    }
    freed
}

#[test]
fn a_lease_runs_out_while_commits_across_hosts_keep_looking_its_job_up() {
    let (mut world, queue) = queue_in(Format::NEWEST);
    let lease = transact(&mut world, async move |tx| {
        let options = JobOptions { id: Some("x".into()), ..JobOptions::default() };
        queue.submit(tx, &job(1), &options).await?;
        Ok(queue.claim(tx, ms(500)).await?.lease)
    });
    let freed = keep_looking_up(&mut world, queue);
    world.run_for(ms(4000));
    assert!(freed.get().is_some_and(|it| it < ms(700)), "{lease:?} lasted {:?}", freed.get());
}
