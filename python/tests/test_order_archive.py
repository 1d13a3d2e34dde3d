"""The example that keeps orders in a real PostgreSQL."""

import os
import runpy
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path
from typing import Any

import psycopg
import pytest
from conftest import BUILD, ROOT, cluster_of, eventually

import tessel


class Postgres:
    """A server in a folder of its own, which listens only on a socket there."""

    def __init__(self, programs: Path, folder: Path) -> None:
        self._programs, self._folder = programs, folder
        self._user = "nobody" if os.geteuid() == 0 else None  # It refuses to run as root.
        if self._user:
            shutil.chown(folder, self._user)
        self.url = f"host={folder} user=test dbname=postgres"
        self._run("initdb", "--username=test", "--auth=trust", "--no-sync")
        self.start()

    def start(self) -> None:
        options = f"-c listen_addresses= -k {self._folder}"
        self._run("pg_ctl", "start", "--log", self._folder / "log", "--options", options)

    def crash(self) -> None:
        self._run("pg_ctl", "stop", "--mode=immediate")

    def orders(self) -> dict[int, tuple[Any, ...]]:
        with suppress(psycopg.errors.UndefinedTable), psycopg.connect(self.url) as db:
            rows = db.execute("select key, record, changes, is_live from orders")
            return {row[0]: row[1:] for row in rows}
        return {}

    def _run(self, program: str, *words: Any) -> None:
        command = [self._programs / program, "--pgdata", self._folder / "data", *words]
        subprocess.run(command, check=True, user=self._user, cwd=self._folder)


@pytest.fixture
def postgres() -> Iterator[Postgres]:
    found = shutil.which("pg_ctl") or max(
        Path("/usr/lib/postgresql").glob("*/bin/pg_ctl"), default=""
    )
    if not found:
        pytest.skip("PostgreSQL is not installed")
    # Another user cannot reach pytest's own folders.
    with tempfile.TemporaryDirectory() as folder:
        server = Postgres(Path(found).resolve().parent, Path(folder))
        try:
            yield server
        finally:
            server.crash()


def start_archive(postgres: Postgres, address: str) -> subprocess.Popen[bytes]:
    command = [sys.executable, ROOT / "examples/order_archive.py", postgres.url]
    return subprocess.Popen(command, env=os.environ | {"TESSEL_ADDRESS": address})


@contextmanager
def archiving(postgres: Postgres, address: str) -> Iterator[None]:
    with start_archive(postgres, address) as archive:
        try:
            yield
        finally:
            archive.kill()


def test_each_order_is_kept_exactly_once_whatever_is_killed_and_outlasts_its_expiry(
    postgres: Postgres, tmp_path: Path
) -> None:
    def commit(body: Any, *arguments: Any) -> None:
        while True:
            with suppress(tessel.Unreachable):
                return t.atomically(body, *arguments)

    def ship(tx: tessel.Tx, key: int) -> None:
        orders.insert(tx, key, {"state": "shipped", "paid": key + 1})
        orders.expire(tx, key, 0.05)

    def sell() -> None:
        for key in count(1):
            commit(orders.insert, key, {"state": "open", "paid": 0})
            commit(orders.add, key, "paid", key)
            commit(ship, key)
            expected[key] = ({"state": "shipped", "paid": key + 1}, 3, False)
            if stopped.wait(0.01):
                return

    def start() -> subprocess.Popen[bytes]:
        return start_archive(postgres, cluster.addresses[2])

    with cluster_of(3, tmp_path) as cluster, tessel.connect(cluster.addresses[2]) as t:
        t.register("orders", orders := t.spread_record_map(t.hosts(), ["paid"]))
        t.atomically(orders.insert, 0, first := {"state": "open", "paid": 0})
        expected, stopped = {0: (first, 1, True)}, threading.Event()
        seller, archive = threading.Thread(target=sell), start()
        try:
            eventually(lambda: postgres.orders() == expected)
            seller.start()
            for fault in (
                lambda: None,
                lambda: (postgres.crash(), postgres.start()),
                lambda: os.kill(cluster.nodes[0]["pid"], signal.SIGKILL),
                lambda: None,
            ):
                fault()
                before = len(postgres.orders())
                eventually(lambda before=before: len(postgres.orders()) > before + 5)
                archive.kill()
                assert archive.wait() == -signal.SIGKILL
                archive = start()
            stopped.set()
            seller.join()
            eventually(lambda: postgres.orders() == expected)
            assert t.atomically(orders.items) == [(0, first)]
        finally:
            stopped.set()
            archive.kill()
            archive.wait()


def test_an_interrupted_first_load_leaves_no_order_out(postgres: Postgres, tmp_path: Path) -> None:
    with cluster_of(1, tmp_path) as cluster, tessel.connect(cluster.addresses[0]) as t:
        t.register("orders", orders := t.record_map(["paid"]))
        t.load(orders, {key: {"paid": key} for key in (1, 2)})
        with psycopg.connect(postgres.url) as db, psycopg.connect(postgres.url) as onlooker:
            # The load waits for this row, and is killed meanwhile.
            db.execute(runpy.run_path(str(ROOT / "examples/order_archive.py"))["SCHEMA"])
            db.commit()
            db.execute("insert into orders values ('2', '0')")
            with archiving(postgres, cluster.addresses[0]):
                eventually(
                    lambda: onlooker.execute("select from pg_locks where not granted").rowcount
                )
            db.rollback()
        t.atomically(orders.add, 1, "paid", 10)
        t.atomically(orders.insert, 3, {"paid": 3})
        for key in 1, 2, 3:
            t.atomically(orders.remove, key)
        t.atomically(orders.insert, 2, {"paid": 20})
        with archiving(postgres, cluster.addresses[0]):
            eventually(postgres.orders)
        assert postgres.orders() == {
            1: ({"paid": 11}, 1, False),
            2: ({"paid": 20}, 1, True),
            3: ({"paid": 3}, 1, False),
        }


def test_every_value_and_key_is_archived(postgres: Postgres, tmp_path: Path) -> None:
    with cluster_of(1, tmp_path) as cluster, tessel.connect(cluster.addresses[0]) as t:
        t.register("orders", orders := t.map())
        forms = [
            (uuid.UUID(int=1), {"$bytes": "00" * 15 + "01"}),
            ("a\0", {"$text": "6100"}),
            (float("-inf"), {"$f64": "-inf"}),
            ({(1, 2): None, "$ref": 2**64 - 1}, {"$[1, 2]": None, '$"$ref"': 2**64 - 1}),
            (orders, {"$ref": orders.id}),
        ]
        keys = [uuid.UUID(int=2), "\0", os.urandom(5000).hex()]

        def insert(tx: tessel.Tx, stage: int) -> None:
            for key in keys:
                orders.insert(tx, (stage, key), {"parts": [it for it, _ in forms]})

        def records() -> list[Any]:
            with suppress(psycopg.errors.UndefinedTable), psycopg.connect(postgres.url) as db:
                return [record for (record,) in db.execute("select record from orders")]
            return []

        t.atomically(insert, 1)
        with archiving(postgres, cluster.addresses[0]):
            eventually(records)
            t.atomically(insert, 2)
            eventually(lambda: len(records()) == 6)
        assert records() == [{"parts": [it for _, it in forms]}] * 6


def test_odd_orders_keep_their_counts_and_stop_nothing(postgres: Postgres, tmp_path: Path) -> None:
    with cluster_of(1, tmp_path) as cluster, tessel.connect(address := cluster.addresses[0]) as t:
        t.register("orders", orders := t.record_map(["paid"]))
        t.atomically(orders.insert, 1, {"$note": "", "paid": 1})
        with archiving(postgres, address):
            eventually(postgres.orders)
            foreign = '{"paid": 0, "part": {"$extension": 5, "$bytes": "00"}}'
            subprocess.check_call([BUILD / "tessel", "set", "orders[2]", foreign, "-a", address])
            t.atomically(orders.add, 1, "paid", 1)
            eventually(lambda: postgres.orders()[1][1] == 2)
        assert postgres.orders()[1][0] == {'$"$note"': "", "paid": 2}
        assert list(postgres.orders()[2][0]) == ["$unreadable"]
