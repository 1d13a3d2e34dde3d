"""`tessel top` shows each language's calls under their bodies' names, or under the given ones."""

import re
import time

import pytest
from clusters import cluster_of, eventually
from harness import Driver
from programs import LANGUAGES

import tessel

#: What each language calls the body of the driver's `other_code`.
DEFAULTS = {
    "rust": r"conformance_driver::[\w:]+",
    "python": r"<lambda>\.<lambda>",
    "go": r"main\..*\.func\d+",
    "java": r"Driver\.\w+",
    "typescript": r".*other_code",
}
NAME = 'restock <b>"été"</b>\n'


@pytest.mark.parametrize("language", LANGUAGES)
def test_calls_are_shown_by_name(language: str, tmp_path) -> None:
    with cluster_of(1, tmp_path) as cluster, Driver(language) as driver:
        driver.ask("connect", cluster.address)
        calls = {}

        def are_all_shown() -> bool:
            driver.ask("other_code", ["new.counter", 0])
            for name in (NAME, "é" * 80):
                driver.ask("named", name, ["new.counter", 0])
            time.sleep(0.1)
            top = cluster.ask("top")
            calls.update({call["name"]: call for call in top["calls"]})
            return len(calls) == 3

        eventually(are_all_shown)
        [default] = set(calls) - {NAME, "é" * 50}
        assert re.fullmatch(DEFAULTS[language], default)
        for call in calls.values():
            assert call["failures"] == 0 and 0 < call["p50_ms"] <= call["p99_ms"]
            assert call["mean_ms"]["disks"] > 0


def test_pythons_own_calls_are_named_after_their_methods(tmp_path) -> None:
    with cluster_of(1, tmp_path) as cluster, tessel.connect(cluster.address) as t:
        names = set()

        def are_all_shown() -> bool:
            t.replace("seats", t.counter(1))
            t.lookup("seats")
            names.update(call["name"] for call in cluster.ask("top")["calls"])
            return len(names) >= 3

        eventually(are_all_shown)
        assert names == {"tessel.counter", "tessel.replace", "tessel.lookup"}
