"""An iterator that an operation is given has the same items in every attempt and branch."""

import asyncio
import csv
import sqlite3
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from test_aio import asynchronous

import tessel


@pytest.fixture
def twice(t):
    """Runs a body whose first attempt loses a conflict."""
    version = t.var(0)

    def conflicting(tx, body):
        version.write(tx, version.read(tx) + 1)
        if tx.attempt == 1:
            pool.submit(t.atomically, version.modify, lambda it: it + 1).result()
        return body(tx), tx.attempt

    def run(body):
        result, attempts = t.atomically(conflicting, body)
        assert attempts > 1
        return result

    with ThreadPoolExecutor(1) as pool:
        yield run


def test_a_rerun_gets_the_items_again(t, twice):
    lots = t.record_map(["count"])
    pairs = zip("ab", [{"count": 1}, {"count": 2}], strict=True)
    assert twice(lambda tx: lots.insert_many(tx, pairs)) == 2
    keys = iter("ba")
    assert twice(lambda tx: lots.get_many(tx, keys)) == [{"count": 2}, {"count": 1}]
    keys = iter("ba")
    assert twice(lambda tx: lots.field_many(tx, keys, "count")) == [2, 1]
    cells = iter([t.var(3)])
    assert twice(lambda tx: tx.read_many(cells)) == [3]


@asynchronous
async def test_a_later_branch_gets_the_items_again(t, cluster):
    lots, pairs = await t.map(), enumerate("ab")

    async def abandoned(tx):
        await lots.insert_many(tx, pairs)
        tx.retry()

    await t.atomically(lambda tx: tx.or_else(abandoned, lambda tx: lots.insert_many(tx, pairs)))
    assert await t.atomically(lots.len) == 2


def test_an_iterator_that_the_body_makes_may_hold_its_tx(t):
    lots, cells = t.map(), [t.var("a")]
    assert t.atomically(lambda tx: lots.get_many(tx, map(tx.read, cells))) == [None]


def test_the_rest_of_an_iterator_that_failed_is_not_taken_for_the_whole(t):
    lots, keys = t.map(), map(int, "1x2")

    def body(tx):
        tx.catch(lambda tx: lots.get_many(tx, keys), lambda *_: None)
        return lots.get_many(tx, keys)

    with pytest.raises(tessel.Misuse, match="pass a list"):
        t.atomically(body)


def test_an_iterator_that_can_be_refilled_never_gives_old_items(t, twice):
    lots, row = t.map(), "select ?, 0 where ?"
    with closing(sqlite3.connect(":memory:")) as database:
        cursor = database.cursor()

        def body(tx):
            queries = ("a", True), ("b", True), ("c", False)
            return [lots.insert_many(tx, cursor.execute(row, it)) for it in queries]

        assert twice(body) == [1, 1, 0]
        cursor.execute(row, ("d", True))
        with pytest.raises(tessel.Misuse, match="pass a list"):
            twice(lambda tx: lots.insert_many(tx, cursor))


def test_a_wrapper_of_a_generator_is_not_taken_for_empty_in_a_rerun(t, twice):
    lots, pairs = t.map(), enumerate("ab")

    class Progress:
        def __iter__(self):
            yield from pairs

    bar = Progress()
    with pytest.raises(tessel.Misuse, match="pass a list"):
        twice(lambda tx: lots.insert_many(tx, bar))


def test_a_rerun_does_not_go_on_from_the_bad_row_of_an_iterator(t):
    prices, quota, rows = t.map(), t.counter(5), csv.reader(["a,1", "", "c,3"])

    def body(tx):
        quota.deduct(tx, 1)  # It is presumed, so an error causes a rerun.
        prices.insert_many(tx, rows)

    with pytest.raises(tessel.Misuse):
        t.atomically(body)
    assert not t.atomically(prices.items)


def test_a_call_lets_go_of_the_iterators_that_its_earlier_attempts_made(t):
    version, made = t.var(0), []

    def body(tx):
        bins = (it for it in [version])
        made.append(weakref.ref(bins))
        [seen] = tx.read_many(bins)
        if seen < 10:
            pool.submit(t.atomically, version.write, seen + 1).result()
            tx.retry()
        return sum(it() is not None for it in made)

    with ThreadPoolExecutor(1) as pool:
        assert t.atomically(body) <= 2


@asynchronous
async def test_an_async_call_lets_go_of_the_iterators_that_its_earlier_attempts_made(t, cluster):
    version, made = await t.var(0), []

    async def body(tx):
        bins = (it for it in [version])
        made.append(weakref.ref(bins))
        [seen] = await tx.read_many(bins)
        if seen < 10:
            changes.put_nowait(seen + 1)
            tx.retry()
        return sum(it() is not None for it in made)

    async def change():
        for _ in range(10):
            await t.atomically(version.write, await changes.get())

    changes = asyncio.Queue()
    kept, _ = await asyncio.gather(t.atomically(body), change())
    assert kept <= 2
