"""An attempt does not commit while unfinished work has its `tx`, and waits for no other work."""

import asyncio
import functools
import gc
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_aio import asynchronous
from test_mistakes import Picker, take_later

import tessel

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

#: No search from a body reaches a global.
STORED = []


@pytest.fixture(autouse=True)
def drop_stored():
    yield
    STORED.clear()
    gc.collect()


def add_slowly(tx, counter):
    time.sleep(0.05)
    try:
        counter.add(tx)
    except tessel.Misuse:
        pass


class Adder(threading.Thread):
    def __init__(self, tx, counter):
        super().__init__()
        self.tx, self.counter = tx, counter

    def run(self):
        add_slowly(self.tx, self.counter)


LOANS = {
    "argument": lambda pool, tx, it: pool.submit(add_slowly, tx, it),
    "keyword": lambda pool, tx, it: pool.submit(add_slowly, tx=tx, counter=it),
    "closure": lambda pool, tx, it: pool.submit(lambda: add_slowly(tx, it)),
    "partial": lambda pool, tx, it: pool.submit(functools.partial(add_slowly, tx=tx), counter=it),
    "method": lambda pool, tx, it: pool.submit(Adder(tx, it).run),
    "map": lambda pool, tx, it: pool.map(add_slowly, [tx], [it]),
    "thread": lambda pool, tx, it: threading.Thread(target=add_slowly, args=(tx, it)).start(),
    "subclass": lambda pool, tx, it: Adder(tx, it).start(),
    "timer": lambda pool, tx, it: threading.Timer(0.01, add_slowly, [tx, it]).start(),
}


@pytest.mark.parametrize("loan", LOANS)
def test_a_thread_that_was_not_waited_for_applies_nothing(t, loan):
    late, early = t.counter(0), t.counter(0)

    def body(tx):
        LOANS[loan](pool, tx, late)
        early.add(tx)

    with ThreadPoolExecutor() as pool, pytest.raises(tessel.Misuse, match="thread"):
        t.atomically(body)
    assert t.atomically(lambda tx: tx.read_many([late, early])) == [0, 0]


@asynchronous
async def test_an_executor_that_was_not_awaited_applies_nothing(t, cluster):
    late, loop = await t.counter(0), asyncio.get_running_loop()
    with pytest.raises(tessel.Misuse, match="thread"):
        await t.atomically(lambda tx: loop.run_in_executor(None, add_slowly, tx, late) and None)


@asynchronous
async def test_what_a_loops_timer_does_is_part_of_the_attempt(t, cluster):
    count, loop = await t.counter(0), asyncio.get_running_loop()

    def body(tx):
        loop.call_soon(count.add, tx)
        loop.call_later(0.05, lambda: count.add(tx))
        loop.call_later(3600, count.add, tx).cancel()
        loop.call_later(3600, print, "this one was not given `tx`")

    await t.atomically(body)
    assert await t.atomically(count.get) == 2


class Service:
    """Keeps the current `tx`, and has work that does not need it."""

    tx = None

    def log(self, may_end, *_):
        may_end.wait()

    async def flush(self):
        pass


def test_a_body_commits_beside_threads_that_were_not_given_its_tx(t):
    count, service, may_end = t.counter(0), Service(), threading.Event()

    def body(tx):
        service.tx = tx
        STORED.append(lambda: tx)
        try:
            raise KeyError
        except KeyError as error:
            pool.submit(service.log, may_end, error, error.__traceback__, tx.attempt)
        pool.submit(lambda: service.log(may_end))
        threading.Thread(target=service.log, args=[may_end]).start()
        count.add(tx)

    with ThreadPoolExecutor() as pool:
        try:
            t.atomically(body)
        finally:
            may_end.set()
    assert t.atomically(count.get) == 1


def test_a_body_commits_once_a_thread_has_ended_without_using_its_tx(t):
    with ThreadPoolExecutor() as pool:
        logged = t.atomically(lambda tx: pool.submit(lambda: time.sleep(0.05) or repr(tx)))
        assert logged.done()


def test_a_body_does_not_wait_for_a_closure_that_only_describes_its_attempt(t):
    def body(tx):
        return pool.submit(lambda: f"{tx.attempt} {tx.reason}")

    with ThreadPoolExecutor(1) as pool:
        assert pool.submit(t.atomically, body).result().result() == "1 first"


def test_a_body_may_start_a_service_that_is_a_thread_and_keeps_its_tx(t):
    may_end = threading.Event()
    service = threading.Thread(target=may_end.wait)
    try:
        t.atomically(lambda tx: setattr(service, "tx", tx) or service.start())
    finally:
        may_end.set()


@asynchronous
async def test_an_action_may_start_a_method_of_an_object_that_keeps_the_tx(t, cluster):
    def body(tx):
        service = Service()
        service.tx = tx
        tx.after_commit(asyncio.create_task, service.flush())

    await t.atomically(body)
    source = await t.counter(10)
    with pytest.raises(tessel.Misuse, match="await each"):
        await t.atomically(lambda tx: tx.after_commit(asyncio.create_task, take_later(tx, source)))


def test_what_a_timer_of_uvloop_does_is_part_of_the_attempt(cluster):
    async def main():
        async with await tessel.aio.connect(cluster.address) as t:
            await test_what_a_loops_timer_does_is_part_of_the_attempt.__wrapped__(t, cluster)

    pytest.importorskip("uvloop").run(main())


def two_methods(tx, source):
    picker = Picker(tx)
    return [picker.take(source), picker.take(source)]


def closure(tx, source):
    async def take():
        await take_later(tx, source)

    return take()


@pytest.mark.parametrize("make", [take_later, two_methods, closure])
@pytest.mark.parametrize("collections", [0, 3])
@asynchronous
async def test_a_stored_coroutine_applies_nothing_however_old(t, make, collections, cluster):
    source = await t.counter(10)

    async def body(tx):
        STORED.append(make(tx, source))
        for _ in range(collections):
            gc.collect()

    with pytest.raises(tessel.Misuse, match="await each"):
        await t.atomically(body)


@asynchronous
async def test_a_body_commits_beside_anothers_coroutine_that_shares_an_object(t, cluster):
    service, current = Service(), None

    async def report():
        return current, service

    def body(tx):
        nonlocal current
        STORED[0].tx = current = tx

    STORED.extend([service, service.flush()])
    await t.atomically(lambda tx: setattr(STORED[0], "tx", tx))
    STORED.extend([body, report()])
    await t.atomically(lambda tx: STORED[2](tx))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
@asynchronous
async def test_known_issue_a_stored_method_of_a_shared_object_applies_nothing(t, cluster):
    source = await t.counter(10)
    STORED.append(Picker(None))

    def body(tx):
        STORED[0].tx = tx
        STORED.append(STORED[0].take(source))

    with pytest.raises(tessel.Misuse):
        await t.atomically(body)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
@asynchronous
async def test_known_issue_a_coroutine_stored_after_an_abandoned_branch_applies_nothing(t, cluster):
    source = await t.counter(10)

    async def body(tx):
        await tx.or_else(lambda tx: tx.retry(), lambda tx: None)
        STORED.append(take_later(tx, source))

    with pytest.raises(tessel.Misuse):
        await t.atomically(body)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
@asynchronous
async def test_known_issue_a_coroutine_stored_with_the_collector_off_applies_nothing(t, cluster):
    source = await t.counter(10)
    gc.disable()
    try:
        with pytest.raises(tessel.Misuse):
            await t.atomically(lambda tx: STORED.append(take_later(tx, source)))
    finally:
        gc.enable()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_known_issue_a_tx_that_is_queued_for_a_running_thread_applies_nothing(t):
    late, jobs, returned = t.counter(0), queue.Queue(), threading.Event()
    with ThreadPoolExecutor() as pool, pytest.raises(tessel.Misuse):
        pool.submit(lambda: returned.wait() and add_slowly(*jobs.get_nowait()))
        try:
            t.atomically(lambda tx: jobs.put((tx, late)))
        finally:
            returned.set()
