"""An attempt applies all that its body did or fails, and a call that committed never denies it."""

import asyncio
import contextlib
import functools
import gc
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from conftest import PATIENCE
from test_aio import asynchronous
from test_mistakes import Picker, decorated, take_later

import tessel
import tessel.aio
from tessel import _blocking, _native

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


def keep_in_a_cycle(coroutine):
    cycle = [coroutine]
    cycle.append(cycle)


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("keep", [lambda it: FORGOTTEN.append(it), keep_in_a_cycle])
@pytest.mark.parametrize("helper", [take_later, decorated])
@asynchronous
async def test_a_forgotten_coroutine_out_of_sight_applies_nothing(t, keep, helper, cluster):
    source, target = await t.counter(10), await t.counter(0)

    def move(tx):
        gc.collect()  # The next collection is then far off.
        keep(helper(tx, source))
        target.add(tx, 10)

    with pytest.raises(tessel.Misuse, match="await each"):
        try:
            await t.atomically(move)
        finally:
            FORGOTTEN.clear()
            gc.collect()


def test_the_search_for_tracebacks_does_not_break_another_threads_tuple():
    with ThreadPoolExecutor() as pool:
        building = pool.submit(lambda: [len(tuple([n] for n in range(300))) for _ in range(5000)])
        while not building.done():
            _native.tracebacks(0)
        building.result()


@asynchronous
async def test_a_forgotten_method_in_a_global_applies_nothing(t, cluster):
    source, target = await t.counter(10), await t.counter(0)

    def move(tx):
        FORGOTTEN.append(Picker(tx).take(source))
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


class Shutdown(BaseException):
    pass


@pytest.mark.parametrize("stop", [KeyboardInterrupt, SystemExit, asyncio.CancelledError, Shutdown])
def test_a_doubt_stops_a_loop_that_its_interruption_would_have_stopped(t, stop):
    def interrupt():
        raise stop

    def nested():
        t.atomically(lambda tx: tx.after_commit(interrupt))

    for action in (interrupt, nested):
        with pytest.raises(tessel.InDoubt):
            try:
                t.atomically(lambda tx, action=action: tx.after_commit(action))
            except Exception:
                pytest.fail("a worker's loop would have gone on")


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


async def hanging_after_commit(t):
    """A task whose call has committed, and ends only when it is cancelled."""
    committed = asyncio.Event()

    def body(tx):
        tx.after_commit(committed.set)
        tx.after_commit(asyncio.Event().wait)

    task = asyncio.create_task(t.atomically(body))
    await committed.wait()
    return task


async def within_timeout(work, seconds):
    async with asyncio.timeout(seconds):
        await work


async def wait_for_indirectly(work, seconds):
    async def finish():
        await work

    task = asyncio.create_task(finish())
    await asyncio.sleep(0)
    await asyncio.wait_for(task, seconds)


LIMITS = [asyncio.wait_for, wait_for_indirectly, *[within_timeout] * hasattr(asyncio, "timeout")]


@pytest.mark.parametrize("limit", LIMITS)
@asynchronous
async def test_an_asyncio_timeout_does_not_hide_a_doubt(t, limit, cluster):
    with pytest.raises(tessel.InDoubt) as raised:
        await limit(await hanging_after_commit(t), 0.01)
    assert type(raised.value) is tessel.InDoubt and await t.resolve(raised.value.id)

    empty = await t.counter(0)
    with pytest.raises(asyncio.TimeoutError):
        await limit(t.atomically(empty.take), 0.01)

    # A cancellation from outside stays one.
    waiter = asyncio.create_task(limit(await hanging_after_commit(t), PATIENCE))
    for _ in range(3):
        await asyncio.sleep(0)
    waiter.cancel()
    await asyncio.wait([waiter])
    assert waiter.cancelled()


@asynchronous
async def test_a_cancelled_gather_does_not_hide_a_doubt(t, cluster):
    call = await hanging_after_commit(t)
    with pytest.raises(tessel.InDoubt):
        await asyncio.wait_for(asyncio.gather(asyncio.Future(), call), 0.01)


def test_a_thread_that_uses_a_tx_after_its_body_applies_nothing(t):
    source, target, returned = t.counter(5), t.counter(0), threading.Event()

    def move(tx):
        pool.submit(lambda: returned.wait() and source.take(tx, 5))
        target.add(tx, 5)

    with ThreadPoolExecutor() as pool, pytest.raises(tessel.Misuse):
        try:
            t.atomically(move)
        finally:
            returned.set()


@pytest.mark.parametrize("form", [_blocking, tessel.aio])
def test_a_signal_just_before_a_body_leaves_its_thread_able_to_call(t, form, cluster):
    def interrupt(frame, event, function):
        if event == "c_return" and function == form.running.set:
            sys.setprofile(None)
            raise Shutdown

    async def main():
        async with await tessel.aio.connect(cluster.address) as other:
            sys.setprofile(interrupt)
            with pytest.raises(Shutdown):
                await (t if form is _blocking else other).atomically(repr)
            assert t.atomically(lambda tx: 7) == 7

    asyncio.run(main())


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("call", [lambda tx, it: it(tx), lambda tx, it: tx.or_else(it, repr)])
def test_a_blocking_body_that_calls_an_async_helper_applies_nothing(t, call):
    source, target = t.counter(10), t.counter(0)

    def move(tx):
        call(tx, lambda tx: take_later(tx, source))
        target.add(tx, 10)

    with pytest.raises(tessel.Misuse, match="tessel.aio"):
        t.atomically(move)


class Alarm(Exception):
    pass


def ring(*_):
    raise Alarm


def retry_and_be_signalled(tx):
    try:
        tx.retry()
    finally:
        signal.raise_signal(signal.SIGUSR1)


@pytest.mark.parametrize("handler", [ring, functools.partial(ring, 1)])
@pytest.mark.parametrize("is_in_branch", [True, False])
@pytest.mark.parametrize("form", [_blocking, tessel.aio])
def test_an_error_from_a_signal_is_not_dropped_with_a_retry(
    t, form, is_in_branch, handler, cluster
):
    def body(tx):
        if is_in_branch:
            return tx.or_else(retry_and_be_signalled, repr)
        retry_and_be_signalled(tx)

    async def main():
        async with await tessel.aio.connect(cluster.address) as other:
            await other.atomically(body)

    before = signal.signal(signal.SIGUSR1, handler)
    try:
        with pytest.raises(Alarm):
            t.atomically(body) if form is _blocking else asyncio.run(main())
    finally:
        signal.signal(signal.SIGUSR1, before)


def test_an_error_that_a_branch_makes_of_its_retry_is_dropped_with_it(t):
    def translate(tx):
        try:
            tx.retry()
        except Exception as error:
            raise Alarm from error

    assert t.atomically(lambda tx: tx.or_else(translate, lambda tx: 7)) == 7
