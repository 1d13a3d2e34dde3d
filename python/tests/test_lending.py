"""An attempt does not commit while unfinished work has its `tx`, and waits for no other work."""

import _thread
import asyncio
import contextlib
import functools
import gc
import logging.handlers
import queue
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool
from unittest.mock import MagicMock

import pytest
from test_aio import asynchronous
from test_interpreter import output_of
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


def lend_a_local_method(pool, tx, counter):
    adder = Adder(tx, counter)
    pool.submit(adder.run)


def lend_a_local_argument(pool, tx, counter):
    adder = Adder(tx, counter)
    pool.submit(Adder.run, adder)


def lend_a_captured_local(pool, tx, counter):
    adder = Adder(tx, counter)
    pool.submit(lambda: adder.run())


def lend_a_local_list(pool, tx, counter):
    arguments = [tx, counter]
    threading.Thread(target=add_slowly, args=arguments).start()


def lend_to_a_callback(pool, tx, counter):
    has_callback = threading.Event()
    pool.submit(has_callback.wait).add_done_callback(lambda _: add_slowly(tx, counter))
    has_callback.set()


LOANS = {
    "local method": lend_a_local_method,
    "local argument": lend_a_local_argument,
    "captured local": lend_a_captured_local,
    "local list": lend_a_local_list,
    "callback": lend_to_a_callback,
    "temporary": lambda pool, tx, it: pool.submit(Adder.run, Adder(tx, it)),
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


@asynchronous
async def test_a_coroutine_stored_after_an_abandoned_branch_applies_nothing(t, cluster):
    source = await t.counter(10)

    async def body(tx):
        await tx.or_else(lambda tx: tx.retry(), lambda tx: None)
        STORED.append(take_later(tx, source))

    with pytest.raises(tessel.Misuse):
        await t.atomically(body)


@asynchronous
async def test_a_coroutine_stored_with_the_collector_off_applies_nothing(t, cluster):
    source = await t.counter(10)
    gc.disable()
    try:
        with pytest.raises(tessel.Misuse):
            await t.atomically(lambda tx: STORED.append(take_later(tx, source)))
    finally:
        gc.enable()


def test_a_tx_that_is_queued_for_a_running_thread_applies_nothing(t):
    late, jobs, returned = t.counter(0), queue.Queue(), threading.Event()
    with ThreadPoolExecutor() as pool, pytest.raises(tessel.Misuse):
        pool.submit(lambda: returned.wait() and add_slowly(*jobs.get_nowait()))
        try:
            t.atomically(lambda tx: jobs.put((tx, late)))
        finally:
            returned.set()


def test_a_body_commits_once_a_queue_has_let_go_of_its_tx(t):
    count, jobs = t.counter(0), queue.Queue()

    def body(tx):
        own = queue.Queue()
        own.put((tx, 1))
        count.add(*own.get())
        jobs.put(lambda: repr(tx))

    with ThreadPoolExecutor() as pool:
        pool.submit(lambda: jobs.get()())
        t.atomically(body)
    assert t.atomically(count.get) == 1


@asynchronous
async def test_an_asyncio_body_that_queues_its_tx_for_a_thread_applies_nothing(t, cluster):
    late, jobs = await t.counter(0), queue.Queue()
    with ThreadPoolExecutor() as pool, pytest.raises(tessel.Misuse, match="thread"):
        pool.submit(lambda: add_slowly(*jobs.get()))
        await t.atomically(lambda tx: jobs.put_nowait((tx, late)))


@asynchronous
async def test_a_body_that_waits_for_a_thread_of_anyio_commits(t, cluster):
    anyio, count = pytest.importorskip("anyio"), await t.counter(0)

    async def body(tx):
        await anyio.to_thread.run_sync(repr, tx)
        count.add(tx)

    await t.atomically(body)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_known_issue_a_tx_that_is_shared_with_a_running_thread_applies_nothing(t):
    late, service, returned = t.counter(0), Service(), threading.Event()
    with ThreadPoolExecutor() as pool, pytest.raises(tessel.Misuse):
        pool.submit(lambda: returned.wait() and add_slowly(service.tx, late))
        try:
            t.atomically(lambda tx: setattr(service, "tx", tx))
        finally:
            returned.set()


def test_a_pool_that_the_body_itself_imports_is_watched(cluster):
    program = """if True:
        import sys, time, tessel
        t = tessel.connect(sys.argv[1])
        def body(tx):
            from concurrent.futures import ThreadPoolExecutor
            ThreadPoolExecutor().submit(lambda: time.sleep(0.05) or tx.var(0))
        try:
            t.atomically(body)
        except tessel.Misuse:
            print("refused")"""
    assert output_of(program, cluster.address) == "refused\n"


@asynchronous
async def test_what_a_tasks_callback_does_is_part_of_the_attempt(t, cluster):
    count = await t.counter(0)

    def body(tx):
        asyncio.create_task(asyncio.sleep(0.05)).add_done_callback(lambda _: count.add(tx))

    await t.atomically(body)
    assert await t.atomically(count.get) == 1


@asynchronous
async def test_a_coroutine_stored_before_an_abandoned_branch_applies_nothing(t, cluster):
    source = await t.counter(10)

    async def body(tx):
        STORED.append(take_later(tx, source))
        await tx.or_else(lambda tx: tx.retry(), lambda tx: None)

    with pytest.raises(tessel.Misuse):
        await t.atomically(body)


@asynchronous
async def test_a_body_commits_beside_the_coroutines_of_an_abandoned_branch(t, cluster):
    source, is_abandoned, has_made, may_end = await t.counter(10), *(asyncio.Event() for _ in "123")

    async def straggle(tx):
        await is_abandoned.wait()
        take = take_later(tx, source)
        has_made.set()
        await may_end.wait()
        take.close()

    async def branch(tx):
        STORED.extend([take_later(tx, source), asyncio.create_task(straggle(tx))])
        gc.collect()
        tx.retry()

    async def body(tx):
        await tx.or_else(branch, lambda tx: is_abandoned.set())
        await has_made.wait()

    await t.atomically(body)
    may_end.set()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
@asynchronous
async def test_known_issue_a_coroutine_stored_beside_an_abandoned_branch_applies_nothing(
    t, cluster
):
    source, is_open, is_stored = await t.counter(10), asyncio.Event(), asyncio.Event()

    async def branch(tx):
        is_open.set()
        await is_stored.wait()
        tx.retry()

    async def store(tx):
        await is_open.wait()
        STORED.append(take_later(tx, source))
        is_stored.set()

    with pytest.raises(tessel.Misuse):
        await t.atomically(lambda tx: asyncio.gather(tx.or_else(branch, repr), store(tx)))


@asynchronous
async def test_a_long_body_does_not_keep_a_note_of_every_coroutine(t, cluster):
    def notes():
        return sum(type(it) is weakref.ref for it in gc.get_objects())

    async def body(tx):
        before = notes()
        for _ in range(10):
            others = [Service().flush() for _ in range(1000)]
            gc.collect(1)
            while others:
                await others.pop()
        return notes() - before

    assert await t.atomically(body) < 1000


def test_a_body_commits_beside_a_thread_that_has_a_shared_object_from_a_local_variable(t):
    may_end = threading.Event()
    STORED.append(Service())

    def start(service):
        pool.submit(service.log, may_end)
        pool.submit(Service.log, service, may_end)
        pool.submit(lambda: service.log(may_end))

    def body(tx):
        service = alias = STORED[0]
        service.tx = tx
        pool.submit(Service.log, alias, may_end)
        start(service)

    with ThreadPoolExecutor() as pool:
        try:
            t.atomically(body)
        finally:
            may_end.set()


def test_the_package_loads_where_queues_cannot_be_wrapped():
    """gevent puts such a class in the place of `Queue`."""
    assert output_of("import queue; queue.Queue = queue.SimpleQueue; import tessel") == ""


@pytest.mark.parametrize("first", ["closure", "thread"])
@pytest.mark.parametrize("second", ["closure", "thread"])
def test_a_tx_that_one_thread_hands_to_another_applies_nothing(t, first, second):
    late = t.counter(0)

    def hand_on(tx):
        LOANS[second](pool, tx, late)

    def body(tx):
        if first == "closure":
            pool.submit(lambda: hand_on(tx))
        else:
            threading.Thread(target=hand_on, args=(tx,)).start()

    with ThreadPoolExecutor(2) as pool, pytest.raises(tessel.Misuse, match="thread"):
        t.atomically(body)


def test_a_thread_that_has_a_tx_may_start_work_that_has_none(t):
    count, returned = t.counter(0), threading.Event()

    def body(tx):
        pool.submit(lambda _: pool.submit(returned.wait), tx).result()
        count.add(tx)

    with ThreadPoolExecutor(2) as pool:
        try:
            t.atomically(body)
        finally:
            returned.set()
    assert t.atomically(count.get) == 1


@pytest.mark.parametrize(
    "lend",
    [
        lambda pool, tx, it: pool.apply_async(add_slowly, (tx, it)),
        lambda pool, tx, it: pool.map_async(lambda it: add_slowly(tx, it), [it]),
        lambda pool, tx, it: pool.starmap_async(add_slowly, [(tx, it)]),
        lambda pool, tx, it: pool.starmap_async(add_slowly, ((tx, it) for _ in range(2))),
    ],
)
def test_a_tx_that_is_given_to_a_pool_of_multiprocessing_applies_nothing(t, lend):
    late = t.counter(0)
    with ThreadPool(1) as pool, pytest.raises(tessel.Misuse, match="thread"):
        t.atomically(lambda tx: lend(pool, tx, late))


def through_a_queue(pool, others, job):
    jobs = queue.Queue()
    others.apply_async(lambda: (jobs.get()(), jobs.task_done()))
    jobs.put(job)


def through_a_callback(pool, others, job):
    has_callback = threading.Event()
    pool.submit(has_callback.wait).add_done_callback(lambda _: job())
    has_callback.set()


RELAYS = [
    through_a_queue,
    through_a_callback,
    lambda pool, others, job: others.apply_async(job),
    lambda pool, others, job: others.starmap_async(func=job, iterable=[()]),
    lambda pool, others, job: others.apply_async(int, callback=lambda _: job()),
    lambda pool, others, job: others.map_async(int, "x", 1, None, lambda _: job()),
]


@pytest.mark.parametrize("relay", RELAYS)
@pytest.mark.parametrize("loan", ["closure", "thread"])
def test_a_tx_that_a_consumer_a_callback_or_such_a_job_hands_on_applies_nothing(t, relay, loan):
    late = t.counter(0)
    with ThreadPoolExecutor(2) as pool, ThreadPool(1) as others:
        with pytest.raises(tessel.Misuse, match="thread"):
            t.atomically(lambda tx: relay(pool, others, lambda: LOANS[loan](pool, tx, late)))


@pytest.mark.parametrize("relay", RELAYS)
@pytest.mark.parametrize("is_direct", [True, False])
def test_those_may_leave_a_finished_job_in_a_queue(t, relay, is_direct):
    finished, is_finished = queue.Queue(), threading.Event()

    def body(tx):
        def finish():
            finished.put((tx, "done"))
            is_finished.set()

        relay(pool, others, finish if is_direct else lambda: pool.submit(finish))
        is_finished.wait()

    with ThreadPoolExecutor(2) as pool, ThreadPool(1) as others:
        t.atomically(body)
    assert finished.get()[1] == "done"


@pytest.mark.parametrize("relay", [through_a_queue, lambda pool, others, job: job()])
def test_the_jobs_that_a_terminated_pool_has_dropped_are_not_waited_for(t, relay):
    is_finished = threading.Event()

    def body(tx):
        def search():
            with ThreadPool(1) as searchers:
                for _ in range(5):
                    searchers.apply_async(lambda: (time.sleep(0.05), tx))
            is_finished.set()

        relay(None, others, search)
        is_finished.wait()

    with ThreadPool(1) as others:
        t.atomically(body)


def test_a_job_that_outlives_its_terminated_pool_applies_nothing(t):
    late, has_begun = t.counter(0), threading.Event()

    def body(tx):
        with ThreadPool(1) as pool:
            pool.apply_async(lambda: (has_begun.set(), add_slowly(tx, late)))
            has_begun.wait()

    with pytest.raises(tessel.Misuse, match="thread"):
        t.atomically(body)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_known_issue_a_tx_that_a_consumer_hands_on_after_taking_another_applies_nothing(t):
    late, jobs, returned = t.counter(0), queue.Queue(), threading.Event()

    def consume():
        first = jobs.get()
        pool.submit(t.atomically, jobs.put)
        jobs.get()
        pool.submit(lambda: returned.wait() and add_slowly(first, late))
        jobs.task_done()
        jobs.task_done()

    with ThreadPoolExecutor(3) as pool, pytest.raises(tessel.Misuse):
        pool.submit(consume)
        try:
            t.atomically(lambda tx: (jobs.put(tx), jobs.join()))
        finally:
            returned.set()


def hand_on_through_a_queue(pool, others, job):
    jobs = queue.Queue()
    pool.submit(lambda: jobs.get()())
    others.apply(jobs.put, [job])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
@pytest.mark.parametrize(
    "lend",
    [
        lambda pool, others, job: others.imap(lambda _: job(), [0]),
        lambda pool, others, job: others.imap_unordered(lambda _: job(), [0]),
        lambda pool, others, job: others.map(pool.submit, [job]),
        lambda pool, others, job: others.apply(pool.submit, [lambda: pool.submit(job)]),
        hand_on_through_a_queue,
    ],
)
def test_known_issue_a_tx_that_is_mapped_or_handed_far_on_applies_nothing(t, lend):
    late, returned = t.counter(0), threading.Event()
    with ThreadPoolExecutor(2) as pool, ThreadPool(1) as others, pytest.raises(tessel.Misuse):
        try:
            t.atomically(
                lambda tx: lend(pool, others, lambda: returned.wait() and add_slowly(tx, late))
            )
        finally:
            returned.set()


def test_such_a_pool_is_not_given_the_tx_of_a_generator_that_it_maps(t):
    var, returned = t.var(1), threading.Event()

    def body(tx):
        return pool.map_async(lambda it: returned.wait() and it, (it.read(tx) for it in [var]))

    with ThreadPool(1) as pool:
        try:
            result = t.atomically(body)
        finally:
            returned.set()
        assert result.get() == [1]


def test_such_a_pool_may_be_given_mocks_though_they_look_like_iterators():
    callback = MagicMock()
    with ThreadPool(1) as pool:
        assert pool.map_async(MagicMock(return_value=2), [1], callback=callback).get() == [2]
    callback.assert_called_once_with([2])


def test_a_thread_starts_while_that_pool_is_replaced_by_a_fake(monkeypatch):
    monkeypatch.setattr("multiprocessing.pool.ThreadPool", type("Fake", (), {}))
    threading.Thread().start()


def test_a_thread_that_python_does_not_know_can_log_while_a_tx_is_lent(t):
    names = queue.SimpleQueue()

    def log():
        try:
            names.put(logging.makeLogRecord({}).threadName)
        except RecursionError:
            names.put(None)

    def job(_):
        _thread.start_new_thread(log, ())
        return names.get()

    with ThreadPoolExecutor() as pool:
        assert t.atomically(lambda tx: pool.submit(job, tx).result())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_known_issue_a_tx_that_reaches_a_thread_indirectly_applies_nothing(t):
    late, returned, jobs = t.counter(0), threading.Event(), queue.SimpleQueue()
    with ThreadPoolExecutor() as pool, pytest.raises(tessel.Misuse):
        pool.submit(lambda: returned.wait() and add_slowly(jobs.get(), late))
        try:
            t.atomically(jobs.put)
        finally:
            returned.set()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
@asynchronous
async def test_known_issue_a_tx_that_is_queued_for_an_older_task_applies_nothing(t, cluster):
    late, jobs = await t.counter(0), asyncio.Queue()

    async def consume():
        add_slowly(await jobs.get(), late)

    STORED.append(asyncio.create_task(consume()))
    with pytest.raises(tessel.Misuse):
        await t.atomically(jobs.put_nowait)
        if await t.atomically(late.get):
            raise tessel.Misuse  # To apply all of it would be right too.


@pytest.mark.parametrize("collections", [0, 3])
@pytest.mark.parametrize("maker", ["gather", "executor"])
@asynchronous
async def test_what_a_futures_callback_does_is_part_of_the_attempt(t, maker, collections, cluster):
    count, loop = await t.counter(0), asyncio.get_running_loop()
    make = {
        "gather": lambda: asyncio.gather(asyncio.sleep(0.05)),
        "executor": lambda: loop.run_in_executor(None, time.sleep, 0.05),
    }

    def body(tx):
        make[maker]().add_done_callback(lambda _: count.add(tx))
        for _ in range(collections):
            gc.collect()

    await t.atomically(body)
    assert await t.atomically(count.get) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError)
@asynchronous
async def test_known_issue_what_an_older_futures_callback_does_is_part_of_the_attempt(t, cluster):
    count, future = await t.counter(0), asyncio.Future()
    gc.collect()

    def body(tx):
        future.add_done_callback(lambda _: count.add(tx))
        tx.after_commit(future.cancel)

    with contextlib.suppress(tessel.Misuse):  # To apply none of it would be right too.
        await t.atomically(body)
        assert await t.atomically(count.get) == 1


def test_a_body_commits_once_it_has_emptied_a_queue_of_its_own(t):
    count = t.counter(0)

    def body(tx):
        steps = queue.LifoQueue()

        def visit(depth):  # It refers to itself, so it keeps `tx` after the body.
            count.add(tx)
            if depth:
                steps.put(lambda: visit(depth - 1))

        visit(2)
        while not steps.empty():
            steps.get_nowait()()

    t.atomically(body)
    assert t.atomically(count.get) == 3


def test_a_body_commits_once_a_queues_consumer_waits_for_more(t):
    jobs, seen = queue.Queue(), []

    def consume():
        for picker in iter(jobs.get, None):
            seen.append(picker)

    with ThreadPoolExecutor() as pool:
        pool.submit(consume)
        try:
            t.atomically(lambda tx: [jobs.put(Picker(tx)) for _ in range(2)])
            assert len(seen) == 2
        finally:
            jobs.put(None)


def test_a_consumer_that_takes_a_batch_is_waited_for(t):
    late, jobs, is_full = t.counter(0), queue.Queue(), threading.Event()

    def consume():
        is_full.wait()
        batch = [jobs.get(), jobs.get()]
        with contextlib.suppress(queue.Empty):
            jobs.get_nowait()
        add_slowly(*batch[0])

    with ThreadPoolExecutor() as pool, pytest.raises(tessel.Misuse, match="thread"):
        pool.submit(consume)
        t.atomically(lambda tx: (jobs.put((tx, late)), jobs.put(None), is_full.set()))


def test_to_log_through_a_queue_leaves_a_bodys_variables_alone(t):
    logger = logging.Logger("queued")
    logger.addHandler(logging.handlers.QueueHandler(queue.Queue()))

    def body(tx):
        for name in locals():
            logger.info("%s", name)
        service = Service()
        weak = weakref.ref(service)
        logger.info("made")
        del service
        return weak()

    assert t.atomically(body) is None


@asynchronous
async def test_no_finalizer_runs_while_the_collector_is_off(t, cluster):
    source = await t.counter(10)

    def body(tx):
        STORED.append(take_later(tx, source))
        STORED.extend([] for _ in range(20_000))

    gc.disable()
    try:
        garbage = Service()
        garbage.cycle, weak = garbage, weakref.ref(garbage)
        del garbage
        with pytest.raises(tessel.Misuse):
            await t.atomically(body)
        assert weak() and gc.get_count()[0] < 10_000
    finally:
        gc.enable()


@asynchronous
async def test_a_branch_does_not_search_the_young_objects(t, monkeypatch, cluster):
    """There are very many in a program that has raised the collector's threshold."""
    searches = []
    monkeypatch.setattr(tessel._native, "young_awaitables", lambda: searches.append(1) or [])
    await t.atomically(lambda tx: tx.or_else(lambda tx: tx.retry(), lambda tx: None))
    assert not searches


@asynchronous
async def test_a_body_commits_though_its_search_frees_anothers_coroutine(t, monkeypatch, cluster):
    """It is as if another thread dropped each of these while the search had it."""
    monkeypatch.setattr(tessel._native, "young_awaitables", lambda: [Service().flush()])
    await t.atomically(STORED.append)


@pytest.mark.parametrize("lines", range(8))
def test_another_thread_may_end_a_coroutine_at_any_line_of_a_search(lines):
    coroutine, before, left = Service().flush(), sys.gettrace(), iter(range(lines))

    def trace(frame, event, _):
        if event == "line" and next(left, None) is None:
            coroutine.close()
        return trace

    sys.settrace(trace)
    try:
        tessel._forgotten.is_unstarted(coroutine)
    finally:
        sys.settrace(before)
        coroutine.close()
