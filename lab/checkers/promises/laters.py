"""Judges the results of the operations that hosts run, which `depot.py` asks for."""

from __future__ import annotations

import itertools
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import load

if TYPE_CHECKING:
    from judge import Call, Record


def enter(record: Record) -> None:
    """Notes for each applied call what it would have noted, had its body seen its results. The
    result of a killed worker's last call is in its hand.
    """
    untold = []
    for call in record.applied:
        asked = next((op[1:] for op in call.ops if op[0] == "later"), None)
        got = next((answer["got"] for answer in call.results if answer["got"]), None)
        if asked and got:
            call.ops[:0] = operations(asked, got)
        elif asked and record.final and (stored := record.final["hands"].get(call.receipt)):
            untold.append((call, asked, stored))
    claimed = {tuple(op[1:]) for call in record.applied for op in call.ops if op[0] == "claim"}
    for call, asked, stored in untold:
        if asked[0] == "claim":  # A hand has only the job, so this had the try that is missing.
            stored = next((stored, n) for n in itertools.count(1) if (stored, n) not in claimed)
            claimed.add(stored)
        call.ops[:0] = operations(asked, [stored, None])


def operations(asked: list[Any], got: list[Any]) -> list[list[Any]]:
    if asked[0] == "pour":
        return [["hand", got[0]], ["pour", asked[1], *got]]
    if asked[0] == "claim":
        job, tries = got[0]
        return [["hand", job], ["lease", job, tries, asked[1]], ["claim", job, tries]]
    (item, home), (_, boxes, outbox) = got[0], asked
    place = boxes.index(home) if home in boxes else 0
    ops = [["hand", got[0]], ["take", boxes[place], item]] + [["put", outbox, item]] * bool(outbox)
    return ops + [["empty", box] for box in boxes[:place]]


def one_result(record: Record) -> Iterator[tuple[str, str]]:
    """A commit's own connection learns its results. So does any other, unless a host forgets."""
    for call in record.applied:
        is_carried = call.outcome == "InDoubt" and "+" in call.end.get("doubt", "")
        answers = [it["got"] for it in call.results if it["got"] or it["by_owner"] or is_carried]
        if answers:
            record.examined["S23"] += 1
            record.examined["E12"] += call.outcome == "InDoubt"
        if any(not got or got != answers[0] for got in answers):
            yield "E12", f"{record.describe(call)} committed, with the results {answers}"


def kept_by_doubts(record: Record) -> int:
    """How many links and leases a live worker can reach only by resolving a doubt again."""
    lengths = {call.token: op[1] for call in record.applied for op in call.ops if op[0] == "chain"}
    walks = (call for call in record.calls.values() if call.begin.get("held"))
    held = {op[3] for call in walks for op in call.ops if op[:2] == ["same", "a link's mark"]}
    doubts = (it for it in record.applied if it.outcome == "InDoubt" and "_later" in it.kind)
    live = [call for call in doubts if call.worker not in record.killed]
    taken = {op[2] for call in live for op in call.ops if op[0] == "take"}
    # A host's record keeps no lease. A worker keeps that of a result which its id carries.
    leases = [it for it in live if it.kind == "claim_later" and "+" in it.end["doubt"]]
    return sum(lengths.get(item, 0) for item in taken - held) + len(leases)


def pours_in_order(record: Record) -> list[tuple[Call, list[Any]]]:
    pours = [(call, op) for call in record.applied for op in call.ops if op[0] == "pour"]
    return sorted(pours, key=lambda pour: pour[1][2])


def sums(record: Record) -> Iterator[tuple[str, str]]:
    """Each addition gave the sum of all up to it, within its guard. `order` checks their order."""
    total = 0
    for place, (call, (_, amount, nth, units)) in enumerate(pours_in_order(record), 1):
        record.examined["S24"] += 1
        total += amount
        if nth != place or units not in (total, None) or not 0 <= total <= load.BRIM:
            yield "S24", f"{record.describe(call)} got {nth, units}, where {place, total} is due"
            return
