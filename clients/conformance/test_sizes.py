"""Every operation that carries a value works with one on either side of each buffer's size.

A reply that does not fit its buffer takes another path through the client. A buffer grows when a
request needs that. So each test has new drivers, and its reader writes nothing large until the end.
"""

import pytest
from clusters import cluster_of
from harness import Driver, Run
from programs import LANGUAGES

#: The room that Java, Go and TypeScript each give a reply at first, and then that of their pumps.
BUFFERS = [512, 1 << 10, 4 << 10, 64 << 10]
#: A reply has fewer than 100 bytes beside its value.
SIZES = [*(size - less for size in BUFFERS for less in (100, 0)), 1_000_000]

NOW = ["after", 0]
INSERT = ["map.insert", "$it", 0, "$value"]
READ, WRAP = ["var.read", "$it"], ["wrap", "$it"]
CLAIM = ["work-queue.claim", "$it", ["seconds", 3600]]


def item(expression, *indexes):
    return item(["item", expression, indexes[0]], *indexes[1:]) if indexes else expression


#: How to make `$it`, how to put `$value` in it if that is still needed, and how to get that back.
USES = [
    (["new.var", "$value"], None, READ),
    (["new.var", 0], ["var.write", "$it", "$value"], item(["read_vars", "$it", "$it"], 1)),
    (["new.array", 2, "$value"], None, ["var.read", ["at", "$it", 1]]),
    (
        ["new.spread_array", "$hosts", 2, "$value"],
        None,
        ["var.read", ["spread-array.at", "$it", 1]],
    ),
    (["new.bag"], ["bag.put", "$it", "$value"], ["bag.take", "$it"]),
    (["new.bag"], ["bag.put_later", "$it", "$value", NOW], ["bag.take", "$it"]),
    (["new.bounded_bag", 2], ["bounded-bag.put", "$it", "$value"], ["bounded-bag.take", "$it"]),
    (["new.queue"], ["queue.push", "$it", "$value"], ["queue.peek", "$it"]),
    (["new.queue"], ["queue.push", "$it", "$value"], ["queue.pop", "$it"]),
    (["new.queue"], ["timer.arm", ["new.timer"], "$it", "$value", NOW], ["queue.pop", "$it"]),
    (["new.mvar", "$value"], None, ["mvar.read", "$it"]),
    (["new.mvar"], ["mvar.put", "$it", "$value"], ["mvar.take", "$it"]),
    (["new.mvar"], ["mvar.write", "$it", "$value"], ["mvar.take", "$it"]),
    (["new.chan"], ["chan.write", "$it", "$value"], ["chan.peek", "$it"]),
    (["new.chan"], ["chan.write", "$it", "$value"], ["chan.read", "$it"]),
    (["new.map"], INSERT, item(["map.get", "$it", 0], 0)),
    (["new.map"], INSERT, ["map.wait_for", "$it", 0]),
    (["new.map"], INSERT, item(["map.insert", "$it", 0, "new"], 0)),
    (["new.map"], INSERT, item(["map.remove", "$it", 0], 0)),
    (["new.map"], INSERT, item(["map.page", "$it", None], 0, 0, 1)),
    (
        ["new.spread_map", "$hosts"],
        ["map.insert", "$it", "$value", 0],
        item(["map.entries", "$it"], 0, 0),
    ),
    (["new.work_queue", 1], ["work-queue.put", "$it", "$value"], item(CLAIM, 2)),
    (["new.var", "$value"], None, item(["do", ["together", WRAP, WRAP], READ], 0, 0)),
    (["new.var", "$value"], None, item(["do", WRAP, READ], 0)),
]


def using(expression, suffix):
    """The same expression, with its own `$it` and `$value`."""
    if isinstance(expression, list):
        return [using(it, suffix) for it in expression]
    return expression + suffix if expression in ("$it", "$value") else expression


def steps(size):
    """Makes each use twice at once, with values that differ, so that replies cannot be mixed up."""
    values = {"a": "a" * size, "b": "b" * (size - 1)}
    yield {"do": ["let", "hosts", ["hosts"]]}
    for name, value in values.items():
        yield {"do": ["do", ["let", f"value{name}", value], None]}
    for make, put, get in USES:
        makes = [["let", f"it{name}", using(make, name)] for name in values]
        puts, gets = (["together", *(using(it, name) for name in values)] for it in (put, get))
        names = [["name.replace", f"~/{name}", f"$it{name}"] for name in values]
        lookups = [["let", f"it{name}", ["name.lookup", f"~/{name}"]] for name in values]
        yield {"tx": ["do", *makes, puts, *names, None]}
        yield {"tx": ["do", *lookups, gets], "gives": list(values.values()), "by": "second"}
        # An attempt reads its own write without asking a host. A timer would never fire in it.
        if NOW not in (put or ()):
            yield {"tx": ["do", *makes, puts, gets], "gives": list(values.values())}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with cluster_of(1, tmp_path_factory.mktemp("sizes")) as cluster:
        cluster.identity = ""
        yield cluster


@pytest.mark.parametrize("size", SIZES)
@pytest.mark.parametrize("language", LANGUAGES)
def test_joined_operations_carry_a_value_of_any_size(language, size, cluster):
    with Driver(language) as writer, Driver(language) as reader:
        for driver in writer, reader:
            driver.ask("connect", cluster.address)
        Run(cluster, [writer, reader]).carry_out(steps(size))
