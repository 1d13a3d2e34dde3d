"""A client process. When its input ends, it lets its calls end and checks what it holds."""

import asyncio
import faulthandler
import itertools
import json
import os
import random
import signal
import sys
import threading
import traceback
from contextlib import contextmanager
from pathlib import Path
from time import monotonic, sleep

from load import connect_avoiding, full_listeners, persist

import tessel
import tessel.aio

from . import jobs, load, specialists
from .record import Journal

#: More than the 8,192 requests that a connection may have open.
FLOOD = 10_000


def meter(journal, worker, hold_up):
    """Records the machine's stalls, as seen by a thread that never touches Tessel."""
    while True:
        began = monotonic()
        hold_up()
        if monotonic() - began > 0.1:
            journal.note("stall", began=began, worker=worker)


def triggers(tx, host, name):
    """For each kind: what parks on a new variable, what wakes that, and what must not."""
    var, array, table = tx.var(0, host=host), tx.array(2, 0, host=host), tx.map(host=host)
    counter, sem, bag = tx.counter(host=host), tx.sem(0, host=host), tx.bag(host=host)
    queue, full = tx.queue(host=host), tx.queue(1, host=host)
    mvar, chan = tx.mvar(host=host), tx.chan(host=host)
    full.push(tx, 0)
    copied, shelf = tx.copied([host], 0), tx.record_map(["count", "other"], host=host)
    shelf.insert(tx, 0, {"count": 0, "other": 0})
    neighbours = [name + tail for tail in ("/", "/a", " ", "\0", "é", "a", "b", "c")]

    def do(operation, *args):
        return lambda tx: operation(tx, *args)

    def is_set(cell):
        return lambda tx: tx.check(cell.read(tx))

    def claim(tx):
        tx.wait_for(name)
        for it in [name, *neighbours]:
            tx.unregister(it)

    def crowd_in(tx):
        for it in neighbours:
            tx.register(it, var)

    return {
        "var": (is_set(var), do(var.write, 1), do(var.write, 0)),
        "copied": (is_set(copied), do(copied.write, 1), do(copied.write, 0)),
        "field": (do(shelf.take, 0, "count"), do(shelf.add, 0, "count"), do(shelf.add, 0, "other")),
        "element": (is_set(array[0]), do(array[0].write, 1), do(array[1].write, 1)),
        "map": (do(table.wait_for, 0), do(table.insert, 0, 1), do(table.insert, 1, 1)),
        "counter": (counter.take, counter.add, counter.get),
        "sem": (sem.wait, sem.signal, sem.available),
        "bag": (bag.take, do(bag.put, 1), bag.len),
        "queue": (queue.pop, do(queue.push, 1), queue.len),
        "full queue": (do(full.push, 1), full.pop, full.peek),
        "mvar": (mvar.take, do(mvar.put, 1), mvar.is_empty),
        "chan": (chan.read, do(chan.write, 1), chan.is_empty),
        "name": (claim, lambda tx: tx.register(name, var), crowd_in),
    }


class Worker:
    def __init__(self, folder, number, addresses, name, node=None):
        self.number, self.addresses = number, addresses
        self.journal = Journal(Path(folder), f"worker-{number}")
        full_listeners.append(lambda text: self.journal.note("full", worker=number, text=text))
        self.stop, self.serials = threading.Event(), itertools.count()
        if node:
            self.t = persist(tessel.open, **node, join=addresses)
        else:
            self.t = persist(tessel.connect, addresses)
        print(self.t.home, flush=True)
        self.world = persist(self.t.atomically, lambda tx: tx.wait_for(name).read(tx))

    @contextmanager
    def call(self, kind, t):
        """Records a call and how it ends. Gives a receipt's slot, and a recorder of attempts."""
        serial = next(self.serials)
        assert serial < load.RECEIPTS, "the run is too long for one worker's receipts"
        id, outcome = f"{self.number}-{serial}", "ok"

        @contextmanager
        def attempt(tx):
            seen = {"id": f"{id}.{tx.attempt}", "call": id, "reason": tx.reason}
            try:
                yield seen
            finally:
                self.journal.note("attempt", **seen)

        self.journal.note("call", id=id, load=kind, worker=self.number, via=t.address)
        try:
            yield self.number * load.RECEIPTS + serial, attempt
        except load.Raised:
            outcome = "raised"
        except tessel.InDoubt as doubt:
            outcome = "doubt"
            self.journal.note("doubt", call=id, id=doubt.id)
            if kind != "flood" and serial % 2:
                self.journal.note("resolved", call=id, applied=persist(t.resolve, doubt.id))
        except tessel.Error as error:
            outcome = type(error).__name__
            if not isinstance(error, tessel.Timeout):
                self.journal.note("error", call=id, text=str(error))
        self.journal.note("end", id=id, outcome=outcome)

    def perform(self, kind, t, work, timeout=None, raises=False):
        seed = random.random()
        with self.call(kind, t) as (slot, attempt):

            def body(tx):
                with attempt(tx) as seen:
                    work(tx, self.world, seen, random.Random(seed), slot)
                    if raises:
                        raise load.Raised

            t.atomically(body, timeout=timeout)

    def transact(self, work, t=None):
        timeout = random.choice([0.001, 0.004, 0.02, 0.3]) if random.random() < 0.15 else None
        self.perform(work.__name__, t or self.t, work, timeout, raises=random.random() < 0.03)
        sleep(random.random() / 100)

    def wake(self, t, other, idle=False):
        """Parks on a new variable. Another connection does what must not wake it, and then wakes
        it.

        An idle connection sends no probes, and a pause of its node does not excuse it.
        """
        world = self.world
        name = f"{world['prefix']}trigger/{self.number}-{next(self.serials)}"
        choices = persist(t.atomically, triggers, random.choice(world["hosts"]), name)
        kind, (wait, ring, noise) = random.choice(list(choices.items()))
        runs, parks, probes = [], [], []

        def park(tx):
            parks.append(monotonic())
            tx.retry()

        def waiting(tx):
            runs.append([monotonic(), tx.reason])
            tx.or_else(wait, park)

        def aborted(tx):
            ring(tx)
            raise load.Raised

        waiter = self.spawn(persist, t.atomically, waiting)
        sleep(random.random())
        persist(other.atomically, noise)
        try:
            persist(other.atomically, aborted)
        except load.Raised:
            sleep(random.random())
        via, rang = None if idle else t.address, monotonic()
        persist(other.atomically, ring)
        acked = monotonic()
        waiter.join(None if idle else 0.1)
        while waiter.is_alive():
            persist(t.atomically, lambda tx: tx.read_many(world["probes"]))
            probes.append(monotonic())
            waiter.join(0.05)
        facts = {"runs": runs, "parks": parks, "probes": probes, "rang": rang, "acked": acked}
        self.journal.note("wake", kind=kind, name=name, worker=self.number, via=via, **facts)

    def make_ring(self, fate):
        """A cycle across hosts, which only the handle that is returned keeps."""

        def body(tx):
            first, second = (tx.var(None, host=it) for it in random.sample(self.world["hosts"], 2))
            first.write(tx, second)
            second.write(tx, [first, first.id])
            return first

        ring = persist(self.t.atomically, body)
        self.journal.note("ring", id=ring.id, fate=fate)
        return ring

    def inspect(self, how, fetch):
        """Notes whether a ring is still whole."""

        def body(tx, ring):
            return ring.read(tx).read(tx) == [ring, ring.id]

        try:
            whole = persist(self.t.atomically, body, persist(fetch))
        except tessel.NotFound:
            whole = False
        self.journal.note("kept", how=how, whole=whole)

    def hand_over(self):
        """Passes a ring to any worker as mere text, and lets an export expire."""
        t, exports = self.t, self.world["exports"]
        text = persist(t.export, self.make_ring("exported"))
        persist(t.atomically, exports.put, text)
        brief = persist(t.export, self.make_ring("garbage"), 0.5)
        if self.stop.wait(3):
            return
        if persist(t.atomically, exports.len) > 20:
            text = persist(t.atomically, lambda tx: tx.or_else(exports.take, lambda tx: text))
            self.inspect("export", lambda: t.import_(text))
        try:
            persist(t.import_, brief)
        except tessel.NotFound:
            self.journal.note("expired", refused=True)
        else:
            self.journal.note("expired", refused=False)

    async def flood(self):
        async def one(t):
            with self.call("flood", t) as (slot, attempt):

                async def body(tx):
                    with attempt(tx) as seen:
                        load.sign(tx, self.world, seen, slot)

                await t.atomically(body, timeout=random.choice([None, None, 1.0]))

        async with await tessel.aio.connect(self.addresses) as t:
            await asyncio.gather(*(one(t) for _ in range(FLOOD)))

    def overload(self):
        if not self.stop.wait(5):
            try:
                asyncio.run(self.flood())
            except tessel.Unreachable:
                return
            for _ in range(3):
                self.transact(load.oversize)

    def spawn(self, action, *args):
        thread = threading.Thread(target=action, args=args, daemon=True)
        thread.start()
        return thread

    def repeat(self, action):
        def loop():
            while not self.stop.is_set():
                action()

        return self.spawn(loop)

    def run(self, role):
        if role == "serve":
            return sys.stdin.read()
        held, threads = self.make_ring("garbage"), []
        print(held.id, flush=True)
        if role == "flood":
            threads.append(self.repeat(self.overload))
        elif role == "elder":
            threads += [self.repeat(lambda: self.transact(load.elder)) for _ in range(2)]
        elif role == "scheduler":
            self.spawn(meter, self.journal, self.number, lambda: sleep(0.02))
            threads += map(self.repeat, jobs.scheduler(self))
        elif role == "work":
            self.spawn(meter, self.journal, self.number, lambda: sleep(0.02))
            other = connect_avoiding(self.addresses[::-1], self.t.address)
            for work in load.CONTENDED:
                threads.append(self.repeat(lambda work=work: self.transact(work)))
            threads += [self.repeat(lambda: self.wake(self.t, other)) for _ in range(6)]
            threads.append(self.repeat(self.hand_over))
        elif role in specialists.ROLES:
            self.spawn(meter, self.journal, self.number, lambda: sleep(0.02))
            threads += map(self.repeat, specialists.ROLES[role](self))
        sys.stdin.read()
        self.stop.set()
        self.journal.note("stopping", worker=self.number)
        for thread in threads:
            thread.join()
        self.inspect(f"a process ({role})", lambda: held)


def crash(failure):
    traceback.print_exception(failure.exc_value)
    os._exit(1)


if __name__ == "__main__":
    threading.excepthook = crash
    faulthandler.register(signal.SIGUSR1)
    Worker(**json.loads(sys.argv[2])).run(sys.argv[1])
