"""An error means that nothing was applied, in the calls that are not `atomically` too."""

import asyncio
import contextlib
import gc
import itertools
import multiprocessing
import random
import sys
from concurrent.futures import ProcessPoolExecutor

import pytest
from conftest import PATIENCE, cluster_of, eventually
from test_aio import asynchronous

import tessel
import tessel.aio


@pytest.mark.parametrize("verb", ["save", "seek"])
def test_a_save_that_runs_out_of_time_says_truly_whether_it_was_applied(t, verb):
    var, dice, limit = t.var(0), random.Random(0), 0.002
    with t.feed(f"timed-{verb}", var) as feed:
        saved = feed.position()
        for number in range(1, 150):
            t.atomically(var.write, number)
            position = feed.next()[-1].position
            try:
                getattr(feed, verb)(position, timeout=limit * dice.random())
                is_applied, limit = True, limit * 0.8
            except tessel.InDoubt as doubt:
                is_applied = t.resolve(doubt.id)
                if verb == "seek":
                    with pytest.raises(tessel.Misuse, match="seek again"):
                        feed.next(timeout=1)
                    feed.seek(position)
                    is_applied = True
            except tessel.Timeout:
                is_applied, limit = False, limit * 1.2
            if is_applied:
                with pytest.raises(tessel.FeedLost, match="cannot go back"):
                    feed.save(saved)
                saved = position
            else:
                feed.save(saved)
    t.drop_feed(f"timed-{verb}")


def test_an_open_or_a_drop_that_runs_out_of_time_changes_nothing(lone):
    def is_listed():
        return "timed" in lone.output("feed", "--list")

    dice, limit = random.Random(0), 0.004
    with tessel.connect(lone.address) as t:
        for _ in range(100):
            call = t.drop_feed if (was_listed := is_listed()) else t.feed
            try:
                call("timed", timeout=limit * dice.random())
                assert is_listed() != was_listed
                limit *= 0.7
            except tessel.InDoubt as doubt:
                t.resolve(doubt.id)
                t.drop_feed("timed")
            except tessel.Timeout:
                assert is_listed() == was_listed
                limit *= 1.1


def test_a_commit_is_still_in_doubt_when_resolve_runs_out_of_time(lone):
    with tessel.connect(lone.address) as t:
        count = t.counter()
        with lone.paused():
            with pytest.raises(tessel.InDoubt) as first:
                t.atomically(count.add, timeout=0.2)
            for resolve in (t.resolve, t.resolve_with_results):
                with pytest.raises(tessel.InDoubt) as again:
                    resolve(first.value.id, timeout=0.1)
                assert again.value.id == first.value.id


def test_a_body_does_not_exit_because_of_what_it_has_only_presumed(t):
    empty = t.counter(0)

    def exit_if_stocked(tx):
        empty.deduct(tx)
        sys.exit()

    assert t.atomically(lambda tx: tx.or_else(exit_if_stocked, lambda _: "short")) == "short"


def test_a_body_cannot_take_a_transaction_that_its_feed_has_fetched(t):
    var = t.var(0)
    with t.feed(of=var) as feed:
        for number in range(1, 5):
            t.atomically(var.write, number)
        next(feed)
        for read in (lambda _: next(feed), lambda _: feed.next()):
            with pytest.raises(tessel.Misuse):
                t.atomically(read)


@asynchronous
async def test_a_cancelled_save_is_in_doubt_if_it_may_be_applied(t, lone):
    var, dice, span = await t.var(0), random.Random(0), 0.002
    feed = await t.feed("cancelled", var)
    saved = await feed.position()
    for number in range(1, 300):
        await t.atomically(var.write, number)
        position = (await feed.next())[-1].position
        saving = asyncio.create_task(dice.choice([feed.save, feed.seek])(position))
        await asyncio.sleep(span * dice.random())
        span *= 1.2 if saving.cancel() else 0.8
        try:
            is_applied = await saving is None
        except tessel.InDoubt as doubt:
            is_applied = await t.resolve(doubt.id)
        except asyncio.CancelledError:
            is_applied = False
        with pytest.raises(tessel.FeedLost) if is_applied else contextlib.nullcontext():
            await feed.save(saved)  # A saved position cannot go back.
        await feed.seek(saved := position)


@asynchronous
async def test_a_cancelled_drop_is_in_doubt_if_it_may_be_applied(t, lone):
    var, dice, span = await t.var(0), random.Random(0), 0.002
    for _ in range(100):
        feed = await t.feed("dropped", var)
        try:
            await asyncio.wait_for(t.drop_feed("dropped"), span * dice.random())
            span *= 0.8
        except tessel.InDoubt as doubt:
            await t.resolve(doubt.id)
        except asyncio.TimeoutError:
            span *= 1.2
            await feed.save(await feed.position())
        await t.drop_feed("dropped")


def test_a_feed_gives_nothing_from_before_a_seek_that_is_in_doubt(t):
    var, dice, limit = t.var(0), random.Random(0), 0.002
    with t.feed("adrift", var) as feed:
        for number in itertools.count(1, 3):
            for step in range(3):
                t.atomically(var.write, number + step)
            with t.snapshot() as s:
                position = s.position()
            next(feed)
            try:
                feed.seek(position, timeout=limit * dice.random())
                limit *= 0.8
            except tessel.Timeout:
                limit *= 1.2
                feed.seek(position)
            except tessel.InDoubt:
                break
        with pytest.raises(tessel.Misuse, match="seek again"):
            next(feed)


def test_a_seek_that_has_applied_nothing_leaves_its_feed_usable(lone):
    with tessel.connect(lone.address) as t, t.feed(of=(var := t.var(0))) as feed:
        t.atomically(var.write, 1)
        with t.snapshot() as s:
            position = s.position()
        with lone.paused(), pytest.raises(tessel.Timeout):
            feed.seek(position, timeout=0.1)
        assert next(feed).changes[0].value == 1


@pytest.mark.parametrize("block", ["feed", "snapshot"])
def test_a_block_that_cannot_be_left_cleanly_keeps_a_doubt(t, cluster, block):
    def enter(client):
        return client.feed(None, t.var(0)) if block == "feed" else client.snapshot()

    async def in_asyncio():
        async with (
            await tessel.aio.connect(cluster.address) as client,
            contextlib.AsyncExitStack() as blocks,
        ):
            await blocks.enter_async_context(
                await enter(client) if block == "feed" else enter(client)
            )
            await client.close()
            raise tessel.InDoubt("id")

    with pytest.raises(tessel.InDoubt), enter(client := tessel.connect(cluster.address)):
        client.close()
        raise tessel.InDoubt("id")
    with pytest.raises(tessel.InDoubt):
        asyncio.run(in_asyncio())


def take_in_doubt(address, in_worker, is_job=False):
    """Leaves the take of an item with a handle in doubt, though applied, and closes."""
    with tessel.connect(address) as t:
        orders, limit = t.work_queue(3) if is_job else t.bag(), 0.002

        def order(tx):
            orders.put(tx, tx.var("tea"))

        def take(tx):
            if in_worker:
                orders.len(tx)
            tx.claim_later(orders, seconds=600) if is_job else tx.take_later(orders)

        while True:
            t.atomically(order)
            try:
                t.atomically(take, timeout=limit)
                limit *= 0.8
            except tessel.Timeout:
                limit *= 1.1
            except tessel.InDoubt as doubt:
                if t.resolve(doubt.id):
                    return doubt.id


@pytest.mark.parametrize("in_worker", [False, True])
def test_a_doubts_item_keeps_its_variables_after_a_close_until_it_is_asked_for(lone, in_worker):
    id = take_in_doubt(lone.address, in_worker)
    gc.collect()
    lone.outlast_garbage()
    with tessel.connect(lone.address) as t:
        items = [it.get() for it in t.resolve_with_results(id)]
        assert [t.atomically(it.read) for it in items] == ["tea"]
        garbage = items.pop().id
        gc.collect()
        eventually(lambda: lone.is_collected(garbage))


@pytest.mark.parametrize("in_worker", [False, True])
@pytest.mark.parametrize("is_job", [False, True])
def test_a_doubts_item_keeps_its_variables_as_long_as_its_outcome(tmp_path, in_worker, is_job):
    """Nothing else leads to the item's variable, or to the queue of a job's lease."""
    settings = {"TESSEL_RECLAIM_EVERY": "0.1", "TESSEL_KEEP_OUTCOMES": "100000"}
    with cluster_of(1, tmp_path, **settings) as cluster:
        with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
            id = pool.submit(take_in_doubt, cluster.address, in_worker, is_job).result(PATIENCE)
        for _ in range(2):
            for _ in range(5):
                cluster.outlast_garbage()
            with tessel.connect(cluster.address) as t:
                [item] = [it.get() for it in t.resolve_with_results(id)]
                assert t.atomically((item.job if is_job else item).read) == "tea"
                assert not is_job or t.atomically(item.lease.expires) is not None
                del item
            gc.collect()
