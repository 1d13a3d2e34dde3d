"""What is particular to Python in `get_many`, `insert_many` and `load`; and a busy expiry."""

import contextlib
import dataclasses
import datetime
import itertools
import subprocess
import sys
import threading

import pytest

import tessel


@dataclasses.dataclass
class Bin:
    sku: str
    count: int


def test_typed_keys_and_records_are_loaded_and_read_back(t):
    bins = t.spread_record_map(t.hosts(), ["count"], of=(frozenset[int], Bin))
    stock = {frozenset({n, -n, 99}): Bin(f"sku-{n}", n) for n in range(100, 3100)}
    reported = []
    assert t.load(bins, stock, progress=reported.append) == 3000
    assert reported == sorted(set(reported)) and len(reported) > 2 and reported[-1] == 3000
    assert t.atomically(bins.get_many, stock) == list(stock.values())
    assert t.atomically(bins.get, frozenset({99, -100, 100})) == Bin("sku-100", 100)
    assert t.atomically(bins.get_many, [frozenset()], "none") == ["none"]


@pytest.mark.parametrize(
    ("bad", "error"),
    [("ab", tessel.Misuse), ((1, 2, 3), tessel.Misuse), ((1, print), tessel.BadValue)],
)
def test_a_bad_entry_ends_a_load_once_the_chunk_before_it_is_reported(t, bad, error):
    numbers, reported = t.map(of=(int, int)), []
    with pytest.raises(tessel.PartlyLoaded) as failure:
        t.load(numbers, [*((n, n) for n in range(1000)), bad], progress=reported.append)
    assert t.atomically(numbers.len) == reported[-1] == failure.value.loaded > 0
    assert isinstance(failure.value.cause, error) and not isinstance(failure.value, tessel.Error)
    with pytest.raises(error):
        t.atomically(numbers.insert_many, [bad])


def test_a_load_that_is_cut_off_can_be_timed_out_or_interrupted(lone):
    def interrupted():
        yield from ((n, n) for n in range(100))
        raise KeyboardInterrupt

    with tessel.connect(lone.address) as t:
        numbers = t.map()
        with lone.paused():
            with pytest.raises(tessel.PartlyLoaded) as failure:
                t.load(numbers, ((n, n) for n in itertools.count()), timeout=0.2)
            assert isinstance(failure.value.cause, tessel.Timeout)
            with pytest.raises(KeyboardInterrupt):
                t.load(numbers, interrupted())
        assert not any(it.name.startswith("tessel-load") for it in threading.enumerate())
        assert t.atomically(numbers.len) == 0


@pytest.mark.parametrize("row", [{}, {"day": datetime.date(2031, 1, 1)}])
def test_a_generator_may_refill_one_row(t, row):
    def refilled():
        key = row["parts"] = [0]
        for key[0] in range(100):
            yield key, row

    for store in (t.load, lambda map, rows: t.atomically(lambda tx: map.insert_many(tx, rows))):
        store(rows := t.map(), refilled())
        stored = {key: it["parts"] for key, it in t.atomically(rows.items)}
        assert stored == {(n,): [n] for n in range(100)}


def test_a_load_works_once_the_main_thread_has_ended(t, cluster):
    program = """
import atexit, sys, tessel
t = tessel.connect(sys.argv[1])
atexit.register(lambda: print(t.load(t.map(), dict.fromkeys(range(100), 0))))
"""
    assert subprocess.check_output([sys.executable, "-c", program, cluster.address]) == b"100\n"


def test_a_load_does_not_drop_the_fields_that_its_class_lacks(t):
    @dataclasses.dataclass
    class Older:
        text: str

    stored = {"text": "old", "note": "new"}
    plain = t.map()
    t.atomically(plain.insert, 0, stored)
    older = plain.of(int, Older)
    t.atomically(older.get_many, [0])
    with pytest.raises(tessel.PartlyLoaded, match="note"):
        t.load(older, {0: Older("fresh")})
    assert t.load(older, {n: Older("x" * 500_000) for n in range(1, 21)}) == 20
    assert t.atomically(lambda tx: (plain.get(tx, 0), plain.len(tx))) == (stored, 21)


def test_a_record_expires_though_commits_across_hosts_keep_changing_its_count(t):
    first, second = t.hosts()[:2]
    bins, elsewhere = t.record_map(["count"], host=first), t.counter(0, host=second)
    t.atomically(bins.insert, "busy", {"count": 0})

    def raise_until_gone():
        with contextlib.suppress(tessel.Misuse):
            while True:
                t.atomically(lambda tx: (bins.add(tx, "busy", "count"), elsewhere.add(tx)))

    threads = [threading.Thread(target=raise_until_gone, daemon=True) for _ in range(16)]
    for thread in threads:
        thread.start()
    t.atomically(elsewhere.take, 50)
    assert t.atomically(bins.expire, "busy", datetime.timedelta(seconds=0.2))
    for thread in threads:
        thread.join()
    assert t.atomically(bins.insert_many, {"busy": {"count": 1}}) == t.atomically(bins.len) == 1
