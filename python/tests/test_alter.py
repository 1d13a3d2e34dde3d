"""Altering ordered maps whose keys and records have Python's types."""

import threading
import uuid
from dataclasses import dataclass
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from typing import Any

import pytest
from conftest import PATIENCE, Cluster

import tessel

NOON = datetime(2031, 5, 1, 12, tzinfo=timezone.utc)
KEYS: dict[str, Any] = {
    "times": lambda n: (NOON + timedelta(hours=n)).astimezone(timezone(timedelta(hours=n % 5))),
    "uuids": lambda n: uuid.UUID(int=n << 100),
    "floats": lambda n: n / 2 - 3,
    "bytes": lambda n: bytes([n]) * n,
    "tuples": lambda n: (None, f"{n:03}"),
}


@dataclass
class Lot:
    price: Decimal
    owner: uuid.UUID
    count: int


@pytest.mark.parametrize("kind", KEYS)
def test_each_kind_of_key_finds_its_record_after_a_copy(t: tessel.Tessel, kind: str) -> None:
    lots, keys = t.ordered_map(), [(KEYS[kind](n), n % 2) for n in range(40)]
    t.load(lots, {key: {"day": -n, "count": n} for n, key in enumerate(keys)})
    before = t.atomically(lots.range)
    t.alter(lots, add_indexes={"day": ["day"]}, counters=["count"], spread=True, partition_by=1)
    assert t.atomically(lots.range) == before
    assert t.atomically(lots.range, index="day") == before[::-1]
    for n, key in enumerate(keys):
        t.atomically(lots.take, key, "count", n)
        assert len(t.atomically(lots.range, prefix=key[:1])) == 1
        assert t.atomically(lots.remove, key) == {"day": -n, "count": 0}
    assert t.atomically(lots.range, index="day") == t.atomically(lots.range) == []


def test_a_typed_map_shows_its_decimals_and_the_command_asks(
    t: tessel.Tessel, cluster: Cluster, capfd: pytest.CaptureFixture[str]
) -> None:
    lots = t.ordered_map().of(str, Lot)
    t.load(lots, {it: Lot(Decimal(it), uuid.uuid4(), 0) for it in ["10", "9.5"]})
    with pytest.raises(Exception, match="non-zero"):
        cluster.ask("alter", lots.id, "--add-index=price=price")
    assert "--number price" in capfd.readouterr().err
    with pytest.raises(tessel.Misuse, match="no field `colour`"):
        t.alter(lots, add_indexes={"colour": ["colour"]})
    assert t.alter(lots, add_indexes={"price": ["price"], "owner": ["owner"]})
    assert [key for key, _ in t.atomically(lots.range, index="price")] == ["9.5", "10"]


def test_a_copy_keeps_what_the_records_refer_to_and_wakes_a_parked_call(lone: Cluster) -> None:
    with tessel.connect(lone.address) as t, tessel.connect(lone.address) as other:
        t.register("lots", lots := t.ordered_map())
        t.atomically(lambda tx: [lots.insert(tx, n, {"note": tx.var(n), "n": 0}) for n in range(9)])
        found: list[Any] = []
        wait = other.lookup("lots").wait_for
        waiter = threading.Thread(
            target=lambda: found.append(other.atomically(wait, 9, timeout=PATIENCE))
        )
        waiter.start()
        t.alter(lots, counters=["n"], hosts=[t.new_host(), t.new_host()])
        lone.outlast_garbage()
        notes = t.atomically(lambda tx: [it["note"].read(tx) for _, it in lots.range(tx)])
        assert notes == list(range(9))
        t.atomically(lots.insert, 9, {"n": 1})
        waiter.join()
        assert found == [{"n": 1}]


def test_a_commit_with_a_deferred_take_learns_the_new_layout(lone: Cluster) -> None:
    with tessel.connect(lone.address) as t, tessel.connect(lone.address) as other:
        t.register("lots", lots := t.ordered_map())
        t.atomically(lots.insert, 1, {"day": 0})
        stale, jobs = other.lookup("lots"), other.queue()

        def work(tx: tessel.Tx, day: int) -> Any:
            stale.insert(tx, 1, {"day": day})
            return tx.take_later(jobs)

        for day, changes in enumerate([{}, {"add_indexes": {"day": ["day"]}}, {"spread": True}]):
            t.alter(lots, **changes)
            other.atomically(jobs.push, day)
            assert other.atomically(work, day + 1).get() == day
            assert not day or t.atomically(lots.first, index="day", equal=day + 1)
