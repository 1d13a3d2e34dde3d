"""Faults that strike while the cluster's map is changing. They need `strace`."""

import shutil
import subprocess
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from cluster import Node, SetupFailed

import tessel

JOIN_LIMIT = 60


def is_traced(node):
    return "TracerPid:\t0\n" not in Path(f"/proc/{node.process.pid}/status").read_text()


@contextmanager
def delayed(nodes, calls, seconds, file=None):
    """Holds up these system calls of each node: all of them, or those on one file in its folder."""
    tracers = [
        subprocess.Popen(
            ["strace", "-qq", "-f", "-o", "/dev/null", "-p", str(node.process.pid)]
            + (["-P", node.folder / file] if file else [])
            + ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter={seconds}s"],
            stderr=subprocess.DEVNULL,
        )
        for node in nodes
    ]
    deadline = time.monotonic() + 30
    while not all(map(is_traced, nodes)):
        if time.monotonic() > deadline:
            raise SetupFailed("strace did not attach")
        time.sleep(0.05)
    yield
    for tracer in tracers:
        tracer.kill()
        tracer.wait()


def slow_map_saves(f, nodes):
    seconds = f.rng.choice([2, 600, 600])
    f.say(f"delay by {seconds} s the map saves of", nodes)
    return delayed(nodes, "fsync,fdatasync", seconds, "store/map.new")


def doom(f, nodes):
    """Kills nodes without waiting, since a traced process ends only after its tracer."""
    f.say("kill", nodes)
    for node in nodes:
        f.run.notice_exit(node)
    for node in nodes:
        node.process.kill()


def revive(f, nodes):
    for node in nodes:
        node.process.wait()
    f.start(nodes)


def newcomer(f):
    node = Node(next(f.cluster.numbers), f.run.spare, f.nodes[0].disk, next(f.cluster.ports))
    node.has_joined = True
    return node


def pin_vacant_hosts(f):
    """Makes the next joiner found a new host, and not take over a departed node's."""
    for host in f.cluster.ask("status").get("hosts", []):
        if host["host"] and host["owner"] is None and not host["pinned"]:
            f.order("pin", host["host"])


def number_of(f, node, limit):
    """The number that the map gives to a node's address, or None if it has none within `limit`."""
    deadline = time.monotonic() + limit
    while True:
        for listed in f.cluster.ask("status").get("nodes", []):
            if listed["address"] == node.address:
                return listed["node"]
        if time.monotonic() > deadline:
            return None
        time.sleep(0.1)


def dismiss(f, node):
    """Removes a node that has joined, or that tried to, once the cluster can take the order."""
    is_gone = node.process.poll() is not None
    if not is_gone:
        f.cluster.wait_until("healthy", JOIN_LIMIT)
    if number := number_of(f, node, 3):
        f.say("remove" + " as gone" * is_gone, [node])
        f.order("remove", number, *["--gone"] * is_gone)
    node.process.kill()
    node.process.wait()
    shutil.rmtree(node.folder, ignore_errors=True)


def unsaved_join(f):
    """A new host takes writes before its followers have saved the map that names it. Then they
    crash, and its own node either has not flushed those writes or loses its folder.
    """
    f.severe, new, name = True, newcomer(f), f"probe{f.rng.getrandbits(32)}"
    loses_folder, confirmed, sent = f.rng.random() < 0.3, None, 0
    pin_vacant_hosts(f)
    with tessel.connect(f.cluster.addresses()) as t:
        last = max(t.hosts())
        with slow_map_saves(f, f.nodes):
            f.say("join", [new])
            f.cluster.start(new)
            number_of(f, new, 10)
            # A cluster is right to confirm nothing there until the maps have been saved.
            with suppress(tessel.Error, tessel.InDoubt):
                deadline = time.monotonic() + 5
                while (host := max(t.hosts())) == last and time.monotonic() < deadline:
                    time.sleep(0.1)
                if host > last:
                    t.atomically(lambda tx: tx.register(name, tx.var(0, host=host)), timeout=8)
                    confirmed = 0
            with delayed([] if loses_folder else [new], "pwrite64", 600):
                with suppress(tessel.Error, tessel.InDoubt):
                    while confirmed is not None and sent < 5:
                        sent += 1
                        t.atomically(lambda tx, n: tx.lookup(name).write(tx, n), sent, timeout=3)
                        confirmed = sent
                doom(f, [new, *f.nodes])
        new.process.wait()
        if loses_folder:
            f.swap_folder(new, None)
            new.has_joined = False
        revive(f, [*f.nodes, new])
        f.cluster.wait_until("healthy", JOIN_LIMIT)
        f.details.append(f"{confirmed} writes were confirmed")
        try:
            found = t.atomically(lambda tx: tx.unregister(name).read(tx), timeout=30)
        except (tessel.Error, tessel.InDoubt) as error:
            found = repr(error)
    if confirmed is not None:
        complaint = f"write {confirmed} to a new host was confirmed, and a read then gave {found}"
        f.run.expect("D1", found in (confirmed, sent), complaint)
    dismiss(f, new)


def unsaved_move(f):
    """Replicas move while some nodes cannot save the map. Then those nodes crash, or all do."""
    f.severe, drained = True, f.nodes[0]
    slow = f.rng.sample(f.nodes, f.rng.randint(1, len(f.nodes)))
    crashed = f.rng.choice([slow, f.nodes])
    with slow_map_saves(f, slow):
        f.say("drain", [drained])
        f.cluster.command("drain", drained.number, "--no-wait", limit=15)
        f.wait(0.5, 6)
        doom(f, crashed)
    revive(f, crashed)
    f.cluster.wait_until("served", 30)
    f.order("undrain", drained.number)


def interrupted_join(f, may_take_over=False):
    """A joining node is killed at one of its first writes. It keeps or loses its folder, and is
    started again or given up.
    """
    if not may_take_over:
        pin_vacant_hosts(f)
    f.severe, new = True, newcomer(f)
    calls = f.rng.choice(["mkdir,mkdirat", "rename,renameat,renameat2", "fsync", "fdatasync"])
    injection = f"inject={calls}:signal=KILL:when={f.rng.randint(1, 4)}"
    f.say(f"join, with {injection}", [new])
    f.cluster.start(new, under=["strace", "-D", "-qq", "-f", "-o", "/dev/null", "-e", injection])
    with suppress(subprocess.TimeoutExpired):
        new.process.wait(2)
    new.process.kill()
    new.process.wait()
    f.wait(0, 2)
    if f.rng.random() < 0.7:
        f.swap_folder(new, None)
    if f.rng.random() < 0.6:
        f.say("join again", [new])
        f.cluster.start(new)
        has_joined = number_of(f, new, JOIN_LIMIT) and not f.run.notice_exit(new)
        time.sleep(1)
        status = f.cluster.wait_until("healthy", JOIN_LIMIT)
        complaint = f"a second try to join left {status.get('problems')}: {f.details}"
        f.run.expect("O5", has_joined and status.get("healthy"), complaint)
    dismiss(f, new)


SCENARIOS = {"joins": [unsaved_join, unsaved_move, interrupted_join]}
