"""The load of operations that a host runs at the commit, beside calls that read and then write.

An item is [token, its first box, a chain or None]. A body cannot see a result, so it notes what it
asked for, and `laters.py` later turns that into the usual operations:

["later", "take", boxes, outbox]     ["later", "claim", length]     ["later", "pour", amount]
["pour", amount, n, units]           the tank's nth change left it with this many units
["chain", length]                    the item that it sent has a chain

It also stores its first result in its task's hand, on the host of its receipt.
"""

from collections.abc import Callable
from typing import Any

import load

import tessel

RUSH, OUTBOXES = "queue.rush", ["bag.out", "queue.out"]
ROUTINE = [["queue.near", "bag.near"], ["bag.far", "queue.far"], ["bag.far", "queue.near"]]


def maybe_read_copied(a: load.Attempt) -> None:
    if a.rng.random() < 0.5:
        a.read("copied")


def some_sources(a: load.Attempt) -> list[str]:
    return [RUSH] * (a.rng.random() < 0.7) + a.rng.choice(ROUTINE)


def expect(a: load.Attempt, task: int, laters: list[Any], *asked: Any) -> None:
    hand = a.rng.choice(a.world.hands)[task]
    hand.write_result(a.tx, laters[0])
    a.wrote(hand, "later", *asked)
    a.laters += laters


def wait_or_try(a: load.Attempt, waits: bool, steps: Callable[[], None]) -> bool:
    maybe_read_copied(a)
    if not waits:
        return a.tried(steps)
    steps()
    return True


def send(a: load.Attempt) -> None:
    maybe_read_copied(a)
    name = a.rng.choice(some_sources(a))
    item = [a.token, name, load.build(a) if a.rng.random() < 0.4 else None]
    if item[2]:
        a.note("chain", item[2][2])
    a.tried(lambda: a.put(name, item))


def fetch(a: load.Attempt) -> None:
    """Takes an item in the way that lets a body see it."""
    for name in some_sources(a):
        if a.tried(lambda name=name: a.take(name)):
            return
        a.note("empty", name)


def fetch_later(a: load.Attempt, task: int, waits: bool) -> None:
    names, outbox = some_sources(a), a.rng.choice([*OUTBOXES, *[None] * 6])
    if not waits and a.rng.random() < 0.5:
        names, outbox = [a.rng.choice(OUTBOXES)], None

    def steps() -> None:
        item = a.tx.take_later(*(a.world.boxes[name] for name in names))
        if outbox:
            box = a.world.boxes[outbox]
            (box.push_result if isinstance(box, tessel.TQueue) else box.put_result)(a.tx, item)
        expect(a, task, [item], "take", names, outbox)

    if not wait_or_try(a, waits, steps):
        a.ops += [("empty", name) for name in names]


def claim_later(a: load.Attempt, task: int, waits: bool) -> None:
    length = a.rng.choice([0.002, 0.02, load.LONGEST_DELAY])

    def steps() -> None:
        expect(a, task, [a.tx.claim_later(a.world.jobs, seconds=length)], "claim", length)

    wait_or_try(a, waits, steps)


def pour(a: load.Attempt, task: int, waits: bool) -> None:
    """Adds to the tank within its bounds, and takes the next number."""
    amount, tank, pours = a.rng.choice([-3, -2, -1, 1, 2, 3]), a.world.tank, a.world.pours

    def at_the_host() -> None:
        nth = pours.add_later(a.tx)
        units = tank.add_later(a.tx, amount, field="units", min=0, max=load.BRIM)
        expect(a, task, [nth, units], "pour", amount)

    def in_the_body() -> None:
        nth, units = pours.read(a.tx) + 1, tank.read(a.tx)["units"] + amount
        a.tx.check(0 <= units <= load.BRIM)
        pours.write(a.tx, nth)
        tank.write(a.tx, {"units": units})
        a.wrote(tank, "pour", amount, nth, units)

    wait_or_try(a, waits, at_the_host if a.rng.random() < 0.8 else in_the_body)


def recopy(a: load.Attempt) -> None:
    a.read("copied")
    a.write("copied")


def restock(a: load.Attempt) -> None:
    """Uses the bank whose accounts are the counter fields of a record map."""
    maybe_read_copied(a)
    (load.transfer if a.rng.random() < 0.8 else load.audit)(a, [load.BANKS])


def plain(result: Any) -> Any:
    """A result, without its handles."""
    if isinstance(result, tessel.Claim):
        return [result.job, result.tries]
    return result[:2] if isinstance(result, list) else result
