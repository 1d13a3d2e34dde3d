"""Open bugs of alterations, the change feed and the audit log."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from conftest import BUILD, PATIENCE, Cluster, eventually
from machines import StillBroken, known_issue, machines

import tessel


@known_issue
def test_known_issue_an_alterations_copies_do_not_count_against_a_consumer(lone: Cluster) -> None:
    with tessel.connect(lone.address) as t:
        lots = t.ordered_map()
        t.load(lots, ((n, {"count": 1, "label": os.urandom(8000)}) for n in range(500)))
        t.feed("archive", [lots], keep_bytes=1 << 20).close()
        t.alter(lots, counters=["count"])
        t.atomically(lots.remove, 7)
        try:
            [commit] = t.feed("archive", [lots]).next(timeout=PATIENCE)
        except tessel.FeedLost as error:
            raise StillBroken("a consumer that was one change behind was lost") from error
        assert [(it.op, it.key) for it in commit.changes] == [("remove", 7)]


def leave_an_alteration(cluster: Cluster, t: tessel.Tessel) -> tessel.TOrderedMap:
    """A map whose alteration was killed in its first pass, so no commit in flight can end it."""

    def is_building(lots: tessel.TOrderedMap) -> bool:
        shown = cluster.ask("get", lots.id, "--limit", "0")["value"]
        return "alteration" in shown and shown["alteration"]["step"] == "building"

    records = 10_000
    while True:
        lots = t.ordered_map()
        t.load(lots, ((n, {"count": 1, "shelf": n}) for n in range(records)))
        words = ["alter", lots.id, "--counter", "count", "--address", cluster.address]
        with subprocess.Popen([BUILD / "tessel", *words]) as command:
            while command.poll() is None and not is_building(lots):
                pass
            command.kill()
        assert command.returncode in (0, -signal.SIGKILL)
        if is_building(lots):
            return lots
        records *= 2


@known_issue
def test_known_issue_an_alteration_finishes_a_pending_one_first(lone: Cluster) -> None:
    with tessel.connect(lone.address) as t:
        lots = leave_an_alteration(lone, t)
        try:
            assert t.alter(lots, add_indexes={"shelf": ["shelf"]})
        except tessel.Misuse as error:
            assert "resume or cancel" in str(error)
            raise StillBroken("the second alteration was refused") from error


@known_issue
def test_known_issue_an_audit_line_names_a_caller_on_the_nodes_machine(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str]
) -> None:
    for words in [], ["--add", "operator", "--name", "alice"]:
        subprocess.check_call([BUILD / "tessel", "certs", tmp_path, *words])
    monkeypatch.setenv("TESSEL_TLS", str(tmp_path / "node"))
    monkeypatch.delenv("TESSEL_TCP", raising=False)
    log = []

    def audit_lines() -> list[str]:
        log.append(capfd.readouterr().err)
        return [it for it in "".join(log).split("\n")[:-1] if "remove the name" in it]

    with machines(1, tmp_path) as cluster:
        cluster.ask("set", "--create", "prices", "5")
        monkeypatch.setenv("TESSEL_TLS", str(tmp_path / "alice"))
        cluster.output("unset", "prices")
        eventually(audit_lines)
        if "operator CN=alice" not in audit_lines()[0]:
            raise StillBroken("the line has neither the role nor the subject")
