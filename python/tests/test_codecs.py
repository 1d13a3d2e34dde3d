"""Dates, decimals, UUIDs, pydantic models and a program's own codecs."""

import copy
import enum
import itertools
import sys
from collections import deque
from dataclasses import dataclass, field
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Annotated, Generic, Literal, TypeVar
from uuid import UUID

import pydantic
import pytest
from pydantic.alias_generators import to_camel
from pydantic_core.core_schema import custom_error_schema

import tessel
from tessel._native import as_stored

NOON = datetime(2031, 2, 3, 12, 4, 5, 60, timezone(timedelta(hours=1)))
ID = UUID("00112233-4455-6677-8899-aabbccddeeff")


def stored(t, var):
    return t.atomically(var.of().read)


def read_as(t, value, kind):
    return t.atomically(t.var(as_stored(value)).of(kind).read)


@pytest.mark.parametrize(
    ("value", "form"),
    [
        (NOON, "2031-02-03T12:04:05.000060+01:00"),
        (datetime(2031, 2, 3), "2031-02-03T00:00:00"),
        (date(2031, 2, 3), "2031-02-03"),
        (time(12, 4), "12:04:00"),
        (timedelta(days=1, microseconds=5), {"secs": 86_400, "nanos": 5000}),
        (-timedelta(seconds=0.25), {"secs": -1, "nanos": 750_000_000}),
        (Decimal("19.90"), "19.90"),
        (ID, bytes.fromhex("00112233445566778899aabbccddeeff")),
    ],
)
def test_a_standard_type_is_stored_as_documented_and_read_back_exactly(t, value, form):
    var = t.var(value)
    assert stored(t, var) == form
    assert repr(t.atomically(var.read)) == repr(value)


def test_what_other_languages_write_is_read_and_nonsense_is_not(t):
    utc = datetime(2031, 2, 3, 12, 4, 5, tzinfo=timezone.utc)
    assert read_as(t, "2031-02-03T12:04:05Z", datetime) == utc
    assert read_as(t, "2031-02-03T12:04:05.5Z", datetime).microsecond == 500_000
    assert read_as(t, "2031-02-03T12:04:05.123456789Z", datetime).microsecond == 123_456
    assert read_as(t, str(ID), UUID) == ID
    assert read_as(t, 7, Decimal) == 7
    for value, kind in [("soon", datetime), (3, date), (0.1, Decimal), ("x", Decimal), (b"", UUID)]:
        with pytest.raises(tessel.WrongType):
            read_as(t, value, kind)


def test_they_serve_as_fields_keys_and_members_of_unions(t):
    @dataclass
    class Invoice:
        due: dict[date, Decimal]
        ids: set[UUID]
        paid: datetime | int | None

    invoice = Invoice({NOON.date(): Decimal("0.10")}, {ID, UUID(int=1)}, NOON)
    assert t.atomically(t.var(invoice).read) == invoice

    owners = t.map(of=(UUID, datetime))
    t.atomically(owners.insert, ID, NOON)
    assert t.atomically(owners.get, UUID(str(ID))) == NOON
    assert t.atomically(owners.items) == [(ID, NOON)]
    with pytest.raises(tessel.BadValue):
        t.var(NOON, of=datetime | str)


class Money:
    def __init__(self, amount, currency):
        self.amount, self.currency = amount, currency

    def __eq__(self, other):
        return vars(self) == vars(other)

    def __hash__(self):
        return 0


tessel.register_codec(
    Money,
    lambda money: (money.amount, money.currency),
    lambda pair: Money(*pair),
    stored_as=tuple[Decimal, str],
)


def test_a_codec_stores_a_class_of_the_programs_own(t):
    price = Money(Decimal("2.50"), "EUR")
    var = t.var(price)
    assert (stored(t, var), t.atomically(var.read)) == (["2.50", "EUR"], price)
    assert read_as(t, [price, 3], list[Money | int]) == [price, 3]
    with pytest.raises(tessel.WrongType):
        read_as(t, "free", Money)

    # A set is stored in the same order wherever its items happen to be in memory.
    prices = [Money(Decimal(amount), "EUR") for amount in (5, 3, 9, 1, 7, 2)]
    assert [amount for amount, _ in stored(t, t.var(set(prices)))] == list("123579")


def test_a_class_is_refused_until_it_has_a_codec_and_some_cannot_have_one(t):
    class Colour:
        pass

    with pytest.raises(tessel.BadValue, match="register_codec"):
        t.var(Colour())
    tessel.register_codec(Colour, lambda _: "red", lambda _: Colour())
    assert isinstance(t.atomically(t.var(Colour()).read), Colour)
    with pytest.raises(tessel.Misuse):
        tessel.register_codec(type("Name", (str,), {}), str, str)


class Speed(enum.Enum):
    RUSH = 1


class Line(pydantic.BaseModel, strict=True):
    sku: UUID
    price: Decimal
    count: int = pydantic.Field(gt=0, alias="Count")


class Pick(pydantic.BaseModel, arbitrary_types_allowed=True):
    kind: Literal["pick"] = "pick"
    lines: list[Line]
    at: datetime
    speed: Speed
    total: Money
    reply: tessel.TMVar[Line]
    follows: "Pick | None" = None

    @pydantic.field_serializer("at")
    def as_seconds(self, at):
        return at.timestamp()


class Refund(pydantic.BaseModel, extra="allow"):
    kind: Literal["refund"] = "refund"


def test_a_pydantic_model_is_stored_by_its_fields_and_validated_when_read(t):
    line = Line(sku=ID, price=Decimal("0.5"), Count=2)
    assert stored(t, t.var(line)) == {"sku": ID.bytes, "price": "0.5", "count": 2}
    with pytest.raises(tessel.WrongType, match="greater than 0"):
        read_as(t, {"sku": ID, "price": "1", "count": 0}, Line)

    fields = {"lines": [line], "at": NOON, "speed": Speed.RUSH, "total": Money(Decimal(1), "EUR")}
    pick = Pick(**fields, reply=t.mvar(line), follows=Pick(**fields, reply=t.mvar()))
    jobs = t.bag(of=Pick | Refund)
    for job in (pick, Refund(reason="late")):
        t.atomically(jobs.put, job)
        assert t.atomically(jobs.take) == job
    assert t.atomically(t.atomically(t.var(pick).read).reply.take) == line

    days = pydantic.RootModel[list[date]]([NOON.date()])
    assert t.atomically(t.var(days).read) == days


def test_lookup_takes_the_type_of_the_handle_or_of_its_values(t):
    t.replace("dates", t.bag())
    for kind in (datetime, tessel.TBag[datetime]):
        t.atomically(t.lookup("dates").put, NOON)
        assert t.atomically(t.lookup("dates", kind).take) == NOON
    with pytest.raises(tessel.WrongType):
        t.lookup("dates", tessel.TQueue[datetime])


T = TypeVar("T")


class Boxed(pydantic.BaseModel, Generic[T]):
    item: T


def test_a_union_inside_a_model_gives_back_its_member_or_is_refused(t):
    ship, cancel = (pydantic.create_model(name, order=int) for name in ("Ship", "Cancel"))
    job = pydantic.create_model("Job", action=ship | cancel)
    batch = pydantic.create_model("Batch", jobs=list[job])
    quote = pydantic.create_model("Quote", price=Decimal | str)
    action = job(action=cancel(order=7))
    for value in (action, batch(jobs=[action]), quote(price=Decimal("19.90"))):
        with pytest.raises(tessel.BadValue, match="could be any of"):
            t.atomically(t.bag(of=type(value)).put, value)
        with pytest.raises(tessel.WrongType, match="could be any of"):
            t.atomically(t.var([value]).of(list[type(value)]).read)
    for value in (Boxed(item=ID), Boxed[ship | cancel](item=cancel(order=7))):
        with pytest.raises(tessel.BadValue):
            t.var(value)
    assert t.atomically(t.var(Boxed[UUID](item=ID)).read).item == ID
    clear = pydantic.create_model("Clear", action=ship | Refund)(action=Refund())
    assert t.atomically(t.var(clear).read) == clear


def test_a_pydantic_model_cannot_drop_the_fields_that_it_lacks(t):
    old = pydantic.create_model("Old", count=int)
    outer = pydantic.create_model("Outer", parts=list[old])
    newer = {"count": 1, "note": "new"}
    for kind, stored in ((old, newer), (outer, {"parts": [newer]})):
        var = t.var(stored)
        assert isinstance(t.atomically(var.of(kind).read), kind)
        with pytest.raises(tessel.Misuse, match="would drop"):
            t.atomically(var.of(kind).modify, lambda it: it.model_copy())
        assert t.atomically(var.of().read) == stored

    var = t.var(newer)
    t.atomically(lambda tx: var.of().write(tx, var.of(old).read(tx).model_dump()))
    assert t.atomically(var.of(old).read) == old(count=1)


def test_a_pydantic_model_that_was_only_tried_may_be_written(t):
    running = pydantic.create_model("Running", kind=(Literal["running"], "running"), since=int)
    done = pydantic.create_model("Done", kind=(Literal["done"], "done"))
    var = t.var(running(since=1)).of(running | done)
    t.atomically(var.modify, lambda _: done())
    assert t.atomically(var.read) == done()

    def migrate(tx):
        with pytest.raises(tessel.WrongType):
            old.of(running).read(tx)
        old.of(running).write(tx, running(since=old.read(tx)["began"]))

    old = t.var({"began": 1}).of()
    t.atomically(migrate)


def test_a_pydantic_model_cannot_drop_those_fields_in_a_later_transaction(t):
    config = pydantic.ConfigDict(validate_assignment=True)
    old = pydantic.create_model("Old", __config__=config, count=int)
    outer = pydantic.create_model("Outer", parts=list[old | int])
    var = t.var({"count": 1, "note": "new"})
    read = t.atomically(var.of(old).read)
    assert read == old(count=1) and repr(read) == "Old(count=1)"
    assert outer(parts=[read]).model_dump(warnings="error") == {"parts": [{"count": 1}]}
    read.count += 1
    for it in (read, read.model_copy(update={"count": 3}, deep=True), outer(parts=[read])):
        with pytest.raises(tessel.Misuse, match="would drop"):
            t.atomically(var.of().write, it)
    assert t.atomically(var.of().read)["note"] == "new"
    with pytest.raises(tessel.Misuse, match="`note`"):
        t.atomically(var.of(old).write, old(count=0))


def test_nor_is_a_new_record_of_its_class_written_anywhere_unless_that_is_on_purpose(t):
    old = pydantic.create_model("Old", count=int)
    bag, table = t.bag(of=old), t.map(of=(int, old))
    t.atomically(bag.of().put, {"count": 1, "note": "new"})
    fresh = old(count=t.atomically(bag.take).count + 1)
    for write in (
        lambda tx: bag.put(tx, fresh),
        lambda tx: bag.put(tx, fresh.model_dump()),
        lambda tx: tx.var([fresh]),
        lambda tx: table.insert(tx, 0, fresh),
    ):
        with pytest.raises(tessel.Misuse, match=r'`note`.*extra="allow".*drop_unknown_fields'):
            t.atomically(write)
        t.atomically(lambda tx, write: (tx.drop_unknown_fields(), write(tx)), write)
    with pytest.raises(tessel.PartlyLoaded, match="`note`"):
        t.load(table, {1: fresh})


def test_an_insert_reads_the_model_that_it_replaces(t):
    old, table = pydantic.create_model("Old", count=int), t.map()
    t.atomically(table.insert, 0, {"count": 1, "note": "new"})
    with pytest.raises(tessel.Misuse, match="`note`"):
        t.atomically(table.of(int, old).insert, 0, old(count=2))


def test_a_computed_field_is_not_an_unknown_one(t):
    class Square(pydantic.BaseModel):
        side: int

        @pydantic.computed_field
        def area(self) -> int:
            return self.side**2

    var = t.var(Square(side=1).model_dump()).of(Square)
    t.atomically(var.modify, lambda it: Square(side=it.side + 1))


def test_an_integer_is_read_as_a_float_only_if_that_is_exact(t):
    class Metres(float):
        pass

    class Route(pydantic.BaseModel):
        length: float = 0
        legs: dict[str, list[float | None]] = {}
        serial: int = 0

    @pydantic.dataclasses.dataclass
    class Stops:
        at: set[float]

    odd = 2**53 + 1
    assert read_as(t, odd, float) == odd
    assert read_as(t, odd + 1, Metres) == odd + 1
    route = read_as(t, {"length": odd + 1, "serial": odd}, Route)
    assert (route.length, route.serial) == (odd + 1, odd)
    rounded = [({"length": odd}, Route), ({"legs": {"a": [odd]}}, Route), ({"at": [odd]}, Stops)]
    for value, kind in [(odd, Metres), *rounded]:
        with pytest.raises(tessel.WrongType):
            read_as(t, value, kind)


@pydantic.dataclasses.dataclass
class Checked:
    size: float


@dataclass
class Plain:
    size: float


class Open(pydantic.BaseModel, extra="allow"):
    __pydantic_extra__: dict[str, float]


class Lenient(float):
    """Like NumPy's floats, it rounds an integer to compare with it."""

    def __ne__(self, other):
        return float(self) != float(other)


@pytest.mark.parametrize(
    ("hint", "holding"),
    [
        (Lenient, lambda it: it),
        (complex, lambda it: it),
        (Checked, lambda it: {"size": it}),
        (Plain, lambda it: {"size": it}),
        (Open, lambda it: {"size": it}),
        (deque[float], lambda it: [it]),
        (set[tuple[float, int]], lambda it: [[it, 2**53 + 1]]),
        (dict[tuple[float, int], int], lambda it: {(it, 2**53 + 1): 0}),
    ],
)
def test_nor_is_one_rounded_in_a_rarer_place(t, hint, holding):
    config = pydantic.ConfigDict(arbitrary_types_allowed=True, revalidate_instances="always")
    kind = pydantic.create_model("Holder", __config__=config, held=(hint, ...))
    read_as(t, {"held": holding(2**53 + 2)}, kind)
    with pytest.raises(tessel.WrongType):
        read_as(t, {"held": holding(2**53 + 1)}, kind)


class Quota(pydantic.BaseModel):
    used: float
    limit: float = sys.maxsize


@pydantic.dataclasses.dataclass
class CheckedQuota:
    used: float
    limit: float = sys.maxsize


@dataclass
class PlainQuota:
    used: float
    limit: float = sys.maxsize


@pytest.mark.parametrize("kind", [Quota, CheckedQuota, PlainQuota])
def test_a_default_that_no_float_can_hold_is_read_as_it_was_written(t, kind):
    holder = pydantic.create_model("Holder", held=(list[kind], ...))
    for value in (kind(used=2), holder(held=[kind(used=2)])):
        assert t.atomically(t.var(value).read) == value
    assert read_as(t, kind(used=2), kind).limit == sys.maxsize
    assert read_as(t, kind(used=float("nan")), kind).limit == sys.maxsize


@pytest.mark.parametrize("kind", [Quota, CheckedQuota])
@pytest.mark.parametrize("field", ["used", "limit"])
def test_a_default_does_not_stand_in_for_another_integer(t, kind, field):
    with pytest.raises(tessel.WrongType, match=f"{sys.maxsize - 1} would be rounded.*`int`"):
        read_as(t, {"used": 2, field: sys.maxsize - 1}, kind)


def test_a_validator_is_not_applied_twice_for_the_sake_of_a_default(t):
    class Priced(pydantic.BaseModel):
        price: float
        limit: float = sys.maxsize

        @pydantic.model_validator(mode="before")
        @classmethod
        def from_cents(cls, fields):
            fields["price"] /= 100
            return fields

    with pytest.raises(tessel.WrongType, match="would be rounded"):
        read_as(t, {"price": 500, "limit": sys.maxsize}, Priced)


def test_nor_is_a_field_derived_from_a_rounded_default(t):
    @pydantic.dataclasses.dataclass
    class Halved:
        limit: float = sys.maxsize
        half: int = 0

        def __post_init__(self):
            self.half = int(self.limit) // 2

    with pytest.raises(tessel.WrongType, match="would be rounded"):
        read_as(t, Halved(), Halved)


@pytest.mark.parametrize("strict", [False, True])
def test_a_pydantic_dataclass_is_read_by_its_names_and_not_its_aliases(t, strict):
    @pydantic.dataclasses.dataclass(config=pydantic.ConfigDict(strict=strict), frozen=True)
    class Account:
        balance: int = pydantic.Field(default=0, alias="Balance")

    class Inheriting(Account):
        pass

    @dataclass(frozen=True)
    class Extended(Account):
        balance: int = 0
        owner: str = ""

    for value in (Account(Balance=5), Inheriting(Balance=5), Extended(5, "Ada")):
        var = t.var(value)
        assert stored(t, var)["balance"] == 5
        assert t.atomically(var.read) == value


def test_an_alias_does_not_find_another_field(t):
    @pydantic.dataclasses.dataclass
    class Swapped:
        left: int = pydantic.Field(alias="right")
        right: int = pydantic.Field(alias="left")

    assert vars(read_as(t, {"left": 1, "right": 2}, Swapped)) == {"left": 1, "right": 2}


def test_a_pydantic_dataclass_may_use_aliases_itself(t):
    class Limit(pydantic.BaseModel):
        most: int = pydantic.Field(default=0, alias="Most")

    @pydantic.dataclasses.dataclass
    class Account:
        limit: Limit = pydantic.Field(default_factory=lambda: {"Most": 5}, validate_default=True)

    assert read_as(t, {}, Account).limit.most == 5


@pytest.mark.parametrize("hook", ["__call__", "__new__", "__init__"])
def test_a_pydantic_dataclass_is_made_by_its_own_code(t, hook):
    class Meta(type):
        pass

    @pydantic.dataclasses.dataclass
    class Account(metaclass=Meta):
        balance: int

    calls, owner = [], Meta if hook == "__call__" else Account
    original = getattr(owner, hook)

    def noting(first, **fields):
        calls.append(fields)
        return original(first, **({} if hook == "__new__" else fields))

    setattr(owner, hook, noting)
    assert read_as(t, {"balance": 5}, Account).balance == 5
    assert calls[-1:] == [{"balance": 5}]


@pytest.mark.parametrize("by_name", [False, True])
def test_a_field_that_its_own_code_ignores_is_not_read_as_the_default(t, by_name):
    @pydantic.dataclasses.dataclass(config=pydantic.ConfigDict(populate_by_name=by_name))
    class Account:
        balance: int = pydantic.Field(default=0, alias="Balance")

    class Logged(Account):
        def __init__(self, **fields):
            super().__init__(**fields)

    var = t.var(as_stored(Logged(Balance=5))).of(Logged)
    if by_name:
        assert t.atomically(var.read).balance == 5
    else:
        with pytest.raises(tessel.WrongType, match="populate_by_name"):
            t.atomically(var.read)


def test_a_dataclass_of_an_older_pydantic_is_read(t, monkeypatch):
    @pydantic.dataclasses.dataclass
    class Account:
        balance: int

    class Older:
        """Before 2.11, a validator could not be told to go by names."""

        def validate_python(self, given, self_instance):
            return validator.validate_python(given, self_instance=self_instance)

    validator, Account.__pydantic_validator__ = Account.__pydantic_validator__, Older()
    monkeypatch.setattr(pydantic.ConfigDict, "__optional_keys__", frozenset())
    assert read_as(t, {"balance": 5}, Account) == Account(5)


def test_a_field_that_pydantic_does_not_initialize_is_read(t):
    @pydantic.dataclasses.dataclass
    class Account:
        balance: int = pydantic.Field(default=0, init=False)

    Account.__dataclass_fields__["balance"].init = True  # Pydantic 2.11 leaves it so.
    assert read_as(t, {"balance": 5}, Account).balance == 5


@pytest.mark.parametrize("is_model", [False, True])
@pytest.mark.parametrize("alias", ["BALANCE", pydantic.AliasChoices("BAL", "BALANCE")])
def test_a_field_that_a_validator_renames_is_not_read_as_the_default(t, is_model, alias):
    class Account(pydantic.BaseModel if is_model else object):
        balance: int = pydantic.Field(default=0, validation_alias=alias)

        @pydantic.model_validator(mode="before")
        @classmethod
        def in_capitals(cls, given):
            return {name.upper(): it for name, it in getattr(given, "kwargs", given).items()}

    kind = Account if is_model else pydantic.dataclasses.dataclass(Account)
    assert read_as(t, kind(balance=5), kind).balance == 5


def test_a_record_that_refers_to_itself_is_read(t):
    @dataclass(eq=False)
    class Ring:
        size: int
        following: object = None

        def __post_init__(self):
            self.following = self

    class Holder(pydantic.BaseModel):
        ring: Annotated[Ring, pydantic.AfterValidator(copy.deepcopy)]

    assert read_as(t, {"ring": {"size": 1}}, Holder).ring.size == 1


@pytest.mark.parametrize("is_model", [False, True])
def test_an_alias_does_not_find_another_field_of_a_part(t, is_model):
    @pydantic.dataclasses.dataclass(config=pydantic.ConfigDict(revalidate_instances="always"))
    class Swapped:
        left: int = pydantic.Field(alias="right")
        right: int = pydantic.Field(alias="left")

    class Holder(pydantic.BaseModel if is_model else object):
        held: Swapped

    kind = Holder if is_model else pydantic.dataclasses.dataclass(Holder)
    found = read_as(t, {"held": {"left": 1, "right": 2}}, kind)
    assert vars(found.held) == {"left": 1, "right": 2}


def test_nor_does_an_alias_find_an_extra_field_of_a_part(t):
    class Part(pydantic.BaseModel, extra="allow", revalidate_instances="always"):
        size: int = pydantic.Field(alias="Size")

    holder = pydantic.create_model("Holder", held=Part)
    found = read_as(t, {"held": {"size": 1, "Size": 2}}, holder).held
    assert (found.size, found.model_extra) == (1, {"Size": 2})


@pytest.mark.parametrize("by_name", [False, True])
def test_a_field_that_a_model_s_own_init_ignores_is_not_read_as_the_default(t, by_name):
    class Account(pydantic.BaseModel, populate_by_name=by_name):
        balance: int = pydantic.Field(default=0, alias="Balance")

        def __init__(self, **fields):
            super().__init__(**fields)

    if by_name:
        assert read_as(t, {"balance": "5"}, Account).balance == 5
    else:
        with pytest.raises(tessel.WrongType, match="populate_by_name"):
            read_as(t, Account(Balance=5), Account)


def test_nor_is_one_that_an_older_pydantic_ignores_in_a_wrap_validator(t, monkeypatch):
    class Account(pydantic.BaseModel):
        balance: int = pydantic.Field(default=0, alias="Balance")

        @pydantic.model_validator(mode="wrap")
        @classmethod
        def as_in_2_12(cls, given, handler):
            return handler({name: it for name, it in given.items() if name == "Balance"})

    assert not tessel._values.aliases._wrapping_forgets_names()
    monkeypatch.setattr(tessel._values.aliases, "_wrapping_forgets_names", lambda: True)
    with pytest.raises(tessel.WrongType, match="populate_by_name"):
        read_as(t, Account(Balance=5), Account)


def test_a_model_that_stores_itself_by_its_aliases_is_read(t):
    class Account(pydantic.BaseModel):
        balance: int = pydantic.Field(default=0, alias="Balance")

        @pydantic.model_serializer
        def by_alias(self):
            return {"Balance": self.balance}

    assert read_as(t, Account(Balance=5), Account).balance == 5


def test_an_ordinary_model_with_aliases_may_change_what_it_reads(t):
    class Tree(pydantic.BaseModel, alias_generator=to_camel):
        leaf_count: int
        type: Annotated[str, pydantic.BeforeValidator(str.strip)] = ""
        sub_trees: list["Tree"] = []
        raw: dict[str, int] = {}

    value = {"leaf_count": "1", "type": " a", "sub_trees": [{"leaf_count": "2"}]}
    found = read_as(t, value | {"raw": {"leafCount": 3}}, Tree)
    assert found == Tree(leafCount=1, type="a", subTrees=[{"leafCount": 2}], raw={"leafCount": 3})


@pytest.mark.parametrize("again", ["never", "always"])
def test_a_large_default_from_a_factory_or_a_root_model_is_read(t, again):
    config = pydantic.ConfigDict(revalidate_instances=again)
    numbers = itertools.count(2**60 + 1)

    class Made(pydantic.BaseModel):
        model_config = config
        at: float = pydantic.Field(default_factory=lambda: next(numbers))
        limits: dict[str, list[float]] = {"a": [1, sys.maxsize]}

    @pydantic.dataclasses.dataclass(config=config)
    class Stamped:
        at: float = field(default_factory=lambda: next(numbers))

    class Limit(pydantic.RootModel[float]):
        model_config = config
        root: float = sys.maxsize

    for kind in (Made, Stamped, Limit):
        holder = pydantic.create_model("Holder", held=list[kind])
        for value in (kind(), holder(held=[kind()])):
            assert t.atomically(t.var(value).read) == value
    with pytest.raises(tessel.WrongType, match="would be rounded"):
        read_as(t, sys.maxsize - 1, Limit)


def test_an_integer_is_not_rounded_in_a_set_of_records(t):
    class Part(pydantic.BaseModel, frozen=True):
        size: float

    holder = pydantic.create_model("Holder", held=set[Part])
    assert read_as(t, {"held": [{"size": 2**53}]}, holder).held == {Part(size=2**53)}
    with pytest.raises(tessel.WrongType, match="would be rounded"):
        read_as(t, {"held": [{"size": 2**53 + 1}]}, holder)


def test_an_invalid_pydantic_dataclass_is_a_wrong_type(t):
    @pydantic.dataclasses.dataclass
    class Account:
        balance: int = pydantic.Field(ge=0)

    holder = pydantic.create_model("Holder", held=Account)
    for value, kind in [({"balance": -1}, Account), ({"held": {"balance": -1}}, holder)]:
        with pytest.raises(tessel.WrongType, match="greater than or equal to 0"):
            read_as(t, value, kind)


def test_a_model_s_own_init_does_not_keep_it_from_changing_a_list_of_parts(t):
    class Part(pydantic.BaseModel, alias_generator=to_camel):
        part_id: int = 0

    class Kit(pydantic.BaseModel):
        parts: Annotated[list[Part], pydantic.AfterValidator(lambda it: it[:1])]

        def __init__(self, **fields):
            super().__init__(**fields)

    assert read_as(t, {"parts": [{"part_id": 1}, {}]}, Kit).parts == [Part(partId=1)]


def test_a_serializer_that_fails_on_a_lost_value_does_not_hide_the_advice(t):
    class Account(pydantic.BaseModel):
        code: Annotated[str, pydantic.PlainSerializer(str.upper)] = pydantic.Field(None, alias="C")

        def __init__(self, **fields):
            super().__init__(**fields)

    with pytest.raises(tessel.WrongType, match="populate_by_name"):
        read_as(t, Account(C="A"), Account)


def test_the_aliases_of_parts_that_pydantic_leaves_alone_are_not_searched(t, monkeypatch):
    class Camel(pydantic.BaseModel, alias_generator=to_camel):
        pass

    part = pydantic.create_model("Part", __base__=Camel, part_id=int)
    kit = pydantic.create_model("Kit", __base__=Camel, all_parts=list[part])
    asked = []
    monkeypatch.setattr(
        tessel._values.aliases.Aliased, "clashes", lambda it, _: asked.append(it.name)
    )
    read_as(t, {"all_parts": [{"part_id": 1}]}, kit)
    assert asked == ["part_id", "all_parts"]


def test_the_context_of_an_error_is_not_taken_for_a_schema(t):
    def with_context(kind, handler):
        context = {"definitions": "none"}
        return custom_error_schema(
            handler(kind), "odd", custom_error_message="odd", custom_error_context=context
        )

    kind = pydantic.create_model(
        "Box", size=Annotated[int, pydantic.GetPydanticSchema(with_context)]
    )
    assert read_as(t, {"size": 1}, kind).size == 1
