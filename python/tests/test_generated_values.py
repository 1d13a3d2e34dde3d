"""A generated value of a generated type is either refused as it is written, or is read back equal.

Each seed makes the same types on every run. No cluster is needed, since this calls the check and
the conversions that a write and a read call.
"""

import dataclasses
import enum
import math
import random
from collections import Counter
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from typing import Annotated, Literal, NamedTuple, Optional, Union
from uuid import UUID

import pydantic
import pytest
from pydantic import AfterValidator, Field, PlainSerializer, Strict
from test_pydantic_serializers import Cents, DayFirst, Hex, Side, Speed, converted
from typing_extensions import TypedDict

import tessel
from tessel._native import as_stored
from tessel._values import check_write, revive

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

Rank = enum.IntEnum("Rank", ["LOW", "HIGH"])
DAYS = [date(2031, 2, 3), date(2031, 12, 25)]

#: Types with their values. Every value of these must be accepted, in any collection or record.
ORDINARY = [
    (int, [0, -(2**63), 2**53 + 1]),
    (float, [2.0, 0.1, math.inf]),
    (str, ["", "2031-02-03", "RUSH"]),
    (bool, [True, False]),
    (bytes, [b"a", bytes(16)]),
    (date, DAYS),
    (datetime, [datetime(2031, 2, 3, 4, 5, 6, 7, timezone.utc), datetime(2031, 2, 3)]),
    (timedelta, [timedelta(-1, 2, 3), timedelta()]),
    (Decimal, [Decimal("1.50"), Decimal("1E+3")]),
    (UUID, [UUID(int=7)]),
    (Speed, list(Speed)),
    (Side, list(Side)),
    (Rank, list(Rank)),
    (Literal["a", "b"], ["a", "b"]),
    (Annotated[int, Field(ge=0)], [0, 5]),
]
AWKWARD = [
    (float, [math.nan]),
    (Cents, [Decimal("1.50"), Decimal("1.001")]),
    (Hex, [b"a", b"\xff"]),
    (DayFirst, DAYS),
    (converted(int, str, str, int), [16]),
    (Annotated[date, Strict()], DAYS),
    (Annotated[Side, PlainSerializer(lambda it: it.value)], list(Side)),
    (Annotated[int, AfterValidator(lambda it: it + it // 5)], [1, 100]),
    (Literal[Side.LEFT, Side.RIGHT], list(Side)),
]
CONFIGS = [{}, {"use_enum_values": True}, {"strict": True}, {"revalidate_instances": "always"}]


class Shapes:
    """Makes types, each with a value."""

    def __init__(self, seed, is_awkward):
        self.random, self.is_awkward = random.Random(seed), is_awkward

    def leaf(self):
        hint, values = self.random.choice(ORDINARY + AWKWARD * self.is_awkward)
        return hint, self.random.choice(values)

    def any(self, depth):
        if not depth or self.random.random() < 0.4:
            return self.leaf()
        (a, x), (key, y) = self.any(depth - 1), self.leaf()
        shapes = [
            (list[a], [x, x]),
            (Optional[a], self.random.choice([x, None])),  # noqa: UP045
            (tuple[a, key], (x, y)),
            (set[key], {y}),
            (dict[key, a], {y: x}),
            *[(Union[a, key], self.random.choice([x, y]))] * 2 * self.is_awkward,  # noqa: UP007
        ]
        return self.record(depth - 1) if self.random.random() < 0.4 else self.random.choice(shapes)

    def record(self, depth):
        fields = {name: self.any(depth) for name in "abc"[: self.random.randint(1, 3)]}
        hints = {name: hint for name, (hint, _) in fields.items()}
        config = self.random.choice(CONFIGS) if self.is_awkward else {}
        makers = [
            lambda: pydantic.create_model("Model", __config__=config, **hints),
            lambda: dataclasses.make_dataclass("Plain", hints.items()),
            lambda: pydantic.dataclasses.dataclass(
                type("Checked", (), {"__annotations__": hints}), config=config
            ),
            lambda: TypedDict("Typed", hints),
            lambda: NamedTuple("Named", hints.items()),
        ]
        kind = self.random.choices(makers, [4, 3, 1, 1, 1])[0]()
        return kind, kind(**{name: value for name, (_, value) in fields.items()})


def described(it, by_value=False):
    """A value with the class of each part. `use_enum_values` asks for an enum's value."""
    config = getattr(type(it), "model_config", getattr(it, "__pydantic_config__", {}))
    by_value = by_value or config.get("use_enum_values", False)
    if isinstance(it, enum.Enum):
        return described(it.value) if by_value else it
    if isinstance(it, pydantic.BaseModel) or dataclasses.is_dataclass(it):
        return type(it), [described(part, by_value) for part in vars(it).values()]
    if isinstance(it, (dict, list, tuple, set)):
        parts = it.items() if isinstance(it, dict) else it
        return type(it), [described(part, by_value) for part in parts]
    return type(it), it if it == it else "NaN"


def outcome(kind, value, hint):
    try:
        check_write(value, hint)
    except tessel.BadValue:
        return "refused"
    try:
        read = revive(as_stored(value), kind)
    except tessel.WrongType:
        assert hint is None, f"the write of {value!r} was accepted, and its type cannot read it"
        return "unreadable"
    assert described(read) == described(value)
    return "right"


@pytest.mark.parametrize("seed", range(3))
def test_an_ordinary_value_is_accepted_and_read_back(seed):
    shapes = Shapes(seed, is_awkward=False)
    for kind, value in (shapes.record(2) for _ in range(150)):
        assert (outcome(kind, value, kind), outcome(kind, value, None)) == ("right",) * 2, value


@pytest.mark.parametrize("seed", range(3))
def test_an_awkward_value_is_refused_or_read_back(seed):
    shapes, counts = Shapes(seed, is_awkward=True), Counter()
    for _ in range(250):
        try:
            kind, value = shapes.record(2)
            as_stored(value)
        except Exception:
            continue  # Pydantic itself cannot make or dump it.
        counts[outcome(kind, value, kind)] += 1
        if not isinstance(value, (dict, tuple)):
            outcome(kind, value, None)
    assert counts["right"] > 100 and counts["refused"] > 10, counts


def test_each_stored_field_reaches_its_own_argument():
    @dataclasses.dataclass
    class Ordered:
        a: int = 0
        b: int = 0

    @dataclasses.dataclass
    class Mixed:
        a: int = dataclasses.field(default=0, kw_only=True)
        b: int = 0

    for kind in Ordered, Mixed:
        assert revive({"b": 2, "a": 1}, kind) == kind(a=1, b=2)
        assert revive({"b": 2}, kind) == kind(b=2)


def test_a_type_that_cannot_be_read_fails_only_the_values_that_need_it():
    hint = dict[str, list["Absent"]]  # noqa: F821
    for _ in range(2):
        assert revive({"a": [], "b": [None]}, hint) == {"a": [], "b": [None]}
        with pytest.raises(tessel.WrongType, match="only a name"):
            revive({"a": [1]}, hint)
