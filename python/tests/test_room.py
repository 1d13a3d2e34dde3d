"""Nodes whose disks or memory fill up."""

import itertools
import os
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from conftest import BUILD, PATIENCE, eventually
from machines import expect_within, known_issue, machines, needs_small_disks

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


@needs_small_disks
def test_a_majority_with_room_goes_on_growing(tmp_path):
    with (
        machines(3, tmp_path, disks_mib={0: 60}) as cluster,
        tessel.connect(cluster.addresses) as t,
    ):
        bag = t.bag(host=1)
        for _ in range(400):
            t.atomically(bag.put, bytes(250_000), timeout=PATIENCE)
        for _ in range(400):
            t.atomically(bag.take, timeout=PATIENCE)
        eventually(lambda: cluster.says("healthy"))


@needs_small_disks
def test_a_full_node_deletes_its_replicas_though_its_log_waits(tmp_path):
    with (
        machines(4, tmp_path, disks_mib={2: 200}) as cluster,
        tessel.connect(cluster.address) as t,
    ):
        page, node = t.var(bytes(200_000), host=3), cluster.nodes[2]
        node.fill_disk(but_mib=3)
        rewrite(t, [page], 200_000, times=10)
        cluster.ask("drain", "3", "--no-wait")
        eventually(lambda: not list(node.folder.glob("data/store/snapshot-*")))


def peak_mib(node):
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


def test_snapshots_end_before_they_take_a_node_past_its_memory_limit(tmp_path):
    with (
        machines(1, tmp_path, "--memory-limit", "300MiB") as cluster,
        tessel.connect(cluster.address) as t,
        ExitStack() as stack,
    ):
        pages, snapshots = [t.var(bytes(100_000)) for _ in range(400)], []
        for _ in range(10):
            snapshots.append(stack.enter_context(t.snapshot(lifetime=3600)))
            for page in pages:
                t.atomically(page.write, os.urandom(100_000))
        assert peak_mib(cluster.nodes[0]) <= 300
        with pytest.raises(tessel.Error, match="ended it"):
            pages[0].read(snapshots[0])


def test_a_follower_catches_up_within_its_memory_limit(tmp_path):
    with (
        machines(3, tmp_path, "--memory-limit", "400MiB") as cluster,
        tessel.connect(cluster.address) as t,
    ):
        bag, pages = t.bag(), [t.var(bytes(200_000)) for _ in range(8)]
        for _ in range(3):
            fill(t, bag, *[bytes(10_000)] * 100)
            time.sleep(1)
        for how in signal.SIGSTOP, signal.SIGCONT:
            cluster.nodes[2].process.send_signal(how)
            rewrite(t, pages, 200_000, times=150)
        eventually(lambda: has_caught_up(cluster))
        assert max(map(peak_mib, cluster.nodes)) <= 400


def test_scattered_deletions_end_a_shortage_of_memory(tmp_path):
    def insert(tx, first):
        for key in range(first, first + 500):
            entries.insert(tx, key, bytes(1000))

    def has_room():
        with suppress(tessel.Full):
            t.atomically(insert, next(firsts))
            return True

    with (
        machines(1, tmp_path, "--memory-limit", "200MiB") as cluster,
        tessel.connect(cluster.address) as t,
    ):
        entries, firsts = t.map(), itertools.count(step=500)
        for _ in range(3):
            while has_room():
                pass
            time.sleep(1.5)
        for first in range(0, next(firsts), 500):
            keys = range(first, first + 500, 2)
            t.atomically(lambda tx, keys: [entries.remove(tx, it) for it in keys], keys)
        for _ in range(20):
            eventually(has_room)


def test_what_scattered_deletions_free_holds_values_of_another_size(tmp_path):
    def store(keys, size):
        with suppress(tessel.Full):
            t.atomically(entries.insert_many, dict.fromkeys(keys, bytes(size)))
            return True

    with (
        machines(1, tmp_path, "--memory-limit", "200MiB") as cluster,
        tessel.connect(cluster.address) as t,
    ):
        entries, count = t.map(), 0
        for _ in range(3):
            while store(range(count, count + 500), 1000):
                count += 500
            time.sleep(1.5)
        for first in range(0, count, 500):
            keys = [it for it in range(first, first + 500) if it % 10]
            t.atomically(lambda tx, keys: [entries.remove(tx, it) for it in keys], keys)
        removed_bytes = count * 900
        for first in range(count, count + removed_bytes * 2 // 3 // 5000, 100):
            eventually(lambda first=first: store(range(first, first + 100), 5000))


def is_accepted(call, *arguments, **options) -> bool:
    with suppress(tessel.Full):
        call(*arguments, **options)
        return True
    return False


def fill_memory(store) -> int:
    """Stores batches of 500 until they are refused for good, and returns how many items fitted."""
    count = 0
    for _ in range(3):
        while is_accepted(store, range(count, count + 500)):
            count += 500
        time.sleep(1.5)
    return count


@known_issue
def test_known_issue_so_does_what_scattered_jobs_free(tmp_path):
    def submit(numbers, size=1000):
        t.atomically(lambda tx: [jobs.submit(tx, bytes(size), id=str(it)) for it in numbers])

    with (
        machines(1, tmp_path, "--memory-limit", "200MiB") as cluster,
        tessel.connect(cluster.address) as t,
    ):
        jobs = t.work_queue(1)
        count = fill_memory(submit)
        for first in range(0, count, 500):
            ids = [str(it) for it in range(first, first + 500) if it % 10]
            t.atomically(lambda tx, ids: [jobs.cancel(tx, it) for it in ids], ids)
        for first in range(count, count + count * 900 * 2 // 3 // 5000, 100):
            numbers = range(first, first + 100)
            expect_within(10, "it stays full", lambda it=numbers: is_accepted(submit, it, 5000))


def test_a_node_that_is_short_of_memory_drops_an_index(tmp_path):
    def insert(keys):
        t.atomically(lots.insert_many, {it: {"day": it, "note": bytes(1000)} for it in keys})

    with (
        machines(1, tmp_path, "--memory-limit", "200MiB") as cluster,
        tessel.connect(cluster.address) as t,
    ):
        lots, bag = t.ordered_map(indexes={"day": ["day"]}), t.bag()
        fill_memory(insert)
        fill(t, bag, bytes(1000))
        assert t.alter(lots, drop_indexes=["day"])


def test_a_burst_of_large_reads_stays_within_the_memory_limit(tmp_path):
    def read(connection):
        pages = connection.lookup("pages")
        ready.wait()
        for _ in range(3):
            assert len(connection.atomically(pages.get_many, range(8))) == 8

    with (
        machines(3, tmp_path, "--memory-limit", "256MiB") as cluster,
        tessel.connect(cluster.address) as t,
        ExitStack() as stack,
    ):
        t.register("pages", pages := t.map())
        t.load(pages, ((it, os.urandom(500_000)) for it in range(8)))
        readers = [stack.enter_context(tessel.connect(cluster.address)) for _ in range(150)]
        ready = threading.Barrier(len(readers))
        with ThreadPoolExecutor(len(readers)) as pool:
            list(pool.map(read, readers))
        assert max(map(peak_mib, cluster.nodes)) <= 256


def has_caught_up(cluster):
    with suppress(subprocess.CalledProcessError):
        hosts = cluster.ask("status")["hosts"]
        return all(len({it["applied_index"] for it in host["copies"]}) == 1 for host in hosts)


@contextmanager
def full(cluster, t):
    """Keeps a lone node's disk nearly full, whatever is deleted."""
    bag = t.bag()
    cluster.nodes[0].fill_disk(but_mib=15)
    fill(t, bag, b"x")
    yield
    with pytest.raises(tessel.Full):
        t.atomically(bag.put, b"x")


@needs_small_disks
def test_a_full_host_removes_every_key_of_an_ordered_map(tmp_path):
    with (
        machines(1, tmp_path, disks_mib={0: 100}) as cluster,
        tessel.connect(cluster.address) as t,
        ThreadPoolExecutor(8) as pool,
    ):
        logs = [t.ordered_map() for _ in range(4)]
        keys = [f"{it:08}".ljust(600, "x") for it in range(500)]
        entries = list(itertools.product(logs, keys))
        list(pool.map(lambda it: t.atomically(it[0].insert, it[1], 1), entries))
        with full(cluster, t):
            for log, key in entries:
                t.atomically(log.remove, key)
        assert [t.atomically(it.len) for it in logs] == [0] * 4


@needs_small_disks
def test_a_continuous_backup_takes_a_new_base_on_a_full_host(tmp_path):
    folder = tmp_path / "backup"
    with (
        machines(1, tmp_path, disks_mib={0: 100}) as cluster,
        tessel.connect(cluster.address) as t,
    ):
        page = t.var(bytes(200_000))
        follow = ["backup", "--follow", folder, "--keep", "1MiB", "--address", cluster.address]
        with subprocess.Popen([BUILD / "tessel", *follow]) as backup, ExitStack() as stack:
            stack.callback(backup.kill)
            eventually(lambda: bases_in(folder) == 1)
            with full(cluster, t):
                backup.send_signal(signal.SIGSTOP)
                rewrite(t, [page], 200_000, times=100)
                backup.send_signal(signal.SIGCONT)
                eventually(lambda: bases_in(folder) == 2)
                backup.terminate()
                assert backup.wait() == 0


def bases_in(folder):
    return len(list(folder.glob("*.base")))


@needs_small_disks
def test_a_full_nodes_hosts_share_what_it_keeps_for_the_feed(tmp_path):
    with (
        machines(3, tmp_path, disks_mib=dict.fromkeys(range(3), 200)) as cluster,
        tessel.connect(cluster.address) as t,
    ):
        bag, pages = t.bag(), [t.var(bytes(100_000), host=it) for it in t.hosts()]
        for _ in range(25):
            t.atomically(bag.put, bytes(1_000_000))
        feed = t.feed("stopped")
        for node in cluster.nodes:
            node.fill_disk(but_mib=52)
        fill(t, bag, b"x")
        # Each host would keep 6 MB, since a change has the value before and after.
        rewrite(t, pages, 100_000, times=30)
        with pytest.raises(tessel.FeedLost):
            while True:
                feed.next(timeout=PATIENCE)
