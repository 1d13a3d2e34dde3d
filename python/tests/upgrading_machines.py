"""Upgrades clusters of the last release that are on one, two and three machines.

Pytest collects this file only by name. `scripts/test` runs it once it has built that release.
"""

import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import BUILD, PATIENCE, ROOT, eventually
from machines import random_host

NEW = BUILD / "tessel"
OLD = Path(os.environ.get("TESSEL_RELEASED", ROOT / "target/released/debug/tessel"))
NAMES = [f"stock{number}" for number in range(8)]


class Nodes:
    """Nodes on loopback, each under the name of a machine. They are numbered from 0."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.host = folder, random_host()
        self.machines: list[str] = []
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    def address(self, index: int) -> str:
        return f"{self.host}:{7400 + index}"

    def others(self, index: int | None = None) -> str:
        return ",".join(self.address(it) for it in range(len(self.machines)) if it != index)

    def start(self, program: Path, index: int, how: str | None = "--peers") -> None:
        self.stop(index)
        words = ["node", "--dir", str(self.folder / str(index)), "--listen", self.address(index)]
        words += ["--machine", self.machines[index]]
        words += [how, self.others(index)] if how and self.others(index) else []
        with open(self.folder / f"{index}.log", "wb") as log:
            self.processes[index] = subprocess.Popen([program, *words], stderr=log)

    def stop(self, index: int) -> None:
        if process := self.processes.pop(index, None):
            process.terminate()
            process.wait()

    def last_words(self, index: int) -> str:
        assert self.processes[index].wait(PATIENCE) != 0
        return (self.folder / f"{index}.log").read_text()

    def run(self, program: Path, *words: str) -> str:
        flags = ["--address", self.others(), "--timeout", str(PATIENCE)]
        return subprocess.check_output([program, *words, *flags], text=True)

    def report(self, *words: str) -> dict[str, Any]:
        command = [NEW, *words, "--json", "--address", self.others()]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")

    def found(self, machines: str) -> None:
        self.machines = list(machines)
        for index in range(len(machines)):
            self.start(OLD, index)
        subprocess.check_call([OLD, "init", self.others(), "--timeout", str(PATIENCE)])
        for name in NAMES:
            self.run(OLD, "set", name, "7")

    def spread(self, machines: str) -> None:
        """Follows "A cluster on two machines" in `docs/upgrading.md`."""
        founders = range(len(self.machines))
        for machine in machines:
            self.machines.append(machine)
            self.start(OLD, len(self.machines) - 1, "--join")
            eventually(lambda: len(self.report("status").get("nodes", [])) == len(self.machines))
        # The status of 0.4 asks for this, if some host is on one machine.
        for index in founders:
            self.start(OLD, index)
        eventually(lambda: self.report("upgrade", "status").get("stage") == "current")

    def upgrade(self) -> None:
        for index in range(len(self.machines)):
            self.run(NEW, "upgrade", "wait")
            self.start(NEW, index)
        self.run(NEW, "upgrade", "wait")
        self.run(NEW, "upgrade", "finalise")
        assert [self.run(NEW, "get", name).strip() for name in NAMES] == ["7"] * len(NAMES)


@pytest.fixture
def nodes(tmp_path: Path) -> Iterator[Nodes]:
    nodes = Nodes(tmp_path)
    yield nodes
    for process in nodes.processes.values():
        process.kill()
        process.wait()


@pytest.mark.parametrize("machines", ["a", "aa", "aaa", "abc", "abca"])
def test_one_machine_upgrades_in_place_and_so_do_three(nodes: Nodes, machines: str) -> None:
    nodes.found(machines)
    assert nodes.report("upgrade", "status")["stage"] == "current"
    nodes.upgrade()


@pytest.mark.parametrize("machines", ["ab", "aab"])
def test_two_machines_upgrade_once_a_third_has_joined(nodes: Nodes, machines: str) -> None:
    nodes.found(machines)
    report = nodes.report("upgrade", "status")
    assert report["stage"] == "crowded" and "until three machines have one" in report["advice"]
    nodes.start(NEW, 0)
    assert "until three machines have one" in nodes.last_words(0)
    nodes.start(OLD, 0)
    nodes.spread("c")
    nodes.upgrade()


@pytest.mark.parametrize("machines", ["a", "aaa"])
def test_a_folder_from_before_the_cluster_grew_stops_and_harms_nothing(
    nodes: Nodes, machines: str
) -> None:
    nodes.found(machines)
    founders = range(len(machines))
    for index in founders:
        nodes.stop(index)
    for index in founders:
        shutil.copytree(nodes.folder / str(index), nodes.folder / f"old{index}")
        nodes.start(OLD, index)
    eventually(lambda: nodes.report("status").get("served"))
    nodes.spread("bc")
    nodes.upgrade()
    nodes.run(NEW, "set", NAMES[0], "8")

    for index in founders:
        nodes.stop(index)
        shutil.rmtree(nodes.folder / str(index))
        (nodes.folder / f"old{index}").rename(nodes.folder / str(index))
        nodes.start(NEW, index, how=None)
        words = nodes.last_words(index)
        assert "holds another, older cluster" in words or "this folder is retired" in words
        shutil.rmtree(nodes.folder / str(index))
        nodes.start(NEW, index)
        nodes.run(NEW, "upgrade", "wait")
    assert nodes.run(NEW, "get", NAMES[0]).strip() == "8"
