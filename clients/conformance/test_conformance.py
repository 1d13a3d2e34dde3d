"""Runs every case in cases/ in every language, or in every pair if the case has two."""

import itertools
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
import yaml
from clusters import cluster_of
from harness import Driver, Run
from programs import BUILD, LANGUAGES


class Loader(yaml.SafeLoader):
    """Reads `!key [1, 2]` as a list that can be a map's key."""


Loader.add_constructor("!key", lambda loader, node: tuple(loader.construct_sequence(node)))


def runs():
    for path in sorted(Path(__file__).with_name("cases").glob("*.yaml")):
        for case in yaml.load(path.read_text(encoding="utf-8"), Loader):
            assert set(case) <= {"case", "steps", "except", "cluster", "connect"}
            assert set(case.get("except", ())) < set(LANGUAGES)
            languages = [it for it in LANGUAGES if it not in case.get("except", ())]
            actors = 2 if any("by" in step for step in case["steps"]) else 1
            for chosen in itertools.product(languages, repeat=actors):
                name = f"{path.stem}: {case['case']}: {' and '.join(chosen)}"
                yield pytest.param(case, chosen, id=name)


@contextmanager
def start_cluster(sort, folder):
    assert sort in ("one node", "three nodes", "reclaiming", "tls")
    nodes, settings, identity = 3 if sort == "three nodes" else 1, {}, ""
    if sort == "reclaiming":
        settings = {"TESSEL_RECLAIM_EVERY": "0.1", "TESSEL_KEEP_OUTCOMES": "2"}
    with pytest.MonkeyPatch.context() as patch:
        if sort == "tls":
            subprocess.check_call([BUILD / "tessel", "certs", folder], stdout=subprocess.DEVNULL)
            patch.setenv("TESSEL_TLS", str(folder / "node"))
            patch.setenv("TESSEL_TCP", "1")
            identity = str(folder / "worker")
        with cluster_of(nodes, folder / "data", **settings) as cluster:
            cluster.identity, cluster.empty = identity, cluster.ask("status")["live_variables"]
            yield cluster


@pytest.fixture(scope="session")
def shared(tmp_path_factory):
    """The cluster and the drivers that are shared by the cases that inject no fault."""
    with ExitStack() as stack:
        cluster = stack.enter_context(start_cluster("three nodes", tmp_path_factory.mktemp("all")))
        drivers = {}

        def driver(language, seat):
            if (language, seat) not in drivers:
                drivers[language, seat] = stack.enter_context(Driver(language))
                drivers[language, seat].ask("connect", cluster.addresses[seat])
            drivers[language, seat].ask("reset")
            return drivers[language, seat]

        yield cluster, driver


@pytest.mark.parametrize(("case", "languages"), list(runs()))
def test_case(case, languages, request, tmp_path):
    with ExitStack() as stack:
        if "cluster" in case:
            cluster = stack.enter_context(start_cluster(case["cluster"], tmp_path))
            drivers = [stack.enter_context(Driver(it, TESSEL_TLS="")) for it in languages]
            for driver in drivers if case.get("connect", True) else ():
                driver.ask("connect", cluster.address)
        else:
            cluster, driver = request.getfixturevalue("shared")
            drivers = [driver(language, seat) for seat, language in enumerate(languages)]
        Run(cluster, drivers).carry_out(case["steps"])


@pytest.mark.parametrize(
    "change",
    [
        ["var.write", "$var", 1],
        ["take_later", "$queue"],
        ["claim_later", ["seconds", 60], "$jobs"],
        ["map.insert", "$map", 1, 1],
        ["name.register", "~/name", "$var"],
    ],
)
def test_the_harness_notices_an_error_that_follows_a_commit(shared, change):
    cluster, driver = shared
    steps = [
        {"tx": ["do", ["let", "var", ["new.var", 0]], ["let", "map", ["new.map"]]]},
        {"tx": ["queue.push", ["let", "queue", ["new.queue"]], 1]},
        {"tx": ["work-queue.put", ["let", "jobs", ["new.work_queue", 1]], 1]},
        {"do": ["do", ["atomically", change], ["atomically", ["retry"]]], "fails": "Misuse"},
    ]
    with pytest.raises(AssertionError, match="an error changed"):
        Run(cluster, [driver("python", 0)]).carry_out(steps)
