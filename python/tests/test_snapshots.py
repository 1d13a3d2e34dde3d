"""What only Python's snapshots have. The conformance suite has the rest."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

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


def test_a_snapshot_ends_with_its_block(t):
    counters = t.counters(3)
    with t.snapshot() as s:
        unread = s.scan(counters)
    with pytest.raises(tessel.Misuse):
        list(unread)
