"""Nodes whose disks or memory fill up."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from conftest import PATIENCE
from machines import machines, needs_small_disks

import tessel


def fill(t, bag, *items):
    """Adds the items to the bag again and again, until they are refused."""
    with suppress(tessel.Full):
        while True:
            t.atomically(lambda tx: [bag.put(tx, it) for it in items], timeout=PATIENCE)


def rewrite(t, pages, size, times):
    """Rewrites each page from a thread of its own."""

    def run(page):
        for _ in range(times):
            t.atomically(page.write, os.urandom(8) * (size // 8), timeout=PATIENCE)

    with ThreadPoolExecutor(len(pages)) as pool:
        list(pool.map(run, pages))


@needs_small_disks
@pytest.mark.parametrize("count", [1, 3])
def test_rewrites_leave_room_for_a_snapshot(tmp_path, capfd, count):
    with (
        machines(count, tmp_path, disks_mib=dict.fromkeys(range(count), 120)) as cluster,
        tessel.connect(cluster.address) as t,
    ):
        bag, pages = t.bag(), [t.var(bytes(500_000)) for _ in range(8)]
        # A snapshot of tiny items is slow for its size.
        fill(t, bag, *range(5000))
        rewrite(t, pages, 500_000, times=60)
        assert t.atomically(bag.take, timeout=PATIENCE) in range(5000)
    assert "no room for a snapshot" not in capfd.readouterr().err


@needs_small_disks
def test_a_failures_reason_counts_as_growth(tmp_path):
    with (
        machines(1, tmp_path, disks_mib={0: 100}) as cluster,
        tessel.connect(cluster.address) as t,
    ):
        bag, jobs = t.bag(), t.work_queue(5)
        t.atomically(lambda tx: [jobs.put(tx, it) for it in range(2)])
        cluster.nodes[0].fill_disk(but_mib=15)
        fill(t, bag, b"x")
        lease = t.atomically(jobs.claim, 600).lease
        with pytest.raises(tessel.Full):
            t.atomically(lease.fail, "x" * 3000, 600)
        t.atomically(lease.fail, "down", 600)
        t.atomically(jobs.claim, 0.01)
        assert t.atomically(jobs.claim, 600, timeout=PATIENCE).tries == 2
