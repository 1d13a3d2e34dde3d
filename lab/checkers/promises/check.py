#!/usr/bin/env python3
"""Checks Tessel's promises from outside, on real processes under real faults.

It must run as root, except with `--address`. See README.md.

Exits with 0 if every promise that it judged held, 1 if any was broken, and 2 if the check itself
could not run.
"""

import argparse
import gc
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import namedtuple
from pathlib import Path

import dead_nodes
import depot
import detours
import elastic
import faults
import feeds
import filling
import joins
import judge
import languages
import laters
import load
import repairs
import restarts
import stops
import twins
import upgrade
import visitors
from cluster import TESSEL, Cluster, Machine, SetupFailed, private_scratch, try_machine
from contention import run as contention

import tessel

Worker = namedtuple("Worker", "number role machine process")
RECLAIM_LIMIT, RECOVERY_LIMIT, CALL_LIMIT, UNTIMED_LIMIT = 300, 90, 90, 900

SCENARIOS = faults.SCENARIOS | twins.SCENARIOS | joins.SCENARIOS
SCENARIOS |= detours.SCENARIOS | restarts.SCENARIOS | stops.SCENARIOS
SCENARIOS |= filling.SCENARIOS | dead_nodes.SCENARIOS | elastic.SCENARIOS
SCENARIOS |= repairs.SCENARIOS | visitors.SCENARIOS
FAULTS = {fault.__name__: fault for deck in SCENARIOS.values() for fault in deck}
SPECIAL = SCENARIOS["absence"] + SCENARIOS["stops"] + SCENARIOS["growth"]
SPECIAL += SCENARIOS["pairs"] + SCENARIOS["five"] + SCENARIOS["elastic"]
SPECIAL += SCENARIOS["repairs"] + SCENARIOS["zones"] + SCENARIOS["visitors"]
SCENARIOS["all"] = [fault for fault in FAULTS.values() if fault not in SPECIAL]
DECKS = SCENARIOS | {name: [fault] for name, fault in FAULTS.items()}


def in_background(job):
    thread = threading.Thread(target=job, daemon=True)
    thread.start()
    return thread


class Run:
    def __init__(self, options):
        self.options, self.folder, self.rng = options, options.folder, random.Random(options.seed)
        self.journal = os.open(
            self.folder / "check.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644
        )
        self.workers, self.numbers, self.is_over = {}, itertools.count(), threading.Event()
        self.scratch = private_scratch(self.folder)
        flags = [
            "--reclaim-every",
            options.reclaim_every,
            *self.rng.choice([[], ["--log-limit", "4MiB"]]),
        ]
        if options.contention:
            flags[2:] = contention.NODE_FLAGS
        self.cluster = Cluster(self.scratch, flags, options)
        os.environ.update(
            self.cluster.identity("worker"),
            TESSEL_MACHINE_ID="machine1",
            **({"TESSEL_TCP": "1"} if options.clocks else {}),
        )
        self.machines = [node.machine for node in self.cluster.nodes]
        self.machines += [
            Machine(self.scratch, 100 + n, f"machine{min(n, options.nodes)}") for n in (1, 2)
        ]
        self.spare = Machine(self.scratch, 99, "spare")  # For nodes that stay only during a fault.
        self.record(
            "run",
            arguments=sys.argv[1:],
            seed=options.seed,
            flags=flags,
            heavy=options.bulk or options.flood or options.crowd,
            clocks=options.clocks,
            untimed=options.untimed,
            contention=options.contention,
        )
        load.full_listeners.append(lambda message: self.record("full", message=message))
        self.has_recovered = True
        self.added_variables = 0  # Those that the world gained when an upgrade was finalised.
        self.program = None  # The worker of `--contention` that has joined as one more node.
        self.recovery_limit = contention.TIMEOUT if options.contention else RECOVERY_LIMIT
        self.attempt = load.persist if options.untimed else load.once
        self.call_limit = UNTIMED_LIMIT if options.untimed else CALL_LIMIT

    def record(self, event, **fields):
        os.write(
            self.journal,
            json.dumps(dict(event=event, at=time.monotonic(), **fields)).encode() + b"\n",
        )

    def expect(self, promise, has_held, complaint):
        self.record("expected", promise=promise, complaint=None if has_held else complaint)

    def publish_addresses(self):
        """Tells workers where to make their next connections."""
        (self.folder / "addresses.new").write_text(",".join(self.cluster.addresses()))
        (self.folder / "addresses.new").rename(self.folder / "addresses")

    def last_words(self, node):
        return (self.folder / f"{node.name}.log").read_text().splitlines()[-1:]

    def notice_exit(self, node):
        code = node.process.poll()
        said = code is None or self.last_words(node)
        self.expect("O1", code is None, f"node {node.number} exited by itself, with {code}: {said}")
        return code is not None

    def hire(self, role, machine):
        """Starts a worker. One that is on a node's machine prefers that node, and so uses shared
        memory.
        """
        number, addresses = next(self.numbers), self.cluster.addresses()
        random.Random(f"{self.options.seed} {number}").shuffle(addresses)
        addresses.sort(key=lambda address: not address.startswith(machine.ip + ":"))
        command = [
            sys.executable,
            Path(__file__).with_name("worker.py"),
            role,
            number,
            self.options.seed,
            self.folder,
            ",".join(addresses),
        ]
        process = machine.run(
            ["nice"] * (role == "flood") + command,
            self.folder / f"worker{number}.log",
            THINK=str(self.options.think),
            TIMED=str(int(not self.options.untimed)),
        )
        self.workers[number] = Worker(number, role, machine, process)
        self.record("hired", worker=number, role=role, machine=machine.ip)
        return self.workers[number]

    def hire_languages(self):
        """Starts two workers in each language: one on a node's machine, and one elsewhere."""
        return [
            self.hire(language, machine)
            for n, language in enumerate(self.options.languages)
            for machine in (self.machines[n % self.options.nodes], self.machines[-1 - n % 2])
        ]

    def fire(self, worker):
        code = worker.process.poll()
        self.expect("O1", code is None, f"worker {worker.number} exited by itself, with {code}")
        worker.process.kill()
        worker.process.wait()
        self.record("killed", worker=self.workers.pop(worker.number).number)

    def await_workers(self, event, workers):
        """Waits for each worker to make the file that says that it has reached `event`."""
        deadline = time.monotonic() + self.call_limit
        for worker in workers:
            mark = self.folder / f"worker{worker.number}.{event}"
            while (
                not mark.exists() and time.monotonic() < deadline and worker.process.poll() is None
            ):
                time.sleep(0.1)
            self.expect(
                "G2",
                mark.exists(),
                f"worker {worker.number} ({worker.role}) had not reached `{event}` after "
                f"{self.call_limit} s, or had exited (its code is {worker.process.poll()})",
            )
        return all((self.folder / f"worker{worker.number}.{event}").exists() for worker in workers)

    def measure_stalls(self, core):
        os.sched_setaffinity(0, {core})
        while True:
            began = time.monotonic()
            time.sleep(0.01)
            if time.monotonic() - began > 0.06:
                self.record("stall", began=began, core=core)

    def measure_cores(self):
        """Records, every second, the shares of this check's cores that were idle, and that a
        hypervisor stole.
        """
        cores, last = {f"cpu{core}" for core in os.sched_getaffinity(0)}, [0] * 8
        while True:
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            ticks = [
                sum(int(row[column]) for row in rows if row[0] in cores) for column in range(1, 9)
            ]
            spent, last = [now - then for now, then in zip(ticks, last, strict=False)], ticks
            self.record(
                "cores", idle=spent[3] / max(1, sum(spent)), stolen=spent[7] / max(1, sum(spent))
            )
            time.sleep(1)

    def trouble_workers(self):
        rng = random.Random(self.options.seed + 1)
        while not self.is_over.wait(rng.uniform(1, 5)):
            worker = rng.choice(
                [
                    worker
                    for worker in self.workers.values()
                    if worker.role in ("mixed", "shipper", "picker", "bulk", "parker")
                ]
            )
            # Only time shows that a killed worker's last commit is no longer on its way.
            if worker.role != "parker" and rng.random() < 0.5 and not self.options.untimed:
                self.fire(worker)
                self.hire(worker.role, worker.machine)
            else:
                began = time.monotonic()
                worker.process.send_signal(signal.SIGSTOP)
                self.is_over.wait(rng.choice([0.1, 1, 4, 12]))
                worker.process.send_signal(signal.SIGCONT)
                self.record("worker_paused", worker=worker.number, began=began)

    def take_backups(self):
        for serial in itertools.takewhile(lambda _: not self.is_over.wait(7), itertools.count()):
            file, began = self.scratch / f"backup{serial}", time.monotonic()
            done = (
                self.cluster.command("dump") if serial % 2 else self.cluster.command("backup", file)
            )
            if serial % 2 and done.returncode == 0:
                file.write_text(done.stdout)
            elif serial % 2 == 0:
                self.expect(
                    "D6",
                    done.returncode == 0 or not file.exists(),
                    f"a backup that failed left {file.name}",
                )
                self.expect(
                    "X2",
                    done.returncode or not file.stat().st_mode & 0o077,
                    "others can read a backup",
                )
            self.record(
                "backup",
                file=file.name,
                began=began,
                error=done.stderr[-300:] if done.returncode else None,
            )

    def save_folders(self):
        stops.save_folders(faults.Trouble(self, self.rng))

    def trouble_nodes(self):
        """Deals faults one at a time, each once the cluster has recovered from the last."""
        deck = [fault for name in self.options.scenarios for fault in DECKS[name]]
        deadline, hand = time.monotonic() + self.options.seconds, []
        owed = len(deck) * self.options.each
        while deck and self.has_recovered and (time.monotonic() < deadline or owed > 0):
            owed -= 1
            time.sleep(self.rng.uniform(0.3, 2.5))
            hand = hand or self.rng.sample(deck, len(deck))
            self.deal(hand.pop())
        if self.has_recovered:
            time.sleep(max(0, deadline - time.monotonic()))

    def deal(self, fault):
        trouble, began = faults.Trouble(self, random.Random(self.rng.random())), time.monotonic()
        fault(trouble)
        mended = time.monotonic()
        self.publish_addresses()
        self.await_recovery("served", mended)
        self.record(
            "fault",
            name=fault.__name__,
            details=trouble.details,
            began=began,
            mended=mended,
            severe=trouble.severe,
            cut_off=[machine.ip for machine in trouble.cut_off],
            paused=[node.address for node in trouble.paused_nodes],
        )
        status = self.await_recovery("healthy", mended)
        self.has_recovered = bool(status.get("healthy"))
        self.record(
            "recovery",
            name=fault.__name__,
            details=trouble.details,
            mended=mended,
            status=None if self.has_recovered else status,
        )

    def await_recovery(self, key, mended):
        """A node that exits meanwhile is a broken promise. It is started again, with `--peers`, so
        that the run goes on.
        """
        while (
            not (status := self.cluster.wait_until(key, 1)).get(key)
            and time.monotonic() < mended + self.recovery_limit
        ):
            for node in filter(self.notice_exit, self.cluster.nodes):
                node.has_joined = False
                self.cluster.start(node)
        return status

    def probe_security(self):
        node, cluster = self.cluster.nodes[0], self.cluster
        self.expect("X2", not node.folder.stat().st_mode & 0o077, "others can read a node's folder")
        exposed = cluster.command(
            "node",
            "--dir",
            self.scratch / "exposed",
            "--listen",
            "10.9.0.254:7400",
            role=None,
            limit=60,
        )
        self.expect(
            "X2", exposed.returncode not in (0, 124), "a node listened beyond loopback, with no TLS"
        )
        orders = [
            "drain 1 --no-wait",
            "remove 1 --gone --no-wait",
            "gone machine1 --for-good",
            "override --gone 2 --accept-data-loss",
        ]
        for role, words in (
            [(None, "names"), (None, "status"), *(("worker", order) for order in orders)]
            if self.options.tls
            else []
        ):
            done = cluster.command(*words.split(), "--timeout", 1, role=role)
            self.expect(
                "X1",
                done.returncode != 0,
                f"`tessel {words}` worked with the certificate of: {role}",
            )

    def variables(self):
        status = self.cluster.ask("status")
        return (
            status["live_variables"] + status["dormant_variables"] if status.get("served") else None
        )

    def await_reclaiming(self, stage, most):
        if not self.cluster.wait_until("served", 10).get("served"):
            return
        began = time.monotonic()
        while (
            (count := self.variables()) is None or count > most
        ) and time.monotonic() - began < RECLAIM_LIMIT:
            time.sleep(0.5)
        self.record("reclaimed", stage=stage, began=began, count=count, most=most)
        if count is None or count > most:
            (self.folder / f"garbage-{stage}.jsonl").write_text(
                self.cluster.command("dump").stdout + self.cluster.command("status").stdout
            )

    def await_dormancy(self, hoarder):
        hoarded = json.loads(
            (self.folder / f"worker{hoarder.number}.jsonl").read_text().splitlines()[-1]
        )
        while (
            "link" in hoarded
            and (state := self.cluster.ask("why", hoarded["link"]).get("state")) == "live"
        ):
            if time.monotonic() > hoarded["at"] + RECLAIM_LIMIT:
                break
            time.sleep(1)
        self.expect(
            "R3",
            "link" not in hoarded or state != "live",
            "a paused worker's variable was still in memory after 5 minutes",
        )

    def survey(self, of, addresses, receipts):
        try:
            with self.attempt(tessel.connect, addresses) as t:
                self.record("survey", of=of, state=load.survey(t, receipts, self.attempt))
        except Exception as error:
            self.record("survey", of=of, error=repr(error))

    def survey_backup(self, name, nodes, receipts):
        """Restores a backup or a dump into a new cluster, and surveys that."""
        command = [
            TESSEL,
            "up",
            "--json",
            "--nodes",
            str(nodes),
            "--restore",
            self.scratch / name,
            "--dir",
            self.scratch / f"{name}.restored",
        ]
        with open(self.folder / "restore.log", "a") as log:
            restored = subprocess.Popen(
                command,
                stdout=subprocess.PIPE,
                stderr=log,
                env=os.environ | self.cluster.identity("node"),
            )
        if ready := restored.stdout.readline():
            self.survey(name, [node["address"] for node in json.loads(ready)["nodes"]], receipts)
        else:
            self.record("survey", of=name, error="it could not be restored: see restore.log")
        restored.terminate()
        restored.wait()

    def go_untimed(self):
        """A run with only those steps whose outcome does not depend on the machine's speed."""
        with load.persist(tessel.connect, self.cluster.addresses()) as t:
            load.persist(load.create_world, t)
            load.persist(load.extend_world, t)
        workers = [self.hire("mixed", machine) for machine in self.machines]
        workers += [self.hire("shipper", machine) for machine in self.machines[-3:-1]]
        workers += [self.hire("picker", machine) for machine in self.machines[-3:-1]]
        workers += [self.hire("stocker", self.machines[-1])] if self.options.shelves else []
        self.await_workers("ready", workers + self.hire_languages())
        self.probe_security()
        self.cause_trouble(self.trouble_workers)
        self.await_workers("stop", self.workers.values())
        self.audit(judge.Record(judge.read_events(self.folder)))
        for node in self.cluster.nodes:
            self.notice_exit(node)

    def go_contend(self):
        self.await_recovery("healthy", time.monotonic())
        stuck = contention.conduct(self.options, TESSEL, self)
        self.expect("G2", not stuck, stuck)
        for node in self.cluster.nodes:
            self.notice_exit(node)

    def cause_trouble(self, *meanwhile):
        """Deals the faults, with each of `meanwhile` on a thread. Then tells workers to stop."""
        threads, self.feed_audit = list(map(in_background, meanwhile)), None
        if self.options.old:
            self.trouble_nodes()
            if self.has_recovered:
                self.deal(upgrade.finalise)
        if self.options.feed and self.has_recovered:
            self.feed_audit = feeds.Audit(self)
            threads.append(in_background(self.feed_audit.trouble))
        self.trouble_nodes()
        self.is_over.set()
        for thread in threads:
            thread.join()
        self.record("load_ended")
        (self.folder / "stop").touch()

    def go(self):
        options, cluster, local, remote = (
            self.options,
            self.cluster,
            self.machines[:-2],
            self.machines[-2:],
        )
        self.publish_addresses()
        with tessel.connect(cluster.addresses()) as t:
            load.create_world(t)
            if not options.old:
                load.extend_world(t)
        time.sleep(0.5)
        baseline = self.variables()
        hoarder = self.hire("hoarder", self.rng.choice(self.machines))
        for role, machines in [
            ("mixed", self.machines),
            ("parker", local[:2] + remote),
            ("shipper", local[-2:] + remote[:1]),
            ("picker", local[:2] + remote[1:]),
            ("bulk", [local[-1], remote[0]] * options.bulk),
            ("flood", [local[0], local[-1], remote[1]] * options.flood),
            ("crowd", [remote[0]] * options.crowd),
            ("bystander", [local[-1]] * options.crowd),
            ("handles", [local[0], remote[1]] * options.handles),
            ("stocker", [remote[1]] * options.shelves),
            ("pager", [remote[0]] * options.pages),
        ]:
            for machine in machines:
                self.hire(role, machine)
        self.hire_languages()
        for core in sorted(os.sched_getaffinity(0))[:16]:
            threading.Thread(target=self.measure_stalls, args=(core,), daemon=True).start()
        threading.Thread(target=self.measure_cores, daemon=True).start()
        self.probe_security()
        self.await_workers("hoarded", [hoarder])
        hoarder.process.send_signal(signal.SIGSTOP)
        self.cause_trouble(self.trouble_workers, self.take_backups)
        if self.has_recovered:
            self.await_dormancy(hoarder)
        hoarder.process.send_signal(signal.SIGCONT)
        have_stopped = self.await_workers("stop", self.workers.values())
        record = judge.Record(judge.read_events(self.folder))
        self.audit(record)
        if not (self.has_recovered and have_stopped):
            return  # The run has failed, and no one can say what should be garbage.
        record = judge.Record(judge.read_events(self.folder))  # The audit has added to it.
        baseline += 1 + self.added_variables  # The export is a variable too.
        self.await_reclaiming(
            "idle", baseline + record.links_held() + laters.kept_by_doubts(record)
        )
        (self.folder / "exit").touch()
        # Half of the workers exit, and the others are killed with their handles.
        self.await_workers("exit", list(self.workers.values())[::2])
        for worker in self.workers.values():
            worker.process.kill()
        self.await_reclaiming(
            "exited", baseline + sum(event["links"] for event in record.events["exported"])
        )
        for node in cluster.nodes:
            self.notice_exit(node)
        self.record("last_status", status=cluster.ask("status"))

    def audit(self, record):
        """Resolves each doubt a second time, and surveys the final state and some backups."""
        if self.feed_audit and self.has_recovered:
            self.feed_audit.judge(record.events["fault"])
        try:
            with self.attempt(tessel.connect, self.cluster.addresses()) as t:
                for call in (call for call in record.calls.values() if call.outcome == "InDoubt"):
                    try:
                        limit = None if self.options.untimed else 20
                        answer = self.attempt(t.resolve, call.end["doubt"], timeout=limit)
                        self.record("resolved", call=call.id, answer=answer, by_owner=False)
                        if answer is True and any(op[0] == "later" for op in call.ops):
                            told = self.attempt(
                                t.resolve_with_results, call.end["doubt"], timeout=limit
                            )
                            got = [depot.plain(later.get()) for later in told]
                            self.record("results", call=call.id, got=got, by_owner=False)
                    except tessel.Forgotten as error:
                        # A killed worker's outcome may be dropped between the two questions too.
                        self.record("resolved", call=call.id, answer=repr(error), by_owner=False)
        except tessel.Error as error:
            self.expect("E3", False, f"a healed cluster could not resolve a doubt: {error!r}")
        receipts, backups = (
            sorted(record.receipt_names()),
            [event["file"] for event in record.events["backup"] if not event["error"]],
        )
        surveys = [
            threading.Thread(target=self.survey, args=("final", self.cluster.addresses(), receipts))
        ]
        surveys += [
            threading.Thread(
                target=self.survey_backup, args=(name, self.rng.randint(1, 4), receipts)
            )
            for name in self.rng.sample(backups, min(4, len(backups)))
            + ["followed"] * bool(self.feed_audit and self.has_recovered)
        ]
        for survey in surveys:
            survey.start()
        for survey in surveys:
            survey.join()
        gc.collect()


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "scenarios",
        nargs="*",
        help=f"any of: {', '.join(SCENARIOS)}; or single faults: {', '.join(FAULTS)}",
    )
    parser.add_argument(
        "--seed",
        type=int,
        default=random.getrandbits(24),
        help="repeats the faults and the calls, but not their timing",
    )
    parser.add_argument(
        "--seconds", type=float, default=90, help="how long to go on starting faults"
    )
    parser.add_argument(
        "--each",
        type=int,
        help="go on until each fault has been dealt this often: 0, or 1 with --contention",
    )
    parser.add_argument(
        "--untimed", action="store_true", help="judge only what does not depend on time"
    )
    parser.add_argument(
        "--try-machine", action="store_true", help="only find out whether the check can run here"
    )
    parser.add_argument(
        "--nodes",
        type=int,
        default=5,
        choices=range(1, 21),
        help="with fewer than 3, use only power_twice, power_several, kill_several and twin_wakes",
    )
    parser.add_argument(
        "--hosts", type=int, help="found the cluster with spare hosts, to this many"
    )
    parser.add_argument("--replicas", type=int, help="found the cluster with this many")
    parser.add_argument(
        "--old",
        type=os.path.abspath,
        help="the last release's command: deal the faults to mixed releases, finalise, deal again",
    )
    parser.add_argument(
        "--grown", action="store_true", help="found one node alone, and have the others join"
    )
    parser.add_argument(
        "--contention",
        action="store_true",
        help="use the other load: every kind against a model, the fast paths, and a program node",
    )
    parser.add_argument("--workers", type=int, default=5, help="the ordinary ones of --contention")
    parser.add_argument(
        "--address", help="put that load on this running cluster, whose faults are yours to inject"
    )
    parser.add_argument(
        "--bulk",
        action="store_true",
        help="add 1 MiB values, 7 MiB transactions, and some over the limits",
    )
    parser.add_argument(
        "--flood", action="store_true", help="add 12,000 calls that are always open"
    )
    parser.add_argument(
        "--crowd", action="store_true", help="add 12,000 calls on one connection and one variable"
    )
    parser.add_argument(
        "--handles", action="store_true", help="add programs that close, fork and exit with handles"
    )
    parser.add_argument(
        "--shelves",
        action="store_true",
        help="add a worker that loads records, and has some expire",
    )
    parser.add_argument(
        "--pages",
        action="store_true",
        help="add a worker that goes through a changing map by pages",
    )
    parser.add_argument(
        "--feed", action="store_true", help="add a consumer of the feed, and a continuous backup"
    )
    parser.add_argument(
        "--languages",
        type=lambda names: languages.LANGUAGES if names == "all" else names.split(","),
        default=[],
        help=f"add workers that use these clients: all, or some of {','.join(languages.LANGUAGES)}",
    )
    parser.add_argument("--tls", action="store_true", help="use certificates, and test their roles")
    parser.add_argument(
        "--clocks",
        action="store_true",
        help="give each node a new monotonic clock at each start; all workers then use TCP",
    )
    parser.add_argument(
        "--think", type=float, default=0.02, help="a task's mean pause between calls, in seconds"
    )
    parser.add_argument(
        "--reclaim-every",
        type=float,
        help="the nodes' setting: 1, or 2 with --contention; their own default is 20",
    )
    parser.add_argument(
        "--folder",
        type=Path,
        help="a new folder for the record; by default a temporary one, kept only on failure",
    )
    options = parser.parse_args()
    options.contention |= bool(options.address)
    usual = ["stops" if options.contention else "all"] + ["growth"] * options.grown
    options.scenarios = options.scenarios or usual
    options.each = int(options.contention) if options.each is None else options.each
    options.reclaim_every = options.reclaim_every or (2 if options.contention else 1)
    extras = ("bulk", "flood", "crowd", "handles", "pages", "shelves", "feed", "languages", "tls")
    for name in extras:
        if options.contention and getattr(options, name):
            parser.error(f"--{name} is for the usual load, and not for --contention")
    if options.old and (options.contention or options.untimed or options.shelves):
        parser.error("--contention, --untimed and --shelves do not go with --old")
    if options.grown and (options.address or options.nodes < 3):
        parser.error("--grown needs three or more nodes of the check's own")
    if {"growth", "lone_folder"} & set(options.scenarios) and not options.grown:
        parser.error("`growth` and `lone_folder` need --grown")
    if "five" in options.scenarios and options.nodes < 5:
        parser.error("`five` needs --nodes 5 or more")
    if unknown := set(options.scenarios) - set(DECKS):
        parser.error(f"there is no such scenario or fault: {unknown}")
    if unknown := set(options.languages) - set(languages.LANGUAGES):
        parser.error(f"there is no client in: {unknown}")
    return options


def main():
    options = parse_options()
    # As the first process of its namespaces, it takes every process, link and mount with it.
    if os.getpid() != 1 and not options.address:
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--pid",
                "--mount-proc",
                "--kill-child=SIGTERM",
                sys.executable,
                *sys.argv,
                "--seed",
                str(options.seed),
            ],
        )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if options.try_machine:
        try:
            try_machine()
        except (SetupFailed, OSError) as error:
            print(f"The check cannot run on this machine: {error}")
            return 2
        return 0
    is_temporary = not options.folder
    options.folder = (
        Path(tempfile.mkdtemp(prefix="promise-check-"))
        if is_temporary
        else options.folder.resolve()
    )
    options.folder.mkdir(parents=True, exist_ok=is_temporary)
    print(
        f"seed {options.seed}, {' '.join(options.scenarios)}, recorded in {options.folder}",
        flush=True,
    )
    has_held = visit(options) if options.address else host(options)
    if has_held and is_temporary:
        shutil.rmtree(options.folder)
    return 0 if has_held else 1


def visit(options):
    """Loads a cluster that is not the check's own. Returns whether the promises held."""
    stuck = contention.conduct(options, TESSEL)
    events = [
        dict(event="run", at=0, seed=options.seed, untimed=options.untimed, contention=True),
        dict(event="expected", at=0, promise="G2", complaint=stuck),
    ]
    (options.folder / "check.jsonl").write_text("".join(json.dumps(it) + "\n" for it in events))
    return judge.report(options.folder)


def host(options):
    """Starts a cluster, and loads and troubles it. Returns whether the promises held."""
    run = Run(options)
    if options.contention:
        run.go_contend()
    elif options.untimed:
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        signal.alarm(2 * UNTIMED_LIMIT)  # Its calls never give up, so a hang has to end here.
        run.go_untimed()
    else:
        run.go()
    for node in run.cluster.nodes:
        node.process.kill()
    has_held = judge.report(options.folder)
    if has_held:
        subprocess.run(["umount", "--lazy", run.scratch])
    return has_held


if __name__ == "__main__":
    try:
        code = main()
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        code = 2
    sys.stdout.flush()
    os._exit(code)
