"""Open bugs in which a call waits, or runs again, when it need not."""

import json
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

import pytest
from conftest import BUILD, PATIENCE, Cluster, cluster_of, eventually
from machines import StillBroken, known_issue

import tessel

#: A call that waits for a paused host never ends, so any limit shows it.
SECONDS = 3


@contextmanager
def undecided(
    cluster: Cluster, body: Callable[[tessel.Tx], object], t: tessel.Tessel
) -> Iterator[None]:
    """Keeps the second of two nodes paused, with the body's commit prepared at the first.

    A commit is not begun once the pause has been noticed, so that may take several tries."""

    def is_undecided() -> bool:
        words = ["status", "--json", "--timeout", "1", "--address", cluster.address]
        report = subprocess.run([BUILD / "tessel", *words], stdout=subprocess.PIPE).stdout
        return bool(report) and any(it["undecided"] for it in json.loads(report)["hosts"])

    with ThreadPoolExecutor() as pool:
        while True:
            t.atomically(body, timeout=PATIENCE)
            with Cluster(cluster.nodes[1:]).paused():
                call = pool.submit(t.atomically, body, timeout=PATIENCE)
                if any(is_undecided() for _ in range(3)) and is_undecided():
                    yield
                    return
            wait([call])
            eventually(lambda: cluster.ask("status")["healthy"])


@known_issue
def test_known_issue_a_rerun_does_not_wait_for_what_only_its_last_attempt_read(
    tmp_path: Path,
) -> None:
    has_read, may_end = threading.Event(), threading.Event()

    def take_order(tx: tessel.Tx) -> None:
        order = rush.read(tx) or routine.read(tx)
        has_read.set()
        assert may_end.wait(PATIENCE)
        taken.write(tx, order)

    def write_to_both(tx: tessel.Tx) -> None:
        routine.write(tx, "dust")
        far.write(tx, 1)

    with (
        cluster_of(2, tmp_path) as cluster,
        tessel.connect(cluster.address) as t,
        tessel.connect(cluster.address) as other,
        ThreadPoolExecutor() as pool,
    ):
        near_host, far_host = t.hosts()
        rush, routine, taken = (t.var(it, host=near_host) for it in ("", "sweep", ""))
        far = t.var(0, host=far_host)
        call = pool.submit(t.atomically, take_order, timeout=PATIENCE)
        assert has_read.wait(PATIENCE)
        with undecided(cluster, write_to_both, other):
            other.atomically(rush.write, "pick", timeout=PATIENCE)
            may_end.set()
            has_ended = bool(wait([call], SECONDS).done)
        call.result()
        assert t.atomically(taken.read) == "pick"
        if not has_ended:
            raise StillBroken("the rerun ended only once the other host was back")


@known_issue
def test_known_issue_an_undecided_submit_does_not_stop_later_ones(tmp_path: Path) -> None:
    def submit_to_both(tx: tessel.Tx) -> None:
        near.submit(tx, "first")
        far.submit(tx, "first")

    with (
        cluster_of(2, tmp_path) as cluster,
        tessel.connect(cluster.address) as t,
        tessel.connect(cluster.address) as other,
    ):
        near, far = (t.work_queue(3, host=it) for it in t.hosts())
        with undecided(cluster, submit_to_both, other):
            try:
                t.atomically(near.submit, "later", timeout=SECONDS)
            except (tessel.Timeout, tessel.InDoubt) as error:
                raise StillBroken("a submit waited for a host that it does not use") from error


MAKER = """
import sys, tessel
with tessel.connect(sys.argv[1]) as t:
    for name, host in zip(("stock", "sold"), t.hosts(), strict=True):
        t.register(name, t.var(0, host=host))
"""
READER = """
import subprocess, sys, tessel
address, *write = sys.argv[1:]
attempts = 0

def try_an_order(tx):
    stock.write(tx, -1)
    tx.retry()

def report(tx):
    global attempts
    attempts += 1
    tx.or_else(try_an_order, lambda tx: None)
    before = stock.read(tx)
    if attempts < 10:
        for name in ("stock", "sold"):
            subprocess.run([*write, name, str(attempts)], stdout=subprocess.DEVNULL, check=True)
    return before, sold.read(tx)

with tessel.connect(address) as t:
    stock, sold = t.lookup("stock"), t.lookup("sold")
    t.atomically(report)
print(attempts)
"""


@known_issue
def test_known_issue_a_reader_that_abandons_a_write_reruns_on_a_snapshot(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each of its first nine attempts is overtaken by a write to what it has read."""
    subprocess.check_call([BUILD / "tessel", "certs", tmp_path])
    monkeypatch.setenv("TESSEL_TLS", str(tmp_path / "node"))
    monkeypatch.setenv("TESSEL_TCP", "1")
    with cluster_of(2, tmp_path / "data") as cluster:
        subprocess.check_call([sys.executable, "-c", MAKER, cluster.address])
        write = [BUILD / "tessel", "set", "--tls", tmp_path / "node", "--address", cluster.address]
        monkeypatch.setenv("TESSEL_TLS", str(tmp_path / "reader"))
        reader = [sys.executable, "-c", READER, cluster.address, *write]
        if int(subprocess.check_output(reader, timeout=PATIENCE)) >= 10:
            raise StillBroken("it ended only once the writes had stopped")


@known_issue
def test_known_issue_an_alteration_does_not_rerun_a_parked_call(lone: Cluster) -> None:
    attempts = threading.Semaphore(0)

    def wait_for_an_order(tx: tessel.Tx) -> None:
        order = orders.get(tx, 2)
        attempts.release()
        tx.check(order is not None)

    with tessel.connect(lone.address) as t, ThreadPoolExecutor() as pool:
        orders = t.ordered_map()
        t.atomically(orders.insert, 1, {"count": 1})
        call = pool.submit(t.atomically, wait_for_an_order, timeout=PATIENCE)
        assert attempts.acquire(timeout=PATIENCE)
        lone.ask("alter", orders.id, "--counter", "count")
        has_rerun = attempts.acquire(timeout=PATIENCE / 2)
        t.atomically(orders.insert, 2, {"count": 1})
        call.result()
        if has_rerun:
            raise StillBroken("the body ran again, though no entry had changed")
