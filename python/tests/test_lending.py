"""An attempt does not commit while anything holds its `tx`, and waits for no other work."""

import asyncio
import contextlib
import functools
import gc
import queue
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool
from unittest.mock import MagicMock

import pytest
from test_aio import asynchronous
from test_interpreter import output_of
from test_mistakes import Picker, take_later

import tessel

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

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
async def test_what_a_loops_timer_does_late_applies_nothing(t, cluster):
    count, loop = await t.counter(0), asyncio.get_running_loop()

    def body(tx):
        loop.call_soon(count.add, tx)
        loop.call_later(0.05, lambda: count.add(tx))
        loop.call_later(3600, count.add, tx).cancel()
        loop.call_later(3600, print, "this one was not given `tx`")

    with pytest.raises(tessel.Misuse, match="after its body"):
        await t.atomically(body)
    assert await t.atomically(count.get) == 0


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
        service.tx = tx.unchecked()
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


def test_a_body_may_start_a_service_that_is_a_thread_and_keeps_its_tx(t):
    may_end = threading.Event()
    service = threading.Thread(target=may_end.wait)
    try:
        t.atomically(lambda tx: setattr(service, "tx", tx.unchecked()) or service.start())
    finally:
        may_end.set()


@asynchronous
async def test_an_action_may_start_a_method_of_an_object_that_keeps_the_tx(t, cluster):
    def body(tx):
        service = Service()
        service.tx = tx.unchecked()
        tx.after_commit(asyncio.create_task, service.flush())

    await t.atomically(body)
    source = await t.counter(10)
    with pytest.raises(tessel.Misuse, match="await each"):
        await t.atomically(lambda tx: tx.after_commit(asyncio.create_task, take_later(tx, source)))


def test_what_a_timer_of_uvloop_does_late_applies_nothing(cluster):
    async def main():
        async with await tessel.aio.connect(cluster.address) as t:
            await test_what_a_loops_timer_does_late_applies_nothing.__wrapped__(t, cluster)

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
        STORED[0].tx = current = tx.unchecked()

    STORED.extend([service, service.flush()])
    await t.atomically(lambda tx: setattr(STORED[0], "tx", tx.unchecked()))
    STORED.extend([body, report()])
    await t.atomically(lambda tx: STORED[2](tx))


@asynchronous
async def test_a_stored_method_of_a_shared_object_applies_nothing(t, cluster):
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


def test_a_tx_that_is_shared_with_a_running_thread_applies_nothing(t):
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
async def test_what_a_tasks_callback_does_late_applies_nothing(t, cluster):
    count = await t.counter(0)

    def body(tx):
        asyncio.create_task(asyncio.sleep(0.05)).add_done_callback(lambda _: count.add(tx))

    with pytest.raises(tessel.Misuse, match="after its body"):
        await t.atomically(body)
    assert await t.atomically(count.get) == 0


@asynchronous
async def test_a_coroutine_stored_before_an_abandoned_branch_applies_nothing(t, cluster):
    source = await t.counter(10)

    async def body(tx):
        STORED.append(take_later(tx, source))
        await tx.or_else(lambda tx: tx.retry(), lambda tx: None)

    with pytest.raises(tessel.Misuse):
        await t.atomically(body)


@asynchronous
async def test_a_body_commits_beside_the_unchecked_coroutines_of_an_abandoned_branch(t, cluster):
    source, is_abandoned, has_made, may_end = await t.counter(10), *(asyncio.Event() for _ in "123")

    async def straggle(tx):
        await is_abandoned.wait()
        take = take_later(tx, source)
        has_made.set()
        await may_end.wait()
        take.close()

    async def branch(tx):
        kept = tx.unchecked()
        STORED.extend([take_later(kept, source), asyncio.create_task(straggle(kept))])
        gc.collect()
        tx.retry()

    async def body(tx):
        await tx.or_else(branch, lambda tx: is_abandoned.set())
        await has_made.wait()

    await t.atomically(body)
    may_end.set()


@asynchronous
async def test_a_coroutine_stored_beside_an_abandoned_branch_applies_nothing(t, cluster):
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


def test_a_body_commits_beside_a_thread_that_has_a_shared_object_from_a_local_variable(t):
    may_end = threading.Event()
    STORED.append(Service())

    def start(service):
        pool.submit(service.log, may_end)
        pool.submit(Service.log, service, may_end)
        pool.submit(lambda: service.log(may_end))

    def body(tx):
        service = alias = STORED[0]
        service.tx = tx.unchecked()
        pool.submit(Service.log, alias, may_end)
        start(service)

    with ThreadPoolExecutor() as pool:
        try:
            t.atomically(body)
        finally:
            may_end.set()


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


def test_a_tx_that_a_consumer_hands_on_after_taking_another_applies_nothing(t):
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
def test_a_tx_that_is_mapped_or_handed_far_on_applies_nothing(t, lend):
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


def test_a_tx_that_reaches_a_thread_indirectly_applies_nothing(t):
    late, returned, jobs = t.counter(0), threading.Event(), queue.SimpleQueue()
    with ThreadPoolExecutor() as pool, pytest.raises(tessel.Misuse):
        pool.submit(lambda: returned.wait() and add_slowly(jobs.get(), late))
        try:
            t.atomically(jobs.put)
        finally:
            returned.set()


@asynchronous
async def test_a_tx_that_is_queued_for_an_older_task_applies_nothing(t, cluster):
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
async def test_what_a_futures_callback_does_late_applies_nothing(t, maker, collections, cluster):
    count, loop = await t.counter(0), asyncio.get_running_loop()
    make = {
        "gather": lambda: asyncio.gather(asyncio.sleep(0.05)),
        "executor": lambda: loop.run_in_executor(None, time.sleep, 0.05),
    }

    def body(tx):
        make[maker]().add_done_callback(lambda _: count.add(tx))
        for _ in range(collections):
            gc.collect()

    with pytest.raises(tessel.Misuse, match="after its body"):
        await t.atomically(body)
    assert await t.atomically(count.get) == 0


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


def test_a_body_commits_once_a_queues_consumer_has_let_go(t):
    jobs, seen = queue.Queue(), []

    def consume():
        for picker in iter(jobs.get, None):
            seen.append(repr(picker))

    with ThreadPoolExecutor() as pool:
        pool.submit(consume)
        try:
            t.atomically(lambda tx: [jobs.put(Picker(it)) for it in (tx, None)])
            assert seen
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


@pytest.mark.parametrize("keep", [lambda tx: tx, lambda tx: (it.read(tx) for it in ())])
def test_a_body_that_returns_its_tx_applies_nothing(t, keep):
    count = t.counter(0)
    with pytest.raises(tessel.Misuse, match=r"still held `tx`.*unchecked\(\)"):
        t.atomically(lambda tx: count.add(tx) or keep(tx))
    assert t.atomically(count.get) == 0


def test_an_unchecked_tx_is_part_of_the_attempt_and_ends_with_it(t):
    count, mock = t.counter(0), MagicMock()

    def body(tx):
        mock(kept := tx.unchecked())
        count.add(kept)

    t.atomically(body)
    with pytest.raises(tessel.Misuse):
        count.add(*mock.call_args.args)
    assert t.atomically(count.get) == 1


@pytest.mark.parametrize("collections", [0, 3])
def test_a_body_commits_beside_a_kept_exception_and_leaves_its_frames_alone(t, collections):
    def body(tx):
        note = "kept"
        try:
            (lambda: {}[tx.attempt])()
        except KeyError as error:
            STORED.append(error)
        for _ in range(collections):
            gc.collect()
        return note

    assert t.atomically(body) == STORED[0].__traceback__.tb_frame.f_locals["note"]


def test_a_kept_exception_does_not_hide_another_holder(t):
    def body(tx):
        STORED.append(job := lambda: {}[tx.attempt])
        try:
            job()
        except KeyError as error:
            return error

    with pytest.raises(tessel.Misuse, match="still held"):
        t.atomically(body)


def test_a_body_that_leaves_its_tx_in_garbage_commits_with_the_collector_off(t):
    gc.disable()
    try:
        test_a_body_commits_once_it_has_emptied_a_queue_of_its_own(t)
    finally:
        gc.enable()


@asynchronous
async def test_an_abandoned_branchs_task_does_not_fail_an_attempt_that_waits(t, cluster):
    source = await t.counter(10)

    async def body(tx):
        def branch(_):
            STORED.append(asyncio.create_task(take_later(tx, source)))
            tx.retry()

        await tx.or_else(branch, source.add)

    await t.atomically(body)
    assert type(STORED[0].exception()) is tessel.Retry
    assert await t.atomically(source.get) == 11


@asynchronous
async def test_the_librarys_own_operations_leave_nothing_to_wait_for(t, monkeypatch, cluster):
    empty, var = await t.counter(0), await t.var(1)

    async def body(tx):
        await tx.or_else(empty.take, empty.take, lambda tx: var.modify(tx, abs))
        await tx.catch(lambda tx: empty.take(tx, -1), lambda tx, error: var.read(tx))
        await asyncio.gather(var.read(tx), tx.or_else(empty.take, var.read))
        tx.after_commit(int)

    monkeypatch.setattr(tessel.aio, "pauses", lambda tx: pytest.fail("`tx` was held"))
    await t.atomically(body)


def test_the_package_patches_no_thread_pool_queue_or_future():
    program = """if True:
        import concurrent.futures as futures, gc, multiprocessing.pool, queue, threading
        kinds = threading.Thread, queue.Queue, futures.Future, futures.ThreadPoolExecutor
        kinds += (multiprocessing.pool.ThreadPool,)
        def state():
            return [dict(vars(it)) for it in kinds], list(gc.callbacks)
        before = state()
        import tessel.aio
        print(state() == before)"""
    assert output_of(program) == "True\n"


@asynchronous
async def test_a_tx_that_an_abandoned_branch_has_stored_applies_nothing(t, cluster):
    source, early, service = await t.counter(10), await t.counter(0), Service()

    def branch(tx):
        service.tx = tx
        tx.retry()

    async def body(tx):
        await tx.or_else(branch, early.add)
        STORED.append(asyncio.create_task(take_later(service.tx, source)))

    with pytest.raises(tessel.Misuse):
        await t.atomically(body)
    await asyncio.gather(*STORED, return_exceptions=True)
    assert await t.atomically(early.get) == 0


@asynchronous
async def test_a_body_commits_once_an_abandoned_branchs_work_has_ended(t, cluster):
    source, empty = await t.counter(10), await t.counter(0)

    async def in_turn(tx):
        for step in (empty.take(tx), take_later(tx, source)):
            gc.collect()
            await step

    async def in_a_group(tx):
        await asyncio.gather(take_later(tx, source), empty.take(tx))

    await t.atomically(lambda tx: tx.or_else(in_turn, in_a_group, source.add))
    assert await t.atomically(source.get) == 11


@asynchronous
async def test_what_an_older_futures_callback_would_do_applies_nothing(t, cluster):
    count, future = await t.counter(0), asyncio.Future()
    gc.collect()

    def body(tx):
        count.add(tx)
        future.add_done_callback(lambda _: count.add(tx))
        tx.after_commit(future.cancel)

    with pytest.raises(tessel.Misuse, match="still held"):
        await t.atomically(body)
    assert await t.atomically(count.get) == 0


@asynchronous
async def test_a_body_commits_beside_a_slow_task_of_an_abandoned_gather(t, cluster):
    empty, has_ended = await t.counter(0), asyncio.Event()

    async def slowly(tx):
        await has_ended.wait()
        await empty.get(tx)

    async def branch(tx):
        await asyncio.gather(slowly(tx), empty.take(tx))

    try:
        await t.atomically(lambda tx: tx.or_else(branch, empty.add))
    finally:
        has_ended.set()


@asynchronous
async def test_such_a_task_does_not_excuse_other_work_that_has_the_same_tx(t, cluster):
    empty, kept, has_ended = await t.counter(0), [], asyncio.Event()

    async def slowly(tx):
        kept.append(tx)
        await has_ended.wait()

    async def branch(tx):
        await asyncio.gather(slowly(tx), empty.take(tx))

    with pytest.raises(tessel.Misuse, match="still held"):
        await t.atomically(lambda tx: tx.or_else(branch, empty.add))
    has_ended.set()
