"""A field that a pydantic model's own serializer stores is read as it was written, or refused."""

import enum
import itertools
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from typing import Annotated, Any

import pydantic
import pytest
from pydantic import BeforeValidator, PlainSerializer, WrapSerializer, create_model

import tessel


class Speed(enum.Enum):
    SLOW = 1
    RUSH = 2


@dataclass
class Part:
    size: float = 0
    speed: Speed = Speed.SLOW


class PartModel(pydantic.BaseModel):
    size: float = 0


def converted(kind, store, stored_as, load):
    """`kind`, with a serializer and with a validator that converts only the stored form."""
    validator = BeforeValidator(lambda it: load(it) if type(it) is stored_as else it)
    return Annotated[kind, PlainSerializer(store), validator]


def scaled(kind, key):
    return converted(
        kind, lambda it: {key: it.size * 100}, dict, lambda it: kind(size=it.pop(key) / 100)
    )


Cents = converted(Decimal, lambda it: int(it * 100), int, lambda it: Decimal(it) / 100)
DayFirst = converted(
    date, lambda it: f"{it:%Y-%d-%m}", str, lambda it: datetime.strptime(it, "%Y-%d-%m").date()
)


@dataclass
class Masked:
    bits: converted(int, hex, str, lambda it: int(it, 16))


def read_as(t, value, kind):
    return t.atomically(t.var(value).of(kind).read)


@pytest.mark.parametrize(
    ("hint", "value"),
    [
        (scaled(Part, "size"), Part(4)),
        (scaled(Part, "size"), Part(0.07)),
        (scaled(Part, "hundredths"), Part(4)),
        (scaled(PartModel, "size"), PartModel(size=4)),
        (scaled(PartModel, "hundredths"), PartModel(size=4)),
        (Cents, Decimal("1.50")),
        (dict[str, list[Cents | None]], {"a": [Decimal("1.50"), None]}),
        (DayFirst, date(2031, 2, 3)),
        (Masked, Masked(16)),
    ],
)
def test_a_part_with_a_serializer_reaches_its_validator_as_it_is_stored(t, hint, value):
    box = create_model("Box", first=hint, second=hint, speed=Speed)
    written = box(first=value, second=value, speed=Speed.RUSH)
    for it in (
        written,
        create_model("Outer", box=box)(box=written),
        pydantic.RootModel[hint](value),
    ):
        var = t.var(it)
        assert t.atomically(var.modify, lambda read: read) == it
        assert t.atomically(var.read) == it


def test_so_does_a_part_of_a_model_that_serializes_itself(t):
    class Priced(pydantic.BaseModel):
        price: Decimal
        speed: Speed

        @pydantic.model_serializer(mode="wrap")
        def in_cents(self, handler):
            return handler(self) | {"price": int(self.price * 100)}

        @pydantic.model_validator(mode="before")
        @classmethod
        def from_cents(cls, given):
            price = given["price"]
            return given | {"price": Decimal(price) / 100} if type(price) is int else given

    priced = Priced(price=Decimal("1.50"), speed=Speed.RUSH)
    assert read_as(t, priced, Priced) == priced


@pytest.mark.parametrize("key", ["size", "hundredths"])
@pytest.mark.parametrize(
    "make",
    [Part, pytest.param(dict, marks=pytest.mark.xfail(strict=True, raises=pytest.fail.Exception))],
)
def test_a_part_that_neither_form_gives_back_is_refused(t, key, make):
    # The stored form has the enum's name, which neither pydantic nor this validator converts.
    hint = converted(
        Part,
        lambda it: {key: it.size * 100, "speed": it.speed},
        dict,
        lambda it: make(size=it[key] / 100, speed=it["speed"]),
    )
    box = create_model("Box", held=hint)
    written = box(held=Part(4, Speed.RUSH))
    for it in (written, create_model("Outer", box=box)(box=written)):
        with pytest.raises(tessel.WrongType, match="register_codec"):
            read_as(t, it, type(it))


def test_so_is_one_that_a_validator_makes_with_the_name_of_an_enum(t):
    hint = converted(Part, lambda it: [it.size, it.speed], list, lambda it: Part(*it))
    box = create_model("Box", held=hint)
    with pytest.raises(tessel.WrongType, match="register_codec"):
        read_as(t, box(held=Part(4, Speed.RUSH)), box)


def test_a_part_with_a_serializer_may_hold_a_handle(t):
    @dataclass
    class Job:
        reply: tessel.TVar[Speed]

    hint = Annotated[Job, WrapSerializer(lambda it, dump: dump(it)), BeforeValidator(lambda it: it)]
    box = create_model("Box", __config__={"arbitrary_types_allowed": True}, job=hint)
    found = read_as(t, box(job=Job(t.var(Speed.RUSH))), box)
    assert t.atomically(found.job.reply.read) is Speed.RUSH


def test_a_harmless_serializer_does_not_keep_older_or_foreign_values_from_being_read(t):
    same = BeforeValidator(lambda it: it)
    box = create_model(
        "Box",
        part=Annotated[Part, WrapSerializer(lambda it, handler: handler(it)), same],
        speeds=Annotated[set[Speed], PlainSerializer(list), same],
        at=Annotated[datetime, PlainSerializer(datetime.isoformat), same],
        speed=Annotated[Speed, PlainSerializer(lambda it: it.value)],
    )
    at = "2031-02-03T12:04:05Z"
    for speeds in (["SLOW", "RUSH"], ["RUSH", "SLOW"]):
        var = t.var({"part": {"speed": "RUSH"}, "speeds": speeds, "at": at, "speed": "RUSH"})
        expected = box(part=Part(0, Speed.RUSH), speeds=set(Speed), at=at, speed=Speed.RUSH)
        assert t.atomically(var.of(box).read) == expected
        t.atomically(var.of(box).modify, lambda it: it)


@pytest.mark.parametrize(
    "hint",
    [Part, Annotated[Part, WrapSerializer(lambda it, dump: dump(it))], scaled(Part, "size")],
)
def test_a_model_cannot_drop_the_unknown_fields_of_a_dataclass(t, hint):
    box, stored = create_model("Box", held=list[hint]), {"held": [{"size": 4, "note": "new"}]}
    var = t.var(stored)
    read = t.atomically(var.of(box).read)
    with pytest.raises(tessel.Misuse, match="would drop"):
        t.atomically(var.of(box).write, read)
    assert t.atomically(var.of().read) == stored
    t.atomically(var.of().write, read.model_dump())


def test_a_field_that_its_serializer_adds_is_not_an_unknown_one(t):
    hint = Annotated[Part, WrapSerializer(lambda it, handler: handler(it) | {"version": 1})]
    var = t.var(create_model("Box", held=hint)(held=Part(4, Speed.RUSH)))
    t.atomically(var.modify, lambda it: it)
    assert t.atomically(var.read).held == Part(4, Speed.RUSH)


class Versioned(pydantic.BaseModel):
    """Its serializer and its validator change none of its fields."""

    @pydantic.model_serializer(mode="wrap")
    def with_version(self, handler):
        return handler(self) | {"version": 2}

    @pydantic.model_validator(mode="before")
    @classmethod
    def upgraded(cls, given):
        return given


def test_a_part_that_is_never_stored_the_same_twice_is_read(t):
    nonces = itertools.count()
    sealed = converted(str, lambda it: [next(nonces), it], list, lambda it: it[1])
    login = create_model("Login", token=sealed, speed=Speed)
    box = create_model("Box", __base__=Versioned, login=login)
    written = box(login=login(token="secret", speed=Speed.RUSH))
    assert read_as(t, written, box) == written


def test_so_is_one_that_another_program_spelled_in_its_own_way(t):
    event = create_model("Event", at=datetime, speed=Speed)
    box = create_model("Box", __base__=Versioned, event=event)
    at = "2031-02-03T12:04:05Z"
    found = read_as(t, {"event": {"at": at, "speed": "RUSH"}}, box)
    assert found.event == event(at=at, speed=Speed.RUSH)


def test_a_part_that_pydantic_does_not_validate_is_not_left_as_it_is_stored(t):
    box = create_model("Box", __base__=Versioned, part=pydantic.SkipValidation[Part])
    assert read_as(t, {"part": {"speed": "RUSH"}}, box).part == Part(0, Speed.RUSH)


Lazy = create_model("Lazy", sizes=Annotated[Iterable[int], PlainSerializer(list)])


def test_reading_does_not_use_up_an_iterable(t):
    assert list(read_as(t, {"sizes": [1, 2]}, Lazy).sizes) == [1, 2]


@pytest.mark.parametrize("is_nested", [False, True])
def test_an_iterable_is_refused_and_not_stored_as_empty(t, is_nested):
    value = lazy = Lazy(sizes=[1, 2])
    if is_nested:
        value = create_model("Box", parts=list[Lazy])(parts=[lazy])
    var = t.var({"sizes": [7]})
    for handle in (var.of(type(value)), var.of()):
        with pytest.raises(tessel.BadValue, match="declare it as a `list`"):
            t.atomically(handle.write, value)
    assert t.atomically(var.of().read) == {"sizes": [7]}
    assert list(lazy.sizes) == [1, 2]


@pytest.mark.parametrize(
    ("hint", "make"),
    [
        (Any, lambda: Lazy(sizes=[1, 2])),
        (dict[str, Any], lambda: {"part": Lazy(sizes=[1, 2])}),
        (Annotated[Any, PlainSerializer(list)], lambda: iter([1, 2])),
        (Annotated[Iterable[int], pydantic.PlainValidator(iter), PlainSerializer(list)], list),
    ],
)
def test_an_iterator_is_refused_whatever_its_field_is_declared_as(t, hint, make):
    box = create_model("Box", held=hint)
    with pytest.raises(tessel.BadValue, match="declare it as a `list`"):
        t.atomically(t.var(None).of(box).write, box(held=make()))


@pytest.mark.parametrize("hint", [Iterable[int], Any])
def test_an_iterator_that_is_excluded_is_no_obstacle(t, hint):
    box = create_model("Box", size=int, rest=(hint, pydantic.Field((), exclude=True)))
    assert read_as(t, box(size=1, rest=iter([2])), box).size == 1


def test_an_iterable_that_is_absent_is_no_obstacle(t):
    box = create_model("Box", sizes=(Iterable[int] | None, None))
    assert read_as(t, box(), box) == box()


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_a_serialized_value_beside_an_enum_reaches_its_validator(t):
    @dataclass
    class Line:
        price: Cents
        speed: Speed

    box = create_model("Box", line=Line)
    written = box(line=Line(Decimal("1.50"), Speed.RUSH))
    assert read_as(t, written, box) == written


@pytest.mark.xfail(strict=True, raises=tessel.WrongType)
def test_known_issue_a_serialized_value_is_read_though_its_stored_form_is_out_of_range(t):
    box = create_model("Box", price=Annotated[Cents, pydantic.Field(le=100)])
    written = box(price=Decimal("1.50"))
    assert read_as(t, written, box) == written
