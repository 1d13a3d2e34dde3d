"""Restarts in which nodes must pass on what their workers hold, or need an operator's help."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager


@contextmanager
def workers_paused(f):
    """Pauses about half of the workers that keep chains of variables."""
    keepers = [worker for worker in list(f.run.workers.values()) if worker.role == "mixed"]
    began, paused = time.monotonic(), f.rng.sample(keepers, len(keepers) // 2)
    for worker in paused:
        worker.process.send_signal(signal.SIGSTOP)
    yield
    for worker in paused:
        worker.process.send_signal(signal.SIGCONT)
        f.run.record("worker_paused", worker=worker.number, began=began)


def rolling_restart(f):
    """Each node in turn stops cleanly and comes back, while workers are paused."""
    with workers_paused(f):
        for node in f.nodes:
            f.terminate(node)
            f.wait(0, 1)
            f.start([node])
            time.sleep(0.5)
            status = f.cluster.wait_until("healthy", 60)
            complaint = f"a rolling restart left {status.get('problems')}"
            f.run.expect("O2", status.get("healthy"), complaint)
        f.wait(3, 5)


def stop_all(f):
    """All nodes stop cleanly at about the same time, while workers are paused."""
    f.severe = True
    with workers_paused(f):
        with ThreadPoolExecutor(len(f.nodes)) as pool:
            for node in f.nodes:
                pool.submit(f.terminate, node)
                f.wait(0, f.rng.choice([0, 0.3]))
        for node in f.rng.sample(f.nodes, len(f.nodes)):
            f.start([node])
            f.wait(0, 1)
        f.wait(4, 6)


def stop_twice_behind_a_cut(f):
    """A peer misses a node's second clean stop, and so knows only what it left at the first."""
    f.severe, (node, peer, *_) = True, f.nodes
    f.terminate(node)
    with f.isolated([peer]):
        f.start([node])
        f.wait(2, 4)
        with workers_paused(f):
            f.terminate(node)
    with workers_paused(f):
        f.start([node])
        f.wait(4, 6)


def empty_folder_with_join(f):
    """All nodes crash, and one that runs with `--join` loses its folder."""
    f.severe, f.nodes[0].has_joined = True, True
    with f.killed(f.nodes):
        f.swap_folder(f.nodes[0], None)


def override_beside_dead(f):
    """With one node dead, others crash and are told not to wait for it. Their disks are good, so
    nothing may be lost. The dead node then comes back.
    """
    dead, *others = f.nodes
    with f.killed([dead]):
        f.wait(1, 2)
        f.severe, fail = True, f.rng.choice([f.killed, f.unpowered])
        with fail(others[: f.rng.randint(1, len(others))]):
            f.wait(0, 1)
        f.wait(1, 2)
        f.order("override", "--gone", dead.number, "--accept-data-loss")
        status = f.cluster.wait_until("served", 30)
        f.run.expect("O10", status.get("served"), f"an override left {status.get('problems')}")
        f.wait(2, 4)


SCENARIOS = {
    "restarts": [
        rolling_restart,
        stop_all,
        stop_twice_behind_a_cut,
        empty_folder_with_join,
        override_beside_dead,
    ]
}
