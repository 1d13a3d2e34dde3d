"""One language fills an ordered map with seeded random entries, and each language uses them.

A plain sorted list gives the right answers. Keys are also stored by one type and listed by
another. Set $TESSEL_SEED to try other entries.
"""

import json
import operator
import os
import random
import re
import subprocess
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from typing import Any, NamedTuple
from uuid import UUID

import pytest
from clusters import PATIENCE, cluster_of
from harness import exact, from_wire
from programs import BUILD, LANGUAGES
from test_generated import everyone, integer, to_wire  # noqa: F401

import tessel
from tessel._native import Reference

SEED = os.environ.get("TESSEL_SEED", "1")
ENTRIES, RANGES = 30, 24
COMPARISONS = {
    "start": operator.ge,
    "after": operator.gt,
    "before": operator.lt,
    "through": operator.le,
    "equal": operator.eq,
}
EDGES = [*COMPARISONS, "prefix", "prefix"]
MAP = ["get", "map"]


class Sample(NamedTuple):
    stored: Any
    #: What Python compares in its place.
    rank: Any


def number(draw):
    value = draw.choice([integer(draw), draw.randint(-3, 3), draw.randint(-3, 3) + 0.5])
    return Sample(value, value)


def word(draw):
    text = "".join(draw.choices("a1\0é𝄞", k=draw.randrange(4)))
    text = draw.choice(["", "2031-05-01T10:00:00Z/"]) + text
    return Sample(text, text)


def code(draw):
    """Text that has the shape of a day or begins as a time does, but is neither."""
    day = f"{draw.choice(['', '+', '-'])}{draw.choice([4420, 7495123])}-{draw.randint(13, 15)}-67"
    text = draw.choice([day, day, f"01:02:03:0{draw.randrange(3)}"])
    return Sample(text, text)


def octets(draw):
    value = bytes(draw.choices([0, 1, 255], k=draw.randrange(4)))
    return Sample(value, value)


def pair(draw):
    items = [draw.randrange(3), draw.choice(["a", "ab", "b"])][: draw.randint(1, 2)]
    return Sample(items, items)


def zoned(draw):
    zone = timezone(timedelta(minutes=draw.choice([0, 0, -570, 60, 840])))
    since = timedelta(hours=draw.randrange(48), microseconds=draw.choice([0, 1, 500_000]))
    return datetime(2031, 12, 31, tzinfo=zone) + since


def instant(draw):
    time, cycles = zoned(draw), draw.choice([0, 0, 0, 0, -6, -40, 20, 2_000_000])
    year = f"{time.year + 400 * cycles:{'+05' if cycles else ''}}"
    rest = time.isoformat()[4:].replace("+00:00", draw.choice(["Z", "+00:00"]))
    return Sample(year + rest, (cycles, time))


def time_of_day(draw):
    time = zoned(draw).timetz()
    return Sample(time.isoformat(), time)


def decimal(draw):
    value = Decimal(draw.choice([0, 1, 10, 95, -1, -10, -95])).scaleb(draw.randint(-9, 3))
    return Sample(str(value), value)


def lots_of(draw):
    """A kind of key for a map that is partitioned. Few of its keys differ in their first items."""
    first = draw.choice(KEYS)
    firsts = [first(draw) for _ in range(6)]

    def lot(draw):
        items = [draw.choice(firsts), *(number(draw) for _ in range(draw.randint(1, 2)))]
        return Sample([it.stored for it in items], [it.rank for it in items])

    return lot


KEYS = [number, word, code, octets, pair, instant, time_of_day]
NIL = Sample(None, None)


def rank(sample):
    return () if sample is NIL else (sample.rank,)


class Model:
    """The entries of one map. Its records have the indexed fields `a` and `b`, and a counter."""

    def __init__(self, draw, first, partition_by=0):
        self.draw, self.rows, self.partition_by = draw, [], partition_by
        key = lots_of(draw) if partition_by else draw.choice(KEYS)
        self.kinds = {"key": key, "a": first, "b": draw.choice([*KEYS, decimal])}
        for _ in range(ENTRIES):
            row = {name: self.fresh(name) for name in self.kinds} | {"count": Sample(0, 0)}
            if all(row["key"].rank != other["key"].rank for other in self.rows):
                self.rows.append(row)

    def fresh(self, name):
        return NIL if name != "key" and self.draw.random() < 0.1 else self.kinds[name](self.draw)

    def creation(self, hosts):
        numbers = [name for name in "ab" if self.kinds[name] is decimal]
        schema = ["schema", *map(to_wire, [{"a": ["a"], "ab": ["a", "b"]}, ["count"], numbers])]
        if self.partition_by:
            return ["new.spread_ordered_map", to_wire(hosts * 7), [*schema, self.partition_by]]
        return ["new.ordered_map", schema]

    def bound(self, edge, fields):
        """A bound on an order, and the test of whether a row is within it."""
        draw, like, first = self.draw, self.draw.choice(self.rows), fields[0]
        samples = [draw.choice([like[it], like[it], self.fresh(it)]) for it in fields]
        given, count = samples[0].stored, draw.randint(1, len(fields))
        # Alone, nil is no bound. In a tuple, it would be a value of a field that holds tuples.
        if given is None and self.kinds[first] is pair:
            return self.bound(edge, fields)
        if given is None or (first != "key" and draw.random() < 0.5):
            given = [it.stored for it in samples[:count]]
        elif edge != "prefix" or self.kinds[first] is number:
            count = 1
        elif self.kinds[first] is decimal:
            return self.bound(edge, fields)
        elif first == "key" and self.partition_by:
            start = samples[0].rank[: draw.randint(1, 3)]
            return given[: len(start)], lambda row: row[first].rank[: len(start)] == start
        else:
            given = given[: draw.randint(1, len(given) + 1)]
            return (
                given,
                lambda row: row[first] is not NIL and row[first].stored[: len(given)] == given,
            )
        compare, ranks = COMPARISONS.get(edge, operator.eq), list(map(rank, samples[:count]))
        return given, lambda row: compare([rank(row[it]) for it in fields[:count]], ranks)

    def range(self):
        """The options of a range, and its entries."""
        draw, index = (
            self.draw,
            self.draw.choice([None, "a", "ab", *[None] * 3 * self.partition_by]),
        )
        fields, options = list(index or ["key"]), {"index": index} if index else {}
        rows = sorted(self.rows, key=lambda row: [rank(row[it]) for it in (*fields, "key")])
        for edge in dict.fromkeys(draw.choices(EDGES, k=draw.choice([0, 1, 1, 2]))):
            options[edge], is_within = self.bound(edge, fields)
            rows = list(filter(is_within, rows))
        if draw.random() < 0.5:
            options["reverse"], rows = True, rows[::-1]
        if draw.random() < 0.3:
            options["limit"] = draw.randint(1, 4)
        return options, list(map(entry, rows[: options.get("limit")]))

    def rewrites(self):
        """Changes one field of a record by each route, and yields the expressions that do so."""
        for route in ("insert", "insert_many", "remove", "add"):
            row, field = self.draw.choice(self.rows), self.draw.choice("ab")
            key = to_wire(row["key"].stored)
            if route == "add":
                row["count"] = Sample(row["count"].stored + 1, 0)
                yield ["ordered-map.add", MAP, key, "count", 1]
                yield ["ordered-map.insert", MAP, key, ["ordered-map.wait_for", MAP, key]]
                continue
            row[field] = self.fresh(field)
            if route == "remove":
                yield ["ordered-map.remove", MAP, key]
            if route == "insert_many":
                yield ["insert_many", MAP, to_wire([entry(row)])]
            else:
                yield ["ordered-map.insert", MAP, *map(to_wire, entry(row))]


def entry(row):
    return [row["key"].stored, {name: row[name].stored for name in ("a", "b", "count")}]


def with_own_times(options):
    """The options of a range, with each language's own type for the instants that it can hold."""

    def typed(it):
        if isinstance(it, list):
            return list(map(typed, it))
        is_instant = isinstance(it, str) and re.fullmatch(r"203\d-[\d:.TZ+-]+", it)
        return ["instant", it] if is_instant else it

    wired = {
        name: to_wire(it) if name == "prefix" else typed(to_wire(it))
        for name, it in options.items()
    }
    return ["map", *(part for option in wired.items() for part in option)]


@pytest.mark.parametrize(
    ("first", "partition_by"),
    [*((it, 0) for it in (*KEYS, decimal)), (number, 1), (word, 1), (instant, 1), (decimal, 2)],
)
@pytest.mark.parametrize("writer", LANGUAGES)
def test_each_language_finds_what_a_sorted_list_has(writer, first, partition_by, everyone):  # noqa: F811
    (t, drivers), name = everyone, f"{SEED} {writer} {first.__name__}{'/' * partition_by}"
    model = Model(random.Random(name), first, partition_by)

    def run(language, *expressions):
        body = ["do", ["let", "map", ["name.lookup", name]], ["list", *expressions]]
        return drivers[language].ask("atomically", body)

    drivers[writer].ask("atomically", ["name.register", name, model.creation(t.hosts())])
    run(writer, ["insert_many", MAP, to_wire(list(map(entry, model.rows)))])
    for language in LANGUAGES:
        run(language, *model.rewrites())
        keys, records = zip(*map(entry, model.rows), strict=True)
        found = run(language, *(["ordered-map.wait_for", MAP, to_wire(key)] for key in keys))
        assert exact(found) == exact(records), language
        for options, entries in (model.range() for _ in range(RANGES)):
            is_typed = language != "typescript" and model.draw.random() < 0.5  # It has only text.
            given = with_own_times(options) if is_typed else to_wire(options)
            source = MAP
            if model.draw.random() < 0.3:
                fields = [it for it in ("a", "b", "count") if model.draw.random() < 0.5]
                source = ["only", MAP, to_wire(fields)]
                entries = [[key, {name: it[name] for name in fields}] for key, it in entries]
            [found] = run(language, ["ordered-map.range", source, ["range", given]])
            assert exact(found) == exact(entries), f"{options} in {language}"


def forms_of(keys: str, nth: int) -> list[Any]:
    """Ways to store the `nth` key of a type. The first is that type's own in every language."""
    time, id = f"2031-05-01T10:00:0{nth}", UUID(int=nth)
    zoned = [f"{time}{end}" for end in (".000Z", "+00:00", ".0000Z", ".000000001Z")]
    return {
        "text": [f"{nth}", f"{nth}".encode(), nth],
        "float": [nth + 0.5, nth + 0.1, nth + 0.1 + 1e-12, nth, 2**24 + 1],
        "instant": [f"{time}Z", *zoned, f"2031-05-01T11:00:0{nth}+01:00"],
        "uuid": [id.bytes, str(id), id.hex, list(id.bytes)],
        "bin": [
            {"aisle": nth, "site": None},
            {"aisle": nth},
            {"aisle": nth, "site": None, "shelf": 1},
            {"aisle": nth, "site": "north"},
            [None, nth],
        ],
    }[keys]


@pytest.mark.parametrize("keys", ["text", "float", "instant", "uuid", "bin"])
@pytest.mark.parametrize("kind", ["map", "spread_map", "ordered_map"])
def test_a_listing_fails_or_each_key_finds_its_own_value(kind, keys, everyone):  # noqa: F811
    if (kind, keys) == ("ordered_map", "bin"):
        pytest.skip("a record has no order")
    (t, drivers), draw = everyone, random.Random(f"{SEED} {kind} {keys}")
    own, others = [forms_of(keys, nth)[0] for nth in range(3)], forms_of(keys, 0)[1:]
    mixes = [[draw.choice(forms_of(keys, draw.randrange(2))) for _ in range(3)] for _ in range(6)]
    for stored in [own, *([it] for it in others), *([own[0], it] for it in others), *mixes]:
        t.replace("relisted", map := getattr(t, kind)())
        t.load(map, zip(stored, range(len(stored)), strict=True))
        for language in LANGUAGES:
            for route in ("entries", "page", "scan"):
                relist = ["relist", ["name.lookup", "relisted"], keys, route]
                within = "snapshot" if route == "scan" else "atomically"
                reply = drivers[language].start([within, relist])[1].result(PATIENCE)
                case = f"{route} of {stored} in {language}: {reply}"
                if "error" in reply:
                    assert reply["error"] == "WrongType", case
                    assert stored is not own and language != "typescript", case  # It has no types.
                else:
                    pairs = from_wire(reply["value"])
                    assert all(value == found for value, found in pairs), case
                    assert route != "entries" or len(pairs) == t.atomically(map.len), case


def test_a_listings_keys_may_be_larger_than_one_request(everyone):  # noqa: F811
    t, drivers = everyone
    t.register("long keys", map := t.map())
    t.load(map, [({"aisle": nth, "site": "s" * 100_000}, nth) for nth in range(100)])
    for language in LANGUAGES:
        relist = ["relist", ["name.lookup", "long keys"], "bin", "entries"]
        assert sorted(drivers[language].ask("snapshot", relist)) == [[it, it] for it in range(100)]


@pytest.fixture(scope="module")
def lone(tmp_path_factory):
    """A connection, and a function that runs the `tessel` command on its cluster."""
    with cluster_of(1, tmp_path_factory.mktemp("old")) as cluster:

        def command(*words: str) -> Any:
            line = [BUILD / "tessel", *words, "--json", "--address", cluster.address]
            return json.loads(subprocess.check_output(line))

        with tessel.connect(cluster.address) as t:
            yield t, command


@pytest.mark.parametrize("entries", [2, 5, ENTRIES])
@pytest.mark.parametrize("first", [*KEYS, decimal])
def test_a_map_of_release_0_3_refuses_a_range_or_is_right_until_it_is_rebuilt(first, entries, lone):
    (t, command), model = lone, Model(random.Random(f"{SEED} {first.__name__} {entries}"), first)
    del model.rows[entries:]
    map = t.ordered_map(indexes={"a": ["a"], "ab": ["a", "b"]}, counters=["count"])
    # The layout of such a map lacks the list of numbers. A handle's first byte is its kind.
    layout = tessel.TVar(Reference(b"\0" + map._reference.__getnewargs__()[0][1:]))
    t.atomically(layout.modify, lambda it: it[:2])
    t.load(map, [entry(row) for row in model.rows])
    for is_rebuilt in (False, True):
        for options, expected in (model.range() for _ in range(4 * RANGES)):
            try:
                found = t.atomically(map.range, **options)
            except tessel.Misuse as refusal:
                assert not is_rebuilt and "order of release 0.3" in str(refusal), options
            else:
                assert found == [(frozen(key), it) for key, it in expected], options
        flags = {it: "--number" if model.kinds[it] is decimal else "--text" for it in "ab"}
        command("rebuild", map.id, *(f"{flag}={field}" for field, flag in flags.items()))


def frozen(key: Any) -> Any:
    return tuple(key) if isinstance(key, list) else key
