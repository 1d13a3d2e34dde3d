"""The `tessel` command, on variables that Python has made."""

import json
import subprocess
from contextlib import suppress

from conftest import BUILD, PATIENCE

import tessel

PATIENTLY = ["--timeout", str(PATIENCE)]


def test_set_leaves_the_copies_of_a_variable_with_no_name_equal(lone):
    def copies():
        dump = subprocess.check_output(
            [BUILD / "tessel", "dump", "--address", lone.address, *PATIENTLY]
        )
        lines = map(json.loads, dump.splitlines())
        return {it["create"]: it["value"] for it in lines if it.get("value") in (5, 7)}

    with tessel.connect(lone.address) as t:
        _limit = t.copied([*t.hosts(), t.new_host()], 5)
        one, other = copies()
        with suppress(subprocess.CalledProcessError):
            lone.ask("set", one, "7", *PATIENTLY)
        assert copies() == {one: 5, other: 5}
