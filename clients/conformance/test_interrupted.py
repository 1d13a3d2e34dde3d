"""A call that is interrupted at any moment tells its caller the truth.

Calls take items and count themselves, or save a feed's position. At random moments they are
cancelled, run out of time, or have their connection closed. The outcomes that they report must
match the data. Set $TESSEL_SEED for other calls.
"""

import os
import random
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver, from_wire
from programs import LANGUAGES

SEED = int(os.environ.get("TESSEL_SEED", "0"))
CALLS = 375

QUEUES = ["get", "orders"], ["get", "couriers"]
COUNT = ["counter.add", ["get", "count"], 1]


def draw_call(dice: random.Random, timeout: float | None) -> list[Any]:
    """It gives an item from each queue. To read a queue first has the worker run the takes."""
    reads = [["queue.len", queue] for queue in QUEUES if dice.random() < 0.25]
    takes = [["let", f"taken {at}", ["take_later", queue]] for at, queue in enumerate(QUEUES)]
    call = ["atomically", ["do", *reads, COUNT, *takes, None], *([timeout] if timeout else [])]
    return ["do", call, ["list", *(["result", ["get", take[1]]] for take in takes)]]


class Interrupter:
    """Keeps its interruptions close to the commit, however fast the machine is."""

    def __init__(self, driver: Driver, address: str) -> None:
        self.driver, self.address = driver, address
        self.dice, self.endings, self._span = random.Random(SEED), Counter[str](), 0.002

    def draw_seconds(self) -> float:
        return self._span * self.dice.uniform(0.01, 1)

    def run(self, call: list[Any], way: str) -> tuple[str, Any]:
        """Returns how a call ended, with its value or its doubt. `way` is the error to cause."""
        id, future = self.driver.start(call)
        if way != "Timeout":
            time.sleep(self.draw_seconds())
            order = ["cancel", id] if way == "Cancelled" else ["close"]
            self.driver.start(order)[1].result(PATIENCE)  # A cancel fails if the call has ended.
        reply = future.result(PATIENCE)
        if way == "Closed":
            self.driver.ask("connect", self.address)
        ending = reply.get("error", "returned")
        assert ending in ("returned", "InDoubt", way), reply
        self.endings[ending] += 1
        self._span *= 0.8 if ending == "returned" else 1.1
        return ending, from_wire(reply["value"]) if ending == "returned" else reply["message"]

    def take_items(self, way: str, stranger: Driver) -> Any:
        """Returns the items of a call, if it turns out to have been applied."""
        timeout = self.draw_seconds() if way == "Timeout" else None
        match self.run(draw_call(self.dice, timeout), way):
            case "returned", items:
                return items
            case "InDoubt", id:
                items = self.driver.ask("resolved", id)
                assert stranger.ask("resolved", id) == items, "another process is told otherwise"
                return items
        return None


@pytest.fixture
def interrupter(language: str, tmp_path: Path) -> Iterator[Interrupter]:
    with cluster_of(1, tmp_path) as cluster, Driver(language) as driver:
        driver.ask("connect", cluster.address)
        yield Interrupter(driver, cluster.address)


@pytest.fixture
def stranger(language: str, interrupter: Interrupter) -> Iterator[Driver]:
    """A program in another language, which is given only the ids of the doubts."""
    with Driver(LANGUAGES[LANGUAGES.index(language) - 1]) as driver:
        driver.ask("connect", interrupter.address)
        yield driver


@pytest.mark.parametrize("language", LANGUAGES)
def test_interrupted_calls_report_what_they_applied(
    language: str, interrupter: Interrupter, stranger: Driver
) -> None:
    driver, applied = interrupter.driver, 0
    # Rust cannot close a connection while a call borrows it.
    ways = ["Timeout", "Cancelled"] * 2 + ["Closed"] * (language != "rust")
    driver.ask("atomically", ["let", "count", ["new.counter", 0]])
    for queue in QUEUES:
        driver.ask("atomically", ["let", queue[1], ["new.queue"]])
        driver.ask("atomically", ["repeat", CALLS, ["queue.push", queue, ["get", "i"]]])
    for way in interrupter.dice.choices(ways, k=CALLS):
        items = interrupter.take_items(way, stranger)
        assert items in (None, [applied, applied]), way
        applied += items is not None
        data = ["list", ["counter.get", COUNT[1]], *(["queue.len", it] for it in QUEUES)]
        assert driver.ask("atomically", data) == [applied, *[CALLS - applied] * 2], way
    print(interrupter.endings)
    assert 0 < interrupter.endings["returned"] < CALLS


# In Rust, a save can be cut short only by dropping it, which reports nothing.
@pytest.mark.parametrize("language", [it for it in LANGUAGES if it != "rust"])
def test_interrupted_saves_report_what_they_applied(
    language: str, interrupter: Interrupter
) -> None:
    driver, count = interrupter.driver, COUNT[1]
    driver.ask("atomically", ["let", "count", ["new.counter", 0]])
    driver.ask("feed.open", "feed", "consumer", ["list", count])
    saved = driver.ask("feed.position", "feed")
    for number in range(CALLS // 5):
        driver.ask("atomically", COUNT)
        assert driver.ask("feed.read", "feed", 1) == [[["set", None, None, number + 1, number]]]
        position = driver.ask("feed.position", "feed")
        verb = interrupter.dice.choice(["feed.save", "feed.seek"])
        ending, id = interrupter.run([verb, "feed", position], "Cancelled")
        is_applied = driver.ask("resolve", id) if ending == "InDoubt" else ending == "returned"
        # A saved position cannot go back.
        assert (driver.ask("try", ["feed.save", "feed", saved]) == "FeedLost") == is_applied, ending
        driver.ask("feed.seek", "feed", saved := position)
    print(interrupter.endings)
