"""Upgrades clusters of the last release that are on one and on three machines.

Pytest collects this file only by name. `scripts/test` runs it once it has built that release.
"""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import BUILD, PATIENCE, ROOT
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

    def start(self, program: Path, index: int) -> None:
        self.stop(index)
        words = ["node", "--dir", str(self.folder / str(index)), "--listen", self.address(index)]
        words += ["--machine", self.machines[index]]
        words += ["--peers", self.others(index)] if self.others(index) else []
        with open(self.folder / f"{index}.log", "wb") as log:
            self.processes[index] = subprocess.Popen([program, *words], stderr=log)

    def stop(self, index: int) -> None:
        if process := self.processes.pop(index, None):
            process.terminate()
            process.wait()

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
            self.run(OLD, "set", "--create", name, "7")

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
