"""Loads a record map of its own, has some of the records expire, and checks what is left."""

from __future__ import annotations

import itertools
import math
import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from load import persist

import tessel

KEYS, EXPIRING = 1500, 60
#: An entry has this long to go, counted only while its host keeps answering within `PAUSE`.
LATE = 5.0 if os.environ["TIMED"] == "1" else math.inf
PAUSE = 0.5


def stock(
    t: tessel.Tessel, hosts: list[int], rng: random.Random, stopping: threading.Event
) -> Iterator[tuple[str, str | None]]:
    """Yields each promise that it has examined, with a complaint if that was broken."""
    shelves = persist(t.spread_record_map, hosts, ["count"])
    for nth in itertools.count(1):
        yield "S31", fill(t, shelves, nth)
        yield "S32", expire(t, shelves, rng)
        if stopping.wait(0.5):
            return


def fill(t: tessel.Tessel, shelves: Any, nth: int) -> str | None:
    """Loads each key twice. After an error, it goes on from the count that was last reported."""
    entries = [(n % KEYS, {"load": nth, "count": n}) for n in range(2 * KEYS)]
    reported = [0]

    def go_on() -> None:
        first = reported[-1]
        try:
            t.load(shelves, entries[first:], progress=lambda count: reported.append(first + count))
        except tessel.PartlyLoaded as failure:
            raise failure.cause from None

    persist(go_on)
    found, length = persist(t.atomically, reading(shelves, range(KEYS)))
    wrong = [(key, found[key]) for key, record in entries[KEYS:] if found[key] != record]
    if wrong or length != KEYS or reported[-1] != len(entries):
        return f"load {nth} reported {reported}, and left {length} records, such as {wrong[:3]}"
    return None


def expire(t: tessel.Tessel, shelves: Any, rng: random.Random) -> str | None:
    """Gives some records an expiry, and then saves a third of those by inserting them again."""
    keys, seconds = rng.sample(range(KEYS), EXPIRING), rng.uniform(0, 1.5)
    saved, earliest = keys[::3], time.monotonic() + seconds
    persist(t.atomically, lambda tx: [shelves.expire(tx, key, seconds) for key in keys])
    persist(t.atomically, shelves.insert_many, {key: {"count": 0} for key in saved})
    steady_since = asked = time.monotonic()
    while True:
        found, length = persist(t.atomically, reading(shelves, keys))
        now, gone = time.monotonic(), {key for key, it in zip(keys, found, strict=True) if not it}
        if gone.intersection(saved) or length != KEYS - len(gone):
            return f"{gone} have expired, though {saved} were saved, and {length} records are left"
        if gone and now < earliest:
            return f"{gone} expired {earliest - now:.3f} s early"
        if len(gone) + len(saved) == EXPIRING:
            return None
        if now - asked > PAUSE:
            steady_since = now
        elif now > steady_since + seconds + LATE:
            return (
                f"only {len(gone)} records had expired {now - earliest:.1f} s after they were due"
            )
        asked = now
        time.sleep(0.05)


def reading(shelves: Any, keys: Any) -> Callable[[tessel.Tx], tuple[list[Any], int]]:
    return lambda tx: (shelves.get_many(tx, keys), shelves.len(tx))
