"""Real clusters for the tests, started by the `tessel` command."""

import json
import os
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

import tessel

ROOT = Path(__file__).parents[2]
BUILD = Path(os.environ.get("TESSEL_BUILD", ROOT / "target/debug"))

#: Only a hang takes this long.
PATIENCE = 90

# A shell's background job starts with Ctrl-C ignored, and Python then leaves it so.
signal.signal(signal.SIGINT, signal.default_int_handler)


class Cluster:
    def __init__(self, nodes):
        self.nodes = nodes
        self.addresses = [node["address"] for node in nodes]
        self.address = self.addresses[0]

    def ask(self, *words):
        """What the `tessel` command says."""
        return json.loads(self.output(*words))

    def output(self, *words):
        return subprocess.check_output(self._command(*words), text=True)

    def shown(self, id):
        """What `tessel get` prints of a variable, or else why it cannot."""
        command = self._command("get", id, "--limit", "1000")
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout

    def _command(self, *words):
        return [BUILD / "tessel", *words, "--json", "--address", ",".join(self.addresses)]

    def is_collected(self, id):
        """A host cannot say during an election, and any node that stalls may cause one."""
        why = subprocess.run(self._command("why", id), capture_output=True, text=True)
        if why.returncode:
            assert len(self.nodes) > 1 and "cannot say" in why.stderr, why.stderr
            return False
        return json.loads(why.stdout)["state"] != "live"

    def outlast_garbage(self, address=None):
        """Waits until several variables in turn have been made, dropped and collected."""
        with tessel.connect(address or self.address) as t:
            for _ in range(5):
                garbage = t.var(0).id
                eventually(lambda it=garbage: self.is_collected(it))

    @contextmanager
    def paused(self):
        """Commits are sent meanwhile, and not answered."""
        for node in self.nodes:
            os.kill(node["pid"], signal.SIGSTOP)
            stat = Path(f"/proc/{node['pid']}/task")
            eventually(lambda it=stat: all(map(is_stopped, it.iterdir())))
        try:
            yield
        finally:
            for node in self.nodes:
                os.kill(node["pid"], signal.SIGCONT)


def is_stopped(thread):
    return (thread / "stat").read_text().rpartition(") ")[2].startswith("T")


@contextmanager
def cluster_of(nodes, folder, **settings):
    command = [BUILD / "tessel", "up", "--nodes", str(nodes), "--dir", folder, "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=os.environ | settings) as up:
        try:
            cluster = Cluster(json.loads(up.stdout.readline())["nodes"])
            eventually(lambda: cluster.ask("status")["healthy"])
            yield cluster
        finally:
            up.terminate()


def eventually(holds):
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.01)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three nodes, which the tests share and so must leave running."""
    with cluster_of(3, tmp_path_factory.mktemp("cluster")) as cluster:
        os.environ["TESSEL_ADDRESS"] = cluster.address
        yield cluster


@pytest.fixture
def t(cluster):
    with tessel.connect(cluster.address) as t:
        yield t


@pytest.fixture
def lone(tmp_path):
    """One node for one test, which reclaims ten times a second."""
    with cluster_of(1, tmp_path, TESSEL_RECLAIM_EVERY="0.1") as cluster:
        yield cluster
