"""An attempt applies all that its body did or fails, and a call that committed never denies it."""

import asyncio
import contextlib
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE
from test_aio import asynchronous
from test_mistakes import take_later

import tessel
from tessel import _blocking

USES = {
    "write": lambda tx, counter: counter.add(tx),
    "take": lambda tx, counter: counter.take(tx),
    "or_else": lambda tx, counter: tx.or_else(lambda tx: None, print),
    "catch": lambda tx, counter: tx.catch(lambda tx: None, print),
}


@pytest.mark.parametrize("use", USES)
def test_a_tx_that_another_thread_uses_applies_nothing(t, use):
    source, target = t.counter(5), t.counter(0)

    def move(tx):
        with ThreadPoolExecutor() as pool:
            pool.submit(USES[use], tx, source)
        target.add(tx)

    with pytest.raises(tessel.Misuse, match="thread"):
        t.atomically(move)
    assert t.atomically(lambda tx: tx.read_many([source, target])) == [5, 0]


@asynchronous
async def test_a_refused_write_that_gather_swallows_applies_nothing(t, cluster):
    source, target = await t.counter(5), await t.counter(0)

    async def add(tx):
        target.add(tx)

    async def move(tx):
        await asyncio.gather(tx.or_else(source.take, print), add(tx), return_exceptions=True)

    with pytest.raises(tessel.Misuse, match="middle"):
        await t.atomically(move)
    assert await t.atomically(lambda tx: tx.read_many([source, target])) == [5, 0]


@pytest.mark.parametrize("timeout", [None, 0.3])
@asynchronous
async def test_a_branch_that_awaits_a_read_from_outside_it_does_not_hang(t, timeout, cluster):
    price = await t.var(5)

    async def buy(tx):
        terms = asyncio.gather(price.read(tx))
        await tx.or_else(lambda tx: terms, print)

    with pytest.raises(tessel.Timeout if timeout else tessel.Misuse):
        await asyncio.wait_for(t.atomically(buy, timeout=timeout), PATIENCE)


FORGOTTEN = []


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
@asynchronous
async def test_known_issue_a_forgotten_coroutine_in_a_global_applies_nothing(t, cluster):
    source, target = await t.counter(10), await t.counter(0)

    def move(tx):
        FORGOTTEN.append(take_later(tx, source))
        target.add(tx, 10)

    with pytest.raises(tessel.Misuse):
        try:
            await t.atomically(move)
        finally:
            FORGOTTEN.pop().close()


@pytest.mark.parametrize("stop", [KeyboardInterrupt, SystemExit, TimeoutError])
def test_a_signal_that_comes_with_the_reply_to_a_commit_leaves_a_doubt(t, stop, monkeypatch):
    paid, block = t.counter(0), _blocking._block

    def handle(*_):
        raise stop

    def block_and_then_signal(task):
        if (result := block(task)) is None:
            signal.raise_signal(signal.SIGUSR1)
        return result

    with contextlib.ExitStack() as undo, monkeypatch.context() as patch:
        undo.callback(signal.signal, signal.SIGUSR1, signal.signal(signal.SIGUSR1, handle))
        patch.setattr(_blocking, "_block", block_and_then_signal)
        with pytest.raises(BaseException) as raised:
            t.atomically(paid.add)
    assert isinstance(raised.value, tessel.InDoubt)
    assert stop is TimeoutError or isinstance(raised.value, stop)
    assert t.resolve(raised.value.id) and t.atomically(paid.get) == 1


def test_an_exit_from_an_action_leaves_a_doubt_and_keeps_its_code(t):
    done = []

    def pay(tx):
        tx.after_commit(sys.exit, 3)
        tx.after_commit(done.append, "next")

    with pytest.raises(SystemExit) as raised:
        t.atomically(pay)
    assert isinstance(raised.value, tessel.InDoubt)
    assert (raised.value.code, t.resolve(raised.value.id), done) == (3, True, ["next"])


@asynchronous
async def test_cancelling_an_action_leaves_a_doubt_and_runs_the_others(t, cluster):
    paid, done = await t.counter(0), []

    def pay(tx):
        paid.add(tx)
        tx.after_commit(lambda: asyncio.current_task().cancel() and asyncio.sleep(PATIENCE))
        tx.after_commit(done.append, "next")

    with pytest.raises(asyncio.CancelledError) as raised:
        await t.atomically(pay)
    assert isinstance(raised.value, tessel.InDoubt)
    assert (await t.resolve(raised.value.id), done) == (True, ["next"])
