"""Talks to the drivers, and carries out the steps of a case. README.md describes both."""

import itertools
import json
import os
import signal
import subprocess
import threading
import uuid
from concurrent.futures import Future
from contextlib import ExitStack
from pathlib import Path

from clusters import PATIENCE, eventually
from programs import command


class Driver:
    """A process that evaluates expressions in one language, any number at a time."""

    def __init__(self, language, **settings):
        pipe, environment = subprocess.PIPE, os.environ | settings
        self.process = subprocess.Popen(
            command(language, "driver"), stdin=pipe, stdout=pipe, env=environment, encoding="utf-8"
        )
        self._ids, self._replies, self._has_exited = itertools.count(), {}, False
        self._writing = threading.Lock()
        threading.Thread(target=self._listen, daemon=True).start()

    def start(self, expression):
        """Returns the command's id, and a future of its reply."""
        id = next(self._ids)
        reply = self._replies[id] = Future()
        assert not self._has_exited, "the driver has exited"
        with self._writing:
            print(json.dumps([id, expression]), file=self.process.stdin, flush=True)
        return id, reply

    def ask(self, *expression):
        reply = self.start(list(expression))[1].result(PATIENCE)
        assert "error" not in reply, reply
        return from_wire(reply["value"])

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()

    def _listen(self):
        for line in self.process.stdout:
            reply = json.loads(line)
            self._replies.pop(reply["id"]).set_result(reply)
        self._has_exited = True
        for reply in list(self._replies.values()):
            reply.set_exception(AssertionError(f"the driver exited with {self.process.wait()}"))


def from_wire(value):
    """A driver's value as Python's, with a handle as its id in a tuple."""
    match value:
        case ["list", *items]:
            return list(map(from_wire, items))
        case ["map", *parts]:
            parts = list(map(from_wire, parts))
            keys = (tuple(key) if isinstance(key, list) else key for key in parts[::2])
            return dict(zip(keys, parts[1::2], strict=True))
        case ["int", text]:
            return int(text)
        case ["bytes", text]:
            return bytes.fromhex(text)
        case ["handle", id]:
            return ("handle", id)
    return value


def exact(value):
    """A form in which 1, 1.0 and True differ, and the order of a map's entries does not matter."""
    if isinstance(value, dict):
        return "map", sorted(map(exact, value.items()), key=repr)
    return list(map(exact, value)) if isinstance(value, list | tuple) else repr(value)


def applies_nothing(failure):
    """Whether a step that fails in this way is promised to have changed nothing."""
    others = ("InDoubt", "Forgotten", "Undecodable", "Partly")
    return failure is not None and not failure.startswith(others)


def names_set_by(expression):
    if isinstance(expression, list):
        yield from expression[1:2] if expression[:1] == ["let"] else ()
        for part in expression:
            yield from names_set_by(part)


def ids_in(value):
    match value:
        case ["handle", id]:
            yield id
        case [*parts]:
            for part in parts:
                yield from ids_in(part)


class Run:
    """One case, as it is carried out. `drivers` has the first language, and perhaps a second."""

    def __init__(self, cluster, drivers):
        self.cluster, self.drivers = cluster, drivers
        self.prefix = f"{uuid.uuid4().hex}/"
        self.started, self.pauses = {}, ExitStack()
        #: Each name that a step has given to `let`, with its driver.
        self.names = set()
        #: Whether the cluster can be read.
        self.is_calm = True

    def carry_out(self, steps):
        with self.pauses:
            for number, step in enumerate(steps, 1):
                try:
                    self.take(dict(step))
                except AssertionError as error:
                    raise AssertionError(f"step {number}, {str(step)[:300]}: {error}") from None

    def take(self, step):
        self.driver = self.drivers[step.pop("by", "first") == "second"]
        action = next(iter(step))
        getattr(self, action)(step.pop(action), **step)

    def tx(self, body, timeout=None, **options):
        self.do(["atomically", body] + ([timeout] if timeout else []), **options)

    def do(self, expression, start=None, copies=1, **expectation):
        is_checked = start is None and applies_nothing(expectation.get("fails")) and self.is_calm
        ids = self.variables_in_use() if is_checked else []
        before = self.state_of(ids) if is_checked else None
        self.names.update((self.driver, name) for name in names_set_by(expression))
        commands = [self.driver.start(self.to_wire(expression)) for _ in range(copies)]
        self.started[start] = commands
        if start is None:
            self.finish(None, **expectation)
        if is_checked:
            after = self.state_of(ids)
            assert after == before, f"an error changed {before} into {after}"[:2000]

    def variables_in_use(self):
        """The ids of the handles that earlier steps have kept."""
        replies = [driver.start(["get", name])[1].result(PATIENCE) for driver, name in self.names]
        return sorted({id for reply in replies for id in ids_in(reply.get("value"))})

    def state_of(self, ids):
        """The case's names, and what the `tessel` command finds in each of these variables."""
        return [self.cluster.output("names", self.prefix), *map(self.cluster.shown, ids)]

    def finish(self, name, fails=None, **expectation):
        for _, future in self.started.pop(name):
            reply = future.result(PATIENCE)
            assert reply.get("error") == fails, str(reply)[:500]
            if fails == "InDoubt":
                self.driver.ask("let", "doubt", reply["message"])
            self.compare(from_wire(reply.get("value")), **expectation)

    def compare(self, value, gives=..., in_any_order=False, below=None):
        assert below is None or value < below, f"it gave {value}"
        found, expected = exact(value), exact(self.expected(gives))
        if in_any_order:
            found, expected = sorted(found, key=repr), sorted(expected, key=repr)
        assert gives is ... or found == expected, f"it gave {str(value)[:500]}"

    def until(self, expression, gives):
        wanted = exact(self.expected(gives))
        eventually(lambda: exact(self.driver.ask(*self.to_wire(expression))) == wanted)

    def waiting(self, name):
        assert not any(reply.done() for _, reply in self.started[name]), "it did not wait"

    def cancel(self, name):
        for id, _ in self.started[name]:
            self.driver.ask("cancel", id)

    def copy(self, name):
        """Passes a variable that holds text from the first language to the second."""
        self.drivers[1].ask("let", name, self.drivers[0].ask("get", name))

    def threads_below(self, limit):
        assert len(list(Path(f"/proc/{self.driver.process.pid}/task").iterdir())) < limit

    def nodes(self, order):
        self.is_calm = order != "pause"
        if order == "pause":
            self.pauses.enter_context(self.cluster.paused())
        elif order == "resume":
            self.pauses.close()
        elif order == "collect":
            self.cluster.outlast_garbage()
        else:
            assert order == "kill_first"
            os.kill(self.cluster.nodes[0]["pid"], signal.SIGKILL)

    def live_variables(self, count):
        """Waits until the cluster has `count` more live variables than it was founded with."""
        eventually(
            lambda: self.cluster.ask("status")["live_variables"] == self.cluster.empty + count
        )

    def to_wire(self, expression):
        match expression:
            case ["text", length]:
                return "x" * length
            case ["nested", depth]:
                return ["list", self.to_wire(["nested", depth - 1])] if depth else None
            case list():
                return list(map(self.to_wire, expression))
            case tuple():
                return ["list", *map(self.to_wire, expression)]
            case dict():
                return ["map", *(self.to_wire(it) for entry in expression.items() for it in entry)]
            case bytes():
                return ["bytes", expression.hex()]
            case int() if abs(expression) >= 2**53:
                return ["int", str(expression)]
            case str() if expression.startswith("$"):
                return ["get", expression[1:]]
        return self.expand(expression)

    def expected(self, value):
        match value:
            case ["text", length]:
                return "x" * length
            case list() | tuple():
                return type(value)(map(self.expected, value))
            case dict():
                return {self.expected(key): self.expected(item) for key, item in value.items()}
            case str() if value.startswith("$"):
                return self.driver.ask("get", value[1:])
        return self.expand(value)

    def expand(self, value):
        """Gives the names of this run a prefix of their own, and fills in the cluster's details."""
        if not isinstance(value, str):
            return value
        value = value.replace("~/", self.prefix).replace("<address>", self.cluster.address)
        return value.replace("<identity>", self.cluster.identity)
