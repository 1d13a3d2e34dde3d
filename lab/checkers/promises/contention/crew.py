"""The workers' processes, and the faults that are injected into them.

Each fault is recorded with the workers that it excuses from the time limits.
"""

import json
import os
import random
import select
import signal
import subprocess
import sys
from pathlib import Path
from time import monotonic, sleep

from .specialists import ROLES

#: Only what is stuck takes this long.
TIMEOUT = 120


class Stuck(Exception):
    """The run cannot go on."""


def until(holds, what, patience=TIMEOUT):
    deadline = monotonic() + patience
    while not holds():
        if monotonic() > deadline:
            raise Stuck(f"{what} took over {patience} s")
        sleep(0.1)


def line_from(process):
    ready = select.select([process.stdout], [], [], TIMEOUT)[0]
    if line := ready and process.stdout.readline():
        return line
    raise Stuck(f"{process.args} did not start")


def holding(worker):
    """The id of the cycle that a worker holds, once it does."""
    line_from(worker)
    return line_from(worker).decode().strip()


def ask(binary, addresses, *words):
    """The output of the `tessel` command, or None if no node answers."""
    command = [binary, *words, "--json", "--address", ",".join(addresses)]
    return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")


def freeze(process, rng):
    """Many brief pauses, to catch a message half written, and then a long one."""
    for seconds in [rng.random() / 50 for _ in range(20)] + [4]:
        sleep(rng.random() / 50)
        process.send_signal(signal.SIGSTOP)
        sleep(seconds)
        process.send_signal(signal.SIGCONT)


class Workers:
    """`addresses` returns the nodes' addresses. With no `machines`, workers run on this one."""

    def __init__(self, journal, seed, folder, addresses, name, machines):
        self.journal, self.rng = journal, random.Random(seed)
        self.folder, self.addresses, self.name, self.machines = folder, addresses, name, machines
        self.started, self.live = 0, []
        self.deck = [
            self.kill_worker,
            self.pause_worker,
            self.kill_specialist,
            self.pause_specialist,
            self.kill_scheduler,
        ]

    def deal(self, end, deck):
        """Injects these faults, shuffled, until time is up and each has occurred."""
        owed = len(deck)
        while True:
            for fault in self.rng.sample(deck, len(deck)):
                sleep(self.rng.uniform(1, 2))
                if monotonic() > end and owed <= 0:
                    return
                began = monotonic()
                excuses = fault()
                self.journal.note("fault", kind=fault.__name__, began=began, excuses=excuses)
                owed -= 1

    def start(self, role, node=None):
        """Half of the ordinary workers stay on TCP. With `node`, the worker embeds a node."""
        number, self.started = self.started, self.started + 1
        addresses = self.addresses()
        addresses = self.rng.sample(addresses, len(addresses))
        settings = {"folder": str(self.folder), "number": number, "addresses": addresses}
        settings |= {"name": self.name, "node": node}
        command = [sys.executable, "-m", "contention.worker", role, json.dumps(settings)]
        env = os.environ | ({"TESSEL_TCP": "1"} if number % 2 and role not in ROLES else {})
        env["PYTHONPATH"] = str(Path(__file__).parents[1])
        if self.machines:
            # A worker on the machine of its first node reaches that through shared memory.
            first = min(addresses) if role in ROLES else addresses[0]
            ip = (node["listen"] if node else first).split(":")[0]
            (machine,) = (it for it in self.machines if it.ip == ip)
            command, env["TESSEL_MACHINE_ID"] = machine.enter + command, machine.identity
            self.journal.note("machine", worker=number, ip=ip)
        with (self.folder / f"worker-{number}.log").open("w") as log:
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": log}
            worker = subprocess.Popen(command, bufsize=0, env=env, **pipes)
        worker.number, worker.role, worker.node = number, role, node
        self.live.append(worker)
        return worker

    def victim(self):
        return self.rng.choice([it for it in self.live if it.role == "work" and not it.node])

    def kill(self, worker):
        if worker.poll() is not None:
            raise Stuck(f"worker {worker.number} stopped by itself ({worker.poll()}): see its log")
        worker.kill()
        worker.wait()
        self.live.remove(worker)
        self.journal.note("killed", worker=worker.number)

    def kill_worker(self):
        self.kill(self.victim())
        self.start("work")
        return []

    def pause_worker(self):
        worker = self.victim()
        worker.send_signal(signal.SIGSTOP)
        sleep(self.rng.uniform(1, 7))
        worker.send_signal(signal.SIGCONT)
        return [worker.number]

    def specialist(self):
        """One of the workers that are most often in the middle of a message or of a batch."""
        return self.rng.choice(
            [it for it in self.live if it.role in ("crowd", "bulk_sender", "rereader")]
        )

    def kill_specialist(self):
        self.kill(worker := self.specialist())
        self.start(worker.role)
        return []

    def pause_specialist(self):
        freeze(worker := self.specialist(), self.rng)
        return [worker.number]

    def kill_scheduler(self):
        self.kill(self.rng.choice([it for it in self.live if it.role == "scheduler"]))
        self.start("scheduler")
        return []

    def kill_program_node(self):
        """Its host may have no other replica, so every call that needs that host waits for it."""
        (program,) = (it for it in self.live if it.node)
        self.kill(program)
        sleep(self.rng.uniform(1.5, 3))
        line_from(self.start("work", program.node))
        return ["all"]

    def finish(self, workers, patience):
        for worker in workers:
            worker.stdin.close()
        for worker in workers:
            what = f"ending the calls of worker {worker.number}"
            until(lambda it=worker: it.poll() is not None, what, patience)
            if worker.returncode:
                raise Stuck(f"worker {worker.number} failed ({worker.returncode}): see its log")

    def close(self):
        for worker in self.live:
            worker.send_signal(signal.SIGUSR1)  # One that is stuck says where, in its log.
        sleep(0.2)
        for worker in self.live:
            worker.kill()
            worker.wait()
