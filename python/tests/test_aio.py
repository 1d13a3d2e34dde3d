"""What asyncio adds: gathered operations, and cancellation."""

import asyncio
import functools
import inspect

import pytest

import tessel
import tessel.aio


def asynchronous(test):
    """Runs a test on a connection to the cluster of its last fixture."""

    @functools.wraps(test)
    def run(**fixtures):
        async def main():
            async with await tessel.aio.connect([*fixtures.values()][-1].address) as t:
                await test(t, **fixtures)

        asyncio.run(main())

    signature = inspect.signature(test)
    run.__signature__ = signature.replace(parameters=[*signature.parameters.values()][1:])
    return run


@asynchronous
async def test_many_tasks_park_and_each_gets_one_job(t, cluster):
    jobs, done = await t.bag(), await t.counter(host=(await t.hosts())[1])

    @tessel.aio.transactional
    async def work(tx):
        await tx.add(done, 1)
        return await tx.take(jobs)

    takers = asyncio.gather(*(work(t) for _ in range(200)))
    await t.atomically(lambda tx: [jobs.put(tx, job) for job in range(200)])
    assert sorted(await takers) == list(range(200))
    assert await t.atomically(done.get) == 200


@asynchronous
async def test_a_retry_that_gather_swallows_still_cannot_commit(t, cluster):
    bag, var = await t.bag(), await t.var(0)

    async def body(tx):
        await asyncio.gather(bag.take(tx), tx.read(var), return_exceptions=True)
        tx.write(var, 1)

    with pytest.raises(tessel.Timeout):
        await t.atomically(body, timeout=0.3)
    assert await t.atomically(var.read) == 0


@asynchronous
async def test_an_abandoned_branch_takes_the_writes_of_its_own_tasks_with_it(t, cluster):
    empty, stock, late = await t.bag(), await t.counter(5), await t.var(0)

    async def straggle(tx):
        await asyncio.sleep(0.05)
        tx.write(late, 1)

    async def first(tx):
        await asyncio.gather(empty.take(tx), stock.take(tx, 1), straggle(tx))

    await t.atomically(lambda tx: tx.or_else(first, lambda tx: asyncio.sleep(0.1)))
    assert await t.atomically(lambda tx: tx.read_many([stock, late])) == [5, 0]


@asynchronous
async def test_branches_that_are_gathered_undo_only_their_own(t, cluster):
    counters, done = await t.counters(3, 5), []

    async def take_then(tx, counter, go_on):
        await counter.take(tx, 1)
        tx.after_commit(done.append, counter)
        await asyncio.sleep(0.01)
        tx.check(go_on)

    async def body(tx):
        await asyncio.gather(
            tx.or_else(lambda tx: take_then(tx, counters[0], False), lambda tx: None),
            tx.or_else(lambda tx: take_then(tx, counters[1], True), lambda tx: None),
            counters[2].take(tx, 1),
        )

    await t.atomically(body)
    assert await t.atomically(lambda tx: tx.read_many(counters)) == [5, 4, 4]
    assert done == [counters[1]]


@asynchronous
async def test_catch_delays_async_actions_and_nesting(t, cluster):
    var, delay, seen = await t.var(0), tessel.Delay(0.1), asyncio.Queue()

    async def fail(tx):
        await tx.write(await tx.var(0), 1)
        await tx.write(var, 1)
        await t.atomically(var.read)

    async def body(tx):
        await delay.wait(tx)
        await tx.catch(fail, lambda tx, error: tx.after_commit(seen.put, type(error)))

    await t.atomically(body)
    assert (seen.get_nowait(), await t.atomically(var.read)) == (tessel.Misuse, 0)


@asynchronous
async def test_a_check_of_a_read_that_was_not_awaited_does_not_pass(t, cluster):
    is_open = await t.var(False)

    async def enter(tx):
        read = tx.read(is_open)
        try:
            tx.check(read)
        finally:
            read.close()

    with pytest.raises(tessel.Misuse, match="await"):
        await t.atomically(enter)


@asynchronous
async def test_a_cancelled_taker_never_loses_a_job(t, cluster):
    jobs, taken = await t.queue(), []
    await t.atomically(lambda tx: [jobs.push(tx, job) for job in range(100)])

    async def take():
        try:
            return await t.atomically(jobs.pop) is not None
        except tessel.InDoubt as doubt:
            assert isinstance(doubt, asyncio.CancelledError)
            return await t.resolve(doubt.id)
        except asyncio.CancelledError:
            return False

    for step in range(100):
        taker = asyncio.create_task(take())
        await asyncio.sleep(0)
        await asyncio.sleep(step % 10 / 2000)
        taker.cancel()
        taken.append(await taker)
    assert sum(taken) + await t.atomically(jobs.len) == 100


@asynchronous
async def test_cancelling_a_commit_leaves_a_doubt_that_resolves(t, lone):
    total = await t.counter()
    with lone.paused(), pytest.raises(tessel.InDoubt) as raised:
        asyncio.get_running_loop().call_later(1, asyncio.current_task().cancel)
        await t.atomically(total.add, 1)
    assert await t.resolve(raised.value.id) == await t.atomically(total.get)


def test_a_node_of_its_own_serves_one_loop_after_another(tmp_path):
    t = asyncio.run(tessel.aio.open(tmp_path))
    var = asyncio.run(t.var(7))
    assert asyncio.run(t.atomically(var.read)) == 7
    asyncio.run(t.close())


def test_it_has_every_name_of_the_blocking_form():
    assert [name for name in tessel.__all__ if not hasattr(tessel.aio, name)] == []
    assert tessel.aio.Timeout is tessel.Timeout


@asynchronous
async def test_or_else_takes_thousands_of_branches(t, cluster):
    empty = await t.counter(0)
    assert await t.atomically(lambda tx: tx.or_else(*[empty.take] * 5000, lambda tx: 7)) == 7
