"""A handle that a body stores outside itself keeps its variable, though the call gives up."""

import random
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest
from clusters import PATIENCE, Cluster
from harness import Driver
from programs import BUILD, LANGUAGES

import tessel


@contextmanager
def slow_and_quick_nodes(folder: Path) -> Iterator[Any]:
    """The first asks its workers for no heartbeat, which might adopt a handle in time.
    The second collects ten times a second."""
    host = "127." + ".".join(str(random.randint(2, 250)) for _ in range(3))
    addresses = [f"{host}:7400", f"{host}:7401"]
    with ExitStack() as stack:
        for address, period in zip(addresses, ["3600", "0.1"], strict=True):
            flags = ["--dir", str(folder / period), "--listen", address, "--reclaim-every", period]
            node = stack.enter_context(subprocess.Popen([BUILD / "tessel", "node", *flags]))
            stack.callback(node.kill)
        subprocess.check_call([BUILD / "tessel", "init", *addresses, "--timeout", str(PATIENCE)])
        yield Cluster([{"address": it} for it in addresses])


@pytest.mark.parametrize("end", ["timeout", "cancel"])
@pytest.mark.parametrize("language", LANGUAGES)
def test_an_escaped_handle_keeps_its_variable(language: str, end: str, tmp_path: Path) -> None:
    with slow_and_quick_nodes(tmp_path) as cluster, Driver(language) as driver:
        slow, quick = cluster.addresses
        with tessel.connect(slow) as near, tessel.connect(quick) as far:
            # The driver gets the box from the first host, and so does not enrol at the second.
            box = far.atomically(lambda tx: tx.var(tx.var("kept")))
            driver.ask("connect", slow)
            driver.ask("let", "shelf", ["import", near.export(near.var(box), 3600)])
            driver.ask("atomically", ["let", "box", ["var.read", ["get", "shelf"]]])

            body = ["do", ["let", "it", ["var.read", ["get", "box"]]], ["note", "read"], ["retry"]]
            if end == "cancel":
                id, reply = driver.start(["atomically", body])
                driver.ask("await_notes", 1)
                driver.ask("cancel", id)
                assert reply.result(PATIENCE)["error"] == "Cancelled"
            limit = 0.1
            while not driver.ask("notes"):
                _, reply = driver.start(["atomically", body, limit := 2 * limit])
                assert reply.result(PATIENCE)["error"] == "Timeout"

            cluster.outlast_garbage(quick)
            far.atomically(box.write, None)
            cluster.outlast_garbage(quick)
            assert driver.ask("atomically", ["var.read", ["get", "it"]]) == "kept"
