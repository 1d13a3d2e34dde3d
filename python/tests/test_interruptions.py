"""An interruption is never lost, and never hides a commit."""

import asyncio
import os
import random
import time
from contextlib import suppress

import pytest
from conftest import PATIENCE
from test_aio import asynchronous
from test_attempts import LIMITS, hanging_after_commit
from test_cancelling import HAS_GROUPS, WAYS, await_, gathered, started, turns
from test_interpreter import output_of

import tessel

SEED = int(os.environ.get("TESSEL_SEED", 1))


async def cancelled_twice(work, seconds):
    task = asyncio.ensure_future(work)
    try:
        await asyncio.wait([task], timeout=seconds)
    finally:
        task.cancel()
        asyncio.get_running_loop().call_soon(task.cancel)
        await gathered_alone(task)


async def gathered_alone(work):
    await asyncio.gather(work)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@asynchronous
async def test_calls_that_are_cut_short_at_random_report_what_they_did(t, cluster):
    rng, count = random.Random(SEED), 600
    items, told = await t.bag(), []
    await t.atomically(lambda tx: [items.put(tx, it) for it in range(count)])
    began = time.monotonic()
    await t.var(0)
    commit = time.monotonic() - began

    async def body(tx, pauses):
        for seconds in pauses:
            tx.after_commit(asyncio.sleep, seconds)
        return await tx.take_later(items)

    async def take(pauses):
        told.append((await t.atomically(body, pauses)).get())

    for _ in range(count):
        work = take([commit] * rng.choice([0, 0, 2]))
        for way in rng.choices(WAYS, k=rng.randrange(3)):
            work = way(work)
        for limit in rng.choices([*LIMITS, cancelled_twice], k=rng.randint(1, 2)):
            work = limit(work, rng.uniform(0, 2 * commit))
        try:
            await asyncio.gather(work)
        except tessel.InDoubt as doubt:
            told += [it.get() for it in await t.resolve_with_results(doubt.id) or []]
        except (asyncio.TimeoutError, asyncio.CancelledError):
            pass
    async with t.snapshot() as s:
        left = [it async for it in s.scan(items)]
    assert told and sorted(told + left) == list(range(count))


@pytest.mark.parametrize("limit", LIMITS)
@asynchronous
async def test_a_gathered_take_whose_host_is_silent_is_in_doubt(t, limit, lone):
    items, may_end, has_taken = await t.bag(), asyncio.Event(), asyncio.Event()
    await t.atomically(items.put, 7)

    async def body(tx):
        await tx.take_later(items)
        has_taken.set()
        await may_end.wait()

    task = await started(gathered(t.atomically(body)))
    await has_taken.wait()
    with lone.paused(), pytest.raises(tessel.InDoubt) as raised:
        may_end.set()
        await turns()
        await limit(task, 0.01)
    taken = await t.resolve_with_results(raised.value.id) or []
    assert len(taken) + await t.atomically(items.len) == 1


@pytest.mark.parametrize("limit", LIMITS)
@asynchronous
async def test_a_gathered_call_that_has_more_actions_to_run_is_in_doubt(t, limit, cluster):
    committed, may_end = asyncio.Event(), asyncio.Event()

    def body(tx):
        for action in committed.set, may_end.wait, may_end.wait:
            tx.after_commit(action)

    call = await started(t.atomically(body))
    await committed.wait()
    with pytest.raises(tessel.InDoubt) as raised:
        await limit(await started(gathered(call)), 0.001)
    may_end.set()
    with pytest.raises(tessel.InDoubt) as own:
        await gathered_alone(call)
    assert own.value.id == raised.value.id and await t.resolve(own.value.id)


@asynchronous
async def test_any_program_resolves_a_call_that_was_cut_short_after_its_commit(t, cluster):
    with pytest.raises(tessel.InDoubt) as raised:
        await asyncio.wait_for(await hanging_after_commit(t), 0.001)
    assert cluster.ask("resolve", raised.value.id)["outcome"] == "committed"


async def in_a_group(work):
    async with asyncio.TaskGroup() as group:
        group.create_task(work)


@pytest.mark.parametrize("way", [gathered_alone, *[in_a_group, await_] * HAS_GROUPS])
@pytest.mark.parametrize("has_branches", [False, True][: 1 + HAS_GROUPS])
@asynchronous
async def test_a_cancellation_that_a_retry_replaces_ends_the_call(t, way, has_branches, cluster):
    stock, is_waiting = await t.counter(), asyncio.Event()

    async def retry_when_cancelled(tx):
        await stock.get(tx)
        is_waiting.set()
        with suppress(asyncio.CancelledError):
            await asyncio.Future()
        tx.retry()

    def body(tx):
        return tx.or_else(lambda tx: way(retry_when_cancelled(tx)), *[stock.add] * has_branches)

    call = await started(t.atomically(body, timeout=PATIENCE))
    await is_waiting.wait()
    call.cancel()
    await asyncio.wait([call])
    assert call.cancelled() and await t.atomically(stock.get) == 0


@pytest.mark.parametrize("way", [gathered_alone, *[in_a_group] * HAS_GROUPS])
@asynchronous
async def test_a_task_that_retries_is_not_taken_for_a_cancellation(t, way, cluster):
    empty = await t.counter()
    choice = t.atomically(lambda tx: tx.or_else(lambda tx: way(empty.take(tx)), lambda _: "none"))
    assert await choice == "none"


@asynchronous
async def test_a_body_that_cancels_its_own_gather_may_catch_a_tasks_error(t, cluster):
    async def fail_when_cancelled():
        with suppress(asyncio.CancelledError):
            await asyncio.Future()
        raise OSError

    async def body(tx):
        both = asyncio.gather(await started(fail_when_cancelled()))
        both.cancel()
        with suppress(OSError):
            await both
        return "committed"

    call = await started(t.atomically(body))
    await asyncio.wait([call])
    assert not call.cancelled() and call.result() == "committed"


GEVENT_TIMEOUT = """
from gevent import monkey
monkey.patch_all()
import gevent, sys, tessel
t = tessel.connect(sys.argv[1])
stock = t.counter()
def body(tx):
    if tx.attempt == 1:
        stock.deduct(tx)
        limit.start()
        gevent.sleep(1000)
limit = gevent.Timeout(0.01, TimeoutError)
try:
    t.atomically(body)
except TimeoutError:
    print("timed out")
"""


def test_a_timeout_of_gevent_is_not_discarded_with_an_attempt(cluster):
    assert output_of(GEVENT_TIMEOUT, cluster.address) == "timed out\n"
