"""A rewrite keeps all that was stored, or else is refused, whatever type has read it."""

import asyncio
import contextlib
import enum
import sys
from collections import deque
from dataclasses import dataclass, make_dataclass, replace
from datetime import datetime, time, timedelta
from decimal import Decimal
from traceback import format_exc
from typing import Annotated, Any, Literal
from uuid import UUID

import pydantic
import pytest
from conftest import ROOT
from pydantic import create_model
from test_aio import asynchronous
from test_rewrites import NANOS, NEWER, Lower, Status, with_count
from typing_extensions import TypedDict

import tessel
from tessel._values import Pairs, unknown


@pytest.fixture(autouse=True)
def forget():
    """Gives a function that makes the process as one that has lost nothing."""

    def forget():
        unknown.marked_kinds.clear()
        unknown.changed_kinds.clear()

    yield forget
    forget()


def table():
    """The values that every language's tests share, but for one that Python cannot read."""
    for line in (ROOT / "clients/conformance/stored_values.tsv").read_text().splitlines():
        if not line.startswith("#"):
            name, packed, _ = line.split("\t")
            with contextlib.suppress(tessel.WrongType):
                yield name, tessel._native.decode_job(b"\x92\xc0" + bytes.fromhex(packed))


def keeps(old, new):
    """Whether `new` has all of `old`. It shares no code with the library's comparison."""
    if isinstance(old, (dict, Pairs)):
        return type(new) is type(old) and all(
            any(keeps(key, other) and keeps(it, dict(new)[other]) for other in dict(new))
            for key, it in dict(old).items()
        )
    if isinstance(old, (list, tuple)):
        is_alike = type(new) is type(old) and len(new) == len(old)
        return is_alike and all(any(keeps(it, other) for other in new) for it in old)
    if type(old) is int and type(new) in (float, str):
        return new in (old, str(old))
    if type(old) is str and type(new) is bytes:
        return old.replace("-", "") == new.hex()
    return repr(old) == repr(new)


class Counted(TypedDict):
    count: int


class Boxed:
    def __init__(self, count):
        self.count = count

    def __eq__(self, other):
        return vars(self) == vars(other)


tessel.register_codec(Boxed, vars, lambda it: Boxed(it["count"]))

Plain = make_dataclass("Plain", [("count", int)], frozen=True)
Model = create_model("Model", count=int, __config__={"frozen": True})
Keeping = create_model("Keeping", count=int, __config__={"extra": "allow"})
Paid = create_model("Paid", kind=Literal["Paid"], count=int)

#: Each type, and a value of the table that it must be able to write in every way.
TYPES = [
    (Any, "a map with a newer record as a key"),
    (int, "an integer"),
    (float, "a whole float"),
    (str, "text"),
    (bytes, "bytes"),
    (Lower, "a decimal"),
    (Annotated[str, pydantic.AfterValidator(str.lower)], "a decimal"),
    (Status, "the name of a known variant"),
    (Decimal, "a decimal of 40 digits"),
    (UUID, "the text of a UUID"),
    (datetime, "an instant with nanoseconds"),
    (pydantic.AwareDatetime, "an instant with nanoseconds"),
    (pydantic.NaiveDatetime, "a local time with nanoseconds"),
    (time, "a time of day with nanoseconds"),
    (timedelta, "a duration with nanoseconds"),
    (Boxed, "a record"),
    (Plain, "a record"),
    (Model, "a record"),
    (Keeping, "a newer record whose field is a whole float"),
    (Counted, "a record"),
    (Paid | Plain, "a tagged record"),
    (set[int], "a list"),
    (frozenset[Model], "an empty list"),
    (tuple[int, ...], "a list with an item twice"),
    (list[Keeping], "a list of newer records"),
    (list[Counted], "an empty list"),
    (dict[str, float], "a map of floats"),
    (dict[str, Model], "an empty map"),
    (dict[tuple, int], "a map with a list as a key"),
    (dict[Plain, int], "an empty map"),
]


def rewrites(hint):
    """Each way: what it stores for a part, what it does, and what it must then have stored."""

    def held(count):
        return lambda part: {"count": count, "part": part}

    def bare(part):
        return part

    yield bare, lambda tx, var: var.of(hint).modify(tx, bare) is None or var, bare
    yield bare, lambda tx, var: tx.var(var.of(hint).read(tx), of=hint), bare
    config = {"extra": "allow", "arbitrary_types_allowed": True}
    for holder in (
        make_dataclass("Holder", [("count", int), ("part", hint)]),
        create_model("Holder", count=int, part=hint, __config__=config),
    ):

        def in_place(tx, var, holder=holder):
            var.of(holder).modify(tx, lambda it: with_count(it, 2))
            return var

        def moved(tx, var, holder=holder):
            return tx.var(with_count(var.of(holder).read(tx), 2), of=holder)

        yield held(1), in_place, held(2)
        yield held(1), moved, held(2)


@pytest.mark.parametrize(("hint", "writable"), TYPES, ids=lambda it: str(it)[-40:])
def test_every_rewrite_keeps_all_that_was_stored_or_is_refused(t, forget, hint, writable):
    ways, refused = list(rewrites(hint)), {}

    def check(tx):
        for name, part in table():
            for nth, (stored, rewrite, expected) in enumerate(ways):
                forget()
                var = tx.var(stored(part))
                try:
                    result = rewrite(tx, var)
                # Pydantic cannot dump a record in a set or a key, and raises a bare `TypeError`.
                except (TypeError, tessel.Misuse) as error:
                    assert isinstance(error, tessel.Error) or "model_dump" in format_exc()
                    refused[name] = nth, error
                else:
                    now = (var if result is True else result).of().read(tx)
                    assert keeps(expected(part), now), (name, nth, now)

    t.atomically(check)
    assert writable in dict(table()) and writable not in refused, refused.get(writable)


@pytest.mark.parametrize("holder", [Plain, Keeping])
def test_a_place_for_unknown_fields_keeps_every_value(t, holder):
    assert len(parts := dict(table())) > 50
    for name, part in parts.items():
        var, bag = t.var({"count": 1, "part": part}), t.bag(of=holder)
        t.atomically(lambda tx, var=var, bag=bag: bag.put(tx, var.of(holder).read(tx)))
        assert repr(t.atomically(bag.of().take)) == repr({"count": 1, "part": part}), name


def test_a_changed_value_is_kept_in_place_and_refused_elsewhere(t):
    order = make_dataclass("Order", [("count", int), ("status", Status)])
    var = t.var({"count": 1, "status": "Refunded"}).of(order)
    read = t.atomically(var.modify, lambda it: with_count(it, 2))
    for value in (read, read.status):
        with pytest.raises(tessel.Misuse, match='"Refunded" in the field "status" to "Unknown"'):
            t.var(value)
    assert t.atomically(var.of().read) == {"count": 2, "status": "Refunded"}
    t.var(order(1, Status.PAID))


def batches():
    yield Model, create_model("Batch", lines=deque[Model])
    yield Counted, create_model("Batch", lines=list[Counted])
    line = create_model("Line", count=int, __config__={"revalidate_instances": "always"})
    as_it_is = pydantic.WrapSerializer(lambda it, dump: dump(it))
    yield line, create_model("Batch", lines=Annotated[list[line], as_it_is])


@pytest.mark.parametrize(("line", "batch"), list(batches()))
def test_an_inner_record_is_not_moved_without_its_fields(t, line, batch):
    var, picks = t.var({"lines": [NEWER]}).of(batch), t.queue(of=line)
    with pytest.raises(tessel.Misuse, match="`note`"):
        t.atomically(lambda tx: picks.push(tx, var.read(tx).lines[0]))


def test_an_ordered_map_keeps_the_fields_of_plain_data_that_it_converts(t):
    order = create_model("Order", id=UUID, line=Model)
    orders, id = t.ordered_map(of=(int, order)), UUID(int=7)
    newer = {"id": str(id), "line": NEWER, "coupon": "SPRING"}
    t.atomically(orders.insert, 0, newer)
    t.atomically(orders.insert_many, {1: newer})
    t.load(orders, {2: newer})
    assert t.atomically(orders.of().items) == [(it, newer | {"id": id.bytes}) for it in range(3)]
    with pytest.raises(tessel.BadValue, match="Refunded"):
        t.atomically(t.ordered_map(of=(int, Status)).insert, 0, "Refunded")


def test_no_interruption_of_a_write_turns_the_guard_off(t):
    """It raises at each line of a write in turn, as a signal's handler may."""
    line = create_model("Line", sku=Annotated[str, pydantic.AfterValidator(str.lower)])
    lines = t.var({"sku": "tea"}).of(line)

    def rewrite(tx, at):
        def trace(frame, event, _):
            nonlocal at
            if "/_values/" not in frame.f_code.co_filename:
                return None
            if (at := at - (event == "line")) == 0:
                raise KeyboardInterrupt
            return trace

        sys.settrace(trace)
        try:
            lines.modify(tx, lambda it: it)
        finally:
            sys.settrace(None)

    def is_interrupted(tx, at):
        try:
            return rewrite(tx, at)
        except KeyboardInterrupt:
            return True

    t.atomically(lines.modify, lambda it: it)
    t.atomically(lambda tx: next(at for at in range(1, 9999) if not is_interrupted(tx, at)))
    with pytest.raises(tessel.Misuse, match="`note`"):
        t.atomically(t.var(NEWER).of(Model).modify, lambda it: it)
    assert t.atomically(t.var(t.atomically(t.var(NANOS).of(datetime).read)).of().read) == NANOS


@asynchronous
async def test_a_task_that_is_older_than_the_call_has_no_leave_to_drop(t, cluster):
    var, requests = (await t.var(NEWER)).of(Model), asyncio.Queue()

    async def serve():
        var.write(*await requests.get())

    service = asyncio.create_task(serve())

    async def body(tx):
        requests.put_nowait((tx.unchecked(), await var.read(tx)))
        await service

    with pytest.raises(tessel.Misuse, match="`note`"):
        await t.atomically(body)


@dataclass
class Positive:
    count: int

    def __post_init__(self):
        if self.count <= 0:
            raise KeyError("a count must be positive")


def test_whatever_a_class_raises_is_wrong_type_or_after_a_commit_undecodable(t):
    jobs = t.queue(of=Positive)
    t.atomically(jobs.of().push, {"count": 0})
    with pytest.raises(tessel.WrongType, match="positive"):
        t.atomically(jobs.pop)
    with pytest.raises(tessel.Undecodable, match="positive") as raised:
        t.atomically(lambda tx: tx.take_later(jobs)).get()
    assert raised.value.item.get() == {"count": 0}


def test_a_part_that_cannot_be_stored_bars_no_other_value(t):
    page = create_model("Page", url=(pydantic.HttpUrl | None, None), line=Model)
    read = t.atomically(t.var({"url": "http://localhost/", "line": {"count": 1}}).of(page).read)
    stored = t.atomically(t.var(page(line=read.line)).of().read)
    assert stored == {"url": None, "line": {"count": 1}}


def test_a_changed_value_bars_no_equal_one_of_another_class(t):
    t.atomically(t.var("Refunded").of(Status).read)
    stored = t.atomically(t.var((Status.PAID, "Unknown")).of().read)
    assert stored == ["Paid", "Unknown"]


def read_as(t, stored, hint):
    return t.atomically(t.var(stored).of(hint).read)


def stored_as(t, value):
    return t.atomically(t.var(value).of().read)


@dataclass
class Recent:
    count: int
    items: list[int]

    def __post_init__(self):
        self.items = self.items[-2:]


def holder_of(hint):
    return create_model("Holder", count=int, items=hint)


WITHOUT_EMPTY = pydantic.AfterValidator(lambda items: [it for it in items if it.count])


@pytest.mark.parametrize(
    ("holder", "items"),
    [
        (Recent, [1, 2, 3]),
        (holder_of(list[pydantic.OnErrorOmit[Literal["cold"]]]), ["cold", "hazard"]),
        (holder_of(list[pydantic.OnErrorOmit[Model]]), [{"count": 1}, {"kit": 2}]),
        (holder_of(Annotated[list[Model], WITHOUT_EMPTY]), [{"count": 1}, {"count": 0, "due": 5}]),
        (holder_of(set[int]), [1, 1, 2]),
    ],
)
def test_an_item_that_a_reading_leaves_out_is_kept_in_place_and_refused_elsewhere(t, holder, items):
    var = t.var({"count": 1, "items": items}).of(holder)
    read = t.atomically(var.modify, lambda it: with_count(it, 2))
    with pytest.raises(tessel.Misuse, match="drop the stored item"):
        t.var(read)
    with pytest.raises(tessel.Misuse, match="drop the stored item"):
        t.atomically(var.modify, lambda it: holder(count=3, items=type(it.items)()))
    assert t.atomically(var.of().read) == {"count": 2, "items": items}
    assert stored_as(t, Model(count=1)) == {"count": 1}


UNIQUE = pydantic.AfterValidator(lambda items: list(set(items)))


@pytest.mark.parametrize("hint", [set[Model], Annotated[list[Model], UNIQUE]])
def test_a_record_that_has_been_merged_with_a_newer_one_is_barred(t, hint):
    stored = {"count": 1, "items": [{"count": 1}, {"count": 1, "note": 2}]}
    with pytest.raises(tessel.Misuse, match="note"):
        t.var(read_as(t, stored, holder_of(hint)).items.pop())


def test_a_set_that_has_merged_a_repeat_bars_no_other(t):
    with pytest.raises(tessel.Misuse, match="drop the stored item 1"):
        t.var(read_as(t, [1, 1, 2], set[int]))
    assert stored_as(t, {1, 7}) == [1, 7]


@pytest.mark.parametrize("key", [None, "tags"])
def test_a_set_that_has_merged_a_repeat_is_not_changed_in_its_place(t, key):
    def add(stored, items):
        var = t.var({key: stored}).of(dict[str, set[int]]) if key else t.var(stored).of(set[int])
        t.atomically(var.modify, lambda it: {key: it[key] | items} if key else it | items)
        now = t.atomically(var.of().read)
        return now[key] if key else now

    with pytest.raises(tessel.Misuse, match="drop the stored item 1"):
        add([1, 1, 2], {3})
    assert add([1, 1, 2], set()) == [1, 1, 2]
    assert add([1, 2], {3}) == [1, 2, 3]


@pytest.mark.parametrize("how", ["insert", "insert_many", "load"])
def test_an_ordered_map_refuses_a_barred_record_in_a_field_with_no_type(t, how):
    event = make_dataclass("Event", [("payload", Any)])
    events, value = t.ordered_map(of=(int, event)), event(read_as(t, NEWER, Model))
    with pytest.raises((tessel.Misuse, tessel.PartlyLoaded), match="`note`"):
        if how == "load":
            t.load(events, {0: value})
        else:
            t.atomically(getattr(events, how), *((0, value) if how == "insert" else ({0: value},)))
    assert t.atomically(events.len) == 0


def test_a_dataclass_cannot_edit_the_stored_value_through_an_inner_one(t):
    meta = make_dataclass("Meta", [("labels", dict)])
    tidy = {"__post_init__": lambda self: self.meta.labels.pop("legacy", None)}
    order = make_dataclass("Order", [("count", int), ("meta", meta)], namespace=tidy)
    var = t.var({"count": 1, "meta": {"labels": {"legacy": 2}}}).of(order)
    with pytest.raises(tessel.Misuse, match="`legacy`"):
        t.atomically(var.modify, lambda it: replace(it, count=2))


def test_a_stored_field_that_a_model_would_compute_otherwise_is_lost(t):
    class Line(pydantic.BaseModel):
        count: int

        @pydantic.computed_field
        def total(self) -> int:
            return 5 * self.count

    t.var(read_as(t, {"count": 2, "total": 10}, Line))
    with pytest.raises(tessel.Misuse, match="`total`"):
        t.var(read_as(t, {"count": 2, "total": 9}, Line))


LOWERED = Annotated[str, pydantic.AfterValidator(str.lower)]


def test_a_changed_value_is_known_under_a_key_that_is_respelled(t):
    stored = {"count": 1, "items": {str(UUID(int=2**100)): "AB"}}
    with pytest.raises(tessel.Misuse, match='"AB"'):
        t.var(read_as(t, stored, holder_of(dict[UUID, LOWERED])))


@pytest.mark.skipif(sys.version_info < (3, 11), reason="a flag has no boundary")
def test_a_value_that_has_lost_a_part_is_refused_however_it_is_changed(t):
    rights = enum.IntFlag("Rights", ["READ", "WRITE"], boundary=enum.CONFORM)
    user = make_dataclass("User", [("rights", rights)])
    with pytest.raises(tessel.Misuse, match="stored 9"):
        t.atomically(t.var({"rights": 9}).of(user).modify, lambda it: user(it.rights | 2))
    bare = pydantic.BeforeValidator(lambda it: it["cents"] if type(it) is dict else it)
    price = create_model("Price", sum=Annotated[int, bare])
    var = t.var({"sum": {"cents": 5, "currency": "EUR"}}).of(price)
    with pytest.raises(tessel.Misuse, match="currency"):
        t.atomically(var.modify, lambda it: price(sum=it.sum + 1))


def test_a_class_that_has_changed_many_values_can_still_be_written(t, monkeypatch):
    user = create_model("User", count=int, email=LOWERED)
    read_as(t, [{"count": 0, "email": f"U{it}"} for it in range(10_050)], list[user])
    t.var(user(count=0, email="new"))
    with pytest.raises(tessel.Misuse, match="its reading has changed"):
        t.var(user(count=0, email="u10049"))

    monkeypatch.setattr(unknown, "_MOST_CHANGES", 10_050)
    var = t.var({"count": 0, "email": "One too many"}).of(user)
    read = t.atomically(var.modify, lambda it: with_count(it, 1))
    assert t.atomically(var.of().read) == {"count": 1, "email": "One too many"}
    with pytest.raises(tessel.Misuse, match="its reading has changed"):
        t.var(read)


@pytest.mark.skipif(not hasattr(pydantic.Field(), "exclude_if"), reason="it is new in 2.12")
def test_a_model_may_leave_out_a_blank_default(t):
    note = pydantic.Field(None, exclude_if=lambda it: it in (None, 0))
    sparse = create_model("Sparse", note=(int | None, note))
    assert stored_as(t, read_as(t, {"note": None}, sparse)) == {}
    read_as(t, {"note": 0}, sparse)
    with pytest.raises(tessel.Misuse, match="`note`"):
        t.var(sparse())


State = enum.Enum("State", {"CANCELLED": 2, "CANCELED": 2})


@pytest.mark.parametrize(
    ("hint", "stored", "again"),
    [
        (State, "CANCELED", "CANCELLED"),
        (time, "09:30", "09:30:00"),
        (datetime, "2031-02-03 09:30Z", "2031-02-03T09:30:00+00:00"),
        (dict[time, list[Plain]], {"09:30": [{"count": 4}]}, {"09:30:00": [{"count": 4}]}),
        (dict[State, time], {"CANCELED": "09:30"}, {"CANCELLED": "09:30:00"}),
    ],
)
def test_an_alias_and_a_time_with_no_seconds_are_only_spellings(t, hint, stored, again):
    assert t.atomically(t.var(read_as(t, stored, hint), of=hint).of().read) == again
    slot = make_dataclass("Slot", [("part", hint)])
    assert stored_as(t, read_as(t, {"part": stored}, slot)) == {"part": again}
    slots = t.ordered_map(of=(int, slot))
    t.atomically(slots.insert, 0, {"part": stored})
    assert t.atomically(slots.of().get, 0) == {"part": again}


def test_a_respelled_key_does_not_excuse_a_loss_in_its_value(t):
    slots = read_as(t, {"09:30": NEWER}, dict[time, Model])
    with pytest.raises(tessel.Misuse, match="`note`"):
        t.var(slots[time(9, 30)])


def test_the_refusal_for_a_whole_float_shows_that_it_is_one(t):
    with pytest.raises(tessel.Misuse, match=r'stored 2\.0 in the field "count" to 2;'):
        t.var(read_as(t, {"count": 2.0}, Model))


def test_a_typed_dict_that_allows_extras_keeps_them_inside_a_model(t):
    size = pydantic.with_config({"extra": "allow"})(TypedDict("Size", {"count": int}))
    stored = {"count": 1, "items": NEWER}
    assert stored_as(t, read_as(t, stored, holder_of(size))) == stored


def test_a_class_that_exits_as_it_is_read_loses_no_item(t):
    exiting = make_dataclass("Exiting", [], namespace={"__post_init__": lambda _: sys.exit(3)})
    jobs = t.queue(of=exiting)
    t.atomically(jobs.of().push, {})

    def body(tx):
        with pytest.raises(tessel.WrongType, match="SystemExit"):
            jobs.pop(tx)

    t.atomically(body)
    assert t.atomically(jobs.len) == 1
    with pytest.raises(tessel.Undecodable):
        t.atomically(lambda tx: tx.take_later(jobs)).get()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception)
def test_known_issue_a_changed_value_that_is_changed_further_is_refused(t):
    line = create_model("Line", sku=LOWERED)
    with pytest.raises(tessel.Misuse):
        t.atomically(t.var({"sku": "AB"}).of(line).modify, lambda it: line(sku=it.sku + "-2"))
