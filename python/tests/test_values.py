"""What can be stored, and how Rust sees it."""

import enum
from dataclasses import dataclass, field
from typing import NamedTuple, Optional

import pytest

import tessel


class Colour(enum.Enum):
    RED = 1


class Spot(NamedTuple):
    x: int
    colour: Colour


@dataclass(frozen=True)
class Part:
    name: str


@dataclass
class Order:
    parts: list[Part]
    by_part: dict[Part, tuple[int, ...]]
    spot: Spot
    tags: set[tuple[int, int]]
    either: int | Part
    inbox: tessel.TBag[Part]
    parent: Optional["Order"] = None
    notes: str = field(init=False, default="")


@pytest.mark.parametrize(
    "value",
    [None, True, 0, -(2**63), 2**64 - 1, 1.5, "", "żółw", b"\0\xff", [1, [2.0]], {"a": {1: None}}]
    + [{(1, (2, 3)): 4}, (1, 2), {3, 1}, frozenset("ab"), Colour.RED, Spot(1, Colour.RED)],
    ids=repr,
)
def test_a_value_comes_back_as_it_was(t, value):
    read = t.atomically(t.var(value).read)
    assert (read, type(read)) == (value, type(value))


def test_a_dataclass_comes_back_as_its_annotations_say(t):
    bolt, inbox = Part("bolt"), t.bag()
    first = Order([bolt], {bolt: (1, 2)}, Spot(1, Colour.RED), {(1, 2)}, 7, inbox)
    second = Order([], {}, first.spot, set(), bolt, inbox, first)
    second.notes = "late"
    t.atomically(inbox.put, bolt)
    order = t.var(second)

    read = t.atomically(order.read)
    assert read == second
    assert t.atomically(read.inbox.take) == bolt
    assert t.atomically(order.of().read)["either"] == {"name": "bolt"}
    with pytest.raises(tessel.WrongType, match="Part"):
        t.atomically(order.of(Part).read)


def test_rust_reads_what_python_writes_and_back(t, cluster):
    counter = t.counter(5)
    var = t.var({"part": Part("nut"), "count": counter, "blob": b"\x01", "pair": (1, -2.5)})
    as_json = {"part": {"name": "nut"}, "count": {"$ref": counter.id}, "blob": {"$bytes": "01"}}
    assert cluster.ask("get", var.id)["value"] == as_json | {"pair": [1, -2.5]}

    cluster.ask("set", var.id, f'[{{"name": "nut"}}, {{"$ref": "{counter.id}"}}]')
    part, found = t.atomically(var.of(tuple[Part, tessel.TCounter]).read)
    assert (part, t.atomically(found.get)) == (Part("nut"), 5)


def test_what_cannot_be_stored_is_an_error_and_applies_nothing(t):
    loop, bomb = [], []
    loop.append(loop)
    for _ in range(60):
        bomb = [bomb, bomb]
    a, b = t.var(0), t.var(0)
    bad = [(value, tessel.BadValue) for value in (object(), print, 2**64, "\ud800", loop, Part, 1j)]
    for value, error in bad + [(bytes(2**20), tessel.TooLarge), (bomb, tessel.TooLarge)]:
        with pytest.raises(error):
            t.atomically(lambda tx, it: (tx.write(a, 1), tx.write(b, it)), value)
    with pytest.raises(tessel.TooLarge):
        t.atomically(lambda tx: [tx.write(a, 1)] + [tx.var(bytes(10**6)) for _ in range(9)])
    assert t.atomically(lambda tx: tx.read_many([a, b])) == [0, 0]
