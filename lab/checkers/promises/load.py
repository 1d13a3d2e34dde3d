"""The variables, and the transactions over them.

Each attempt notes what it saw and did, as a list of operations:

["read", cell, token]    it read the version that the attempt `token` wrote
["write", cell]          this always follows a read of the cell
["same", what, x, y]     in any one state, x equals y
["add", counter, amount]     ["count", receipt counter, n]
["put", box, item]           ["take", box, item]           ["empty", box]
["timer", item, delay]       ["fired", item]               ["lease", job, tries, length]
["claim", job, tries]        ["finish", job, tries]        ["dead", job]
"""

import random
import time
import zlib
from collections.abc import Callable
from typing import Any

import lots

import tessel

BALANCE, ACCOUNTS, BANKS, BLOBS, SLOTS, BOUND, TRIES, TASKS = 100, 8, 3, 7, 6, 4, 3, 1 << 16
BLOB_BYTES, LONGEST_DELAY = (1 << 20) - 64, 1.0
DOCKS = ["queue3", "queue4"]
BRIM = 10
#: Each is told of every `Full` that is not part of a call's record, so that the judge sees it too.
full_listeners: list[Callable[[str], None]] = []


class Refusal(Exception):
    """A body's own error."""


def create_world(t):
    hosts = t.hosts()

    def at(n):
        return hosts[n % len(hosts)]

    cells = {f"hot{n}": t.var(["0", None], host=at(n)) for n in range(2)}
    cells |= {f"blob{n}": t.var(["0", b""], host=at(n // 4)) for n in range(BLOBS)}
    counters = {"filled": t.counter(host=at(0))}
    for n in range(
        BANKS * ACCOUNTS
    ):  # The first bank has only plain variables, and the last only counters.
        if (n // ACCOUNTS, n % 2) < (1, 1):
            cells[f"account{n}"] = t.var(["0", BALANCE], host=at(n))
        else:
            counters[f"account{n}"] = t.counter(BALANCE, host=at(n))
    boxes = {
        "queue0": t.queue(host=at(0)),
        "queue1": t.queue(host=at(1)),
        "queue2": t.queue(BOUND, host=at(2)),
        "bag0": t.bag(host=at(1)),
        "bag1": t.bounded_bag(BOUND, host=at(2)),
        "mvar": t.mvar(host=at(3)),
        "later": t.bag(host=at(3)),
    }
    cells["setting"] = t.var(["0", None], host=at(2))
    for n, dock in enumerate(DOCKS):
        boxes[dock] = t.queue(host=at(n))
        cells[f"{dock}.unloaded"] = t.var(["0", 0], host=at(n))
        counters |= {f"{dock}.{what}": t.counter(host=at(1 - n)) for what in ("count", "weight")}
    cells["copied"] = t.copied(hosts, ["0", None])
    boxes |= {"queue.rush": t.queue(host=at(0)), "bag.out": t.bag(host=at(0))}
    boxes |= {"queue.near": t.queue(BOUND, host=at(1)), "bag.near": t.bag(host=at(1))}
    boxes |= {"queue.far": t.queue(host=at(2)), "bag.far": t.bounded_bag(BOUND, host=at(2))}
    boxes["queue.out"] = t.queue(host=at(3))
    world = dict(
        tank=t.var({"units": 0}, host=at(4)),
        pours=t.var(0, host=at(4)),
        hands=[t.array(TASKS, None, host=host) for host in hosts],
        cells=cells,
        counters=counters,
        boxes=boxes,
        jobs=t.work_queue(TRIES, host=at(4)),
        arrays=[t.array(200, ["0", None], host=at(n)) for n in range(3)],
        keyed=t.spread_map(hosts),
        slots=t.map(host=at(2)),
        bells=t.map(host=at(1)),
        never=t.counter(host=at(2)),
        shelves=[t.var(None, host=host) for host in hosts],
        crowded=t.var([0, 0], host=at(1)),
        heap=t.bag(host=at(0)),
        receipts=[t.counters(TASKS, host=host) for host in hosts],
        flood=[t.counters(2000, host=host) for host in hosts],
    )
    t.register("world", t.var(world))


def extend_world(t: tessel.Tessel) -> None:
    """Adds what needs a finalised upgrade. Workers that start later use it, and snapshots."""
    hosts, world = World(t).hosts, t.lookup("world")
    records = t.spread_record_map(hosts, ["balance"])
    t.atomically(lambda tx: [records.insert(tx, n, {"balance": BALANCE}) for n in range(ACCOUNTS)])
    more = dict(records=records, lots=lots.create(t, hosts))
    t.atomically(world.modify, lambda parts: parts | more)


class Keyed:
    """A key of a map, used as a plain variable."""

    def __init__(self, table, key):
        self.host, self.read = table.host, lambda tx: table.get(tx, key, ["0", None])
        self.write = lambda tx, value: table.insert(tx, key, value)


class Slot:
    """A key of a map that comes and goes, used as a box. A counter on another host says how many
    there are.
    """

    def __init__(self, table, key):
        self.host, self.table, self.key = table.host, table, key

    def put(self, tx, item):
        tx.check(self.table.insert(tx, self.key, item) is None)

    def take(self, tx):
        item = self.table.remove(tx, self.key)
        tx.check(item is not None)
        return item


class Field:
    """The counter field of a record in a record map, used as a counter."""

    def __init__(self, table: Any, key: int) -> None:
        self.host, self.get = table.host, lambda tx: table.get(tx, key)["balance"]
        self.add = lambda tx, amount: table.add(tx, key, "balance", amount)
        self.take = lambda tx, amount: table.take(tx, key, "balance", amount)
        self.deduct = lambda tx, amount: table.deduct(tx, key, "balance", amount)


class World:
    def __init__(self, t):
        vars(self).update(t.atomically(t.lookup("world").read))
        self.hosts = [array.host for array in self.receipts]
        self.cells |= {f"element{n}": self.arrays[n % 3][n // 3] for n in range(600)}
        self.cells |= {f"key{n}": Keyed(self.keyed, n) for n in range(8)}
        self.boxes |= {f"slot{n}": Slot(self.slots, n) for n in range(SLOTS)}
        self.is_extended = "lots" in vars(self)
        if not self.is_extended:
            return
        self.cells |= {f"lot{n}": lots.Lot(self.lots, n) for n in range(lots.LOTS)}
        for n in range(ACCOUNTS):
            self.counters[f"account{BANKS * ACCOUNTS + n}"] = Field(self.records, n)


class Attempt:
    """One run of a body. `rng` starts alike in each attempt of a call, so that all make the same
    choices.
    """

    def __init__(self, tx, world, token, seed):
        self.tx, self.world, self.token, self.rng = tx, world, token, random.Random(seed)
        self.ops, self.written_hosts, self.laters = [], [], []

    def note(self, *op):
        self.ops.append(op)

    def read(self, name):
        token, payload = self.world.cells[name].read(self.tx)
        self.note("read", name, token)
        return payload

    def read_many(self, names):
        values = self.tx.read_many([self.world.cells[name] for name in names])
        self.ops += [("read", name, token) for name, (token, _) in zip(names, values, strict=False)]

    def wrote(self, handle, *op):
        self.written_hosts.append(handle.host)
        self.note(*op)

    def write(self, name, payload=None):
        self.world.cells[name].write(self.tx, [self.token, payload])
        self.wrote(self.world.cells[name], "write", name)

    def add(self, name, amount):
        counter = self.world.counters[name]
        change = counter.add if amount > 0 else self.rng.choice([counter.take, counter.deduct])
        change(self.tx, abs(amount))
        self.wrote(counter, "add", name, amount)

    def put(self, name, item=None):
        box = self.world.boxes[name]
        (box.push if isinstance(box, tessel.TQueue) else box.put)(self.tx, item or self.token)
        self.wrote(box, "put", name, self.token)
        if isinstance(box, Slot):
            self.add("filled", 1)

    def take(self, name):
        box = self.world.boxes[name]
        item = (box.pop if isinstance(box, tessel.TQueue) else box.take)(self.tx)
        self.wrote(box, "take", name, item[0] if isinstance(item, list) else item)
        if isinstance(box, Slot):
            self.add("filled", -1)
        return item

    def tried(self, branch):
        """Runs `branch` under `or_else`. If that is undone, only its reads stay noted. Returns
        whether it stood.
        """
        ops, hosts = len(self.ops), len(self.written_hosts)
        if self.tx.or_else(lambda _: [branch()], lambda _: None):
            return True
        self.ops[ops:] = [op for op in self.ops[ops:] if op[0] == "read"]
        del self.written_hosts[hosts:]
        return False

    def some_cells(self, count):
        return self.rng.sample(
            [f"element{n}" for n in range(12)] + [f"key{n}" for n in range(8)], count
        )


def transfer(a, banks=range(BANKS)):
    if a.rng.random() < 0.5:
        a.read("setting")
    first = a.rng.choice(banks) * ACCOUNTS
    source, *targets = [
        f"account{n}"
        for n in a.rng.sample(range(first, first + ACCOUNTS), a.rng.choice([2, 2, 3, 5]))
    ]
    amount = a.rng.randint(1, 40)

    def change(name, by):
        if name in a.world.counters:
            return a.add(name, by)
        balance = a.read(name) + by
        a.tx.check(balance >= 0)
        a.write(name, balance)

    a.tried(
        lambda: (
            [change(target, amount) for target in targets]
            + [change(source, -amount * len(targets))]
        )
    )


def audit(a, banks=range(BANKS)):
    first = a.rng.choice(banks) * ACCOUNTS
    names = [f"account{n}" for n in a.rng.sample(range(first, first + ACCOUNTS), ACCOUNTS)]
    balances = [
        a.world.counters[name].get(a.tx) if name in a.world.counters else a.read(name)
        for name in names
    ]
    a.note(
        "same",
        "a bank's total, and whether none is negative",
        [sum(balances), min(balances) >= 0],
        [BALANCE * ACCOUNTS, True],
    )


def hot(a):
    if a.rng.random() < 0.5:
        a.read("setting")
    for name in a.rng.choice([["hot0"], ["hot0"], ["hot0", "hot1"], ["hot1", "hot0"], ["hot1"]]):
        a.read(name)
        a.write(name)


def mixed(a):
    """Reads a few cells, and writes some of them. A few of the writes are undone, and a few bodies
    raise.
    """
    names = a.some_cells(a.rng.randint(1, 4))
    for name in names:
        a.read(name)
    for name in names:
        choice = a.rng.random()
        if choice < 0.4:
            a.write(name)
        elif choice < 0.45:
            a.tried(lambda name=name: [a.write(name), a.tx.retry()])
        elif choice < 0.5:
            a.tx.catch(
                lambda tx, name=name: [a.world.cells[name].write(tx, ["undone", None]), 1 / 0],
                lambda *_: None,
                ZeroDivisionError,
            )
    if a.rng.random() < 0.05:
        raise Refusal


def look(a, tasks):
    """Only reads: cells, and other tasks' receipts, which place counters in the order too."""
    for name in a.rng.choice([a.some_cells(1), a.some_cells(3), ["hot0"], ["hot1", "hot0"], []]):
        a.read(name)
    for task in tasks:
        index = a.rng.randrange(len(a.world.hosts))
        a.note("count", f"{task}@{index}", a.world.receipts[index][task].get(a.tx))


def long(a):
    names = [f"element{n}" for n in range(500)]
    a.rng.shuffle(names)
    for start in range(0, 500, 50):
        a.read_many(names[start : start + 50])
    for name in names[:3]:
        a.write(name)


def some_boxes(a):
    return a.rng.choice(
        [
            ["queue0", "queue1"],
            ["queue2", "queue1", "queue0"],
            ["bag0", "bag1"],
            ["bag1", "mvar", "queue1"],
            [f"slot{n}" for n in a.rng.sample(range(SLOTS), 2)],
        ]
    )


def produce(a):
    a.tried(lambda: a.put(a.rng.choice(some_boxes(a))))


def consume(a):
    """Takes from the first box that is not empty, and then often writes on another host."""
    for name in some_boxes(a):
        if a.tried(lambda name=name: a.take(name)):
            for cell in a.some_cells(a.rng.randrange(2)):
                a.read(cell)
                a.write(cell)
            return
        a.note("empty", name)


def measure(a):
    sizes = [a.world.slots.len(a.tx), len(a.world.slots.items(a.tx))]
    a.note(
        "same",
        "a map's length, listing and counter",
        sizes,
        [a.world.counters["filled"].get(a.tx)] * 2,
    )
    a.note(
        "same",
        "whether a bound is kept",
        a.world.boxes[a.rng.choice(["queue2", "bag1"])].len(a.tx) <= BOUND,
        True,
    )


def take_stock(a: Attempt, tasks: list[int]) -> None:
    """Reads a snapshot by scans, and by the bodies that also run as transactions."""
    for place, array in enumerate(a.world.arrays):
        for index, (token, _) in a.tx.scan(array):
            a.note("read", f"element{3 * index + place}", token)
    keyed = dict(a.tx.scan(a.world.keyed))
    for key in range(8):
        a.note("read", f"key{key}", keyed.get(key, ["0"])[0])
    slots = len(list(a.tx.scan(a.world.slots)))
    a.note("same", "a map's scan and counter", slots, a.world.counters["filled"].get(a.tx))
    a.read("copied")
    audit(a)
    audit(a, [BANKS])
    measure(a)
    lots.list_all(a)
    look(a, tasks)


def ponder(a: Attempt) -> None:
    """Only reads, and so slowly that it is rerun on a cut."""
    a.read("hot0")
    time.sleep(0.06)
    a.read("hot1")
    audit(a)


def join_crowd(a):
    """Changes the bystander's half of the variable that a crowd of calls is changing."""
    by_crowd, by_bystander = a.world.crowded.read(a.tx)
    a.world.crowded.write(a.tx, [by_crowd, by_bystander + 1])


def arm(a):
    box, delay = a.world.boxes["later"], a.rng.choice([0.001, 0.02, LONGEST_DELAY])
    a.wrote(box, "put", "later", a.token)
    a.note("timer", a.token, delay)
    return box.put_later(a.tx, a.token, delay), a.token


def cancel(a, timer, item):
    if timer.cancel(a.tx):
        a.wrote(timer, "take", "later", item)


def receive(a):
    a.tried(lambda: a.note("fired", a.take("later")))


def submit(a):
    a.world.jobs.put(a.tx, a.token)
    a.wrote(a.world.jobs, "put", "jobs", a.token)


def claim(a):
    jobs, length = a.world.jobs, a.rng.choice([0.002, 0.02, LONGEST_DELAY])
    got = a.tx.or_else(lambda tx: jobs.claim(tx, length), lambda _: None)
    if got:
        a.note("lease", got.job, got.tries, length)
        a.wrote(jobs, "claim", got.job, got.tries)
    elif dead := a.tx.or_else(jobs.dead_letters.pop, lambda _: None):
        a.wrote(jobs, "take", "jobs", dead)
        a.note("dead", dead)
    return got


def finish(a, got):
    got.lease.finish(a.tx)
    a.wrote(got.lease, "take", "jobs", got.job)
    a.note("finish", got.job, got.tries)
    hot(a)


def blob_of(token):
    return random.Random(token).randbytes(BLOB_BYTES) if token != "0" else b""


def blobs(a):
    """Reads one or all of the 1 MiB values, and usually rewrites them."""
    names = a.rng.sample([f"blob{n}" for n in range(BLOBS)], a.rng.choice([1, 1, BLOBS]))
    for name in names:
        found = a.read(name)
        a.note(
            "same", "a large value's checksum", zlib.crc32(found), zlib.crc32(blob_of(a.ops[-1][2]))
        )
    payload = blob_of(a.token)
    for name in names if a.rng.random() < 0.8 else []:
        a.write(name, payload)


def oversized(a):
    """Must fail with `TooLarge`: one value of over 1 MiB, or nine of just under."""
    count, size = a.rng.choice([(1, BLOB_BYTES + 100), (9, BLOB_BYTES)])
    for name in a.some_cells(count):
        a.read(name)
        a.write(name, bytes(size))


def build(a):
    """Makes a chain of variables on several hosts, which may be a cycle. Returns it as [first link,
    mark, length].
    """
    links = [a.tx.var(None, host=a.rng.choice(a.world.hosts)) for _ in range(a.rng.randint(1, 4))]
    for link, following in zip(links, links[1:] + [a.rng.choice([None, links[0]])], strict=False):
        link.write(a.tx, [a.token, following])
    return [links[0], a.token, len(links)]


def walk(a, chain):
    (link, mark, length), seen = chain, set()
    while link and link.id not in seen:
        seen.add(link.id)
        a.note("link", link.id)
        found, link = link.read(a.tx)
        a.note("same", "a link's mark", found, mark)
    a.note("same", "whether every link is there", len(seen) >= length, True)


def is_whole(tx, chain):
    walk(a := Attempt(tx, None, "survey", 0), chain)
    return all(op[2] == op[3] for op in a.ops if op[0] == "same")


def behead(a, chain):
    """Returns the rest of a chain, which then only a handle that was read from a variable keeps."""
    return [chain[0].read(a.tx)[1], chain[1], chain[2] - 1] if chain[2] > 1 else None


def swap(a, chain):
    """Leaves a chain in a variable, in a bag or under a name. Returns the one that was there."""
    place = a.rng.randrange(3)
    if place == 0:
        shelf = a.rng.choice(a.world.shelves)
        return [shelf.read(a.tx), shelf.write(a.tx, chain)][0]
    if place == 1:
        return [a.tx.or_else(a.world.heap.take, lambda _: None), a.world.heap.put(a.tx, chain)][0]
    holder = a.tx.replace(
        f"chain{a.rng.randrange(3)}", a.tx.var(chain, host=a.rng.choice(a.world.hosts))
    )
    return holder and holder.read(a.tx)


def note_if_full(error: Exception) -> None:
    for listener in full_listeners if isinstance(error, tessel.Full) else []:
        listener(str(error))


def persist(action, *args, **options):
    """Repeats an action while it ends as `Unreachable` or `Full`, which apply nothing."""
    while True:
        try:
            return action(*args, **options)
        except (tessel.Unreachable, tessel.Full) as error:
            note_if_full(error)
            time.sleep(0.1)


def connect_avoiding(addresses: list[str], avoided: str | None) -> tessel.Tessel:
    """Connects through another node. To list `avoided` last would not do, since a worker prefers
    the node on its own machine.
    """
    return persist(tessel.connect, [it for it in addresses if it != avoided] or addresses)


def once(action, *args, **options):
    return action(*args, **options)


def survey(t, receipts, attempt=once):
    """Reads a quiet cluster's whole state, and empties its containers, so that what is left is what
    it began with. Each call is made through `attempt`, which is `once` or `persist`.
    """
    world, state = attempt(World, t), dict(boxes={}, same=[])

    def run(body, *args):
        return attempt(t.atomically, body, *args, timeout=60 if attempt is once else None)

    values = run(lambda tx: {name: cell.read(tx) for name, cell in world.cells.items()})
    state["cells"] = {name: token for name, (token, _) in values.items()}
    state["same"] += [
        [name, payload == blob_of(token)]
        for name, (token, payload) in values.items()
        if "blob" in name
    ]
    state["counters"] = run(
        lambda tx: {name: counter.get(tx) for name, counter in world.counters.items()}
    )
    slots = [
        world.receipts[int(index)][int(task)]
        for task, index in (name.split("@") for name in receipts)
    ]
    state["receipts"] = dict(zip(receipts, run(lambda tx: tx.read_many(slots)), strict=False))
    state["flood"] = sum(
        sum(run(lambda tx, array: tx.read_many([array[n] for n in range(2000)]), array))
        for array in world.flood
    )

    def finish_job(tx):
        got = world.jobs.claim(tx, 60)
        got.lease.finish(tx)
        return got.job

    def drain(take):
        def some(tx):
            items = []
            while len(items) < 200 and (item := tx.or_else(take, lambda _: None)) is not None:
                items.append(item)
            return items

        return [item for items in iter(lambda: run(some), []) for item in items]

    def empty_hands(tx):
        held = tx.read_many(hands)
        for hand, item in zip(hands, held, strict=True):
            if item is not None:
                hand.write(tx, None)
        return held

    def unpacked(item):
        """One of the depot's items, without its chain."""
        if item[2]:
            state["same"].append([f"the chain of {item[0]}", run(is_whole, item[2])])
        return item[:2]

    hands = [
        world.hands[int(index)][int(task)] for task, index in (it.split("@") for it in receipts)
    ]
    state["hands"] = {
        name: unpacked(held) if isinstance(held, list) else held
        for name, held in zip(receipts, run(empty_hands), strict=True)
    }
    state["tank"] = run(lambda tx: [world.pours.read(tx), world.tank.read(tx)["units"]])
    time.sleep(LONGEST_DELAY + 1.5)  # Every timer and lease has then had time to fire.
    for name, box in world.boxes.items():
        items = drain(box.pop if isinstance(box, tessel.TQueue) else box.take)
        state["boxes"][name] = [unpacked(it)[0] if isinstance(it, list) else it for it in items]
    state["boxes"]["jobs"] = drain(finish_job) + drain(world.jobs.dead_letters.pop)
    chains = drain(world.heap.take) + [
        run(lambda tx, shelf: [shelf.read(tx), shelf.write(tx, None)][0], shelf)
        for shelf in world.shelves
    ]
    chains += [
        run(lambda tx, name: tx.unregister(name).read(tx), name)
        for name in attempt(t.names, "chain")
    ]
    for chain in filter(None, chains):
        state["same"].append([f"chain {chain[1]}", run(is_whole, chain)])
    for name in attempt(t.names, "bell"):
        t.unregister(name)
    return state
