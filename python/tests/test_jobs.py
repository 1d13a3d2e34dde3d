"""Timers, work queues and spread collections, with the blocking API and with Python's types.

clients/conformance tests what they mean, under asyncio.
"""

from dataclasses import dataclass
from datetime import datetime, timedelta, timezone

import pytest

import tessel


@dataclass(frozen=True)
class Job:
    stock: tessel.TCounter
    count: int


def test_a_job_is_claimed_as_its_type_and_finished_once(t):
    jobs, job = t.work_queue(3, of=Job), Job(t.counter(5), 2)
    t.atomically(jobs.put_later, job, timedelta(milliseconds=10))
    claim = t.atomically(jobs.claim, timedelta(hours=1))
    assert (claim.job, claim.tries, claim.error) == (job, 1, None)
    assert t.atomically(claim.lease.expires) > datetime.now(timezone.utc) + timedelta(minutes=50)

    def finish(tx):
        tx.take(claim.job.stock, claim.job.count)
        claim.lease.finish(tx)

    t.atomically(finish)
    with pytest.raises(tessel.LeaseLost):
        t.atomically(finish)
    assert t.atomically(job.stock.get) == 3


@pytest.mark.parametrize("bad", ["text", {"count": 1}])
def test_a_job_of_another_type_is_claimed_and_blocks_no_other(t, bad):
    jobs, job = t.work_queue(1, of=Job), Job(t.counter(), 1)
    t.atomically(jobs.of().put, bad)
    t.atomically(jobs.put, job)
    claim = t.atomically(jobs.claim, 0)
    with pytest.raises(tessel.WrongType):
        _ = claim.job
    assert t.atomically(jobs.claim, 3600).job == job
    assert t.atomically(jobs.dead_letters.pop) == bad


def test_a_timer_takes_seconds_or_a_datetime(t):
    timer, bag = t.timer(), t.bounded_bag(1, of=tuple)
    for microsecond in range(10):
        time = datetime(2100, 1, 2, 3, 4, 5, microsecond, timezone(timedelta(hours=2)))
        t.atomically(timer.arm, bag, (1, 2), time)
        assert t.atomically(timer.due) == time
    assert t.atomically(timer.reschedule, float("inf"))
    assert t.atomically(timer.due).year == 9999
    assert t.atomically(timer.reschedule, 0)
    assert (t.atomically(bag.take), t.atomically(timer.due)) == ((1, 2), None)


def test_mistakes_with_timers_are_errors(t):
    timer, bag = t.timer(), t.bag()
    for target in (t.counter(), "not a handle"):
        with pytest.raises(tessel.WrongType):
            t.atomically(timer.arm, target, 1, 0)
    with pytest.raises(tessel.Misuse):
        t.atomically(bag.put_later, 1, "tomorrow")
    with pytest.raises(tessel.Misuse):
        bag.put_later(t, 1, 0)


def test_spread_collections_keep_their_types(t):
    job = Job(t.counter(), 1)
    array, table = t.spread_array(t.hosts(), 9, job), t.spread_map(t.hosts(), of=(str, Job))
    t.atomically(lambda tx: table.insert(tx, "a", tx.read(array.at(tx, 8))))
    assert (len(array), t.atomically(table.items)) == (9, [("a", job)])
