"""Clusters whose nodes count as separate machines, for tests that stop nodes and fill disks."""

import random
import signal
import subprocess
import time
from contextlib import contextmanager, suppress

import pytest
from conftest import BUILD, Cluster, eventually

PRIVATE_MOUNTS = ["unshare", "--map-root-user", "--mount"]

needs_small_disks = pytest.mark.skipif(
    subprocess.run([*PRIVATE_MOUNTS, "true"], capture_output=True).returncode != 0,
    reason="a small disk needs a mount namespace",
)


class Node:
    def __init__(self, folder, address, flags, disk_mib):
        self.folder = folder
        self.command = [BUILD / "tessel", "node", "--dir", folder / "data", "--listen", address]
        self.command += ["--machine", folder.name, *flags]
        if disk_mib:
            mount = f'mount -t tmpfs -o size={disk_mib}M tmpfs "$0" && exec "$@"'
            self.command[:0] = [*PRIVATE_MOUNTS, "sh", "-c", mount, folder]
        folder.mkdir()
        self.start()

    def start(self):
        self.process = subprocess.Popen(self.command)

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def fill_disk(self):
        """The node must have a small disk."""
        assert self.command[0] == "unshare"
        path = f"/proc/{self.process.pid}/root{self.folder}/ballast"
        with suppress(OSError), open(path, "wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(1 << 20))


class Machines(Cluster):
    def __init__(self, addresses):
        super().__init__([{"address": it} for it in addresses])
        self.nodes = []

    def says(self, word):
        """Whether `tessel status` answers, and says that the cluster is healthy or served."""
        with suppress(subprocess.CalledProcessError):
            return self.ask("status", "--timeout", "3")[word]


@contextmanager
def machines(count, folder, *flags, disks_mib=None):
    """`disks_mib` gives the size of each small disk, by its node's index."""
    host = "127." + ".".join(str(random.randint(2, 250)) for _ in range(3))
    cluster = Machines([f"{host}:{7400 + index}" for index in range(count)])
    try:
        for index, address in enumerate(cluster.addresses):
            peers = ["--peers", ",".join(it for it in cluster.addresses if it != address)]
            disk_mib = (disks_mib or {}).get(index)
            cluster.nodes.append(Node(folder / f"m{index}", address, [*peers, *flags], disk_mib))
        subprocess.check_call([BUILD / "tessel", "init", "--timeout", "60", *cluster.addresses])
        eventually(lambda: cluster.says("healthy"))
        yield cluster
    finally:
        for node in cluster.nodes:
            node.stop()


class StillBroken(Exception):
    """Only the check of an open bug raises this, so a set-up that fails is no expected failure."""


known_issue = pytest.mark.xfail(strict=True, raises=StillBroken)


def expect_within(seconds, claim, holds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise StillBroken(claim)
        time.sleep(0.2)
