"""The processes of a run, and the faults that are injected into them.

Faults stay within what the promises allow: one disk is bad at a time, and the cluster is healthy
again before the next fault. Each fault is recorded with the processes that it excuses from the time
limits.
"""

import json
import os
import random
import select
import shutil
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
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


def is_running(pid):
    with suppress(OSError):
        # A thread that has yet to die still holds the folder's lock.
        threads = list(Path(f"/proc/{pid}/task").iterdir())
        return len(threads) > 1 or ") Z " not in (threads[0] / "stat").read_text()
    return False


class Faults:
    """A shuffled list of faults, injected until time is up and each has occurred."""

    def __init__(self, journal, seed):
        self.journal, self.rng = journal, random.Random(seed)

    def deal(self, end, deck):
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

    def linger(self):
        """This is longer than a wakeup may take, so that the fault's end cannot hide a late one."""
        sleep(self.rng.uniform(1.5, 3))

    def freeze(self, pid):
        """Many brief pauses, to catch a message half written, and then a long one."""
        for seconds in [self.rng.random() / 50 for _ in range(20)] + [4]:
            sleep(self.rng.random() / 50)
            os.kill(pid, signal.SIGSTOP)
            sleep(seconds)
            os.kill(pid, signal.SIGCONT)


class Nodes(Faults):
    def __init__(self, journal, seed, binary, folder, count):
        super().__init__(journal, seed)
        self.binary, self.children = binary, []
        #: The worker that has joined as one more node.
        self.program = None
        command = [binary, "up", "--json", "--nodes", str(count), "--dir", folder / "cluster"]
        # Collections and snapshots are frequent, so that faults land in the middle of them.
        os.environ.update(TESSEL_RECLAIM_EVERY="2", TESSEL_LOG_LIMIT="16MiB")
        # The audit resolves every doubt, long after some of their workers were killed.
        os.environ.update(TESSEL_KEEP_OUTCOMES="1000000")
        with (folder / "up.log").open("w") as log:
            self.up = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self.nodes = json.loads(line_from(self.up))["nodes"]
        self.addresses = [node["address"] for node in self.nodes]
        self.deck = [self.kill_node, self.pause_node, self.stop_node, self.empty_disk]
        self.deck += [self.old_disk, self.kill_two, self.pause_two, self.kill_all, self.outage]
        self.deck += [self.kill_seat, self.pause_seat, self.move_node, self.restart_beside_dead]
        self.deck += [self.bad_disk_beside_dead, self.earlier_stop_beside_dead]
        self.seat = min(self.nodes, key=lambda node: node["address"])

    def status(self):
        return ask(self.binary, self.addresses, "status")

    def heal(self):
        def healthy():
            for node in self.nodes:
                if not is_running(node["pid"]):
                    raise Stuck(f"a node stopped by itself: see {node['log']}")
            return self.status().get("healthy")

        until(healthy, "becoming healthy")

    def save_folders(self):
        """Kills each node, one at a time, and copies its folder for later use as an old disk."""
        for node in self.nodes:
            with self.down([node], signal.SIGKILL):
                shutil.copytree(node["dir"], node["dir"] + ".old")
        return []

    def start(self, node):
        with open(node["log"], "a") as log:
            self.children.append(subprocess.Popen(node["command"], stdout=log, stderr=log))
        node["pid"] = self.children[-1].pid

    def stop(self, nodes, how):
        for node in nodes:
            os.kill(node["pid"], how)
        until(lambda: not any(is_running(node["pid"]) for node in nodes), "stopping a node")

    @contextmanager
    def down(self, nodes, how):
        self.stop(nodes, how)
        yield
        for node in nodes:
            self.start(node)
        self.heal()

    def restart(self, count, how=signal.SIGKILL):
        with self.down(self.rng.sample(self.nodes, count), how):
            self.linger()
        return ["all"] if count > 1 else []

    def pause(self, count):
        nodes = self.rng.sample(self.nodes, count)
        for node in nodes:
            os.kill(node["pid"], signal.SIGSTOP)
        self.linger()
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)
        self.heal()
        return ["all"] if count > 1 else [nodes[0]["address"]]

    def swap_disk(self, old):
        node = self.rng.choice(self.nodes)
        with self.down([node], signal.SIGKILL):
            shutil.rmtree(node["dir"])
            if old:
                shutil.copytree(node["dir"] + ".old", node["dir"])
            self.linger()
        return []

    def kill_node(self):
        return self.restart(1)

    def stop_node(self):
        return self.restart(1, signal.SIGTERM)

    def kill_two(self):
        return self.restart(2)

    def kill_all(self):
        return self.restart(len(self.nodes))

    def outage(self):
        """Long enough for calls to give up as `Unreachable`."""
        with self.down(self.rng.sample(self.nodes, len(self.nodes) - 1), signal.SIGKILL):
            sleep(15)
        return ["all"]

    def pause_node(self):
        return self.pause(1)

    def pause_two(self):
        return self.pause(2)

    def kill_seat(self):
        with self.down([self.seat], signal.SIGKILL):
            self.linger()
        return []

    def pause_seat(self):
        self.freeze(self.seat["pid"])
        self.heal()
        return [self.seat["address"]]

    def empty_disk(self):
        return self.swap_disk(old=False)

    def old_disk(self):
        return self.swap_disk(old=True)

    def replicas(self):
        """The three nodes of some host, in any order."""
        by_number = {node["node"]: node for node in self.nodes}
        groups = [[it["node"] for it in host["copies"]] for host in self.status()["hosts"]]
        group = self.rng.choice([it for it in groups if len(by_number.keys() & it) == 3])
        return [by_number[number] for number in self.rng.sample(group, 3)]

    @contextmanager
    def lagging(self, node):
        """The other two replicas commit alone for a while, and then the block runs."""
        os.kill(node["pid"], signal.SIGSTOP)
        self.linger()
        yield
        os.kill(node["pid"], signal.SIGCONT)

    def start_on(self, node, copy):
        """Starts a node on a copy of its folder, or else on an empty one."""
        shutil.rmtree(node["dir"])
        if copy:
            shutil.copytree(node["dir"] + copy, node["dir"])
        self.start(node)

    def restart_beside_dead(self):
        """A node that kept its disk must come back by an override, although a third is dead."""
        dead, node, _ = self.replicas()
        with self.down([dead], signal.SIGKILL):
            self.linger()
            self.stop([node], signal.SIGTERM)
            self.start(node)
            gone = ["override", "--gone", str(dead["node"]), "--accept-data-loss"]

            def is_served():
                command = [self.binary, *gone, "--address", ",".join(self.addresses)]
                subprocess.run(command, capture_output=True)
                return self.status().get("served")

            until(is_served, "serving again beside a dead node", 30)
            self.linger()
        return ["all"]

    def bad_disk_beside_dead(self):
        """The same, but the third replica has lagged, and the node's folder is old or empty."""
        dead, node, slow = self.replicas()
        with self.lagging(slow):
            self.stop([dead], signal.SIGKILL)
        self.stop([node], signal.SIGTERM)
        self.start_on(node, self.rng.choice([".old", None]))
        sleep(5)
        self.start(dead)
        self.heal()
        return ["all"]

    def earlier_stop_beside_dead(self):
        """A node gets back the folder of its last clean stop, and only a dead node has the rest."""
        dead, node, slow = self.replicas()
        with self.down([node], signal.SIGTERM):
            shutil.copytree(node["dir"], node["dir"] + ".stopped")
        with self.lagging(slow):
            self.stop([dead, node], signal.SIGKILL)
        self.start_on(node, ".stopped")
        shutil.rmtree(node["dir"] + ".stopped")
        sleep(5)
        self.start(dead)
        self.heal()
        return ["all"]

    def move_node(self):
        """A node stops and starts at a new address. Then it is killed, and moves back."""
        node = self.rng.choice(self.nodes)
        home, usual = node["address"], node["command"]
        away = home.replace("127.0.0.", "127.0.1.")
        for address, how in [(away, signal.SIGTERM), (home, signal.SIGKILL)]:
            with self.down([node], how):
                node["command"] = list(usual)
                node["command"][usual.index("--listen") + 1] = address
            until(
                lambda it=address: it in [at["address"] for at in self.status().get("nodes", [])],
                "showing a new address",
            )
            self.linger()
        return []

    def close(self):
        for node in self.nodes:
            if is_running(node["pid"]):
                os.kill(node["pid"], signal.SIGKILL)
        for process in [self.up, *self.children]:
            process.kill()
            process.wait()


class Workers(Faults):
    def __init__(self, journal, seed, folder, addresses, name):
        super().__init__(journal, seed)
        self.folder, self.addresses, self.name = folder, addresses, name
        self.started, self.live = 0, []
        self.deck = [
            self.kill_worker,
            self.pause_worker,
            self.kill_specialist,
            self.pause_specialist,
            self.kill_scheduler,
        ]

    def start(self, role, node=None):
        """Half of the ordinary workers stay on TCP. With `node`, the worker embeds a node."""
        number, self.started = self.started, self.started + 1
        addresses = self.rng.sample(self.addresses, len(self.addresses))
        settings = {"folder": str(self.folder), "number": number, "addresses": addresses}
        settings |= {"name": self.name, "node": node}
        command = [sys.executable, "-m", "outside.worker", role, json.dumps(settings)]
        env = os.environ | ({"TESSEL_TCP": "1"} if number % 2 and role not in ROLES else {})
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
        self.freeze((worker := self.specialist()).pid)
        return [worker.number]

    def kill_scheduler(self):
        self.kill(self.rng.choice([it for it in self.live if it.role == "scheduler"]))
        self.start("scheduler")
        return []

    def kill_program_node(self):
        """Its host may have no other replica, so every call that needs that host waits for it."""
        (program,) = (it for it in self.live if it.node)
        self.kill(program)
        self.linger()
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
