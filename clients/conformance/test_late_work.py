"""A body that does not wait for work that has its `tx` applies nothing."""

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver


class HalfApplied(Exception):
    """The body has committed without its take."""


@pytest.mark.xfail(strict=True, raises=HalfApplied, reason="nothing shows who has the `tx`")
@pytest.mark.parametrize("language", ["go", "java", "typescript"])
def test_known_issue_work_that_was_not_waited_for_applies_nothing(language, tmp_path):
    with cluster_of(1, tmp_path) as cluster, Driver(language) as driver:
        driver.ask("connect", cluster.address)
        for name in "source", "target":
            driver.ask("let", name, ["atomically", ["new.counter", 5]])
        take = ["do", ["await_notes", 1], ["try", ["counter.take", ["get", "source"], 5]]]
        body = ["do", ["in_background", take], ["counter.add", ["get", "target"], 5]]
        reply = driver.start(["atomically", body])[1].result(PATIENCE)
        if "error" not in reply:
            raise HalfApplied
        assert reply["error"] == "Misuse"
