"""A load or an alteration that is cut short names each commit that may yet be applied."""

import asyncio
import socket
import threading
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver
from programs import LANGUAGES

import tessel.aio

MARK = "held back"
MAP = ["get", "map"]
CALLS = {
    "load": ["load", MAP, 10, 10, MARK],
    "alter": ["alter", MAP, ["map", "add_indexes", ["map", MARK, ["list", "day"]]]],
}
WAS_APPLIED = {
    "load": ["equal", ["atomically", ["ordered-map.len", MAP]], 10],
    "alter": ["alter", MAP, ["map", "cancel", True]],
}


class Relay:
    """A route to a node. It holds back the request that has the mark, and all that follow."""

    def __init__(self, node: str) -> None:
        self.holds, self.may_pass = threading.Event(), threading.Event()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._serve, args=(node,), daemon=True).start()

    def _serve(self, node: str) -> None:
        host, port = node.rsplit(":", 1)
        with self._listener:
            near, far = self._listener.accept()[0], socket.create_connection((host, int(port)))
        with near, far:
            threading.Thread(target=self._copy, args=(far, near), daemon=True).start()
            self._copy(near, far)

    def _copy(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if MARK.encode() in data:
                    self.holds.set()
                    self.may_pass.wait()
                sink.sendall(data)


@pytest.fixture(scope="module")
def address(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    with cluster_of(1, tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster.address


def cut_short(driver: Driver, address: str, call: str, way: str) -> dict[str, Any]:
    """Gives the call's reply, and leaves the driver with a direct connection."""
    relay = Relay(address)
    driver.ask("connect", relay.address)
    driver.ask("let", "map", ["atomically", ["new.ordered_map", ["schema", ["map"], ["list"]]]])
    id, future = driver.start(CALLS[call])
    assert relay.holds.wait(PATIENCE)
    driver.start(["cancel", id] if way == "Cancelled" else ["close"])[1].result(PATIENCE)
    reply: dict[str, Any] = future.result(PATIENCE)
    relay.may_pass.set()
    driver.ask("do", ["close"], ["connect", address])
    return reply


@pytest.mark.parametrize(
    ("language", "call", "way"),
    [
        (language, call, way)
        for language in LANGUAGES
        for call in CALLS
        for way in ["Cancelled", "Closed"]
        # Rust ends a load by dropping it, and cannot close a connection that a call borrows.
        if language != "rust" or (call, way) == ("alter", "Cancelled")
    ],
)
def test_its_ids_say_what_was_applied(address: str, language: str, call: str, way: str) -> None:
    wanted = f"PartlyLoaded by {way}" if call == "load" else "PartlyAltered"
    with Driver(language, TESSEL_TCP="1") as driver:
        # On a slow machine, the worker may find its own way round the relay first.
        replies = (cut_short(driver, address, call, way) for _ in range(20))
        reply = next(it for it in replies if "error" in it and it["message"].count("-") > 1)
        # A cancelled task of asyncio ends with a doubt that is also a `CancelledError`.
        assert reply["error"] == (
            "InDoubt" if (language, way) == ("python", "Cancelled") else wanted
        )
        (id,) = reply["message"].split()
        assert driver.ask("resolve", id) == driver.ask(*WAS_APPLIED[call])


@pytest.mark.parametrize("call", CALLS)
def test_a_timeout_of_asyncio_hides_no_such_commit(
    address: str, call: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def ids_of_one_try() -> list[str]:
        relay = Relay(address)
        async with await tessel.aio.connect(relay.address) as t:
            map = await t.ordered_map()
            add = {MARK: ["day"]}
            work = t.load(map, {1: MARK}) if call == "load" else t.alter(map, add_indexes=add)
            task = asyncio.ensure_future(work)
            assert await asyncio.to_thread(relay.holds.wait, PATIENCE)
            try:
                await asyncio.wait_for(task, 0.001)
            except tessel.InDoubt as doubt:
                return doubt.ids
            except asyncio.TimeoutError:
                pass
            finally:
                relay.may_pass.set()
        return []

    monkeypatch.setenv("TESSEL_TCP", "1")
    # On a slow machine, the worker may find its own way round the relay first.
    assert any(asyncio.run(ids_of_one_try()) for _ in range(20))
