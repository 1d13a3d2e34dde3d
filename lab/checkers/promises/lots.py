"""An ordered map whose ranges are used as plain variables, so that the usual checks judge them.

A lot is the one entry whose key begins with its number, or none at first. Each write removes that
entry, and inserts one whose key ends with the writer's token. So only a range can read a lot, and a
phantom or a stale range shows as a read of the wrong version. The map is partitioned, so a range
of one lot's keys uses one host, and any other range uses them all.
"""

import random
import time
from typing import Any

LOTS = 8
#: Entries that never change lie between the lots, so that the map has many leaves.
APART = 60


def create(t: Any, hosts: list[int]) -> Any:
    indexes = {"lot": ["lot"], "age": ["written_at"]}
    table = t.spread_ordered_map(hosts[:3], indexes=indexes, partition_by=1)
    fillers = [n for n in range(LOTS * APART) if n % APART]
    t.atomically(lambda tx: [table.insert(tx, (n,), {}) for n in fillers])
    return table


def version_of(entries: list[Any]) -> str:
    """The token of a lot that has these entries. With several, it is one that no attempt has."""
    return " and ".join(key[1] for key, _ in entries) or "0"


class Lot:
    def __init__(self, table: Any, number: int) -> None:
        self.host, self.table, self.number = table.host, table, number

    def read(self, tx: Any) -> list[Any]:
        by_key, by_index = (
            {"prefix": (self.number * APART,)},
            {"index": "lot", "equal": self.number},
        )
        source = random.choice([self.table, self.table.only("lot")])
        return [version_of(source.range(tx, **random.choice([by_key, by_index]))), None]

    def write(self, tx: Any, value: list[Any]) -> None:
        if old := self.table.last(tx, prefix=(self.number * APART,)):
            self.table.remove(tx, old[0])
        record = {"lot": self.number, "written_at": time.monotonic()}
        self.table.insert(tx, (self.number * APART, value[0]), record)


def move(a: Any) -> None:
    """Reads a few lots and another cell, and writes some of them."""
    names = [f"lot{n}" for n in a.rng.sample(range(LOTS), a.rng.randint(1, 2))]
    names += a.some_cells(a.rng.randrange(2))
    for name in names:
        a.read(name)
    for name in names:
        if a.rng.random() < 0.6:
            a.write(name)


def list_all(a: Any) -> None:
    """Reads every lot by one range, and by each index."""
    table, reverse = a.world.lots, a.rng.random() < 0.5
    everything = table.range(a.tx, reverse=reverse)
    keys, found = [key for key, _ in everything], [it for it in everything if it[1]]
    for n in range(LOTS):
        a.note("read", f"lot{n}", version_of([it for it in found if it[1]["lot"] == n]))
    a.note("same", "whether a range is in order", keys == sorted(keys, reverse=reverse), True)
    a.note("same", "the lasting keys in a range", len(keys) - len(found), LOTS * (APART - 1))
    for index, field in ("lot", "lot"), ("age", "written_at"):
        indexed = table.range(a.tx, index=index, after=None, reverse=reverse)
        expected = sorted(found, key=lambda it, field=field: it[1][field], reverse=reverse)
        a.note("same", "an index and its map", indexed, expected)
