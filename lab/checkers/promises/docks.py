"""The load of many pushes onto one queue, by transactions that also write on another host.

A dock is a queue, with two counters on another host: how many items the queue has, and their total
weight. Pushes only add to those, so nothing but the queue orders them. Its calls note two more
operations, from which the judge learns the order in which the pushes committed:

["place", queue, n, item]    the item was the queue's nth, from 0
["pushed", queue, n]         n items had been pushed onto the queue
"""

import zlib

import load

HANDFUL = 32


def weight_of(item: str) -> int:
    return 1 + zlib.crc32(item.encode())


def some_dock(a: load.Attempt) -> str:
    """The first is twice as busy as the second."""
    return a.rng.choice([load.DOCKS[0], *load.DOCKS])


def pop_some(a: load.Attempt, dock: str) -> list[str]:
    items: list[str] = []
    while len(items) < HANDFUL and a.tried(lambda: items.append(a.take(dock))):
        pass
    return items


def ship(a: load.Attempt) -> None:
    """Pushes onto one dock, or now and then onto both. Some calls also write a plain variable."""
    a.read("setting")
    for dock in load.DOCKS if a.rng.random() < 0.05 else [some_dock(a)]:
        a.put(dock)
        a.add(f"{dock}.count", 1)
        a.add(f"{dock}.weight", weight_of(a.token))
    for cell in a.some_cells(a.rng.random() < 0.2):
        a.read(cell)
        a.write(cell)


def unload(a: load.Attempt) -> None:
    a.read("setting")
    dock = some_dock(a)
    first = a.read(f"{dock}.unloaded")
    if items := pop_some(a, dock):
        for place, item in enumerate(items, first):
            a.note("place", dock, place, item)
        a.write(f"{dock}.unloaded", first + len(items))
        a.add(f"{dock}.count", -len(items))
        a.add(f"{dock}.weight", -sum(map(weight_of, items)))


def inspect(a: load.Attempt) -> None:
    """Looks at a queue and at its counters, in either order, and changes nothing."""
    dock, found, items = some_dock(a), {}, []
    looks = {
        "setting": lambda: a.read("setting"),
        "unloaded": lambda: a.read(f"{dock}.unloaded"),
        "length": lambda: a.world.boxes[dock].len(a.tx),
        "items": lambda: a.tried(lambda: [items.extend(pop_some(a, dock)), a.tx.retry()]),
        "count": lambda: a.world.counters[f"{dock}.count"].get(a.tx),
        "weight": lambda: a.world.counters[f"{dock}.weight"].get(a.tx),
    }
    for name in a.rng.sample(list(looks), len(looks)):
        found[name] = looks[name]()
        # Each pair is compared at once, since the next read may end the attempt.
        if name in ("length", "count") and {"length", "count"} <= set(found):
            a.note("same", "a dock's length", found["length"], found["count"])
        if name in ("items", "weight") and {"items", "weight"} <= set(found):
            if len(items) < HANDFUL:
                a.note("same", "a dock's weight", sum(map(weight_of, items)), found["weight"])
    a.note("pushed", dock, found["unloaded"] + found["length"])
    for place, item in enumerate(items, found["unloaded"]):
        a.note("place", dock, place, item)


def retune(a: load.Attempt) -> None:
    """Changes the setting, which the contended transactions all read."""
    a.read("setting")
    a.write("setting")
