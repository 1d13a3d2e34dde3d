"""Tests that need a node or a command of the last release. Most are of open bugs.

Pytest collects this file only by name. `scripts/test` runs it once it has built that release.
"""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from conftest import BUILD, PATIENCE, ROOT, Cluster, cluster_of, eventually
from machines import StillBroken, known_issue, random_host

import tessel

NEW = BUILD / "tessel"
OLD = Path(os.environ.get("TESSEL_RELEASED", ROOT / "target/released/debug/tessel"))


def run(program: Path, *words: Any) -> str:
    return subprocess.check_output([program, *words, "--timeout", str(PATIENCE)], text=True)


@contextmanager
def node(program: Path, folder: Path, address: str) -> Iterator[None]:
    with subprocess.Popen([program, "node", "--dir", folder, "--listen", address]) as process:
        try:
            yield
        finally:
            process.kill()


@contextmanager
def serving(program: Path, folder: Path, address: str) -> Iterator[None]:
    """Runs a lone node. The last release founds its cluster, so the upgrade is not finalised."""
    if not folder.exists():
        with node(OLD, folder, address):
            run(OLD, "init", address)
    with node(program, folder, address):
        check = [NEW, "set", "ready", "1", "--address", address]
        eventually(lambda: subprocess.run(check, capture_output=True).returncode == 0)
        yield


def catch_up(folder: Path, address: str) -> None:
    """Runs a continuous backup until it has all that has been committed."""
    words = [NEW, "backup", "--follow", folder, "--address", address, "--timeout", str(PATIENCE)]

    def reach() -> str:
        check = [NEW, "restore", folder, "--check", "--json"]
        report = subprocess.run(check, capture_output=True)
        return "" if report.returncode else json.loads(report.stdout).get("at", "")

    before = reach()
    with subprocess.Popen(words) as follower:
        try:
            eventually(lambda: reach() > before)
        finally:
            follower.send_signal(signal.SIGTERM)
    assert follower.returncode == 0


def dump(address: str) -> list[dict[str, Any]]:
    return [json.loads(line) for line in run(NEW, "dump", "--address", address).splitlines()]


def restored(source: Path, folder: Path) -> list[dict[str, Any]]:
    address = f"{random_host()}:7400"
    with node(NEW, folder, address):
        run(NEW, "restore", source, address)
        return dump(address)


@known_issue
def test_known_issue_a_backup_does_not_go_on_from_a_lost_history_before_finalising(
    tmp_path: Path,
) -> None:
    address = f"{random_host()}:7400"
    data, copy, folder = (tmp_path / it for it in ("data", "copy", "followed"))
    with serving(NEW, data, address):
        catch_up(folder, address)
    shutil.copytree(data / "store", copy)
    with serving(NEW, data, address):
        run(NEW, "set", "lost", "1", "--address", address)
        catch_up(folder, address)
        with tessel.connect(address) as t, t.snapshot() as s:
            lost_until = s.position()
    shutil.rmtree(data / "store")
    copy.rename(data / "store")

    with serving(NEW, data, address), tessel.connect(address) as t:
        busy = t.counter(0)

        def has_passed_it() -> bool:
            t.atomically(busy.add, 1)
            with t.snapshot() as s:
                return s.position() > lost_until

        eventually(has_passed_it)
        catch_up(folder, address)
        assert "lost" not in [it.get("name") for it in dump(address)]
    if "lost" in [it.get("name") for it in restored(folder, tmp_path / "restored")]:
        raise StillBroken("the backup has a name that the cluster has lost")


@known_issue
def test_known_issue_a_restored_lease_is_not_charged_for_an_outage_that_the_last_release_ends(
    tmp_path: Path,
) -> None:
    def left(lines: list[dict[str, Any]]) -> float:
        [seconds] = [it["lease_us"] / 1e6 for it in lines if "lease_us" in it]
        return seconds

    address, data, folder = f"{random_host()}:7400", tmp_path / "data", tmp_path / "followed"
    with serving(NEW, data, address), tessel.connect(address) as t:
        catch_up(folder, address)
        t.register("jobs", jobs := t.work_queue(1))
        t.atomically(jobs.put, 1)
        t.atomically(jobs.claim, 1000)
        time.sleep(1)
    time.sleep(10)
    with serving(OLD, data, address):
        began, live = time.monotonic(), left(dump(address))
        catch_up(folder, address)
        live -= time.monotonic() - began
    charged = live - left(restored(folder, tmp_path / "restored"))
    if charged > 3:
        raise StillBroken(f"the lease has lost {charged} s")


@known_issue
def test_known_issue_the_last_release_shows_a_delayed_job_with_a_priority_as_delayed(
    lone: Cluster,
) -> None:
    with tessel.connect(lone.address) as t:
        t.register("jobs", jobs := t.work_queue(2))
        t.atomically(jobs.put_later, 1, 3600)
        [job], _ = t.atomically(jobs.page, "delayed")
        show = ["jobs", "show", "jobs", job.id, "--address", lone.address]
        assert json.loads(run(OLD, *show))["state"] == "delayed"
        assert t.atomically(jobs.set_priority, job.id, 5)
    if json.loads(run(OLD, *show))["state"] == "leased":
        raise StillBroken("it takes the job for leased")


def test_a_consumer_of_a_copied_variable_can_go_back_to_the_last_release(tmp_path: Path) -> None:
    with cluster_of(2, tmp_path) as cluster, tessel.connect(cluster.addresses[1]) as t:
        t.register("rate", rate := t.copied(t.hosts(), 0))
        read = ["feed", "rate", "--consumer", "report", "--once", "--address", cluster.address]
        run(NEW, *read)
        t.atomically(rate.write, 1)
        assert json.loads(run(OLD, *read))["changes"][0]["value"] == 1


@known_issue
def test_known_issue_a_consumer_goes_on_from_a_seek_of_the_last_release(lone: Cluster) -> None:
    """That release's `seek` only stores the position. Its command would then read too."""

    def old(*words: str) -> str:
        return run(OLD, *words, "--address", lone.address)

    old("set", "dock", "1")
    began = time.monotonic()
    old("feed", "dock", "--consumer", "report", "--once")
    later = time.monotonic() - began + 1
    saved = json.loads(old("get", "tessel/feed/report"))
    # A snapshot that was taken after that read would have had this position.
    cluster, stamp, rest = saved["tessel_feed_position"].split("-", 2)
    position = f"{cluster}-{int(stamp, 16) + int(later * 1e6):016x}-{rest}"
    time.sleep(later + 1)
    old("set", "tessel/feed/report", json.dumps(saved | {"tessel_feed_position": position}))
    old("set", "dock", "2")
    with tessel.connect(lone.address) as t:
        try:
            [change] = t.feed("report", t.lookup("dock")).next(timeout=PATIENCE)[0].changes
        except tessel.FeedLost as error:
            assert "has not given it this position" in str(error)
            raise StillBroken(error) from None
    assert change.value == 2
