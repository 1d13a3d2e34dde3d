"""Timers, work queues and spread collections, with the blocking API and with Python's types.

clients/conformance tests what they mean, under asyncio.
"""

from dataclasses import dataclass
from datetime import datetime, timedelta, timezone

import pytest
from conftest import cluster_of, eventually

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
    with pytest.raises(tessel.Undecodable):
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


def jobs_in(tx, queue, state):
    page, cursor = queue.page(tx, state, limit=1)
    while cursor:
        more, cursor = queue.page(tx, state, cursor, limit=1)
        page += more
    assert getattr(queue.counts(tx), state) == len(page)
    return sorted(it.job for it in page)


def test_a_page_has_the_jobs_that_its_own_transaction_has_changed(t):
    queue = t.work_queue(3)
    t.atomically(queue.put, "old")

    def change_and_list(tx):
        queue.submit(tx, "new")
        queue.claim(tx, 3600)
        return jobs_in(tx, queue, "ready"), jobs_in(tx, queue, "leased")

    assert t.atomically(change_and_list) == (["new"], ["old"])


def test_counts_and_pages_allow_for_their_own_transactions_timers(t):
    queue, other = t.work_queue(3), t.work_queue(3)
    timers = {job: t.atomically(queue.put_later, job, 3600) for job in "abcde"}
    ids = {it.job: it.id for it in t.atomically(queue.page, "delayed")[0]}

    def change_and_list(tx):
        timers["a"].cancel(tx)
        timers["b"].reschedule(tx, 7200)
        queue.cancel(tx, ids["c"])
        queue.set_priority(tx, ids["d"], 1)
        queue.put_later(tx, "f", 3600)
        other.put_later(tx, "g", 3600)
        return jobs_in(tx, queue, "delayed")

    assert t.atomically(change_and_list) == t.atomically(jobs_in, queue, "delayed") == list("bdef")


def test_a_job_from_put_later_keeps_its_id_once_it_is_due(t):
    queue = t.work_queue(3)
    timer = t.atomically(queue.put_later, "job", 3600)
    with t.snapshot() as s:
        [listed], _ = queue.page(s, "delayed")
    t.atomically(timer.reschedule, 0)
    t.atomically(lambda tx: tx.check(queue.len(tx)))
    assert t.atomically(queue.cancel, listed.id)


def test_an_array_that_is_spread_anew_keeps_only_what_its_elements_refer_to(tmp_path):
    with cluster_of(3, tmp_path, TESSEL_RECLAIM_EVERY="0.5") as cluster:
        with tessel.connect(cluster.address) as t:
            array = t.spread_array(t.hosts()[:1], 1)
            t.atomically(lambda tx: array.at(tx, 0).write(tx, tx.var(0)))
            t.register("array", array)
        cluster.ask("spread", "array", "--hosts", "1,2")
        with tessel.connect(cluster.address) as t:
            array = t.lookup("array")
            held = t.atomically(lambda tx: array.at(tx, 0).read(tx).id)
            t.atomically(lambda tx: array.at(tx, 0).write(tx, None))
        eventually(lambda: cluster.is_collected(held))


def test_the_longest_lease_outlasts_a_short_one(t):
    jobs = t.work_queue(1)
    for job, seconds in ("long", 2**63 - 1), ("short", 0.001):
        t.atomically(jobs.put, job)
        t.atomically(jobs.claim, seconds)
    assert t.atomically(jobs.dead_letters.pop) == "short"


def test_a_leased_job_is_kept_for_dead_letters_that_have_a_name(lone):
    with tessel.connect(lone.address) as t:
        queue = t.work_queue(1)
        t.register("failed", queue.dead_letters)
        t.atomically(queue.put, parcel := t.var(0))
        t.atomically(queue.claim, 3600)
        id = parcel.id
        del queue, parcel
        for _ in range(10):
            lone.outlast_garbage()
            assert not lone.is_collected(id)


def test_groups_take_turns_though_each_job_ends_as_it_is_claimed(t):
    def work(tx):
        claim = jobs.claim(tx, 99)
        claim.lease.finish(tx)
        return claim.job

    jobs = t.work_queue(3)
    t.atomically(lambda tx: [jobs.submit(tx, it, group=it) for it in "aaaabb"])
    assert "".join(t.atomically(work) for _ in range(6)) == "ababaa"
