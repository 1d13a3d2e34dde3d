"""Ordered maps with Python's own types. The conformance suite has the rest."""

import itertools
from concurrent import futures
from dataclasses import dataclass
from datetime import date, datetime, timedelta, timezone
from uuid import UUID

import pytest

import tessel


@dataclass
class Lot:
    sku: str
    expires: datetime | None


def test_ranges_give_typed_keys_and_records(t):
    lots = t.ordered_map(indexes={"expiry": ["expires"]}, of=(tuple[date, int], Lot))
    noon = datetime(2031, 2, 3, 12, tzinfo=timezone.utc)
    earlier = (noon - timedelta(microseconds=1)).astimezone(timezone(timedelta(hours=5)))
    times = [noon, None, earlier]
    items = [((date(2031, 9 + n, 1), n), Lot("tea", it)) for n, it in enumerate(times)]
    t.atomically(lambda tx: [lots.insert(tx, *it) for it in reversed(items)])

    with t.snapshot() as s:
        assert lots.items(s) == lots.range(s, start=None, limit=None, resume=None) == items
        assert lots.range(s, prefix=(date(2031, 10, 1),)) == items[1:2]
        assert lots.range(s, index="expiry", equal=None) == items[1:2]
        assert lots.first(s, index="expiry", after=None) == items[2]
        assert lots.last(s, index="expiry", through=noon) == items[0]
        assert lots.first(s, index="expiry", after=noon) is None


@pytest.mark.parametrize("bound", ["b", ("b",)])
def test_a_bound_on_an_indexs_first_field_compares_only_that(t, bound):
    lots = t.ordered_map(indexes={"sku": ["sku", "expires"]})
    t.load(lots, enumerate({"sku": sku, "expires": 1} for sku in ["a", "b", "b", "bb"]))
    kept = dict(before=[0], through=[0, 1, 2], equal=[1, 2], start=[1, 2, 3], after=[3])
    with t.snapshot() as s:
        found = {edge: list(dict(lots.range(s, index="sku", **{edge: bound}))) for edge in kept}
    assert found == kept


def test_mistakes_are_named(t):
    with pytest.raises(tessel.Misuse, match="at least 1"):
        t.atomically(lambda tx: tx.ordered_map().range_page(tx, limit=0))
    with pytest.raises(tessel.Misuse, match="a range has no `stop`"):
        t.atomically(lambda tx: tx.ordered_map().range(tx, stop=3))
    with pytest.raises(tessel.Misuse, match='"expires" is not a list'):
        t.ordered_map(indexes={"expiry": "expires"})


def test_a_wait_on_a_range_ends_with_a_delay_or_a_timeout(t):
    lots, delay = t.ordered_map(), tessel.Delay(0.05)

    def wait(tx):
        tx.check(lots.first(tx))

    assert t.atomically(lambda tx: tx.or_else(wait, lambda tx: [delay.wait(tx)])) == [None]
    with pytest.raises(tessel.Timeout):
        t.atomically(wait, timeout=0.05)


class WokenByNothing(Exception):
    """A parked call has rerun, though nothing in its range had changed."""


def expect_no_wakeup(t, condition, change):
    def wait(tx):
        if tx.reason == "woken":
            raise WokenByNothing
        tx.check(bool(condition(tx)))

    with futures.ThreadPoolExecutor() as pool:
        waiting, numbers = pool.submit(t.atomically, wait, timeout=30), itertools.count()
        while not futures.wait([waiting], timeout=0.1).done:
            t.atomically(change, next(numbers))
        with pytest.raises(tessel.Timeout):
            waiting.result()


@pytest.mark.xfail(strict=True, raises=WokenByNothing)
def test_known_issue_a_prefix_is_not_woken_by_a_time_that_is_spelled_in_another_zone(t):
    events, key = t.ordered_map(), "2031-02-04T01:00:00+09:00"
    expect_no_wakeup(
        t, lambda tx: events.range(tx, prefix="2031-02-03"), lambda tx, n: events.insert(tx, key, n)
    )


def test_a_length_is_not_woken_by_a_key_that_comes_and_goes_in_one_commit(t):
    events = t.ordered_map()
    expect_no_wakeup(
        t, events.len, lambda tx, key: (events.insert(tx, key, 0), events.remove(tx, key))
    )


def test_some_fields_are_read_as_their_own_type_and_bounded_as_the_records(t):
    @dataclass
    class Batch:
        expires: date
        count: int

    @dataclass
    class Expiry:
        expires: date

    lots = t.spread_ordered_map(
        indexes={"expiry": ["expires"]},
        counters=["count"],
        partition_by=1,
        of=(tuple[UUID, int], Batch),
    )
    sku, days = UUID(int=7), [date(2031, 5, day) for day in (9, 2)]
    t.load(lots, {(sku, nth): Batch(day, 5) for nth, day in enumerate(days)})
    expiries = lots.only("expires", of=Expiry)
    found = t.atomically(expiries.range, prefix=(str(sku),))
    assert found == [((sku, nth), Expiry(day)) for nth, day in enumerate(days)]
    first = t.atomically(lots.only("count").first, index="expiry", after=days[1])
    assert first == ((sku, 0), {"count": 5})
    with pytest.raises(tessel.Misuse, match="no field `expiry`"):
        t.atomically(lots.only("expiry").range)
