"""Mistakes in a body that would otherwise give a wrong answer and no error."""

import asyncio
import contextlib
import gc
import time

import pytest
from conftest import PATIENCE
from test_aio import asynchronous

import tessel

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.fixture(autouse=True)
def collect_garbage():
    """A forgotten coroutine warns when it is freed, and that must not happen in a later test."""
    yield
    gc.collect()


async def take_later(tx, source):
    await asyncio.sleep(0.01)
    await source.take(tx, 10)


async def cancel_a_take(tx, source, kept):
    asyncio.create_task(source.take(tx, 10)).cancel()
    await asyncio.sleep(0)


async def leave_a_task_in_a_branch(tx, source, kept):
    await tx.or_else(lambda tx: kept.append(asyncio.create_task(take_later(tx, source))), print)
    await asyncio.wait(kept)


async def forget_beside_an_abandoned_branch(tx, source, kept):
    async def forget():
        source.take(tx, 10)

    await asyncio.gather(tx.or_else(lambda tx: source.take(tx, 10), lambda tx: None), forget())


async def decorated(*args):
    await take_later(*args)


class Picker:
    def __init__(self, tx):
        self.tx = tx

    async def take(self, source):
        await take_later(self.tx, source)


MISTAKES = {
    "decorated helper": lambda tx, source, kept: decorated(tx, source) and None,
    "method": lambda tx, source, kept: Picker(tx).take(source) and None,
    "kept method": lambda tx, source, kept: kept.append(Picker(tx).take(source)),
    "method's task": lambda tx, source, kept: kept.append(
        asyncio.create_task(Picker(tx).take(source))
    ),
    "dropped": lambda tx, source, kept: source.take(tx, 10) and None,
    "kept": lambda tx, source, kept: kept.append(source.take(tx, 10)),
    "read_many": lambda tx, source, kept: kept.append(tx.read_many([source])),
    "or_else": lambda tx, source, kept: kept.append(tx.or_else(source.take, source.take)),
    "catch": lambda tx, source, kept: kept.append(tx.catch(source.take, print)),
    "map": lambda tx, source, kept: kept.append(tx.map().insert(tx, 1, 2)),
    "task": lambda tx, source, kept: kept.append(asyncio.create_task(source.take(tx, 10))),
    "helper": lambda tx, source, kept: take_later(tx, source) and None,
    "helper's task": lambda tx, source, kept: kept.append(
        asyncio.create_task(take_later(tx, source))
    ),
    "cancelled": cancel_a_take,
    "branch's task": leave_a_task_in_a_branch,
    "beside a branch": forget_beside_an_abandoned_branch,
}


@pytest.mark.parametrize("mistake", MISTAKES)
@asynchronous
async def test_a_forgotten_await_applies_nothing(t, mistake, cluster):
    source, target, kept = await t.counter(1), await t.counter(0), []

    async def move(tx):
        target.add(tx, 10)
        if rest := MISTAKES[mistake](tx, source, kept):
            await rest

    with pytest.raises(tessel.Misuse, match="await each"):
        await t.atomically(move)
    await asyncio.gather(*kept, return_exceptions=True)
    assert await t.atomically(lambda tx: tx.read_many([source, target])) == [1, 0]


@asynchronous
async def test_an_operation_may_be_dropped_along_with_the_writes_around_it(t, cluster):
    stock, empty, done = await t.counter(50), await t.bag(), await t.counter(0)

    async def retries(tx):
        later = [stock.take(tx, 1), take_later(tx, stock)]
        await asyncio.gather(empty.take(tx), take_later(tx, stock))
        await asyncio.gather(*later)

    async def fails(tx):
        await asyncio.gather(stock.take(tx, -1), stock.take(tx, 1), take_later(tx, stock))

    async def body(tx):
        await tx.or_else(retries, done.add)
        await tx.catch(fails, lambda tx, error: done.add(tx))
        await asyncio.create_task(take_later(tx, stock))

    await t.atomically(body)
    with pytest.raises(tessel.Misuse, match="negative"):
        await t.atomically(fails)
    assert await t.atomically(lambda tx: tx.read_many([stock, done])) == [40, 2]


def test_a_handle_from_an_abandoned_branch_or_attempt_cannot_be_stored(t):
    def make(tx):
        raise KeyError(tx.var(1))

    box = t.var(None)
    with pytest.raises(tessel.Misuse, match="abandoned"):
        t.atomically(lambda tx: tx.catch(make, lambda tx, error: box.write(tx, error.args[0])))
    with pytest.raises(KeyError) as raised:
        t.atomically(make)
    with pytest.raises(tessel.Misuse, match="abandoned"):
        t.atomically(box.write, raised.value.args)
    assert t.atomically(box.read) is None


def patiently():
    """Goes on until the test has plainly hung."""
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        yield
    pytest.fail("the body was never stopped")


def test_a_timeout_ends_a_body_that_loops_on_reads(t):
    flag = t.var(0)

    def spin(tx):
        for _ in patiently():
            tx.catch(flag.read, lambda tx, error: None)

    with pytest.raises(tessel.Timeout):
        t.atomically(spin, timeout=0.1)


@asynchronous
async def test_a_timeout_or_a_cancellation_ends_an_async_body_that_loops_on_reads(t, cluster):
    flag = await t.var(0)

    async def spin(tx):
        for _ in patiently():
            await flag.read(tx)

    with pytest.raises(tessel.Timeout):
        await t.atomically(spin, timeout=0.1)
    spinner = asyncio.create_task(t.atomically(spin))
    asyncio.get_running_loop().call_later(0.1, spinner.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await spinner
