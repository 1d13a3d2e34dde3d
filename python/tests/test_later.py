"""Operations that a host runs at the commit. The conformance suite has most of their cases."""

import asyncio
import pickle
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import anyio
import pytest
from conftest import PATIENCE, eventually

import tessel
import tessel.aio


@dataclass
class Job:
    stock: tessel.TCounter


def take(tx, queue):
    return tx.take_later(queue)


def test_the_error_for_an_item_of_the_wrong_type_has_that_item(t):
    jobs = t.queue(of=Job)
    t.atomically(jobs.of().push, ["tea", t.var(7)])
    with pytest.raises(tessel.Undecodable, match="has committed") as raised:
        t.atomically(take, jobs).get()
    assert not isinstance(raised.value, tessel.Error)
    for error in raised.value, pickle.loads(pickle.dumps(raised.value)):
        name, count = error.item.get()
        assert (name, t.atomically(count.read)) == ("tea", 7)


def test_a_result_has_its_sources_type_and_can_be_stored(t):
    rush, routine, hand, job = t.queue(), t.bag(of=Job), t.var(None), Job(t.counter(3))
    t.atomically(routine.put, job)
    seen = []

    def claim(tx):
        hand.write_result(tx, result := tx.take_later(rush, routine))
        tx.after_commit(lambda: seen.append(result.get()))
        return result

    assert t.atomically(claim).get() == t.atomically(hand.of(Job).read) == job
    assert seen == [job]
    with pytest.raises(tessel.Misuse, match="the same type"):
        t.atomically(lambda tx: tx.take_later(rush.of(int), routine))


def test_a_body_cannot_branch_on_a_result(t):
    show = t.var({"sold": 0})
    with pytest.raises(tessel.Misuse, match="not a value"):
        t.atomically(lambda tx: tx.check(show.add_later(tx, field="sold")))
    assert t.atomically(show.add_later, field="sold", max=1).get() == 1


def test_a_body_that_is_only_a_claim_is_sent_with_no_read(lone):
    with tessel.connect(lone.address) as t:
        jobs = t.work_queue(2)
        t.atomically(lambda tx: [jobs.put(tx, it) for it in ("text", 7)])
        assert isinstance(t.atomically(jobs.of(Job).claim, seconds=60).error, tessel.Undecodable)
        with lone.paused(), pytest.raises(tessel.InDoubt) as doubt:
            t.atomically(jobs.claim, 60, timeout=0.2)
        eventually(lambda: t.atomically(jobs.len) == 0)
        [claim] = t.resolve_with_results(doubt.value.id)
        assert claim.of(int).get().job == 7


def test_a_body_that_is_only_a_pop_leaves_an_item_that_it_cannot_decode(t):
    queue = t.queue()
    t.atomically(queue.push, "text")
    with pytest.raises(tessel.WrongType):
        t.atomically(queue.of(Job).pop)
    assert t.atomically(queue.len) == 1


def test_ctrl_c_withdraws_a_take(t):
    queue = t.queue()
    with ThreadPoolExecutor() as pool, pytest.raises(KeyboardInterrupt) as stop:

        def interrupted(tx):
            if tx.attempt == 1:
                pool.submit(lambda: time.sleep(0.05) or signal.raise_signal(signal.SIGINT))
            return take(tx, queue)

        t.atomically(interrupted)
    assert stop.type is KeyboardInterrupt
    t.atomically(queue.push, 1)
    assert t.atomically(queue.len) == 1


def test_the_timeouts_of_asyncio_and_anyio_withdraw_a_take(cluster):
    async def main():
        async with await tessel.aio.connect() as t:
            queue = await t.queue()
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(t.atomically(take, queue), 0.1)
            with pytest.raises(TimeoutError), anyio.fail_after(0.1):
                await t.atomically(take, queue)
            await t.atomically(queue.push, 1)
            assert await t.atomically(queue.len) == 1

    asyncio.run(main())


def test_an_interruption_just_after_the_commit_loses_no_item(t, cluster):
    queue = t.queue()
    t.atomically(queue.push, "job")

    def interrupted(tx):
        tx.after_commit(signal.raise_signal, signal.SIGINT)
        return take(tx, queue)

    with pytest.raises(tessel.InDoubt) as doubt:
        t.atomically(interrupted)
    assert t.resolve(doubt.value.id)
    assert [it.get() for it in t.resolve_with_results(doubt.value.id)] == ["job"]
    ask = "import sys, tessel as t; print(t.connect(sys.argv[1]).resolve_with_results(sys.argv[2])"
    other = [sys.executable, "-c", ask + "[0].get())", cluster.address, doubt.value.id]
    assert subprocess.check_output(other, text=True, timeout=PATIENCE) == "job\n"
    assert b"job".hex() not in str(doubt.value)
