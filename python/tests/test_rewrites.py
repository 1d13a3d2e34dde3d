"""A write reads back equal, drops no stored field, and leaves unchanged fields as they were."""

import asyncio
import copy
import enum
import multiprocessing
import pickle
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass, make_dataclass, replace
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Annotated, Literal
from uuid import UUID

import pydantic
import pytest
from pydantic import create_model
from test_aio import asynchronous
from test_pydantic_serializers import Speed
from typing_extensions import TypedDict

import tessel

NANOS = "2031-02-03T12:04:05.123456789Z"
NEWER = {"count": 1, "note": "new"}


@dataclass
class Taxed:
    cents: int

    def __post_init__(self):
        self.cents += self.cents // 5


@dataclass
class Order:
    weight: float = 0.0
    day: date = date.min
    lines: dict[str, list[Taxed]] | None = None


def overdrawn():
    account = create_model("Account", funds=pydantic.NonNegativeInt)(funds=5)
    account.funds -= 10
    return account


@pytest.mark.parametrize(
    ("value", "words"),
    [
        (Order(lines={"a": [Taxed(0), Taxed(100)]}), r"Order.lines\['a'\]\[1\].cents`.*120.*144"),
        (Order(weight=Decimal(1)), "Order.weight`.*declare its type"),
        (Order(day=datetime.min), "Order.day`"),
        (Order(weight=[1j]), r"Order.weight\[0\]`.*register_codec"),
        (overdrawn(), "funds"),
    ],
)
def test_a_refusal_names_the_field_and_a_remedy(t, value, words):
    with pytest.raises(tessel.BadValue, match=words) as raised:
        t.atomically(t.bag(of=type(value)).put, value)
    assert "tessel.register_codec" in str(raised.value)


def test_a_simple_record_is_not_read_back(t, monkeypatch):
    model = create_model("Model", count=pydantic.PositiveInt, order=Order | None, days=list[date])
    simple = create_model("Simple", count=pydantic.PositiveInt, days=list[date])
    monkeypatch.setattr(tessel._values.checking, "revive", lambda *_: 1 / 0)
    for value in (make_dataclass("Plain", [("day", date)])(date.min), simple(count=1, days=[])):
        t.var(value)
    with pytest.raises(tessel.BadValue, match="division"):
        t.var(model(count=1, order=None, days=[]))


def record(style, **hints):
    return (
        make_dataclass("Old", hints.items())
        if style == "dataclass"
        else create_model("Old", **hints)
    )


def with_count(old, count):
    return (
        replace(old, count=count)
        if hasattr(old, "__dataclass_fields__")
        else old.model_copy(update={"count": count})
    )


STYLES = ["dataclass", "model"]


@pytest.mark.parametrize("style", STYLES)
@pytest.mark.parametrize(
    ("hint", "stored"),
    [
        (datetime, NANOS),
        (datetime, "2031-02-03T12:04:05.5Z"),
        (list[time], ["12:04:05.000000001", "12:04:05.000000002"]),
        (timedelta, {"secs": 1, "nanos": 5}),
        (UUID, str(UUID(int=7))),
        (Decimal, 5),
        (float, 2),
        (set[int], [3, 1, 2]),
        (Annotated[str, pydantic.AfterValidator(str.strip)], " padded "),
    ],
)
def test_a_field_that_the_body_did_not_change_is_stored_as_it_was(t, style, hint, stored):
    kind, first = record(style, count=int, other=hint), {"count": 1, "other": stored}
    var, table = t.var(first), t.map()
    t.atomically(table.insert, "key", first)

    def body(tx):
        var.of(kind).modify(tx, lambda it: with_count(copy.deepcopy(it), 2))
        typed = table.of(str, kind)
        typed.insert(tx, "key", with_count(typed.get(tx, "key"), 2))

    t.atomically(body)
    after = [t.atomically(var.read), t.atomically(table.get, "key")]
    assert repr(after) == repr([first | {"count": 2}] * 2)


@pytest.mark.parametrize("style", STYLES)
def test_nanoseconds_follow_their_time_anywhere(t, style):
    kind = record(style, at=datetime)
    event, bag = t.atomically(t.var({"at": NANOS}).of(kind).read), t.bag(of=kind)
    t.atomically(t.var([NANOS] * 5000).of(list[datetime]).read)  # Others come and go meanwhile.
    t.atomically(bag.put, event)
    assert t.atomically(bag.of().take) == {"at": NANOS}

    table = t.map()
    t.atomically(table.insert, event.at, "found")
    assert t.atomically(table.get, event.at) == "found"
    assert t.atomically(table.get, event.at.replace()) is None


def test_a_time_that_is_no_longer_in_use_is_forgotten(t):
    var = t.var([NANOS] * 1000).of(list[datetime])
    for _ in range(50):
        t.atomically(var.read)
    assert len(tessel._values.unchanged._precise) < 15_000


def test_a_field_that_the_body_changed_is_stored_anew(t):
    kind, var = record("dataclass", at=datetime), t.var({"at": NANOS})
    t.atomically(var.of(kind).modify, lambda it: replace(it, at=it.at + timedelta(days=1)))
    assert t.atomically(var.read) == {"at": "2031-02-04T12:04:05.123456+00:00"}


def test_an_old_form_is_not_kept_if_it_would_change_another_fields_meaning(t):
    class Price(pydantic.BaseModel):
        version: int
        amount: int

        @pydantic.model_validator(mode="before")
        @classmethod
        def to_cents(cls, given):
            return {"version": 2, "amount": given["amount"] * (1, 100)[given["version"] == 1]}

    var = t.var({"version": 1, "amount": 3}).of(Price)

    def convert(tx):
        var.modify(tx, lambda it: it.model_copy(update={"amount": 250}))

    with pytest.raises(tessel.Misuse, match='1 in the field "version" to 2'):
        t.atomically(convert)
    t.atomically(lambda tx: (tx.drop_unknown_fields(), convert(tx)))
    assert t.atomically(var.read).amount == 250


def test_a_set_is_not_read_if_that_would_merge_its_items(t):
    with pytest.raises(tessel.WrongType, match="equal once they are read"):
        t.atomically(t.var([NANOS, NANOS.replace("9Z", "8Z")]).of(set[datetime]).read)


class Counted(TypedDict):
    count: int


class Renaming(pydantic.BaseModel):
    count: int = 0

    @pydantic.model_validator(mode="before")
    @classmethod
    def rename(cls, given):
        return {"count": given.pop("total")} | given if "total" in given else given


@pydantic.dataclasses.dataclass
class Holder:
    it: Counted


@pytest.mark.parametrize(
    ("kind", "stored"),
    [
        (Renaming, NEWER),
        (create_model("Renamed", __base__=Renaming), {"total": 1, "note": "new"}),
        (create_model("Box", it=list[Counted]), {"it": [{"count": 0}, NEWER]}),
        (pydantic.RootModel[Counted], NEWER),
        (Holder, {"it": NEWER}),
    ],
)
def test_a_field_that_pydantic_ignores_anywhere_is_not_dropped(t, kind, stored):
    var = t.var(stored)
    with pytest.raises(tessel.Misuse, match=r"lacks \((`total`, )?`note`\)"):
        t.atomically(var.of(kind).modify, lambda it: it)
    assert t.atomically(var.read) == stored


def test_a_validator_renames_a_field_only_with_leave(t):
    var = t.var({"total": 1})
    typed = var.of(create_model("Whole", __base__=Renaming))
    with pytest.raises(tessel.Misuse, match="`total`"):
        t.atomically(typed.modify, lambda it: it)
    t.atomically(lambda tx: (tx.drop_unknown_fields(), typed.modify(tx, lambda it: it)))
    assert t.atomically(var.read) == {"count": 1}


@pytest.mark.parametrize("style", STYLES)
def test_a_type_that_has_lacked_a_field_does_not_replace_a_newer_record_later(t, style):
    kind = record(style, count=int)
    var, mvar, table = t.var(NEWER).of(kind), t.mvar(NEWER).of(kind), t.map(of=(int, kind))
    t.atomically(table.of().insert, 0, NEWER)
    fresh = kind(count=t.atomically(var.read).count + 1)
    for write in (var.write, mvar.write, lambda tx, it: table.insert(tx, 0, it)):
        with pytest.raises(tessel.Misuse, match=r"Old lacks \(`note`\).*drop_unknown_fields"):
            t.atomically(write, fresh)
    for read in (var.of().read, mvar.of().read, lambda tx: table.of().get(tx, 0)):
        assert t.atomically(read) == NEWER

    t.atomically(lambda tx: (tx.drop_unknown_fields(), var.write(tx, fresh)))
    assert t.atomically(var.of().read) == {"count": 2}


@pytest.mark.parametrize(
    "store",
    [
        lambda t, it, kind: t.load(t.map(of=(int, kind)), {1: it}),
        lambda t, it, kind: t.load(t.map(of=(int, list[kind])), {1: [it]}),
        lambda t, it, kind: t.load(t.ordered_map(of=(int, kind)), {1: it}),
        lambda t, it, kind: t.atomically(lambda tx: tx.var(it, of=kind)),
        lambda t, it, kind: t.mvar(it, of=kind),
        lambda t, it, kind: t.array(2, it, of=kind),
        lambda t, it, kind: t.spread_array(None, 2, it, of=kind),
        lambda t, it, kind: t.copied([], it, of=kind),
    ],
)
def test_plain_data_for_a_model_that_has_lacked_a_field_is_not_loaded_or_a_first_value(t, store):
    kind = create_model("Old", count=int)
    store(t, {"count": 2}, kind)
    dumped = t.atomically(t.var(NEWER).of(kind).read).model_dump()
    with pytest.raises((tessel.Misuse, tessel.PartlyLoaded), match=r"Old lacks \(`note`\)"):
        store(t, dumped | {"count": 2}, kind)
    t.atomically(lambda tx: (tx.drop_unknown_fields(), tx.var(dumped, of=kind)))


def test_a_dataclass_that_has_lacked_a_field_may_replace_anything_else(t):
    kind = record("dataclass", count=int)
    t.atomically(t.var(NEWER).of(kind).read)
    for cell in (t.var({"count": 1}), t.var("of another type"), t.mvar()):
        t.atomically(cell.of(kind).write, kind(2))
        assert t.atomically(cell.read) == {"count": 2}


@pytest.mark.parametrize("style", STYLES)
@asynchronous
async def test_nor_in_asyncio_where_a_write_is_not_awaited(t, style, cluster):
    kind, newer = record(style, count=int), await t.var(NEWER)
    await t.atomically(newer.of(kind).read)

    async def swallow(tx):
        newer.of(kind).write(tx, kind(count=2))
        await asyncio.gather(newer.read(tx), return_exceptions=True)

    for body in (lambda tx: newer.of(kind).write(tx, kind(count=2)), swallow):
        with pytest.raises(tessel.Misuse, match="`note`"):
            await t.atomically(body)
    assert await t.atomically(newer.read) == NEWER


@asynchronous
async def test_such_writes_keep_their_order_and_their_branch(t, cluster):
    kind, newer = record("dataclass", count=int), await t.var(NEWER)
    a, b, c = await t.var(None), await t.var(None), await t.mvar()
    await t.atomically(newer.of(kind).read)

    def abandoned(tx):
        for cell in (a, newer):
            cell.of(kind).write(tx, kind(9))
        tx.retry()

    async def body(tx):
        a.of(kind).write(tx, value := kind(1))
        value.count = 2
        await tx.or_else(abandoned, lambda tx: None)
        b.of(kind).write(tx, value)
        b.write(tx, "last")
        seen = await asyncio.gather(a.read(tx), b.read(tx))
        c.of(kind).write(tx, value)
        return seen

    assert await t.atomically(body) == [{"count": 1}, "last"]
    assert await t.atomically(c.read) == {"count": 2}


@asynchronous
async def test_a_read_that_is_waiting_sees_such_a_write(t, cluster):
    kind, newer = record("dataclass", count=int), await t.var(NEWER)
    await t.atomically(newer.of(kind).read)
    var = await t.var(kind(0))

    def body(tx):
        changes = [var.modify(tx, lambda it: kind(it.count + 1)) for _ in range(3)]
        return asyncio.gather(*changes, var.add_later(tx, 10, field="count"))

    await t.atomically(body)
    assert await t.atomically(var.read) == kind(13)


def test_keys_in_another_spelling_are_not_taken_for_lost_fields(t):
    kind = create_model("Log", seen=dict[datetime, int] | str)
    var = t.var({"seen": {f"2031-02-03T12:04:{it:02}Z": it for it in range(50)}}).of(kind)
    assert t.atomically(var.modify, lambda it: it) == t.atomically(var.read)


def test_the_value_of_an_enum_does_not_become_another_member_of_its_union(t):
    config = pydantic.ConfigDict(use_enum_values=True)
    for other in (float, Decimal):
        with pytest.raises(tessel.BadValue, match="`Box.it`"):
            t.var(create_model("Box", it=Speed | other, __config__=config)(it=Speed.RUSH))


class Status(str, enum.Enum):
    """It reads a newer program's members as unknown."""

    PAID = "Paid"
    UNKNOWN = "Unknown"

    @classmethod
    def _missing_(cls, _):
        return cls.UNKNOWN


class Lower(str):
    def __new__(cls, text):
        return super().__new__(cls, text.lower())


@dataclass
class Trimmed:
    text: str

    def __init__(self, text):
        self.text = text.strip()


TEXT_IDS = [str(UUID(int=it)) for it in range(3)]


@pytest.mark.parametrize(
    ("hint", "stored"),
    [
        (Status, "refunded"),
        (enum.Enum("Size", {"LARGE": 1, "BIG": 1}), "BIG"),
        (Lower, "Mixed"),
        (Trimmed, {"text": " padded "}),
        (dict[UUID, int], {TEXT_IDS[0]: 1}),
        (dict[datetime, UUID], {"2031-02-03T12:04:05Z": TEXT_IDS[0]}),
    ],
)
def test_so_is_a_field_that_its_own_class_or_its_keys_respell(t, hint, stored):
    test_a_field_that_the_body_did_not_change_is_stored_as_it_was(t, "dataclass", hint, stored)


@pytest.mark.parametrize("style", STYLES)
def test_so_is_one_that_is_read_in_a_listing_or_taken_and_put_back(t, style):
    kind, first = record(style, count=int, id=UUID), {"count": 1, "id": TEXT_IDS[0]}
    box, table = t.mvar(first).of(kind), t.map(of=(str, kind))
    t.atomically(table.of().insert, "key", first)

    def add_one(tx, listing):
        box.put(tx, with_count(box.take(tx), 2))
        for key, it in listing(tx):
            table.insert(tx, key, with_count(it, 2))

    for listing in (table.items, lambda tx: table.page(tx)[0]):
        t.atomically(add_one, listing)
        after = [t.atomically(box.of().read), t.atomically(table.of().get, "key")]
        assert after == [first | {"count": 2}] * 2


@pytest.mark.parametrize("style", STYLES)
def test_so_are_the_items_that_stay_in_a_list_and_the_fields_beside_a_changed_set(t, style):
    kind = record(style, ids=list[UUID], tags=set[int], owner=UUID)
    var = t.var({"ids": TEXT_IDS, "tags": [3, 1, 2], "owner": TEXT_IDS[0]})

    def change(it):
        del it.ids[0]
        it.tags ^= {3, 4}
        return it

    t.atomically(var.of(kind).modify, change)
    assert t.atomically(var.read) == {"ids": TEXT_IDS[1:], "tags": [1, 2, 4], "owner": TEXT_IDS[0]}


@pytest.mark.parametrize("style", STYLES)
def test_a_deep_copy_of_a_time_keeps_its_nanoseconds(t, style):
    first = {"at": NANOS, "span": {"secs": 1, "nanos": 5}}
    read = t.atomically(t.var(first).of(record(style, at=datetime, span=timedelta)).read)
    assert t.atomically(t.var(copy.deepcopy(read)).of().read) == first


def test_so_does_a_time_that_goes_to_another_process_and_back(t):
    first = {"at": NANOS, "span": {"secs": 1, "nanos": 5}}
    read = t.atomically(t.var(first).of(record(STYLES[0], at=datetime, span=timedelta)).read)
    ordinary = datetime(2031, 2, 3, fold=1)
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        at, span, same = pool.apply(tuple, [[read.at, read.span, ordinary]])
    assert t.atomically(t.var({"at": at, "span": span}).of().read) == first
    assert (same, same.fold) == (ordinary, 1)


@pytest.mark.parametrize("protocol", [0, 2, pickle.HIGHEST_PROTOCOL])
def test_so_does_a_pickled_time_which_a_program_without_tessel_can_still_load(t, protocol):
    first = [NANOS, {"secs": 1, "nanos": 5}]
    read = t.atomically(t.var(first).of(tuple[datetime, timedelta]).read)
    pickled = pickle.dumps(read, protocol)
    for again in (pickle.loads(pickled), list(map(copy.copy, read))):
        assert t.atomically(t.var(again).of().read) == first
    load = "import pickle, sys; sys.modules['tessel'] = None; print(pickle.load(sys.stdin.buffer))"
    shown = subprocess.check_output([sys.executable, "-c", load], input=pickled)
    assert shown.decode().strip() == repr(read)


class Labelled(str, enum.Enum):
    """Each member's text is the other's value."""

    def __new__(cls, value, label):
        member = str.__new__(cls, label)
        member._value_ = value
        return member

    BUY = "buy", "sell"
    SELL = "sell", "buy"


@pytest.mark.parametrize("member", [Labelled.BUY, enum.Enum("Pair", {"A": (1, 2)}, type=tuple).A])
def test_an_enum_that_would_not_read_back_is_refused(t, member):
    with pytest.raises(tessel.BadValue, match="`Old.it`"):
        t.var(record("dataclass", it=type(member))(member))


def test_an_enum_of_floats_is_read_back(t):
    rate = enum.Enum("Rate", {"LOW": 0.5}, type=float)
    assert t.atomically(t.var(rate.LOW).read) is rate.LOW


@pytest.mark.parametrize(("hint", "part"), [(int, 2**64), (str, "\ud800")])
def test_the_refusal_of_a_simple_record_names_the_field_too(t, hint, part):
    kind, table, bag = record("dataclass", it=hint), t.map(), t.bag()
    for write in (
        lambda tx, it: tx.var(it),
        t.var(None, of=kind).write,
        t.mvar().put,
        lambda tx, it: table.insert(tx, date.min, it),
        lambda tx, it: bag.put_later(tx, it, 1),
    ):
        with pytest.raises(tessel.BadValue, match="`Old.it`"):
            t.atomically(write, kind(part))


@pytest.mark.parametrize(
    ("hint", "around"),
    [
        (lambda it: record("dataclass", part=it), lambda it: {"part": it}),
        (lambda it: record("model", part=it), lambda it: {"part": it}),
        (lambda it: list[it], lambda it: [{"count": 0}, it]),
        (lambda it: dict[str, it | None], lambda it: {"a": it}),
        (lambda it: it, lambda it: it),
    ],
)
def test_a_fresh_record_does_not_replace_a_newer_one_inside_a_value(t, hint, around):
    line = record("dataclass", count=int)
    kind = hint(line)
    var, table = t.var(around(NEWER)).of(kind), t.map(of=(int, kind))
    t.atomically(table.of().insert, 0, around(NEWER))
    t.atomically(var.read)
    for count in (1, 2):
        plain = around({"count": count})
        for fresh in (t.atomically(t.var(plain).of(kind).read), plain):
            for write in (var.write, lambda tx, it: table.insert(tx, 0, it)):
                with pytest.raises(tessel.Misuse, match=r"Old lacks \(`note`\)"):
                    t.atomically(write, fresh)
    assert t.atomically(var.of().read) == t.atomically(table.of().get, 0) == around(NEWER)


def test_but_newer_records_in_a_list_may_be_changed_moved_and_removed(t):
    line = record("dataclass", count=int)
    var = t.var([NEWER | {"count": it} for it in (1, 2, 3)]).of(list[line])
    t.atomically(var.modify, lambda lines: [replace(it, count=it.count * 10) for it in lines])
    t.atomically(var.modify, lambda lines: [*lines[1:], line(4)])
    t.atomically(var.modify, lambda lines: [line(5), *lines])
    stored = [{"count": 5}, NEWER | {"count": 20}, NEWER | {"count": 30}, {"count": 4}]
    assert t.atomically(var.of().read) == stored
    t.atomically(var.modify, lambda lines: [lines[0], lines[3], lines[2]])
    assert t.atomically(var.of().read) == [stored[0], stored[3], stored[2]]


class Float64(float):
    """As NumPy's is."""


@pytest.mark.parametrize(
    ("hint", "part", "read"),
    [
        (float, Float64("nan"), float("nan")),
        (int | float, Float64(1.5), 1.5),
        (int | str, Status.PAID, "Paid"),
        (Literal["Paid", "due"], Status.PAID, "Paid"),
        (dict, defaultdict(list, a=[(1, 2)]), {"a": [[1, 2]]}),
    ],
)
def test_a_subclass_may_stand_for_the_built_in_type_that_is_declared(t, hint, part, read):
    assert repr(t.atomically(t.var(record("dataclass", it=hint)(part)).read).it) == repr(read)
