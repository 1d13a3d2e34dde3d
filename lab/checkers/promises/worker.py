"""A worker process: `worker.py ROLE NUMBER SEED FOLDER ADDRESSES`. It journals each call before it
begins, and each attempt before it can commit, so the record survives its death. Times are the
machine's monotonic clock.

When the file `stop` appears it ends its calls, and keeps only some chains. When `exit` appears it
walks them and ends.
"""

import asyncio
import gc
import itertools
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import depot
import docks
import handles
import languages
import load
import lots
import shelves
from load import persist

import tessel
import tessel.aio

role, number, seed, folder, addresses = (
    sys.argv[1],
    int(sys.argv[2]),
    sys.argv[3],
    Path(sys.argv[4]),
    sys.argv[5].split(","),
)
journal = os.open(folder / f"worker{number}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
stopping, serials, TASKS_EACH = threading.Event(), itertools.count(), 40
CROWD, LASTING_KEYS = 12_000, 3000
is_timed = os.environ["TIMED"] == "1"


def record(event, **fields):
    line = json.dumps(dict(event=event, at=time.monotonic(), worker=number) | fields)
    os.write(journal, line.encode() + b"\n")


def reach(stage, **fields):
    """Records that this worker has reached a stage, and makes the file that `check.py` awaits."""
    record(stage, **fields)
    (folder / f"worker{number}.{stage}").touch()


class Task:
    """Makes one call at a time. A call that writes also raises the task's receipt, a counter on one
    of its hosts.
    """

    def __init__(self, t, world, index):
        self.t, self.world, self.slot, self.chains = t, world, number * TASKS_EACH + index, []
        self.rng = random.Random(f"{seed} {self.slot}")

    def call(self, body, *args, hurried=0.15, longest=-0.3, via=None, kind=None, **labels):
        """Returns what the body did if the call succeeded, and otherwise None. A call of the kind
        `snapshot` runs its body on one. A timeout is of up to 10 ** `longest` seconds. A body that
        leaves operations to a host gives their results.
        """
        t, call, call_seed, hooks = (
            via or self.t,
            f"{number}.{next(serials)}",
            self.rng.getrandbits(32),
            [],
        )
        timeout = 10 ** self.rng.uniform(-3.5, longest) if self.rng.random() < hurried else None
        laters = []

        def accept(results):
            values = [later.get() for later in results]
            record("results", call=call, got=list(map(depot.plain, values)), by_owner=True)
            return values

        def run(tx):
            a, began, ended = (
                load.Attempt(tx, self.world, f"{call}/{tx.attempt}", call_seed),
                time.monotonic(),
                "unwound",
            )
            try:
                value = body(a, *args)
                laters[:] = a.laters
                if a.written_hosts:
                    index = self.world.hosts.index(a.rng.choice(a.written_hosts))
                    self.world.receipts[index][self.slot].add(tx, 1)
                    a.note("receipt", f"{self.slot}@{index}")
                tx.after_commit(hooks.append, a.token)
                ended = "returned"
                return a.token, value
            finally:
                record(
                    "attempt",
                    call=call,
                    token=a.token,
                    began=began,
                    reason=tx.reason,
                    ended=ended,
                    ops=a.ops,
                )

        record(
            "begin",
            call=call,
            kind=kind or body.__name__,
            timeout=timeout,
            node=t.address,
            **labels,
        )
        try:
            if kind == "snapshot":
                with t.snapshot(timeout=timeout) as snapshot:
                    token, value = run(snapshot)
            else:
                token, value = t.atomically(run, timeout=timeout)
            record("end", call=call, outcome="ok", token=token, hooks=hooks)
            return accept(laters) if laters else value
        except tessel.InDoubt as doubt:
            record("end", call=call, outcome="InDoubt", doubt=doubt.id, hooks=hooks)
            try:
                record("resolved", call=call, answer=persist(t.resolve, doubt.id), by_owner=True)
                if laters and (results := persist(t.resolve_with_results, doubt.id)) is not None:
                    return accept(results)
            except Exception as error:
                record("resolved", call=call, answer=repr(error), by_owner=True)
        except Exception as error:
            record("end", call=call, outcome=type(error).__name__, message=str(error), hooks=hooks)

    def timers(self):
        if (armed := self.call(load.arm)) and self.rng.random() < 0.5:
            self.call(load.cancel, *armed)
        self.call(load.receive)

    def jobs(self):
        if self.rng.random() < 0.4:
            self.call(load.submit)
        if (got := self.call(load.claim)) and self.rng.random() < 0.7:
            self.call(load.finish, got)

    def references(self):
        chain = self.chains.pop(self.rng.randrange(4)) if len(self.chains) > 3 else None
        choice = self.rng.random()
        if chain:
            self.call(load.walk, chain)
            chain = (
                self.call(load.swap, chain)
                if choice < 0.6
                else self.call(load.behead, chain)
                if choice < 0.8
                else None
            )
        elif choice < 0.03 and is_timed:
            with persist(tessel.connect, (folder / "addresses").read_text().split(",")) as passing:
                chain = self.call(load.build, via=passing, hurried=0, closing=True)
        else:
            chain = self.call(load.build)
        self.chains += [chain] if chain else []

    def work(self):
        """A bit of everything."""

        def calls(body):
            return lambda: self.call(body)

        def some_task():
            return self.rng.randrange(8) * TASKS_EACH + self.rng.randrange(6)

        def look():
            return self.call(load.look, [some_task() for _ in range(self.rng.randrange(3))])

        def snapshot() -> None:
            self.call(load.take_stock, [some_task() for _ in range(4)], kind="snapshot")

        mix = {
            snapshot: 1 * self.world.is_extended,
            calls(load.ponder): 0.5,
            calls(load.transfer): 20,
            calls(load.audit): 4,
            calls(load.hot): 12,
            calls(load.mixed): 15,
            look: 15,
            calls(load.produce): 10,
            calls(load.consume): 12,
            calls(load.measure): 1,
            calls(lots.move): 3 * self.world.is_extended,
            calls(lots.list_all): 0.3 * self.world.is_extended,
            calls(load.long): 0.2,
            self.timers: 3 * is_timed,
            self.jobs: 4 * is_timed,
            self.references: 10,
        }
        while self.thinks():
            self.rng.choices(list(mix), list(mix.values()))[0]()

    def thinks(self) -> bool:
        """Pauses between two calls. Returns whether to go on."""
        return not stopping.wait(self.rng.expovariate(1 / float(os.environ["THINK"])))

    def ship(self) -> None:
        mix = {docks.ship: 80, docks.inspect: 12, docks.unload: 8, docks.retune: 0.3}
        while self.thinks():
            self.call(self.rng.choices(list(mix), list(mix.values()))[0])

    def pick(self) -> None:
        """Works at the depot. A call that waits has a timeout, which may end while it stands."""
        plain = {depot.send: 25, depot.fetch: 3, depot.restock: 8, depot.recopy: 0.3}
        plain[depot.restock] *= self.world.is_extended
        mix = plain | {depot.fetch_later: 45, depot.pour: 15, depot.claim_later: 3 * is_timed}
        while self.thinks():
            body, waits = (
                self.rng.choices(list(mix), list(mix.values()))[0],
                self.rng.random() < 0.6,
            )
            if body in plain:
                self.call(body)
                continue
            match self.call(body, self.slot, waits, hurried=waits or 0.15, longest=0.2):
                case [tessel.Claim() as claim]:
                    self.call(load.finish, claim)
                case [[_, _, chain]] if chain:
                    self.chains.append(chain)
            if len(self.chains) > 12:
                self.call(load.walk, self.chains.pop(0))

    def send_bulk(self):
        while not stopping.wait(self.rng.random()):
            self.call(load.oversized if self.rng.random() < 0.1 else load.blobs, hurried=0.1)

    def stand_by(self):
        while not stopping.wait(0.2):
            self.call(load.join_crowd, hurried=0)

    def hoard(self):
        """Holds chains for the whole run, one of them only by an export. This worker is paused
        meanwhile.
        """
        self.chains = [self.call(load.build, hurried=0) for _ in range(12)]
        text, rest = self.t.export(self.chains[-1][0], 3600), self.chains.pop()[1:]
        time.sleep(11)  # A worker reports the handles that it has dropped every 10 s.
        reach("hoarded", link=self.chains[0][0].id)
        stopping.wait()
        self.chains.append([persist(self.t.import_, text), *rest])
        record("exported", links=rest[1])

    def bell(self, kind, name):
        """Returns how to wait for a new variable of `kind`, how to wake that waiter, and a write
        that must not.
        """
        t, table, on = self.t, self.world.bells, dict(host=self.rng.choice(self.world.hosts))

        def nothing(tx):
            return None

        if kind in ("var", "element", "either"):
            cell, other = (
                t.array(2, 0, **on)[1] if kind == "element" else t.var(0, **on),
                t.bag(host=self.rng.choice(self.world.hosts)),
            )

            def wait(tx):
                return tx.check(cell.read(tx))

            return (
                (lambda tx: tx.or_else(other.take, wait)) if kind == "either" else wait,
                lambda tx: cell.write(tx, 1),
                lambda tx: cell.write(tx, 0),
            )
        if kind == "key":
            return (
                lambda tx: [table.wait_for(tx, name), table.remove(tx, name)],
                lambda tx: table.insert(tx, name, 1),
                lambda tx: table.remove(tx, self.slot) or table.insert(tx, self.slot, 1),
            )
        if kind == "name":

            def wait(tx):
                return tx.catch(
                    lambda tx: tx.unregister(name), lambda tx, _: tx.retry(), tessel.NotFound
                )

            return (
                wait,
                lambda tx: tx.register(name, table),
                lambda tx: tx.replace(f"bell{self.slot}", table),
            )
        if kind == "later":
            rush, routine = t.queue(**on), t.queue(host=self.rng.choice(self.world.hosts))
            rung = self.rng.choice([rush, routine])
            return lambda tx: tx.take_later(rush, routine), lambda tx: rung.push(tx, 1), nothing
        if kind in ("sum", "copied"):
            cell = t.var(0, **on) if kind == "sum" else t.copied(self.world.hosts, 0)
            return (
                lambda tx: (
                    cell.add_later(tx, -1, min=0) if kind == "sum" else tx.check(cell.read(tx))
                ),
                lambda tx: cell.write(tx, 1),
                lambda tx: cell.write(tx, 0),
            )
        if kind == "field":
            bins = t.record_map(["count", "other"], **on)
            t.atomically(bins.insert, 0, {"count": 0, "other": 0})
            return (
                lambda tx: bins.take(tx, 0, "count"),
                lambda tx: bins.add(tx, 0, "count"),
                lambda tx: bins.add(tx, 0, "other"),
            )
        if kind == "range":
            shelf = t.spread_ordered_map(self.world.hosts[:3])
            return (
                lambda tx: tx.check(shelf.first(tx, start=100, before=110)),
                lambda tx: shelf.insert(tx, 105, 1),
                lambda tx: [shelf.insert(tx, key, 1) for key in [*range(100), *range(110, 200)]],
            )
        if kind == "room":
            full = t.queue(1, **on)
            t.atomically(full.push, 0)
            return lambda tx: full.push(tx, 1), full.pop, nothing
        make, wait, ring = {
            "counter": (t.counter, "take", "add"),
            "sem": (lambda **on: t.sem(0, **on), "wait", "signal"),
            "bag": (t.bag, "take", "put"),
            "queue": (t.queue, "pop", "push"),
            "mvar": (t.mvar, "take", "put"),
            "chan": (t.chan, "read", "write"),
        }[kind]
        handle = make(**on)
        return getattr(handle, wait), lambda tx: getattr(handle, ring)(tx, 1), nothing

    def park_on(self, kind, ringer):
        """Parks on one variable after another. `ringer` has its own connection, to another node."""

        def run(task, kind, action, **labels):
            return task.call(lambda a: [action(a.tx)] and True, hurried=0, kind=kind, **labels)

        def ring_later(name, ring, harmless):
            def refused(tx):
                return tx.or_else(
                    lambda tx: [ring(tx), self.world.never.deduct(tx)], lambda _: None
                )

            stopping.wait(ringer.rng.uniform(0, 2))
            run(ringer, "noise", ringer.rng.choice([harmless, refused]))
            stopping.wait(
                ringer.rng.choice([0.02, 1, 1, 4, 40 if ringer.rng.random() < 0.1 else 0])
                * ringer.rng.random()
            )
            while not run(ringer, "ring", ring, bell=name):
                time.sleep(0.1)

        while not stopping.is_set():
            name = f"bell{kind}.{number}.{next(serials)}"
            wait, ring, harmless = persist(self.bell, kind, name)
            thread = threading.Thread(target=ring_later, args=(name, ring, harmless))
            thread.start()
            while not run(self, "park", wait, bell=name):
                time.sleep(0.1)
            thread.join()


async def flood(world):
    """Keeps 4,000 wide calls open, far more than the cluster can take at once, and records only
    their count.
    """
    t, rng, commits = await tessel.aio.connect(addresses), random.Random(f"{seed} {number}"), 0

    async def raise_many(tx, arrays, first):
        for array in arrays:
            for n in range(first, first + 10):
                array[n].add(tx, 1)

    async def keep_calling():
        nonlocal commits
        while not stopping.is_set():
            try:
                await t.atomically(raise_many, rng.sample(world.flood, 3), rng.randrange(1990))
                commits += 1
            except (tessel.Unreachable, tessel.Full) as error:
                load.note_if_full(error)
                await asyncio.sleep(0.1)

    callers = asyncio.gather(*(keep_calling() for _ in range(4000)))
    while not callers.done():
        await asyncio.wait([callers], timeout=0.25)
        record("flood", commits=commits, added=30 * commits)
    await callers


async def crowd(world):
    """In each wave, one write wakes 12,000 calls of one connection. All then raise one variable."""
    t, commits = await tessel.aio.connect(addresses), 0

    async def insist(body, *args):
        while True:
            try:
                return await t.atomically(body, *args)
            except (tessel.Unreachable, tessel.Full) as error:
                load.note_if_full(error)
                await asyncio.sleep(0.1)

    async def raise_count(tx, gate, parked, caller):
        is_open = await tx.read(gate)
        parked.add(caller)
        tx.check(is_open)
        by_crowd, by_bystander = await tx.read(world.crowded)
        tx.write(world.crowded, [by_crowd + 1, by_bystander])

    while not stopping.is_set():
        gate, parked = await insist(lambda tx: tx.var(False, host=world.crowded.host)), set()
        calls = [asyncio.create_task(insist(raise_count, gate, parked, n)) for n in range(CROWD)]
        while len(parked) < CROWD:
            await asyncio.sleep(0.1)
        await insist(gate.write, True)
        began, pending = time.monotonic(), calls
        while pending:
            _, pending = await asyncio.wait(pending, timeout=1)
            record("crowd", began=began, pending=len(pending))
        await asyncio.gather(*calls)
        commits += CROWD
        found, _ = await insist(world.crowded.read)
        complaint = f"{commits} calls each added one to a variable, which has {found}"
        record("expected", promise="D2", complaint=None if found == commits else complaint)
        await asyncio.to_thread(stopping.wait, 5)


def start_other_cluster():
    """Starts a cluster of one, which prints its address and lasts as long as this worker.

    It is a process of its own because, with TLS, a worker's certificate cannot open a node.
    """
    program = (
        "import sys, tessel; t = tessel.open(sys.argv[1], listen='127.0.0.1:0');"
        "print(t.address, flush=True); sys.stdin.read()"
    )
    identity = {"TESSEL_TLS": str(folder / "certs" / "node")} if "TESSEL_TLS" in os.environ else {}
    return subprocess.Popen(
        [sys.executable, "-c", program, folder / "scratch" / f"other{number}"],
        env=os.environ | identity,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )


def run_programs(name, other_cluster):
    """Runs one of the programs of `handles.py` again and again. Its children share its output."""
    while not stopping.is_set():
        known = (folder / "addresses").read_text()
        command = [sys.executable, handles.__file__, name, known, other_cluster]
        said = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.strip()
        complaint = None if said == "kept" else f"the program {name} read {said or 'nothing'}"
        record("expected", promise=handles.PROGRAMS[name], complaint=complaint)


def go_through_pages(t, world):
    """Goes through a map by pages, each in its own call, while its other keys come and go."""
    rng = random.Random(f"{seed} {number}")
    table = persist(t.atomically, lambda tx: tx.map(host=world.hosts[number % len(world.hosts)]))
    persist(t.atomically, lambda tx: [table.insert(tx, key, 1) for key in range(LASTING_KEYS)])

    def toggle(tx, keys):
        for key in keys:
            table.remove(tx, key) or table.insert(tx, key, 1)

    while not stopping.wait(0.2):
        seen, cursor = Counter(), None
        while True:
            page, cursor = persist(t.atomically, table.page, cursor)
            seen.update(key for key, _ in page)
            if cursor is None:
                break
            persist(t.atomically, toggle, rng.sample(range(-1000, 0), 50))
        wrong = {key: seen[key] for key in range(LASTING_KEYS) if seen[key] != 1}
        complaint = f"these keys were seen so many times: {wrong}" if wrong else None
        record("expected", promise="S12", complaint=complaint)


def browse(t: tessel.Tessel, world: load.World) -> None:
    """Takes chains from a snapshot that alone may have kept them, and walks them afterwards."""
    while not stopping.is_set():
        chains = []
        with suppress(tessel.Unreachable, tessel.SnapshotLost), t.snapshot() as snapshot:
            stopping.wait(random.uniform(0, 10))
            chains = [chain for chain in snapshot.read_many(world.shelves) if chain]
        stopping.wait(random.uniform(1, 10))
        for chain in chains:
            try:
                complaint = None if persist(t.atomically, load.is_whole, chain) else "it is broken"
            except tessel.NotFound as error:
                complaint = f"a chain from a snapshot was reclaimed: {error}"
            record("expected", promise="R10", complaint=complaint)


def stock_shelves(t, world):
    rng = random.Random(f"{seed} {number}")
    for promise, complaint in shelves.stock(t, world.hosts, rng, stopping):
        record("expected", promise=promise, complaint=complaint)


def use_language(t, world, natives):
    """Runs four tasks through one language's client. The untimed check has no parked calls."""
    client = languages.Client(role, addresses, t, world, f"loan{number}")
    tasks = [
        languages.Task(client, native, record, lambda: f"{number}.{next(serials)}", stopping)
        for native in itertools.islice(natives, 4)
    ]
    jobs = [task.work for task in tasks[1:]] + [tasks[0].park] * is_timed
    threads = [threading.Thread(target=job) for job in jobs]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    record("expected", promise="S11", complaint=client.complaint_about_actions())
    client.insist("forget", "lent")


def main():
    threading.excepthook = lambda failure: (threading.__excepthook__(failure), os._exit(1))
    load.full_listeners.append(lambda message: record("full", message=message))
    t = persist(tessel.connect, addresses)
    world = persist(load.World, t)
    new = (Task(t, world, index) for index in range(TASKS_EACH))
    if role == "parker":
        other = load.connect_avoiding(addresses[::-1], t.address)
        kinds = "var element either key name room counter sem bag queue mvar chan".split()
        kinds += ["later", "sum", "copied"] + ["field", "range"] * world.is_extended
        jobs = [
            (task.park_on, kind, Task(other, world, len(kinds) + n))
            for n, (kind, task) in enumerate(zip(kinds, new, strict=False))
        ]
    elif role == "flood":
        jobs = [(lambda: asyncio.run(flood(world)),)]
    elif role == "crowd":
        jobs = [(lambda: asyncio.run(crowd(world)),)]
    elif role == "handles":
        other = start_other_cluster()
        address = other.stdout.readline().strip()
        assert address, "the other cluster did not start"
        jobs = [(run_programs, name, address) for name in handles.PROGRAMS]
        jobs += [(browse, t, world)] * 2 * world.is_extended
    elif role == "stocker":
        jobs = [(stock_shelves, t, world)]
    elif role == "pager":
        jobs = [(go_through_pages, t, world)]
    elif role in languages.LANGUAGES:
        jobs = [(use_language, t, world, new)]
    else:
        count, job = {
            "mixed": (6, "work"),
            "shipper": (8, "ship"),
            "picker": (6, "pick"),
            "bulk": (2, "send_bulk"),
            "hoarder": (1, "hoard"),
            "bystander": (1, "stand_by"),
        }[role]
        jobs = [(getattr(next(new), job),) for _ in range(count)]
    threads = [threading.Thread(target=job, args=args) for job, *args in jobs]
    reach("ready")
    for thread in threads:
        thread.start()
    keepers = [job.__self__ for job, *_ in jobs if hasattr(job, "__self__")]

    def at_signal(name):
        while not (folder / name).exists():
            time.sleep(0.1)
        stopping.set()
        for thread in threads:
            thread.join()
        for task in keepers:
            for chain in task.chains:
                task.call(load.walk, chain, hurried=0, held=True)
        gc.collect()
        reach(name)

    at_signal("stop")
    at_signal("exit")


main()
