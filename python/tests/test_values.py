"""What can be stored, and how Rust sees it."""

import copy
import enum
import json
import pickle
import subprocess
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from decimal import Decimal
from itertools import combinations
from pathlib import Path
from subprocess import PIPE
from typing import Annotated, Final, Generic, Literal, NamedTuple, Optional, TypedDict, TypeVar

import pytest
from conftest import BUILD, cluster_of
from typing_extensions import TypeAliasType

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
    ids=lambda it: type(it).__name__,  # A set's text differs between the processes of one run.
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


@dataclass(frozen=True, order=True, slots=True)
class Pick:
    id: int


@dataclass
class Refund:
    id: int
    amount: int


@dataclass
class Label:
    id: str


@dataclass
class Cancel:
    id: int


@dataclass
class Start:
    id: int
    kind: Literal["start"] = "start"


@dataclass
class Stop:
    id: int
    kind: Literal["stop"] = "stop"


@pytest.mark.parametrize(
    ("union", "values"),
    [
        (Pick | Refund | Label, [Refund(7, 500), Refund(7, 0.5), Pick(7), Label("7")]),
        (Start | Stop | Pick | None, [Stop(1), Start(1), Pick(1), None]),
        (list[Pick] | list[Refund], [[Refund(7, 500)], [Pick(7)], []]),
        (set[int] | tuple[str, str], [{1, 2}, ("a", "b")]),
        (Colour | str | float, ["blue", 1.5, 2]),
    ],
    ids=str,
)
def test_a_union_gives_back_what_was_put(t, union, values):
    bag = t.bag(of=union)
    for value in values:
        t.atomically(bag.put, value)
        taken = t.atomically(bag.take)
        assert (taken, type(taken)) == (value, type(value))


def test_what_a_union_cannot_tell_apart_is_neither_written_nor_guessed(t):
    for union, value in [(Pick | Cancel, Cancel(1)), (Colour | str, "RED"), (list | set, {1})]:
        with pytest.raises(tessel.BadValue, match="could be any of"):
            t.atomically(t.bag(of=list[union]).put, [value])
        with pytest.raises(tessel.BadValue, match="could be any of"):
            t.var(value, of=union)
        with pytest.raises(tessel.WrongType, match="could be any of"):
            t.atomically(t.var(value).of(union).read)
    with pytest.raises(tessel.WrongType, match="none of"):
        t.atomically(t.var(Refund(7, 500)).of(Pick | Label).read)
    newer = t.var({"id": 1, "kind": "stop", "why": "late"})
    assert t.atomically(newer.of(Start | Stop).read) == Stop(1)


def test_an_older_dataclass_keeps_the_fields_of_a_newer_one(t):
    stock = t.counter(3)
    stored = {"stock": stock, "id": 7, "amount": 500}
    var, many, bag = t.var(stored), t.var([stored, {"id": 1}]), t.bag()

    t.atomically(var.of(Pick).modify, lambda it: replace(it, id=8))
    assert list(t.atomically(var.read).items()) == list((stored | {"id": 8}).items())
    t.atomically(many.of(list[Pick]).modify, lambda all: [replace(it, id=9) for it in sorted(all)])
    assert t.atomically(many.read) == [{"id": 9}, stored | {"id": 9}]

    for kind in (Pick, Cancel):
        old = t.atomically(var.of(kind).read)
        assert (old, kind(8), repr(old)) == (kind(8), old, repr(kind(8)))
        t.atomically(bag.put, pickle.loads(pickle.dumps(copy.copy(old))))
        assert t.atomically(bag.take) == stored | {"id": 8}
        with pytest.raises(tessel.Misuse, match="dataclasses.replace"):
            t.atomically(var.of(kind).modify, lambda it, kind=kind: kind(it.id + 1))
    assert {t.atomically(var.of(Pick).read)} == {Pick(8)}


def test_equal_keys_find_one_entry(t):
    # These numbers collide in a small set, so each set lists them in the order that they came.
    sets = [{frozenset(order), frozenset([1, 2])} for order in ([0, 8], [8, 0])]
    for first, second in [({"a": 1, "b": 2}, {"b": 2, "a": 1}), (0.0, -0.0), sets]:
        table = t.map()
        t.atomically(table.insert, [first], "found")
        assert t.atomically(table.insert, [second], "again") == "found"
        assert t.atomically(table.len) == 1


def test_abstract_and_annotated_types_are_read_as_they_say(t):
    value = {"a": [Pick(1)]}
    var = t.var(value, of=Annotated[Mapping[str, Sequence[Pick]], "picks"])
    assert t.atomically(var.read) == value


def test_what_would_come_back_as_something_else_is_an_error(t):
    with pytest.raises(tessel.BadValue, match="IntFlag"):
        t.var(enum.Flag("Mode", "READ WRITE")(0))
    with pytest.raises(tessel.BadValue, match="two keys"):
        t.var({Colour.RED: 1, "RED": 2})


def back_up_keys_of_handles(folder, as_key, sizes):
    """Backs up a map and a spread map, which have an entry for each group of some handles."""
    with cluster_of(3, folder / "old") as cluster, tessel.connect(cluster.address) as t:
        docks = [t.var(0, host=host) for host in sorted(t.hosts() * 2, reverse=True)[:5]]
        maps = [t.map(), t.spread_map(t.hosts())]
        for number, group in enumerate(groups_of(docks, sizes)):
            for lanes in maps:
                t.atomically(lanes.insert, as_key(group), number)
        t.register("lanes", t.var([docks, maps]))
        cluster.ask("backup", folder / "backup", "--timeout", "90")


def groups_of(docks, sizes):
    return [group for size in sizes for group in combinations(docks, size)]


def restoring(folder, nodes):
    place = ["--dir", folder / f"new{nodes}", "--restore", folder / "backup", "--hosts", str(nodes)]
    return [BUILD / "tessel", "up", "--nodes", str(nodes), "--json", *place]


def check_entries_after_a_restore(folder, nodes, as_key, sizes):
    with subprocess.Popen(restoring(folder, nodes), stdout=PIPE) as up:
        try:
            with tessel.connect(json.loads(up.stdout.readline())["nodes"][0]["address"]) as t:
                docks, maps = t.atomically(t.lookup("lanes").read)
                for lanes in maps:
                    for number, group in enumerate(groups_of(docks, sizes)):
                        assert t.atomically(lanes.remove, as_key(group)) == number
                    assert t.atomically(lanes.len) == 0
        finally:
            up.terminate()


def as_an_earlier_build_stored(items):
    return sorted(items, key=repr)


@pytest.mark.parametrize(
    ("stored_as", "sought_as", "sizes"),
    [
        (frozenset, set, [2, 3, 4, 5]),
        (as_an_earlier_build_stored, set, [2, 3, 4]),
        (
            lambda group: {"at": "19.90", "legs": as_an_earlier_build_stored(zip(group))},
            lambda group: {"legs": set(zip(group)), "at": PRICE},
            [2, 4],
        ),
        (
            lambda group: ("19.90", sorted(group, key=lambda it: int(it.id.split(".")[-1]))),
            lambda group: (PRICE, set(group)),
            [5],
        ),
        (lambda group: group[1:] + group[:1], lambda group: group[1:] + group[:1], [2, 5]),
    ],
    ids=["sets", "earlier sets", "earlier sets of tuples in a dict", "in order", "tuples"],
)
def test_keys_that_hold_handles_are_found_after_a_restore_merges_hosts(
    tmp_path, stored_as, sought_as, sizes
):
    back_up_keys_of_handles(tmp_path, stored_as, sizes)
    check_entries_after_a_restore(tmp_path, 1, sought_as, sizes)


def test_a_restore_that_would_hide_an_earlier_builds_large_set_is_refused(tmp_path):
    back_up_keys_of_handles(tmp_path, as_an_earlier_build_stored, [5])
    with subprocess.Popen(restoring(tmp_path, 1), stdout=PIPE, stderr=PIPE) as up:
        has_started = bool(up.stdout.readline())
        if has_started:
            up.terminate()
        assert not has_started and b"would hide its entry" in up.stderr.read()
    check_entries_after_a_restore(tmp_path, 3, set, [5])


T = TypeVar("T")


@dataclass
class Tagged(Generic[T]):
    price: T
    earlier: list[T] = field(default_factory=list)


@dataclass
class Priced(Tagged[Decimal], Generic[T]):
    label: T | None = None


class Line(TypedDict, total=False):
    price: Decimal


class Prices(list[Decimal]):
    pass


class Sku(str):
    pass


PRICE = Decimal("19.90")


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (Tagged[Decimal], Tagged(PRICE, [PRICE])),
        (Tagged[Tagged[Colour]], Tagged(Tagged(Colour.RED))),
        (Priced[Colour], Priced(PRICE, [PRICE], Colour.RED)),
        (Line, {"price": PRICE}),
        (Line | Pick, {"price": PRICE}),
        (Counter[Colour], Counter({Colour.RED: 2})),
        (OrderedDict[Colour, Decimal], OrderedDict({Colour.RED: PRICE})),
        (defaultdict[Colour, Decimal], defaultdict(None, {Colour.RED: PRICE})),
        (Prices, Prices([PRICE])),
        (Literal[Colour.RED], Colour.RED),
        (Final[Decimal], PRICE),
        (Annotated[Decimal, []], PRICE),
        (Tagged[Annotated[Decimal, {}]], Tagged(PRICE)),
        (TypeAliasType("Many", list[T], type_params=(T,))[Decimal], [PRICE]),
        (Sku, Sku("nut")),
        (bytearray, bytearray(b"a")),
    ],
    ids=str,
)
def test_a_value_is_read_as_the_type_that_is_named(t, kind, value):
    read = t.atomically(t.var(value, of=kind).read)
    assert (repr(read), type(read)) == (repr(value), type(value))


@pytest.mark.parametrize("kind", [Path, "Pick", list["Pick"], Line], ids=str)
def test_a_type_that_cannot_be_made_is_refused(t, kind):
    with pytest.raises(tessel.WrongType):
        t.atomically(t.var(["text"]).of(kind).read)


@dataclass
class Recall(Cancel):
    why: str = ""


@pytest.mark.parametrize(
    ("kind", "value"),
    [
        (Pick, Cancel(7)),
        (Cancel, Recall(7)),
        (Pick | Label, Cancel(7)),
        (dict[str, list[Pick | None]], {"a": [Cancel(7)]}),
        (Tagged[Pick], Tagged(Cancel(7))),
        (Tagged, Tagged(PRICE)),
        (Tagged, Tagged({"a": [PRICE]})),
        (str | int, PRICE),
        (Tagged[Pick | Cancel], Tagged(Cancel(7))),
        (Colour, enum.Enum("Alert", "RED").RED),
    ],
    ids=str,
)
def test_what_would_be_read_as_another_class_is_not_written(t, kind, value):
    with pytest.raises(tessel.BadValue):
        t.atomically(t.bag(of=kind).put, value)


def test_a_variable_keeps_the_class_that_it_was_made_with(t):
    for var in (t.var(Pick(7)), t.var(Cancel(7), of=Pick)):
        assert t.atomically(var.read) == Pick(7)
        with pytest.raises(tessel.BadValue, match="would become a Pick"):
            t.atomically(var.write, Cancel(7))


def test_a_listing_names_the_key_of_a_value_of_the_wrong_type(t: tessel.Tessel) -> None:
    parts = t.map()
    t.load(parts, {"sound": {"name": "nut"}, "spoilt": 7})
    typed = parts.of(str, Part)
    for body in typed.items, typed.page:
        with pytest.raises(tessel.WrongType, match="the entry with the key 'spoilt'"):
            t.atomically(body)
    with pytest.raises(tessel.WrongType, match="key 'spoilt'"), t.snapshot() as snapshot:
        list(snapshot.scan(typed))
