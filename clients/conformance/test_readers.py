"""What a reader's certificate can do in each language, beside a worker that writes."""

import os
import random
import signal
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver, Run, from_wire
from programs import BUILD, LANGUAGES

SCHEMA = ["schema", {"due": ["list", "due"]}, ["list"]]
#: How to make and fill each variable, how to read it, what that gives, and some ways to change it.
USES: list[tuple[Any, ...]] = [
    (["new.var", 1], None, ["var.read"], 1, [["var.write", 2]]),
    (["new.counter", 2], None, ["counter.get"], 2, [["counter.add", 1], ["counter.take", 1]]),
    (["new.copied", ["list"], 3], None, ["copied.read"], 3, [["copied.write", 0]]),
    (["new.mvar", 4], None, ["mvar.read"], 4, [["mvar.take"]]),
    (["new.queue"], ["queue.push", 5], ["queue.peek"], 5, [["queue.pop"], ["queue.push", 0]]),
    (["new.bag"], ["bag.put", 6], ["bag.len"], 1, [["bag.take"], ["take_later"]]),
    (["new.map"], ["map.insert", 7, 8], ["map.entries"], [[7, 8]], [["map.remove", 7]]),
    (
        ["new.ordered_map", SCHEMA],
        ["ordered-map.insert", 9, {"due": 1}],
        ["ordered-map.range", ["range", {"index": "due"}]],
        [[9, {"due": 1}]],
        [["ordered-map.remove", 9]],
    ),
    (
        ["new.work_queue", 1],
        ["work-queue.put", 0],
        ["work-queue.counts"],
        [1, 0, 0, 0],
        [["work-queue.claim", ["seconds", 60]]],
    ),
]
ACCOUNTS = 6


@contextmanager
def reader_and_worker(language: str, folder: Path) -> Iterator[Run]:
    """The reader is the first driver, and uses the first of three nodes."""
    subprocess.check_call([BUILD / "tessel", "certs", folder], stdout=subprocess.DEVNULL)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TESSEL_TLS", str(folder / "node"))
        with (
            cluster_of(3, folder / "data", TESSEL_RECLAIM_EVERY="0.1") as cluster,
            Driver(language, TESSEL_TLS=str(folder / "reader")) as reader,
            Driver("rust", TESSEL_TLS=str(folder / "worker")) as worker,
        ):
            cluster.identity = ""
            reader.ask("connect", cluster.addresses[0])
            worker.ask("connect", cluster.addresses[1])
            yield Run(cluster, [reader, worker])


def on_it(operation: list[Any]) -> list[Any]:
    return [operation[0], "$it", *operation[1:]]


@pytest.mark.parametrize("language", LANGUAGES)
def test_a_reader_reads_every_kind_and_changes_none(language: str, tmp_path: Path) -> None:
    with reader_and_worker(language, tmp_path) as run:
        reader = run.drivers[0]

        def is_refused(expression: list[Any]) -> None:
            reply = reader.start(run.to_wire(expression))[1].result(PATIENCE)
            assert reply.get("error") == "Misuse", (expression, reply)
            assert "a reader may only read" in reply["message"], (expression, reply)

        for make, fill, read, value, changes in USES:
            setup = ["do", ["let", "it", make], fill and on_it(fill), ["name.replace", "it", "$it"]]
            run.take({"tx": setup, "by": "second"})
            run.take({"tx": ["let", "it", ["name.lookup", "it"]]})
            for change in changes:
                is_refused(["atomically", on_it(change)])
            run.take({"tx": on_it(read), "gives": value})
            run.take({"do": ["snapshot", on_it(read)], "gives": value})
        is_refused(["atomically", ["new.var", 1]])
        is_refused(["atomically", ["name.unregister", "it"]])
        is_refused(["export", "$it", 60])
        is_refused(["feed.open", "slot", "audit", ["list"]])
        is_refused(["new_host"])

        # Its calls park and wake, though a queue offers its items to consumers alone.
        run.take({"tx": ["name.replace", "it", ["let", "it", ["new.queue"]]], "by": "second"})
        run.take({"tx": ["queue.peek", ["name.lookup", "it"]], "start": "peek"})
        run.take({"tx": ["queue.push", "$it", "news"], "by": "second"})
        run.take({"finish": "peek", "gives": "news"})


@pytest.mark.parametrize("language", LANGUAGES)
def test_a_readers_calls_end_and_see_one_state_amid_writes_and_a_failover(
    language: str, tmp_path: Path
) -> None:
    """A transfer replaces the variables that hold two balances, so the old ones are reclaimed."""
    rng, is_done = random.Random(os.environ.get("TESSEL_SEED", "")), threading.Event()

    def balance(account: int) -> list[Any]:
        return ["var.read", ["var.read", f"$a{account}"]]

    def add(account: int, amount: int) -> list[Any]:
        new = ["on", rng.randint(1, 3), ["new.var", ["plus", balance(account), amount]]]
        return ["var.write", f"$a{account}", new]

    with reader_and_worker(language, tmp_path) as run, ThreadPoolExecutor(3) as pool:
        reader, worker = run.drivers
        for nth in range(ACCOUNTS):
            account = ["let", f"a{nth}", ["on", nth % 3 + 1, ["new.var", ["new.var", 100]]]]
            run.take({"tx": ["name.register", f"a{nth}", account], "by": "second"})
            run.take({"tx": ["let", f"a{nth}", ["name.lookup", f"a{nth}"]]})

        def outcome(driver: Driver, expression: list[Any]) -> Any:
            while True:
                reply = driver.start(run.to_wire(expression))[1].result(PATIENCE)
                if reply.get("error") != "Unreachable":
                    assert "error" not in reply, reply
                    return from_wire(reply["value"])

        def transfer() -> None:
            while not is_done.is_set():
                (source, target), amount = rng.sample(range(ACCOUNTS), 2), rng.randint(1, 9)
                body = ["do", add(source, -amount), add(target, amount), None]
                outcome(worker, ["atomically", body])

        writers, states = [pool.submit(transfer) for _ in range(3)], set()
        doomed = [run.cluster.nodes[0]["pid"]]
        try:
            while len(states) < 40 and not any(it.done() for it in writers):
                if len(states) == 20 and doomed:
                    os.kill(doomed.pop(), signal.SIGKILL)
                balances = outcome(reader, ["atomically", ["list", *map(balance, range(ACCOUNTS))]])
                assert sum(balances) == 100 * ACCOUNTS, balances
                states.add(tuple(balances))
        finally:
            is_done.set()
        for writer in writers:
            writer.result()
