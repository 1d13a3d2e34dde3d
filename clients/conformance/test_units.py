"""Each client's own tests, of what is particular to its language. They need a node."""

import os
import subprocess

import pytest
from clusters import cluster_of
from programs import ROOT

COMMANDS = {
    "go": "go test -buildvcs=false -count 1 .",
    "java": "mvn --batch-mode --quiet surefire:test",
    "typescript": "npm test",
}


@pytest.mark.parametrize("language", COMMANDS)
def test_a_client_passes_its_own_tests(language, tmp_path):
    with cluster_of(1, tmp_path) as cluster:
        environment = os.environ | {"TESSEL_ADDRESS": cluster.address}
        folder = ROOT / "clients" / language
        subprocess.check_call(COMMANDS[language].split(), cwd=folder, env=environment)
