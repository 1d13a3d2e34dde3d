"""The blocking form of the feed, and the example that keeps a SQLite table."""

import asyncio
import dataclasses
import itertools
import os
import random
import signal
import sqlite3
import subprocess
import sys
import threading
import uuid
from contextlib import closing, suppress

import pytest
from conftest import BUILD, PATIENCE, ROOT, cluster_of, eventually
from test_aio import asynchronous

import tessel


@dataclasses.dataclass
class Job:
    count: int


def test_an_iteration_can_be_left_and_a_timeout_loses_nothing(t):
    jobs = t.map()
    with t.feed(of=jobs) as feed:
        with pytest.raises(tessel.Timeout):
            feed.next(timeout=0.01)
        for count in range(3):
            t.atomically(jobs.insert, ("dock", count), Job(count))
        first = next(feed)
        (change,) = first.changes
        assert (change.variable, change.key, change.value_as(Job)) == (jobs.id, ("dock", 0), Job(0))
        position = feed.position()
        second = feed.next()[0]
        assert first.position <= position < second.position
        assert second.changes[0].value == {"count": 1}


@asynchronous
async def test_readers_that_share_a_feed_get_every_transaction_between_them(t, cluster):
    var = await t.var(0)
    async with await t.feed(of=var) as feed:
        readers = asyncio.gather(*(anext(feed) for _ in range(5)))
        written = 0
        while not readers.done():
            await t.atomically(var.write, written := written + 1)
        await t.atomically(var.write, written := written + 1)
        seen = [it.changes[0].value for it in await readers]
        while written not in seen:
            seen += [it.changes[0].value for it in await feed.next()]
    assert sorted(seen) == list(range(1, written + 1))


def test_a_batch_whose_reply_is_interrupted_comes_again(t, monkeypatch):
    wait = type(t)._wait

    def interrupted(client, task):
        wait(client, task)
        raise KeyboardInterrupt  # A signal's handler runs as soon as the native wait returns.

    var = t.var(0)
    with t.feed(of=var) as feed:
        t.atomically(var.write, 1)
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(type(t), "_wait", interrupted)
            feed.next()
        position = feed.position()
        t.atomically(var.write, 2)
        first = feed.next(timeout=PATIENCE)[0]
        assert first.changes[0].value == 1 and position < first.position


def test_a_position_moves_with_its_transaction(t):
    orders, total = t.queue(), t.counter()
    t.feed("totals", orders).close()
    for units in (3, 4):
        t.atomically(orders.push, units)
    for expected in (3, 7):
        feed = t.feed("totals", orders)

        def count(tx, transaction, feed=feed):
            total.add(tx, transaction.changes[0].value)
            feed.save_in(tx, transaction.position)

        t.atomically(count, next(feed))
        assert t.atomically(total.get) == expected
    t.drop_feed("totals")


BINS, UNITS = 40, 100


def move_stock(t, stock, stopped):
    def move(tx, source, target):
        record = stock.get(tx, source)
        if record and stock.get(tx, target):
            stock.add(tx, target, "count", record["count"])
            stock.remove(tx, source)
        elif record:
            stock.insert(tx, target, {"sku": source, "count": record["count"] // 2})
            stock.take(tx, source, "count", record["count"] // 2)

    while not stopped.wait(0.002):
        with suppress(tessel.Unreachable):
            t.atomically(move, *(f"A{n}" for n in random.sample(range(BINS), 2)))


def test_the_example_keeps_its_table_exact_while_it_and_nodes_are_killed_and_hosts_move(tmp_path):
    def table():
        """The rows and their position. No transaction changes the total, so each state has it."""
        with closing(sqlite3.connect(tmp_path / "db")) as db, suppress(sqlite3.OperationalError):
            if rows := db.execute("select * from stock, progress").fetchall():
                assert sum(row[2] for row in rows) == BINS * UNITS
                return {row[0]: {"sku": row[1], "count": row[2]} for row in rows}, rows[0][3]
        return {}, ""

    def start():
        command = [sys.executable, ROOT / "examples/stock_table.py", tmp_path / "db"]
        return subprocess.Popen(command, env=os.environ | {"TESSEL_ADDRESS": cluster.addresses[3]})

    with closing(sqlite3.connect(tmp_path / "db")) as db:
        db.execute("pragma journal_mode = wal")  # That change fails while anyone else is reading.
    with cluster_of(4, tmp_path / "data") as cluster, tessel.connect(cluster.addresses[3]) as t:
        stock, stopped = t.spread_record_map(t.hosts(), ["count"]), threading.Event()
        full = {"sku": "tea", "count": UNITS}
        t.atomically(lambda tx: [stock.insert(tx, f"A{n}", full) for n in range(BINS)])
        t.register("stock", stock)
        movers = [threading.Thread(target=move_stock, args=(t, stock, stopped)) for _ in range(3)]
        consumer = start()
        try:
            for mover in movers:
                mover.start()
            for fault in (
                lambda: None,
                lambda: cluster.ask("drain", "2", "--no-wait", "--timeout", "90"),
                lambda: eventually(lambda: is_settled(cluster.ask("status"))),
                lambda: os.kill(cluster.nodes[0]["pid"], signal.SIGKILL),
                lambda: None,
            ):
                fault()
                before = table()[1]
                eventually(lambda before=before: table()[1] > before)
                consumer.kill()
                assert consumer.wait() == -signal.SIGKILL
                consumer = start()
            stopped.set()
            for mover in movers:
                mover.join()
            eventually(lambda: is_equal(t, stock, table()[0]))
        finally:
            stopped.set()
            consumer.kill()
            consumer.wait()


def is_settled(status):
    return status["healthy"] and not any(host["moving_to"] for host in status["hosts"])


def is_equal(t, stock, rows):
    with suppress(tessel.Unreachable):
        return dict(t.atomically(stock.items)) == rows
    return False


@dataclasses.dataclass(frozen=True)
class Bin:
    row: int


@pytest.mark.parametrize(
    ("kind", "key"), [("map", uuid.UUID(int=1)), ("map", Bin(1)), ("ordered_map", uuid.UUID(int=1))]
)
def test_a_typed_maps_keys_are_those_of_a_snapshot(t, kind, key):
    stock = getattr(t, kind)(of=(type(key), int))
    with t.feed(of=stock) as feed:
        t.atomically(stock.insert, key, 1)
        [change] = feed.next(timeout=90)[0].changes
    assert dict(t.atomically(stock.items))[key] == 1
    assert change.key == key


def change_items(tx, items, n):
    put, take = (
        (items.push, items.pop) if isinstance(items, tessel.TQueue) else (items.put, items.take)
    )
    take(tx) if n % 3 == 2 else put(tx, n % 4)


def change_entries(tx, map, n):
    if n % 4 == 3:
        map.remove(tx, (n - 3) % 7)
    elif n % 4 == 2 and hasattr(map, "add"):
        map.add(tx, (n - 1) % 7, "count", 1)
    else:
        map.insert(tx, n % 7, {"day": -n, "count": n})


COLLECTIONS = {
    "queue": (lambda t: t.queue(), change_items),
    "bag": (lambda t: t.bag(), change_items),
    "array": (lambda t: t.array(3, -1), lambda tx, it, n: it[n % 3].write(tx, n)),
    "counters": (
        lambda t: t.spread_counters(None, 3),
        lambda tx, it, n: it.at(tx, n % 3).add(tx, 1),
    ),
    "map": (lambda t: t.spread_map(), change_entries),
    "records": (lambda t: t.record_map(["count"]), change_entries),
    "ordered": (
        lambda t: t.ordered_map(indexes={"day": ["day"]}, counters=["count"]),
        change_entries,
    ),
}


@pytest.mark.parametrize("kind", COLLECTIONS)
def test_watch_prints_each_change_of_a_whole_collection(t, cluster, kind):
    make, change = COLLECTIONS[kind]
    collection = make(t)
    words = [collection.id, "--address", cluster.address, "--limit", "3"]

    def after(n):
        t.atomically(change, collection, n)
        return subprocess.check_output([BUILD / "tessel", "get", *words], text=True)

    _, first = after(0), after(1)
    with subprocess.Popen(
        [BUILD / "tessel", "watch", *words], stdout=subprocess.PIPE, text=True
    ) as watch:
        try:
            assert watch.stdout.readline() == first
            watch.send_signal(signal.SIGSTOP)
            os.waitpid(watch.pid, os.WUNTRACED)
            states = [state for state, _ in itertools.groupby([first, *map(after, range(2, 12))])]
            watch.send_signal(signal.SIGCONT)
            for state in states[1:]:
                assert watch.stdout.readline() == state
        finally:
            watch.kill()
