"""The `tessel` command, on variables that Python has made."""

import json
import subprocess
from contextlib import suppress

from conftest import BUILD, PATIENCE, cluster_of

import tessel

PATIENTLY = ["--timeout", str(PATIENCE)]


def copies_after_a_set_of_one(lone, others):
    """The values of both copies of a variable with no name, whose host has this many `others`."""

    def copies():
        dump = subprocess.check_output(
            [BUILD / "tessel", "dump", "--address", lone.address, *PATIENTLY]
        )
        lines = map(json.loads, dump.splitlines())
        return {it["create"]: it["value"] for it in lines if it.get("value") in (5, 7)}

    with tessel.connect(lone.address) as t:
        _others = t.atomically(lambda tx: [tx.var(0) for _ in range(others)])
        _limit = t.copied([*t.hosts(), t.new_host()], 5)
        one, _ = copies()
        with suppress(subprocess.CalledProcessError):
            lone.ask("set", one, "7", *PATIENTLY)
        return list(copies().values())


def test_set_leaves_the_copies_of_a_variable_with_no_name_equal(lone):
    assert copies_after_a_set_of_one(lone, 0) == [5, 5]


def test_so_does_it_on_a_host_with_many_variables(tmp_path):
    with cluster_of(1, tmp_path) as lone:
        assert copies_after_a_set_of_one(lone, 51_000) == [5, 5]
