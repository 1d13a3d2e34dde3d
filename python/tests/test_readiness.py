"""What the commands say of stopping a node beside a bad disk, against really stopping it."""

import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from conftest import BUILD, eventually
from machines import Machines, Node, machines, needs_small_disks

import tessel


@contextmanager
def full_disk(node: Node) -> Iterator[None]:
    node.fill_disk()
    yield


def may_stop_a_node(cluster: Machines, seconds: int) -> bool:
    wait = ["upgrade", "wait", "--timeout", str(seconds), "--address", cluster.address]
    return subprocess.run([BUILD / "tessel", *wait]).returncode == 0


def commits_everywhere(cluster: Machines) -> bool:
    failures = (tessel.Unreachable, tessel.Timeout, tessel.InDoubt)
    with suppress(*failures), tessel.connect(cluster.addresses) as t:
        hosts = t.hosts()
        t.atomically(lambda tx: [tx.var(0, host=host) for host in hosts], timeout=2)
        return True
    return False


def vital_machines(status: dict) -> set[str]:
    return {machine for host in status["hosts"] for machine in host["stopped_by_loss_of"]}


def test_each_node_of_a_sound_cluster_can_be_stopped(tmp_path: Path) -> None:
    with machines(3, tmp_path) as cluster:
        for node in cluster.nodes:
            assert may_stop_a_node(cluster, 90)
            eventually(lambda: not vital_machines(cluster.ask("status")))
            node.stop(signal.SIGTERM)
            eventually(lambda: commits_everywhere(cluster))
            node.start()


@needs_small_disks
@pytest.mark.parametrize("fault", [full_disk, Node.hung_disk])
def test_only_the_node_with_the_bad_disk_is_said_to_be_dispensable(tmp_path: Path, fault) -> None:
    with machines(3, tmp_path, disks_mib={2: 400}) as cluster:
        status = {}

        def is_noticed() -> bool:
            status.update(cluster.ask("status"))
            copies = [it for host in status["hosts"] for it in host["copies"] if it["node"] == 3]
            return status["served"] and all(it["stalled"] for it in copies)

        with fault(cluster.nodes[2]):
            eventually(is_noticed)
            assert not status["healthy"]
            assert vital_machines(status) >= {"a", "b"}
            assert not may_stop_a_node(cluster, 1)
        cluster.nodes[2].stop()
        eventually(lambda: commits_everywhere(cluster))
