"""A field that a pydantic model's own serializer stores is read as it was written, or refused."""

import contextlib
import enum
import functools
import itertools
import math
import sys
from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Annotated, Any, Generic, Literal, NamedTuple, TypeVar

import pydantic
import pytest
from pydantic import BeforeValidator, PlainSerializer, WrapSerializer, create_model
from typing_extensions import TypeAliasType, TypedDict

import tessel
from tessel._native import as_stored

T = TypeVar("T")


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
    """The value is stored as plain data, as by a program that does not check its writes."""
    return t.atomically(t.var(as_stored(value)).of(kind).read)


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


Popped = converted(int, lambda it: {"count": it}, dict, lambda it: it.pop("count"))


class Tally(NamedTuple):
    count: Popped


@pydantic.dataclasses.dataclass
class Batch:
    count: Popped
    price: Cents


@pytest.mark.parametrize(
    ("hint", "value"),
    [
        (Popped, 2),
        (tuple[Popped, int], (2, 1)),
        (Tally, Tally(2)),
        (OrderedDict[str, Popped], {"a": 2}),
        (Batch, Batch(2, Decimal("1.50"))),
    ],
)
def test_so_does_a_part_beside_one_whose_validator_edits_its_input(t, hint, value):
    box = create_model("Box", count=hint, price=Cents, tax=Cents)
    written = box(count=value, price=Decimal("1.50"), tax=Decimal("0.25"))
    assert t.atomically(t.var(written).read) == written


def test_even_if_that_validator_is_in_a_dataclass_that_is_validated_again(t):
    @dataclass
    class Stock:
        count: Popped

    again = pydantic.ConfigDict(revalidate_instances="always")
    box = create_model("Box", price=Cents, stock=Stock, __config__=again)
    written = box(price=Decimal("1.50"), stock=Stock(2))
    assert t.atomically(t.var(written).read) == written


def test_a_model_in_a_key_is_not_taken_to_have_been_edited(t):
    @dataclass(frozen=True)
    class Stock:
        count: Annotated[int, PlainSerializer(int)]

    key = create_model("Key", price=Cents, stock=Stock, __config__={"frozen": True})
    written = {key(price=Decimal("1.50"), stock=Stock(2)): 1}
    assert read_as(t, written, dict[key, int]) == written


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
@pytest.mark.parametrize("make", [Part, dict])
def test_so_does_a_part_whose_validator_passes_on_its_enum(t, key, make):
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
        assert read_as(t, it, type(it)) == it


def test_a_part_that_a_validator_makes_with_the_name_of_an_enum_is_refused(t):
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
    [
        lambda part: part,
        lambda part: Annotated[part, WrapSerializer(lambda it, dump: dump(it))],
        lambda part: scaled(part, "size"),
    ],
)
def test_a_model_cannot_drop_the_unknown_fields_of_a_dataclass(t, hint):
    hint = hint(type("Part", (Part,), {}))  # A loss lasts for the process.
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


def test_nor_one_that_a_part_holds_or_that_a_validator_makes(t):
    outer = create_model("Outer", __base__=Versioned, part=Lazy)
    assert list(read_as(t, {"part": {"sizes": [1, 2]}}, outer).part.sizes) == [1, 2]
    hint = Annotated[list[int], pydantic.AfterValidator(iter), PlainSerializer(list)]
    assert list(read_as(t, {"sizes": [1, 2]}, create_model("Box", sizes=hint)).sizes) == [1, 2]


def test_an_iterable_does_not_keep_another_field_from_its_validator(t):
    box = create_model("Box", price=Cents, sizes=(Iterable[int] | None, None))
    for sizes in (None, [1, 2]):
        assert read_as(t, {"price": 150, "sizes": sizes}, box).price == Decimal("1.50")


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


def test_nor_is_an_iterator_that_is_cached_or_that_a_dataclass_excludes(t):
    @pydantic.dataclasses.dataclass
    class Job:
        log: Any = pydantic.Field(None, exclude=True)

    class Box(pydantic.BaseModel):
        job: Job

        @functools.cached_property
        def ids(self):
            return itertools.count()

    written = Box(job=Job(iter([1])))
    next(written.ids)
    assert read_as(t, written, Box).job == Job()


class Tree(pydantic.BaseModel):
    children: list["Tree"] = []
    parent: "Tree | None" = pydantic.Field(None, exclude=True)


def test_an_excluded_field_may_lead_back_to_a_parent(t):
    read_as(t, {"note": "new"}, Part)  # From now on, each write looks for unknown fields.
    root = Tree()
    root.children.append(Tree(parent=root))
    assert read_as(t, root, Tree) == Tree(children=[Tree()])


@dataclass
class Line(Generic[T]):
    held: T
    speed: Speed = Speed.RUSH
    wait: timedelta = timedelta(seconds=90)


def named_tuple_of(hint, value):
    class Pair(NamedTuple):
        held: hint
        speed: Speed

    return Pair, Pair(value, Speed.RUSH)


#: Each gives the type and the value of a field that holds a given part beside an enum.
BESIDE_AN_ENUM = {
    "dataclass": lambda hint, it: (Line[hint], Line(it)),
    "set": lambda hint, it: (set[tuple[hint, Speed]] | None, {(it, speed) for speed in Speed}),
    "tuple": lambda hint, it: (tuple[hint, Speed], (it, Speed.RUSH)),
    "named tuple": named_tuple_of,
    "value": lambda hint, it: (dict[Speed, hint], {Speed.RUSH: it}),
    "key": lambda hint, it: (dict[hint, Speed], {it: Speed.RUSH}),
}


@pytest.mark.parametrize("place", BESIDE_AN_ENUM)
@pytest.mark.parametrize(
    ("hint", "value"),
    [
        (Cents, Decimal("1.50")),
        (Annotated[Cents, pydantic.Field(le=100)], Decimal("1.50")),
        (DayFirst, date(2031, 2, 3)),
        (Annotated[int, PlainSerializer(str)], 1),
        (Annotated[timedelta, PlainSerializer(timedelta.total_seconds)], timedelta(seconds=5)),
    ],
)
def test_a_serialized_value_beside_an_enum_reaches_its_validator(t, hint, value, place):
    hint, value = BESIDE_AN_ENUM[place](hint, value)
    written = create_model("Box", held=hint)(held=value)
    var = t.var(written)
    assert t.atomically(var.modify, lambda it: it) == written
    assert t.atomically(var.read) == written


def test_so_does_one_in_a_strict_model(t):
    box = create_model("Box", __config__={"strict": True}, line=Line[Cents])
    written = box(line=Line(Decimal("1.50")))
    assert read_as(t, written, box) == written


@pytest.mark.parametrize(
    ("hint", "value"), [(pydantic.Base64Bytes, b"hi"), (pydantic.Json[list[int]], [1])]
)
def test_so_does_one_that_pydantic_itself_encodes(t, hint, value):
    box = create_model("Box", line=Line[hint])
    assert read_as(t, box(line=Line(value)), box).line.held == value


def test_a_serialized_value_is_read_though_its_stored_form_is_out_of_range(t):
    box = create_model("Box", price=Annotated[Cents, pydantic.Field(le=100)])
    written = box(price=Decimal("1.50"))
    assert read_as(t, written, box) == written
    with pytest.raises(tessel.WrongType, match="less than or equal to 100"):
        read_as(t, {"price": 10_001}, box)


def test_another_form_does_not_change_the_member_of_a_union(t):
    @dataclass
    class Ship:
        id: int

    @dataclass
    class Cancel:
        id: int
        reason: str = ""

    order = Annotated[Cancel | Ship, pydantic.Field(union_mode="left_to_right")]
    box = create_model("Box", held=tuple[Cents, Speed, order])
    with pytest.raises(tessel.WrongType, match="register_codec"):
        read_as(t, {"held": [150, "RUSH", {"id": 1}]}, box)


class Side(enum.Enum):
    LEFT = "RIGHT"
    RIGHT = "LEFT"


Crossed = Annotated[Side, PlainSerializer(lambda it: it.value)]


@pytest.mark.parametrize("place", ["dataclass", "set", "key"])
def test_a_value_that_no_form_gives_back_is_refused_as_it_is_written(t, place):
    hint, value = BESIDE_AN_ENUM[place](Crossed, Side.LEFT)
    box = create_model("Box", held=hint)
    for it in (box(held=value), create_model("Outer", box=box)(box=box(held=value))):
        with pytest.raises(tessel.BadValue, match="register_codec"):
            t.var(it)


@pytest.mark.parametrize("value", [{"sizes": [1, None]}, [{}], "text", 1, 1.5, True])
def test_a_dataclass_may_hold_a_json_value(t, value):
    line = Line[pydantic.JsonValue]
    box = create_model("Box", line=line)
    for written, kind in ((Line(value), line), (box(line=Line(value)), box)):
        assert repr(t.atomically(t.var(written, of=kind).read)) == repr(written)


@pytest.mark.parametrize(
    "meaning",
    ["list[Tree] | Part | None", list["Tree"] | Part | None],  # noqa: F821
)
def test_a_type_alias_may_name_itself_in_quotes(t, meaning):
    if sys.version_info < (3, 11) and not isinstance(meaning, str):
        pytest.skip("Python 3.10 does not look up a quoted argument of `list`")
    line = Line[TypeAliasType("Tree", meaning)]
    for written in (Line(None), Line([[Part(1.5, Speed.RUSH), []], None])):
        assert t.atomically(t.var(written, of=line).read) == written


def test_a_type_alias_may_name_itself_with_other_arguments(t):
    item = TypeVar("item")
    meaning = "tuple[item, Nest[list[item]]] | None"
    nest = TypeAliasType("Nest", meaning, type_params=(item,))
    assert t.atomically(t.var((1, ([2], None)), of=nest[int]).read) == (1, ([2], None))


def test_a_type_alias_that_is_only_itself_is_refused(t):
    with pytest.raises(tessel.WrongType, match="only for itself"):
        t.atomically(t.var(1).of(TypeAliasType("Same", "Same")).read)  # noqa: F821


def test_a_name_that_an_alias_cannot_find_is_no_obstacle_until_it_is_needed(t):
    assert t.atomically(t.var([], of=TypeAliasType("Lost", list["sys.lost"])).read) == []


def test_nor_is_an_alias_that_cannot_be_looked_up_in_a_member_of_a_union(t):
    lost = TypeAliasType("Same", "Same")  # noqa: F821
    if sys.version_info >= (3, 12):
        exec("type Lost = list[OnlyForTypeCheckers]", names := {})
        lost = names["Lost"]
    assert read_as(t, "text", list[lost] | str) == "text"


@pytest.mark.parametrize("value", [[b"x"], {1: 2}, {"a": [b"x"]}])
def test_the_parts_of_a_json_value_are_checked_too(t, value):
    with pytest.raises(tessel.WrongType):
        t.atomically(t.var(value).of(pydantic.JsonValue).read)


@pytest.mark.parametrize(
    "hint",
    [pydantic.JsonValue, TypeAliasType("Json", "list[Json] | str | int")],  # noqa: F821
)
def test_the_work_on_a_json_value_grows_only_as_its_size_does(t, hint, monkeypatch):
    box, split, steps = create_model("Box", part=hint), tessel._values.hints._split_once, []
    monkeypatch.setattr(
        tessel._values.hints, "_split_once", lambda it: steps.append(it) or split(it)
    )

    def steps_for(depth):
        steps.clear()
        written = box(part=functools.reduce(lambda it, _: [it], range(depth), "text"))
        assert t.atomically(t.var(written).read) == written
        return len(steps)

    steps_for(1)  # This fills the caches.
    assert steps_for(40) < 5 * steps_for(10)


def test_a_list_in_a_union_of_plain_types_is_still_a_list_in_a_key(t):
    @dataclass(frozen=True)
    class Label:
        name: str
        tags: list[str] | str = field(hash=False)

    written = {Label("box", ["red"]): 1}
    assert read_as(t, written, dict[Label, int]) == written


def test_a_codec_may_edit_a_union_of_plain_types_that_it_is_given(t):
    class Stack:
        def __init__(self, items):
            self.top, self.rest = items["all"].pop(), items["all"]

    tessel.register_codec(
        Stack, lambda it: {"all": [*it.rest, it.top]}, Stack, stored_as=pydantic.JsonValue
    )
    read = read_as(t, Stack({"all": [1, 2, 3]}), Stack | int)
    assert (read.rest, read.top) == ([1, 2], 3)


def test_a_json_value_that_holds_a_date_is_refused_as_it_is_written(t):
    with pytest.raises(tessel.BadValue):
        t.var(Line({"days": [date.min]}), of=Line[pydantic.JsonValue])


def test_a_serializer_may_add_a_nonce_but_must_be_undone(t):
    nonces = itertools.count()
    sealed = converted(str, lambda it: [next(nonces), it], list, lambda it: it[1])
    login = create_model("Login", token=sealed, anything=Any)
    cents = Annotated[Decimal, PlainSerializer(lambda it: int(it * 100))]
    box = create_model("Box", price=cents, login=login)
    written = box(price=Decimal("1.50"), login=login(token="secret", anything=(1, 2)))
    assert t.atomically(t.var(written.login).read).token == "secret"
    with pytest.raises(tessel.BadValue, match="`Box.price`"):
        t.var(written)
    assert t.atomically(t.var(written.model_dump()).read)["price"] == 150


BY_VALUE = pydantic.ConfigDict(use_enum_values=True)


class Color(enum.Enum):
    RED = "RED"


@pytest.mark.parametrize("member", [Color.RED, Side.LEFT])
def test_an_enum_that_is_kept_as_its_value_may_stand_beside_a_serializer(t, member):
    box = create_model("Box", prices=dict[type(member), Cents], __config__=BY_VALUE)
    written = box(prices={member: Decimal("1.50")})
    assert t.atomically(t.var(written).read) == written


def test_a_write_is_checked_though_a_dataclass_holds_the_value_of_an_enum(t):
    @dataclass
    class Pin:
        color: Color
        at: converted(tuple[int, int], lambda it: list(it[::-1]), list, lambda it: tuple(it[::-1]))

    written = create_model("Box", pin=Pin, __config__=BY_VALUE)(pin={"color": "RED", "at": (1, 2)})
    with contextlib.suppress(tessel.BadValue):
        assert t.atomically(t.var(written).read).pin.at == (1, 2)


def test_an_enum_whose_value_would_be_read_as_the_name_of_another_member_is_refused(t):
    box = create_model("Box", side=Side, __config__=BY_VALUE)
    for it in (box(side=Side.LEFT), create_model("Outer", box=box)(box={"side": Side.LEFT})):
        with pytest.raises(tessel.BadValue, match="derive that enum from `str`"):
            t.var(it)


def test_but_not_if_it_is_derived_from_str_or_is_stored_by_its_own_name(t):
    text = enum.Enum("Text", {"LEFT": "RIGHT", "RIGHT": "LEFT"}, type=str)
    box = create_model("Box", text=text, side=(Side, Side.LEFT), __config__=BY_VALUE)
    read = t.atomically(t.var(box(text=text.LEFT)).read)  # Pydantic leaves a default as it is.
    assert (read.text, read.side) == (text.LEFT.value, Side.LEFT.value)


def test_nor_if_the_model_that_holds_it_gives_it_back(t):
    box = create_model("Box", side=Side, __config__=BY_VALUE)
    again = pydantic.ConfigDict(revalidate_instances="always")
    outer = create_model("Outer", pair=tuple[box, Cents], __config__=again)
    written = outer(pair=(box(side=Side.LEFT), Decimal("1.50")))
    assert t.atomically(t.var(written).read) == written


def test_crossed_members_are_not_taken_for_a_set_in_another_order(t):
    box = create_model("Box", sides=list[Crossed], speed=Speed)
    lines = create_model("Lines", line=Line[tuple[list[Crossed], Speed]])
    for it in (box(sides=list(Side), speed=Speed.RUSH), lines(line=Line((list(Side), Speed.RUSH)))):
        with contextlib.suppress(tessel.BadValue):
            assert t.atomically(t.var(it).read) == it


Lowered = converted(Speed, lambda it: it.name.lower(), str, lambda it: Speed[it.upper()])
Hex = converted(bytes, bytes.hex, str, bytes.fromhex)
#: In a union, pydantic uses this serializer for the values of the other members too.
Listed = Annotated[
    int,
    pydantic.PlainValidator(lambda it: it[0] if type(it) is list else it),
    PlainSerializer(lambda it: [it]),
]


class Speeds(TypedDict):
    plain: Speed
    lowered: Lowered


@pytest.mark.parametrize(
    ("hint", "value"),
    [
        (Listed | date, date.min),
        (Listed | Literal[Color.RED], Color.RED),
        (Speeds | dict[str, str], {"plain": Speed.SLOW, "lowered": Speed.RUSH}),
        (Hex | Decimal, b"a"),
        (Hex | Decimal | Literal["none"], b"a"),
        (set[Hex | Decimal], {b"a"}),
    ],
)
def test_a_value_that_a_serializer_makes_another_member_of_its_union_is_refused(t, hint, value):
    with pytest.raises(tessel.BadValue, match="as a serializer stored it"):
        t.var(create_model("Box", it=hint)(it=value))


@dataclass
class Dated:
    path: Annotated[Path, PlainSerializer(str)]
    day: date | str


def test_an_ambiguous_union_beside_a_serialized_field_is_refused(t):
    with pytest.raises(tessel.BadValue):
        t.var(create_model("Box", it=Dated)(it=Dated(Path("/a"), date.min)))


def test_nan_beside_the_value_of_an_enum_is_not_taken_for_a_literal(t):
    sample = create_model("Sample", speed=Speed, level=float, __config__=BY_VALUE)
    box = create_model("Box", sample=sample | Literal["none"], price=Cents | Literal["free"])
    written = box(sample=sample(speed=Speed.RUSH, level=math.nan), price="free")
    assert repr(t.atomically(t.var(written).read)) == repr(written)


def test_nan_in_a_set_is_not_taken_for_another_member_of_its_union(t):
    box = create_model("Box", levels=set[float | str], price=Cents | Literal["free"])
    levels = {math.nan, *range(500), *map(str, range(500))}  # These come back in another order.
    read = t.atomically(t.var(box(levels=levels, price="free")).read)
    assert {it for it in read.levels if it == it} == levels - {math.nan}


def test_nan_is_not_taken_for_an_edit_that_needs_a_field_to_be_read_again(t):
    validated = []

    class Chain(pydantic.BaseModel):
        level: Annotated[float, pydantic.AfterValidator(lambda it: validated.append(it) or it)]
        price: Cents = Decimal("1.50")
        rest: "Chain | None" = None

        @pydantic.field_serializer("rest", mode="wrap")
        def _store(self, value, store):
            return store(value)

    def validations_for(depth):
        last = Chain(level=math.nan)
        var = t.var(functools.reduce(lambda it, _: Chain(level=0, rest=it), range(depth), last))
        validated.clear()
        t.atomically(var.read)
        return len(validated)

    assert validations_for(8) < 5 * validations_for(4)


@dataclass
class Fare:
    speed: Speed
    price: Cents
    level: float = 0.0


@pytest.mark.parametrize(
    ("hint", "value"),
    [
        (Fare, Fare(Speed.RUSH, Decimal(1))),
        (Fare, Fare(Speed.RUSH, Decimal("1.001"))),
        (Fare, Fare(Speed.RUSH, Decimal("1.50"), math.nan)),
        (dict[str, list[Fare]], {"a": [Fare(Speed.RUSH, Decimal(1))]}),
    ],
)
def test_a_serializer_that_is_not_undone_beside_an_unreplaced_enum_is_refused(t, hint, value):
    with pytest.raises(tessel.BadValue, match="as a serializer stored it"):
        t.var(create_model("Box", it=hint, __config__=BY_VALUE)(it=value))


@pytest.mark.parametrize("note", [None, math.nan, date.min, Speed.SLOW])
def test_a_default_that_is_read_as_the_value_of_its_enum_is_not_refused(t, note):
    trip = create_model(
        "Trip", speed=(Speed, Speed.RUSH), price=Cents, note=Any, __config__=BY_VALUE
    )
    box = create_model("Box", trip=trip, tip=Cents | Literal["none"])
    read = t.atomically(t.var(box(trip=trip(price=Decimal(1), note=note), tip="none")).read)
    assert (read.trip.speed, read.trip.price) == (Speed.RUSH.value, 1)


def test_a_union_with_a_serializer_is_written_if_it_would_be_read_back(t):
    box = create_model("Box", it=Hex | Decimal)
    assert t.atomically(t.var(box(it=b"\xff")).read).it == b"\xff"


@pytest.mark.parametrize(
    "written",
    [
        create_model("Box", it=Side, __config__=BY_VALUE)(it=Side.LEFT),
        create_model("Box", it=Hex | Decimal)(it=b"a"),
        create_model("Box", it=Dated)(it=Dated(Path("/a"), date.min)),
        create_model("Box", it=Fare, __config__=BY_VALUE)(it=Fare(Speed.RUSH, Decimal(1))),
    ],
)
def test_what_a_typed_write_refuses_is_not_misread_after_an_untyped_one(t, written):
    with contextlib.suppress(tessel.BadValue, tessel.WrongType):  # To refuse would be right too.
        var = t.var(None)
        t.atomically(var.of().write, written)
        assert t.atomically(var.of(type(written)).read) == written


@pydantic.dataclasses.dataclass(config=BY_VALUE)
class Turn:
    side: Side


@pytest.mark.parametrize(
    "written",
    [
        Turn(Side.LEFT),
        create_model("Box", it=Literal[Side.LEFT, Side.RIGHT], __config__=BY_VALUE)(it=Side.LEFT),
    ],
)
def test_the_value_of_an_enum_is_not_read_as_a_name_in_a_dataclass_or_literal(t, written):
    with contextlib.suppress(tessel.BadValue, tessel.WrongType):  # To refuse would be right too.
        assert t.atomically(t.var(written).read) == written


def test_a_number_that_is_stored_as_text_is_undone_beside_an_unreplaced_enum(t):
    @dataclass
    class Ticket:
        speed: Speed
        number: converted(int, str, str, int)

    written = create_model("Box", it=Ticket, __config__=BY_VALUE)(it=Ticket(Speed.RUSH, 16))
    with contextlib.suppress(tessel.BadValue, tessel.WrongType):  # To refuse would be right too.
        assert t.atomically(t.var(written).read).it.number == 16


def test_a_model_that_a_dataclass_holds_twice_is_not_refused(t):
    rank = enum.IntEnum("Rank", ["LOW", "HIGH"])
    leg = create_model("Leg", speed=(Speed, Speed.RUSH), __config__=BY_VALUE)

    @dataclass
    class Route:
        priority: rank
        legs: list[leg]

    box = create_model("Box", route=Route, tip=Cents | Literal["none"], __config__=BY_VALUE)
    var = t.var(box(route=Route(rank.HIGH, [leg()] * 2), tip="none"))
    assert [it.speed for it in t.atomically(var.read).route.legs] == [Speed.RUSH.value] * 2


def test_a_value_that_no_form_gives_back_is_not_misread_after_an_untyped_write(t):
    box, var = create_model("Box", line=Line[Crossed]), t.var(None)
    written = box(line=Line(Side.LEFT))
    with contextlib.suppress(tessel.BadValue, tessel.WrongType):  # To refuse would be right too.
        t.atomically(var.of().write, written)
        assert t.atomically(var.of(box).read) == written


def test_a_serialized_field_may_stand_beside_a_strict_one(t):
    @dataclass
    class Filed:
        path: Annotated[Path, PlainSerializer(str)]
        day: Annotated[date, pydantic.Strict()]

    box = create_model("Box", filed=Filed)
    written = box(filed={"path": "/a", "day": date.min})
    assert t.atomically(t.var(written).read) == written


def test_a_serializer_that_drops_a_time_zone_is_undone_in_a_dataclass(t):
    def naive(time):
        return time.replace(tzinfo=None).isoformat()

    def aware(text):
        return datetime.fromisoformat(text).replace(tzinfo=timezone.utc)

    box = create_model("Box", line=Line[converted(datetime, naive, str, aware)])
    written = box(line=Line(aware("2020-01-02")))
    with contextlib.suppress(tessel.BadValue, tessel.WrongType):  # To refuse would be right too.
        assert t.atomically(t.var(written).read) == written
