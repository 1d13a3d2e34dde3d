"""The Python parts of the benchmark `orders`."""

import json
import runpy
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BUILD

RESULT = Path(__file__).parents[2] / "lab/bench/python/postgres_result.py"


@pytest.mark.parametrize("load", ["", "--rate 20"])
def test_orders_from_python_pass_their_checks(load: str) -> None:
    flags = f"--skus 500 --workers 2 --in-flight 4 --warm-up 0 --seconds 2 --json {load}".split()
    command = [
        BUILD / "tessel",
        "bench",
        "orders",
        "--client",
        "python",
        "--python",
        sys.executable,
    ]
    result = json.loads(subprocess.check_output([*command, *flags]).splitlines()[-1])
    assert result["ok"] and "submit" in result["kinds"]


def test_each_check_of_the_run_on_postgres_notices_its_fault() -> None:
    module = runpy.run_path(str(RESULT))

    def failures(
        kinds: str = "submit look claim pick",
        lot: int = 1,
        taken: int = 2,
        picks: int = 1,
        jobs: int = 0,
    ) -> list[int]:
        start, lines = {(0, 0): (9, 10), (0, 1): (3, 10)}, [(0, lot, 2)]
        calls = [module["Call"](kind, "key", 0, 0, 0, lines) for kind in kinds.split()]
        lots = start | {(0, lot): (start[0, lot][0], 10 - taken)}
        end = module["Contents"](lots, {"key": (lines, picks)}, jobs)
        return [n for n, ok in enumerate(module["checks"](start, calls, end).values()) if not ok]

    assert failures() == []
    assert failures("submit submit claim pick") == [0]
    assert failures(lot=0) == [1]
    assert failures(taken=4) == [2]
    assert failures(picks=0) == [3]
    assert failures("submit claim claim pick") == [4]
    assert failures(jobs=1) == [4]
