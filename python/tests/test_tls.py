"""A process has one identity, so each case is a process of its own."""

import os
import subprocess
import sys

from conftest import BUILD, cluster_of

PROGRAM = """
import multiprocessing, sys, tessel
if sys.argv[2:]:
    tessel.use_identity(sys.argv[2])
with tessel.connect(sys.argv[1]) as t:
    ours, theirs = multiprocessing.Pipe()
    tessel._arrival.PATIENCE_SECONDS = 90
    ours.send(t.var(7))
    assert not tessel._transit._unconfirmed, "the keeper could not connect"
    print(t.atomically(theirs.recv().read))
"""


def run(*arguments, **settings):
    command, env = [sys.executable, "-c", PROGRAM, *arguments], os.environ | settings
    return subprocess.run(command, env=env, capture_output=True, text=True, check=False)


def test_a_worker_needs_a_certificate(tmp_path, monkeypatch):
    subprocess.check_call([BUILD / "tessel", "certs", tmp_path])
    monkeypatch.setenv("TESSEL_TLS", str(tmp_path / "node"))
    monkeypatch.setenv("TESSEL_TCP", "1")
    with cluster_of(1, tmp_path / "data") as cluster:
        worker = str(tmp_path / "worker")
        assert run(cluster.address, TESSEL_TLS=worker).stdout == "7\n"
        assert run(cluster.address, worker, TESSEL_TLS="").stdout == "7\n"
        assert "requires TLS" in run(cluster.address, TESSEL_TLS="").stderr
