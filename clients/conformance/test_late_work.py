"""A transaction is what its body has done when it returns. A later use of `tx` is never silent."""

from pathlib import Path

import pytest
from clusters import PATIENCE, cluster_of, eventually
from harness import Driver

import tessel


@pytest.mark.parametrize("language", ["go", "java", "typescript"])
def test_work_that_was_not_waited_for_fails_and_applies_nothing(language, tmp_path, capfd):
    with (
        cluster_of(1, tmp_path) as cluster,
        Driver(language) as driver,
        tessel.connect(cluster.address) as t,
    ):
        driver.ask("connect", cluster.address)
        counters = {name: t.counter(5) for name in ("source", "target")}
        for name, counter in counters.items():
            t.register(name, counter)
            driver.ask("let", name, ["atomically", ["name.lookup", name]])
        take = ["do", ["await_notes", 1], ["note", ["try", ["counter.take", ["get", "source"], 5]]]]
        body = ["do", ["in_background", take], ["counter.add", ["get", "target"], 5]]
        driver.ask("atomically", body)
        driver.start(["note", "returned"])
        if language == "go":
            assert driver.process.wait(PATIENCE) == 2
            assert "panic: tessel: misuse: a tx was used after its body" in capfd.readouterr().err
        else:
            eventually(lambda: driver.ask("notes") == ["returned", "Misuse"])
        assert t.atomically(lambda tx: tx.read_many(list(counters.values()))) == [5, 10]


class HalfAppliedError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=HalfAppliedError)
def test_known_issue_a_body_commits_nothing_without_its_goroutine(tmp_path: Path) -> None:
    with cluster_of(1, tmp_path) as cluster, Driver("go") as driver:
        driver.ask("connect", cluster.address)
        for name in "source", "target":
            driver.ask("atomically", ["let", name, ["new.counter", 5]])
        take = ["do", ["await_notes", 1], ["counter.take", ["get", "source"], 5]]
        body = ["do", ["in_background", take], ["counter.add", ["get", "target"], 5]]
        driver.start(["atomically", body])[1].result(PATIENCE)
        counts = (["counter.get", ["get", name]] for name in ("source", "target"))
        total = sum(driver.ask("atomically", ["list", *counts]))
        if total == 15:
            raise HalfAppliedError
        assert total == 10
