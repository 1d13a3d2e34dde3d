"""Prints the CPU microseconds of a write, a cached read and a `modify`, for several kinds of value.

python python/benchmarks/values.py
"""

import enum
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from typing import Annotated, Any

import pydantic

import tessel

Speed = enum.Enum("Speed", "SLOW RUSH")
Cents = Annotated[
    Decimal,
    pydantic.PlainSerializer(lambda it: int(it * 100)),
    pydantic.BeforeValidator(lambda it: Decimal(it) / 100 if type(it) is int else it),
]


@dataclass
class Job:
    id: int
    name: str
    price: Decimal
    due: date
    speed: Speed


@dataclass
class CheckedJob(Job):
    def __post_init__(self) -> None:
        assert self.id >= 0


FIELDS = vars(Job(7, "nut", Decimal("1.5"), date(2031, 2, 3), Speed.RUSH))


def model(**changes: Any) -> Any:
    return pydantic.create_model("Model", **Job.__annotations__ | changes)(**FIELDS)


def typed(value: Any) -> tuple[Any, Any]:
    return value, type(value)


MODEL = model()
VALUES = {
    "dict of 5, no type": (dict.fromkeys(FIELDS, 1), None),
    "1,000 ints, no type": (list(range(1000)), None),
    "1,000 ints, list[int]": (list(range(1000)), list[int]),
    "dataclass of 5": typed(Job(**FIELDS)),
    "dataclass, no type": (Job(**FIELDS), None),
    "dataclass, __post_init__": typed(CheckedJob(**FIELDS)),
    "model of 5": typed(MODEL),
    "model, no type": (MODEL, None),
    "model, a constraint": typed(model(id=pydantic.PositiveInt)),
    "the same, no type": (model(id=pydantic.PositiveInt), None),
    "model, a serializer": typed(model(price=Cents)),
    "100 models": ([MODEL] * 100, list[type(MODEL)]),
}


def micros(tx: tessel.Tx, work: Callable[..., Any], *args: Any) -> float:
    """The best of five rounds of about 30 ms."""
    best = float("inf")
    for _ in range(5):
        began, count = time.thread_time(), 0
        while time.thread_time() - began < 0.03:
            count += len([work(tx, *args) for _ in range(10)])
        best = min(best, (time.thread_time() - began) / count)
    return best * 1e6


def main() -> None:
    with tempfile.TemporaryDirectory() as folder, tessel.open(folder) as t:
        print(f"{'':26}{'write':>9}{'read':>9}{'modify':>9}")
        for name, (value, kind) in VALUES.items():
            var = t.var(None).of(kind) if kind else t.var(None)
            works = (var.write, value), (var.read,), (var.modify, lambda it: it)
            print(f"{name:26}" + "".join(f"{t.atomically(micros, *it):9.1f}" for it in works))


if __name__ == "__main__":
    main()
