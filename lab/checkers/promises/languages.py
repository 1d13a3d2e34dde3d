"""The load of `--languages`: calls through each language's client, on the variables of `load.py`.

The calls are made by the drivers of `clients/conformance`, whose README defines the expressions. A
driver cannot write to the journal, so each attempt leaves what it saw in one of the driver's
variables, and is recorded once its call has ended. These workers are therefore never killed.
"""

import itertools
import json
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import Future
from pathlib import Path

import load

import tessel

sys.path.append(str(Path(__file__).resolve().parents[3] / "clients/conformance"))
from programs import LANGUAGES, command  # noqa: E402, F401

BOXES = {
    "queue0": ("queue.push", "queue.pop"),
    "queue1": ("queue.push", "queue.pop"),
    "queue2": ("queue.push", "queue.pop"),
    "bag0": ("bag.put", "bag.take"),
    "bag1": ("bounded-bag.put", "bounded-bag.take"),
    "mvar": ("mvar.put", "mvar.take"),
}
# A driver cannot join texts, so each attempt picks its token from a list of this length.
TOKENS = 128
ELEMENTS = [f"element{n}" for n in range(12)]


def from_wire(value):
    match value:
        case ["list", *items]:
            return list(map(from_wire, items))
        case ["int", text]:
            return int(text)
    return value


class Client:
    """A driver, connected and with its own handles on the world's variables."""

    def __init__(self, language, addresses, t, world, loan):
        self.language, self.ids, self.replies = language, itertools.count(), {}
        self.driver = subprocess.Popen(
            command(language, "driver"), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.writing = threading.Lock()
        threading.Thread(target=self.listen, daemon=True).start()
        self.committed = []  # The token of each call that succeeded.
        lent = {
            name: cell
            for name, cell in world.cells.items()
            if name.startswith(("hot", "account", "copied", "setting")) or name in ELEMENTS
        }
        lent |= {name: it for name, it in world.counters.items() if not isinstance(it, load.Field)}
        lent |= {name: world.boxes[name] for name in BOXES}
        lent |= {f"receipts{n}": array for n, array in enumerate(world.receipts)}
        lent |= {"keyed": world.keyed, "bells": world.bells}
        lent |= {"tank": world.tank, "pours": world.pours}
        lent |= {"records": world.records} if world.is_extended else {}
        load.persist(t.atomically, lambda tx: tx.register(loan, tx.var(list(lent.values()))))
        self.insist("connect", *addresses)
        self.insist("let", "lent", ["atomically", ["var.read", ["name.unregister", loan]]])
        for index, name in enumerate(lent):
            self.insist("let", name, ["item", ["get", "lent"], index])

    def listen(self):
        for reply in map(json.loads, self.driver.stdout):
            self.replies.pop(reply["id"]).set_result(reply)
        raise tessel.Error(f"the driver in {self.language} exited, with {self.driver.wait()}")

    def start(self, *expression):
        id = next(self.ids)
        reply = self.replies[id] = Future()
        with self.writing:
            print(json.dumps([id, expression]), file=self.driver.stdin, flush=True)
        return reply

    def ask(self, *expression):
        return self.start(*expression).result()

    def insist(self, *expression):
        while (reply := self.ask(*expression)).get("error") in ("Unreachable", "Full"):
            if reply["error"] == "Full":
                load.note_if_full(tessel.Full(reply["message"]))
            time.sleep(0.1)
        if "error" in reply:
            raise tessel.Error(f"{self.language}: {expression[0]} gave {reply}")
        return from_wire(reply["value"])

    def complaint_about_actions(self):
        ran, owed = Counter(self.insist("notes")), Counter(self.committed)
        if ran != owed:
            return f"in {self.language}, actions ran for {ran - owed} and not for {owed - ran}"


class Body:
    """The steps of a transaction, each with how to turn its value into `load.py`'s operations.

    `token` is the expression that gives the token of the attempt.
    """

    def __init__(self, world, token, rng):
        self.world, self.token, self.rng = world, token, rng
        self.steps, self.noters, self.does_write = [], [], False
        # The driver's variables for the operations left to hosts, and what those gave if they ran.
        self.laters, self.results = [], None

    def step(self, expression, noter, writes=False):
        self.steps.append(expression)
        self.noters.append(noter)
        self.does_write |= writes

    def defer(self, expressions, noter):
        """`noter` is given the results, so an attempt that did not commit notes nothing."""
        self.laters = [f"{self.token[1]}.later{n}" for n in range(len(expressions))]
        lets = [["let", *pair] for pair in zip(self.laters, expressions, strict=True)]
        self.step(["do", *lets, None], lambda _: noter(*self.results) if self.results else [], True)

    def read(self, name):
        if name.startswith("key"):
            lookup = ["map.get", ["get", "keyed"], int(name[3:])]
            self.step(lookup, lambda found: [("read", name, found[0][0] if found else "0")])
        else:
            verb = "copied.read" if name == "copied" else "var.read"
            self.step([verb, ["get", name]], lambda value: [("read", name, value[0])])

    def writing(self, name, token):
        if name.startswith("key"):
            return ["map.insert", ["get", "keyed"], int(name[3:]), ["list", token, None]]
        return ["var.write", ["get", name], ["list", token, None]]

    def write(self, name):
        self.step(self.writing(name, self.token), lambda _: [("write", name)], writes=True)

    def some_cells(self, count):
        return self.rng.sample(ELEMENTS + [f"key{n}" for n in range(8)], count)

    def ops(self, values, token):
        ops = (op for note, value in zip(self.noters, values, strict=True) for op in note(value))
        return [[token if part is self.token else part for part in op] for op in ops]


def hot(b):
    for name in b.rng.choice([["hot0"], ["hot0", "hot1"], ["hot1", "hot0"]]):
        b.read(name)
        b.write(name)


def look(b):
    for name in b.rng.choice([b.some_cells(1), b.some_cells(3), ["hot1", "hot0"]]):
        b.read(name)


def mixed(b):
    """Reads a few cells, and writes some of them. A few of the writes are undone."""
    names = b.some_cells(b.rng.randint(1, 4))
    for name in names:
        b.read(name)
    for name in names:
        choice, undone = b.rng.random(), b.writing(name, "undone")
        if choice < 0.4:
            b.write(name)
        elif choice < 0.5:
            b.step(["or_else", ["do", undone, ["retry"]], None], lambda _: [])
        elif choice < 0.6:
            b.step(["catch", ["do", undone, ["fail"]], None], lambda _: [])


def transfer(b):
    """Moves an amount within the last bank, which has only counters."""
    last = range((load.BANKS - 1) * load.ACCOUNTS, load.BANKS * load.ACCOUNTS)
    (source, target), amount = (f"account{n}" for n in b.rng.sample(last, 2)), b.rng.randint(1, 40)
    take = [b.rng.choice(["counter.take", "counter.deduct"]), ["get", source], amount]
    b.step(
        ["or_else", ["do", ["counter.add", ["get", target], amount], take, True], False],
        lambda stood: [("add", target, amount), ("add", source, -amount)] * stood,
        writes=True,
    )


def audit(b):
    """Reads a bank's accounts, all at once where the language allows."""
    first = b.rng.randrange(load.BANKS) * load.ACCOUNTS
    names = [f"account{n}" for n in range(first, first + load.ACCOUNTS)]

    def note(values):
        found = dict(zip(names, values, strict=True))
        cells = {name: value for name, value in found.items() if name in b.world.cells}
        balances = [cells[name][1] if name in cells else found[name] for name in names]
        total, wanted = [sum(balances), min(balances) >= 0], [load.BALANCE * load.ACCOUNTS, True]
        reads = [("read", name, token) for name, (token, _) in cells.items()]
        return [*reads, ("same", "a bank's total, and whether none is negative", total, wanted)]

    verbs = ["var.read" if name in b.world.cells else "counter.get" for name in names]
    reads = [[verb, ["get", name]] for verb, name in zip(verbs, names, strict=True)]
    b.step(["together", *reads], note)


def produce(b):
    name, (put, _) = b.rng.choice(list(BOXES.items()))
    b.step(
        ["or_else", ["do", [put, ["get", name], b.token], True], False],
        lambda stood: [("put", name, b.token)] * stood,
        writes=True,
    )


def consume(b):
    name, (_, take) = b.rng.choice(list(BOXES.items()))
    b.step(
        ["or_else", [take, ["get", name]], None],
        lambda item: [("take", name, item) if item else ("empty", name)],
        writes=True,
    )


def consume_later(b):
    name = b.rng.choice([name for name in BOXES if name != "mvar"])
    b.read("copied")
    b.defer([["take_later", ["get", name]]], lambda item: [("take", name, item)])


def pour(b):
    amount = b.rng.choice([-3, -2, -1, 1, 2, 3])
    count = ["add_later", ["get", "pours"], 1, ["list"], None, None]
    fill = ["add_later", ["get", "tank"], amount, ["list", "units"], 0, load.BRIM]
    b.defer([count, fill], lambda nth, units: [("pour", amount, nth, units)])


def restock(b):
    """Moves an amount between the counter fields of two records."""
    keys, amount = b.rng.sample(range(load.ACCOUNTS), 2), b.rng.randint(1, 40)
    target, source = (f"account{load.BANKS * load.ACCOUNTS + key}" for key in keys)
    changes = [
        [f"record-map.{verb}", ["get", "records"], key, "balance", amount]
        for verb, key in zip(["add", b.rng.choice(["take", "deduct"])], keys, strict=True)
    ]
    b.read("copied")
    b.step(
        ["or_else", ["do", *changes, True], False],
        lambda stood: [("add", target, amount), ("add", source, -amount)] * stood,
        writes=True,
    )


class Task:
    """Makes one call at a time through a client. `native` is a task of `worker.py`, which lends it
    a receipt, and wakes its parked calls.
    """

    def __init__(self, client, native, record, new_call, stopping):
        self.client, self.native, self.rng, self.world = client, native, native.rng, native.world
        self.record, self.new_call, self.stopping = record, new_call, stopping
        self.log, self.token, self.kept = (f"{it}{native.slot}" for it in ("log", "token", "kept"))
        self.mark = None

    def begin(self, kind, timeout=None, **labels):
        call = self.new_call()
        self.record(
            "begin", call=call, kind=kind, timeout=timeout, node=self.client.language, **labels
        )
        return call

    def end(self, call, reply, token):
        """Returns how the call's doubt was resolved, if it had one."""
        if "error" not in reply:
            self.record("end", call=call, outcome="ok", token=token)
        elif reply["error"] == "InDoubt":
            self.record("end", call=call, outcome="InDoubt", doubt=reply["message"])
            try:
                answer = self.client.insist("resolve", reply["message"])
            except tessel.Error as error:
                answer = repr(error)
            self.record("resolved", call=call, answer=answer, by_owner=True)
            return answer
        else:
            self.record("end", call=call, outcome=reply["error"], message=reply["message"])

    def call(self, make):
        is_hurried = self.rng.random() < 0.15 or make in (consume_later, pour)  # Those may wait.
        timeout = 10 ** self.rng.uniform(-3.5, -0.3) if is_hurried else None
        began, call = time.monotonic(), self.begin(make.__name__, timeout)
        b = Body(self.world, ["get", self.token], self.rng)
        if self.rng.random() < 0.5:
            b.read("setting")  # It seldom changes, so a client comes to guess it.
        make(b)
        b.step(["after_commit", b.token], lambda _: [])
        if b.does_write:
            index, slot = self.rng.randrange(len(self.world.hosts)), self.native.slot
            receipt = ["counter.add", ["at", ["get", f"receipts{index}"], slot], 1]
            b.step(receipt, lambda _: [("receipt", f"{slot}@{index}")])
        entry = ["list", ["get", self.log], ["attempt"], ["list", *b.steps]]
        token = ["item", ["list", *(f"{call}/{n}" for n in range(TOKENS))], ["attempt"]]
        body = ["do", ["let", self.token, token], ["let", self.log, entry], b.token]
        atomically = ["atomically", body, *[timeout] * bool(timeout)]
        reply = self.client.ask("do", ["let", self.log, ["list"]], atomically)
        was_applied, results = self.end(call, reply, reply.get("value")) is True, None
        if b.laters and was_applied:
            results = self.client.insist("resolved", reply["message"])
        elif b.laters and "value" in reply:
            results = self.client.insist("list", *(["result", ["get", it]] for it in b.laters))

        log, seen = self.client.insist("get", self.log), {}
        while log:
            log, number, values = log
            seen[number] = values
        for number in range(1, max(seen, default=0) + 1):
            b.results = results if number == max(seen) else None
            self.record(
                "attempt",
                call=call,
                token=f"{call}/{number}",
                began=began,
                ended="returned" if number in seen else "unwound",
                ops=b.ops(seen[number], f"{call}/{number}") if number in seen else [],
            )
        self.client.committed += [reply["value"]] if "value" in reply else []

    def take_stock(self):
        """Reads a bank and a few cells in a snapshot."""
        began, call = time.monotonic(), self.begin("snapshot")
        audit(b := Body(self.world, ["get", self.token], self.rng))
        look(b)
        reply, token = self.client.ask("snapshot", ["list", *b.steps]), f"{call}/1"
        if "value" in reply:
            ops = b.ops(from_wire(reply["value"]), token)
            self.record("attempt", call=call, token=token, began=began, ended="returned", ops=ops)
        self.end(call, reply, token)

    def keep(self):
        """Reads the variable that only this task's handle keeps, and may then make another."""

        def walk(b):
            read = ["var.read", ["get", self.kept]]
            b.step(read, lambda found: [("same", "a link's mark", found, self.mark)])

        if self.mark:
            self.call(walk)
        if not self.mark or self.rng.random() < 0.1:
            self.mark = str(self.rng.random())
            make = ["on", self.rng.choice(self.world.hosts), ["new.var", self.mark]]
            self.client.insist("do", ["let", self.kept, ["atomically", make]], None)

    def work(self):
        bodies = {transfer: 4, audit: 1, hot: 2, mixed: 3, look: 3, produce: 2, consume: 2}
        bodies |= {consume_later: 2, pour: 1, restock: 2 * self.world.is_extended}
        others = {self.keep: 1, self.take_stock: 0.1 * self.world.is_extended}
        while not self.stopping.wait(self.rng.expovariate(1 / float(os.environ["THINK"]))):
            [body] = self.rng.choices([*bodies, *others], [*bodies.values(), *others.values()])
            self.call(body) if body in bodies else body()
        if self.mark:
            self.client.insist("forget", self.kept)

    def park(self):
        """Parks on one key of a map after another, and watches for each attempt to begin."""

        def ring_later(name):
            def ring(a):
                return [self.world.bells.insert(a.tx, name, 1)]

            self.stopping.wait(self.rng.uniform(0, 3))
            while not self.native.call(ring, hurried=0, bell=name):
                time.sleep(0.1)

        for serial in itertools.takewhile(lambda _: not self.stopping.is_set(), itertools.count()):
            name = f"bell.{self.client.language}.{self.native.slot}.{serial}"
            ringer = threading.Thread(target=ring_later, args=(name,))
            ringer.start()
            while not self.wait_for(name):
                time.sleep(0.1)
            ringer.join()

    def wait_for(self, name):
        call, starts = self.begin("park", bell=name), {}
        self.client.insist("let", self.log, ["list"])
        is_rung = ["equal", ["count", ["map.remove", ["get", "bells"], name]], 1]
        body = ["do", ["let", self.log, ["list", ["attempt"], ["reason"]]], ["check", is_rung]]
        reply, has_ended = self.client.start("atomically", body), False
        while not has_ended:
            time.sleep(0.02)
            has_ended = reply.done()
            if latest := self.client.insist("get", self.log):
                starts.setdefault(tuple(latest), time.monotonic())
        has_committed, token = "error" not in reply.result(), None
        for (number, reason), began in starts.items():
            token, is_last = f"{call}/{number}", number == max(starts)[0]
            ended = "returned" if is_last and has_committed else "unwound"
            fields = dict(token=token, began=began, at=began, reason=reason, ended=ended, ops=[])
            self.record("attempt", call=call, **fields)
        self.end(call, reply.result(), token)
        return has_committed
