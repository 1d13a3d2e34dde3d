"""Faults that need only signals and folders, each in a fixed order that sets a trap.

The scenario `stops` is the default of `--contention`. Most of its faults last longer than a wakeup
may take, so that a fault's end cannot hide a late one.
"""

import shutil
import time

import faults
from contention.crew import freeze


def linger(f):
    f.wait(1.5, 3)


def first_copy(f, node):
    """The folder as it was when this was first asked for. The node is killed to make the copy."""
    copy = f.cluster.scratch / f"first-{node.name}"
    if not copy.exists():
        with f.killed([node]):
            shutil.copytree(node.folder, copy)
        f.await_health()
    return copy


def save_folders(f):
    for node in f.nodes:
        first_copy(f, node)


def seat(f):
    """The node that the specialists of `--contention` use."""
    return min(f.nodes, key=lambda node: node.address)


def kill_seat(f):
    with f.killed([seat(f)]):
        linger(f)


def pause_seat(f):
    f.say("freeze", [seat(f)])
    f.paused_nodes.append(seat(f))
    freeze(seat(f).process, f.rng)


def kill_two(f):
    f.severe = True
    with f.killed(f.nodes[:2]):
        linger(f)


def kill_all(f):
    f.severe = True
    with f.killed(f.nodes):
        linger(f)


def outage(f):
    """Long enough for calls to give up as `Unreachable`."""
    f.severe = True
    with f.killed(f.nodes[1:]):
        time.sleep(15)


def kill_node(f):
    with f.killed(f.nodes[:1]):
        linger(f)


def stop_node(f):
    f.terminate(f.nodes[0])
    linger(f)
    f.start(f.nodes[:1])


def pause_node(f):
    with f.paused(f.nodes[:1]):
        linger(f)


def pause_two(f):
    f.severe = True
    with f.paused(f.nodes[:2]):
        linger(f)


def empty_disk(f):
    with f.killed(f.nodes[:1]):
        f.swap_folder(f.nodes[0], None)
        linger(f)


def old_disk(f):
    old = first_copy(f, f.nodes[0])
    with f.killed(f.nodes[:1]):
        f.swap_folder(f.nodes[0], old)
        linger(f)


def move_and_back(f):
    """A node stops and starts at a new address. Then it is killed, and moves back."""
    node, home = f.nodes[0], f.nodes[0].port
    for stop, port in [(f.terminate, next(f.cluster.ports)), (lambda it: f.kill([it]), home)]:
        stop(node)
        node.port = port
        f.say("new address", [node])
        f.start([node])
        f.await_health()
        is_shown = f.comes_true(lambda: node.address in f.cluster.shown_addresses(), 120)
        f.run.expect("O6", is_shown, f"`tessel status` did not show {node.address}")
        linger(f)


def replicas(f):
    """The three nodes of some host, in any order."""
    status = f.await_health()
    by_address = {node.address: node for node in f.nodes}
    by_number = {node["node"]: by_address.get(node["address"]) for node in status["nodes"]}
    groups = [[by_number[copy["node"]] for copy in host["copies"]] for host in status["hosts"]]
    return f.rng.sample(f.rng.choice([it for it in groups if len(it) == 3 and all(it)]), 3)


def restart_beside_dead(f):
    """A node that stopped cleanly must come back by itself, although a third is dead."""
    f.severe, (dead, node, _) = True, replicas(f)
    with f.killed([dead]):
        linger(f)
        f.terminate(node)
        f.start([node])
        is_served = f.cluster.wait_until("served", 30).get("served")
        f.run.expect("O4", is_served, "a node did not come back beside a dead one")
        linger(f)


def bad_disk_beside_dead(f):
    """The same, but the third replica has lagged, and the node's folder is old or empty."""
    f.severe, (dead, node, slow) = True, replicas(f)
    old = first_copy(f, node)
    with f.paused([slow]):
        linger(f)
        f.kill([dead])
    f.terminate(node)
    f.swap_folder(node, f.rng.choice([old, None]))
    f.start([node])
    time.sleep(5)
    f.start([dead])


def earlier_stop_beside_dead(f):
    """A node gets back the folder of its last clean stop, and only a dead node has the rest."""
    f.severe, (dead, node, slow) = True, replicas(f)
    f.terminate(node)
    stopped = shutil.copytree(node.folder, f.cluster.scratch / "stopped")
    f.start([node])
    f.await_health()
    with f.paused([slow]):
        linger(f)
        f.kill([dead, node])
    f.swap_folder(node, stopped)
    f.start([node])
    shutil.rmtree(stopped)
    time.sleep(5)
    f.start([dead])


def lone_folder(f):
    """The founder comes back with the folder from when it was alone, and for a while is the only
    node running. Only its `--peers` can tell it that the folder is old.
    """
    f.severe, (founder, *others) = True, f.cluster.nodes
    with f.killed(others), faults.stopped(filter(None, [f.run.program])):
        with f.killed([founder]):
            f.swap_folder(founder, f.cluster.lone_copy)
        time.sleep(10)


def drain_and_undrain(f):
    for order in ("drain", "undrain"):
        f.order(order, f.nodes[0].number)
        is_settled = f.comes_true(f.cluster.is_settled, 120)
        f.run.expect("O5", is_settled, f"replicas had not settled 120 s after `tessel {order}`")
        linger(f)


SCENARIOS = {
    "stops": [
        kill_node,
        pause_node,
        stop_node,
        empty_disk,
        old_disk,
        kill_two,
        pause_two,
        kill_all,
        outage,
        kill_seat,
        pause_seat,
        move_and_back,
        restart_beside_dead,
        bad_disk_beside_dead,
        earlier_stop_beside_dead,
    ],
    "growth": [lone_folder, drain_and_undrain],
}
