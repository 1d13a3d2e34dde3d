#!/usr/bin/env python3
"""Upgrades a cluster under load, takes it back, upgrades it again and finalises.

OLD and NEW are two `tessel` programs whose formats are one step apart, each with its `tessel-lab`
beside it. This uses only their commands, as docs/upgrading.md tells an operator to. Clients of both
builds run `dispatch` throughout, which checks every answer and accounts for every commit.
"""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

# Only a failing check waits this long, in seconds.
PATIENCE = 120
# A node must never say any of this, whichever build it runs and whichever wrote its folder.
COMPLAINTS = re.compile("damaged|IS LOST|diverge|could not be decoded|panicked|dropped a worker")


def expect(holds, claim):
    if not holds:
        sys.exit(f"FAILED: {claim}")


def contents(folder):
    """Every file of a node's data. The lock only says which process opened it last."""
    files = (path for path in folder.rglob("*") if path.is_file() and path.name != "lock")
    return {path: path.read_bytes() for path in files}


def creating(build: str) -> list[str]:
    """The words by which a build's command sets a name that may be new."""
    has_flag = "--create" in subprocess.check_output([build, "set", "--help"], text=True)
    return ["set", "--create"] if has_flag else ["set"]


class Cluster:
    """Node processes on a loopback address of their own."""

    def __init__(self, folder, size, cleanup):
        self.folder, self.cleanup = folder, cleanup
        self.host = "127." + ".".join(str(random.randint(2, 250)) for _ in range(3))
        self.addresses = [f"{self.host}:{7400 + index}" for index in range(size)]
        self.processes = {}
        folder.mkdir()

    def tessel(self, build, *args):
        env = {**os.environ, "TESSEL_ADDRESS": ",".join(self.addresses)}
        command = [build, *map(str, args)]
        return subprocess.run(command, env=env, capture_output=True, text=True, timeout=PATIENCE)

    def ask(self, build, *args):
        """The JSON that a command prints."""
        done = self.tessel(build, *args, "--json", "--timeout", PATIENCE - 10)
        expect(done.returncode == 0, f"`tessel {args[0]}` succeeds: {done.stderr}")
        return json.loads(done.stdout)

    def refuses(self, words, build, *args):
        done = self.tessel(build, *args)
        expect(done.returncode == 1 and words in done.stderr, f"{args} is refused: {done.stderr}")
        print("   refused:", done.stderr.splitlines()[-1].removeprefix("error: "))

    def data(self, index):
        return self.folder / f"node-{index + 1}"

    def node_args(self, index, data):
        # A small log makes each build write snapshots that the other must read.
        return ["node", "--dir", data, "--listen", self.addresses[index], "--log-limit", "1MiB"]

    def start(self, index, build):
        with open(self.data(index).with_suffix(".log"), "a") as log:
            self.processes[index] = process = subprocess.Popen(
                [build, *self.node_args(index, self.data(index))],
                env={**os.environ, "TESSEL_EXIT_WITH_STDIN": "1"},
                stdin=subprocess.PIPE,
                stderr=log,
            )
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)

    def stop(self, index):
        self.processes[index].terminate()
        expect(self.processes[index].wait(PATIENCE) == 0, f"node {index + 1} stops cleanly")

    def check_logs(self):
        for log in self.folder.glob("*.log"):
            for line in log.read_text().splitlines():
                expect(not COMPLAINTS.search(line), f"{log.name} has no complaint: {line}")


class Load:
    """Runs of `dispatch` by one build's clients. Each has a set length, so it may take a few."""

    def __init__(self, name, build, cluster, options):
        self.name, self.cluster, self.options = name, cluster, options
        self.command = [build, "bench", "dispatch", "--address", ",".join(cluster.addresses)]
        self.command += ["--json", "--warm-up", "1", "--dir", cluster.folder]
        for flag in ("seconds", "workers", "rate", "bins"):
            self.command += [f"--{flag}", str(getattr(options, flag))]
        self.process, self.reports = None, []

    def start(self):
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(self.command, stdout=pipe, stderr=pipe, text=True)
        self.cluster.cleanup.callback(self.process.kill)
        self.said, self.second = [], 0
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()

    def listen(self):
        for line in self.process.stderr:
            self.said.append(line)
            if progress := re.match(r" *(\d+) s ", line):
                self.second = int(progress[1])

    def has_time_left(self):
        return self.process and self.listener.is_alive() and self.second < self.options.seconds - 2

    def wait_until_measuring(self):
        while not self.second and self.listener.is_alive():
            time.sleep(0.02)
        expect(self.second, f"the {self.name} clients start: {''.join(self.said)}")

    def finish(self):
        if not self.process:
            return
        output, self.process = self.process.stdout.read(), None
        self.listener.join()
        expect(output, f"the {self.name} clients report: {''.join(self.said)}")
        report = json.loads(output.splitlines()[-1])
        self.reports.append(report)
        (self.cluster.folder / f"{self.name}-{len(self.reports)}.json").write_text(output)
        # A backlog says only that the machine is too slow, so it matters only in a timed run.
        for check in report["checks"]:
            excused = check["of_backlog"] and not self.options.limit_ms
            expect(check["ok"] or excused, f"{check['claim']}: {check['failure']}")
        errors = report["unreachable_errors"]
        expect(errors == 0, f"the {self.name} clients get no error, but they got {errors}")

    def summarise(self):
        calls = sum(report["tps"] * report["seconds"] for report in self.reports)
        slowest = max(report["max_ms"] for report in self.reports)
        print(f"The {self.name} clients made {calls:.0f} calls. The slowest took {slowest:.0f} ms.")
        return slowest


class Upgrade:
    """The operator."""

    def __init__(self, options, folder, cleanup):
        self.old, self.new = options.old, options.new
        self.options, self.folder, self.cleanup = options, folder, cleanup
        self.cluster = Cluster(folder / "cluster", options.nodes, cleanup)
        builds = {"old": self.old, "new": self.new}
        self.loads = [Load(name, build, self.cluster, options) for name, build in builds.items()]
        self.nodes = range(options.nodes)

    def run(self):
        cluster, old, new = self.cluster, self.old, self.new
        # The newer command must found the cluster in the format that its nodes know.
        for index in self.nodes:
            cluster.start(index, old)
        cluster.ask(new, "init", *cluster.addresses)
        cluster.ask(old, "upgrade", "wait")
        cluster.ask(old, *creating(old), "motto", '"keep going"')
        before = self.expect_stage("current")

        print("Upgrading.")
        self.roll(new, self.nodes[:-1])
        self.expect_stage("mixed")
        cluster.refuses(f"node {len(self.nodes)} must first", new, "upgrade", "finalise")
        self.roll(new, self.nodes[-1:])
        expect(self.expect_stage("ready") == before, "the format waits for the operator")
        cluster.ask(new, "backup", self.folder / "before.backup")

        print("Going back.")
        self.roll(old, self.nodes)
        self.expect_stage("current")

        print("Upgrading again, and finalising.")
        self.keep_loaded()
        with self.stopped(0, then=new):
            shutil.copytree(cluster.data(0), self.folder / "old-disk")
        self.roll(new, self.nodes[1:])
        self.keep_loaded()
        cluster.refuses("nothing was changed", old, "upgrade", "finalise")
        cluster.ask(new, "upgrade", "finalise")
        expect(self.expect_stage("current") != before, "the format has changed")
        cluster.ask(new, "backup", self.folder / "after.backup")

        print("Restarting in the new format.")
        self.roll(new, self.nodes)
        for load in self.loads:
            load.finish()
        status = cluster.ask(new, "status")
        expect(status["healthy"], f"the cluster is healthy: {status['problems']}")
        cluster.check_logs()

        print("Trying the old build where it no longer fits.")
        self.check_old_build_is_refused()
        self.check_backups()

    def keep_loaded(self):
        if not all(load.has_time_left() for load in self.loads):
            for step in (Load.finish, Load.start, Load.wait_until_measuring):
                for load in self.loads:
                    step(load)

    @contextlib.contextmanager
    def stopped(self, index, then):
        self.cluster.stop(index)
        yield
        self.cluster.start(index, then)
        self.cluster.ask(then, "upgrade", "wait")

    def roll(self, build, nodes):
        for index in nodes:
            self.keep_loaded()
            with self.stopped(index, then=build):
                pass
            # Large values cross the links in pieces, and fill the logs.
            for name in self.nodes:
                value = json.dumps(os.urandom(40_000).hex())
                self.cluster.ask(build, *creating(build), f"bulk-{name}", value)
            time.sleep(self.options.pause)

    def expect_stage(self, stage):
        """Returns the cluster's format. The new command must say all that the old one does."""
        old, new = (self.cluster.ask(build, "upgrade", "status") for build in (self.old, self.new))
        agree = all(new.get(field) == it for field, it in old.items())
        expect(agree and new["stage"] == stage, f"the stage is {stage}: {old} {new}")
        return new["format"]

    def check_old_build_is_refused(self):
        cluster, old, later = self.cluster, self.old, "this build knows none after"
        with self.stopped(0, then=self.new):
            before = contents(cluster.data(0))
            cluster.refuses(later, old, *cluster.node_args(0, cluster.data(0)))
            expect(contents(cluster.data(0)) == before, "a refused folder is not changed")
            cluster.refuses(later, old, *cluster.node_args(0, self.folder / "old-disk"))
        joiner = ["--dir", self.folder / "joiner", "--listen", f"{cluster.host}:7399"]
        cluster.refuses(later, old, "node", *joiner, "--join", cluster.addresses[0])
        cluster.refuses(later, old, "drain", 1)
        cluster.refuses(later, old, "backup", self.folder / "never.backup")
        members = cluster.ask(self.new, "status")["nodes"]
        expect([node["standing"] for node in members] == [None] * len(self.nodes), "no one moved")
        expect(cluster.ask(old, "get", "motto")["value"] == "keep going", "old clients are served")

    def check_backups(self):
        """A backup fits the builds that know its format. A dump fits any build."""
        before, after = self.folder / "before.backup", self.folder / "after.backup"
        dump = self.folder / "after.jsonl"
        dump.write_text(self.cluster.tessel(self.new, "dump", after).stdout)
        cases = [(self.old, before), (self.new, before), (self.new, after), (self.old, dump)]
        for number, (build, file) in enumerate(cases):
            lone = Cluster(self.folder / f"restored-{number}", 1, self.cleanup)
            lone.start(0, build)
            if file == dump:
                lone.refuses("this build knows none", self.old, "restore", after, *lone.addresses)
                lone.refuses("the nodes know none", self.new, "restore", after, *lone.addresses)
            lone.ask(build, "restore", file, *lone.addresses)
            expect(lone.ask(build, "get", "motto")["value"] == "keep going", f"{file} is restored")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=os.path.abspath)
    parser.add_argument("new", type=os.path.abspath)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--workers", type=int, default=10, help="of each build")
    parser.add_argument("--rate", type=int, default=200, help="calls a second, from each build")
    parser.add_argument("--bins", type=int, default=10_000, help="for each build")
    parser.add_argument("--seconds", type=int, default=15, help="of each run of `dispatch`")
    parser.add_argument("--pause", type=float, default=0.5, help="seconds between restarts")
    parser.add_argument("--limit-ms", type=float, help="fail if any call takes longer")
    options = parser.parse_args()

    folder = Path(tempfile.mkdtemp(prefix="tessel-upgrade-"))
    print(f"The nodes' folders and logs are in {folder}, and are kept if a check fails.")
    with contextlib.ExitStack() as cleanup:
        upgrade = Upgrade(options, folder, cleanup)
        upgrade.run()
    slowest = max([load.summarise() for load in upgrade.loads])
    expect(slowest <= (options.limit_ms or slowest), f"no call takes over {options.limit_ms} ms")
    shutil.rmtree(folder)
    print("No call failed, and no commit was lost.")


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    main()
