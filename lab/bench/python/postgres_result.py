"""The figures and checks of `orders` on PostgreSQL. They are those of src/orders."""

import math
from collections import Counter
from dataclasses import dataclass

Line = tuple[int, int, int]  # The SKU, the lot and the units.
Lots = dict[tuple[int, int], tuple[int, int]]  # Each SKU and lot's expiry and count.


@dataclass
class Call:
    kind: str  # submit, claim or pick, or look for a repeat of an order.
    key: str
    due: int
    sent: int
    ended: int
    lines: list[Line]


@dataclass
class Contents:
    lots: Lots
    orders: dict[str, tuple[list[Line], int]]  # Each order's lines and picks.
    jobs: int


def checks(start: Lots, calls: list[Call], end: Contents) -> dict[str, bool]:
    """Whether each claim is true."""
    placed = {call.key: call.lines for call in calls if call.kind == "submit"}
    lines = [line for order in placed.values() for line in order]
    submits, claims, picks = (
        Counter(call.key for call in calls if call.kind == kind)
        for kind in ("submit", "claim", "pick")
    )
    once = Counter(placed.keys())
    repeats_agree = all(placed.get(it.key) == it.lines for it in calls if it.kind == "look")
    first: dict[int, int] = {}
    for sku, lot in sorted(start, key=start.__getitem__):
        first.setdefault(sku, lot)
    lots = dict(start)
    for sku, lot, units in lines:
        expires, count = lots[sku, lot]
        lots[sku, lot] = expires, count - units
    orders = {key: (order, picks[key]) for key, order in placed.items()}
    return {
        "each key placed one order, and every repeat found that order": (
            submits == once and repeats_agree
        ),
        "every line took from the lot that expires first": all(
            first[sku] == lot for sku, lot, _ in lines
        ),
        "every lot ends at its start minus exactly the acknowledged lines": end.lots == lots,
        "exactly the acknowledged orders are stored, with their lines and marks": (
            end.orders == orders
        ),
        "every order's job was claimed and finished once": claims == picks == once and not end.jobs,
    }


def figures(calls: list[Call], window: range) -> dict[str, float | None]:
    """A call counts in a rate if it ended in `window`, and in a latency if it was due in it."""
    sent = {call.key: call.sent for call in calls if call.kind == "submit"}
    ended = Counter(call.kind for call in calls if call.ended in window)
    took: dict[str, list[int]] = {"submit": [], "claim": [], "pick": [], "look": []}
    for call in calls:
        due = sent.get(call.key, call.due) if call.kind == "claim" else call.due
        if due in window:
            took[call.kind].append(call.ended - due)
    every = [time for times in took.values() for time in times]
    seconds = len(window) / 1e6
    return {
        "tps": ended.total() / seconds,
        "p50_ms": quantile_ms(every, 0.5),
        "p99_ms": quantile_ms(every, 0.99),
        "p999_ms": quantile_ms(every, 0.999),
        "max_ms": quantile_ms(every, 1),
        "orders_per_s": min(ended["submit"], ended["pick"]) / seconds,
        "placed_per_s": ended["submit"] / seconds,
        "order_p99_ms": quantile_ms(took["submit"], 0.99),
        "claim_p99_ms": quantile_ms(took["claim"], 0.99),
    }


def quantile_ms(times: list[int], share: float) -> float | None:
    return sorted(times)[math.ceil(share * len(times)) - 1] / 1000 if times else None
