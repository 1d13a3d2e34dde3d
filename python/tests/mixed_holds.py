"""What live handles keep in the middle of an upgrade from the last release.

Pytest collects this file only by name. `scripts/test` runs it once it has built that release.
"""

# ruff: noqa: F811

import itertools
import pickle
import shutil
import subprocess
from pathlib import Path

import pytest
from conftest import Cluster, eventually
from machines import StillBroken, known_issue
from test_handles import finds_its_variable, running
from upgrading_machines import NEW, OLD, Nodes, nodes  # noqa: F401

import tessel

#: It enrols only at the host of the box.
HOLDER = """
import tessel
t = tessel.connect(address)
box = pickle.loads(bytes.fromhex(sys.argv[2]))
check(t.atomically(box.read))
"""


@pytest.fixture(autouse=True)
def reclaim_often(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TESSEL_RECLAIM_EVERY", "0.2")


def cluster_of(nodes: Nodes) -> Cluster:
    return Cluster([{"address": it} for it in nodes.others().split(",")])


def losable_host(nodes: Nodes) -> tuple[int, int, set[int]]:
    """A host, one of its nodes, and its other two, whose loss stops no other host."""
    hosts = nodes.report("status")["hosts"]
    placed = {it["host"]: {copy["node"] - 1 for copy in it["copies"]} for it in hosts}
    for pair in map(set, itertools.combinations(range(5), 2)):
        stopped = [host for host, on in placed.items() if len(on - pair) < 2]
        if len(stopped) == 1 and stopped != [0]:
            return stopped[0], *(placed[stopped[0]] - pair), pair
    raise AssertionError(placed)


def override(nodes: Nodes) -> str:
    """Accepts a loss, and vouches for the processes that the command names. Returns its refusal."""
    order = [NEW, "override", "--accept-data-loss", "--address", nodes.others()]
    said = subprocess.run(order, capture_output=True, text=True).stderr
    if stopped := said.strip().partition("with --stopped ")[2]:
        said = subprocess.run([*order, "--stopped", stopped], capture_output=True, text=True).stderr
    return said


def test_an_override_waits_until_no_node_of_the_last_release_runs(nodes: Nodes) -> None:
    def is_recovered() -> bool:
        override(nodes)
        return nodes.report("status").get("healthy", False)

    nodes.found("abcde")
    nodes.run(NEW, "upgrade", "wait")
    host, survivor, pair = losable_host(nodes)
    gateway, upgraded = set(range(5)) - pair - {survivor}
    nodes.start(NEW, upgraded)
    nodes.run(NEW, "upgrade", "wait")
    with tessel.connect(nodes.others()) as t:
        box = t.atomically(lambda tx: tx.var(tx.var("kept", host=host), host=host))
        t.register("box", box)
        sent = pickle.dumps(box).hex()
        del box
    nodes.run(NEW, "upgrade", "wait")
    # A node that is killed is not logged out, so it stays a voter that lacks the enrolment.
    nodes.processes[survivor].kill()
    nodes.stop(survivor)
    with running(HOLDER, nodes.address(gateway), sent) as holder:
        assert holder.stdout.readline()
        for index in pair:
            nodes.processes[index].kill()
        for index in pair:
            nodes.stop(index)
            shutil.rmtree(nodes.folder / str(index))
        for index in survivor, *pair:
            nodes.start(OLD, index)

        refusal = "Restart each such node on its own folder with this release"
        eventually(lambda: refusal in override(nodes) or nodes.report("status").get("served"))
        assert not nodes.report("status").get("served"), "a loss was accepted beside 0.5"
        for index in gateway, survivor, *pair:
            nodes.start(NEW, index)
        eventually(is_recovered)

        nodes.run(NEW, "upgrade", "finalise")
        cluster_of(nodes).outlast_garbage()
        nodes.run(NEW, "set", "box", "null")
        cluster_of(nodes).outlast_garbage()
        assert finds_its_variable(holder)


def run_worker(nodes: Nodes, line: str) -> str:
    """It has a process of its own, since a process reads its certificates only once."""
    script = f"import tessel\nwith tessel.connect(address) as t: {line}"
    with running(script, nodes.others()) as worker:
        said = worker.stdout.read().strip()
        assert worker.wait() == 0
    return said


READER = """
import tessel
with tessel.connect(address) as t:
    var = t.atomically(t.lookup("box").read)
    pause(var.id)
    print(t.atomically(var.read), flush=True)
    del var
"""


@known_issue
def test_known_issue_a_reader_says_goodbye_through_the_last_release(
    nodes: Nodes, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    certs = tmp_path / "certs"
    subprocess.check_call([NEW, "certs", certs])
    monkeypatch.setenv("TESSEL_TLS", str(certs / "node"))
    nodes.found("abc")
    nodes.run(NEW, "upgrade", "wait")
    nodes.start(NEW, 0)
    nodes.run(NEW, "upgrade", "wait")
    run_worker(nodes, 't.register("box", t.atomically(lambda tx: tx.var(tx.var("kept"))))')
    settings = {"TESSEL_TLS": str(certs / "reader"), "TESSEL_MACHINE_ID": "no node"}
    with running(READER, nodes.address(0), **settings) as reader:
        id = reader.stdout.readline().strip()
        nodes.stop(0)
        assert finds_its_variable(reader) and reader.wait() == 0
    nodes.start(NEW, 0)
    nodes.upgrade()
    nodes.run(NEW, "set", "box", "null")
    for _ in range(10):
        garbage = run_worker(nodes, "print(t.var(0).id)")
        eventually(lambda it=garbage: nodes.report("why", it).get("state") == "gone")
    if nodes.report("why", id).get("state") != "gone":
        raise StillBroken("what a reader had held was not deleted")
