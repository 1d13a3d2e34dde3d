"""The Rust driver runs all its commands on one thread, so one that blocks holds up the others."""

from pathlib import Path

from clusters import cluster_of
from harness import Driver


def has_blocked_for_a_handle(driver):
    """Whether it has started the thread through which a caller waits for a handle's host."""
    threads = Path(f"/proc/{driver.process.pid}/task").glob("*/comm")
    return any(name.read_text() == "tessel-escort\n" for name in threads)


def test_keeping_a_new_variable_does_not_block_the_driver(tmp_path):
    with cluster_of(1, tmp_path) as cluster, Driver("rust") as driver:
        driver.ask("connect", cluster.address)
        driver.ask("let", "kept", ["atomically", ["new.var", 1]])
        assert not has_blocked_for_a_handle(driver)

        # A handle that has left its body as a plain value does block, and that shows.
        driver.ask("let", "outer", ["atomically", ["new.var", ["new.var", 2]]])
        driver.ask("let", "inner", ["atomically", ["var.read", ["get", "outer"]]])
        assert has_blocked_for_a_handle(driver)
