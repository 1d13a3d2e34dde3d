"""Workers that each exercise one of Tessel's fast paths, which a mixed load seldom takes.

All of them attach to one node, the *seat*, through shared memory. If `--address` names only other
machines, they attach to any. Each is a generator of the actions that its process repeats
concurrently.
"""

import asyncio
import itertools
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from time import sleep

from load import connect_avoiding, persist

import tessel
import tessel.aio

from . import load

#: In a round, each of this many connections makes this many calls.
PLAYERS, MOVES = 8, 25


def seated(worker):
    return persist(tessel.connect, sorted(worker.addresses))


def elsewhere(worker):
    addresses = worker.addresses
    return connect_avoiding(random.sample(addresses, len(addresses)), min(addresses))


def updating(reads, writes=(), size=None):
    return lambda tx, world, seen, rng, slot: load.update(tx, world, seen, reads, [*writes], size)


def rereader(worker):
    """Writes a variable and at once uses it again, although another writer may have intervened."""

    def until_woken(own):
        def parking(tx, world, seen, rng, slot):
            load.update(tx, world, seen, [own], [])
            tx.check(tx.reason == "woken")

        return parking

    def park_patiently(t, rival, own):
        """This call has no timeout, so it succeeds however slow the machine is."""
        parked = worker.spawn(worker.perform, "patient", t, until_woken(own))
        while parked.is_alive():
            worker.perform("rival", rival, updating([own], [own]))
            parked.join(0.05)

    def loop(t, rivals, own, twin):
        parking = until_woken(own)

        def intrude():
            keys = random.choice([[own], [own, twin]])
            worker.perform("rival", random.choice(rivals), updating(keys, keys))

        for _ in range(random.randint(1, 5)):
            worker.perform("rereader", t, updating([own], [own]))
        if random.random() < 0.7:
            intrude()
        if random.random() < 0.3:
            meanwhile = worker.spawn(lambda: (sleep(random.random() / 100), intrude()))
            worker.perform("parking", t, parking, timeout=0.05)
            meanwhile.join()
        elif random.random() < 0.2:
            worker.perform("parking", t, parking, timeout=0.02)
        else:
            reads = random.choice([[own], [own, twin]])
            writes = random.choice([[], [], reads[-1:]])
            worker.perform("rereader", t, updating(reads, writes), raises=random.random() < 0.3)

    neighbours = [seated(worker), elsewhere(worker)]
    for keys in zip(load.OWN, load.TWINS, strict=True):
        t = seated(worker)
        park_patiently(t, neighbours[0], keys[0])
        yield partial(loop, t, [t, *neighbours], *keys)


def crowd(worker):
    """Many connections do nothing but read a few plain variables and write them back."""

    def crowded(tx, world, seen, rng, slot):
        keys = rng.sample(load.CROWDED, rng.randint(1, 3))
        load.update(tx, world, seen, keys, [key for key in keys if rng.random() < 0.85])

    def purses(tx, world, seen, rng, slot):
        source, target, _ = held = rng.sample(world["purses"], 3)
        had, has, _ = seen["balances"] = [it.read(tx) for it in held]
        amount = rng.randint(0, had)
        source.write(tx, had - amount)
        target.write(tx, has + amount)

    for work, count in [(crowded, 10), (purses, 5)]:
        for t in [elsewhere(worker), *(seated(worker) for _ in range(count))]:
            yield partial(worker.transact, work, t)


def bulk_sender(worker):
    """Keeps large messages going both ways, and now and then far more than there is room for."""

    def write(t):
        key = random.choice(load.PARCELS)
        size = max(0, min(2 ** random.randint(6, 20) + random.randint(-300, 50), 1_048_000))
        worker.perform("parcels", t, updating([key], [key], size))
        sleep(random.random() / 5)

    def read(t):
        worker.perform("parcels", t, updating(random.sample(load.PARCELS, 2)))
        sleep(random.random() / 100)

    async def one(t, key, writes):
        with worker.call("flood", t) as (_, attempt):

            async def body(tx):
                with attempt(tx) as seen:
                    seen["read"] = {key: load.unwrap(await tx.read(worker.world[key]))}
                    if writes:
                        tx.write(worker.world[key], seen["id"])
                        seen["wrote"] = [key]

            await t.atomically(body, timeout=random.choice([None, None, 0.5]))

    async def glut():
        jobs = [("glut", True)] * 1000 + [(key, False) for key in load.PARCELS] * 250
        async with await tessel.aio.connect(sorted(worker.addresses)) as t:
            await asyncio.gather(*(one(t, *job) for job in random.sample(jobs, len(jobs))))

    t = seated(worker)
    yield from [partial(action, t) for action in (write, write, read, read)]
    yield lambda: worker.stop.wait(5) or persist(lambda: asyncio.run(glut()))


def count(tx, counters, rng, item, patience):
    """A move on counters that stay near zero. Returns its steps, as `rounds.allows` reads them."""
    (a, b), amount = rng.sample(sorted(counters), 2), rng.randint(1, 3)
    lower = rng.choice([counters[a].take, counters[a].deduct])

    def look(*keys):
        return [["is", key, counters[key].get(tx)] for key in keys]

    def give(key):
        counters[key].add(tx, amount)
        return [["add", key, amount]]

    def spend(then):
        def branch(tx):
            lower(tx, amount)
            return [["add", a, -amount], *then()]

        return tx.or_else(branch, lambda tx: patience.wait(tx) or [["under", a, amount]])

    moves = [partial(give, a)] * 3 + [partial(look, a), partial(look, a, b)]
    moves += [partial(spend, it) for it in (list, list, partial(give, b), partial(look, a))]
    return rng.choice(moves)()


def claim(tx, bags, rng, item, patience):
    """A move on bags that stay nearly empty. Taking from one shows that the earlier ones are
    empty."""
    keys = rng.sample(sorted(bags), len(bags))
    if (chance := rng.random()) < 0.45:
        bags[keys[0]].put(tx, item)
        return [["put", keys[0], item]]
    if chance < 0.5:
        return [["is", keys[0], bags[keys[0]].len(tx)]]
    empty = [["is", key, 0] for key in keys]

    def branch(n):
        return lambda tx: [*empty[:n], ["take", keys[n], bags[keys[n]].take(tx)]]

    return tx.or_else(*map(branch, range(len(keys))), lambda tx: patience.wait(tx) or empty)


def scarce_taker(worker):
    """Plays rounds on new counters or bags, each small enough to search for its one order."""

    def play(t, name, things, move):
        patience = tessel.Delay(random.choice([0, 0, 0.02]))

        def work(tx, world, seen, rng, slot):
            seen["round"] = name
            seen["moves"] = move(tx, things, rng, seen["call"], patience)

        worker.perform(move.__name__, t, work, raises=random.random() < 0.05)

    def look(tx, things, *_):
        sizes = {key: it.len if hasattr(it, "len") else it.get for key, it in things.items()}
        return [["is", key, size(tx)] for key, size in sizes.items()]

    def one_round(players, move, kind, keys):
        name, hosts = f"{worker.number}/{next(names)}", random.choices(worker.world["hosts"], k=2)

        def make(tx):
            return {key: getattr(tx, kind)(host=random.choice(hosts)) for key in keys}

        def take_part(t):
            for _ in range(MOVES):
                play(t, name, things, move)

        things = persist(players[0].atomically, make)
        with ThreadPoolExecutor(PLAYERS) as pool:
            list(pool.map(take_part, players))
        play(players[0], name, things, look)
        worker.journal.note("round", name=name)

    names = itertools.count()
    for game in [(count, "counter", "ab"), (claim, "bag", "abc")]:
        yield partial(one_round, [it(worker) for it in [seated, elsewhere] * (PLAYERS // 2)], *game)


def idle_parker(worker):
    """Connections that only park. They send nothing, so they cannot notice a paused node that
    way."""

    def stand(other):
        with seated(worker) as t:
            worker.wake(t, other, idle=True)

    for _ in range(12):
        yield partial(stand, elsewhere(worker))


ROLES = {role.__name__: role for role in (rereader, crowd, bulk_sender, scarce_taker, idle_parker)}
#: The loads of which some call must succeed.
LOADS = {"rereader", "rival", "patient", "crowded", "purses", "parcels", "count", "claim"}
#: The same for loads whose every call has a short timeout, and so needs a fast machine.
TIMED_LOADS = {"parking"}
