"""What only Python's snapshots have. The conformance suite has the rest."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from threading import Event

import pytest

import tessel


@dataclass
class Bin:
    sku: str
    count: int


def test_a_scan_gives_the_maps_types_and_the_state_at_the_start(t):
    bins = t.spread_map(t.hosts()).of(tuple[int, int], Bin)
    due = {(n, 0): Bin(f"sku{n}", n) for n in range(3000)}
    t.atomically(lambda tx: [bins.insert(tx, key, bin) for key, bin in due.items()])
    with t.snapshot() as s:
        t.atomically(bins.remove, (7, 0))
        assert dict(s.scan(bins)) == due


def test_threads_share_a_snapshot(t):
    cells = [t.var(n) for n in range(20)]
    with t.snapshot() as s, ThreadPoolExecutor(4) as pool:
        assert list(pool.map(lambda cell: cell.read(s), cells)) == list(range(20))


def test_a_thread_does_not_take_the_retry_of_anothers_branch(t):
    empty, has_retried, may_end = t.queue(), Event(), Event()

    def retry_slowly(s):
        try:
            empty.peek(s)
        finally:
            has_retried.set()
            may_end.wait()

    def succeed(s):
        other = pool.submit(s.or_else, retry_slowly, lambda _: "empty")
        has_retried.wait()
        return other

    with t.snapshot() as s, ThreadPoolExecutor(1) as pool:
        other = s.or_else(succeed, lambda _: None)
        may_end.set()
        assert other and other.result() == "empty"


def test_a_retry_in_a_snapshot_counts_wherever_it_was_raised_or_swallowed(t):
    empty = t.queue()

    def swallow(s):
        with suppress(Exception):
            empty.peek(s)

    def catch(s):
        return s.catch(empty.peek, lambda *_: "caught")

    with t.snapshot() as s, ThreadPoolExecutor(1) as pool:
        for first in (swallow, catch, lambda s: pool.submit(empty.peek, s).result()):
            assert s.or_else(first, lambda _: "empty") == "empty"
    for read in (swallow, catch):
        with pytest.raises(tessel.Misuse, match="never changes"), t.snapshot() as s:
            read(s)


def test_a_snapshot_ends_with_its_block(t):
    counters = t.counters(3)
    with t.snapshot() as s:
        unread = s.scan(counters)
    with pytest.raises(tessel.Misuse):
        list(unread)
