"""Seeded random values, which each language writes and each of the others writes again."""

import math
import random
import struct
from contextlib import ExitStack

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver, exact
from programs import LANGUAGES

import tessel

SEED, COUNT, ROUNDS = 1, 200, 3
#: Where MessagePack, a float or JavaScript changes how it holds an integer.
EDGES = [0, 5, 7, 8, 15, 16, 24, 31, 32, 53, 63, 64]
FLOATS = [0.0, -0.0, 2.0, -7.0, 2.0**53, -(2.0**63), 1e300, 5e-324, math.inf, -math.inf, math.nan]
NAMES = ["", "a", "0", "10", "__proto__", "constructor", "*", "secs", "größe", "𝄞\0"]


def integer(draw):
    near = draw.choice([1, -1]) * 2 ** draw.choice(EDGES) + draw.randint(-1, 1)
    return max(-(2**63), min(near, 2**64 - 1))


def text(draw):
    return "".join(draw.choices('az \0\n"é✓𝄞\ufeff\uffff', k=draw.choice([0, 1, 8, 31, 32, 256])))


def generate(draw, depth=3):
    length = draw.choice([0, 1, 2, 3, 15, 16] if depth == 1 else [0, 1, 2, 3])
    leaves = [
        lambda: draw.choice([None, True, False]),
        lambda: integer(draw),
        lambda: draw.choice(FLOATS),
        lambda: struct.unpack("d", draw.randbytes(8))[0],
        lambda: text(draw),
        lambda: draw.randbytes(draw.choice([0, 1, 16, 256])),
    ]

    def entries(key):
        return {key(): generate(draw, depth - 1) for _ in range(length)}

    nodes = [
        lambda: [generate(draw, depth - 1) for _ in range(length)],
        lambda: entries(lambda: draw.choice(NAMES)),
        lambda: entries(lambda: draw.choice([integer, text])(draw)),
    ]
    return draw.choice(leaves + 3 * nodes if depth else leaves)()


def to_wire(value):
    match value:
        case list():
            return ["list", *map(to_wire, value)]
        case dict():
            return ["map", *(to_wire(part) for entry in value.items() for part in entry)]
        case bytes():
            return ["bytes", value.hex()]
        case float():
            return ["float", repr(value).replace("inf", "Infinity").replace("nan", "NaN")]
        case int() if abs(value) >= 2**53:
            return ["int", str(value)]
    return value


def as_written_by(language, value):
    """TypeScript stores a whole number of its own as an integer, as docs/values.md says."""
    match value:
        case list():
            return [as_written_by(language, item) for item in value]
        case dict():
            return {key: as_written_by(language, item) for key, item in value.items()}
        case float() if language == "typescript" and value.is_integer() and abs(value) < 2**53:
            return value if repr(value) == "-0.0" else int(value)
    return value


@pytest.fixture(scope="module")
def everyone(tmp_path_factory):
    """A connection of the test's own, and a driver for each language."""
    with ExitStack() as stack:
        cluster = stack.enter_context(cluster_of(1, tmp_path_factory.mktemp("generated")))
        drivers = {language: stack.enter_context(Driver(language)) for language in LANGUAGES}
        for driver in drivers.values():
            driver.ask("connect", cluster.address)
        yield stack.enter_context(tessel.connect(cluster.address)), drivers


@pytest.mark.parametrize("writer", LANGUAGES)
def test_a_value_is_the_same_after_each_language_has_rewritten_it(writer, everyone):
    (t, drivers), draw = everyone, random.Random(f"{SEED} {writer}")
    values = [[generate(draw)] for _ in range(COUNT)]
    cells = t.atomically(lambda tx: tx.array(2 * COUNT, None))
    t.register(writer, cells)

    def write_all(language, start, expressions):
        writes = (["var.write", cell(start + i), it] for i, it in enumerate(expressions))
        body = ["do", ["let", "cells", ["name.lookup", writer]], *writes]
        drivers[language].ask("atomically", body)
        found = t.atomically(lambda tx: tx.read_many([cells[start + i] for i in range(COUNT)]))
        for value, stored in zip(values, found, strict=True):
            assert exact(stored) == exact(as_written_by(writer, value)), f"{language} changed it"

    def cell(index):
        return ["at", ["get", "cells"], index]

    write_all(writer, 0, map(to_wire, values))
    for rewriter in LANGUAGES:
        t.atomically(lambda tx: [cells[COUNT + i].write(tx, None) for i in range(COUNT)])
        write_all(rewriter, COUNT, (["var.read", cell(i)] for i in range(COUNT)))


def stock(draw, depth=2):
    """A record for `older`, which may have fields that its type lacks."""
    parts = [stock(draw, depth - 1) for _ in range(draw.randint(0, depth))]
    unknown = {f"new{draw.randrange(9)}": generate(draw, 1)} if draw.random() < 0.3 else {}
    fields = [("count", draw.randrange(2**40)), ("parts", parts), *unknown.items()]
    draw.shuffle(fields)
    return dict(fields)


@pytest.mark.parametrize("language", ["python", "typescript"])
def test_a_dataclass_or_a_plain_object_keeps_every_field(language, everyone):
    (t, drivers), draw = everyone, random.Random(SEED)
    t.register(name := f"stock in {language}", var := t.var(None))
    for stored in (stock(draw) for _ in range(COUNT // 4)):
        t.atomically(var.write, stored)
        drivers[language].ask("atomically", ["older", ["name.lookup", name], ["name.lookup", name]])
        assert exact(t.atomically(var.read)) == exact(stored | {"count": stored["count"] + 1})


#: The ways in which a stored parcel may not fit the drivers' types, by the field that each is in.
MISFITS = {
    "added": lambda draw: generate(draw, 1),
    "weight": lambda draw: draw.random(),
    "tags": lambda _: None,
    "seal": lambda draw: list(draw.randbytes(draw.randint(0, 3))),
}


def parcel(draw, misfit=None, depth=2):
    """A record for `take_parcel`. That field of it, or of one of its parts, does not fit."""
    count = draw.randint(0, depth)
    where = draw.randint(0, count)
    parts = [parcel(draw, misfit if at == where else None, depth - 1) for at in range(count)]
    fields = {
        "count": draw.randrange(2**40),
        "weight": draw.randrange(2**16) + 0.25,
        "tags": [text(draw) for _ in range(draw.randint(0, 2))],
        "seal": draw.randbytes(draw.randint(0, 3)),
        "parts": parts,
    }
    if misfit and where == count:
        fields[misfit] = MISFITS[misfit](draw)
    return dict(draw.sample(list(fields.items()), len(fields)))


def sealed(record):
    """Rust's `Bytes` reads a list of numbers as those bytes, as docs/values.md says."""
    return record | {"seal": bytes(record["seal"]), "parts": list(map(sealed, record["parts"]))}


@pytest.fixture
def connected(tmp_path):
    with cluster_of(1, tmp_path) as cluster, tessel.connect(cluster.address) as t:
        yield t, cluster.address


@pytest.mark.parametrize("misfit", MISFITS)
@pytest.mark.parametrize("language", LANGUAGES)
def test_a_later_transaction_keeps_every_field_or_is_refused(language, misfit, connected):
    (t, address), draw = connected, random.Random(f"{SEED} {misfit}")
    t.register(name := f"{misfit} in {language}", bag := t.bag())
    found = ["name.lookup", name]

    def move(stored, has_place):
        """Gives the kind of error, if there is one."""
        t.atomically(bag.put, stored)
        reply = driver.start(["atomically", ["take_parcel", found, has_place]])[1].result(PATIENCE)
        if "error" in reply:
            assert reply["error"] == "WrongType" and misfit in ("tags", "seal"), reply
            assert exact(t.atomically(bag.take)) == exact(stored)
            return reply["error"]
        reply = driver.start(["atomically", ["put_parcel", found]])[1].result(PATIENCE)
        if "error" in reply:
            assert reply["error"] == "Misuse" and misfit in reply["message"], reply
            assert misfit == "weight" or not has_place, reply
            assert t.atomically(bag.len) == 0
            return reply["error"]
        expected = sealed(stored) if language == "rust" else stored
        assert exact(t.atomically(bag.take)) == exact(expected | {"count": stored["count"] + 1})
        return None

    # A type that has met a loss is refused from then on, so each round needs a new process.
    for _ in range(ROUNDS):
        with Driver(language) as driver:
            driver.ask("connect", address)
            for has_place in (False, True):
                assert not any(move(parcel(draw), has_place) for _ in range(5))
                for _ in range(10):
                    move(parcel(draw, misfit), has_place)


@pytest.mark.parametrize("language", ["python", "typescript"])
def test_a_take_is_undone_if_the_language_cannot_hold_its_value(language, everyone):
    (_, drivers), name = everyone, f"undecodable in {language}"
    value, queue, table = ["map", 1, "one", ["float", "1"], "other"], ["get", "q"], ["get", "m"]
    make = ["list", ["let", "q", ["new.queue"]], ["let", "m", ["new.map"]]]
    fill = [["queue.push", queue, 0], ["queue.push", queue, value], ["map.insert", table, 0, value]]
    drivers["rust"].ask("atomically", ["do", ["name.register", name, ["new.var", make]], *fill, 0])
    for at, it in enumerate("qm"):
        found = ["item", ["var.read", ["name.lookup", name]], at]
        drivers[language].ask("atomically", ["let", it, found])
    takes = [["queue.pop", queue], ["queue.peek", queue], ["queue.pop", queue]]
    takes += [["map.remove", table, 0], ["map.insert", table, 0, 0], ["map.get", table, 0]]
    taken = drivers[language].ask("atomically", ["list", *(["try", it] for it in takes)])
    assert taken == [0, *["WrongType"] * 5]
    assert drivers[language].ask("atomically", ["queue.len", queue]) == 1
