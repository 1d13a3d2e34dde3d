"""An index answers as a filter of the typed records would, or else a record is refused."""

from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any

import pydantic
import pytest
from conftest import Cluster

import tessel


@dataclass
class Shop:
    name: str
    region: str | None = "eu"
    rank: int = field(default_factory=int)
    floor: int | None = None
    price: Decimal | None = None
    code: str | None = None


class ShopModel(pydantic.BaseModel):
    name: str
    region: str | None = "eu"
    rank: int = pydantic.Field(default_factory=int)
    floor: int | None = None
    price: Decimal | None = None
    code: str | None = None


@pydantic.dataclasses.dataclass
class CheckedShop:
    name: str
    region: str | None = pydantic.Field(default="eu")
    rank: int = pydantic.Field(default_factory=int)
    floor: int | None = pydantic.Field(default=None)
    price: Decimal | None = None
    code: str | None = None


@dataclass
class Depot:
    docks: int


STORED: dict[str, list[Any]] = {
    "region": ["us", None, "asia", "eu"],
    "rank": [2, 0, 1],
    "floor": [2, None, 0],
    "price": ["10", None, "9.5", "-100"],
    "code": ["9.5", None, "10"],
}
LACKING = {"name": "b"}


def assert_agrees(t: tessel.Tessel, shops: Any, name: str) -> None:
    values = {key: getattr(it, name, None) for key, it in t.atomically(shops.range)}
    found = [key for key, _ in t.atomically(shops.range, index="it")]
    assert found == sorted(values, key=lambda it: (values[it] is not None, values[it])), (
        "it differs"
    )
    for value in values.values():
        found = [key for key, _ in t.atomically(shops.range, index="it", equal=value)]
        assert found == [key for key, it in values.items() if it == value], "it differs"


@pytest.mark.parametrize("how", ["made", "spread", "added"])
@pytest.mark.parametrize("name", STORED)
@pytest.mark.parametrize("kind", [Shop, ShopModel, CheckedShop])
def test_an_index_agrees_with_the_typed_records_or_refuses_one(
    t: tessel.Tessel, kind: type, name: str, how: str
) -> None:
    indexes, has_default = {"it": [name]}, name in ("region", "rank")
    make = t.spread_ordered_map if how == "spread" else t.ordered_map
    shops = make(indexes=None if how == "added" else indexes, of=(int, kind))
    plain = shops.of()
    t.load(plain, {key: {"name": "a", name: it} for key, it in enumerate(STORED[name])})
    if how == "added":
        t.atomically(plain.insert, 8, LACKING)
        if has_default:
            with pytest.raises(tessel.Misuse, match=f"at the key 8.* lacks the field `{name}`"):
                t.alter(shops, add_indexes=indexes)
            t.load(shops, t.atomically(shops.range))
        assert t.alter(shops, add_indexes=indexes)
    assert not t.alter(shops, add_indexes=indexes)
    if has_default:
        with pytest.raises(tessel.Misuse, match=f"lacks the field `{name}`"):
            t.atomically(plain.insert, 9, LACKING)
    else:
        t.atomically(plain.insert, 9, LACKING)
    t.atomically(shops.insert, 10, LACKING)
    assert_agrees(t, shops, name)


def test_a_member_of_a_union_may_lack_an_indexed_field(t: tessel.Tessel) -> None:
    places = t.ordered_map(indexes={"it": ["region"]}, of=(int, Shop | Depot))
    t.load(places, {1: Shop("a"), 2: Depot(4)})
    assert_agrees(t, places, "region")


def test_the_command_keeps_what_a_type_has_declared(t: tessel.Tessel, cluster: Cluster) -> None:
    shops = t.ordered_map(indexes={"region": ["region"]}, of=(int, Shop))
    t.load(shops, {1: Shop("a", price=Decimal(10)), 2: Shop("a", price=Decimal("9.5"))})
    cluster.ask("alter", shops.id, "--add-index=it=price")
    assert_agrees(t, shops, "price")
    with pytest.raises(tessel.Misuse, match="lacks the field `region`"):
        t.atomically(shops.of().insert, 9, LACKING)


class Disagrees(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=Disagrees)
@pytest.mark.parametrize("declared", [(), (int, Shop | Depot)])
def test_known_issue_an_index_knows_every_default(t: tessel.Tessel, declared: Any) -> None:
    shops = t.ordered_map(indexes={"it": ["region"]}, of=declared).of(int, Shop)
    try:
        t.atomically(shops.of().insert, 9, LACKING)
        found = t.atomically(shops.range, index="it", equal="eu")
    except tessel.Misuse:
        return
    if found != [(9, Shop("b"))]:
        raise Disagrees


@dataclass
class Offer:
    price: str


@pytest.mark.parametrize("numbers", [[], ["price"]])
@pytest.mark.parametrize("how", ["ordered_map", "spread_ordered_map"])
def test_a_former_decimal_is_indexed_as_text_unless_it_was_declared_a_number(
    t: tessel.Tessel, how: str, numbers: list[str]
) -> None:
    offers = getattr(t, how)(numbers=numbers, of=(int, Shop)).of(int, Offer)
    t.load(offers, {1: Offer("1.1"), 2: Offer("1.10")})
    t.alter(offers, add_indexes={"it": ["price"]})
    found = [key for key, _ in t.atomically(offers.range, index="it", equal="1.1")]
    assert found == ([1, 2] if numbers else [1])


@dataclass
class LooseOffer:
    price: Any


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_known_issue_a_decimal_stays_a_number_under_a_type_that_is_not_text(
    t: tessel.Tessel,
) -> None:
    offers = t.ordered_map(of=(int, Shop)).of(int, LooseOffer)
    t.load(offers, {1: LooseOffer("10"), 2: LooseOffer("9.5")})
    t.alter(offers, add_indexes={"it": ["price"]})
    assert [key for key, _ in t.atomically(offers.range, index="it")] == [2, 1]


def test_the_command_makes_text_of_an_indexed_decimal(t: tessel.Tessel, cluster: Cluster) -> None:
    offers = t.ordered_map(indexes={"it": ["price"]}, of=(int, Shop)).of(int, Offer)
    t.load(offers, {1: Offer("1.1"), 2: Offer("1.10")})
    cluster.ask("alter", offers.id, "--drop-index=it", "--add-index=it=price", "--text=price")
    assert t.atomically(offers.range, index="it", equal="1.1") == [(1, Offer("1.1"))]
