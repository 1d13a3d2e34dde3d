"""An error names the limit that was passed, or the entry that could not be read."""

from collections.abc import Iterator
from typing import Any

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver, Run
from programs import LANGUAGES


@pytest.fixture(scope="module", params=LANGUAGES)
def run(request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Run]:
    with (
        cluster_of(1, tmp_path_factory.mktemp("messages")) as cluster,
        Driver(request.param) as driver,
    ):
        cluster.identity, cluster.language = "", request.param
        driver.ask("connect", cluster.address)
        yield Run(cluster, [driver])


def failure(run: Run, expression: list[Any]) -> tuple[str, str]:
    reply = run.drivers[0].start(run.to_wire(expression))[1].result(PATIENCE)
    return reply["error"], reply["message"]


def test_many_small_values_are_over_the_limit_of_a_transaction(run: Run) -> None:
    pairs = tuple((nth, ["text", 100_000]) for nth in range(200))
    error, message = failure(run, ["atomically", ["insert_many", ["new.map"], pairs]])
    assert error == "TooLarge" and ("8 MiB" in message or str(8 << 20) in message), message


def test_a_failures_reason_of_any_size_is_cut_short(run: Run) -> None:
    run.take({"tx": ["work-queue.submit", ["let", "jobs", ["new.work_queue", 1]], 0, {"id": "j"}]})
    lease = ["item", ["work-queue.claim", "$jobs", ["seconds", 3600]], 0]
    run.take({"tx": ["lease.fail", lease, "x" + "\U0001f4e6" * 5_000_000, ["seconds", 1]]})
    reason = ["item", ["work-queue.job", "$jobs", "j"], 7]
    run.take({"tx": reason, "gives": "x" + "\U0001f4e6" * 1023})


@pytest.mark.parametrize("route", ["entries", "page", "scan"])
def test_a_listing_names_the_key_of_a_value_of_the_wrong_type(run: Run, route: str) -> None:
    if run.cluster.language in ("python", "typescript"):
        pytest.skip("it does not check a value against a plain type, such as an integer")
    pairs = (("sound", 1), ("spoilt", "one"), ("whole", 2))
    run.take({"tx": ["insert_many", ["let", "map", ["new.map"]], pairs]})
    within = "snapshot" if route == "scan" else "atomically"
    error, message = failure(run, [within, ["relist", "$map", "text", route]])
    assert error == "WrongType" and "the entry with the key" in message and "spoilt" in message
