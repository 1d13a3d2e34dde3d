"""What a program held is reclaimed once it has exited, though no node runs on its machine."""

import pytest
from clusters import PATIENCE, cluster_of
from harness import Driver


class Leak(Exception):
    """A variable has outlived the only program that held it."""


@pytest.mark.xfail(strict=True, raises=Leak, reason="these programs exit with no goodbye")
@pytest.mark.parametrize(("language", "closes"), [("go", True), ("java", False)])
def test_known_issue_a_program_that_exits_lets_go_of_its_variables(language, closes, tmp_path):
    with (
        cluster_of(1, tmp_path, TESSEL_RECLAIM_EVERY="0.1") as cluster,
        Driver(language, TESSEL_MACHINE_ID="elsewhere") as driver,
    ):
        driver.ask("connect", cluster.address)
        _, var = driver.ask("let", "x", ["atomically", ["new.var", 0]])
        if closes:
            driver.ask("close")
        driver.process.stdin.close()
        assert driver.process.wait(PATIENCE) == 0
        cluster.outlast_garbage()
        if cluster.ask("why", var)["state"] != "gone":
            raise Leak(var)
