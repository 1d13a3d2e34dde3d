"""A process has one identity, so each case is a process of its own."""

import os
import shutil
import subprocess
import sys
from contextlib import ExitStack
from datetime import datetime, timezone
from pathlib import Path

import pytest
from conftest import BUILD, PATIENCE, cluster_of
from machines import expect_within, known_issue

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


@known_issue
def test_known_issue_a_continuous_backup_takes_up_new_certificates(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    certs, data, folder = (tmp_path / it for it in ("certs", "data", "followed"))
    monkeypatch.setenv("TESSEL_TLS", str(certs / "node"))
    monkeypatch.setenv("TESSEL_TCP", "1")

    def goes_on() -> bool:
        check = [BUILD / "tessel", "restore", folder, "--at", moment, "--trust-clocks", "--check"]
        return subprocess.run(check, capture_output=True).returncode == 0

    subprocess.check_call([BUILD / "tessel", "certs", certs], env={})
    with ExitStack() as stack:
        with cluster_of(1, data) as cluster:
            words = [BUILD / "tessel", "backup", "--follow", folder, "--address", cluster.address]
            follower = subprocess.Popen([*words, f"--timeout={PATIENCE}"], stdout=subprocess.PIPE)
            stack.callback(stack.enter_context(follower).kill)
            assert b"can restore" in follower.stdout.readline()
        shutil.rmtree(certs)
        subprocess.check_call([BUILD / "tessel", "certs", certs], env={})
        with cluster_of(1, data) as again:
            assert again.address == cluster.address
            moment = datetime.now(timezone.utc).isoformat()
            expect_within(8, "the backup goes on", goes_on)
