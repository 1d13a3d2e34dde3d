"""A call that is interrupted at any moment tells its caller the truth.

Calls take items and count themselves, and are cancelled or run out of time at random moments. The
outcomes that they report must match the data. Set $TESSEL_SEED for other calls.
"""

import os
import random
import time
from collections import Counter
from pathlib import Path
from typing import Any

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver, from_wire
from programs import LANGUAGES

SEED = int(os.environ.get("TESSEL_SEED", "0"))
CALLS = 300

QUEUES = ["get", "orders"], ["get", "couriers"]
COUNT = ["counter.add", ["get", "count"], 1]


def draw_call(dice: random.Random, timeout: float | None) -> list[Any]:
    """It gives an item from each queue. To read a queue first has the worker run the takes."""
    reads = [["queue.len", queue] for queue in QUEUES if dice.random() < 0.25]
    takes = [["let", f"taken {at}", ["take_later", queue]] for at, queue in enumerate(QUEUES)]
    call = ["atomically", ["do", *reads, COUNT, *takes, None], *([timeout] if timeout else [])]
    return ["do", call, ["list", *(["result", ["get", take[1]]] for take in takes)]]


def interrupt_a_call(driver: Driver, dice: random.Random, seconds: float) -> tuple[str, Any]:
    """Returns how the call ended, and its items if it turns out to have been applied."""
    is_cancelled = dice.random() < 0.5
    id, future = driver.start(draw_call(dice, None if is_cancelled else seconds))
    if is_cancelled:
        time.sleep(seconds)
        driver.start(["cancel", id])[1].result(PATIENCE)  # This fails if the call has ended.
    reply = future.result(PATIENCE)
    match ending := reply.get("error", "returned"):
        case "returned":
            return ending, from_wire(reply["value"])
        case "InDoubt":
            return ending, driver.ask("resolved", reply["message"])
    assert ending == ("Cancelled" if is_cancelled else "Timeout"), reply
    return ending, None


@pytest.mark.parametrize("language", LANGUAGES)
def test_interrupted_calls_report_what_they_applied(language: str, tmp_path: Path) -> None:
    dice, endings, applied, span = random.Random(SEED), Counter[str](), 0, 0.002
    with cluster_of(1, tmp_path) as cluster, Driver(language) as driver:
        driver.ask("connect", cluster.address)
        driver.ask("atomically", ["let", "count", ["new.counter", 0]])
        for queue in QUEUES:
            driver.ask("atomically", ["let", queue[1], ["new.queue"]])
            driver.ask("atomically", ["repeat", CALLS, ["queue.push", queue, ["get", "i"]]])
        for _ in range(CALLS):
            ending, items = interrupt_a_call(driver, dice, span * dice.uniform(0.01, 1))
            endings[ending] += 1
            # This keeps the interruptions close to the commit, however fast the machine is.
            span *= 0.8 if ending == "returned" else 1.1
            assert items in (None, [applied, applied]), ending
            applied += items is not None
            data = ["list", ["counter.get", COUNT[1]], *(["queue.len", it] for it in QUEUES)]
            assert driver.ask("atomically", data) == [applied, *[CALLS - applied] * 2], ending
    print(endings)
    assert 0 < endings["returned"] < CALLS
