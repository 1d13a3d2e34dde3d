"""A host loses two disks, and its last commit, in the middle of an upgrade from the last release.

Pytest collects this file only by name. `scripts/test` runs it once it has built that release.
"""

# ruff: noqa: F811

import itertools
import shutil
import subprocess

import pytest
from conftest import PATIENCE, Cluster, eventually
from machines import StillBroken, known_issue
from upgrading_machines import NEW, OLD, Nodes, nodes  # noqa: F401

import tessel


def replicas(nodes: Nodes) -> dict[int, set[int]]:
    """The nodes of each host, numbered from 0."""
    hosts = nodes.report("status")["hosts"]
    return {it["host"]: {copy["node"] - 1 for copy in it["copies"]} for it in hosts}


def losable_host(placed: dict[int, set[int]]) -> tuple[int, set[int]]:
    """A host, and two nodes whose loss stops no other."""
    for pair in map(set, itertools.combinations(range(5), 2)):
        stopped = [host for host, on in placed.items() if len(on - pair) < 2]
        if len(stopped) == 1 and stopped != [0]:
            return stopped[0], pair
    raise AssertionError(placed)


def override(nodes: Nodes) -> str:
    """Accepts a loss, and vouches for the processes that the command names. Returns its refusal."""
    order = [NEW, "override", "--accept-data-loss", "--address", nodes.others()]
    said = subprocess.run(order, capture_output=True, text=True).stderr
    if stopped := said.strip().partition("with --stopped ")[2]:
        said = subprocess.run([*order, "--stopped", stopped], capture_output=True, text=True).stderr
    return said


def lose_a_reference(nodes: Nodes, t: tessel.Tessel) -> list[int]:
    """Has a host lose its record that another refers to its variable, and starts its nodes with
    this build. Returns the nodes that still run the last release."""
    placed = replicas(nodes)
    host, pair = losable_host(placed)
    [survivor] = placed[host] - pair
    other = next(it for it in placed if it and survivor not in placed[it])
    item, shelf = t.var("tea", host=host), t.var(None, host=other)
    t.register("box", t.var(item, host=host))
    t.register("shelf", shelf)
    nodes.run(NEW, "upgrade", "wait")
    # A node that is killed is not logged out, so it stays a voter that is behind.
    nodes.processes[survivor].kill()
    nodes.stop(survivor)
    t.atomically(shelf.write, item, timeout=PATIENCE)
    for index in pair:
        nodes.processes[index].kill()
    for index in pair:
        nodes.stop(index)
        shutil.rmtree(nodes.folder / str(index))
    for index in survivor, *pair:
        nodes.start(NEW, index)
    return sorted(set(range(5)) - placed[host])


def outlasts_recovery(nodes: Nodes, goes_back: bool) -> bool:
    """Whether a variable is kept for the reference that its host has forgotten."""

    def is_recovered() -> bool:
        override(nodes)
        return nodes.report("status").get("healthy", False)

    nodes.found("abcde")
    nodes.run(NEW, "upgrade", "wait")
    with tessel.connect(nodes.others()) as t:
        old = lose_a_reference(nodes, t)
        refusal = f"it runs on nodes {old[0] + 1} and {old[1] + 1}. Restart each"
        eventually(lambda: refusal in override(nodes) or is_served(nodes))
        assert not is_served(nodes), "a loss was accepted beside the last release"
        for index in old:
            nodes.start(NEW, index)
        eventually(is_recovered)
        item_id = t.atomically(t.lookup("shelf").read).id
    for index in range(5) if goes_back else ():
        nodes.start(OLD, index)
        nodes.run(NEW, "upgrade", "wait")

    cluster = Cluster([{"address": nodes.address(index)} for index in range(5)])
    cluster.outlast_garbage()
    nodes.run(NEW, "set", "box", "null")
    cluster.outlast_garbage()
    return not cluster.is_collected(item_id)


def is_served(nodes: Nodes) -> bool:
    return nodes.report("status").get("served", False)


@pytest.fixture(autouse=True)
def reclaim_often(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("TESSEL_RECLAIM_EVERY", "0.2")


def test_a_loss_is_accepted_only_once_every_running_node_is_new(nodes: Nodes) -> None:
    assert outlasts_recovery(nodes, goes_back=False)


@known_issue
def test_known_issue_the_last_release_may_come_back_afterwards(nodes: Nodes) -> None:
    if not outlasts_recovery(nodes, goes_back=True):
        raise StillBroken("a variable that a name leads to was reclaimed")
