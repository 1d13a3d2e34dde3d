"""Clusters whose nodes count as separate machines, for tests that stop nodes and fill disks."""

import ctypes
import os
import random
import shutil
import signal
import subprocess
import time
import uuid
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from conftest import BUILD, Cluster, eventually

PRIVATE_MOUNTS = ["unshare", "--map-root-user", "--mount"]

needs_small_disks = pytest.mark.skipif(
    subprocess.run([*PRIVATE_MOUNTS, "true"], capture_output=True).returncode != 0,
    reason="a small disk needs a mount namespace",
)


PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
WAIT_FOR_THREADS_TOO = 0x40000000


def ptrace(request, thread):
    if ctypes.CDLL(None, use_errno=True).ptrace(request, thread, None, None):
        raise OSError(ctypes.get_errno(), "ptrace failed")


class Node:
    def __init__(self, folder, address, flags, disk_mib):
        self.folder = folder
        self.command = [BUILD / "tessel", "node", "--dir", folder / "data", "--listen", address]
        self.command += flags
        self.disk = None
        folder.mkdir()
        if disk_mib:
            self._mount(disk_mib)
        self.start()

    def _mount(self, disk_mib):
        """A process of its own keeps the small disk mounted, so that it outlasts the node."""
        mount = f'mount -t tmpfs -o size={disk_mib}M tmpfs "$0" && echo && exec cat'
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.disk = subprocess.Popen([*PRIVATE_MOUNTS, "sh", "-c", mount, self.folder], **pipes)
        assert self.disk.stdout.readline()
        enter = ["nsenter", f"--target={self.disk.pid}", "--user", "--mount"]
        self.command[:0] = [*enter, "--preserve-credentials"]
        self.folder = Path(f"/proc/{self.disk.pid}/root{self.folder}")

    def start(self):
        self.process = subprocess.Popen(self.command)

    def boot(self, firmware_id: str) -> None:
        """Starts the node under a new boot, of a machine that has this firmware id or none."""
        ids = self.folder / "ids"
        ids.mkdir(exist_ok=True)
        (ids / "boot").write_text(f"{uuid.uuid4()}\n")
        (ids / "tessel-firmware-id").write_text(firmware_id)
        script = """mount --bind "$0/boot" /proc/sys/kernel/random/boot_id; mount --bind "$0" /run
            mount -t tmpfs tmpfs /sys/class; exec "$@" """
        self.process = subprocess.Popen([*PRIVATE_MOUNTS, "sh", "-ec", script, ids, *self.command])

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()

    def close(self):
        self.stop()
        if self.disk:
            self.disk.kill()
            self.disk.communicate()

    def wipe(self):
        shutil.rmtree(self.folder / "data")

    def fill_disk(self, but_mib=0):
        """The node must have a small disk."""
        assert self.disk
        with open(self.folder / "ballast", "wb", buffering=0) as ballast, suppress(OSError):
            while not but_mib or shutil.disk_usage(self.folder).free > but_mib << 20:
                ballast.write(bytes(1 << 20))

    def free_disk(self):
        (self.folder / "ballast").unlink()

    @contextmanager
    def hung_disk(self):
        """Stops only the thread that writes the log, as a flush that never returns does."""
        threads = Path(f"/proc/{self.process.pid}/task").iterdir()
        log = int(next(it for it in threads if name_of(it) == "tessel-log").name)
        ptrace(PTRACE_SEIZE, log)
        ptrace(PTRACE_INTERRUPT, log)
        os.waitpid(log, WAIT_FOR_THREADS_TOO)
        try:
            yield
        finally:
            ptrace(PTRACE_DETACH, log)


def name_of(thread):
    with suppress(FileNotFoundError, ProcessLookupError):
        return (thread / "comm").read_text().strip()


class Machines(Cluster):
    def __init__(self, addresses):
        super().__init__([{"address": it} for it in addresses])
        self.nodes = []

    def says(self, word, seconds=3):
        """Whether `tessel status` answers, and says that the cluster is healthy or served."""
        with suppress(subprocess.CalledProcessError):
            return self.ask("status", "--timeout", str(seconds))[word]


def random_host() -> str:
    """A loopback address whose ports no other test uses."""
    return "127." + ".".join(str(random.randint(2, 250)) for _ in range(3))


@contextmanager
def machines(count, folder, *flags, disks_mib=None, names="abcdefghi"):
    """`disks_mib` gives the size of each small disk, by its node's index. Each letter of `names`
    is a node's machine."""
    host = random_host()
    cluster = Machines([f"{host}:{7400 + index}" for index in range(count)])
    try:
        for index, address in enumerate(cluster.addresses):
            peers = ["--peers", ",".join(it for it in cluster.addresses if it != address)]
            disk_mib = (disks_mib or {}).get(index)
            settings = [*peers, "--machine", names[index], *flags]
            cluster.nodes.append(Node(folder / f"m{index}", address, settings, disk_mib))
        subprocess.check_call([BUILD / "tessel", "init", "--timeout", "60", *cluster.addresses])
        eventually(lambda: cluster.says("healthy"))
        yield cluster
    finally:
        for node in cluster.nodes:
            node.close()


class StillBroken(Exception):
    """Only the check of an open bug raises this, so a set-up that fails is no expected failure."""


known_issue = pytest.mark.xfail(strict=True, raises=StillBroken)


def expect_within(seconds, claim, holds):
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise StillBroken(claim)
        time.sleep(0.2)
