"""Records what clients send and get back while nodes fail, and checks that against the promises."""

import argparse
import json
import os
import random
import shutil
import signal
import socket
import sys
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from time import monotonic, sleep

import tessel

from . import jobs, load, safety, specialists, timing
from .backups import Backups
from .faults import TIMEOUT, Nodes, Stuck, Workers, ask, holding, line_from, until
from .growth import FIRST_VARIABLE, GrownNodes
from .load import persist
from .record import Journal, Record, events_in
from .worker import meter

RECLAIMED_WITHIN = 300


def parse():
    parser = argparse.ArgumentParser(prog="outside", description=__doc__)
    add = parser.add_argument
    add("--tessel", default="tessel", help="the command")
    add("--address", help="drive this running cluster, whose faults are yours to inject")
    add("--nodes", type=int, default=5, help="or else start this many")
    add("--grown", action="store_true", help="found one of them alone, and have the others join")
    add("--workers", type=int, default=5)
    add("--seconds", type=float, default=60, help="at least: each fault is dealt once")
    add("--faults", nargs="+", default=[], help="deal nodes only these, such as kill_node old_disk")
    add("--seed", type=int, default=random.randrange(1 << 32), help="repeats the faults")
    add("--untimed", action="store_true", help="report what was late, but do not fail for it")
    add("--folder", type=Path, help="keep the record and the logs in this new folder")
    add("--recheck", type=Path, metavar="FOLDER", help="only check the record of an earlier run")
    return parser.parse_args()


def watch_machine(journal, folder):
    file = os.open(folder / "meter", os.O_WRONLY | os.O_CREAT)

    def flush():
        sleep(0.02)
        os.pwrite(file, b".", 0)
        os.fdatasync(file)

    threading.Thread(target=meter, args=(journal, None, flush), daemon=True).start()


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Run:
    def __init__(self, options, folder, stack):
        self.options, self.folder, self.journal = options, folder, Journal(folder, "conductor")
        watch_machine(self.journal, folder)
        self.nodes, prefix = None, f"outside/{random.getrandbits(32):x}/"
        if not options.address:
            kind = GrownNodes if options.grown else Nodes
            self.nodes = kind(self.journal, options.seed, options.tessel, folder, options.nodes)
            stack.enter_context(closing(self.nodes)).heal()
            if options.grown:
                self.nodes.grow()
        self.addresses = self.nodes.addresses if self.nodes else options.address.split(",")
        self.workers = Workers(self.journal, options.seed, folder, self.addresses, prefix + "world")
        stack.enter_context(closing(self.workers))
        self.t = t = stack.enter_context(tessel.connect(self.addresses))
        hosts = set(t.hosts())
        if self.nodes:
            program = {"folder": str(folder / "program"), "listen": free_address()}
            self.nodes.program = self.workers.start("work", program)
            hosts.add(int(line_from(self.nodes.program)))
        self.world = persist(t.atomically, load.make_world, sorted(hosts), prefix)
        self.world["jobs"] = persist(t.atomically, jobs.make, sorted(hosts))
        if options.grown:
            self.world["registers"]["elder"] = persist(t.lookup, FIRST_VARIABLE)
        persist(t.atomically, lambda tx: tx.register(prefix + "world", tx.var(self.world)))

    def go(self):
        sleepers = [self.workers.start("sleep") for _ in range(2 * self.options.workers)]
        held, began = [holding(sleeper) for sleeper in sleepers], monotonic()
        for sleeper in sleepers:
            sleeper.send_signal(signal.SIGSTOP)
        roles = ["flood", "crowd", "scheduler", "scheduler", *specialists.ROLES]
        for role in roles + ["work"] * self.options.workers:
            self.workers.start(role)
        if self.options.grown:
            self.workers.start("elder")
        print(f"running with seed {self.options.seed}, in {self.folder}", file=sys.stderr)
        backups = Backups(self.options.tessel, self.addresses, self.folder)
        with backups.taking():
            self.deal_faults()
        print("the faults should end now; letting the calls end", file=sys.stderr)
        is_overdue = monotonic() - began > RECLAIMED_WITHIN
        self.await_states(held, ["dormant"] if is_overdue else ["dormant", "live"])
        for sleeper in sleepers:
            sleeper.send_signal(signal.SIGCONT)
        self.end_calls()
        backups.restore(self.journal, self.workers.name)
        if not self.nodes:
            self.journal.note("fault", kind="unknown", began=began, excuses=["all"])
        with ThreadPoolExecutor(1) as pool, self.t:
            audited = pool.submit(audit, self.t, self.world, self.journal, self.folder)
            until(audited.done, "reading the final state", 600)
        # Elsewhere, a killed worker may be on a machine where no node can see that it has gone.
        self.await_states(audited.result(), ["gone"] if self.nodes else ["gone", "dormant"])

    def deal_faults(self):
        nodes, workers = self.nodes, self.workers
        if not nodes:
            return workers.deal(monotonic() + self.options.seconds, workers.deck)
        nodes.deal(0, [nodes.save_folders])
        end = monotonic() + self.options.seconds
        deck = [getattr(nodes, name) for name in self.options.faults] or nodes.deck
        with ThreadPoolExecutor(1) as pool:
            dealt = pool.submit(workers.deal, end, workers.deck)
            nodes.deal(end, deck)
        dealt.result()
        workers.deal(0, [workers.kill_program_node])
        nodes.heal()

    def end_calls(self):
        workers = self.workers
        workers.finish([it for it in workers.live if not it.node], TIMEOUT if self.nodes else 600)
        for program in [it for it in workers.live if it.node]:
            # The other workers and the audit need this program's host, so it finishes last.
            workers.finish([program], TIMEOUT)
            line_from(workers.start("serve", program.node))

    def await_states(self, ids, due):
        deadline = monotonic() + RECLAIMED_WITHIN
        for id in ids:
            while True:
                state = ask(self.options.tessel, self.addresses, "why", id).get("state")
                if state in due or monotonic() > deadline:
                    break
                sleep(1)
            self.journal.note("state", id=id, state=state, due=due)


def audit(t, world, journal, folder):
    """Resolves each doubt, reads everything and frees the names. Returns the ids of garbage."""

    def read(body, *args):
        return persist(t.atomically, lambda tx: body(tx, *args))

    def read_receipts(tx, calls):
        return tx.read_many(load.receipt(world, slots[call]) for call in calls)

    def drain(container):
        return list(iter(lambda: read(load.take, world, container), None))

    slots, garbage, receipts = {}, [], {}
    for event in events_in(folder):
        if event["what"] == "doubt":
            journal.note("resolved", call=event["call"], applied=persist(t.resolve, event["id"]))
        elif "receipt" in event:
            slots[event["call"]] = event["receipt"]
        elif event.get("fate") == "garbage":
            garbage.append(event["id"])
    calls = list(slots)
    for batch in (calls[n : n + 5000] for n in range(0, len(calls), 5000)):
        receipts.update(zip(batch, read(read_receipts, batch), strict=True))
    keys = [*world["registers"], *load.RESERVED]
    journal.note(
        "final",
        receipts=receipts,
        registers={key: read(load.read_register, world, key) for key in keys},
        balances=[read(load.balance, account) for account in world["accounts"]],
        containers={container: drain(container) for container in load.CONTAINERS},
        jobs=jobs.drain(t, world["jobs"]),
    )
    for name in persist(t.names, world["prefix"]):
        persist(t.unregister, name)
    return garbage


def judge(record, untimed):
    checks = [*safety.CHECKS, *timing.UNTIMED, *timing.TIMED]
    found = {"violations": [], "starved": [], "late": []}
    for check in checks:
        for finding in check(record):
            heap = "late" if untimed and check in timing.TIMED else "violations"
            heap = "starved" if isinstance(finding, timing.Starved) else heap
            found[heap].append(f"{check.__name__}: {finding}")
    calls, notes = record.calls.values(), record.notes
    commits = Counter(call.load for call in calls if call.outcome == "ok")
    delays = [rerun - wake["acked"] for wake, rerun in timing.reruns(record)]
    loads = {work.__name__ for work in load.CONTENDED} | specialists.LOADS | jobs.LOADS
    for idle in loads - commits.keys():
        found["violations"].append(f"no call of {idle} succeeded")
    for idle in specialists.TIMED_LOADS - commits.keys():
        found["late" if untimed else "violations"].append(f"no call of {idle} succeeded")
    return {
        "calls": len(calls),
        "attempts": len(record.attempts),
        "outcomes": Counter(call.outcome for call in calls),
        "succeeded": commits,
        "most attempts": max(len(call.attempts) for call in calls),
        "wakes": len(delays),
        "slowest wake": round(max(delays, default=0), 3),
        "rounds": len(notes["round"]),
        "jobs and timers": {verb: len(it) for verb, it in jobs.effects(record).items()},
        "cycles": {"kept": len(notes["kept"]), **Counter(it["state"] for it in notes["state"])},
        "faults": Counter(fault["kind"] for fault in notes["fault"]),
        **{f"first {heap}": findings[:10] for heap, findings in found.items() if findings},
        **{heap: len(findings) for heap, findings in found.items()},
    }


def main():
    options = parse()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    kept = options.recheck or options.folder
    folder = kept or Path(tempfile.mkdtemp(prefix="tessel-outside-"))
    if not options.recheck:
        folder.mkdir(parents=True, exist_ok=not kept)
        try:
            with ExitStack() as stack:
                Run(options, folder.resolve(), stack).go()
        except Stuck as stuck:
            sys.exit(f"violation: {stuck}; the record and the logs are in {folder}")
    result = judge(Record(events_in(folder)), options.untimed)
    print("{\n" + ",\n".join(f'  "{key}": {json.dumps(it)}' for key, it in result.items()) + "\n}")
    if result["violations"]:
        sys.exit(f"the record and the logs are in {folder}")
    if not kept:
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
