"""Operations that run side by side in one body behave as some serial order of them.

Each round runs a few random operations together, and commits. It then runs them one after another,
in each order, on new variables. Some order must give the same results and the same contents.
Set $TESSEL_SEED for other rounds, and $TESSEL_ROUNDS for more.
"""

import os
import random
from collections.abc import Callable, Iterator
from itertools import permutations
from pathlib import Path
from typing import Any, NamedTuple

import pytest
from clusters import cluster_of
from harness import Driver, Run

SEED = int(os.environ.get("TESSEL_SEED", "0"))
ROUNDS = int(os.environ.get("TESSEL_ROUNDS", "30"))
#: A client with this many calls has the library's thread run its operations.
BUSY_CALLS = 20

Expression = list[Any]


class Kind(NamedTuple):
    """How to make a variable `$x`, how to see its contents, and what can be done to it.

    The operations are given a key and a number. None of them can retry.
    """

    make: list[Expression]
    contents: Expression
    operations: Callable[[int, int], list[Expression]]


def quiet(operation: Expression) -> Expression:
    """Leaves out a result that differs from run to run."""
    return ["do", operation, None]


def of_variable(_: int, n: int) -> list[Expression]:
    return [
        ["var.read", "$x"],
        ["var.write", "$x", n],
        quiet(["increase", "$x", n]),
        quiet(["add_later", "$x", n, (), None, None]),
        ["var.write_result", "$x", ["add_later", ["new.var", 0], n, (), None, None]],
    ]


def of_counter(_: int, n: int) -> list[Expression]:
    return [
        ["counter.get", "$x"],
        *([f"counter.{it}", "$x", n] for it in ("add", "take", "deduct")),
    ]


def of_queue(_: int, n: int) -> list[Expression]:
    return [
        *([f"queue.{verb}", "$x"] for verb in ("pop", "peek", "len")),
        ["queue.push", "$x", n],
        quiet(["take_later", "$x"]),
    ]


def of_channel(_: int, n: int) -> list[Expression]:
    return [["chan.read", "$x"], ["chan.peek", "$x"], ["chan.write", "$x", n]]


def of_copied(_: int, n: int) -> list[Expression]:
    return [["copied.read", "$x"], ["copied.write", "$x", n]]


def of_jobs(key: int, n: int) -> list[Expression]:
    return [
        ["work-queue.submit", "$x", n, {"id": f"job {key + 3}", "priority": key}],
        ["work-queue.put", "$x", n],
        ["claim_id", "$x", ["seconds", 3600]],
        ["work-queue.job", "$x", f"job {key}"],
        ["work-queue.cancel", "$x", f"job {key}"],
        ["work-queue.counts", "$x"],
        ["work-queue.len", "$x"],
    ]


def map_kind(kind: str, *arguments: Any) -> Kind:
    def record(n: int) -> dict[str, int]:
        return {"day": n, "count": 1000}

    def operations(key: int, n: int) -> list[Expression]:
        some = [
            [f"{kind}.get", "$x", key],
            [f"{kind}.insert", "$x", key + 1, record(n)],
            [f"{kind}.remove", "$x", key + 1],
            [f"{kind}.len", "$x"],
            ["count", ["map.entries", "$x"]],
            ["get_many", "$x", 0, 1, 2, 3],
            ["insert_many", "$x", ((key, record(n)), (key + 1, record(n + 1)))],
        ]
        if kind != "map":
            some += [[f"{kind}.{verb}", "$x", 0, "count", n] for verb in ("add", "take", "deduct")]
        if kind == "record-map":
            some.append([f"{kind}.field", "$x", 0, "count"])
        if kind == "ordered-map":
            some += [by_day, [f"{kind}.last", "$x", ["range", {}]]]
        return some

    by_day = ["ordered-map.range", "$x", ["range", {"index": "day"}]]
    fill = [[f"{kind}.insert", "$x", key, record(50 * key)] for key in range(3)]
    contents = ["list", ["get_many", "$x", 0, 1, 2, 3], [f"{kind}.len", "$x"]]
    contents += [by_day] * (kind == "ordered-map")
    return Kind([[f"new.{kind}", *arguments], *fill], contents, operations)


def emptying(verb: str) -> Expression:
    return ["list", *[["or_else", [verb, "$x"], None]] * 8]


KINDS = [
    *[Kind([["new.var", 0]], ["var.read", "$x"], of_variable)] * 3,
    Kind([["new.counter", 1000]], ["counter.get", "$x"], of_counter),
    Kind(
        [["new.bounded_queue", 8], *(["queue.push", "$x", -n] for n in range(4))],
        emptying("queue.pop"),
        of_queue,
    ),
    Kind(
        [["new.chan"], *(["chan.write", "$x", -n] for n in range(4))],
        emptying("chan.read"),
        of_channel,
    ),
    Kind([["new.copied", "$hosts", 0]], ["copied.read", "$x"], of_copied),
    Kind(
        [
            ["new.work_queue", 3],
            *(["work-queue.submit", "$x", 0, {"id": f"job {n}"}] for n in range(4)),
        ],
        ["list", *(["work-queue.job", "$x", f"job {n}"] for n in range(6))],
        of_jobs,
    ),
    map_kind("map"),
    map_kind("record-map", ("count",)),
    map_kind("ordered-map", ["schema", {"day": ("day",)}, ("count",)]),
]


class Trial:
    """Runs some operations on new variables of one kind."""

    def __init__(self, run: Run, kind: Kind, operations: list[Expression]) -> None:
        self.run, self.kind, self.operations = run, kind, operations

    def together(self) -> tuple[list[Any], Any]:
        return self._outcome(["together", *self.operations])

    def in_each_order(self) -> Iterator[tuple[list[Any], Any]]:
        places = range(len(self.operations))
        for order in permutations(places):
            results, contents = self._outcome(["list", *(self.operations[it] for it in order)])
            yield [results[order.index(it)] for it in places], contents

    def _outcome(self, body: Expression) -> tuple[list[Any], Any]:
        (maker, *arguments), *fill = self.kind.make
        self._commit(["do", ["let", "x", [maker.replace("-", "_"), *arguments]], *fill])
        return self._commit(body), self._commit(self.kind.contents)

    def _commit(self, body: Expression) -> Any:
        return self.run.drivers[0].ask("atomically", self.run.to_wire(body))


def draw_operations(dice: random.Random, kind: Kind) -> list[Expression]:
    """Some of them first wait for a read, so that they start while others are under way."""

    def draw() -> Expression:
        operation = dice.choice(kind.operations(dice.randrange(3), dice.randrange(1, 100)))
        return dice.choice([operation, ["do", ["var.read", "$other"], operation]])

    return [draw() for _ in range(dice.randint(2, 4))]


@pytest.fixture
def run(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Run]:
    with cluster_of(1, tmp_path) as cluster, Driver(request.param) as driver:
        cluster.identity = ""
        driver.ask("connect", cluster.address)
        driver.ask("let", "hosts", ["hosts"])
        # A value with a handle in it is never guessed, so each read of it has to wait.
        driver.ask("atomically", ["let", "other", ["new.var", ["let", "gate", ["new.counter", 0]]]])
        yield Run(cluster, [driver])


# In Java only the body's own thread may use its `tx`.
@pytest.mark.parametrize("run", ["rust", "python", "go", "typescript"], indirect=True)
def test_operations_that_run_together_fit_a_serial_order(run: Run) -> None:
    for round in range(ROUNDS):
        for _ in range(BUSY_CALLS if round == ROUNDS // 2 else 0):
            run.drivers[0].start(run.to_wire(["atomically", ["counter.take", "$gate", 1]]))
        dice = random.Random(SEED + round)
        for kind in KINDS:
            trial = Trial(run, kind, draw_operations(dice, kind))
            print(f"seed {SEED + round}: {trial.operations}")
            assert trial.together() in trial.in_each_order()


@pytest.mark.parametrize("run", ["rust"], indirect=True)
def test_a_lost_update_fits_no_order(run: Run) -> None:
    slow_one = ["do", ["var.read", "$other"], 1]
    trial = Trial(run, KINDS[0], [["var.write", "$x", ["plus", ["var.read", "$x"], slow_one]]] * 2)
    assert any(trial.together() not in trial.in_each_order() for _ in range(100))
