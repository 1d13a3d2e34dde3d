"""Every route to and from a typed variable has the same checks."""

import contextlib
import itertools
import pickle
import random
from dataclasses import dataclass, make_dataclass
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from functools import partial
from multiprocessing.reduction import ForkingPickler
from operator import eq, ge, gt, le, lt
from typing import Annotated, Literal, NamedTuple
from uuid import UUID

import pydantic
import pytest
from test_aio import asynchronous

import tessel

ID, TEN = UUID(int=7), datetime(2031, 5, 1, 10, tzinfo=timezone.utc)


@dataclass(frozen=True)
class Pick:
    count: int = 0


@dataclass
class Refund:
    at: datetime
    kind: Literal["refund"] = "refund"
    by: UUID = None
    price: Decimal | None = None


def test_a_dict_whose_keys_would_be_stored_alike_is_refused(t):
    twice = {"2031-01-01": 5, date(2031, 1, 1): 6}
    for write, *args in [(t.var({}).write,), (t.map().insert, 0), (t.queue().push,)]:
        with pytest.raises(tessel.BadValue, match="two keys"):
            t.atomically(write, *args, [twice])


@pytest.mark.parametrize("reads", [False, True])
def test_a_load_keeps_unknown_fields(t, reads, monkeypatch):
    outdated = set()  # As in a process that has met no newer record.
    for module in ("_values.unknown", "_values.overwriting"):
        monkeypatch.setattr(f"tessel.{module}.outdated_kinds", outdated)
    for name in ("marked_kinds", "changed_kinds"):
        monkeypatch.setattr(f"tessel._values.unknown.{name}", {})
    older, newer = make_dataclass("Older", [("count", int)]), {"count": 1, "note": "new"}
    picks = t.map(of=(int, older))
    t.atomically(picks.of().insert, 0, newer)

    def entries():
        yield 0, older(t.atomically(picks.get, 0).count + 1 if reads else 2)

    with pytest.raises(tessel.PartlyLoaded, match="note"):
        t.load(picks, entries())
    assert t.atomically(picks.of().items) == [(0, newer)]


def test_a_value_of_the_wrong_type_stays_though_the_body_swallows_the_error(t):
    queue, bag, box, chan, entries = t.queue(), t.bag(), t.mvar(), t.chan(), t.map()
    for put in (queue.push, bag.put, box.put, chan.write):
        t.atomically(put, "text")
    t.atomically(entries.insert, 0, "text")

    def takes(*item):
        keyed = entries.of(*(item and (int, *item)))
        return [
            queue.of(*item).pop,
            bag.of(*item).take,
            box.of(*item).take,
            chan.of(*item).read,
            lambda tx: keyed.insert(tx, 0, Pick(1) if item else "text"),
            lambda tx: keyed.remove(tx, 0),
        ]

    def swallow(tx):
        for take in takes(Pick):
            with contextlib.suppress(tessel.WrongType):
                take(tx)

    t.atomically(swallow)
    for take in takes():
        assert t.atomically(tessel.Tx.or_else, take, lambda _: "gone") == "text"


@pytest.mark.parametrize("stored", [{"at": TEN, "kind": "sale"}, None, {"at": None}])
def test_another_tag_or_nil_is_not_of_the_type(t, stored):
    with pytest.raises(tessel.WrongType):
        t.atomically(t.var(stored).of(Refund).read)


def test_none_is_of_the_type_where_it_is_the_first_value_or_the_default(t):
    assert t.atomically(t.array(3, of=Refund)[0].read) is None
    assert t.atomically(t.var(Refund(TEN)).read).by is None


@pytest.mark.parametrize(
    ("kind", "plain", "key"),
    [
        ("map", str(ID), ID),
        ("spread_map", str(ID), ID),
        ("ordered_map", [1, str(ID)], (1, ID)),
        ("ordered_map", TEN.isoformat(), TEN),
        ("map", 5, Decimal(5)),
        ("map", {}, Pick()),
        ("map", [2, 1], frozenset([1, 2])),
    ],
)
def test_a_key_is_converted_and_an_entry_from_before_that_is_still_found(t, kind, plain, key):
    entries = getattr(t, kind)(of=(tuple[int, UUID] if type(key) is tuple else type(key), int))
    t.atomically(entries.insert, plain, 1)
    t.load(entries, [(plain, 2)])
    assert t.atomically(entries.get_many, [key, plain]) == [2, 2]
    t.atomically(entries.of().insert, plain, 3)
    assert [t.atomically(entries.remove, plain) for _ in range(3)] == [3, 2, None]


def test_a_time_that_was_read_with_nanoseconds_finds_its_record(t):
    refunds = t.ordered_map(indexes={"at": ["at"]}, of=(datetime, Refund))
    for text in (f"2031-02-03T12:00:0{n}.123456789Z" for n in range(3)):
        t.atomically(refunds.of().insert, text, {"at": text})
    _, middle, last = t.atomically(refunds.range)
    assert t.atomically(refunds.get, middle[0]) == middle[1]
    for index in ("at", None):
        assert t.atomically(refunds.range, index=index, equal=middle[1].at) == [middle]
        assert t.atomically(refunds.range, index=index, after=middle[1].at) == [last]


def test_an_index_compares_fields_and_bounds_as_their_declared_types(t):
    refunds = t.ordered_map(indexes={"by": ["by", "price"]}, of=(int, Refund))
    t.atomically(refunds.insert, 0, {"at": TEN, "by": str(ID), "price": 10})
    t.load(refunds, {1: Refund(TEN, by=str(ID), price=Decimal("9.50"))})

    def keys(**bound):
        return [key for key, _ in t.atomically(refunds.range, index="by", **bound)]

    assert keys(equal=ID) == keys(equal=str(ID)) == [1, 0]
    assert keys(through=(str(ID), Decimal("9.5"))) == [1]


def test_an_index_on_decimals_or_floats_sorts_by_value(t):
    @dataclass
    class Offer:
        price: Decimal | float

    offers = t.ordered_map(indexes={"price": ["price"]}, of=(int, Offer))
    t.load(offers, enumerate(map(Offer, [Decimal(9), 9.5, Decimal(10)])))
    assert [key for key, _ in t.atomically(offers.range, index="price")] == [0, 1, 2]


@dataclass(frozen=True)
class Shelf:
    aisle: int
    site: str | None = None


AISLE = make_dataclass("Aisle", ["aisle"], frozen=True)(1)


@pytest.mark.parametrize("make", ["map", "spread_map"])
@pytest.mark.parametrize(("kind", "old", "new"), [(Shelf, AISLE, Shelf(1)), (UUID, str(ID), ID)])
def test_a_key_that_would_miss_its_entry_is_listed_once_it_is_converted(t, make, kind, old, new):
    stock = getattr(t, make)(of=(kind, int))
    with t.feed(None, stock) as feed:
        t.atomically(stock.of().insert, old, 10)
        [change] = next(iter(feed)).changes
    for listing in (lambda: t.atomically(stock.items), lambda: change.key):
        with pytest.raises(tessel.WrongType, match=f"the stored key .*(aisle|{ID})"):
            listing()
    [(key, count)] = t.atomically(stock.of().items)
    t.atomically(lambda tx: (stock.of().remove(tx, key), stock.insert(tx, key, count)))
    assert t.atomically(stock.items) == [(new, 10)]


@asynchronous
async def test_an_asyncio_listing_checks_its_keys_too(t, cluster):
    stock = await t.map(of=(Shelf, int))
    await t.atomically(stock.insert, Shelf(2), 20)
    assert await t.atomically(stock.items) == [(Shelf(2), 20)]
    await t.atomically(stock.of().insert, AISLE, 10)
    with pytest.raises(tessel.WrongType, match="the stored key"):
        await t.atomically(stock.page)
    with pytest.raises(tessel.WrongType, match="the stored key"):
        async with t.snapshot() as s:
            [it async for it in s.scan(stock)]


def test_a_key_that_has_a_dict_with_records_for_keys_is_listed(t):
    routes, key = t.map(of=(dict[Shelf, int], str)), {Shelf(2, "north"): 1, Shelf(1): 2}
    t.atomically(routes.insert, key, "own")
    assert t.atomically(routes.items) == [(key, "own")]


@pytest.mark.parametrize("field", ["prise", "by.name"])
def test_an_index_or_a_counter_on_a_field_that_the_type_lacks_is_refused(t, field):
    for kind in (Refund, Shelf | Refund):
        for make in (
            partial(t.ordered_map, indexes={"by": ["at", field]}),
            partial(t.spread_ordered_map, counters=[field]),
            partial(t.record_map, [field]),
        ):
            with pytest.raises(tessel.Misuse, match=f"no field `{field}`.*`price`"):
                make(of=(int, kind))
    t.ordered_map(indexes={"by": ["aisle", "price"]}, of=(int, Shelf | Refund))
    t.ordered_map(indexes={"by": [field]}, of=(int, dict))


def test_a_uuid_bound_is_not_compared_with_keys_that_are_texts_by_right(t):
    owners = t.ordered_map(of=(UUID | str, int))
    t.load(owners, [("system", 1), (ID, 2)])
    assert t.atomically(owners.range, after=ID) == []
    assert t.atomically(owners.range, through=ID) == [("system", 1), (ID, 2)]


def test_a_load_replaces_an_entry_of_another_type(t):
    refunds = t.map(of=(int, Refund))
    t.load(refunds.of(), {0: {}, 1: "text"})
    assert t.load(refunds, dict.fromkeys([0, 1], Refund(TEN))) == 2
    assert t.atomically(refunds.get_many, [0, 1]) == [Refund(TEN)] * 2


@pytest.mark.parametrize("bound", [ID, str(ID)])
def test_a_bound_finds_a_uuid_that_is_stored_as_text(t, bound):
    refunds = t.ordered_map(indexes={"by": ["by"], "both": ["at", "by"]}, of=(int, Refund))
    ids = [str(ID), ID, str(UUID(int=8)), UUID(int=8)]
    t.load(refunds.of(), {key: {"at": TEN, "by": id} for key, id in enumerate(ids)})
    for index, equal in [("by", bound), ("both", (TEN, bound))]:
        for reverse in (False, True):
            found = t.atomically(refunds.range, index=index, equal=equal, reverse=reverse)
            assert [key for key, _ in found] == sorted([0, 1], reverse=reverse)


UUID_SPELLINGS = [
    lambda id: id,
    str,
    lambda id: str(id).upper(),
    lambda id: id.hex,
    lambda id: id.urn,
    lambda id: f"{{{id}}}",
    lambda id: str(id)[:18] + str(id)[18:].upper(),
]
EDGES = {"start": ge, "after": gt, "before": lt, "through": le, "equal": eq}


@pytest.mark.parametrize("index", ["by", "all", "pair"])
def test_any_bounds_find_uuids_whether_those_are_stored_as_text_or_as_bytes(t, index):
    @dataclass
    class Move:
        by: UUID
        day: int
        to: UUID
        pair: tuple[UUID, UUID]

    dice = random.Random(0)
    ids = [UUID(int=dice.getrandbits(128)) for _ in range(4)]
    fields = {"by": ["by"], "all": ["by", "day", "to"], "pair": ["pair"]}
    moves = t.ordered_map(indexes=fields, of=(tuple[UUID, int, UUID], Move))
    keys = list(itertools.product(ids, (1, 2), ids))

    def spelled(parts):
        return tuple(dice.choice(UUID_SPELLINGS)(it) if type(it) is UUID else it for it in parts)

    def sorted_by(key):
        return {"by": key[:1], "pair": key[::2]}.get(index, key)

    def found_in_pages(**options):
        page, resume = t.atomically(moves.range_page, index=index, limit=7, **options)
        return page + (found_in_pages(**options | {"resume": resume}) if resume else [])

    t.load(moves.of(), {key: vars(Move(*spelled(key), spelled(key[::2]))) for key in keys})
    for _ in range(60):
        width = dice.randint(1, 3) if index == "all" else 3
        edges = dice.sample(list(EDGES), dice.randint(1, 2))
        bounds = {edge: sorted_by(dice.choice(keys))[:width] for edge in edges}
        given = {edge: spelled(bound) for edge, bound in bounds.items()}
        found = found_in_pages(reverse=(reverse := dice.random() < 0.5), **given)
        assert [key for key, _ in found] == [
            key
            for key in sorted(keys, key=lambda key: (sorted_by(key), key), reverse=reverse)
            if all(EDGES[edge](sorted_by(key)[:width], it) for edge, it in bounds.items())
        ], given
    for id in ids:
        assert len(found_in_pages(prefix=spelled([id]))) == 8


NANOSECOND = "2031-05-01T10:00:00.000000001Z"


def test_a_listed_key_with_nanoseconds_never_finds_its_neighbour(t):
    scans = t.ordered_map(of=(tuple[datetime, int], str))
    t.load(scans.of(), {(TEN, 0): "neighbour", (NANOSECOND, 0): "own"})
    key, _ = t.atomically(scans.last)
    assert t.atomically(scans.remove, key) == "own"
    with pytest.raises(tessel.WrongType, match="whole microsecond"):
        t.atomically(scans.remove, key)
    assert t.atomically(scans.insert, (NANOSECOND, 0), "again") is None


@dataclass(frozen=True)
class Scan:
    at: datetime
    gate: int


@pytest.mark.parametrize("dumps", [None, pickle.dumps, ForkingPickler.dumps])
@pytest.mark.parametrize("kind", [datetime, tuple[datetime, int], Scan, frozenset[datetime]])
def test_listed_keys_that_differ_in_nanoseconds_stay_apart_in_another_map(t, kind, dumps):
    scans, copy = t.map(of=(kind, int)), t.map(of=(kind, int))
    for digit in 1, 2:
        at = NANOSECOND.replace("1Z", f"{digit}Z")
        stored = {datetime: at, Scan: Scan(at, 0), frozenset[datetime]: (at,)}.get(kind, (at, 0))
        t.atomically(scans.of().insert, stored, digit)
    for key, digit in t.atomically(scans.items):
        key = pickle.loads(dumps(key)) if dumps else key
        assert t.atomically(scans.get, key) == digit
        assert t.atomically(copy.insert, key, digit) is None
    assert sorted(t.atomically(scans.get, key) for key, _ in t.atomically(copy.items)) == [1, 2]


@pytest.mark.parametrize("make", ["map", "spread_map"])
@pytest.mark.parametrize("kind", [datetime, tuple[datetime, int], Scan, frozenset[datetime]])
def test_a_lookup_that_only_the_whole_microsecond_would_answer_fails(t, make, kind):
    def key_at(at):
        return {datetime: at, Scan: Scan(at, 0), frozenset[datetime]: {at}}.get(kind, (at, 0))

    events, done = t.map(of=(kind, int)), getattr(t, make)(of=(kind, str))
    t.atomically(events.of().insert, key_at(NANOSECOND), 1)
    t.atomically(done.of().insert, key_at(TEN), "old")
    [(key, _)] = t.atomically(events.items)
    for use in (
        lambda: t.atomically(done.get, key),
        lambda: t.atomically(done.insert, key, "new"),
        lambda: t.atomically(done.get_many, [key_at(TEN), key]),
    ):
        with pytest.raises(tessel.WrongType, match="whole microsecond"):
            use()
    with pytest.raises(tessel.PartlyLoaded, match="whole microsecond"):
        t.load(done, [(key, "new")])
    assert t.atomically(done.items) == [(key, "old")]


def test_a_day_is_a_prefix_of_its_times(t):
    refunds = t.ordered_map(indexes={"at": ["at"]}, of=(datetime, Refund))
    times = [TEN + timedelta(hours=hours) for hours in (-24, 0, 1, 24)]
    t.load(refunds, {it: Refund(it) for it in times})
    for index in (None, "at"):
        found = t.atomically(refunds.range, index=index, prefix=TEN.date())
        assert [key for key, _ in found] == times[1:3]


def test_so_does_one_that_release_0_3_rounded_and_did_not_convert(t):
    scans = t.map(of=(tuple[UUID, datetime], str))
    t.atomically(scans.of().insert, (str(ID), TEN), "old")
    at = t.atomically(t.var(NANOSECOND).of(datetime).read)
    with pytest.raises(tessel.WrongType, match="whole microsecond"):
        t.atomically(scans.insert, (str(ID), at), "new")
    assert t.atomically(scans.insert, (str(ID), at.replace()), "new") == "old"


def test_keys_that_are_given_as_text_keep_their_nanoseconds(t):
    scans, entries = t.map(of=(datetime, int)), {NANOSECOND: 1, NANOSECOND.replace("1Z", "2Z"): 2}
    t.load(scans, entries)
    assert dict(t.atomically(scans.of().items)) == entries


def test_a_bound_is_converted_from_any_text_that_a_time_is(t):
    refunds = t.ordered_map(indexes={"at": ["at"]}, of=(datetime, Refund))
    times = [f"2031-02-03 {hour}:00:00" for hour in (11, 12, 13)]
    t.load(refunds, {it: {"at": it} for it in times})
    for index in (None, "at"):
        for edge, hour in [("before", 11), ("equal", 12), ("after", 13)]:
            found = t.atomically(refunds.range, index=index, **{edge: times[1]})
            assert [key.hour for key, _ in found] == [hour]


@pytest.mark.parametrize("in_union", [False, True])
def test_a_bound_is_serialized_as_its_field_is(t, in_union):
    class Gift(pydantic.BaseModel):
        name: str

    class Offer(pydantic.BaseModel):
        price: Annotated[
            Decimal,
            pydantic.PlainSerializer(lambda it: int(100 * it)),
            pydantic.BeforeValidator(lambda it: Decimal(it) / 100 if type(it) is int else it),
        ]

    offers = t.ordered_map(
        indexes={"price": ["price"]}, of=(int, Gift | Offer if in_union else Offer)
    )
    t.load(offers, {it: Offer(price=Decimal(it)) for it in (10, 100)})
    for start in (Decimal(50), 5000):
        assert [key for key, _ in t.atomically(offers.range, index="price", start=start)] == [100]
    assert not t.atomically(offers.range, index="price", equal=Decimal(1000))
    assert len(t.atomically(offers.range, index="price", start=Decimal("10.001"))) == 1


def test_a_serializer_that_rounds_does_not_move_a_bound(t):
    class Offer(pydantic.BaseModel):
        price: Annotated[Decimal, pydantic.PlainSerializer(lambda it: f"{it:.2f}")]

    offers = t.ordered_map(indexes={"price": ["price"]}, of=(int, Offer))
    t.atomically(offers.insert, 0, Offer(price=Decimal("10.00")))
    for edge, count in [("start", 0), ("equal", 0), ("before", 1)]:
        assert len(t.atomically(offers.range, index="price", **{edge: Decimal("10.004")})) == count


def test_a_named_tuples_field_may_be_none_if_that_is_its_default(t):
    class Visit(NamedTuple):
        left: datetime = None

    assert t.atomically(t.var(Visit(), of=Visit).read) == Visit()


def test_a_uuid_key_that_is_stored_as_text_is_never_given_out_of_its_order(t):
    visits = t.ordered_map(of=(UUID, int))
    t.load(visits.of(), {UUID(int=1): 1, str(UUID(int=2)): 2})
    assert t.atomically(visits.first) == (UUID(int=1), 1)
    with pytest.raises(tessel.WrongType, match=str(UUID(int=2))):
        t.atomically(visits.last)


def test_an_indexed_uuid_that_is_stored_as_text_sorts_by_its_value(t):
    refunds = t.ordered_map(indexes={"by": ["by"]}, of=(int, Refund))
    t.load(
        refunds.of(), {1: {"at": TEN, "by": UUID(int=1)}, 2: {"at": TEN, "by": str(UUID(int=2))}}
    )
    assert [t.atomically(end, index="by")[0] for end in (refunds.first, refunds.last)] == [1, 2]


def test_equal_finds_every_spelling_of_a_uuid_among_many(t):
    @dataclass
    class Sale:
        price: Decimal
        by: UUID

    dice = random.Random(0)
    ids = [UUID(int=dice.getrandbits(bits)) for bits in [128] * 100 + [12] * 50]
    sales = t.ordered_map(indexes={"by": ["by"], "both": ["price", "by"]}, of=(int, Sale))
    stored = [spell(id) for id in ids for spell in UUID_SPELLINGS]
    t.load(sales.of(), {key: {"price": "-1.5", "by": by} for key, by in enumerate(stored)})
    for id in dice.sample(ids, 20):
        keys = [key for key in range(len(stored)) if ids[key // len(UUID_SPELLINGS)] == id]
        for index, equal in [("by", id), ("both", (Decimal("-1.5"), id))]:
            assert [key for key, _ in t.atomically(sales.range, index=index, equal=equal)] == keys
