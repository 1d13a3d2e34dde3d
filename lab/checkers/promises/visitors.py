"""Faults that programs meet or cause. Each starts some of `visitor.py` beside the usual load."""

import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from cluster import TESSEL
from faults import Trouble

import tessel

ANSWER_LIMIT, KILLED_WORKERS, WIDE_READERS, FLOODS = 10, 60, 3, 3
VISITOR = [sys.executable, str(Path(__file__).with_name("visitor.py"))]


class Visitor:
    """A program in namespaces of its own for mounts and the host's name. It goes step by step."""

    def __init__(self, f: Trouble, role: str, *words: object) -> None:
        self.f, self.role = f, role
        command = ["unshare", "--mount", "--uts", *VISITOR, role, *map(str, words)]
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(
            command, stdin=pipe, stdout=pipe, stderr=subprocess.STDOUT, text=True
        )

    def expect_step(self, promise: str) -> None:
        """Lets the program take its next step, which must succeed."""
        assert self.process.stdin and self.process.stdout
        if self.process.poll() is None:
            print(file=self.process.stdin, flush=True)
        if (said := self.process.stdout.readline()) != "done\n":
            said += self.process.stdout.read()
            self.process.wait()
        self.f.run.expect(promise, said == "done\n", f"`{self.role}` failed: {said[-600:]}")


@contextmanager
def visiting(f: Trouble, promise: str, role: str, *words: object) -> Iterator[Visitor]:
    """Has a program take its first step, and afterwards kills it."""
    visitor = Visitor(f, role, *words)
    try:
        visitor.expect_step(promise)
        yield visitor
    finally:
        visitor.process.kill()
        visitor.process.wait()


def dead_machine_behind_a_name(f: Trouble) -> None:
    nodes = [node for node in f.nodes if node.port == f.nodes[0].port]
    words = f.cluster.scratch, nodes[0].port, *(node.machine.ip for node in nodes)
    with (
        visiting(f, "O35", "by_name", *words) as visitor,
        f.killed(nodes[:1]),
        f.isolated(nodes[:1]),
    ):
        visitor.expect_step("O35")


def another_cluster_at_the_address(f: Trouble) -> None:
    """A worker's own cluster goes, and its address then leads to the one that is under load."""
    relic = f"127.0.0.1:{next(f.cluster.ports)}"
    command = [TESSEL, "up", "--json", "--nodes", "1", "--port", relic.split(":")[1]]
    command += ["--dir", str(f.cluster.scratch / relic)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as own:
        assert own.stdout
        own.stdout.readline()
        with visiting(f, "O37", "strayed", relic, f.nodes[0].address):
            own.terminate()


def failover_under_gevent(f: Trouble) -> None:
    with visiting(f, "O37", "green", f.nodes[0].address) as visitor, f.killed(f.nodes[:1]):
        visitor.expect_step("O37")


def workers_die_on_many_machines(f: Trouble) -> None:
    def silent() -> int:
        return json.dumps(f.cluster.wait_until("served", ANSWER_LIMIT)).count('"function-')

    for number in range(KILLED_WORKERS):
        with visiting(f, "O38", "function", f"function-{number}", *f.cluster.addresses()):
            pass
    f.run.expect(
        "O38", f.comes_true(lambda: silent() >= KILLED_WORKERS, 120), "some are not silent"
    )
    said = f.cluster.command("status").stdout
    is_brief = 0 < said.count("function-") < KILLED_WORKERS // 2
    f.run.expect("O38", is_brief, f"status did not sum up the dead workers: {said}")
    f.order("gone", "function-*", "--for-good")
    f.run.expect("O38", f.comes_true(lambda: not silent(), 60), "they outlasted `tessel gone`")


def wide_transactions(f: Trouble) -> None:
    """Nothing is excused, so the usual load's wakeups must stay in time."""
    with ExitStack() as stack:
        for _ in range(WIDE_READERS):
            stack.enter_context(visiting(f, "O39", "wide", *f.cluster.addresses()))
        f.wait(10, 15)


def backlog_after_an_outage(f: Trouble) -> None:
    f.severe = True
    shared = f.nodes[0].address
    with ExitStack() as stack, tessel.connect(shared) as light:
        count = light.counter()
        for _ in range(FLOODS):
            stack.enter_context(visiting(f, "O39", "flood", shared))
        with f.killed(f.nodes):
            f.wait(3, 5)
        f.await_health()
        light.atomically(count.get)
        waits = []
        for _ in range(30):
            began = time.monotonic()
            light.atomically(count.add, 1)
            waits.append(time.monotonic() - began)
            time.sleep(0.1)
    f.run.expect(
        "O39", max(waits) < 1, f"a light worker waited {max(waits):.1f} s behind a backlog"
    )


SCENARIOS = {
    "visitors": [
        dead_machine_behind_a_name,
        another_cluster_at_the_address,
        failover_under_gevent,
        workers_die_on_many_machines,
        wide_transactions,
        backlog_after_an_outage,
    ]
}
