"""Random operations on every kind of data, amid faults.

The feed's mirror must equal every snapshot. A backup, a dump and a followed folder must each
restore the live state, with the same time left in its delays and leases. Set `TESSEL_SEEDS` to a
list such as `7,8` to run other seeds.
"""

import json
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import pytest
from conftest import BUILD, PATIENCE, Cluster, cluster_of, eventually
from every_kind import Handles, Mirror, State, create, look_up, random_call, state_of

import tessel

SEEDS = [int(seed) for seed in os.environ.get("TESSEL_SEEDS", "1").split(",")]
ROUNDS = 4
OUTAGES = (tessel.Unreachable, tessel.SnapshotLost)


def start(stack: ExitStack, *words: Any) -> subprocess.Popen[str]:
    process = stack.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
    stack.callback(process.kill)
    return process


def run(*words: Any) -> str:
    command = [BUILD / "tessel", *words, "--timeout", str(PATIENCE)]
    return subprocess.check_output(command, text=True)


def snapshot(t: tessel.Tessel, handles: Handles) -> tuple[str, State]:
    deadline = time.monotonic() + PATIENCE
    while True:
        with suppress(*OUTAGES), t.snapshot() as s:
            return s.position(), state_of(s, handles)
        assert time.monotonic() < deadline, "no snapshot could be read"


def seconds_left(dump: str) -> list[float]:
    lines = map(json.loads, dump.splitlines())
    return sorted(it[key] / 1e6 for it in lines for key in ("delay_us", "lease_us") if key in it)


@contextmanager
def load(address: str, dice: random.Random) -> Iterator[None]:
    stopped = threading.Event()

    def work(seed: float) -> None:
        with tessel.connect(address) as t:
            handles, own = look_up(t), random.Random(seed)
            while not stopped.is_set():
                with suppress(tessel.Unreachable):
                    t.atomically(random_call(handles, own))

    with ThreadPoolExecutor(4) as pool:
        workers = [pool.submit(work, dice.random()) for _ in range(4)]
        try:
            yield
        finally:
            stopped.set()
    for worker in workers:
        worker.result()


class Faults:
    """Kills and restarts the nodes of a cluster, and its continuous backup."""

    def __init__(self, stack: ExitStack, cluster: Cluster, folder: Path) -> None:
        self.stack, self.cluster, self.folder = stack, cluster, folder
        self.follow()
        assert "can restore" in self.follower.stdout.readline()

    def follow(self) -> None:
        flags = ["--base-every", "300KiB", "--address", ",".join(self.cluster.addresses)]
        words = ["backup", "--follow", self.folder, "--timeout", str(PATIENCE), *flags]
        self.follower = start(self.stack, BUILD / "tessel", *words)

    def inflict(self, dice: random.Random, go_on: Callable[[], None]) -> None:
        is_away, node = dice.random() < 0.5, dice.choice(self.cluster.nodes)
        if is_away:
            self.follower.kill()
            self.follower.wait()
        os.kill(node["pid"], signal.SIGKILL)
        go_on()
        node["pid"] = start(self.stack, *node["command"]).pid
        go_on()
        run("upgrade", "wait", "--address", ",".join(self.cluster.addresses))
        if is_away:
            self.follow()


def check_restore(
    source: list[Any], folder: Path, expected: State, left: list[float], slack: float
) -> None:
    """`left` was true within `slack` seconds of the moment that is restored."""
    began = time.monotonic()
    with ExitStack() as stack:
        with cluster_of(1, folder / "port") as placeholder:
            address = placeholder.address.replace("127.0.0.1", "127.0.0.2")
        start(stack, BUILD / "tessel", "node", "--dir", folder / "data", "--listen", address)
        run("restore", *source, address)
        with tessel.connect(address) as t:
            assert snapshot(t, look_up(t))[1] == expected, source
        found = seconds_left(run("dump", "--address", address))
    # A host logs its clock for leases four times a second.
    assert found == pytest.approx(left, abs=time.monotonic() - began + slack + 0.5), source


@pytest.mark.parametrize("seed", SEEDS)
def test_every_route_gives_the_live_state(seed: int, tmp_path: Path) -> None:
    dice, folder, snapshots, restores = random.Random(seed), tmp_path / "followed", [], []
    with cluster_of(3, tmp_path / "data") as cluster, ExitStack() as stack:
        address = ",".join(cluster.addresses)
        t = stack.enter_context(tessel.connect(address))
        handles = create(t)
        feed = t.feed("mirror", list(handles.values()))
        position, first = snapshot(t, handles)
        feed.seek(position)
        faults = Faults(stack, cluster, folder)

        def go_on() -> None:
            for _ in range(8):
                time.sleep(dice.random() / 10)
                snapshots.append(snapshot(t, handles))

        def is_still() -> bool:
            return all(it > 60 for it in seconds_left(run("dump", "--address", address)))

        for number in range(ROUNDS):
            with load(address, dice):
                go_on()
                faults.inflict(dice, go_on)
            eventually(is_still)
            backup, dump, began = (
                tmp_path / f"{number}.backup",
                tmp_path / f"{number}.jsonl",
                time.monotonic(),
            )
            snapshots.append(snapshot(t, handles))
            moment = datetime.now(timezone.utc).isoformat()
            dump.write_text(run("dump", "--address", address))
            run("backup", backup, "--address", address)
            truth = snapshots[-1][1], seconds_left(dump.read_text()), time.monotonic() - began
            restores += [(it, truth) for it in ([backup], [dump], [folder, "--at", moment])]

        mirror = Mirror(handles, first, feed)
        t.atomically(handles["var"].write, "the end")
        for position, state in snapshots:
            mirror.check(position, state)
        reaches = [BUILD / "tessel", "restore", folder, "--at", moment, "--check"]
        eventually(lambda: subprocess.run(reaches, capture_output=True).returncode == 0)
        t.close()

    for number, (source, truth) in enumerate(restores):
        check_restore(source, tmp_path / str(number), *truth)
