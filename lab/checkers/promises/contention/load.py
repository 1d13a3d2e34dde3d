"""The shared variables, and the transactions that contend for them.

A body is given `seen`, its attempt's entry in the record, and notes there what it read and wrote.
Every value that it writes carries the attempt's id, so every value read identifies its writer.
"""

import itertools
import random
import zlib

import tessel

from . import model
from .record import RECEIPT

BALANCE = 100
CONTAINERS = {
    "bag": {},
    "queue": {"ordered": True},
    "short queue": {"ordered": True, "capacity": 3},
    "reader 0": {"ordered": True},
    "reader 1": {"ordered": True},
    "mvar": {"capacity": 1},
    **{f"{kind} {key}": {"capacity": 1} for kind in ("map", "name") for key in "ab"},
}
#: Each worker has this many receipts, of an array's 2^28.
RECEIPTS = 1 << 20
OWN, TWINS, CROWDED, PARCELS = (
    [f"{kind} {n}" for n in range(4)] for kind in ("own", "twin", "crowded", "parcel")
)
#: The registers that are each left to one load.
RESERVED = ["hot", "turn", "glut", *OWN, *TWINS, *CROWDED, *PARCELS]
#: What is read in place of a writer's id, if its value is not as it was written.
DAMAGED = "damaged"


class Raised(Exception):
    """A body's own error."""


def make_world(tx, hosts, prefix):
    host = itertools.cycle(hosts).__next__
    array, table = tx.array(2, host=host()), tx.map(host=host())
    registers = {f"var {n}": tx.var(None, host=host()) for n in range(min(len(hosts), 16))}
    registers |= {f"element {n}": array[n] for n in range(2)}
    registers |= {f"map {n}": table for n in range(3)}
    registers |= {f"name {n}": f"{prefix}register/" for n in range(2)}
    # One has no copy at first but its own, so that the others are added under faults.
    registers |= {"copied 0": tx.copied(hosts, None), "copied 1": tx.copied([], None)}
    shelf = tx.record_map(["count"], host=host())
    shelf.insert(tx, "bin", {"count": BALANCE})
    news, slots, ledger = tx.chan(broadcast=True, host=host()), tx.map(host=host()), tx.map()
    ledger.insert(tx, "balance", BALANCE)
    return {
        "prefix": prefix,
        "hosts": hosts,
        "registers": registers,
        **{key: tx.var(None, host=host()) for key in RESERVED},
        "purses": [tx.var(BALANCE, host=host()) for _ in range(3)],
        "things": model.make(tx, host, f"{prefix}model/"),
        "accounts": [ledger, shelf]
        + [new(BALANCE, host=host()) for new in (tx.var, tx.var, tx.counter, tx.counter, tx.sem)],
        "news": news,
        "containers": {
            "bag": tx.bag(host=host()),
            "queue": tx.queue(host=host()),
            "short queue": tx.queue(CONTAINERS["short queue"]["capacity"], host=host()),
            "mvar": tx.mvar(host=host()),
            **{f"reader {n}": news.dup(tx) for n in range(2)},
            **{f"map {key}": slots for key in "ab"},
            **{f"name {key}": f"{prefix}container/" for key in "ab"},
        },
        "receipts": [tx.counters(1 << 28, host=it) for it in hosts],
        "probes": [tx.var(0, host=it) for it in hosts],
        "exports": tx.bag(host=host()),
    }


def receipt(world, slot):
    return world["receipts"][slot % len(world["receipts"])][slot]


def sign(tx, world, seen, slot):
    """Records how often the call was applied, and as which attempt. It reads nothing."""
    seen["receipt"] = slot
    receipt(world, slot).add(tx, RECEIPT + tx.attempt)


def wrap(id, size):
    padding = random.randbytes(size)
    return [id, padding, zlib.crc32(id.encode() + padding)]


def unwrap(value):
    if not isinstance(value, list):
        return value
    id, padding, checksum = value
    return id if zlib.crc32(id.encode() + padding) == checksum else DAMAGED


def read_register(tx, world, key):
    it = world["registers"].get(key) or world[key]
    if isinstance(it, str):
        found = model.on_names(tx, it, "lookup", key)
        return None if found == "NotFound" else found
    return it.get(tx, key) if isinstance(it, tessel.TMap) else unwrap(it.read(tx))


def update(tx, world, seen, reads, writes, size=None):
    """Whatever is written is read first, so each version names the one before."""
    for key in reads:
        seen.setdefault("read", {})[key] = read_register(tx, world, key)
    for key in writes:
        it = world["registers"].get(key) or world[key]
        if isinstance(it, str):
            tx.replace(it + key, tx.var(seen["id"]))
        elif isinstance(it, tessel.TMap):
            it.insert(tx, key, seen["id"])
        else:
            it.write(tx, seen["id"] if size is None else wrap(seen["id"], size))
    seen["wrote"] = writes


def registers(tx, world, seen, rng, slot):
    keys = rng.sample(sorted(world["registers"]), rng.randint(1, 4))
    update(tx, world, seen, keys, [key for key in keys if rng.random() < 0.4])


def hot(tx, world, seen, rng, slot):
    update(tx, world, seen, ["hot"], ["hot"] if rng.random() < 0.8 else [])


def elder(tx, world, seen, rng, slot):
    update(tx, world, seen, ["elder"], ["elder"] if rng.random() < 0.5 else [])


def kinds(tx, world, seen, rng, slot):
    """Any operations on any kinds. Each call also updates a shared variable, to show their
    order."""
    steps = seen["steps"] = []

    def step(tx, undone=False):
        operation = model.choose(rng, f"{seen['id']}/{len(steps)}")
        steps.append([operation, model.on_tessel(tx, world["things"], *operation), undone])

    def retrying(tx):
        step(tx, undone=True)
        tx.retry()

    def raising(tx):
        step(tx, undone=True)
        raise Raised

    update(tx, world, seen, ["turn"], ["turn"])
    for _ in range(rng.randint(1, 4)):
        match rng.randrange(8):
            case 0:
                tx.or_else(retrying, lambda tx: None)
            case 1:
                tx.catch(raising, lambda tx, error: None, Raised)
            case _:
                step(tx)


def balance(tx, account):
    if isinstance(account, tessel.TRecordMap):
        return account.get(tx, "bin")["count"]
    if isinstance(account, tessel.TMap):
        return account.get(tx, "balance")
    return account.available(tx) if isinstance(account, tessel.TSem) else account.read(tx)


def credit(tx, account, amount):
    if isinstance(account, tessel.TRecordMap):
        return (account.add if amount > 0 else account.take)(tx, "bin", "count", abs(amount))
    if isinstance(account, tessel.TCounter):
        return account.add(tx, amount) if amount > 0 else account.take(tx, -amount)
    if isinstance(account, tessel.TSem):
        return account.signal(tx, amount) if amount > 0 else account.wait(tx, -amount)
    left = balance(tx, account) + amount
    tx.check(left >= 0)
    if isinstance(account, tessel.TMap):
        return account.insert(tx, "balance", left)
    return account.write(tx, left)


def bank(tx, world, seen, rng, slot):
    accounts = world["accounts"]
    if rng.random() < 0.2:
        seen["balances"] = [balance(tx, it) for it in rng.sample(accounts, len(accounts))]
        return
    (source, target), amount = rng.sample(range(len(accounts)), 2), rng.randint(1, 60)

    def transfer(tx):
        credit(tx, accounts[target], amount)
        credit(tx, accounts[source], -amount)
        return [[source, -amount], [target, amount]]

    seen["credits"] = tx.or_else(transfer, lambda tx: [])
    sign(tx, world, seen, slot)


def take(tx, world, container):
    """An item, or None if the container is empty."""
    it, kind = world["containers"][container], container.split()[0]
    if kind == "name":
        found = model.on_names(tx, it, "unregister", container)
        return None if found == "NotFound" else found
    if kind == "map":
        return it.remove(tx, container)
    verb = {"bag": "take", "mvar": "take", "reader": "read"}.get(kind, "pop")
    return tx.or_else(getattr(it, verb), lambda tx: None)


def put(tx, world, container, item):
    """The containers that got the item: none if this one is full, and both readers of the
    channel."""
    it, kind = world["containers"][container], container.split()[0]

    def offer(tx):
        if kind == "reader":
            world["news"].write(tx, item)
            return ["reader 0", "reader 1"]
        if kind == "name":
            tx.check(model.on_names(tx, it, "register", container, item) != "NameTaken")
        elif kind == "map":
            tx.check(it.insert(tx, container, item) is None)
        else:
            (it.push if "queue" in container else it.put)(tx, item)
        return [container]

    return tx.or_else(offer, lambda tx: [])


def containers(tx, world, seen, rng, slot):
    """Takes from one container, and may put in another. No other variable orders these calls."""
    source, target = rng.sample(sorted(CONTAINERS), 2)
    seen["took"] = [source, take(tx, world, source)]
    if rng.random() < (0.4 if "reader" in target else 0.8):
        seen["put"] = put(tx, world, target, seen["id"])
    sign(tx, world, seen, slot)


def oversize(tx, world, seen, rng, slot):
    """A value or a transaction that is over its limit, or else a value that is just under."""
    sizes = rng.choice([[1_100_000], [1_000_000] * 9, [1_000_000]])
    seen["too_large"] = sizes != [1_000_000]
    sign(tx, world, seen, slot)
    for size in sizes:
        tx.var(random.randbytes(size), host=rng.choice(world["hosts"]))


CONTENDED = [registers, registers, hot, kinds, bank, containers, containers]
